//! Writes a statement's rows to files.
//!
//! Writers put their files in a folder of drafts, whose name hides it from loads, from Spark and from globs. Once all
//! have succeeded, the coordinator moves the drafts that they reported beside it, and removes it. Readers pass over
//! the files until all are in place: see [`crate::export_parts`].
//!
//! Invariant: a failed attempt's files are never published, since no one reports them. And a folder that must be empty
//! is filled by one export, since each looks at it and fills it while it holds the folder's claim.

mod claim;
mod destination;
mod file;
mod partitions;
mod to_parquet;

use std::cell::Cell;
use std::time::{Duration, Instant};

use expr::Context;
use itertools::Itertools;
use memory::Account;
use model::{Batch, Result, SqlError, SqlState};
use plan::Export;

use self::claim::Claim;
use self::destination::Destination;
use self::file::FileWriter;
use crate::LoadFolder;
use crate::bucket::MoveFailure;
use crate::export_parts::{MAX_MANIFEST_BYTES, SUCCESS, drafts_name, manifest_name, part_name};
use crate::folder::{MAX_DIRECTORIES, MAX_FILES};
use crate::folder_threads::close_later;
use crate::listed::{join, split_name};

/// A file ends once it is this large, so that many can read the export at once.
const FILE_BYTES: u64 = 256 << 20;
/// For so long after it has been confirmed that the session has its locks, moves begin without asking again.
const CONFIRM_LOCKS_EVERY: Duration = Duration::from_millis(100);

/// One writer's share of an export. Every method blocks.
pub struct Exporter {
    export: Export,
    folder: LoadFolder,
    /// No other writer has it, in any attempt.
    name: String,
    context: Context,
    memory: Account,
    file: Option<FileWriter>,
    /// The folder within the export's that the latest rows belong in.
    partition: String,
    /// Each name follows the path of its partition, though the drafts all lie in one folder.
    drafts: Vec<String>,
}

impl Exporter {
    pub fn new(export: &Export, folder: &LoadFolder, name: String, context: &Context, memory: &Account) -> Self {
        Self {
            export: export.clone(),
            folder: folder.clone(),
            name,
            context: context.clone(),
            memory: memory.clone(),
            file: None,
            partition: String::new(),
            drafts: Vec::new(),
        }
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        if self.export.partition_by.is_empty() {
            return self.append(batch);
        }
        let all = Vec::from_iter(0..batch.columns().len());
        let (stored, keys) = all.split_at(self.export.columns.len());
        let mut first = 0;
        for (partition, rows) in partitions::runs(&batch.project(keys), &self.export.partition_by)? {
            if partition != self.partition {
                self.close()?;
                self.partition = partition;
                check_limit(self.drafts.len() + 1, MAX_FILES, "files")?;
            }
            self.append(&batch.project(stored).slice(first, rows))?;
            first += rows;
        }
        Ok(())
    }

    fn append(&mut self, batch: &Batch) -> Result<()> {
        let is_one_file = self.export.file_name.is_some();
        let file = self.open()?;
        file.write(batch)?;
        if file.bytes() >= FILE_BYTES && !is_one_file { self.close() } else { Ok(()) }
    }

    /// Returns the names of its drafts.
    pub fn finish(&mut self) -> Result<Vec<String>> {
        self.close().map(|()| std::mem::take(&mut self.drafts))
    }

    /// Like [`Self::finish`], but writes a file even if there are no rows.
    pub fn finish_with_a_file(&mut self) -> Result<Vec<String>> {
        // A file outside the partitions would lack their columns.
        if self.drafts.is_empty() && self.export.partition_by.is_empty() {
            self.open()?;
        }
        self.finish()
    }

    fn open(&mut self) -> Result<&mut FileWriter> {
        if self.file.is_none() {
            let name = format!("{}-{}", self.name, self.drafts.len());
            let sink = drafts_of(&self.export, &self.folder)?.create(&name)?;
            self.file = Some(FileWriter::new(sink, &self.export, &self.context, &self.memory)?);
            self.drafts.push(join(&self.partition, &name));
        }
        Ok(self.file.as_mut().expect("it was just opened"))
    }

    fn close(&mut self) -> Result<()> {
        self.file.take().map_or(Ok(()), FileWriter::finish)
    }
}

impl Drop for Exporter {
    fn drop(&mut self) {
        if plan::bucket_and_key(&self.export.folder).is_none() {
            self.file.take().into_iter().for_each(close_later);
        }
    }
}

/// No statement could read more.
fn check_limit(count: usize, limit: usize, what: &str) -> Result<()> {
    if count <= limit {
        return Ok(());
    }
    let message = format!("an export with PARTITION_BY can write at most {limit} {what}");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).hint("Partition by columns that have fewer values."))
}

/// The text that lists a partitioned export's files, or `None` if it has none.
fn manifest_of(export: &Export, names: &[(String, String)]) -> Result<Option<Vec<u8>>> {
    if export.partition_by.is_empty() || names.is_empty() {
        return Ok(None);
    }
    check_limit(names.len(), MAX_FILES, "files")?;
    let folders = names.iter().flat_map(|(_, name)| name.match_indices('/').map(|(end, _)| &name[..end]));
    check_limit(1 + folders.unique().count(), MAX_DIRECTORIES, "folders")?;
    let text: String = names.iter().flat_map(|(_, name)| [name.as_str(), "\n"]).collect();
    check_limit(text.len(), MAX_MANIFEST_BYTES as usize, "bytes of paths")?;
    Ok(Some(text.into_bytes()))
}

