//! A sequence of integers, on which every other encoding is built.
//!
//! At the bottom it is [`packed`] or constant. From cluster version 4, up to [`MAX_LAYERS`] of these may *cascade* over
//! that, each holding further sequences. The writer takes a layer only if it saves a good part of the bytes.
//!
//! | Layer | Holds | Suits |
//! | --- | --- | --- |
//! | Runs | A bit for each row that begins a run, and the values of those rows | Repeats among neighbours; NULLs |
//! | Split | A bit for each row, the values of those that have it, and the values of the rest | Skew; outliers |
//! | Deltas | The first value, and each row's difference from the one before | Rows in order |
//!
//! Any rows can be read without decoding the rest, unless they lie under deltas.

use model::bits::{put_varint, take_bytes, take_varint, width_of};
use model::running_sums::sums_before;
use model::simd;

use super::bitmaps::Bitmap;
use super::expand::{self, PADDING};
use super::packed::{self, Integer, Packing, unzigzag, zigzag};
use super::subset::Subset;
use crate::zone::bounds;

pub(super) const PACKED: u8 = 0;
/// Runs as they were before version 4: whole words of bits, and packed values.
const PACKED_RUNS: u8 = 1;
// 2 begins a block of floats.
pub(super) const CONSTANT: u8 = 3;
pub(super) const RUNS: u8 = 4;
pub(super) const SPLIT: u8 = 5;
const DELTAS: u8 = 6;

pub(super) const MAX_LAYERS: u32 = 3;
/// A layer costs about a processor cycle for each row to decode. It must save one part in so many, and half a bit a row.
const PARTS_PER_SAVED_PART: usize = 10;
/// About what the headers of a layer's sequences take.
const LAYER_BYTES: usize = 16;
/// Layers are chosen by a sample of this size.
const SAMPLE_ROWS: usize = 96;
/// Under a layer, it is quicker to decode every row than to find more than one in so many.
const ROWS_PER_FOUND_ROW: usize = 6;

/// What the writer of a sequence may use.
#[derive(Clone, Copy, Default)]
pub(super) struct Forms<'a> {
    pub cascades: bool,
    /// For tests: takes a layer even if it saves nothing.
    pub is_forced: bool,
    /// Which rows are not NULL, if the sequence has a value for each row of a block in which some are.
    pub validity: Option<&'a Bitmap>,
}

/// What the reader of a sequence knows of it, and wants of it.
#[derive(Clone, Copy)]
pub(super) struct Rows<'a> {
    pub count: usize,
    /// As the writer had it in [`Forms`].
    pub validity: Option<&'a Bitmap>,
    /// The rows to return, if not all.
    pub wanted: Option<&'a Subset>,
}

impl Rows<'_> {
    pub fn all(count: usize) -> Self {
        Rows { count, validity: None, wanted: None }
    }
}

/// `values` must not be empty.
pub(super) fn encode(values: &[i64], forms: Forms, out: &mut Vec<u8>) {
    encode_within(values, bounds(values), forms, out);
}

/// For a caller that knows the least and the greatest of the values.
pub(super) fn encode_within(values: &[i64], (min, max): (i64, i64), forms: Forms, out: &mut Vec<u8>) {
    if forms.cascades {
        return encode_cascade(values, (min, max), forms, MAX_LAYERS, out);
    }
    // Runs cost a bit a row and are slower to decode, so their values must be wide and they must be long.
    let starts = (max.abs_diff(min) >= 16).then(|| Bitmap::of_changes(values));
    let Some(starts) = starts.filter(|starts| starts.count() * 3 <= values.len()) else {
        out.push(PACKED);
        Packing::of(values, min).write(out);
        return;
    };
    out.push(PACKED_RUNS);
    out.extend(starts.words.iter().flat_map(|word| word.to_le_bytes()));
    Packing::of(&starts.select(values), min).write(out);
}

