//! Pairs a snapshot's data files with their deletes, and makes the plan that reads them.
//!
//! Positions are deleted by the reader of each data file. Equality deletes may be more than memory holds, and apply to many
//! files, so they are read as a table of their own, for an anti join. A barrier above that keeps each condition that can fail
//! from the rows that the table no longer has.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use expr::{Coercion, Column, CompareOp, Expr};
use itertools::Itertools;
use memory::Reservation;
use model::{Result, SegmentId, SqlError, SqlState, Type, Value};
use plan::logical::{CopyIn, JoinKind, Logical};
use plan::{Columns, CopyOrigin, IcebergField, IcebergFile, IcebergScan, LoadFile, PositionDeletes};

use super::pruning::Test;
use super::snapshot::{Content, Entries, Entry, IcebergSnapshot, Selection};
use super::storage::Lake;
use crate::names::best_matches;
use crate::{FolderFilter, Listed};

/// The ids of two columns that no table has: a file's sequence number, and a number for its partition.
const SEQUENCE: i64 = -1;
const PARTITION: i64 = -2;
/// The id of a column that the table lacks, and so no file has.
const MISSING: i64 = -3;
/// A delete file that spans a partition is listed once for each data file there.
const MAX_PAIRS: usize = 1_000_000;

/// What one statement reads of a snapshot.
pub struct IcebergFiles {
    snapshot: Arc<IcebergSnapshot>,
    data: Vec<LoadFile>,
    positions: Vec<PositionDeletes>,
    /// By the ids of the columns that they compare, among which is [`PARTITION`] unless they apply to all.
    equalities: BTreeMap<Vec<i64>, Vec<LoadFile>>,
    _memory: Reservation,
}

/// Every segment can read every file.
fn share_out(files: Vec<(&Entry, IcebergFile)>, segments: u16) -> Vec<LoadFile> {
    let listed =
        |entry: &Entry| Listed { version: entry.version.clone(), inode: 0, real_name: None, lacked: Vec::new() };
    let listed = files.iter().map(|(entry, _)| listed(entry)).collect_vec();
    let assigned = crate::sharing::assign(&listed, None, &(0..segments).map(SegmentId).collect_vec(), true);
    assigned.into_iter().zip(files).map(|(file, (_, it))| LoadFile { iceberg: Some(Box::new(it)), ..file }).collect()
}

/// The position deletes of a snapshot, by what they apply to.
#[derive(Default)]
struct DeleteIndex<'a> {
    all: Vec<&'a Entry>,
    /// These have positions in `all`.
    by_path: HashMap<&'a [u8], Vec<usize>>,
    by_partition: HashMap<&'a (i64, Vec<Value>), Vec<usize>>,
}

impl<'a> DeleteIndex<'a> {
    fn new(entries: &'a [Entry]) -> Self {
        let mut index = Self::default();
        for entry in entries {
            let list = match &entry.content {
                Content::Vector(path, _) => index.by_path.entry(path.as_bytes()).or_default(),
                Content::Positions(Some((low, high))) if low == high => index.by_path.entry(low).or_default(),
                Content::Positions(_) => index.by_partition.entry(&entry.partition).or_default(),
                Content::Data | Content::Equalities(_) => continue,
            };
            list.push(index.all.len());
            index.all.push(entry);
        }
        index
    }

    fn of(&self, data: &Entry) -> Vec<usize> {
        let path = data.path.as_bytes();
        let applies = |position: &usize| {
            let delete = self.all[*position];
            let is_outside = matches!(&delete.content, Content::Positions(Some((low, high))) if path < low.as_slice() || path > high.as_slice());
            delete.sequence >= data.sequence && !is_outside
        };
        let candidates = self.by_path.get(path).into_iter().chain(self.by_partition.get(&data.partition)).flatten();
        let (vectors, files): (Vec<_>, Vec<_>) =
            candidates.copied().filter(applies).partition(|at| matches!(self.all[*at].content, Content::Vector(..)));
        // A vector has all the earlier deletes of its file.
        if vectors.is_empty() { files } else { vectors }
    }
}

impl IcebergSnapshot {
    /// With `hides_rows`, the plan has the same operators whatever the filter rules out, so that it tells nothing of the rows.
    pub async fn files(
        self: Arc<Self>,
        filter: Option<&FolderFilter>,
        hides_rows: bool,
        segments: u16,
        lake: &Lake,
    ) -> Result<IcebergFiles> {
        let selection = Selection { test: Test::new(filter, &self.metadata), wants_other_equalities: hides_rows };
        let (Entries { wanted, other_equalities }, mut held) = self.entries(selection, lake).await?;
        let (mut files, pairing) = lake.memory.reservation().weigh(|| self.pair(&wanted, segments))?;
        held.require(pairing.size())?;
        let equalities = wanted.iter().filter(|_| hides_rows).filter_map(|entry| match &entry.content {
            Content::Equalities(ids) => Some((entry.partition.0, ids.clone())),
            _ => None,
        });
        for (spec, ids) in equalities.chain(other_equalities) {
            files.2.entry(self.compared_columns(spec, &ids)?).or_default();
        }
        Ok(IcebergFiles { data: files.0, positions: files.1, equalities: files.2, snapshot: self, _memory: held })
    }

