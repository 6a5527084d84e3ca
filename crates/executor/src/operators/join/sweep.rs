//! Sorts both sides of a band join that is far too large for memory, so that a chunk meets only the probe rows near it.
//!
//! Hashing cannot split one key, or a join that has none. Instead each row gets two *positions*, the lower and the upper
//! end of its band, each after the hash of its keys. The sides are sorted by the lower. A chunk of the build side then
//! covers a short [`Extent`], and so does each [`Stripe`] of the probe side, and only those that meet are joined.
//!
//! Invariant: a chunk and a stripe whose extents do not meet have no pair of rows for which the condition is true.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray, BinaryBuilder, BooleanArray};
use arrow::buffer::BooleanBuffer;
use memory::{Account, Reservation, SpillBlocks, SpillFile};
use model::{Batch, Result};

use super::band::{Band, CEILING, End, FLOOR, write_ordered};
use super::spec::{JoinSpec, Side};
use crate::operators::sort::Sorter;
use crate::rowset::key::hash_comparable_keys;
use crate::rowset::partition_store::PartitionRows;
use crate::stream::Output;

/// A side has about this many stripes at most, however large it is.
const MAX_STRIPES: u64 = 2048;
/// So many are made whether or not the broker has memory to lend for them.
const MIN_STRIPES: usize = 256;
/// Longer positions are told apart by only so many of their first bytes.
const MAX_POSITION_BYTES: usize = 96;

/// What follows the hash in a position.
const BEFORE_ALL: u8 = 0;
const VALUE: u8 = 1;
const AFTER_ALL: u8 = 2;

/// The least lower position of some rows, and their greatest upper one.
#[derive(Default)]
pub struct Extent(Option<(Vec<u8>, Vec<u8>)>);

/// Some consecutive batches of a sorted side.
pub struct Stripe {
    position: u64,
    batches: usize,
    pub extent: Extent,
    /// Where it is noted which of its rows have matched, once it has met a chunk.
    marks: Option<Range<u64>>,
}

/// One side of a partition, in order.
pub struct SortedSide {
    file: SpillFile,
    pub stripes: Vec<Stripe>,
    marks: SpillBlocks,
    _held: Reservation,
}

/// Finds the positions of one side's rows.
pub struct Locator<'a> {
    side: &'a Side,
    lower: Option<&'a End>,
    upper: Option<&'a End>,
}

impl<'a> Locator<'a> {
    pub fn of_build_side(spec: &'a JoinSpec, Band(limits): &'a Band) -> Self {
        let [lower, upper] = [FLOOR, CEILING].map(|which| limits[which].as_ref().map(|limit| &limit.build));
        Self { side: &spec.build, lower, upper }
    }

    pub fn of_probe_side(spec: &'a JoinSpec, Band(limits): &'a Band) -> Self {
        let [lower, upper] = [CEILING, FLOOR].map(|which| limits[which].as_ref().map(|limit| &limit.probe));
        Self { side: &spec.probe, lower, upper }
    }

    /// An end that cannot be computed limits nothing.
    fn positions(&self, batch: &Batch, end: Option<&End>, unlimited: u8) -> BinaryArray {
        let payload = self.side.payload_of(batch);
        let values = end.and_then(|end| end.evaluate(&payload));
        let mut positions = BinaryBuilder::new();
        let mut position = Vec::new();
        for (row, hash) in hash_comparable_keys(&self.side.keys_of(batch), 0, batch.rows()).into_iter().enumerate() {
            position.clear();
            position.extend(hash.to_be_bytes());
            match values.as_ref().filter(|it| !it.is_unlimited.as_ref().is_some_and(|rows| rows.value(row))) {
                None => position.push(unlimited),
                Some(values) if values.key.is_null(row) => position.push(AFTER_ALL - unlimited),
                Some(values) => {
                    position.push(VALUE);
                    write_ordered(&values.key, row, &mut position);
                    position.truncate(MAX_POSITION_BYTES);
                }
            }
            positions.append_value(&position);
        }
        positions.finish()
    }

