//! A bit for each row of a sequence, stored as it is or as a list of the rarer kind of bit.

use arrow::buffer::{BooleanBuffer, Buffer};
use model::bits::{put_varint, take_bytes, take_varint};
use model::copying::{look_up, positions_in};
use model::masks::{mask_of, run_starts};

const WORDS: u8 = 0;
const LIST_OF_ONES: u8 = 1;
const LIST_OF_ZEROS: u8 = 2;
/// The bitmap is that of the block's rows that are not NULL, which the reader has already.
const VALIDITY: u8 = 3;
/// A list has a count for so many words, so that a position takes a byte.
const FRAME_WORDS: usize = 4;

/// Invariant: it has just enough words, and no bit beyond its rows is set.
#[derive(Clone, PartialEq)]
pub(crate) struct Bitmap {
    pub words: Vec<u64>,
    pub rows: usize,
}

impl Bitmap {
    pub fn new(mut words: Vec<u64>, rows: usize) -> Self {
        words.resize(rows.div_ceil(64), 0);
        if let Some(last) = words.last_mut() {
            *last &= u64::MAX >> (rows.next_multiple_of(64) - rows);
        }
        Self { words, rows }
    }

    pub fn filled(is_set: bool, rows: usize) -> Self {
        Self::new(vec![u64::from(is_set).wrapping_neg(); rows.div_ceil(64)], rows)
    }

    pub fn into_mask(self) -> BooleanBuffer {
        BooleanBuffer::new(Buffer::from_vec(self.words), 0, self.rows)
    }

    pub fn of_test(values: &[i64], test: impl Fn(i64) -> bool) -> Self {
        Self::of_mask(&mask_of(values, test))
    }

    /// Of the first row, and of each that differs from the one before it.
    pub fn of_changes(values: &[i64]) -> Self {
        Self::of_mask(&run_starts(values))
    }

    pub fn of_mask(mask: &BooleanBuffer) -> Self {
        if mask.offset().is_multiple_of(8) {
            return Self::of_bytes(&mask.values()[mask.offset() / 8..][..mask.len().div_ceil(8)], mask.len());
        }
        Self::new(mask.bit_chunks().iter_padded().collect(), mask.len())
    }

    #[must_use]
    pub fn inverted(&self) -> Self {
        Self::new(self.words.iter().map(|word| !word).collect(), self.rows)
    }

    /// With its first set bit moved to the first row.
    #[must_use]
    pub fn starting_at_first_row(mut self) -> Self {
        if let Some(first) = self.words.iter_mut().find(|word| **word != 0) {
            *first &= *first - 1;
            self.words[0] |= 1;
        }
        self
    }

    pub fn contains_all(&self, other: &Bitmap) -> bool {
        self.words.iter().zip(&other.words).all(|(own, other)| other & !own == 0)
    }

    #[inline(always)]
    pub fn get(&self, row: u32) -> bool {
        self.words[row as usize / 64] >> (row % 64) & 1 == 1
    }

