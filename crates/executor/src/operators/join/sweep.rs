//! Sorts both sides of a band join that is far too large for memory, so that a chunk meets only the probe rows near it.
//!
//! Hashing cannot split one key, or a join that has none. Instead each row gets two *positions*, the lower and the upper
//! end of its band, each after the hash of its keys. The sides are sorted by the lower. A chunk of the build side then
//! covers a short [`Extent`], and so does each [`Stripe`] of the probe side, and only those that meet are joined.
//! A probe side whose stripes are short as it lies, as when it is stored in the order of time, is not sorted.
//! Only the start of a long string stays in memory. The rest is read back when that cannot tell a stripe from a chunk.
//!
//! Invariant: a chunk and a stripe whose extents do not meet have no pair of rows for which the condition is true.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, BooleanArray, Int64Array};
use arrow::buffer::BooleanBuffer;
use memory::{Account, Reservation};
use model::{Batch, Result};
use spill::{SpillBlocks, SpillFile, Spills};

use super::band::{Band, CEILING, End, FLOOR, Values};
use super::spec::{JoinSpec, Side};
use crate::operators::sort::Sorter;
use crate::rowset::key::{KeyValues, hash_comparable_keys};
use crate::rowset::partition_store::PartitionRows;
use crate::stream::Output;

/// A side has about this many stripes at most, however large it is.
const MAX_STRIPES: u64 = 2048;
/// So many are made whether or not the broker has memory to lend for them.
const MIN_STRIPES: u64 = 512;
/// A sort costs about as much as reading and probing a side so many more times.
const MAX_CHUNKS_MET: u64 = 3;
/// A stripe holds only so many bytes of each end in memory.
const MAX_STRING_BYTES: usize = 96;

/// The hash of a row's keys, and then a number or a string.
type Position = (i64, i64, Vec<u8>);

/// The least lower position of some rows, and their greatest upper one.
#[derive(Default)]
pub struct Extent(Option<(Position, Position)>);

/// One position for each row of a batch.
struct Positions {
    hashes: Vec<i64>,
    /// Beside a string, it tells only whether the row is before all values, has one, or is after them all.
    numbers: Vec<i64>,
    strings: Option<BinaryArray>,
    /// Whether the end failed for some row. No row then has a value, though most would have one in another batch.
    has_failed: bool,
}

impl Positions {
    fn rows(&self) -> impl Iterator<Item = (i64, i64, &[u8])> {
        let string = |row| self.strings.as_ref().map_or(&[][..], |strings| strings.value(row));
        self.hashes
            .iter()
            .zip(&self.numbers)
            .enumerate()
            .map(move |(row, (hash, number))| (*hash, *number, string(row)))
    }
}

/// Some consecutive batches of a sorted side.
#[derive(Default)]
pub struct Stripe {
    position: u64,
    batches: usize,
    /// With its strings cut short. It has none once every chunk that could meet it has come.
    extent: Extent,
    /// Where the whole strings are noted, if either was cut.
    whole_strings: Option<Range<u64>>,
    /// Where it is noted which of its rows have matched, once it has met a chunk.
    marks: Option<Range<u64>>,
}

/// One side of a partition, in order or near enough.
pub struct SortedSide {
    file: SpillFile,
    pub stripes: Vec<Stripe>,
    /// Whether the stripes are in the order of their lower ends.
    pub is_in_order: bool,
    notes: SpillBlocks,
    _held: Reservation,
}