fn drafts_of(export: &Export, folder: &LoadFolder) -> Result<Destination> {
    Destination::find(folder, &export.folder)?.join(&drafts_name(&export.token))
}

/// Makes the folder of drafts. This and the two public functions below are for the coordinator, and they block.
pub fn begin_export(export: &Export, folder: &LoadFolder) -> Result<()> {
    let destination = Destination::find(folder, &export.folder)?;
    if let Destination::Remote(key) = &destination {
        export.file_name.as_ref().map_or(Ok(key.clone()), |name| key.join(name))?.refuse_archive()?;
    }
    if export.needs_empty_folder {
        check_is_empty(export, &destination)?;
    }
    drafts_of(export, folder)?.make()
}

fn check_is_empty(export: &Export, destination: &Destination) -> Result<()> {
    if destination.has_files()? {
        return Err(SqlError::new(SqlState::DUPLICATE_FILE, format!("folder \"{}\" is not empty", export.folder))
            .hint("Name a new folder. A writable external table adds files to one that has some."));
    }
    Ok(())
}

/// Moves the drafts into place. An error other than 08007 means that none of them is there.
///
/// `confirm_locks` fails if the session has lost its locks. Nothing more is published then, and the rest is taken back.
pub fn publish_export(
    export: &Export,
    folder: &LoadFolder,
    drafts: &[String],
    confirm_locks: &dyn Fn() -> Result<()>,
) -> Result<()> {
    let mut names = Vec::new();
    let by_partition = drafts.iter().map(|draft| split_name(draft)).into_group_map();
    for (partition, drafts) in by_partition.iter().sorted() {
        for (position, draft) in drafts.iter().enumerate() {
            let name = export.file_name.clone().unwrap_or_else(|| part_name(export, position, drafts.len()));
            names.push(((*draft).to_owned(), join(partition, &name)));
        }
    }
    let manifest = manifest_of(export, &names)?;
    let source = drafts_of(export, folder)?;
    let destination = Destination::find(folder, &export.folder)?;
    let confirmed_at = Cell::new(Instant::now());
    let may_move = || {
        if confirmed_at.get().elapsed() >= CONFIRM_LOCKS_EVERY {
            confirm_locks()?;
            confirmed_at.set(Instant::now());
        }
        Ok(())
    };
    let claim = export.needs_empty_folder.then(|| Claim::take(export, &destination)).transpose()?;
    let partitions = by_partition.into_keys().filter(|partition| !partition.is_empty()).collect_vec();
    let made = destination.make_partitions(folder, &export.folder, &partitions);
    let moved = made.map_err(MoveFailure::from).and_then(|()| destination.take_from(&source, &names, &may_move));
    let is_in_doubt = moved.as_ref().is_err_and(|failure| failure.is_in_doubt);
    // A lost claim is also the reason for a draft that has gone.
    let moved = claim.as_ref().map_or(Ok(()), Claim::check_is_held).and(moved.map_err(|failure| failure.error));
    // The markers that have been begun, which must go before any file does.
    let mut markers = Vec::new();
    let mut published = moved.and_then(|()| if claim.is_some() { confirm_locks() } else { Ok(()) });
    if let (Ok(()), Some(text)) = (&published, manifest) {
        markers.push(manifest_name(&export.token));
        published = destination.create_whole(&source, &markers[0], text).map_err(|failure| failure.error);
        published = published.and_then(|()| may_move());
    }
    let mut published = published.map_err(MoveFailure::from);
    if published.is_ok() && claim.is_some() {
        markers.insert(0, SUCCESS.to_owned());
        published = destination.create_empty(SUCCESS);
    }
    let Err(MoveFailure { error, is_in_doubt: may_yet_succeed }) = published else { return Ok(()) };
    let is_undone = if may_yet_succeed {
        // Nothing can stop a late `_SUCCESS`, so the files stay to make it true.
        false
    } else if export.file_name.is_some() {
        // The file that it has replaced cannot be brought back.
        !is_in_doubt && !names.iter().any(|(draft, name)| destination.may_have_taken(&source, draft, name))
    } else {
        let is_unmarked = markers.iter().all(|name| destination.remove(name).is_ok());
        // A copy that the store is still making fails once its draft is gone.
        let may_yet_appear = source.remove_all().is_err() && is_in_doubt;
        is_unmarked && names.iter().all(|(_, name)| destination.remove(name).is_ok()) && !may_yet_appear
    };
    if is_undone {
        destination.remove_partitions(&partitions);
        return Err(error);
    }
    let message = format!("the export to \"{}\" failed, and some of its files may be in place", export.folder);
    Err(SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
        .detail(error.message.clone())
        .hint("Look at the folder before you run it again."))
}

pub fn remove_drafts(export: &Export, folder: &LoadFolder) -> Result<()> {
    drafts_of(export, folder)?.remove_all()
}