    pub fn count(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// The rows whose bits are set.
    pub fn positions(&self) -> Vec<u32> {
        positions_in(self.words.iter().copied(), self.rows, self.count())
    }

    /// The values of the rows whose bits are set.
    pub fn select(&self, values: &[i64]) -> Vec<i64> {
        look_up(values, &self.positions(), |value| value)
    }

    /// The bits of the rows that `mask` has, end to end.
    #[must_use]
    pub fn extract(&self, mask: &Bitmap) -> Self {
        let mut words = vec![0; self.words.len() + 1];
        let mut rows = 0;
        let mut pending = 0;
        for (&word, &mask) in self.words.iter().zip(&mask.words) {
            let bits = u128::from(pending) | u128::from(extract(word, mask)) << (rows % 64);
            words[rows / 64] = bits as u64;
            let is_full = rows % 64 + mask.count_ones() as usize >= 64;
            pending = std::hint::select_unpredictable(is_full, (bits >> 64) as u64, bits as u64);
            rows += mask.count_ones() as usize;
        }
        words[rows / 64] = pending;
        Self::new(words, rows)
    }

    /// The opposite: gives its bits, in order, to the rows that `mask` has.
    #[must_use]
    pub fn deposit(&self, mask: &Bitmap) -> Self {
        let mut bits = BitReader::new(self);
        Self::new(mask.words.iter().map(|&word| deposit(bits.take_for(word), word)).collect(), mask.rows)
    }

    /// Returns a function that counts the set bits up to a row and with it.
    pub fn ranker(&self) -> impl Fn(u32) -> u32 {
        let mut total = 0;
        let before = self.words.iter().map(|word| {
            total += word.count_ones();
            total - word.count_ones()
        });
        let before: Vec<u32> = before.collect();
        move |row| before[row as usize / 64] + (self.words[row as usize / 64] << (63 - row % 64)).count_ones()
    }

    /// What [`Bitmap::encode`] takes for a bitmap with so many bits set.
    pub fn stored_bytes(ones: usize, rows: usize) -> usize {
        1 + rows.div_ceil(8).min(ones.min(rows - ones) + rows.div_ceil(64 * FRAME_WORDS))
    }

    pub fn encode(&self, validity: Option<&Bitmap>, out: &mut Vec<u8>) {
        let ones = self.count();
        if validity == Some(self) {
            out.push(VALIDITY);
        } else if Self::stored_bytes(ones, self.rows) > self.rows.div_ceil(8) {
            out.push(WORDS);
            self.encode_words(out);
        } else if 2 * ones <= self.rows {
            out.push(LIST_OF_ONES);
            self.encode_list(out);
        } else {
            out.push(LIST_OF_ZEROS);
            self.inverted().encode_list(out);
        }
    }

    pub fn encode_words(&self, out: &mut Vec<u8>) {
        out.extend(self.words.iter().flat_map(|word| word.to_le_bytes()).take(self.rows.div_ceil(8)));
    }

    fn encode_list(&self, out: &mut Vec<u8>) {
        for frame in self.words.chunks(FRAME_WORDS) {
            put_varint(frame.iter().map(|word| u64::from(word.count_ones())).sum(), out);
            for (number, &word) in frame.iter().enumerate() {
                out.extend(set_bits(word).map(|bit| (64 * number + bit) as u8));
            }
        }
    }

    /// Takes a bitmap off the front of `input`. `None` if it is ill-formed.
    pub fn decode(input: &mut &[u8], rows: usize, validity: Option<&Bitmap>) -> Option<Self> {
        match take_bytes(input, 1)?[0] {
            WORDS => Some(Self::of_bytes(take_bytes(input, rows.div_ceil(8))?, rows)),
            LIST_OF_ONES => Self::decode_list(input, rows),
            LIST_OF_ZEROS => Some(Self::decode_list(input, rows)?.inverted()),
            VALIDITY => validity.filter(|validity| validity.rows == rows).cloned(),
            _ => None,
        }
    }

    pub fn of_bytes(bytes: &[u8], rows: usize) -> Self {
        let (whole, rest) = bytes.as_chunks::<8>();
        let mut words = Vec::with_capacity(whole.len() + 1);
        words.extend(whole.iter().map(|word| u64::from_le_bytes(*word)));
        words.push(rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)));
        Self::new(words, rows)
    }

    fn decode_list(input: &mut &[u8], rows: usize) -> Option<Self> {
        let mut words = vec![0u64; rows.div_ceil(64).next_multiple_of(FRAME_WORDS)];
        for frame in words.as_chunks_mut::<FRAME_WORDS>().0 {
            let count = take_varint(input)? as usize;
            *frame = frame_of(take_bytes(input, count)?);
        }
        Some(Self::new(words, rows))
    }
}

/// The words in which just these bits are set.
#[inline(always)]
fn frame_of(bits: &[u8]) -> [u64; FRAME_WORDS] {
    #[cfg(target_feature = "avx2")]
    // SAFETY: AVX2 is enabled, and a register is four words. They stay in it, where a write to each would wait for the last.
    unsafe {
        use std::arch::x86_64::*;
        let with_bit = |words, &bit: &u8| {
            let shifts = _mm256_sub_epi64(_mm256_set1_epi64x(bit.into()), _mm256_setr_epi64x(0, 64, 128, 192));
            _mm256_or_si256(words, _mm256_sllv_epi64(_mm256_set1_epi64x(1), shifts))
        };
        std::mem::transmute::<__m256i, [u64; FRAME_WORDS]>(bits.iter().fold(_mm256_setzero_si256(), with_bit))
    }
    #[cfg(not(target_feature = "avx2"))]
    {
        let mut words = [0; FRAME_WORDS];
        bits.iter().for_each(|&bit| words[usize::from(bit / 64)] |= 1 << (bit % 64));
        words
    }
}

/// Takes bits off the front of a bitmap.
pub(super) struct BitReader<'a> {
    words: &'a [u64],
    place: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bitmap: &'a Bitmap) -> Self {
        Self { words: &bitmap.words, place: 0 }
    }

    /// The next 64 bits, of which it passes as many as `mask` has set.
    #[inline(always)]
    pub fn take_for(&mut self, mask: u64) -> u64 {
        let word = |number: usize| u128::from(self.words.get(number).copied().unwrap_or(0));
        let bits = (word(self.place / 64 + 1) << 64 | word(self.place / 64)) >> (self.place % 64);
        self.place += mask.count_ones() as usize;
        bits as u64
    }
}

/// Puts the low bits, in order, where `mask` has its set bits.
#[inline(always)]
pub(super) fn deposit(bits: u64, mask: u64) -> u64 {
    #[cfg(target_feature = "bmi2")]
    // SAFETY: BMI2 is enabled.
    unsafe {
        std::arch::x86_64::_pdep_u64(bits, mask)
    }
    #[cfg(not(target_feature = "bmi2"))]
    set_bits(mask).enumerate().fold(0, |word, (from, to)| word | (bits >> from & 1) << to)
}

/// Moves the bits where `mask` has its set bits, in order, to the low end.
#[inline(always)]
fn extract(bits: u64, mask: u64) -> u64 {
    #[cfg(target_feature = "bmi2")]
    // SAFETY: BMI2 is enabled.
    unsafe {
        std::arch::x86_64::_pext_u64(bits, mask)
    }
    #[cfg(not(target_feature = "bmi2"))]
    set_bits(mask).enumerate().fold(0, |word, (to, from)| word | (bits >> from & 1) << to)
}

pub(super) fn set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize);
        word &= word.wrapping_sub(1);
        bit
    })
}
