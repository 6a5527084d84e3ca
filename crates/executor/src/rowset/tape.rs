//! Holds whole partitions of sorted rows, to be read in any order.
//!
//! A [`Splitter`] cuts a sorted stream into [`Tape`]s. The usual tape is one batch with hundreds of small
//! partitions, which are then computed together. A partition that outgrows memory makes a tape on disk. Readers
//! cannot tell the two apart: each has [`Cursor`]s, and a cursor holds one block.
//!
//! Invariant: no partition is divided between tapes.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute;
use memory::{Account, Reservation};
use model::{Batch, Layout, Result, SqlError};
use spill::{SpillFile, SpillWriter, Spills};

use super::block::{self, BLOCK_BYTES};
use super::key::{Key, Order, compare_rows};
use super::may_hold;

/// Blocks of a tape on disk that are kept, so that cursors close to each other read each block once.
const CACHED_BLOCKS: usize = 3;
pub const MIN_TAPE_BYTES: usize = CACHED_BLOCKS * BLOCK_BYTES;

/// In place of a position on a tape: no row.
pub const NOWHERE: usize = usize::MAX;

pub struct Tape {
    /// Where each partition starts, and then the number of rows.
    partitions: Vec<usize>,
    /// Where each block starts, and then the number of rows.
    block_starts: Vec<usize>,
    blocks: Blocks,
    layouts: Vec<Layout>,
    longest_string: usize,
    _reservation: Reservation,
}

enum Blocks {
    Memory(Vec<Batch>),
    Disk { file: SpillFile, positions: Vec<u64>, cache: RefCell<VecDeque<(usize, Batch)>> },
}

impl Tape {
    pub fn rows(&self) -> usize {
        self.partitions[self.partitions.len() - 1]
    }

    pub fn longest_string(&self) -> usize {
        self.longest_string
    }

    /// Where each partition starts, and then where the last one ends.
    pub fn partitions(&self) -> &[usize] {
        &self.partitions
    }

    /// The partitions that overlap some rows: each one's number, all of its rows, and how many of `rows` it has.
    pub fn partitions_in(&self, rows: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>, usize)> {
        let first = self.partitions.partition_point(|&start| start <= rows.start) - 1;
        let bounds = (first..).zip(self.partitions[first..].windows(2)).take_while(move |(_, at)| at[0] < rows.end);
        bounds.map(move |(number, at)| (number, at[0]..at[1], at[1].min(rows.end) - at[0].max(rows.start)))
    }

    pub fn block_of(&self, position: usize) -> usize {
        self.block_starts.partition_point(|&start| start <= position) - 1
    }

    pub fn block_rows(&self, block: usize) -> Range<usize> {
        self.block_starts[block]..self.block_starts[block + 1]
    }

    /// A block has the columns that were pushed, and one more for [`starts_peers`].
    pub fn block(&self, block: usize) -> Result<Batch> {
        match &self.blocks {
            Blocks::Memory(batches) => Ok(batches[block].clone()),
            Blocks::Disk { file, positions, cache } => {
                let mut cache = cache.borrow_mut();
                if let Some((_, batch)) = cache.iter().find(|(cached, _)| *cached == block) {
                    return Ok(batch.clone());
                }
                let missing = || SqlError::corrupted("a temporary file is shorter than it was");
                let batch = file.reader_at(positions[block]).next().ok_or_else(missing)??;
                cache.truncate(CACHED_BLOCKS - 1);
                cache.push_front((block, batch.clone()));
                Ok(batch)
            }
        }
    }

