//! Finds a table's current snapshot, and lists those of its files that a query may need.

use std::collections::BTreeSet;
use std::io::Read;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use memory::Reservation;
use model::version::{self, FormatVersion};
use model::{Result, SqlError, SqlState, Value};
use plan::{FileVersion, IcebergLocation, Location, PositionDeletes, bucket_and_key};

use super::manifests::{Record, read_records};
use super::metadata::{Metadata, PartitionField};
use super::pruning::{ColumnTest, Extent, Test};
use super::rest;
use super::storage::{Lake, damaged, path_of};
use super::types::Kind;
use crate::folder::MAX_FILES;
use crate::listed::split_name;

const MANIFESTS_AT_ONCE: usize = 8;

pub struct IcebergSnapshot {
    pub(super) metadata: Metadata,
    /// Where the table is, if it was named by a file. It may have been moved there from the place that its metadata names.
    folder: Option<String>,
    /// Its metadata's path, or its location in a catalog.
    source: String,
    /// The folders in which its metadata may name files: its own, and those that the external table adds.
    reach: Vec<String>,
}

/// What a statement may need of a snapshot.
#[derive(Default)]
pub(super) struct Entries {
    pub wanted: Vec<Entry>,
    /// The spec and the compared columns of the equality deletes that were ruled out, if those are asked for.
    pub other_equalities: BTreeSet<(i64, Vec<i64>)>,
}

/// Which files a statement wants.
pub(super) struct Selection {
    pub test: Test,
    pub wants_other_equalities: bool,
}

/// A live file of the snapshot.
pub(super) struct Entry {
    /// As the table spells it.
    pub path: String,
    pub version: FileVersion,
    pub sequence: i64,
    /// Its spec's id, and its values.
    pub partition: (i64, Vec<Value>),
    pub content: Content,
}

pub(super) enum Content {
    Data,
    /// With the lowest and the highest path that it may name.
    Positions(Option<(Vec<u8>, Vec<u8>)>),
    /// With the path of its data file, and its offset and length.
    Vector(String, (u64, u64)),
    /// With the ids of the columns that are compared.
    Equalities(Vec<i64>),
}

struct Manifest {
    path: String,
    bytes: u64,
    spec: i64,
    sequence: i64,
    /// How many live entries it has, if the list says.
    entries: Option<i64>,
}

fn too_many_files() -> SqlError {
    let message = format!("one statement can read at most {MAX_FILES} files of an Iceberg table");
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).hint("Add a condition on its partitions, or compact it.")
}

/// Whether the partition fields that are made from a column allow a row that passes the test.
fn partitions_allow(
    spec: &[PartitionField],
    (id, kind, test): (i64, Kind, &ColumnTest),
    extent: impl Fn(usize) -> Option<Extent>,
) -> bool {
    let mut of_column = spec.iter().enumerate().filter(|(_, field)| field.source_id == Some(id));
    of_column.all(|(position, field)| extent(position).is_none_or(|it| test.may_pass(kind, &field.transform, it)))
}

/// The newest metadata of a table that keeps its version in a file. That is written last, so later ones are looked for.
fn hinted_metadata(lake: &Lake, folder: &str) -> Result<FileVersion> {
    let path = format!("{folder}/metadata/version-hint.text");
    let hint = lake.find(&path, None).map_err(|error| match error.state {
        SqlState::UNDEFINED_FILE => error.hint("Name the table's current metadata file, or its REST catalog."),
        _ => error,
    })?;
    let mut text = String::new();
    lake.read(hint, |bytes| bytes.take(20).read_to_string(&mut text).map_err(|error| damaged(&path, error)))?;
    let hinted: u32 = text.trim().parse().map_err(|error| damaged(&path, error))?;
    let find = |number: u64| match lake.find(&format!("{folder}/metadata/v{number}.gz.metadata.json"), None) {
        Err(error) if error.state == SqlState::UNDEFINED_FILE => {
            lake.find(&format!("{folder}/metadata/v{number}.metadata.json"), None)
        }
        found => found,
    };
    let mut newest = find(hinted.into())?;
    for number in u64::from(hinted) + 1.. {
        match find(number) {
            Err(error) if error.state == SqlState::UNDEFINED_FILE => break,
            found => newest = found?,
        }
    }
    Ok(newest)
}

