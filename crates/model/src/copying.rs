//! Copies values from arrays into a new one: those at some positions, or some runs of rows end to end.
//!
//! Arrow can do both, but pays a call for each string and an array for each run. Motions, buckets and sorts move most
//! of their rows in short strings and short runs, and then those calls cost more than the copying.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::compute;
use arrow::datatypes::*;

use crate::batch::flatten;
use crate::dictionary::TextDictionary;
use crate::masks::{fill_nulls, take_bits, with_nulls_filled};
use crate::numeric::column::{entries, of_entries};
use crate::vocabulary::{Vocabulary, is_worth_keeping};
use crate::{Result, SqlError, SqlState};

/// A string up to this long is copied without a call.
const MAX_STRIDE: usize = 64;

pub type Run<'a> = (&'a ArrayRef, Range<usize>);

/// The values at these positions; a NULL position gives NULL.
#[expect(clippy::disallowed_methods, reason = "Arrow is given no dictionary")]
pub fn take(array: &ArrayRef, positions: &UInt32Array) -> Result<ArrayRef> {
    match array.data_type() {
        DataType::Utf8 => take_strings(array.as_string::<i32>(), positions),
        DataType::Binary => take_strings(array.as_binary::<i32>(), positions),
        DataType::Struct(_) => Ok(of_entries(take_strings(&entries(array), positions)?.as_binary().clone())),
        _ if let Some(text) = TextDictionary::of(array) => take_keys(text, positions).map(TextDictionary::into_array),
        _ if array.is_empty() => Ok(compute::take(array, positions, None)?),
        DataType::Boolean => {
            let values = take_bits(array.as_boolean().values(), positions.values());
            Ok(Arc::new(BooleanArray::new(values, take_nulls(array.nulls(), positions))))
        }
        DataType::Int16 => Ok(Arc::new(take_values::<Int16Type>(array.as_primitive(), positions))),
        DataType::Int32 => Ok(Arc::new(take_values::<Int32Type>(array.as_primitive(), positions))),
        DataType::Int64 => Ok(Arc::new(take_values::<Int64Type>(array.as_primitive(), positions))),
        DataType::Float64 => Ok(Arc::new(take_values::<Float64Type>(array.as_primitive(), positions))),
        DataType::Decimal128(..) => Ok(Arc::new(take_values::<Decimal128Type>(array.as_primitive(), positions))),
        _ => Ok(compute::take(array, positions, None)?),
    }
}

/// Arrow's own `take` would leave a dictionary of no rows without any values.
fn take_keys(text: &TextDictionary, positions: &UInt32Array) -> Result<TextDictionary> {
    if text.rows() == 0 {
        let keys: ArrayRef = Arc::new(text.keys().clone());
        return TextDictionary::new(take(&keys, positions)?.as_primitive().clone(), &text.share_values());
    }
    // SAFETY: these were keys of the same values.
    Ok(unsafe { TextDictionary::new_unchecked(take_values(text.keys(), positions), &text.share_values()) })
}

/// What `convert` makes of the entry at each position. Checking the bounds once, and not in the loop, lets that be
/// unrolled, which makes it up to three times as fast.
#[inline]
pub fn look_up<T: Copy, U>(entries: &[T], positions: &[u32], convert: impl Fn(T) -> U) -> Vec<U> {
    check_bounds(positions, entries.len());
    // SAFETY: the positions have just been checked.
    let entry = |position: u32| convert(unsafe { *entries.get_unchecked(position as usize) });
    if size_of_val(entries) > MAX_UNPREFETCHED_BYTES {
        prefetching(entries, positions, |position| position as usize).map(entry).collect()
    } else {
        positions.iter().copied().map(entry).collect()
    }
}

/// A table up to this size is mostly in a core's own cache, and prefetching from it costs more than it saves.
pub const MAX_UNPREFETCHED_BYTES: usize = 2 << 20;