enum Layer {
    Runs(Bitmap),
    /// Runs that begin at the rows that are not NULL.
    RunsAtValidRows,
    /// Sets apart the values from the first to the second.
    SplitByRange(i64, i64),
    SplitByValidity,
    Deltas,
}

fn encode_cascade(values: &[i64], (min, max): (i64, i64), forms: Forms, layers: u32, out: &mut Vec<u8>) {
    if min == max {
        out.push(CONSTANT);
        return put_varint(zigzag(min), out);
    }
    let packing = Packing::of(values, min);
    let packed_bytes = 1 + packing.bytes();
    let min_saved = (packed_bytes / PARTS_PER_SAVED_PART).max(values.len() / 16);
    let max_bytes = if forms.is_forced { usize::MAX } else { packed_bytes.saturating_sub(min_saved) };
    let start = out.len();
    out.reserve(packed_bytes + LAYER_BYTES);
    if layers > 0 && max_bytes >= 2 * LAYER_BYTES {
        let (likely_bytes, layer) = likeliest_layer(values, packing.step(), packed_bytes, forms);
        if likely_bytes + LAYER_BYTES <= max_bytes {
            encode_layer(values, layer, forms, layers - 1, out);
            if out.len() - start <= max_bytes {
                return;
            }
            out.truncate(start);
        }
    }
    out.push(PACKED);
    packing.write(out);
}

fn encode_layer(values: &[i64], layer: Layer, forms: Forms, layers: u32, out: &mut Vec<u8>) {
    let validity = || forms.validity.expect("the layer was chosen for a sequence with NULLs");
    let inner = |values: &[i64], out: &mut Vec<u8>| {
        encode_cascade(values, bounds(values), Forms { validity: None, ..forms }, layers, out);
    };
    let runs = |starts: &Bitmap, out: &mut Vec<u8>| {
        out.push(RUNS);
        starts.encode(forms.validity, out);
        inner(&starts.clone().starting_at_first_row().select(values), out);
    };
    let split = |mask: &Bitmap, out: &mut Vec<u8>| {
        out.push(SPLIT);
        mask.encode(forms.validity, out);
        let parts = [mask.select(values), mask.inverted().select(values)];
        parts.iter().filter(|part| !part.is_empty()).for_each(|part| inner(part, out));
    };
    match layer {
        Layer::Runs(starts) => runs(&starts, out),
        Layer::RunsAtValidRows => runs(validity(), out),
        Layer::SplitByRange(low, high) => {
            split(&Bitmap::of_test(values, |value| (low <= value) & (value <= high)), out)
        }
        Layer::SplitByValidity => split(validity(), out),
        Layer::Deltas => {
            out.push(DELTAS);
            put_varint(zigzag(values[0]), out);
            inner(&values.iter().zip(&values[1..]).map(|(a, b)| b.wrapping_sub(*a)).collect::<Vec<_>>(), out);
        }
    }
}