/// Finds the positions of one side's rows.
pub struct Locator<'a> {
    side: &'a Side,
    /// Each with whether its values are strings.
    lower: Option<(&'a End, bool)>,
    upper: Option<(&'a End, bool)>,
}

impl<'a> Locator<'a> {
    pub fn of_build_side(spec: &'a JoinSpec, Band { limits, .. }: &'a Band) -> Self {
        let [lower, upper] = [FLOOR, CEILING].map(|which| limits[which].as_ref().map(|it| (&it.build, it.is_ranked)));
        Self { side: &spec.build, lower, upper }
    }

    pub fn of_probe_side(spec: &'a JoinSpec, Band { limits, .. }: &'a Band) -> Self {
        let [lower, upper] = [CEILING, FLOOR].map(|which| limits[which].as_ref().map(|it| (&it.probe, it.is_ranked)));
        Self { side: &spec.probe, lower, upper }
    }

    /// Cuts a batch into pieces whose ends there is room to compute. An end that cannot be computed limits nothing.
    fn pieces(
        &self,
        batch: &Batch,
        end: Option<(&'a End, bool)>,
        unlimited: i64,
    ) -> impl Iterator<Item = (Batch, Positions)> {
        let mut computed = end.map(|(end, _)| end.in_pieces(self.side.payload_of(batch)));
        let mut start = 0;
        std::iter::from_fn(move || {
            let rest = Some(batch.rows() - start).filter(|rest| *rest > 0)?;
            let (rows, values) = computed.as_mut().and_then(|pieces| pieces.next()?.ok()).unzip();
            let piece = batch.slice(start, rows.unwrap_or(rest));
            start += piece.rows();
            let positions = self.positions(&piece, end, values, unlimited);
            Some((piece, positions))
        })
    }

    fn positions(&self, batch: &Batch, end: Option<(&End, bool)>, values: Option<Values>, unlimited: i64) -> Positions {
        let rows = batch.rows();
        let hashes = hash_comparable_keys(&self.side.keys_of(batch), 0, rows).into_iter().map(|it| it as i64).collect();
        let has_failed = end.is_some() && values.is_none();
        let numbers = values.as_ref().map_or_else(|| vec![unlimited; rows], |values| values.numbers(|| 0, unlimited));
        let strings =
            end.is_some_and(|(_, is_ranked)| is_ranked).then(|| match values.map(|values| values.key.values) {
                Some(KeyValues::Bytes(strings)) => {
                    BinaryArray::new(strings.offsets().clone(), strings.values().clone(), None)
                }
                _ => BinaryArray::from_iter_values(std::iter::repeat_n([], rows)),
            });
        Positions { hashes, numbers, strings, has_failed }
    }

    pub fn include(&self, batch: &Batch, extent: &mut Extent) {
        // The string beside an end that has no value could be anything.
        let owned = |(hash, number, string): (i64, i64, &[u8])| {
            (hash, number, if number == 0 { string.to_vec() } else { Vec::new() })
        };
        let least = self.pieces(batch, self.lower, i64::MIN).filter_map(|(_, it)| it.rows().min().map(owned)).min();
        let greatest = self.pieces(batch, self.upper, i64::MAX).filter_map(|(_, it)| it.rows().max().map(owned)).max();
        let Some((least, greatest)) = least.zip(greatest) else { return };
        extent.0 = Some(match extent.0.take() {
            Some((lower, upper)) => (lower.min(least), upper.max(greatest)),
            None => (least, greatest),
        });
    }

    pub async fn sort(&self, rows: &PartitionRows, memory: &Account, output: &Output) -> Result<SortedSide> {
        let width = self.side.layouts.len();
        let ranked = self.lower.filter(|(_, is_ranked)| *is_ranked);
        // Strings that the rows hold already are not carried through the sort a second time.
        let strings_at = ranked.map(|(end, _)| end.string_column.unwrap_or(width + 2));
        let mut sorter = Sorter::ascending([width, width + 1].into_iter().chain(strings_at), memory);
        let mut is_in_order = true;
        for batch in rows.batches() {
            for (batch, Positions { hashes, numbers, strings, has_failed }) in
                self.pieces(&batch?, self.lower, i64::MIN)
            {
                is_in_order &= !has_failed;
                let mut columns = batch.columns().to_vec();
                columns.extend([hashes, numbers].map(|it| Arc::new(Int64Array::from(it)) as ArrayRef));
                let strings = strings.filter(|_| strings_at == Some(columns.len()));
                columns.extend(strings.map(|strings| Arc::new(strings) as ArrayRef));
                sorter.push(&Batch::new(columns, batch.rows()))?;
            }
            output.still_working().await;
        }
        let mut sorted = sorter.finish_grouped(0, width)?;
        let batches = std::iter::from_fn(|| sorted.next().transpose());
        Ok(SortedSide { is_in_order, ..self.cut_into_stripes(batches, rows.rows(), memory, output).await? })
    }

    /// Sorts a probe side, unless each stripe would meet only a few of the build side's `chunks` without that.
    pub async fn sort_if_scattered(
        &self,
        rows: &PartitionRows,
        (build, chunks): (&SortedSide, u64),
        memory: &Account,
        output: &Output,
    ) -> Result<SortedSide> {
        let chunks_met = |extent: &Extent| {
            let stripes_met = build.stripes.iter().filter(|stripe| stripe.extent.meets(extent)).count();
            stripes_met as u64 * chunks / build.stripes.len() as u64
        };
        let mut first = Extent::default();
        rows.batches().next().transpose()?.inspect(|batch| self.include(batch, &mut first));
        if chunks_met(&first.shortened()) <= MAX_CHUNKS_MET {
            let unsorted = self.cut_into_stripes(rows.batches(), rows.rows(), memory, output).await?;
            let met: u64 = unsorted.stripes.iter().map(|stripe| chunks_met(&stripe.extent)).sum();
            if met <= MAX_CHUNKS_MET * unsorted.stripes.len() as u64 {
                return Ok(unsorted);
            }
        }
        self.sort(rows, memory, output).await
    }

    async fn cut_into_stripes(
        &self,
        batches: impl Iterator<Item = Result<Batch>>,
        rows: u64,
        memory: &Account,
        output: &Output,
    ) -> Result<SortedSide> {
        let width = self.side.layouts.len();
        let mut file = memory.spill()?;
        let mut held = memory.reservation();
        let is_granted = held.try_resize(MAX_STRIPES as usize * (size_of::<Stripe>() + 2 * MAX_STRING_BYTES));
        let stripe_count = if is_granted { MAX_STRIPES } else { MIN_STRIPES };
        let mut stripes: Vec<Stripe> = Vec::new();
        let notes = memory.spill_blocks()?;
        let mut room = 0;
        for batch in batches {
            let batch = batch?;
            output.still_working().await;
            if batch.rows() == 0 {
                continue;
            }
            if room == 0 {
                stripes.last_mut().map(|stripe| stripe.finish(&notes)).transpose()?;
                stripes.push(Stripe { position: file.position(), ..Stripe::default() });
                room = rows.div_ceil(stripe_count);
            }
            let batch = Batch::new(batch.columns()[..width].to_vec(), batch.rows());
            let stripe = stripes.last_mut().expect("the first batch starts a stripe");
            self.include(&batch, &mut stripe.extent);
            stripe.batches += 1;
            room = room.saturating_sub(batch.rows() as u64);
            file.write(&batch)?;
        }
        stripes.last_mut().map(|stripe| stripe.finish(&notes)).transpose()?;
        Ok(SortedSide { file: file.finish(), stripes, is_in_order: false, notes, _held: held })
    }
}

impl Stripe {
    fn finish(&mut self, notes: &SpillBlocks) -> Result<()> {
        if let Some((lower, upper)) = &self.extent.0
            && lower.2.len().max(upper.2.len()) > MAX_STRING_BYTES
        {
            let strings = BinaryArray::from_iter_values([&lower.2, &upper.2]);
            self.whole_strings = Some(write_note(notes, Arc::new(strings))?);
            self.extent = self.extent.shortened();
        }
        Ok(())
    }

    fn whole_ends(&self, notes: &SpillBlocks) -> Result<Option<(Position, Position)>> {
        let mut ends = self.extent.0.clone();
        if let Some(((lower, upper), place)) = ends.as_mut().zip(self.whole_strings.clone()) {
            let strings = read_note(notes, place)?;
            [lower.2, upper.2] = [0, 1].map(|end| strings.as_binary::<i32>().value(end).to_vec());
        }
        Ok(ends)
    }
}

fn write_note(notes: &SpillBlocks, note: ArrayRef) -> Result<Range<u64>> {
    let rows = note.len();
    let mut block = Vec::new();
    notes.pack(&Batch::new(vec![note], rows).into(), &mut block)?;
    let start = notes.append(&block)?;
    Ok(start..start + block.len() as u64)
}

fn read_note(notes: &SpillBlocks, place: Range<u64>) -> Result<ArrayRef> {
    Ok(notes.read(place)?.widen()?.column(0).clone())
}

impl Extent {
    fn shortened(&self) -> Extent {
        let shorten =
            |(hash, number, string): &Position| (*hash, *number, string[..string.len().min(MAX_STRING_BYTES)].to_vec());
        Extent(self.0.as_ref().map(|(lower, upper)| (shorten(lower), shorten(upper))))
    }

    /// The two must be of different sides, and both be shortened.
    fn meets(&self, other: &Extent) -> bool {
        self.0.as_ref().zip(other.0.as_ref()).is_some_and(|(own, other)| own.0 <= other.1 && other.0 <= own.1)
    }
}

impl SortedSide {
    pub fn into_batches(self) -> impl Iterator<Item = Result<Batch>> + use<> {
        self.file.reader()
    }

    pub fn batches_of(&self, stripe: usize) -> impl Iterator<Item = Result<Batch>> + use<> {
        self.file.reader_at(self.stripes[stripe].position).take(self.stripes[stripe].batches)
    }

    /// The stripes that a chunk meets. If chunks come in the order of their lower ends, it forgets those that they have passed.
    pub fn stripes_meeting(&mut self, chunk: &Extent, are_chunks_in_order: bool) -> Result<Vec<usize>> {
        let shortened = chunk.shortened();
        let mut met = Vec::new();
        for (number, stripe) in self.stripes.iter_mut().enumerate().filter(|(_, it)| it.extent.meets(&shortened)) {
            let Some((own, chunk)) = stripe.whole_ends(&self.notes)?.zip(chunk.0.as_ref()) else { continue };
            if own.1 < chunk.0 {
                if are_chunks_in_order {
                    stripe.extent = Extent::default();
                }
            } else if own.0 <= chunk.1 {
                met.push(number);
            } else if self.is_in_order {
                break;
            }
        }
        Ok(met)
    }

    /// Which rows of a stripe have matched.
    pub fn marks_of(&self, stripe: usize) -> Result<Option<BooleanBuffer>> {
        let read = |place| Ok(read_note(&self.notes, place)?.as_boolean().values().clone());
        self.stripes[stripe].marks.clone().map(read).transpose()
    }

    pub fn set_marks(&mut self, stripe: usize, marks: BooleanBuffer) -> Result<()> {
        self.stripes[stripe].marks = Some(write_note(&self.notes, Arc::new(BooleanArray::new(marks, None)))?);
        Ok(())
    }
}