    /// The columns by which an equality delete finds its rows, among which is [`PARTITION`] unless it applies to all.
    fn compared_columns(&self, spec: i64, ids: &[i64]) -> Result<Vec<i64>> {
        let is_global = self.metadata.spec(spec)?.iter().all(|field| field.transform == "void");
        Ok(ids.iter().copied().chain((!is_global).then_some(PARTITION)).sorted().dedup().collect())
    }

    #[expect(clippy::type_complexity, reason = "they are the fields of `IcebergFiles`")]
    fn pair(
        &self,
        entries: &[Entry],
        segments: u16,
    ) -> Result<(Vec<LoadFile>, Vec<PositionDeletes>, BTreeMap<Vec<i64>, Vec<LoadFile>>)> {
        let data = entries.iter().filter(|entry| matches!(entry.content, Content::Data)).collect_vec();
        // For each partition, its number and the sequence number of its oldest file.
        let mut partitions = HashMap::new();
        for entry in &data {
            let number = partitions.len();
            let (_, oldest) = partitions.entry(&entry.partition).or_insert((number, entry.sequence));
            *oldest = entry.sequence.min(*oldest);
        }
        let oldest_of_all = data.iter().map(|entry| entry.sequence).min();
        let numbers = |entry: &Entry| {
            let partition = partitions.get(&entry.partition).map(|(number, _)| number.to_string());
            vec![(SEQUENCE, Some(entry.sequence.to_string())), (PARTITION, partition)]
        };

        let mut equalities = BTreeMap::<_, Vec<_>>::new();
        for entry in entries {
            let Content::Equalities(ids) = &entry.content else { continue };
            let compared = self.compared_columns(entry.partition.0, ids)?;
            let is_global = !compared.contains(&PARTITION);
            let oldest = if is_global { oldest_of_all } else { partitions.get(&entry.partition).map(|it| it.1) };
            if oldest.is_some_and(|oldest| oldest < entry.sequence) {
                let file = IcebergFile { constants: numbers(entry), ..IcebergFile::default() };
                equalities.entry(compared).or_default().push((entry, file));
            }
        }

        let index = DeleteIndex::new(entries);
        let mut pairs = 0;
        let mut files = Vec::new();
        for entry in data {
            let mut constants = self.identities(entry)?;
            constants.extend(if equalities.is_empty() { Vec::new() } else { numbers(entry) });
            let deletes = index.of(entry);
            pairs += deletes.len();
            if pairs > MAX_PAIRS {
                let message = "the Iceberg table has too many position deletes that span its data files";
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).hint("Compact it."));
            }
            let path = if deletes.is_empty() { String::new() } else { entry.path.clone() };
            files.push((entry, IcebergFile { constants, deletes, path }));
        }
        let position_deletes = |entry: &&Entry| PositionDeletes {
            version: entry.version.clone(),
            vector: if let Content::Vector(_, place) = entry.content { Some(place) } else { None },
        };
        Ok((
            share_out(files, segments),
            index.all.iter().map(position_deletes).collect(),
            equalities.into_iter().map(|(ids, files)| (ids, share_out(files, segments))).collect(),
        ))
    }

    /// The values that a file's partition gives its columns. The file itself may lack those.
    fn identities(&self, entry: &Entry) -> Result<Vec<(i64, Option<String>)>> {
        let mut constants = Vec::new();
        for (field, value) in self.metadata.spec(entry.partition.0)?.iter().zip(&entry.partition.1) {
            let column =
                field.source_id.filter(|_| field.transform == "identity").and_then(|id| self.metadata.column(id));
            let Some(column) = column else { continue };
            let refusal = || SqlError::unsupported(format!("an Iceberg partition by the type of \"{}\"", column.name));
            constants.push((column.id, column.kind().ok_or_else(refusal)?.spell(value)?));
        }
        Ok(constants)
    }
}

/// Whether a cast gives what the file's reader would, or fails where it would without quoting the value. The cast can wait
/// until the deleted rows are gone.
fn narrows_by_cast(own: Type, declared: Type) -> bool {
    match (own, declared) {
        (Type::Int8, Type::Int4) | (Type::Int8 | Type::Int4, Type::Int2 | Type::Decimal { .. }) => true,
        (Type::Decimal { scale: own_scale, .. }, Type::Decimal { scale, .. }) => own != declared && scale >= own_scale,
        (Type::Text, Type::Varchar(Some(_))) => true,
        _ => false,
    }
}

fn narrowed(column: Column, declared: Type) -> Result<Expr> {
    let mut value = Expr::from(column);
    if let (Type::Text, Type::Varchar(Some(limit))) = (column.ty, declared) {
        // A cast would cut off spaces at the end, so a text that is too long gets a last character that it cannot cut.
        let limit = Expr::Literal(Value::Int(limit.into()), Type::Int4);
        let is_too_long = expr::compare(CompareOp::Gt, expr::call("length", vec![value.clone()])?, limit)?;
        let marked = expr::call("||", vec![value.clone(), Expr::Literal(Value::Text(".".to_owned()), Type::Text)])?;
        value = Expr::Case { branches: vec![(is_too_long, marked)], otherwise: Box::new(value) };
    }
    if column.ty == declared { Ok(value) } else { expr::coerce(value, declared, Coercion::Assignment) }
}