/// The layer that promises the fewest bytes, and a guess at those. The values differ, by multiples of `step`.
fn likeliest_layer(values: &[i64], step: u64, packed_bytes: usize, forms: Forms) -> (usize, Layer) {
    let rows = values.len();
    let bytes_for = |count: usize| packed_bytes * count / rows;
    let mut layers = Vec::new();
    let starts = Bitmap::of_changes(values);
    if let Some(validity) = forms.validity {
        if validity.clone().starting_at_first_row().contains_all(&starts) {
            layers.push((bytes_for(validity.count()), Layer::RunsAtValidRows));
        } else {
            // These are the lengths of strings, of which the NULL ones have none.
            layers.push((bytes_for(validity.count()), Layer::SplitByValidity));
        }
    }
    let runs = starts.count();
    layers.push((Bitmap::stored_bytes(runs, rows) + bytes_for(runs), Layer::Runs(starts)));
    // Long runs are the quickest to decode, and the other layers can lie under them.
    if runs * 4 > rows {
        // The golden ratio spreads the sample evenly, and keeps it out of step with any period of the rows.
        let place =
            |number: usize| ((u64::from((number as u32).wrapping_mul(0x9e37_79b9)) * (rows as u64 - 1)) >> 32) as usize;
        let places = (1..=SAMPLE_ROWS.min(rows)).map(place);
        let mut sample: Vec<i64> = places.clone().map(|row| values[row]).collect();
        sample.sort_unstable();
        let (bytes, low, high) = best_split(&sample, step, rows, packed_bytes);
        layers.push((bytes, Layer::SplitByRange(low, high)));

        let mut deltas: Vec<i64> = places.map(|row| values[row + 1].wrapping_sub(values[row])).collect();
        deltas.sort_unstable();
        let delta_bytes = rows * width_of(deltas[deltas.len() - 1].abs_diff(deltas[0]) / step) / 8;
        // Deltas are summed one at a time, and for all the rows, so they must save more.
        layers.push((delta_bytes.min(best_split(&deltas, step, rows, delta_bytes).0) + rows / 8, Layer::Deltas));
    }
    layers.sort_by_key(|(bytes, _)| *bytes);
    layers.swap_remove(if forms.is_forced { (runs + rows) % layers.len() } else { 0 })
}

/// From a sorted sample, the range of values that is best set apart, and what the sequence would take then.
fn best_split(sample: &[i64], step: u64, rows: usize, packed_bytes: usize) -> (usize, i64, i64) {
    let mut best = (usize::MAX, 0, 0);
    for sixteenths in [2, 4, 6, 8, 11, 13, 15] {
        // The narrowest range that holds so much of the sample, widened to all that its bits can tell apart.
        let ranges = sample.iter().zip(&sample[(sample.len() - 1) * sixteenths / 16..]);
        let min_span = ranges.clone().map(|(low, high)| high.abs_diff(*low)).min().unwrap_or(0);
        let first = ranges.take_while(|(low, high)| high.abs_diff(**low) > min_span).count();
        let low = sample[first];
        let width = width_of(min_span / step);
        let span = step.saturating_mul(!u64::MAX.unbounded_shl(width as u32));
        let count = sample[first..].partition_point(|value| value.abs_diff(low) <= span);
        // A sample flatters the range that was chosen by it.
        let within = rows * (count - 1) / sample.len();
        let bytes = Bitmap::stored_bytes(within, rows) + within * width / 8 + packed_bytes * (rows - within) / rows;
        best = best.min((bytes, low, low.saturating_add_unsigned(span)));
    }
    best
}

/// Takes a sequence off the front of `input`. `None` if that is ill-formed.
pub(super) fn decode<T: Integer>(input: &mut &[u8], rows: Rows) -> Option<Vec<T>> {
    // Only values of four bytes or more are dealt out, or packed together, a register at a time.
    if size_of::<T>() < 4 && takes_passes::<i32>(input, rows) {
        return Some(simd::map(&decode::<i32>(input, rows)?, |value| T::truncate(value.into())));
    }
    let mut out = Vec::new();
    decode_into(input, rows, MAX_LAYERS, &mut out).map(|()| out)
}

/// The same for values that are known to lie in an inclusive range, to be held in eight bytes or more.
///
/// If the range is narrow, their low halves tell them apart. Every layer then works on those, and they are widened last.
pub(super) fn decode_within<T: From<i64>>(input: &mut &[u8], rows: Rows, (min, max): (i64, i64)) -> Option<Vec<T>> {
    if u32::try_from(max.abs_diff(min)).is_ok() && (size_of::<T>() > 8 || takes_passes::<u32>(input, rows)) {
        let widen = move |low: u32| min.wrapping_add(low.wrapping_sub(min as u32).into()).into();
        return Some(simd::map(&decode::<u32>(input, rows)?, widen));
    }
    Some(decode::<i64>(input, rows)?.into_iter().map(T::from).collect())
}

