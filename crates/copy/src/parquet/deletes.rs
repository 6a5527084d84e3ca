//! The positions of the rows that an Iceberg table has deleted from one of its data files.

use arrow::array::{Array, AsArray, BooleanArray};
use arrow::datatypes::Int64Type;
use expr::{Column, ColumnId, Context};
use memory::{Account, Reservation};
use model::{Result, SegmentId, Type};
use plan::logical::CopyIn;
use plan::{CopyOrigin, IcebergField, IcebergFile, IcebergScan, LoadFile, PositionDeletes};
use roaring::RoaringTreemap;

use super::ParquetReader;
use crate::source::OpenFile;
use crate::{LoadFolder, bad_format};

const VECTOR_MAGIC: &[u8; 4] = b"\xd1\xd3\x39\x64";

pub struct DeletedRows {
    positions: RoaringTreemap,
    held: Reservation,
}

impl DeletedRows {
    pub fn read(
        folder: &LoadFolder,
        file: &IcebergFile,
        copy: &CopyIn,
        context: &Context,
        memory: &Account,
    ) -> Result<Self> {
        let mut deleted = Self { positions: RoaringTreemap::new(), held: memory.reservation() };
        for position in &file.deletes {
            let deletes = copy.origin.iceberg().and_then(|scan| scan.deletes.get(*position));
            let PositionDeletes { version, vector } =
                deletes.ok_or_else(|| bad_format("a delete file is not listed"))?;
            let readers = vec![SegmentId(0)];
            let load = LoadFile { version: version.clone(), host: None, readers, real_name: None, iceberg: None };
            match vector {
                Some(place) => deleted.add_vector(&*OpenFile::open(folder, &load)?, *place)?,
                None => {
                    let reader = ParquetReader::open(folder, &load, 0, &paths_and_positions(copy), context, memory)?;
                    deleted.add_rows(reader, &file.path)?;
                }
            }
        }
        Ok(deleted)
    }

    fn add_rows(&mut self, mut reader: ParquetReader, path: &str) -> Result<()> {
        while reader.decode()? {
            let Some(batch) = reader.take_batch(&mut |row| Err(row.error))? else { continue };
            let batch = batch.flatten()?;
            let (paths, positions) = (batch.column(0).as_string::<i32>(), batch.column(1).as_primitive::<Int64Type>());
            let of_this_file = (0..paths.len()).filter(|row| paths.value(*row) == path);
            self.positions.extend(of_this_file.map(|row| positions.value(row) as u64));
            self.held.require(self.positions.serialized_size())?;
        }
        Ok(())
    }

    /// A vector is its length, four fixed bytes, a bitmap, and a checksum of those two.
    fn add_vector(&mut self, file: &OpenFile, (offset, length): (u64, u64)) -> Result<()> {
        let damaged = || bad_format(format!("a deletion vector in \"{}\" is damaged", file.version.name));
        let end = offset.checked_add(length).filter(|end| *end <= file.version.bytes).ok_or_else(damaged)?;
        self.held.require(self.held.size() + 2 * length as usize)?;
        let bytes = file.read(offset..end)?;
        let (body, checksum) = bytes.get(4..).and_then(<[u8]>::split_last_chunk).ok_or_else(damaged)?;
        let is_whole = crc32fast::hash(body) == u32::from_be_bytes(*checksum);
        let bitmap = body.strip_prefix(VECTOR_MAGIC).filter(|_| is_whole).ok_or_else(damaged)?;
        self.positions |= RoaringTreemap::deserialize_from(bitmap).map_err(|_| damaged())?;
        self.held.require(self.positions.serialized_size())
    }

    /// Which of so many rows are live, from this position on. `None` if all are.
    pub fn live(&self, first: u64, rows: usize) -> Option<BooleanArray> {
        let mut positions = self.positions.iter();
        positions.advance_to(first);
        let mut positions = positions.map(|it| (it - first) as usize).take_while(|row| *row < rows).peekable();
        positions.peek()?;
        let mut live = vec![true; rows];
        positions.for_each(|row| live[row] = false);
        Some(live.into())
    }
}

/// The scan of a file of position deletes.
fn paths_and_positions(of_table: &CopyIn) -> CopyIn {
    let columns =
        [("file_path", Type::Text, PositionDeletes::PATH_FIELD), ("pos", Type::Int8, PositionDeletes::POSITION_FIELD)];
    let field = |(name, _, id): (&str, _, _)| IcebergField { id, name: name.to_owned(), ..IcebergField::default() };
    let scan = IcebergScan { fields: columns.map(field).into(), deletes: Vec::new() };
    CopyIn {
        table_name: of_table.table_name.clone(),
        columns: columns.map(|(name, ty, _)| (Column { id: ColumnId(0), ty }, name.to_owned())).into(),
        not_null: vec![0, 1],
        second_digits: vec![None; 2],
        options: of_table.options.clone(),
        origin: CopyOrigin::External {
            locations: Vec::new(),
            is_parquet: true,
            files: Vec::new(),
            iceberg: Some(Box::new(scan)),
        },
        rejects: None,
        partitions: None,
        hides_values: of_table.hides_values,
        forbids_date_order: false,
        line: None,
    }
}