/// Yields the keys, and meanwhile starts to bring the entries of later ones into the cache.
///
/// The processor looks only a dozen keys ahead by itself. Where keys repeat, as a parent's do in its children's rows,
/// that leaves few misses under way.
#[inline(always)]
pub fn prefetching<T, K: Copy>(entries: &[T], keys: &[K], position_of: impl Fn(K) -> usize) -> impl Iterator<Item = K> {
    const KEYS_AHEAD: usize = 96;
    keys.iter().take(KEYS_AHEAD).for_each(|&key| prefetch(entries, position_of(key)));
    keys.iter().enumerate().map(move |(row, &key)| {
        if let Some(&later) = keys.get(row + KEYS_AHEAD) {
            prefetch(entries, position_of(later));
        }
        key
    })
}

#[inline]
fn check_bounds(positions: &[u32], entries: usize) {
    let greatest = crate::simd::fold(positions, 0, u32::max);
    assert!(positions.is_empty() || (greatest as usize) < entries, "a position is out of bounds");
}

/// Starts to bring an entry into the cache. The position may be out of bounds.
#[inline(always)]
pub fn prefetch<T>(entries: &[T], position: usize) {
    prefetch_address(entries.as_ptr().wrapping_add(position));
}

#[inline(always)]
pub(crate) fn prefetch_address<T>(entry: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing, and every x86-64 processor has the instruction.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(entry.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = entry;
}

/// Starts to bring a run's first bytes into the cache. Beyond those, the processor reads ahead by itself.
#[inline]
pub fn prefetch_start(run: &[u8]) {
    const LINE_BYTES: usize = 64;
    (0..run.len().min(1024) + LINE_BYTES).step_by(LINE_BYTES).for_each(|position| prefetch(run, position));
}

/// The position beneath a NULL may be out of bounds, so it is made 0.
fn in_bounds(positions: &UInt32Array) -> Cow<'_, [u32]> {
    match positions.null_count() {
        0 => Cow::Borrowed(positions.values()),
        _ => Cow::Owned(with_nulls_filled(positions.values(), positions.nulls(), 0)),
    }
}

fn take_values<T: ArrowPrimitiveType>(array: &PrimitiveArray<T>, positions: &UInt32Array) -> PrimitiveArray<T> {
    let values = look_up(array.values(), &in_bounds(positions), |value| value);
    PrimitiveArray::new(values.into(), take_nulls(array.nulls(), positions))
}