/// Whether decoding a sequence writes more than each wanted value once.
fn takes_passes<T>(input: &[u8], rows: Rows) -> bool {
    match input.first() {
        Some(&CONSTANT) => false,
        Some(&PACKED) => matches!(Subset::by_registers::<T>(rows.wanted), Some((_, Some(_)))),
        _ => true,
    }
}

/// Appends to `out`.
fn decode_into<T: Integer>(input: &mut &[u8], rows: Rows, layers: u32, out: &mut Vec<T>) -> Option<()> {
    let kind = take_bytes(input, 1)?[0];
    match kind {
        PACKED => return packed::decode(input, rows.count, rows.wanted, out),
        CONSTANT => {
            let value = T::truncate(unzigzag(take_varint(input)?));
            let count = rows.wanted.map_or(rows.count, Subset::count);
            out.reserve_exact(count + PADDING);
            out.resize(out.len() + count, value);
            return Some(());
        }
        _ => {}
    }
    let layers = layers.checked_sub(1)?;
    let inner = |input: &mut &[u8], rows: Rows, out: &mut Vec<T>| decode_into(input, rows, layers, out);
    let values = match kind {
        PACKED_RUNS => {
            let starts = Bitmap::of_bytes(take_bytes(input, rows.count.div_ceil(64) * 8)?, rows.count);
            decode_runs(starts, rows, |rows, out| packed::decode(input, rows.count, rows.wanted, out))?
        }
        RUNS => {
            decode_runs(Bitmap::decode(input, rows.count, rows.validity)?, rows, |rows, out| inner(input, rows, out))?
        }
        SPLIT => {
            decode_split(&Bitmap::decode(input, rows.count, rows.validity)?, rows, |rows, out| inner(input, rows, out))?
        }
        DELTAS => {
            let first = T::truncate(unzigzag(take_varint(input)?));
            let mut values = Vec::new();
            inner(input, Rows::all(rows.count.checked_sub(1)?), &mut values)?;
            values.push(T::default());
            sums_before(&mut values, first);
            expand::keep(values, rows.wanted)
        }
        _ => return None,
    };
    if out.is_empty() {
        *out = values;
    } else {
        out.extend_from_slice(&values);
    }
    Some(())
}

/// The rows that are wanted, if they are so few that each is best found by itself under a layer.
fn few_positions<T>(rows: Rows<'_>) -> Option<&[u32]> {
    let few = rows.wanted.filter(|wanted| wanted.count() * ROWS_PER_FOUND_ROW < rows.count)?;
    Subset::by_registers::<T>(Some(few)).is_none().then(|| few.positions())
}

fn decode_runs<T: Integer>(
    starts: Bitmap,
    rows: Rows,
    inner: impl FnOnce(Rows, &mut Vec<T>) -> Option<()>,
) -> Option<Vec<T>> {
    let starts = starts.starting_at_first_row();
    let runs = Rows::all(Some(starts.count()).filter(|runs| *runs > 0)?);
    let mut values = Vec::new();
    let Some(positions) = few_positions::<T>(rows) else {
        inner(runs, &mut values)?;
        return Some(expand::repeat(&starts, &expand::padded(values), rows.wanted));
    };
    let rank = starts.ranker();
    let wanted = Subset::listed(positions.iter().map(|&row| rank(row) - 1).collect());
    inner(Rows { wanted: Some(&wanted), ..runs }, &mut values).map(|()| values)
}

