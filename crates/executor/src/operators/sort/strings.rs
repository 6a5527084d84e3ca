//! Two ways to give strings numbers that order as they do.
//!
//! Ranks take the fewest bits, but every distinct string must be hashed and sorted. When nearly all are distinct
//! it is cheaper to read their bytes as numbers, seven at a time, for the first few usually tell them apart.

use arrow::array::{Array, BinaryArray};

use crate::rowset::interner::Interner;

pub const CHUNK_BYTES: usize = 7;
const SAMPLE_ROWS: usize = 256;

pub fn are_mostly_distinct(strings: &BinaryArray) -> bool {
    let mut interner = Interner::default();
    let sample = (0..strings.len()).step_by(strings.len().div_ceil(SAMPLE_ROWS));
    let sampled = sample.len();
    sample.for_each(|row| _ = interner.intern(strings, row));
    interner.codes() > sampled * 3 / 4
}

/// How many bytes they all start with. Names and addresses often all start alike.
pub fn shared_prefix<'a>(strings: impl Iterator<Item = &'a [u8]>) -> usize {
    let shared = |prefix: &'a [u8], value: &[u8]| match value.starts_with(prefix) {
        true => prefix,
        false => &prefix[..prefix.iter().zip(value).take_while(|(a, b)| a == b).count()],
    };
    strings.reduce(shared).map_or(0, <[u8]>::len)
}

/// The bytes of a chunk, and below them how many it has, so that a string is before those that it begins.
fn chunk(value: &[u8], start: usize) -> i64 {
    let rest = value.get(start..).unwrap_or_default();
    let bytes = rest.first_chunk().map_or_else(
        || rest.iter().zip((0..8).rev()).fold(0, |word, (&byte, place)| word | u64::from(byte) << (8 * place)),
        |&bytes| u64::from_be_bytes(bytes),
    );
    (bytes >> 8 << 3 | rest.len().min(CHUNK_BYTES) as u64) as i64
}

/// Each string's chunk that begins at `start`.
pub fn chunks(strings: &BinaryArray, start: usize) -> Vec<i64> {
    strings.iter().map(|value| value.map_or(0, |value| chunk(value, start))).collect()
}

/// Each string's place among the distinct strings.
pub fn ranks(strings: &BinaryArray) -> Vec<i64> {
    let mut interner = Interner::default();
    let mut codes = interner.intern_all(strings);
    let distinct = 1..interner.codes() as u32;
    let start = shared_prefix(distinct.clone().map(|code| interner.value(code)));
    let mut sorted: Vec<(i64, u32)> = distinct.map(|code| (chunk(interner.value(code), start), code)).collect();
    sorted.sort_unstable_by_key(|&(chunk, _)| chunk);
    for tie in sorted.chunk_by_mut(|a, b| a.0 == b.0) {
        tie.sort_unstable_by_key(|&(_, code)| interner.value(code));
    }
    let mut rank_of = vec![0u32; interner.codes()];
    sorted.iter().zip(0..).for_each(|(&(_, code), rank)| rank_of[code as usize] = rank);
    codes.iter_mut().for_each(|code| *code = rank_of[*code as usize].into());
    codes
}