/// The positions of the bits that are set in each byte.
static SET_BITS: [[u8; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut byte = 0;
    while byte < 256 {
        let mut rest = byte;
        let mut found = 0;
        while rest != 0 {
            table[byte][found] = rest.trailing_zeros() as u8;
            rest &= rest - 1;
            found += 1;
        }
        byte += 1;
    }
    table
};

/// The rows whose bits are set, ascending.
pub fn positions_of(mask: &BooleanBuffer) -> Vec<u32> {
    positions_in(mask.bit_chunks().iter_padded(), mask.len(), mask.count_set_bits())
}

/// The same for so many `rows` in words, of whose bits `count` are set.
#[inline]
pub fn positions_in(words: impl Iterator<Item = u64>, rows: usize, count: usize) -> Vec<u32> {
    // Each word writes more positions than it has, and the next word's overwrite those. So no branch depends on its bits.
    const SPARSE_WRITES: usize = 4;
    let is_sparse = count * 32 < rows;
    let mut positions = Vec::<u32>::with_capacity(count + 8);
    let mut found = 0;
    let mut first = 0;
    for mut word in words {
        let ones = word.count_ones() as usize;
        assert!(found + ones <= count, "the count is that of the words");
        if is_sparse && ones <= SPARSE_WRITES {
            for place in found..found + SPARSE_WRITES {
                // SAFETY: `found` never passes `count`, so there is room for eight more.
                unsafe { positions.as_mut_ptr().add(place).write(first + word.trailing_zeros()) };
                word &= word.wrapping_sub(1);
            }
            found += ones;
            first += 64;
            continue;
        }
        for byte in word.to_le_bytes() {
            let eight = SET_BITS[usize::from(byte)].map(|bit| first + u32::from(bit));
            // SAFETY: `found` never passes `count`, so there is room for eight more.
            unsafe { positions.as_mut_ptr().add(found).cast::<[u32; 8]>().write(eight) };
            found += byte.count_ones() as usize;
            first += 8;
        }
    }
    // SAFETY: so many have been written.
    unsafe { positions.set_len(found) };
    positions
}

/// Which of the values at these positions are NULL.
pub fn take_nulls(nulls: Option<&NullBuffer>, positions: &UInt32Array) -> Option<NullBuffer> {
    let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
    let taken = nulls.map(|nulls| NullBuffer::new(take_bits(nulls.inner(), positions.values())));
    NullBuffer::union(taken.as_ref(), positions.nulls()).filter(|nulls| nulls.null_count() > 0)
}

fn take_strings<T: ByteArrayType<Offset = i32>>(
    strings: &GenericByteArray<T>,
    positions: &UInt32Array,
) -> Result<ArrayRef> {
    let offsets = strings.value_offsets();
    let mut spans = if strings.is_empty() && positions.null_count() == positions.len() {
        vec![Span::default(); positions.len()]
    } else {
        let positions = in_bounds(positions);
        check_bounds(&positions, strings.len());
        // SAFETY: each position is that of a string, which has two offsets.
        let span = |&position: &u32| unsafe { offsets.as_ptr().add(position as usize).cast::<Span>().read_unaligned() };
        positions.iter().map(span).collect()
    };
    fill_nulls(&mut spans, positions.nulls(), Span::default());
    let total = spans.iter().map(|span| span.length() as usize).sum();
    check_length(total)?;

    // A small dictionary's strings are all near its end, where no whole stride could be read.
    let is_small = strings.value_data().len() <= 16 * MAX_STRIDE;
    let padded = is_small.then(|| [strings.value_data(), &[0; MAX_STRIDE]].concat());
    let source = padded.as_deref().unwrap_or(strings.value_data());
    // SAFETY: the spans are of strings of `source`, or empty, and `total` is the sum of their lengths.
    let (ends, bytes) = unsafe {
        match spans.iter().fold(0, |longest, span| longest.max(span.length())) {
            ..=16 => copy_spans::<16>(source, &spans, total),
            17..=32 => copy_spans::<32>(source, &spans, total),
            _ => copy_spans::<MAX_STRIDE>(source, &spans, total),
        }
    };
    // SAFETY: each pair of `ends` marks off one whole string of `strings`, or none.
    Ok(unsafe { whole_strings::<T>(ends, bytes, take_nulls(strings.nulls(), positions)) })
}

/// Where a string lies among its array's bytes: two neighbouring offsets.
#[derive(Clone, Copy, Default)]
#[repr(C, align(8))]
struct Span {
    start: u32,
    end: u32,
}

impl Span {
    #[inline(always)]
    fn length(self) -> u32 {
        self.end - self.start
    }
}

/// Returns the offsets and the bytes of these strings.
///
/// A string of up to `STRIDE` bytes is copied as if it were that long, and the next one overwrites the excess.
///
/// # Safety
/// Each span lies within `source`, and they are `total` bytes together. None is longer than `STRIDE`, unless that is
/// [`MAX_STRIDE`].
unsafe fn copy_spans<const STRIDE: usize>(source: &[u8], spans: &[Span], total: usize) -> (Vec<i32>, Vec<u8>) {
    /// Kept apart, or the compiler merges the two copies below into one call of `memcpy`.
    #[inline(never)]
    unsafe fn copy_exactly(from: *const u8, to: *mut u8, length: usize) {
        // SAFETY: the caller has checked both ends.
        unsafe { to.copy_from_nonoverlapping(from, length) };
    }
    let mut ends = Vec::with_capacity(spans.len() + 1);
    let mut bytes = Vec::<u8>::with_capacity(total + STRIDE);
    let room = bytes.as_mut_ptr();
    let whole_strides_below = (source.len() + 1).saturating_sub(STRIDE);
    let mut filled = 0;
    ends.push(0);
    ends.extend(spans.iter().map(move |span| {
        let start = span.start as usize;
        let length = span.length() as usize;
        // SAFETY: `filled` never passes `total`, so there is room for a stride or for this string.
        unsafe {
            if start < whole_strides_below && (STRIDE < MAX_STRIDE || length <= STRIDE) {
                room.add(filled).copy_from_nonoverlapping(source.as_ptr().add(start), STRIDE);
            } else {
                copy_exactly(source.as_ptr().add(start), room.add(filled), length);
            }
        }
        filled += length;
        filled as i32
    }));
    // SAFETY: each string was written where the one before it ended.
    unsafe { bytes.set_len(total) };
    (ends, bytes)
}

/// Joins one or more runs. Text stays a dictionary if they share one, or all have small ones.
pub fn join_runs(runs: &[Run]) -> Result<ArrayRef> {
    let first = runs[0].0;
    let rows = runs.iter().map(|(_, run)| run.len()).sum();
    if runs.iter().any(|(array, _)| TextDictionary::of(array).is_some()) {
        if let Some(joined) = join_coded(runs, rows) {
            return Ok(joined.into_array());
        }
        let flat = runs.iter().map(|(array, run)| flatten(&array.slice(run.start, run.len())));
        let flat = flat.collect::<Result<Vec<_>>>()?;
        return join_runs(&flat.iter().map(|array| (array, 0..array.len())).collect::<Vec<_>>());
    }
    Ok(match first.data_type() {
        DataType::Int16 => Arc::new(join_values::<Int16Type>(runs, rows, AsArray::as_primitive)),
        DataType::Int32 => Arc::new(join_values::<Int32Type>(runs, rows, AsArray::as_primitive)),
        DataType::Int64 => Arc::new(join_values::<Int64Type>(runs, rows, AsArray::as_primitive)),
        DataType::Float64 => Arc::new(join_values::<Float64Type>(runs, rows, AsArray::as_primitive)),
        DataType::Decimal128(..) => Arc::new(join_values::<Decimal128Type>(runs, rows, AsArray::as_primitive)),
        DataType::Utf8 => join_strings::<Utf8Type>(runs, rows)?,
        DataType::Binary => join_strings::<BinaryType>(runs, rows)?,
        DataType::Struct(_) => {
            let parts: Vec<_> = runs.iter().map(|(array, _)| Arc::new(entries(array)) as ArrayRef).collect();
            let runs: Vec<_> = parts.iter().zip(runs).map(|(part, (_, run))| (part, run.clone())).collect();
            of_entries(join_strings::<BinaryType>(&runs, rows)?.as_binary().clone())
        }
        _ => {
            let slices: Vec<_> = runs.iter().map(|(array, run)| array.slice(run.start, run.len())).collect();
            compute::concat(&slices.iter().map(AsRef::as_ref).collect::<Vec<_>>())?
        }
    })
}

fn join_coded(runs: &[Run], rows: usize) -> Option<TextDictionary> {
    let parts: Vec<&TextDictionary> = runs.iter().map(|(array, _)| TextDictionary::of(array)).collect::<Option<_>>()?;
    let stretches = parts.chunk_by(|a, b| Arc::ptr_eq(a.values(), b.values())).map(|same| same[0].values());
    if stretches.clone().count() == 1 {
        let keys = join_values(runs, rows, |array| TextDictionary::of(array).expect("all are dictionaries").keys());
        // SAFETY: these were keys of the same values.
        return Some(unsafe { TextDictionary::new_unchecked(keys, &parts[0].share_values()) });
    }
    let words: usize = stretches.clone().map(|values| values.len()).sum();
    if words * 4 > rows || !stretches.clone().all(|values| is_worth_keeping(values, rows)) {
        return None;
    }
    let mut vocabulary = Vocabulary::default();
    let mut keys = Vec::with_capacity(rows);
    let mut values = None;
    for (part, (_, run)) in parts.iter().zip(runs) {
        let recoded = vocabulary.recode(&TextDictionary::slice(part, run.start, run.len()))?;
        keys.extend_from_slice(recoded.keys().values());
        values = Some(recoded.share_values());
    }
    // SAFETY: the vocabulary's invariant.
    Some(unsafe {
        TextDictionary::new_unchecked(UInt32Array::new(keys.into(), join_nulls(nulls_of(runs), rows)), &values?)
    })
}

fn join_values<T: ArrowPrimitiveType>(
    runs: &[Run],
    rows: usize,
    primitives: impl Fn(&ArrayRef) -> &PrimitiveArray<T>,
) -> PrimitiveArray<T> {
    let mut values = Vec::with_capacity(rows);
    runs.iter().for_each(|(array, run)| values.extend_from_slice(&primitives(array).values()[run.clone()]));
    PrimitiveArray::new(values.into(), join_nulls(nulls_of(runs), rows))
}

fn join_strings<T: ByteArrayType<Offset = i32>>(runs: &[Run], rows: usize) -> Result<ArrayRef> {
    let part = |(array, run): &Run<'_>| {
        let offsets = array.as_bytes::<T>().value_offsets();
        offsets[run.start] as usize..offsets[run.end] as usize
    };
    let total = runs.iter().map(|run| part(run).len()).sum();
    check_length(total)?;
    let mut ends = Vec::with_capacity(rows + 1);
    let mut bytes = Vec::with_capacity(total);
    ends.push(0);
    for (position, (array, run)) in runs.iter().enumerate() {
        if let Some(ahead) = runs.get(position + 2) {
            prefetch_start(&ahead.0.as_bytes::<T>().value_data()[part(ahead)]);
        }
        let strings = array.as_bytes::<T>();
        let offsets = &strings.value_offsets()[run.start..=run.end];
        let shift = bytes.len() as i32 - offsets[0];
        ends.extend(offsets[1..].iter().map(|end| end + shift));
        bytes.extend_from_slice(&strings.value_data()[offsets[0] as usize..offsets[run.len()] as usize]);
    }
    // SAFETY: the offsets have moved with the bytes that they mark off.
    Ok(unsafe { whole_strings::<T>(ends, bytes, join_nulls(nulls_of(runs), rows)) })
}