/// The folder of the table that has this metadata file, if the file is where writers put it.
fn table_folder(metadata: &str) -> Option<&str> {
    let (table, last) = split_name(split_name(metadata).0);
    (last == "metadata").then_some(table)
}

impl IcebergSnapshot {
    /// The first of `locations` names the table. The others are folders in which it has further files.
    pub async fn current(locations: &[String], lake: &Lake) -> Result<Self> {
        let (location, further) = locations.split_first().ok_or_else(|| SqlError::internal("a table is nowhere"))?;
        let mut snapshot = Self::at(location, lake).await?;
        for folder in further {
            snapshot.reach.push(Location::parse(folder)?.path);
        }
        for folder in &mut snapshot.reach {
            let path = folder.clone();
            *folder = lake.run(folder, move |lake| lake.name_of(&path)).await?;
        }
        Ok(snapshot)
    }

    async fn at(location: &str, lake: &Lake) -> Result<Self> {
        let path = match IcebergLocation::parse(location)? {
            IcebergLocation::Catalog(names) => {
                let (metadata, file) = rest::load_table(&names, &lake.memory).await?;
                // The table's writer chooses its `location`, but only the catalog says where it keeps the metadata.
                let own =
                    file.as_deref().map_or(&*metadata.location, |it| table_folder(it).unwrap_or(split_name(it).0));
                let reach = vec![path_of(own)?];
                return Ok(Self {
                    metadata: metadata.without_history(),
                    folder: None,
                    source: location.to_owned(),
                    reach,
                });
            }
            IcebergLocation::Path(path) => path,
        };
        let read = {
            let path = path.clone();
            move |lake: &Lake| {
                let is_file = path.ends_with(".json") || path.ends_with(".json.gz");
                let file =
                    if is_file { lake.find(&path, None) } else { hinted_metadata(lake, path.trim_end_matches('/')) }?;
                let name = file.name.clone();
                let metadata: Metadata =
                    lake.read(file, |bytes| serde_json::from_reader(bytes).map_err(|it| damaged(&name, it)))?;
                let folder = table_folder(&name).map(str::to_owned);
                let reach = vec![folder.clone().unwrap_or_else(|| split_name(&name).0.to_owned())];
                Ok(Self { metadata: metadata.without_history(), folder, source: name, reach })
            }
        };
        lake.run(&path, read).await
    }

