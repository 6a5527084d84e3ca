//! The positions of the rows that an Iceberg table has deleted from its data files.
//!
//! One file of deletes may name thousands of data files. So a scan that reads it for one of them also gathers the positions
//! of its later files, as many as fit in [`READ_AHEAD_BYTES`], and reads it again only for those that did not.
//!
//! Invariant: a data file is opened only once each of its delete files has been read to the end for it.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;

use arrow::array::{Array, AsArray, BooleanArray};
use arrow::datatypes::Int64Type;
use expr::{Column, ColumnId, Context};
use itertools::Itertools;
use memory::{Account, Reservation};
use model::{Result, SegmentId, Type};
use plan::logical::CopyIn;
use plan::{CopyOrigin, IcebergField, IcebergScan, LoadFile, PositionDeletes};
use roaring::RoaringTreemap;

use super::ParquetReader;
use crate::source::OpenFile;
use crate::{LoadFolder, bad_format};

const VECTOR_MAGIC: &[u8; 4] = b"\xd1\xd3\x39\x64";
/// A row takes a bit at most, so this is enough for the next 64 million.
const READ_AHEAD_BYTES: usize = 8 << 20;

/// The Parquet files that one segment reads for a scan. It opens them in their order.
pub struct ParquetScan {
    folder: LoadFolder,
    /// Each with the segment's position among its readers.
    files: Vec<(LoadFile, usize)>,
    copy: CopyIn,
    context: Context,
    memory: Account,
    /// For each delete file, the positions in `files` of those that it applies to.
    applies_to: HashMap<usize, Vec<usize>>,
    gathered: Gathered,
}

/// The deletes that have been read for files that are not open yet.
struct Gathered {
    /// By their positions in the scan.
    of_files: BTreeMap<usize, GatheredForFile>,
    bytes: usize,
    held: Reservation,
}

#[derive(Default)]
struct GatheredForFile {
    positions: RoaringTreemap,
    /// The delete files that have been read for it, in order.
    sources: Vec<usize>,
    bytes: usize,
}

impl Gathered {
    fn change(&mut self, file: usize, change: impl FnOnce(&mut GatheredForFile)) {
        let own = self.of_files.entry(file).or_default();
        change(own);
        let bytes = 2 * size_of::<GatheredForFile>() + own.positions.serialized_size() + size_of_val(&own.sources[..]);
        self.bytes = self.bytes + bytes - std::mem::replace(&mut own.bytes, bytes);
    }

    fn has(&self, file: usize, source: usize) -> bool {
        self.of_files.get(&file).is_some_and(|own| own.sources.binary_search(&source).is_ok())
    }

    fn take(&mut self, file: usize) -> RoaringTreemap {
        let own = self.of_files.remove(&file).unwrap_or_default();
        self.bytes -= own.bytes;
        own.positions
    }

    /// Forgets the last files until the rest fit. Only the positions of the `current` one have to.
    fn fit(&mut self, current: usize) -> Result<()> {
        while let Some(last) = self.of_files.keys().next_back().copied().filter(|last| *last > current) {
            if self.bytes <= READ_AHEAD_BYTES && self.held.try_resize(self.bytes) {
                return Ok(());
            }
            self.take(last);
        }
        self.held.require(self.bytes)
    }
}

impl ParquetScan {
    pub fn new(
        folder: LoadFolder,
        files: Vec<(LoadFile, usize)>,
        copy: &CopyIn,
        context: Context,
        memory: &Account,
    ) -> Self {
        let pairs =
            files.iter().enumerate().flat_map(|(at, (file, _))| deletes_of(file).iter().map(move |it| (*it, at)));
        let applies_to = pairs.into_group_map();
        let gathered = Gathered { of_files: BTreeMap::new(), bytes: 0, held: memory.reservation() };
        Self { folder, files, copy: copy.clone(), context, memory: memory.clone(), applies_to, gathered }
    }

    pub fn file(&self, at: usize) -> Option<&LoadFile> {
        self.files.get(at).map(|(file, _)| file)
    }