fn nulls_of<'a>(runs: &'a [Run]) -> impl Iterator<Item = (Option<&'a NullBuffer>, Range<usize>)> + Clone {
    runs.iter().map(|(array, run)| (array.nulls(), run.clone()))
}

/// Which of the values in these runs, `rows` in all, are NULL.
pub fn join_nulls<'a>(
    runs: impl Iterator<Item = (Option<&'a NullBuffer>, Range<usize>)> + Clone,
    rows: usize,
) -> Option<NullBuffer> {
    runs.clone().find_map(|(nulls, _)| nulls)?;
    let mut valid = BooleanBufferBuilder::new(rows);
    for (nulls, run) in runs {
        match nulls {
            Some(nulls) => {
                valid.append_packed_range(nulls.offset() + run.start..nulls.offset() + run.end, nulls.validity());
            }
            None => valid.append_n(run.len(), true),
        }
    }
    Some(NullBuffer::new(valid.finish())).filter(|nulls| nulls.null_count() > 0)
}

/// Fails if one array could not hold so many bytes of strings.
pub fn check_length(bytes: usize) -> Result<()> {
    match i32::try_from(bytes) {
        Ok(_) => Ok(()),
        Err(_) => Err(SqlError::new(SqlState::OUT_OF_MEMORY, "a batch is too large")),
    }
}