fn decode_split<T: Integer>(
    mask: &Bitmap,
    rows: Rows,
    mut inner: impl FnMut(Rows, &mut Vec<T>) -> Option<()>,
) -> Option<Vec<T>> {
    let ones = mask.count();
    let mut part = |count, wanted: Option<&Subset>, values: &mut Vec<T>| match count {
        0 => Some(()),
        _ => inner(Rows { count, validity: None, wanted }, values),
    };
    let Some(positions) = few_positions::<T>(rows) else {
        let mut padded = |count: usize| {
            let mut values = Vec::new();
            part(count, None, &mut values).map(|()| expand::padded(values))
        };
        return Some(expand::merge(mask, &padded(ones)?, &padded(mask.rows - ones)?, rows.wanted));
    };
    let mut values = Vec::with_capacity(positions.len() + PADDING);
    let rank = mask.ranker();
    // Each row is written to both lists, and only its own moves on, since the bits come in no pattern.
    let mut set = vec![0; positions.len()];
    let mut unset = vec![0; positions.len()];
    let mut found = 0;
    for (number, &row) in positions.iter().enumerate() {
        let ones = rank(row);
        set[found] = ones.wrapping_sub(1);
        unset[number - found] = row.wrapping_sub(ones);
        found += usize::from(mask.get(row));
    }
    set.truncate(found);
    unset.truncate(positions.len() - found);
    part(ones, Some(&Subset::listed(set)), &mut values)?;
    part(mask.rows - ones, Some(&Subset::listed(unset)), &mut values)?;
    let mut next = [found, 0];
    let value = |&row: &u32| {
        let next = &mut next[usize::from(mask.get(row))];
        *next += 1;
        values[*next - 1]
    };
    Some(positions.iter().map(value).collect())
}

#[cfg(test)]
mod tests {
    use arrow::buffer::BooleanBuffer;
    use rand::prelude::*;

    use super::*;
    use crate::encoding::SLACK;

    const ROWS: usize = 4096;
    const CASCADES: Forms = Forms { cascades: true, is_forced: false, validity: None };

    /// Checks that all the rows and some come back at each width, and returns the bits that a row takes.
    fn bits_per_row(values: &[i64], forms: Forms) -> f64 {
        fn check<T: Integer>(bytes: &[u8], values: &[i64], validity: Option<&Bitmap>) {
            for stride in [1, 3, 11, 37] {
                let is_wanted = |row: &u32| row.wrapping_mul(0x9e37_79b9) >> 16 < (1 << 16) / stride;
                let positions: Vec<u32> = (0..values.len() as u32).filter(is_wanted).collect();
                let expected: Vec<i64> = positions.iter().map(|&row| values[row as usize]).collect();
                let mask = BooleanBuffer::collect_bool(values.len(), |row| is_wanted(&(row as u32)));
                let subsets = [Subset::masked(Bitmap::of_mask(&mask)), Subset::listed(positions)];
                for wanted in subsets.iter().map(Some).chain((stride == 1).then_some(None)) {
                    let rows = Rows { count: values.len(), validity, wanted };
                    let input = &mut { bytes };
                    let decoded = decode::<T>(input, rows).unwrap();
                    assert!(decoded.into_iter().eq(expected.iter().map(|&value| T::truncate(value))));
                    assert_eq!(input.len(), SLACK);
                    assert!(decode_within(&mut { bytes }, rows, bounds(values)).as_ref() == Some(&expected));
                }
            }
        }
        let mut bytes = Vec::new();
        encode(values, forms, &mut bytes);
        let bits = 8.0 * bytes.len() as f64 / values.len() as f64;
        bytes.extend([0; SLACK]);
        simd::with_each_instruction_set(|| {
            check::<i16>(&bytes, values, forms.validity);
            check::<i32>(&bytes, values, forms.validity);
            check::<i64>(&bytes, values, forms.validity);
        });
        bits
    }

    fn column(rows: usize, mut next: impl FnMut(&mut StdRng, i64) -> i64) -> Vec<i64> {
        let rng = &mut StdRng::seed_from_u64(rows as u64);
        std::iter::successors(Some(0), |&last| Some(next(rng, last))).take(rows).collect()
    }

