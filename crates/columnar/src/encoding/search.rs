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
    pub(super) finder: Finder<'static>,
    /// For the last vocabulary that it met, by that one's id.
    steps: Option<(u64, Steps)>,
}

pub(super) struct Steps {
    by_token: Box<[u64; TOKENS]>,
    /// The bits of which one is clear in a state that follows the needle.
    found: u64,
}

impl Search {
    pub const HELD_BYTES: usize = 8 * TOKENS;

    /// The needle must not be empty.
    pub fn new(needle: &[u8]) -> Self {
        Self { finder: Finder::new(needle).into_owned(), steps: None }
    }

    pub(super) fn prepare(&mut self, tokens: Option<&TokenDecoder>) -> (&Finder<'static>, Option<&Steps>) {
        let Some(tokens) = tokens else { return (&self.finder, None) };
        self.steps.take_if(|(id, _)| *id != tokens.id());
        let (_, steps) = self.steps.get_or_insert_with(|| (tokens.id(), Steps::new(self.finder.needle(), tokens)));
        (&self.finder, Some(steps))
    }
}

impl Steps {
    fn new(needle: &[u8], tokens: &TokenDecoder) -> Self {
        let prefix = &needle[..needle.len().min(MAX_PREFIX)];
        let mut by_byte = [!(u64::MAX >> prefix.len()); 256];
        prefix.iter().enumerate().for_each(|(place, &byte)| by_byte[usize::from(byte)] &= !(1 << (63 - place)));
        let step = |(bytes, length): ([u8; TOKEN_BYTES], usize)| {
            bytes[..length].iter().fold(0, |state, &byte| state >> 1 | by_byte[usize::from(byte)]) | length as u64
        };
        let by_token: Box<[u64]> = tokens.tokens().map(step).collect();
        let found = u64::MAX >> (prefix.len() - 1) & u64::MAX << LENGTH_BITS;
        Self { by_token: by_token.try_into().expect("there is a step for each code"), found }
    }

    /// False only if the text of a frame lacks the needle.
    #[inline]
    pub fn may_be_in(&self, frame: &[u8]) -> bool {
        let mut state = u64::MAX;
        let mut always_set = u64::MAX;
        for group in frame.as_chunks().0 {
            // Two steps are joined first, which halves the chain of instructions that wait for each other.
            for pair in codes_of(group).as_chunks::<2>().0 {
                let (first, second) = (self.by_token[pair[0]], self.by_token[pair[1]]);
                let joined = first.wrapping_shr(second as u32) | second;
                state = state.wrapping_shr(first.wrapping_add(second) as u32) | joined;
                always_set &= state;
            }
        }
        !always_set & self.found != 0
    }
}
