//! A table whose rows are distinct numbers. The store never looks inside a file, so one here is just its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::{Arc, OnceLock};

use columnar::{FileList, FileSummary, FileWriter, VisibleFile};
use ledgerline_storage::{FileBuilder, Statement};
use memory::Account;
use model::{Batch, ColumnNumber, Result, StorageId, Type, Value, codec};
use roaring::RoaringBitmap;

pub const TABLE: StorageId = StorageId(7);
pub const COLUMN: ColumnNumber = ColumnNumber(1);
const ROW_BYTES: usize = size_of::<Row>();

pub type Row = u64;
pub type Rows = BTreeSet<Row>;

/// A real file's summary, with other sizes.
fn summary(rows: usize, base_bytes: u64) -> FileSummary {
    static ENCODED: OnceLock<Vec<u8>> = OnceLock::new();
    let encoded = ENCODED.get_or_init(|| {
        let mut writer = FileWriter::new(Vec::new(), &[(COLUMN, Type::Int8)], &Account::standalone(64 << 20)).unwrap();
        writer.write(&Batch::from_rows(&[Type::Int8.layout()], &[vec![Value::Int(0)]])).unwrap();
        codec::to_bytes(&writer.finish().unwrap().1).unwrap()
    });
    let mut summary: FileSummary = codec::from_bytes(encoded).unwrap();
    summary.rows = rows as u32;
    summary.bytes = base_bytes + (rows * ROW_BYTES) as u64;
    summary.base_bytes = base_bytes;
    summary
}

fn write(statement: &Arc<Statement>, rows: &[Row]) -> Result<FileBuilder> {
    let mut file = statement.create_file(TABLE)?;
    file.write_all(&rows.iter().flat_map(|row| row.to_le_bytes()).collect::<Vec<_>>())?;
    Ok(file)
}

/// Deleted or not. A patch has all of its file's rows again, after the bytes of its base.
fn all_rows(file: &VisibleFile) -> Result<Vec<Row>> {
    let mut bytes = vec![0; file.summary.rows as usize * ROW_BYTES];
    file.bytes.read_at(file.summary.base_bytes, &mut bytes)?;
    Ok(bytes.as_chunks().0.iter().map(|row| Row::from_le_bytes(*row)).collect())
}

/// Each with its position in the file.
fn live_rows(file: &VisibleFile) -> Result<impl Iterator<Item = (u32, Row)>> {
    let deleted = file.deleted.load()?.unwrap_or_default();
    Ok((0..).zip(all_rows(file)?).filter(move |(position, _)| !deleted.contains(*position)))
}

pub fn read(files: &FileList) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for file in files.iter() {
        rows.extend(live_rows(file)?.map(|(_, row)| row));
    }
    Ok(rows)
}

#[track_caller]
pub fn assert_sees(statement: &Statement, expected: &Rows) -> Result<()> {
    let seen = read(&statement.files(TABLE)?);
    let mut seen = seen.unwrap_or_else(|error| panic!("a copy that answers has lost a file: {error}"));
    seen.sort_unstable();
    assert!(seen.iter().eq(expected), "a statement saw the wrong rows: {seen:?}, and not {expected:?}");
    Ok(())
}

pub fn insert(statement: &Arc<Statement>, rows: &[Row]) -> Result<()> {
    write(statement, rows)?.finish(summary(rows.len(), 0)).map(drop)
}

pub fn delete(statement: &Statement, doomed: &Rows) -> Result<()> {
    let mut positions = BTreeMap::new();
    for (number, file) in (0..).zip(statement.files(TABLE)?.iter()) {
        let rows = live_rows(file)?.filter(|(_, row)| doomed.contains(row));
        positions.insert(number, rows.map(|(position, _)| position).collect());
    }
    statement.delete(TABLE, positions)
}

/// Puts a new row in the place of an old one.
pub fn patch(statement: &Arc<Statement>, old: Row, new: Row) -> Result<()> {
    for (number, file) in (0..).zip(statement.files(TABLE)?.iter()) {
        if let Some((position, _)) = live_rows(file)?.find(|(_, row)| *row == old) {
            let mut rows = all_rows(file)?;
            rows[position as usize] = new;
            let base_bytes = Some(file.summary.base_bytes).filter(|bytes| *bytes > 0).unwrap_or(file.summary.bytes);
            let changed = RoaringBitmap::from([position]);
            write(statement, &rows)?.finish_patch(summary(rows.len(), base_bytes), number, changed)?;
        }
    }
    Ok(())
}
