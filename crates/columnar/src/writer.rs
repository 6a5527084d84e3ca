//! Turns batches into a file.
//!
//! Rows wait until they fill a block, and encoded blocks wait until they fill a row group, which is written column
//! after column so that a scan can fetch several blocks of a column in one read.
//!
//! Invariant: both waits are bounded in bytes as well as rows, and what they hold is on the writer's account.

use std::io::Write;

use memory::{Account, Pageable, Reservation};
use model::batch::{BATCH_BYTES, BATCH_ROWS, flat_bytes};
use model::{Batch, ColumnNumber, Layout, Result, SqlError, Type};

use crate::encoding::{PlainBlock, TextEncoder};
use crate::file::{ColumnSummary, Extent, FileSummary};
use crate::footer::{BlockEntry, ColumnIndex, Footer};
use crate::sketch::SketchBuilder;
use crate::zone::Zone;

const GROUP_BLOCKS: usize = 16;
const GROUP_BYTES: usize = 1 << 20;
const FILE_BYTES: usize = 48 << 20;
/// Bounds the footer of a file whose blocks take next to nothing.
const FILE_BLOCK_ENTRIES: usize = 16 << 10;
/// What the values of a fixed width may take in one block, before they are encoded.
const BLOCK_FIXED_BYTES: usize = 1 << 20;
/// Shared by the text columns, for their dictionaries and compressors.
const TEXT_BYTES: usize = 2 << 20;
const MAX_WAITING_BATCHES: usize = 64;

/// Encodes batches into one file, holding no more than one row group.
pub struct FileWriter<W> {
    out: W,
    written: usize,
    columns: Vec<ColumnWriter>,
    most_rows: u32,
    block_rows: usize,
    block_starts: Vec<u32>,
    /// The first block of the row group that is not written yet.
    group_start: usize,
    waiting: Waiting,
    sketch: SketchBuilder,
    reservation: Reservation,
}

struct ColumnWriter {
    summary: ColumnSummary,
    text: TextEncoder,
    /// The extents of the unwritten blocks count from the start of `group`.
    blocks: Vec<BlockEntry>,
    group: Vec<u8>,
}

/// The rows of the next block.
#[derive(Default)]
struct Waiting {
    batches: Vec<Batch>,
    rows: usize,
    string_bytes: usize,
    held_bytes: usize,
}

impl<W: Write> FileWriter<W> {
    pub fn new(out: W, columns: &[(ColumnNumber, Type)], memory: &Account) -> Result<Self> {
        let row_width: usize = columns.iter().map(|(_, ty)| ty.layout().width().unwrap_or(4)).sum();
        let string_columns = columns.iter().filter(|(_, ty)| is_string(ty.layout())).count();
        let column = |&(number, ty): &(ColumnNumber, Type)| ColumnWriter {
            summary: ColumnSummary { number, ty, zone: Zone::EMPTY },
            text: TextEncoder::new(TEXT_BYTES / string_columns.max(1)),
            blocks: Vec::new(),
            group: Vec::new(),
        };
        Ok(Self {
            out,
            written: 0,
            columns: columns.iter().map(column).collect(),
            most_rows: u32::MAX,
            block_rows: (BLOCK_FIXED_BYTES / row_width.max(1)).clamp(1, BATCH_ROWS),
            block_starts: vec![0],
            group_start: 0,
            waiting: Waiting::default(),
            sketch: SketchBuilder::new(columns),
            reservation: memory.reservation(),
        })
    }

    /// Has the file be full at so many rows, so that a test can have many files without much data.
    #[must_use]
    pub fn full_at(self, most_rows: u32) -> Self {
        Self { most_rows, ..self }
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        let layouts = batch.columns().iter().map(|column| Layout::of(column));
        if !layouts.eq(self.columns.iter().map(|column| column.summary.ty.layout())) {
            return Err(SqlError::internal("a batch does not have the columns of the file that it is written to"));
        }
        let mut start = 0;
        while start < batch.rows() {
            let mut piece = batch.slice(start, (batch.rows() - start).min(self.block_rows - self.waiting.rows));
            let mut bytes = string_bytes(&piece);
            while piece.rows() > 1 && self.waiting.string_bytes + bytes > BATCH_BYTES {
                piece = piece.slice(0, piece.rows() / 2);
                bytes = string_bytes(&piece);
            }
            start += piece.rows();
            self.waiting.push(piece.flatten()?, bytes)?;
            self.account()?;
            if self.waiting.rows == self.block_rows || self.waiting.string_bytes >= BATCH_BYTES * 7 / 8 {
                self.encode_block()?;
            }
        }
        self.account()
    }