impl IcebergFiles {
    /// Takes a scan of the table, and returns a plan that has the same columns.
    pub fn plan(&self, load: &CopyIn, names: &mut Columns) -> Result<Logical> {
        let fields = load.columns.iter().map(|(_, name)| self.field_named(name, load)).collect::<Result<Vec<_>>>()?;
        let own_types = fields.iter().map(|field| field.ty).collect_vec();
        let mut data = self.scan(load, IcebergScan { fields, deletes: self.positions.clone() }, &self.data);
        if self.equalities.is_empty() {
            return Ok(Logical::CopyIn(data));
        }
        let mut outputs = Vec::new();
        for ((column, name), own) in data.columns.iter_mut().zip(own_types) {
            let declared = *column;
            if let Some(own) = own.filter(|own| narrows_by_cast(*own, declared.ty)) {
                *column = names.add(&*name, own);
            }
            outputs.push((declared, narrowed(*column, declared.ty)?));
        }
        let mut own = HashMap::new();
        for &id in self.equalities.keys().flatten().chain([&SEQUENCE]).unique() {
            own.insert(id, self.read_also(&mut data, id, names)?);
        }
        let mut plan = Logical::CopyIn(data);
        for (ids, files) in &self.equalities {
            let without_columns = CopyIn { columns: Vec::new(), second_digits: Vec::new(), ..load.clone() };
            let mut deletes = self.scan(&without_columns, IcebergScan::default(), files);
            let mut conditions = Vec::new();
            for &id in ids.iter().chain([&SEQUENCE]) {
                let operator = if id == SEQUENCE { CompareOp::Lt } else { CompareOp::NotDistinct };
                conditions.push(expr::compare(
                    operator,
                    own[&id].into(),
                    self.read_also(&mut deletes, id, names)?.into(),
                )?);
            }
            plan = plan.join(JoinKind::Anti, Logical::CopyIn(deletes), Expr::all(conditions));
        }
        Ok(Logical::Barrier { input: Box::new(plan) }.project(outputs))
    }

    fn scan(&self, load: &CopyIn, scan: IcebergScan, files: &[LoadFile]) -> CopyIn {
        let iceberg = Some(Box::new(scan));
        let origin = CopyOrigin::External { locations: Vec::new(), is_parquet: true, files: files.to_vec(), iceberg };
        CopyIn { origin, ..load.clone() }
    }

    fn field_named(&self, name: &str, load: &CopyIn) -> Result<IcebergField> {
        let metadata = &self.snapshot.metadata;
        let columns = metadata.columns()?;
        let field = match best_matches(name, columns.iter().map(|column| &column.name))[..] {
            [position] => metadata.describe(&columns[position])?,
            [] if load.options.fills_missing_fields => {
                IcebergField { id: MISSING, aliases: Some(Vec::new()), ..IcebergField::default() }
            }
            [] => {
                let present = columns.iter().map(|column| &column.name).join(", ");
                let error =
                    SqlError::new(SqlState::UNDEFINED_COLUMN, format!("the Iceberg table has no column \"{name}\""));
                return Err(if load.hides_values {
                    error
                } else {
                    error.detail(format!("Its columns are {present}."))
                });
            }
            _ => {
                let message = format!("the Iceberg table has several columns \"{name}\"");
                return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message));
            }
        };
        Ok(IcebergField { name: name.to_owned(), ..field })
    }

    /// Adds a column that equality deletes compare to a scan.
    fn read_also(&self, load: &mut CopyIn, id: i64, names: &mut Columns) -> Result<Column> {
        let metadata = &self.snapshot.metadata;
        let (field, ty) = match metadata.column(id).and_then(|column| Some((column, column.kind()?))) {
            _ if [SEQUENCE, PARTITION].contains(&id) => (IcebergField { id, ..IcebergField::default() }, Type::Int8),
            Some((column, kind)) => (metadata.describe(column)?, kind.sql_type()),
            None => {
                let what = format!("an Iceberg equality delete by field {id}, which is no column of a plain type,");
                return Err(SqlError::unsupported(what));
            }
        };
        let mut name = match id {
            SEQUENCE => "(sequence)".to_owned(),
            PARTITION => "(partition)".to_owned(),
            _ => format!("({})", field.name),
        };
        while load.columns.iter().any(|(_, other)| *other == name) {
            name.push('\'');
        }
        let column = names.add(&name, ty);
        load.columns.push((column, name.clone()));
        load.second_digits.push(None);
        if let CopyOrigin::External { iceberg: Some(scan), .. } = &mut load.origin {
            scan.fields.push(IcebergField { name, ..field });
        }
        Ok(column)
    }
}
