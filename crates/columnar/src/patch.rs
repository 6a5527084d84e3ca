//! Makes a new version of a file in which a few columns differ, without reading or writing the others.
//!
//! A *patch* holds the changed columns, for all the rows and in the same blocks, and their parts of the footer. Its
//! offsets begin where those of its *base* end, so the two end to end are an ordinary file, and no reader knows the
//! difference. If the base's footer is whole, the patch holds the footer of the other columns too.
//! A patch of a patched file takes over the earlier patch's columns, and so has the same base.
//!
//! ```text
//!  base                                     patch
//! ┌─────┬─────┬─────┬─────┬────────────┐   ┌─────┬────────────────────────────────────┐
//! │  a  │ (b) │  c  │ ... │ (footer)   │ + │  b  │ footer: a, c ... in the base; b here│
//! └─────┴─────┴─────┴─────┴────────────┘   └─────┴────────────────────────────────────┘
//! ```
//!
//! Invariant: every row keeps its position, whether or not it is deleted.

use std::io::Write;

use arrow::array::{Array, ArrayRef, UInt32Array};
use memory::{Account, Reservation};
use model::batch::{BATCH_BYTES, BATCH_ROWS, concat, flatten};
use model::catalog::TableColumn;
use model::copying::take;
use model::{Batch, ColumnNumber, Result, SqlError, Type, Value};

use crate::encoding::LARGE_BLOCK_BYTES;
use crate::file::ColumnSummary;
use crate::footer::{ColumnIndex, Footer};
use crate::scan::cursor_over;
use crate::summaries::Summaries;
use crate::writer::Contents;
use crate::{FileSummary, FileWriter, ScanCursor, Sketch, VisibleFile, WriteOptions};

/// A smaller file is cheap to rewrite, and will soon be merged anyway.
const MIN_FILE_BYTES: u64 = 256 << 10;
/// A row that is moved is fetched and written, and compaction later copies several others to close its hole. So a patch
/// may be this many times as large as the rows that it saves moving.
const MOVE_COST: u64 = 8;
/// A block is held as it was, as it will be, and once more while those are joined.
const BLOCK_COPIES: usize = 3;
/// A patch that needs more than this is made only if it can borrow it.
const UNBORROWED_BYTES: usize = 1 << 20;

/// How much an UPDATE changes in one file.
#[derive(Clone, Copy, Default)]
pub struct Changes {
    pub rows: u64,
    /// What the new values take in a batch.
    pub bytes: usize,
    pub longest_row_bytes: usize,
}

/// A patch that is worth making.
pub struct PatchPlan {
    file: VisibleFile,
    /// Has only the columns at `positions`. The others keep their parts in the base.
    footer: Footer,
    positions: Vec<usize>,
    /// The changed columns, and then the others of any earlier patch, with what each reads as if the file lacks it.
    columns: Vec<(ColumnNumber, Type, Value)>,
    held: Reservation,
}