    /// Where a file is that the file at `named_in` names. Whoever writes to a bucket cannot so reach into the load folder.
    fn place_of(&self, url: &str, named_in: &str) -> Result<String> {
        let within = |url: &'_ str| {
            Some(url.strip_prefix(self.metadata.location.trim_end_matches('/'))?.strip_prefix('/')?.to_owned())
        };
        // Otherwise the place of its metadata says nothing of the table's.
        let holds_metadata =
            self.metadata.manifest_list()?.and_then(within).is_some_and(|it| it.starts_with("metadata/"));
        let place = match (&self.folder, within(url)) {
            (Some(folder), Some(rest)) if holds_metadata => crate::listed::join(folder, &rest),
            _ => path_of(url)?,
        };
        if bucket_and_key(named_in).is_some() && bucket_and_key(&place).is_none() {
            let what = format!("an Iceberg table in a bucket, with its file \"{url}\" outside one,");
            return Err(SqlError::unsupported(what));
        }
        Ok(place)
    }

    /// Whoever writes the metadata must not be able to show a file that the external table's owner has not named.
    fn find(&self, place: &str, bytes: Option<u64>, lake: &Lake) -> Result<FileVersion> {
        let name = lake.name_of(place)?;
        let holds = |folder: &String| match folder.is_empty() {
            true => bucket_and_key(&name).is_none(),
            false => name.strip_prefix(folder).is_some_and(|rest| rest.starts_with('/')),
        };
        // Below version 7, no further folder can be named.
        if !self.reach.iter().any(holds) && version::allows(FormatVersion::V7) {
            return Err(SqlError::denied(format!("file \"{place}\" lies outside its Iceberg table's folder"))
                .hint("If it belongs to the table, name its folder too, as in LOCATION ('table', 'folder')."));
        }
        lake.find(place, bytes)
    }

    /// The live files that may have or delete a row which passes the test, with the memory that they take.
    pub(super) async fn entries(self: &Arc<Self>, selection: Selection, lake: &Lake) -> Result<(Entries, Reservation)> {
        let mut held = lake.memory.reservation();
        let Some(list) = self.metadata.manifest_list()? else { return Ok((Entries::default(), held)) };
        let list = self.place_of(list, &self.source)?;
        let selection = Arc::new(selection);
        let shared = (self.clone(), selection.clone(), list.clone());
        let manifests = lake.run(&list, move |lake| shared.0.manifests(&shared.2, &shared.1, lake)).await?;
        let read = |manifest: Manifest| {
            let shared = (self.clone(), selection.clone());
            async move {
                let path = manifest.path.clone();
                lake.run(&path, move |lake| shared.0.entries_of(&manifest, &shared.1, lake)).await
            }
        };
        let mut of_manifests = futures::stream::iter(manifests).map(read).buffered(MANIFESTS_AT_ONCE);
        let mut entries = Entries::default();
        while let Some(more) = of_manifests.try_next().await? {
            held.require(
                held.size() + more.wanted.iter().map(|entry| size_of::<Entry>() + 4 * entry.path.len()).sum::<usize>(),
            )?;
            entries.wanted.extend(more.wanted);
            entries.other_equalities.extend(more.other_equalities);
            if entries.wanted.len() > MAX_FILES {
                return Err(too_many_files());
            }
        }
        Ok((entries, held))
    }

    fn manifests(&self, list: &str, selection: &Selection, lake: &Lake) -> Result<Vec<Manifest>> {
        let mut manifests = Vec::new();
        // Of data files and of delete files, for as long as each manifest gives its count.
        let mut totals = [Some(0_i64); 2];
        let take = |record: Record| {
            lake.check_is_awaited()?;
            let spec_id = record.int("partition_spec_id").ok_or_else(|| record.lacks("partition_spec_id"))?;
            let spec = self.metadata.spec(spec_id)?;
            let may_pass = |id, kind, test: &ColumnTest| {
                let extent =
                    |at: usize| Some(Extent::of_summary(record.records("partitions").nth(at)?, &spec[at], kind));
                partitions_allow(spec, (id, kind, test), extent)
            };
            if record.has("key_metadata") {
                return Err(SqlError::unsupported("an encrypted Iceberg manifest"));
            }
            let count = |status| {
                record.int(&format!("{status}_files_count")).or(record.int(&format!("{status}_data_files_count")))
            };
            let entries = count("added").zip(count("existing")).map(|(added, existing)| added.saturating_add(existing));
            let has_deletes = record.int("content") == Some(1);
            let total = &mut totals[usize::from(has_deletes)];
            *total = total.zip(entries).map(|(total, entries)| total.saturating_add(entries));
            if selection.test.may_pass(&may_pass) || has_deletes && selection.wants_other_equalities {
                manifests.push(Manifest {
                    path: self.place_of(record.text("manifest_path")?, list)?,
                    bytes: record.size("manifest_length")?,
                    spec: spec_id,
                    sequence: record.int("sequence_number").unwrap_or(0),
                    entries,
                });
            }
            Ok(())
        };
        lake.read(self.find(list, None, lake)?, |bytes| read_records(list, bytes, take))?;
        // An Avro file that has been cut between two blocks is still valid.
        let is_short = |(found, stated): (Option<i64>, Option<i64>)| {
            found.zip(stated).is_some_and(|(found, stated)| found < stated)
        };
        if totals.into_iter().zip(self.metadata.total_files()).any(is_short) {
            return Err(damaged(list, "It has fewer files than its snapshot's summary says."));
        }
        Ok(manifests)
    }

    fn entries_of(&self, manifest: &Manifest, selection: &Selection, lake: &Lake) -> Result<Entries> {
        const DELETED: i64 = 2;
        let spec = self.metadata.spec(manifest.spec)?;
        let mut entries = Entries::default();
        let mut live = 0;
        let take = |record: Record| {
            lake.check_is_awaited()?;
            if record.int("status").ok_or_else(|| record.lacks("status"))? == DELETED {
                return Ok(());
            }
            live += 1;
            let file = record.record("data_file")?;
            let values = if spec.is_empty() { Vec::new() } else { file.record("partition")?.values()? };
            if values.len() != spec.len() {
                return Err(file.lacks("partition"));
            }
            // The bounds of a delete file say nothing of the rows that it deletes.
            let is_data = file.int("content").unwrap_or(0) == 0;
            let bounds = |id, kind| match Extent::of_column(file, id, kind) {
                extent if self.metadata.has_name_mapping() => extent.in_any_unit(kind),
                extent => extent,
            };
            let may_pass = |id, kind, test: &ColumnTest| {
                // Such a column has its partition's value, whatever the file holds.
                let is_constant = spec.iter().any(|field| field.source_id == Some(id) && field.transform == "identity");
                partitions_allow(spec, (id, kind, test), |at| Some(Extent::of_value(&values[at])))
                    && (!is_data || is_constant || test.may_pass(kind, "identity", bounds(id, kind)))
            };
            if !selection.test.may_pass(&may_pass) {
                if selection.wants_other_equalities
                    && !is_data
                    && let Content::Equalities(ids) = content_of(file)?
                {
                    entries.other_equalities.insert((manifest.spec, ids));
                }
                return Ok(());
            }
            let path = file.text("file_path")?;
            let place = self.place_of(path, &manifest.path)?;
            entries.wanted.push(Entry {
                path: path.to_owned(),
                content: content_of(file)?,
                version: self.find(&place, Some(file.size("file_size_in_bytes")?), lake)?,
                sequence: record.int("sequence_number").unwrap_or(manifest.sequence),
                partition: (manifest.spec, values),
            });
            if entries.wanted.len() > MAX_FILES { Err(too_many_files()) } else { Ok(()) }
        };
        lake.read(self.find(&manifest.path, Some(manifest.bytes), lake)?, |bytes| {
            read_records(&manifest.path, bytes, take)
        })?;
        if manifest.entries.is_some_and(|listed| listed != live) {
            return Err(damaged(&manifest.path, "It does not have as many files as its snapshot says."));
        }
        Ok(entries)
    }
}

