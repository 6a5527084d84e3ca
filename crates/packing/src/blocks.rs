//! Integers that are near their neighbours, in fewer bits than their whole range needs.
//!
//! Rows keep their order on the way to each receiver. So the key by which they were stored rises slowly, and whatever a join or
//! a parent row gave to several rows comes in runs. A run's value is written once, with a bit for each row to say where runs
//! start. The values then go in blocks, each with a least and a width of its own.
//!
//! Invariant: a column is written so only if that is clearly shorter, and it reads back as exactly the same distances.

use arrow::buffer::Buffer;
use model::masks::run_starts;
use model::{Result, bits};

use crate::narrow::{Distances, Span};
use crate::{Input, malformed};

/// In place of a width, from cluster version 6.
pub const BLOCKS: u8 = 0xfe;
const BLOCK: usize = 64;
/// About what a block's least and width take.
const BLOCK_HEADER_BITS: usize = 40;
/// So many rows from the middle decide for the whole column. A shorter one is not worth it.
const SAMPLE_ROWS: usize = 256;
/// Fewer bits than this for each row cost less to send than to save.
const MIN_SAVED_BITS: usize = 4;

/// Returns false, and writes nothing, unless this would take clearly less than `plain_width` bits for each row.
pub fn pack(distances: &Distances, rows: usize, plain_width: usize, out: &mut Vec<u8>) -> bool {
    if rows < SAMPLE_ROWS || plain_width <= MIN_SAVED_BITS {
        return false;
    }
    let mut values = Vec::new();
    let middle = (rows - SAMPLE_ROWS) / 2;
    distances.append(middle..middle + SAMPLE_ROWS, &mut values, |distance| distance);
    let without_runs = size_in_bits(&values);
    drop_repeats(&mut values);
    let with_runs = SAMPLE_ROWS + size_in_bits(&values);
    let has_runs = with_runs + MIN_SAVED_BITS * SAMPLE_ROWS <= without_runs;
    if (if has_runs { with_runs } else { without_runs }) > (plain_width - MIN_SAVED_BITS) * SAMPLE_ROWS {
        return false;
    }
    let start = out.len();
    out.extend([BLOCKS, distances.span.width as u8, has_runs.into()]);
    out.extend(distances.span.base.to_le_bytes());
    out.extend(distances.span.limit.to_le_bytes());
    values.clear();
    distances.append(0..rows, &mut values, |distance| distance);
    if has_runs {
        crate::pack_bits(&run_starts(&values), out);
        drop_repeats(&mut values);
    }
    for block in values.chunks(BLOCK) {
        let (least, width) = frame_of(block);
        bits::put_varint(least, out);
        out.push(width as u8);
        bits::pack(block, least, width, out);
    }
    let is_shorter = out.len() - start < bits::packed_bytes(rows, plain_width);
    if !is_shorter {
        out.truncate(start);
    }
    is_shorter
}

/// The least of some values, and the width of their distances from it.
fn frame_of(block: &[u64]) -> (u64, usize) {
    // A processor without AVX-512 compares only signed numbers side by side.
    let signed = |value: u64| (value ^ 1 << 63) as i64;
    let range = |(least, most): (i64, i64), value: &u64| (least.min(signed(*value)), most.max(signed(*value)));
    let (least, most) = block.iter().fold((i64::MAX, i64::MIN), range);
    (least as u64 ^ 1 << 63, bits::width_of(most.abs_diff(least)))
}

fn size_in_bits(values: &[u64]) -> usize {
    values.chunks(BLOCK).map(|block| BLOCK_HEADER_BITS + block.len() * frame_of(block).1).sum()
}

/// The same as `Vec::dedup`, without a branch to mispredict.
fn drop_repeats(values: &mut Vec<u64>) {
    let mut last = 0;
    let mut previous = values[0];
    for position in 1..values.len() {
        let value = values[position];
        last += usize::from(value != previous);
        values[last] = value;
        previous = value;
    }
    values.truncate(last + 1);
}