    pub fn include(&self, batch: &Batch, extent: &mut Extent) {
        let lower = self.positions(batch, self.lower, BEFORE_ALL);
        let upper = self.positions(batch, self.upper, AFTER_ALL);
        let Some((least, greatest)) = lower.iter().flatten().min().zip(upper.iter().flatten().max()) else { return };
        extent.0 = Some(match extent.0.take() {
            Some((lower, upper)) => (lower.min(least.to_vec()), upper.max(greatest.to_vec())),
            None => (least.to_vec(), greatest.to_vec()),
        });
    }

    pub async fn sort(&self, rows: &PartitionRows, memory: &Account, output: &Output) -> Result<SortedSide> {
        let width = self.side.layouts.len();
        let mut sorter = Sorter::ascending([width], memory);
        for batch in rows.batches() {
            let batch = batch?;
            let lower = self.positions(&batch, self.lower, BEFORE_ALL);
            sorter.push(&Batch::new([batch.columns(), &[Arc::new(lower)]].concat(), batch.rows()))?;
            output.still_working().await;
        }
        let mut sorted = sorter.finish()?;
        let mut file = memory.spill()?;
        let mut held = memory.reservation();
        let mut stripes: Vec<Stripe> = Vec::new();
        let mut room = 0;
        while let Some(batch) = sorted.next()? {
            output.still_working().await;
            if batch.rows() == 0 {
                continue;
            }
            if room == 0 {
                // Without the memory for another, the last stripe grows instead.
                let bytes = held.size() + size_of::<Stripe>() + 2 * MAX_POSITION_BYTES;
                if held.try_resize(bytes) || stripes.len() < MIN_STRIPES {
                    let position = file.position();
                    stripes.push(Stripe { position, batches: 0, extent: Extent::default(), marks: None });
                }
                room = rows.rows().div_ceil(MAX_STRIPES);
            }
            let batch = Batch::new(batch.columns()[..width].to_vec(), batch.rows());
            let stripe = stripes.last_mut().expect("the first batch starts a stripe");
            self.include(&batch, &mut stripe.extent);
            stripe.batches += 1;
            room = room.saturating_sub(batch.rows() as u64);
            file.write(&batch)?;
        }
        Ok(SortedSide { file: file.finish(), stripes, marks: memory.spill_blocks()?, _held: held })
    }
}

impl Extent {
    /// The two must be of different sides.
    pub fn meets(&self, other: &Extent) -> bool {
        self.0.as_ref().zip(other.0.as_ref()).is_some_and(|(own, other)| own.0 <= other.1 && other.0 <= own.1)
    }
}

impl SortedSide {
    pub fn batches(&self) -> impl Iterator<Item = Result<Batch>> + use<> {
        self.file.reader()
    }

    pub fn batches_of(&self, stripe: usize) -> impl Iterator<Item = Result<Batch>> + use<> {
        self.file.reader_at(self.stripes[stripe].position).take(self.stripes[stripe].batches)
    }

    /// Which rows of a stripe have matched.
    pub fn marks_of(&self, stripe: usize) -> Result<Option<BooleanBuffer>> {
        let read = |place| Ok(self.marks.read(place)?.widen()?.column(0).as_boolean().values().clone());
        self.stripes[stripe].marks.clone().map(read).transpose()
    }

    pub fn set_marks(&mut self, stripe: usize, marks: BooleanBuffer) -> Result<()> {
        let marks = BooleanArray::new(marks, None);
        let rows = marks.len();
        let mut block = Vec::new();
        self.marks.pack(&Batch::new(vec![Arc::new(marks)], rows).into(), &mut block)?;
        let start = self.marks.append(&block)?;
        self.stripes[stripe].marks = Some(start..start + block.len() as u64);
        Ok(())
    }
}