    /// One column's values at these positions, and NULL for [`NOWHERE`].
    pub fn gather(&self, column: usize, mut positions: &[usize]) -> Result<ArrayRef> {
        let mut parts = Vec::new();
        while let Some(&first) = positions.iter().find(|&&position| position != NOWHERE) {
            let block = self.block_of(first);
            let rows = self.block_rows(block);
            let count = if rows.len() == self.rows() {
                positions.len()
            } else {
                positions.iter().take_while(|&at| rows.contains(at) || *at == NOWHERE).count()
            };
            let (here, later) = positions.split_at(count);
            let valid = BooleanBuffer::collect_bool(count, |row| here[row] != NOWHERE);
            let offsets: Vec<u32> =
                here.iter().map(|&at| if at == NOWHERE { 0 } else { (at - rows.start) as u32 }).collect();
            let offsets = UInt32Array::new(offsets.into(), (valid.count_set_bits() < count).then(|| valid.into()));
            parts.push(model::copying::take(self.block(block)?.column(column), &offsets)?);
            positions = later;
        }
        if parts.is_empty() {
            return Ok(new_null_array(&self.layouts[column].data_type(), positions.len()));
        }
        Ok(compute::concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }
}

/// For each row of a block, whether it is the first of its partition, or differs from the last in the order.
pub fn starts_peers(block: &Batch) -> &BooleanBuffer {
    block.column(block.columns().len() - 1).as_boolean().values()
}

/// Remembers what its owner made of the block that it was last in. It must stay with one tape.
pub struct Cursor<T> {
    rows: Range<usize>,
    view: Option<T>,
}

impl<T> Default for Cursor<T> {
    fn default() -> Self {
        Self { rows: 0..0, view: None }
    }
}

impl<T> Cursor<T> {
    #[inline]
    pub fn current(&self) -> Option<(&T, Range<usize>)> {
        Some((self.view.as_ref()?, self.rows.clone()))
    }

    /// The view of the block that has `position`, and that block's rows.
    #[inline(always)]
    pub fn seek(
        &mut self,
        tape: &Tape,
        position: usize,
        view: impl FnOnce(&Batch) -> Result<T>,
    ) -> Result<(&T, Range<usize>)> {
        if !self.rows.contains(&position) {
            self.load(tape, position, view)?;
        }
        Ok(self.current().expect("a cursor with rows has a view"))
    }

    #[cold]
    fn load(&mut self, tape: &Tape, position: usize, view: impl FnOnce(&Batch) -> Result<T>) -> Result<()> {
        let block = tape.block_of(position);
        (self.view, self.rows) = (Some(view(&tape.block(block)?)?), tape.block_rows(block));
        Ok(())
    }
}

/// The keys by which rows were sorted.
pub struct Partitioning {
    pub partition: Vec<Order>,
    /// Rows of a partition that are equal in these are peers.
    pub peers: Vec<Order>,
}

impl Partitioning {
    pub fn order(&self) -> Vec<Order> {
        [&self.partition[..], &self.peers].concat()
    }
}

pub struct Splitter {
    keys: Arc<Partitioning>,
    /// How many blocks its readers' cursors may hold.
    cursors: usize,
    memory: Account,
    /// The partition keys and then the peer keys of the last batch, and its last row.
    previous: Option<(Vec<Key>, usize)>,
    open: Recording,
}

impl Splitter {
    pub fn new(keys: Arc<Partitioning>, cursors: usize, memory: &Account) -> Self {
        Self { keys, cursors, memory: memory.clone(), previous: None, open: Recording::new(memory) }
    }

    /// Takes the next rows, at least one: `sorted` has their keys, and `kept` what the tape is to hold of them.
    /// Returns the partitions that these complete.
    pub fn push(&mut self, sorted: &Batch, kept: Batch) -> Result<Option<Tape>> {
        let order = self.keys.order();
        let rows = sorted.rows();
        let partition_keys = self.keys.partition.len();
        let keys = Key::of_batch(sorted, &order)?;
        let starts = |columns: Range<usize>| {
            let continues = self.previous.as_ref().is_some_and(|(previous, row)| {
                let previous = &previous[columns.clone()];
                let keys = &keys[columns.clone()];
                compare_rows(previous, *row, keys, 0, &order[columns.clone()]).is_eq()
            });
            let unchanged = BooleanBuffer::new_unset(rows - 1);
            let mut starts = BooleanBufferBuilder::new(rows);
            starts.append(!continues);
            starts.append_buffer(&keys[columns].iter().fold(unchanged, |changes, key| &changes | &key.changes(rows)));
            starts.finish()
        };
        let starts_partition = starts(0..partition_keys);
        let starts_peers = &starts_partition | &starts(partition_keys..order.len());
        self.previous = Some((keys, rows - 1));

        let mut columns = kept.flatten()?.into_columns();
        columns.push(Arc::new(BooleanArray::from(starts_peers)));
        let kept = Batch::new(columns, rows);
        let mut starts: Vec<usize> = starts_partition.set_indices().collect();
        let Some(last_start) = starts.pop() else {
            self.open.append(kept, &self.memory)?;
            return Ok(None);
        };
        let before = self.open.rows;
        self.open.partitions.extend(starts.iter().map(|start| before + start));
        self.open.append(kept.slice(0, last_start), &self.memory)?;
        let tape = self.finish_tape()?;
        self.open.partitions.push(0);
        self.open.append(kept.slice(last_start, rows - last_start), &self.memory)?;
        Ok(tape)
    }