fn content_of(file: Record) -> Result<Content> {
    if file.has("key_metadata") {
        return Err(SqlError::unsupported("an encrypted Iceberg file"));
    }
    let referenced = file.text("referenced_data_file");
    match (file.int("content").unwrap_or(0), file.text("file_format")?.to_ascii_uppercase().as_str()) {
        (0, "PARQUET") => Ok(Content::Data),
        (1, "PARQUET") => {
            let only = referenced.ok().map(str::as_bytes);
            let bound = |name| {
                Some(only.or_else(|| file.statistic(name, PositionDeletes::PATH_FIELD)?.bytes("value"))?.to_vec())
            };
            Ok(Content::Positions(bound("lower_bounds").zip(bound("upper_bounds"))))
        }
        (1, "PUFFIN") => Ok(Content::Vector(
            referenced?.to_owned(),
            (file.size("content_offset")?, file.size("content_size_in_bytes")?),
        )),
        (2, "PARQUET") => {
            let ids = file.ints("equality_ids").filter(|ids| !ids.is_empty());
            ids.map(Content::Equalities).ok_or_else(|| file.lacks("equality_ids"))
        }
        (0..=2, format) => Err(SqlError::unsupported(format!("an Iceberg file in the format {format}"))
            .hint("Rewrite the table's files as Parquet.")),
        (content, _) => Err(SqlError::unsupported(format!("an Iceberg file with content of kind {content}"))),
    }
}