    /// Whether the file is as large as files should be, and the next rows should begin another.
    pub fn is_full(&self) -> bool {
        self.written >= FILE_BYTES
            || self.blocks() * self.columns.len().max(1) >= FILE_BLOCK_ENTRIES
            || self.block_starts[self.blocks()] as usize + self.waiting.rows >= self.most_rows as usize
    }

    pub fn finish(mut self) -> Result<(W, FileSummary)> {
        self.encode_block()?;
        self.write_group()?;
        let is_full = self.is_full();
        let sketch = if self.blocks() > 1 { Some(self.append(&self.sketch.encode()?)?) } else { None };
        let (summaries, columns): (Vec<_>, Vec<_>) = self.columns.drain(..).map(ColumnWriter::finish).unzip();
        let rows = self.block_starts[self.blocks()];
        let footer = Footer { block_starts: std::mem::take(&mut self.block_starts), columns, sketch };
        let footer = self.append(&footer.encode()?)?;
        Ok((
            self.out,
            FileSummary { rows, bytes: self.written as u64, is_full, footer, columns: Pageable::new(summaries) },
        ))
    }

    fn blocks(&self) -> usize {
        self.block_starts.len() - 1
    }

    fn encode_block(&mut self) -> Result<()> {
        if self.waiting.rows == 0 {
            return Ok(());
        }
        let block = Batch::concat(&std::mem::take(&mut self.waiting).batches)?;
        let end = self.block_starts[self.blocks()].checked_add(block.rows() as u32);
        self.block_starts.push(end.ok_or_else(|| SqlError::internal("a column file has too many rows"))?);
        for (position, (column, array)) in self.columns.iter_mut().zip(block.columns()).enumerate() {
            let plain = PlainBlock::new(array);
            let start = column.group.len();
            plain.encode(&mut column.text, &mut column.group);
            column.blocks.push(BlockEntry { zone: plain.zone, extent: Extent::of(start, &column.group[start..])? });
            column.summary.zone = column.summary.zone.union(plain.zone);
            self.sketch.count(position, &plain);
        }
        self.sketch.sample(&block);
        let group_bytes: usize = self.columns.iter().map(|column| column.group.len()).sum();
        if self.blocks() - self.group_start == GROUP_BLOCKS || group_bytes >= GROUP_BYTES {
            self.write_group()?;
        }
        Ok(())
    }

    fn write_group(&mut self) -> Result<()> {
        for column in &mut self.columns {
            let group = std::mem::take(&mut column.group);
            let start = Extent::offset_of(self.written, group.len())?;
            column.blocks[self.group_start..].iter_mut().for_each(|block| block.extent.offset += start);
            self.out.write_all(&group)?;
            self.written += group.len();
        }
        self.group_start = self.blocks();
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> Result<Extent> {
        let extent = Extent::of(self.written, bytes)?;
        self.out.write_all(bytes)?;
        self.written += bytes.len();
        Ok(extent)
    }

    fn account(&mut self) -> Result<()> {
        let column = |column: &ColumnWriter| {
            column.group.capacity() + column.text.held_bytes() + column.blocks.capacity() * size_of::<BlockEntry>()
        };
        // Waiting strings are copied once more when their block is put together.
        let waiting = self.waiting.held_bytes + self.waiting.string_bytes;
        let held = waiting + self.sketch.held_bytes() + self.columns.iter().map(column).sum::<usize>();
        if held > self.reservation.size() { self.reservation.require(held) } else { Ok(()) }
    }
}

impl ColumnWriter {
    fn finish(self) -> (ColumnSummary, ColumnIndex) {
        let (dictionary, symbols) = self.text.finish();
        (self.summary, ColumnIndex { blocks: self.blocks, dictionary, symbols })
    }
}

impl Waiting {
    fn push(&mut self, batch: Batch, string_bytes: usize) -> Result<()> {
        self.rows += batch.rows();
        self.string_bytes += string_bytes;
        self.held_bytes += batch.held_bytes();
        self.batches.push(batch);
        // Small batches are mostly overhead, and slices keep their parents alive.
        if self.batches.len() > MAX_WAITING_BATCHES || self.held_bytes > BLOCK_FIXED_BYTES + 2 * BATCH_BYTES {
            self.batches = vec![Batch::concat(&self.batches)?];
            self.held_bytes = self.batches[0].flat_bytes();
        }
        Ok(())
    }
}

fn is_string(layout: Layout) -> bool {
    matches!(layout, Layout::Text | Layout::Bytes)
}

fn string_bytes(batch: &Batch) -> usize {
    let strings = batch.columns().iter().filter(|column| is_string(Layout::of(column)));
    strings.map(|column| flat_bytes(column) - 4 * column.len()).sum()
}