impl PatchPlan {
    /// Returns `None` if it is better to move the changed rows to a new file.
    pub fn new(
        file: &VisibleFile,
        changed: &[TableColumn],
        changes: Changes,
        options: &WriteOptions,
        memory: &Account,
    ) -> Result<Option<PatchPlan>> {
        let summary = &file.summary;
        let is_forced = options.encodings.is_forced;
        let max_bytes = MOVE_COST * changes.rows * summary.bytes / u64::from(summary.rows);
        if !is_forced && (summary.bytes < MIN_FILE_BYTES || max_bytes < summary.footer.length.into()) {
            return Ok(None);
        }
        let stored = summary.columns.get()?;
        let is_changed = |number| changed.iter().any(|column| column.number == number);
        let needs_new_part = |&position: &usize| {
            let ColumnSummary { number, part, .. } = stored[position];
            is_changed(number) || part.is_none_or(|part| u64::from(part.offset) >= base_bytes(summary))
        };
        let (footer, positions) = Footer::read(
            file,
            &Summaries::All(stored.clone()),
            &Vec::from_iter((0..stored.len()).filter(needs_new_part)),
        )?;
        let mut columns: Vec<_> =
            changed.iter().map(|column| (column.number, column.ty, column.missing.clone())).collect();
        let mut stored_bytes = 0;
        let mut block_bytes = changes.bytes.min(changes.longest_row_bytes * BATCH_ROWS);
        for (&position, index) in positions.iter().zip(&footer.columns) {
            let ColumnSummary { number, ty, .. } = stored[position];
            let is_changed = is_changed(number);
            let is_in_patch = index.blocks.iter().any(|block| u64::from(block.extent.offset) >= base_bytes(summary));
            if is_in_patch && !is_changed {
                columns.push((number, ty, Value::Null));
            }
            if is_in_patch || is_changed {
                stored_bytes += bytes_of(index);
                block_bytes += largest_block_bytes(index, ty, &footer);
            }
        }
        // Shared parts are counted too, for the sketch and the summary, which are written anew for all the columns.
        let part_bytes: u32 = stored.iter().filter_map(|column| column.part).map(|part| part.length).sum();
        let metadata_bytes = part_bytes.max(summary.footer.length);
        // Even a value that takes no room takes time.
        let cost = stored_bytes + u64::from(metadata_bytes) + u64::from(summary.rows) * columns.len() as u64;
        let is_worthwhile = cost <= max_bytes && stored_bytes + changes.bytes as u64 / 4 <= base_bytes(summary) / 2;
        // A column that the file lacks may have a long default.
        let missing = changed.iter().map(|column| column.missing.repeat(column.ty.layout(), 1));
        block_bytes += missing.map(|value| model::batch::flat_bytes(&value) * BATCH_ROWS).sum::<usize>();
        if !(is_worthwhile || is_forced) || block_bytes > LARGE_BLOCK_BYTES {
            return Ok(None);
        }
        let mut held = memory.reservation();
        let needed = BLOCK_COPIES * block_bytes + metadata_bytes as usize;
        if needed <= UNBORROWED_BYTES {
            held.require(needed)?;
        } else if !held.try_resize(needed) {
            return Ok(None);
        }
        Ok(Some(PatchPlan { file: file.clone(), footer, positions, columns, held }))
    }
}

/// The length of what a patch of this file leaves as it is.
fn base_bytes(summary: &FileSummary) -> u64 {
    if summary.base_bytes > 0 { summary.base_bytes } else { summary.bytes }
}

fn bytes_of(index: &ColumnIndex) -> u64 {
    index.blocks.iter().map(|block| &block.extent).chain(index.pages()).map(|extent| u64::from(extent.length)).sum()
}

/// Once decoded.
fn largest_block_bytes(index: &ColumnIndex, ty: Type, footer: &Footer) -> usize {
    let rows = footer.block_starts.windows(2).map(|ends| (ends[1] - ends[0]) as usize).max().unwrap_or(0);
    if let Some(width) = ty.layout().usual_width() {
        // Long numerics are stored as they are held.
        let stored = index.blocks.iter().map(|block| block.extent.length as usize).filter(|_| ty == Type::Numeric);
        return width * rows + stored.max().unwrap_or(0);
    }
    // Without sizes in the footer, a block has a batch's worth of text or else one huge value, which FSST made an eighth.
    let guess = || index.blocks.iter().map(|block| 8 * block.extent.length as usize).max().unwrap_or(0);
    let unsized_text = || if rows > 64 { guess().max(BATCH_BYTES) } else { guess() };
    4 * rows + index.string_bytes.iter().max().map_or_else(unsized_text, |&bytes| bytes as usize)
}

/// Writes a patch one block at a time.
pub struct Patcher<W> {
    plan: PatchPlan,
    old_values: ScanCursor,
    writer: FileWriter<W>,
    /// The next to be written.
    block: usize,
    /// The rows of that block that have new values, ascending, and those values.
    changed_rows: Vec<u32>,
    new_values: Vec<Batch>,
}

