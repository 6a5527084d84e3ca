//! Looks for a substring in compressed text.
//!
//! This is the shift-or algorithm, with a step for each [token](super::tokens) or FSST symbol instead of each byte. A state has a bit for
//! each prefix of the needle, from the top bit down, which is clear if the text so far ends with that prefix. A byte moves
//! the bits down by one and sets those that it contradicts. A token does so for all its bytes at once, by one shift and one
//! mask. The clear bit of the whole needle goes on moving down, and is still there at the end of the token.
//!
//! That says only which frames have the needle. Those are decoded to find the rows, as are all frames of other codecs.

use memchr::memmem::Finder;

use super::symbols::{ESCAPE, SymbolTable};
use super::tokens::{TOKEN_BYTES, TOKENS, TokenDecoder, codes_of};

/// A step's low bits hold its token's length, since a shift ignores all the others.
const LENGTH_BITS: usize = 6;
/// So much of the needle is followed in the codes. Its last bit must outlast two tokens.
const MAX_PREFIX: usize = 64 - LENGTH_BITS - 2 * TOKEN_BYTES;

/// One worker's search for one needle.
pub(crate) struct Search {
    finder: Finder<'static>,
    /// For each byte, the bits of the prefixes that do not end with it.
    by_byte: Box<[u64; 256]>,
    /// The bits of which one is clear in a state that follows the needle.
    found: u64,
    /// For each code of the table that it was last prepared for.
    steps: Box<[u64; TOKENS]>,
    /// That table's id, if it was a vocabulary. FSST's few steps are made anew for each block.
    vocabulary: Option<u64>,
}

impl Search {
    pub const HELD_BYTES: usize = 8 * (TOKENS + 256);

    /// The needle must not be empty.
    pub fn new(needle: &[u8]) -> Self {
        let prefix = &needle[..needle.len().min(MAX_PREFIX)];
        let mut by_byte = Box::new([!(u64::MAX >> prefix.len()); 256]);
        prefix.iter().enumerate().for_each(|(place, &byte)| by_byte[usize::from(byte)] &= !(1 << (63 - place)));
        let found = u64::MAX >> (prefix.len() - 1) & u64::MAX << LENGTH_BITS;
        let steps = vec![0; TOKENS].try_into().expect("there is a step for each code");
        Self { finder: Finder::new(needle).into_owned(), by_byte, found, steps, vocabulary: None }
    }

    pub(super) fn finder(&self) -> &Finder<'static> {
        &self.finder
    }

    fn step(&self, bytes: &[u8]) -> u64 {
        bytes.iter().fold(0, |state, &byte| state >> 1 | self.by_byte[usize::from(byte)]) | bytes.len() as u64
    }

    pub(super) fn prepare_for_tokens(&mut self, tokens: &TokenDecoder) {
        if self.vocabulary.replace(tokens.id()) != Some(tokens.id()) {
            tokens
                .tokens()
                .enumerate()
                .for_each(|(code, (bytes, length))| self.steps[code] = self.step(&bytes[..length]));
        }
    }

    /// The steps of the bytes that follow an escape come after those of the codes. The escape's own does nothing.
    pub(super) fn prepare_for_symbols(&mut self, symbols: &SymbolTable) {
        self.vocabulary = None;
        symbols
            .symbols()
            .enumerate()
            .for_each(|(code, (bytes, length))| self.steps[code] = self.step(&bytes[..length]));
        self.steps[usize::from(ESCAPE)] = 0;
        (0..=u8::MAX).for_each(|byte| self.steps[256 + usize::from(byte)] = self.step(&[byte]));
    }

    /// False only if the text of a frame lacks the needle.
    #[inline]
    pub(super) fn may_be_in_tokens(&self, frame: &[u8]) -> bool {
        let mut state = State::default();
        for group in frame.as_chunks().0 {
            let [a, b, c, d] = codes_of(group);
            state.take(self.steps[a], self.steps[b]);
            state.take(self.steps[c], self.steps[d]);
        }
        !state.always_set & self.found != 0
    }

    /// The same for FSST. UTF-8 never has the escape's byte, so that byte is always an escape.
    #[inline]
    pub(super) fn may_be_in_symbols(&self, frame: &[u8]) -> bool {
        let mut state = State::default();
        let step = |before: u8, code: u8| self.steps[(usize::from(before) + 1) & 256 | usize::from(code)];
        let (pairs, rest) = frame.as_chunks();
        let mut before = 0;
        for &[a, b] in pairs {
            state.take(step(before, a), step(a, b));
            before = b;
        }
        rest.iter().for_each(|&last| state.take(step(before, last), 0));
        !state.always_set & self.found != 0
    }
}

struct State {
    bits: u64,
    always_set: u64,
}

impl Default for State {
    fn default() -> Self {
        Self { bits: u64::MAX, always_set: u64::MAX }
    }
}

impl State {
    /// Two steps are joined first, which halves the chain of instructions that wait for each other.
    #[inline(always)]
    fn take(&mut self, first: u64, second: u64) {
        let joined = first.wrapping_shr(second as u32) | second;
        self.bits = self.bits.wrapping_shr(first.wrapping_add(second) as u32) | joined;
        self.always_set &= self.bits;
    }
}
