//! Looks for a substring in compressed text.
//!
//! This is the shift-or algorithm, with a step for each [token](super::tokens) instead of each byte. A state has a bit for
//! each prefix of the needle, from the top bit down, which is clear if the text so far ends with that prefix. A byte moves
//! the bits down by one and sets those that it contradicts. A token does so for all its bytes at once, by one shift and one
//! mask. The clear bit of the whole needle goes on moving down, and is still there at the end of the token.
//!
//! That says only which frames have the needle. Those are decoded to find the rows, as are all frames of other codecs.

use memchr::memmem::Finder;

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
    /// For each code of the vocabulary that it was last prepared for.
    steps: Vec<u64>,
    /// That vocabulary's id.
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
        Self { finder: Finder::new(needle).into_owned(), by_byte, found, steps: Vec::new(), vocabulary: None }
    }

    pub(super) fn finder(&self) -> &Finder<'static> {
        &self.finder
    }

    pub(super) fn prepare(&mut self, tokens: &TokenDecoder) {
        if self.vocabulary.replace(tokens.id()) == Some(tokens.id()) {
            return;
        }
        self.steps.resize(TOKENS, 0);
        for (step, (bytes, length)) in self.steps.iter_mut().zip(tokens.tokens()) {
            let mask = bytes[..length].iter().fold(0, |mask, &byte| mask >> 1 | self.by_byte[usize::from(byte)]);
            *step = mask | length as u64;
        }
    }

    /// False only if the text of a frame of tokens lacks the needle.
    #[inline]
    pub(super) fn may_be_in(&self, frame: &[u8]) -> bool {
        let steps: &[u64; TOKENS] = self.steps.first_chunk().expect("it has been prepared");
        let mut state = u64::MAX;
        let mut always_set = u64::MAX;
        // Two steps are joined first, which halves the chain of instructions that wait for each other.
        let mut take = |first: u64, second: u64| {
            let joined = first.wrapping_shr(second as u32) | second;
            state = state.wrapping_shr(first.wrapping_add(second) as u32) | joined;
            always_set &= state;
        };
        for group in frame.as_chunks().0 {
            let [a, b, c, d] = codes_of(group);
            take(steps[a], steps[b]);
            take(steps[c], steps[d]);
        }
        !always_set & self.found != 0
    }
}