    /// The stream has ended: returns its last partition.
    pub fn finish(&mut self) -> Result<Option<Tape>> {
        self.previous = None;
        self.finish_tape()
    }

    fn finish_tape(&mut self) -> Result<Option<Tape>> {
        let recording = std::mem::replace(&mut self.open, Recording::new(&self.memory));
        (recording.rows > 0).then(|| recording.finish(self.cursors)).transpose()
    }
}

/// A tape that is being written.
pub struct Recording {
    rows: usize,
    partitions: Vec<usize>,
    layouts: Vec<Layout>,
    batches: Vec<Batch>,
    file: Option<SpillWriter>,
    /// Of each block in the file: its first row, and its place.
    written: Vec<(usize, u64)>,
    largest_block: usize,
    longest_string: usize,
    reservation: Reservation,
}

impl Recording {
    fn new(memory: &Account) -> Self {
        let (partitions, layouts, batches, written, largest_block, longest_string) = Default::default();
        let reservation = memory.reservation();
        Self { rows: 0, partitions, layouts, batches, file: None, written, largest_block, longest_string, reservation }
    }

    pub fn of_one_partition(memory: &Account) -> Self {
        Self { partitions: vec![0], ..Self::new(memory) }
    }

    /// The batch's last column must be the one for [`starts_peers`].
    pub fn append(&mut self, batch: Batch, memory: &Account) -> Result<()> {
        if batch.rows() == 0 {
            return Ok(());
        }
        if self.rows == 0 {
            self.layouts = batch.columns().iter().map(|column| Layout::of(column)).collect();
        }
        self.rows += batch.rows();
        for offsets in batch.columns().iter().filter_map(|column| block::offsets(column)) {
            self.longest_string = self.longest_string.max(block::longest_string(offsets));
        }
        let bytes = self.reservation.size() + batch.flat_bytes();
        self.batches.push(batch);
        // The end of one batch and the start of the next are in memory anyway.
        let floor = if self.batches.len() <= 2 { bytes } else { MIN_TAPE_BYTES };
        let fits = self.file.is_none() && (bytes <= floor || bytes <= memory.share() / 4);
        if fits && may_hold(&mut self.reservation, bytes, floor)? {
            return Ok(());
        }
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(memory.spill()?),
        };
        let mut start = self.rows - self.batches.iter().map(Batch::rows).sum::<usize>();
        for piece in self.batches.drain(..).flat_map(|batch| block::pieces(&batch, 2 * BLOCK_BYTES)) {
            self.written.push((start, file.position()));
            self.largest_block = self.largest_block.max(piece.flat_bytes());
            start += piece.rows();
            file.write(&piece)?;
        }
        self.reservation.require(self.index_bytes())
    }

    fn index_bytes(&self) -> usize {
        self.written.capacity() * size_of::<(usize, u64)>()
    }

    /// `cursors` is how many blocks the tape's readers may hold.
    pub fn finish(mut self, cursors: usize) -> Result<Tape> {
        let (mut block_starts, blocks): (Vec<usize>, _) = if let Some(file) = self.file.take() {
            self.reservation.require(self.index_bytes() + (CACHED_BLOCKS + cursors) * self.largest_block)?;
            let (starts, positions) = self.written.into_iter().unzip();
            (starts, Blocks::Disk { file: file.finish(), positions, cache: RefCell::default() })
        } else if self.batches.len() <= 2 {
            (vec![0], Blocks::Memory(vec![block::concat(self.batches)?]))
        } else {
            let starts = self.batches.iter().scan(0, |next, batch| Some(std::mem::replace(next, *next + batch.rows())));
            (starts.collect(), Blocks::Memory(self.batches))
        };
        block_starts.push(self.rows);
        self.partitions.push(self.rows);
        let Self { partitions, layouts, longest_string, reservation, .. } = self;
        Ok(Tape { partitions, block_starts, blocks, layouts, longest_string, _reservation: reservation })
    }
}