    #[test]
    fn each_shape_takes_little_more_than_its_entropy() {
        let noise = |rng: &mut StdRng| rng.random_range(0..1 << 20);
        let mostly = |share: f64, usual: fn(&mut StdRng, i64) -> i64| {
            column(ROWS, |rng, last| if rng.random_bool(share) { usual(rng, last) } else { noise(rng) })
        };
        let shapes = [
            ("noise", mostly(0.0, |_, _| 0), 20.0),
            ("short runs", mostly(0.4, |_, last| last), 13.0),
            ("long runs", mostly(0.99, |_, last| last), 0.3),
            ("a common value", mostly(0.3, |_, _| 77), 14.9),
            ("outliers", mostly(0.97, |rng, _| rng.random_range(5000..5016)), 4.7),
            ("ascending", column(ROWS, |rng, last| last + rng.random_range(0..64)), 6.0),
        ];
        for (shape, values, entropy) in shapes {
            let bits = bits_per_row(&values, CASCADES);
            assert!(bits < entropy * 1.05 + 0.3, "{shape} takes {bits} bits");
            assert!(bits <= bits_per_row(&values, Forms::default()), "{shape}");
        }
    }

    #[test]
    fn values_of_any_width_and_step_come_back_wherever_their_range_lies() {
        let bases = [0, -5, (1 << 32) - 100, i64::MIN, i64::MAX - (1 << 32)];
        for (width, step) in (0..=63).flat_map(|width| [(width, 1), (width, 3)]) {
            let base: i64 = bases[width % bases.len()];
            let mut values = column(701, |rng, _| rng.random_range(0..=i64::MAX >> width).wrapping_mul(step));
            values.iter_mut().for_each(|value| *value = value.wrapping_add(base));
            bits_per_row(&values, Forms::default());
            bits_per_row(&values, Forms { is_forced: true, ..CASCADES });
        }
    }

    #[test]
    fn null_rows_take_no_bits() {
        let values = column(ROWS, |rng, last| if rng.random() { last } else { rng.random_range(1..1 << 20) });
        let mut validity = Bitmap::of_changes(&values);
        validity.words[0] &= !1;
        let first = validity.select(&values)[0];
        let filled: Vec<i64> = values.iter().map(|&value| if value == 0 { first } else { value }).collect();
        let zeroed: Vec<i64> = (0..).zip(&values).map(|(row, &value)| value * i64::from(validity.get(row))).collect();
        for values in [filled, zeroed] {
            assert!(bits_per_row(&values, Forms { validity: Some(&validity), ..CASCADES }) < 10.4);
        }
    }

    #[test]
    fn any_cascade_of_any_length_comes_back_and_damage_to_it_is_harmless() {
        let extremes = [i64::MIN, i64::MAX, -1, 0, 1 << 40];
        for rows in (1..200).chain([255, 256, 257, 4095]) {
            let values = column(rows, |rng, last| match rng.random_range(0..4 + rows % 7) {
                0 => *extremes.choose(rng).unwrap(),
                1 => rng.random(),
                2 | 3 => last.wrapping_add(rng.random_range(0..9)),
                _ => last,
            });
            let forced = Forms { is_forced: true, ..CASCADES };
            bits_per_row(&values, forced);
            let mut bytes = Vec::new();
            encode(&values, forced, &mut bytes);
            bytes.extend([0; SLACK]);
            for byte in 0..bytes.len().min(100) {
                let mut damaged = bytes.clone();
                damaged[byte] ^= 1 << (byte % 3);
                let last = Subset::listed(vec![rows as u32 - 1]);
                let some = Rows { wanted: Some(&last), ..Rows::all(rows) };
                let every = Subset::masked(Bitmap::filled(true, rows));
                let masked = Rows { wanted: Some(&every), ..Rows::all(rows) };
                assert!(decode::<i32>(&mut &*damaged, masked).is_none_or(|all| all.len() == rows));
                assert!(decode::<i64>(&mut &*damaged, Rows::all(rows)).is_none_or(|all| all.len() == rows));
                assert!(decode::<i32>(&mut &*damaged, some).is_none_or(|one| one.len() == 1));
            }
        }
    }
}