    /// Opens the file at this position. It blocks.
    pub fn open(&mut self, at: usize) -> Result<ParquetReader> {
        // The deletes come first, so that two files' pages are not held at once.
        let sources = deletes_of(&self.files[at].0).to_vec();
        for &source in &sources {
            if !self.gathered.has(at, source) {
                self.gather(at, source)?;
            }
        }
        let mut deleted = None;
        if !sources.is_empty() {
            let positions = self.gathered.take(at);
            self.gathered.fit(at)?;
            deleted = Some(DeletedRows { _held: self.memory.require(positions.serialized_size())?, positions });
        }
        let (file, turn) = &self.files[at];
        ParquetReader::open_without(deleted, (file, *turn), &self.folder, &self.copy, &self.context, &self.memory)
    }

    /// Reads a delete file for the data file at `current`, and for those after it.
    fn gather(&mut self, current: usize, source: usize) -> Result<()> {
        let deletes = self.copy.origin.iceberg().and_then(|scan| scan.deletes.get(source));
        let PositionDeletes { version, vector } = deletes.ok_or_else(|| bad_format("a delete file is not listed"))?;
        let readers = vec![SegmentId(0)];
        let load = LoadFile { version: version.clone(), host: None, readers, real_name: None, iceberg: None };
        let gathered = &mut self.gathered;
        if let Some(place) = vector {
            gathered.held.require(gathered.bytes + 2 * place.1.min(version.bytes) as usize)?;
            let positions = read_vector(&*OpenFile::open(&self.folder, &load)?, *place)?;
            gathered.change(current, |own| own.positions |= positions);
            return gathered.fit(current);
        }
        // A snapshot may have one file twice.
        let mut wanted = BTreeMap::<&[u8], Vec<usize>>::new();
        for &file in self.applies_to[&source].iter().filter(|file| **file >= current) {
            if let Some(about) = self.files[file].0.iceberg.as_deref().filter(|_| !gathered.has(file, source)) {
                wanted.entry(about.path.as_bytes()).or_default().push(file);
                gathered.change(file, |own| own.sources.insert(own.sources.partition_point(|it| *it < source), source));
            }
        }
        gathered.fit(current)?;
        let copy = paths_and_positions(&self.copy);
        let mut reader = ParquetReader::open(&self.folder, &load, 0, &copy, &self.context, &self.memory)?;
        reader.keep_groups(|low, high| {
            low > high || wanted.range::<[u8], _>((Bound::Included(low), Bound::Included(high))).next().is_some()
        });
        while reader.decode()? {
            let Some(batch) = reader.take_batch(&mut |row| Err(row.error))? else { continue };
            let batch = batch.flatten()?;
            let (paths, positions) = (batch.column(0).as_string::<i32>(), batch.column(1).as_primitive::<Int64Type>());
            for (path, rows) in &(0..paths.len()).chunk_by(|row| paths.value(*row)) {
                let Some(files) = wanted.get(path.as_bytes()) else { continue };
                let deleted = rows.map(|row| positions.value(row) as u64).collect_vec();
                for &file in files {
                    // A file that has been forgotten begins again when its turn comes.
                    if gathered.has(file, source) {
                        gathered.change(file, |own| own.positions.extend(&deleted));
                    }
                }
            }
            gathered.fit(current)?;
        }
        Ok(())
    }
}

fn deletes_of(file: &LoadFile) -> &[usize] {
    file.iceberg.as_deref().map_or(&[], |about| &about.deletes)
}

/// A vector is its length, four fixed bytes, a bitmap, and a checksum of those two.
fn read_vector(file: &OpenFile, (offset, length): (u64, u64)) -> Result<RoaringTreemap> {
    let damaged = || bad_format(format!("a deletion vector in \"{}\" is damaged", file.version.name));
    let end = offset.checked_add(length).filter(|end| *end <= file.version.bytes).ok_or_else(damaged)?;
    let bytes = file.read(offset..end)?;
    let (body, checksum) = bytes.get(4..).and_then(<[u8]>::split_last_chunk).ok_or_else(damaged)?;
    let is_whole = crc32fast::hash(body) == u32::from_be_bytes(*checksum);
    let bitmap = body.strip_prefix(VECTOR_MAGIC).filter(|_| is_whole).ok_or_else(damaged)?;
    RoaringTreemap::deserialize_from(bitmap).map_err(|_| damaged())
}

pub struct DeletedRows {
    positions: RoaringTreemap,
    _held: Reservation,
}

impl DeletedRows {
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
