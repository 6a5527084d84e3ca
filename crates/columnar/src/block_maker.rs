//! Cuts a load's rows into blocks, which any thread may then prepare for the writer.
//!
//! A file is written by one thread at a time. But most of the work on a block depends on no other block: gathering its rows, and
//! encoding its columns of a fixed width. That part is done first, by [`RawBlock::prepare`]. Wide rows are mostly text, whose
//! dictionaries the whole file shares, so they go to the writer as they come.
//!
//! Invariant: each row comes out once, in the order that the [`TimeSorter`] gave it.

use memory::{Account, Reservation};
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, ColumnNumber, Result, Type};

use crate::encoding::{Encodings, encode_if_fixed_width};
use crate::time_order::{SortedRows, TimeSorter};
use crate::waiting::Waiting;
use crate::write_options::WriteOptions;

pub struct BlockMaker {
    sorter: TimeSorter,
    encodings: Encodings,
    /// Rows wait no longer once there are so many.
    enough_rows: usize,
    /// The first rows of the next block.
    waiting: Waiting,
    /// What has left the sorter, and comes after those.
    next: Option<SortedRows>,
    is_flushing: bool,
    reservation: Reservation,
}

pub struct RawBlock {
    rows: Rows,
    encodings: Encodings,
}

enum Rows {
    Joined(Vec<Batch>),
    Sorted(SortedRows),
}

/// Rows for a [`crate::FileWriter`].
pub struct PreparedBlock {
    pub rows: Batch,
    /// The bytes of each column of a fixed width, if the rows make one whole block.
    pub(crate) encoded: Option<Vec<Option<Vec<u8>>>>,
    /// They may be fewer than the writer has, if the cluster version has been raised since.
    pub(crate) encodings: Encodings,
}

impl BlockMaker {
    /// `file_rows` is what the writer is [full at](crate::FileWriter::full_at).
    pub fn new(columns: &[(ColumnNumber, Type)], options: &WriteOptions, file_rows: u32, memory: &Account) -> Self {
        Self {
            sorter: TimeSorter::new(columns, options, memory),
            encodings: options.encodings,
            enough_rows: BATCH_ROWS.min(file_rows as usize),
            waiting: Waiting::default(),
            next: None,
            is_flushing: false,
            reservation: memory.reservation(),
        }
    }

    /// Whether a batch may be pushed. One always may once [`Self::pop`] has given nothing.
    pub fn has_room(&self) -> bool {
        self.sorter.has_room()
    }

    /// How many batches wait for [`Self::pop`].
    pub fn ready_batches(&self) -> usize {
        self.sorter.ready_batches()
    }

    pub fn push(&mut self, batch: &Batch) -> Result<()> {
        self.is_flushing = false;
        self.sorter.push(batch)
    }

    /// Has [`Self::pop`] give all the rows that wait.
    pub fn flush(&mut self) {
        self.is_flushing = true;
        self.sorter.flush();
    }

    pub fn pop(&mut self) -> Result<Option<RawBlock>> {
        let rows = self.cut()?;
        self.reservation.require(self.waiting.held_bytes())?;
        Ok(rows.map(|rows| RawBlock { rows, encodings: self.encodings }))
    }

    fn cut(&mut self) -> Result<Option<Rows>> {
        while self.waiting.rows < self.enough_rows {
            match self.next.take().map_or_else(|| self.sorter.pop(), |next| Ok(Some(next)))? {
                Some(SortedRows::AsTheyCame(batch)) if batch.rows() == 0 => {}
                Some(SortedRows::AsTheyCame(batch)) if is_narrow(&batch) => {
                    let taken = batch.rows().min(BATCH_ROWS - self.waiting.rows);
                    self.waiting.push(batch.slice(0, taken).flatten()?, 0)?;
                    let left = batch.rows() - taken;
                    self.next = (left > 0).then(|| SortedRows::AsTheyCame(batch.slice(taken, left)));
                }
                None if !self.is_flushing => return Ok(None),
                next if self.waiting.rows == 0 => return Ok(next.map(Rows::Sorted)),
                next => {
                    self.next = next;
                    break;
                }
            }
        }
        Ok(Some(Rows::Joined(std::mem::take(&mut self.waiting).batches)))
    }
}

/// Whether a whole block of such rows fits in a batch.
fn is_narrow(batch: &Batch) -> bool {
    batch.flat_bytes() * BATCH_ROWS <= BATCH_BYTES * batch.rows()
}

impl RawBlock {
    pub fn prepare(self) -> Result<PreparedBlock> {
        let rows = match self.rows {
            Rows::Joined(batches) => Batch::concat(&batches)?,
            Rows::Sorted(rows) => rows.gather()?,
        };
        let encode = || rows.columns().iter().map(|column| encode_if_fixed_width(column, self.encodings)).collect();
        let encoded = (rows.rows() == BATCH_ROWS && is_narrow(&rows)).then(encode);
        Ok(PreparedBlock { rows, encoded, encodings: self.encodings })
    }
}