/// # Safety
/// The offsets ascend from 0 to the length of `bytes`, and each string between two of them is a valid `T`.
pub(crate) unsafe fn whole_strings<T: ByteArrayType<Offset = i32>>(
    offsets: Vec<i32>,
    bytes: Vec<u8>,
    nulls: Option<NullBuffer>,
) -> ArrayRef {
    // SAFETY: the caller's promise.
    Arc::new(unsafe {
        GenericByteArray::<T>::new_unchecked(OffsetBuffer::new_unchecked(offsets.into()), bytes.into(), nulls)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dictionary::DictionaryValues;

    /// Of every length around the strides, with NULLs, and not at the start of its buffers.
    fn strings(rows: usize) -> ArrayRef {
        let string = |row: usize| (row % 7 != 3).then(|| "é".repeat(row % 3) + &"x".repeat(row % 80));
        Arc::new(StringArray::from_iter((0..rows + 5).map(string)).slice(5, rows))
    }

    #[test]
    fn a_large_table_gives_the_entries_of_any_number_of_positions() {
        let entries: Vec<u32> = (0..MAX_UNPREFETCHED_BYTES as u32).collect();
        for count in [0, 1, 95, 96, 97, 4096] {
            let positions: Vec<u32> = (1..=count).map(|row| row * 104_729 % entries.len() as u32).collect();
            assert_eq!(look_up(&entries, &positions, |entry| entry), positions);
        }
    }

    #[test]
    fn a_dictionary_keeps_its_values_when_no_row_or_only_nulls_are_taken() {
        let values = DictionaryValues::new(strings(3).as_string());
        let text = TextDictionary::repeat(&values, 5).into_array();
        for positions in [UInt32Array::new_null(0), UInt32Array::new(vec![99].into(), Some(vec![false].into()))] {
            let taken = take(&text, &positions).unwrap();
            assert!(Arc::ptr_eq(TextDictionary::of(&taken).unwrap().values(), values.array()));
        }
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "Arrow is the reference")]
    fn strings_are_taken_as_arrow_takes_them() {
        for rows in [1, 9, 300] {
            let positions = (0..500).map(|n| (n % 11 != 0).then_some(n * 37 % rows as u32));
            for positions in [UInt32Array::from_iter(positions.clone()), positions.flatten().collect()] {
                let taken = take(&strings(rows), &positions).unwrap();
                taken.to_data().validate_full().unwrap();
                assert_eq!(&taken, &compute::take(&strings(rows), &positions, None).unwrap());
            }
        }
    }

    #[test]
    fn strings_are_taken_whole_whichever_stride_the_longest_calls_for() {
        for longest in [0, 15, 16, 17, 32, 33, 64, 65] {
            let string = |row: usize| format!("{row:080}")[80 - row % (longest + 1)..].to_owned();
            let all: ArrayRef = Arc::new(StringArray::from_iter_values((0..300).map(string)));
            let taken = take(&all, &UInt32Array::from_iter_values((0..300).rev())).unwrap();
            assert_eq!(taken.as_string::<i32>(), &StringArray::from_iter_values((0..300).rev().map(string)));
        }
    }

    #[test]
    fn runs_are_joined_as_arrow_joins_their_slices() {
        let numbers: ArrayRef = Arc::new(Int64Array::from_iter((0..99).map(|n| (n % 5 > 0).then_some(n))).slice(3, 90));
        let values = DictionaryValues::new(strings(3).as_string());
        let coded = TextDictionary::new((0..90).map(|n| Some(n % 3)).collect(), &values).unwrap().into_array();
        for (first, second) in
            [(&strings(90), &strings(91)), (&numbers, &numbers), (&coded, &coded), (&strings(90), &coded)]
        {
            let runs = [(first, 3..40), (second, 0..0), (second, 17..90)];
            let slices = runs.clone().map(|(array, run)| flatten(&array.slice(run.start, run.len())).unwrap());
            let expected = compute::concat(&slices.each_ref().map(AsRef::as_ref)).unwrap();
            assert_eq!(&flatten(&join_runs(&runs).unwrap()).unwrap(), &expected);
        }
    }
}