impl Input<'_> {
    /// Reads what follows [`BLOCKS`]. Only 64-bit integers `may_be_whole`.
    pub(crate) fn blocks(&mut self, rows: usize, may_be_whole: bool) -> Result<Distances> {
        let [width, has_runs] = self.fixed()?;
        let base = i128::from_le_bytes(self.fixed()?);
        let limit = u64::from_le_bytes(self.fixed()?);
        let starts = if has_runs == 0 { None } else { Some(self.bits(rows)?) };
        let count = starts.as_ref().map_or(rows, |starts| starts.count_set_bits());
        if rows == 0 || starts.as_ref().is_some_and(|starts| !starts.value(0)) || count / BLOCK > self.rest.len() {
            return Err(malformed());
        }
        let starts = starts.as_ref().map(|starts| starts.values());
        let span = Span { base, limit: limit.min(u32::MAX.into()), width: width.into() };
        let (span, bytes) = match width {
            1 => (span, self.values(count, starts, rows, |value| value as u8)?),
            2 => (span, self.values(count, starts, rows, |value| value as u16)?),
            4 => (span, self.values(count, starts, rows, |value| value as u32)?),
            8 if may_be_whole => (Span::WHOLE, self.values(count, starts, rows, |value| value)?),
            _ => return Err(malformed()),
        };
        Ok(Distances { span, bytes })
    }

    /// Reads `count` values. If there are `starts`, each is repeated for its run, which makes so many `rows`.
    fn values<U: arrow::datatypes::ArrowNativeType>(
        &mut self,
        count: usize,
        starts: Option<&[u8]>,
        rows: usize,
        narrow: impl Fn(u64) -> U,
    ) -> Result<Buffer> {
        memory::make_room((count + rows) * size_of::<U>())?;
        let mut values = Vec::with_capacity(count);
        let mut with_slack = [0; 8 * BLOCK + bits::SLACK];
        let mut distances = [[0; 8]; BLOCK / 8];
        while values.len() < count {
            let length = BLOCK.min(count - values.len());
            let least = bits::take_varint(&mut self.rest).ok_or_else(malformed)?;
            let [width @ (..=57 | 64)] = self.fixed::<1>()?.map(usize::from) else { return Err(malformed()) };
            let packed = self.take(bits::packed_bytes(length, width))?;
            with_slack[..packed.len()].copy_from_slice(packed);
            let value = |distance: u64| narrow(least.wrapping_add(distance));
            match width {
                0 => values.resize(values.len() + length, value(0)),
                1..=32 => {
                    bits::unpack(&with_slack, width, &mut distances);
                    values.extend(distances.as_flattened()[..length].iter().map(|distance| value((*distance).into())));
                }
                _ => values.extend((0..length).map(|index| value(bits::get(&with_slack, width, index)))),
            }
        }
        let Some(starts) = starts else { return Ok(Buffer::from_vec(values)) };
        let mut repeated = Vec::with_capacity(8 * starts.len());
        let mut runs = 0;
        for byte in starts {
            repeated.extend(std::array::from_fn::<U, 8, _>(|bit| {
                runs += usize::from(byte >> bit & 1);
                // The last byte's spare bits may be set.
                values[(runs - 1).min(count - 1)]
            }));
        }
        repeated.truncate(rows);
        Ok(Buffer::from_vec(repeated))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array};
    use proptest::prelude::*;

    use crate::{Compression, NarrowBatch, NarrowColumn, pack, unpack};

    fn packed(values: &[i64], compression: Compression) -> (ArrayRef, Vec<u8>) {
        let array: ArrayRef = Arc::new(Int64Array::from(values.to_vec()));
        let mut bytes = Vec::new();
        pack(&NarrowBatch::new(vec![NarrowColumn::of(&array).unwrap()], values.len()), compression, &mut bytes)
            .unwrap();
        (array, bytes)
    }

    #[test]
    fn rising_keys_and_runs_take_fewer_bits_and_other_numbers_no_more() {
        let bits_per_row = |value: fn(i64) -> i64| {
            let values: Vec<_> = (0..8000).map(value).collect();
            [Compression::Tight, Compression::Tightest].map(|how| 8 * packed(&values, how).1.len() / values.len())
        };
        assert_eq!(bits_per_row(|row| row << 20), [64, 26]);
        assert_eq!(bits_per_row(|row| row / 4 * 7_919_993 % (1 << 24)), [24, 7]);
        assert_eq!(bits_per_row(|row| row * 7_919_993 % (1 << 24)), [24, 24]);
    }

    proptest! {
        #[test]
        fn steps_and_runs_of_any_size_survive_and_damage_causes_no_panic(
            steps in prop::collection::vec((any::<i64>(), 1..7usize), 60..300),
            first: i64,
            shift in 0..64u32,
            longest_run in 1..7usize,
            damage: (prop::sample::Index, u8),
        ) {
            let mut values = Vec::new();
            for (step, run) in steps {
                let value = values.last().unwrap_or(&first).wrapping_add((step as u64 >> shift) as i64);
                values.extend(std::iter::repeat_n(value, run.min(longest_run)));
            }
            let (array, mut bytes) = packed(&values, Compression::Tightest);
            let read = unpack(&bytes.as_slice().into()).unwrap().widen().unwrap();
            prop_assert_eq!(read.column(0), &array);
            // The first four bytes count the rows.
            let position = 4 + damage.0.index(bytes.len() - 4);
            prop_assert!(unpack(&bytes[..position].into()).is_err());
            bytes[position] = damage.1;
            let _either = unpack(&bytes.as_slice().into()).and_then(|batch| batch.widen());
        }
    }
}