impl<W: Write> Patcher<W> {
    pub fn new(plan: PatchPlan, out: W, options: &WriteOptions, memory: &Account) -> Result<Self> {
        let columns: Vec<_> = plan.columns.iter().map(|(number, ty, _)| (*number, *ty)).collect();
        let writer = FileWriter::with_options(out, &columns, options, memory)?;
        Ok(Patcher {
            old_values: cursor_over(&plan.file, plan.columns.iter().cloned(), memory)?,
            writer: writer.after(base_bytes(&plan.file.summary) as usize),
            block: 0,
            changed_rows: Vec::new(),
            new_values: Vec::new(),
            plan,
        })
    }

    /// The first row after the next block, or `None` if all the blocks are written.
    pub fn block_end(&self) -> Option<u32> {
        self.plan.footer.block_starts.get(self.block + 1).copied()
    }

    /// Takes the values of the changed columns for some more rows of the next block.
    pub fn change(&mut self, rows: impl Iterator<Item = u32>, values: &Batch) -> Result<()> {
        self.changed_rows.extend(rows);
        self.new_values.push(values.flatten()?);
        Ok(())
    }

    pub fn write_block(&mut self) -> Result<()> {
        let rows = self.plan.footer.block_starts[self.block]..self.plan.footer.block_starts[self.block + 1];
        let changed_rows = std::mem::take(&mut self.changed_rows);
        let new_values = std::mem::take(&mut self.new_values);
        if !changed_rows.is_sorted_by(|a, b| a < b)
            || !changed_rows.iter().all(|row| rows.contains(row))
            || changed_rows.len() != new_values.iter().map(Batch::rows).sum::<usize>()
        {
            return Err(SqlError::internal("a patch was given the wrong rows for a block"));
        }
        let ids: Vec<i64> = rows.clone().map(i64::from).collect();
        let mut old_values = Vec::new();
        let mut fetched = 0;
        while fetched < ids.len() {
            let slice = self.old_values.fetch(&ids[fetched..])?;
            fetched += slice.rows();
            old_values.push(slice);
        }
        // Each row's place among the old values followed by the new.
        let mut places: Vec<u32> = (0..ids.len() as u32).collect();
        (ids.len() as u32..).zip(&changed_rows).for_each(|(place, row)| places[(row - rows.start) as usize] = place);
        let places = UInt32Array::from(places);
        let merge = |column: usize| -> Result<ArrayRef> {
            let parts = old_values.iter().chain(&new_values).filter_map(|batch| batch.columns().get(column));
            let joined = concat(&parts.map(flatten).collect::<Result<Vec<_>>>()?)?;
            if joined.len() == ids.len() { Ok(joined) } else { take(&joined, &places) }
        };
        let columns = (0..self.plan.columns.len()).map(merge).collect::<Result<_>>()?;
        self.block += 1;
        self.writer.write_block(&Batch::new(columns, ids.len()))
    }

    pub fn finish(self) -> Result<(W, FileSummary)> {
        assert_eq!(self.block_end(), None, "every block has been written");
        let PatchPlan { file, footer, positions, columns: patched, held: _held } = self.plan;
        let old = &file.summary;
        let sketch = if footer.sketch.is_some() { Sketch::of_file(&file)? } else { Sketch::default() };
        let mut columns: Vec<_> = old.columns.get()?.iter().map(|column| (column.clone(), None)).collect();
        positions.into_iter().zip(footer.columns).for_each(|(position, index)| columns[position].1 = Some(index));
        let (out, summary) = self.writer.finish_with(Contents { columns, sketch })?;
        let keeps_order = patched.iter().all(|(number, ..)| !old.sorted_by.contains(number));
        let sorted_by = if keeps_order { old.sorted_by.clone() } else { Vec::new() };
        Ok((
            out,
            FileSummary {
                is_full: old.is_full,
                is_chunked: old.is_chunked,
                sorted_by,
                base_bytes: base_bytes(old),
                ..summary
            },
        ))
    }
}
