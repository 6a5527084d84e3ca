//! Compresses long text by a vocabulary of 4,096 tokens of up to 16 bytes, each stored as 12 bits.
//!
//! It is FSST's idea with a larger table, which has room for a language's common words and a document's keys. That
//! compresses about as well as zstd, and still decodes by one copy for each code, from any frame. The vocabulary is
//! learned by byte-pair encoding: each token but the 256 bytes is two earlier ones joined, so it is stored as that pair.
//!
//! Codes are packed in groups of four, and the last group of a frame is filled with [`PADDING`].

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashbrown::HashMap;

pub(super) const TOKENS: usize = 4096;
/// A code that stands for no bytes.
const PADDING: u16 = TOKENS as u16 - 1;
pub(super) const TOKEN_BYTES: usize = 16;
/// How much of a block a vocabulary is learned from.
pub(super) const TRAINING_BYTES: usize = 256 << 10;
const TRAINING_ROUNDS: usize = 8;
/// A pair that is rarer than this in the sample is likely to be there by chance.
const MIN_PAIR_COUNT: u32 = 3;
/// A token of up to this many bytes fits in one word with its length.
const SHORT_BYTES: usize = 7;
const SLOT_BITS: u32 = 16;
const BUCKET_BITS: u32 = 13;
/// The most that four codes stand for.
const GROUP_BYTES: usize = 4 * TOKEN_BYTES;

/// The two halves of each token from 256 on.
pub(crate) struct Vocabulary {
    pairs: Vec<[u16; 2]>,
}

impl Vocabulary {
    /// Each round counts the neighbouring tokens of the sample, and joins the commonest pairs.
    pub fn train(text: &[u8]) -> Vocabulary {
        let step = text.len().div_ceil(TRAINING_BYTES).max(1);
        let mut sample: Vec<u16> = text.chunks(1024).step_by(step).flatten().map(|&byte| byte.into()).collect();
        let mut lengths = vec![1; 256];
        let mut pairs = Vec::new();
        let mut counts = HashMap::<[u16; 2], u32>::new();
        for round in 0..TRAINING_ROUNDS {
            counts.clear();
            sample.windows(2).for_each(|pair| *counts.entry([pair[0], pair[1]]).or_default() += 1);
            let length = |[left, right]: [u16; 2]| lengths[usize::from(left)] + lengths[usize::from(right)];
            let is_candidate =
                |&(pair, count): &([u16; 2], u32)| count >= MIN_PAIR_COUNT && length(pair) <= TOKEN_BYTES;
            let mut candidates: Vec<_> =
                counts.iter().map(|(&pair, &count)| (pair, count)).filter(is_candidate).collect();
            candidates.sort_unstable_by_key(|&(pair, count)| (std::cmp::Reverse(count), pair));
            candidates.truncate((usize::from(PADDING) - lengths.len()) / (TRAINING_ROUNDS - round));
            // A candidate becomes a token only once it is used, since its neighbours may take all of its occurrences.
            let mut chosen: HashMap<[u16; 2], u16> = candidates.iter().map(|&(pair, _)| (pair, 0)).collect();
            let mut kept = 0;
            let mut next = 0;
            while next < sample.len() {
                let pair = sample[next..].first_chunk().copied();
                sample[kept] = match pair.and_then(|pair| Some((pair, chosen.get_mut(&pair)?))) {
                    Some((pair, token)) => {
                        if *token == 0 {
                            *token = lengths.len() as u16;
                            lengths.push(lengths[usize::from(pair[0])] + lengths[usize::from(pair[1])]);
                            pairs.push(pair);
                        }
                        next += 1;
                        *token
                    }
                    None => sample[next],
                };
                kept += 1;
                next += 1;
            }
            sample.truncate(kept);
        }
        Vocabulary { pairs }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.pairs.as_flattened().iter().flat_map(|token| token.to_le_bytes()).collect()
    }
}

/// Each token's bytes, padded with zeros.
pub(crate) struct TokenDecoder {
    bytes: Box<[u128; TOKENS]>,
    /// Zero for a code that has no token.
    lengths: Box<[u8; TOKENS]>,
    id: u64,
}

#[inline(always)]
pub(super) fn codes_of(group: &[u8; 6]) -> [usize; 4] {
    let [a, b, c, d, e, f] = *group;
    let (low, high) = (u32::from_le_bytes([a, b, c, d]) as usize, u32::from_le_bytes([c, d, e, f]) as usize);
    [low % TOKENS, (low >> 12) % TOKENS, (high >> 8) % TOKENS, high >> 20]
}

impl TokenDecoder {
    pub const HELD_BYTES: usize = TOKENS * (TOKEN_BYTES + 1);

    /// Takes what [`Vocabulary::to_bytes`] made. `None` if that is ill-formed.
    pub fn new(vocabulary: &[u8]) -> Option<TokenDecoder> {
        let (pairs, []) = vocabulary.as_chunks::<4>() else { return None };
        if 256 + pairs.len() > PADDING.into() {
            return None;
        }
        let mut bytes: Vec<u128> = Vec::with_capacity(TOKENS);
        bytes.extend(0..256);
        let mut lengths = vec![1u8; 256];
        for &[a, b, c, d] in pairs {
            let left = u16::from_le_bytes([a, b]);
            let right = u16::from_le_bytes([c, d]);
            let left_length = *lengths.get(usize::from(left))?;
            let length = left_length + lengths.get(usize::from(right))?;
            if usize::from(length) > TOKEN_BYTES {
                return None;
            }
            bytes.push(bytes[usize::from(left)] | bytes[usize::from(right)] << (8 * left_length));
            lengths.push(length);
        }
        bytes.resize(TOKENS, 0);
        lengths.resize(TOKENS, 0);
        static MADE: AtomicU64 = AtomicU64::new(0);
        Some(TokenDecoder {
            bytes: bytes.try_into().ok()?,
            lengths: lengths.try_into().ok()?,
            id: MADE.fetch_add(1, Relaxed),
        })
    }

    /// No other decoder of this process has it.
    pub(super) fn id(&self) -> u64 {
        self.id
    }

    /// The bytes of each code, and how many of them count.
    pub(super) fn tokens(&self) -> impl Iterator<Item = ([u8; TOKEN_BYTES], usize)> {
        self.bytes.iter().zip(self.lengths.iter()).map(|(bytes, &length)| (bytes.to_le_bytes(), length.into()))
    }

    /// Appends exactly `length` bytes, or fails. Frames that lie end to end may be passed as one.
    pub fn decompress(&self, codes: &[u8], length: usize, out: &mut Vec<u8>) -> Option<()> {
        out.reserve(length + GROUP_BYTES);
        let target = out.spare_capacity_mut().as_mut_ptr();
        let mut written = 0;
        let (bytes, lengths) = (&*self.bytes, &*self.lengths);
        let (groups, []) = codes.as_chunks() else { return None };
        for group in groups {
            if written > length {
                return None;
            }
            for code in codes_of(group) {
                // SAFETY: the group began within `length`, and the capacity has room for four whole tokens after that.
                unsafe {
                    target.add(written).cast::<[u8; TOKEN_BYTES]>().write(*std::ptr::from_ref(&bytes[code]).cast())
                };
                written += usize::from(lengths[code]);
            }
        }
        // SAFETY: no token is longer than the 16 bytes that were written for it, so there are no gaps.
        (written == length).then(|| unsafe { out.set_len(out.len() + length) })
    }
}

/// Finds the longest token at a place in a text.
///
/// Each short prefix is looked up without a branch, since a search that stops early is mispredicted for every token.
pub(crate) struct TokenEncoder {
    /// The code of a short token, by the hash of its key. Of two that collide, the later is never used.
    slots: Box<[u16; 1 << SLOT_BITS]>,
    /// Each short token's key, by its code.
    keys: Box<[u64; TOKENS]>,
    /// The other tokens, by the hash of their first eight bytes, and within that the longest first.
    long: Vec<LongToken>,
    /// Where each hash's tokens begin in `long`.
    buckets: Vec<u16>,
}

#[derive(Clone, Copy)]
struct LongToken {
    bytes: u128,
    code: u16,
    length: u8,
}

/// The first so many bytes, with their number in the top byte.
fn key_of(bytes: u128, length: usize) -> u64 {
    bytes as u64 & ((1 << (8 * length)) - 1) | (length as u64) << 56
}

fn hash(word: u64, bits: u32) -> usize {
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize
}

fn bucket_of(bytes: u128) -> usize {
    hash(bytes as u64, BUCKET_BITS)
}

impl TokenEncoder {
    pub const HELD_BYTES: usize = TOKENS * (8 + size_of::<LongToken>()) + (2 << BUCKET_BITS) + (2 << SLOT_BITS);

    pub fn new(vocabulary: &Vocabulary) -> TokenEncoder {
        let TokenDecoder { bytes, lengths, .. } =
            TokenDecoder::new(&vocabulary.to_bytes()).expect("a new vocabulary is well formed");
        let mut slots = vec![0; 1 << SLOT_BITS];
        let mut keys = vec![0; TOKENS];
        let mut long = Vec::new();
        // The commonest tokens were learned first, and are put in last.
        for (code, (&bytes, &length)) in (0..TOKENS as u16).zip(bytes.iter().zip(lengths.iter())).rev() {
            match usize::from(length) {
                ..=1 => {}
                length @ ..=SHORT_BYTES => {
                    keys[usize::from(code)] = key_of(bytes, length);
                    slots[hash(key_of(bytes, length), SLOT_BITS)] = code;
                }
                _ => long.push(LongToken { bytes, code, length }),
            }
        }
        long.sort_unstable_by_key(|token| (bucket_of(token.bytes), std::cmp::Reverse(token.length), token.code));
        let buckets = (0..=1 << BUCKET_BITS)
            .map(|bucket| long.partition_point(|token| bucket_of(token.bytes) < bucket) as u16)
            .collect();
        let slots = slots.try_into().expect("it has a place for each hash");
        TokenEncoder { slots, keys: keys.try_into().expect("it has a place for each code"), long, buckets }
    }

    /// Only the first `left` bytes of `next` count, and one at least.
    #[inline(always)]
    fn longest(&self, next: u128, left: usize) -> (u16, usize) {
        let mut best = u32::from(next as u8) | 1 << 16;
        for length in 2..=SHORT_BYTES {
            let key = key_of(next, length);
            let code = self.slots[hash(key, SLOT_BITS)];
            let is_match = (self.keys[usize::from(code) % TOKENS] == key) & (length <= left);
            best = std::hint::select_unpredictable(is_match, u32::from(code) | (length as u32) << 16, best);
        }
        let bucket = bucket_of(next);
        for token in &self.long[self.buckets[bucket].into()..self.buckets[bucket + 1].into()] {
            let common = ((token.bytes ^ next).trailing_zeros() / 8) as usize;
            if common.min(left) >= token.length.into() {
                return (token.code, token.length.into());
            }
        }
        (best as u16, (best >> 16) as usize)
    }

    /// Takes a token off a text that has room for the longest.
    #[inline(always)]
    fn take_code(&self, text: &mut &[u8]) -> u64 {
        let next = *text.first_chunk().expect("the caller has checked");
        let (code, length) = self.longest(u128::from_le_bytes(next), TOKEN_BYTES);
        *text = &text[length..];
        code.into()
    }

    /// Compresses two texts in step, because each token must wait for the length of the one before it.
    pub fn compress_pair(&self, mut texts: [&[u8]; 2], outs: [&mut Vec<u8>; 2]) {
        while texts[0].len().min(texts[1].len()) >= GROUP_BYTES {
            let mut words = [0; 2];
            for shift in [0, 12, 24, 36] {
                words[0] |= self.take_code(&mut texts[0]) << shift;
                words[1] |= self.take_code(&mut texts[1]) << shift;
            }
            outs[0].extend_from_slice(&words[0].to_le_bytes()[..6]);
            outs[1].extend_from_slice(&words[1].to_le_bytes()[..6]);
        }
        texts.into_iter().zip(outs).for_each(|(text, out)| self.compress(text, out));
    }

    pub fn compress(&self, mut text: &[u8], out: &mut Vec<u8>) {
        while !text.is_empty() {
            let mut word = 0;
            for shift in [0, 12, 24, 36] {
                let padded = || std::array::from_fn(|at| text.get(at).copied().unwrap_or(0));
                let next = text.first_chunk().copied().unwrap_or_else(padded);
                let (code, length) =
                    if text.is_empty() { (PADDING, 0) } else { self.longest(u128::from_le_bytes(next), text.len()) };
                word |= u64::from(code) << shift;
                text = &text[length..];
            }
            out.extend_from_slice(&word.to_le_bytes()[..6]);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        /// The zero byte is in the alphabet, since tokens and the ends of texts are padded with it.
        #[test]
        fn any_text_comes_back_whatever_the_vocabulary_was_learned_from(
            sample in prop::collection::vec(0..3u8, 0..3000),
            frames in prop::collection::vec(prop::collection::vec(0..4u8, 0..80), 0..20),
        ) {
            let vocabulary = Vocabulary::train(&sample);
            let encoder = TokenEncoder::new(&vocabulary);
            let mut codes = Vec::new();
            frames.iter().for_each(|frame| encoder.compress(frame, &mut codes));
            let text = frames.concat();
            let halves: [&[u8]; 2] = text.split_at(text.len() / 3).into();
            let [mut first, mut second, mut one_by_one] = Default::default();
            encoder.compress_pair(halves, [&mut first, &mut second]);
            halves.iter().for_each(|half| encoder.compress(half, &mut one_by_one));
            assert_eq!([first, second].concat(), one_by_one);
            let decoder = TokenDecoder::new(&vocabulary.to_bytes()).unwrap();
            let mut decoded = Vec::new();
            decoder.decompress(&codes, text.len(), &mut decoded).unwrap();
            assert_eq!(decoded, text);
            assert!(decoder.decompress(&codes, text.len() + 1, &mut Vec::new()).is_none());
            assert!(text.is_empty() || decoder.decompress(&codes, text.len() / 2, &mut Vec::new()).is_none());
        }
    }

    #[test]
    fn a_token_that_is_too_long_or_made_of_a_later_one_is_refused() {
        let is_accepted =
            |pairs: &[[u16; 2]]| TokenDecoder::new(&Vocabulary { pairs: pairs.to_vec() }.to_bytes()).is_some();
        let doubling = [[0, 0], [256, 256], [257, 257], [258, 258], [259, 0]];
        assert!(is_accepted(&doubling[..4]));
        assert!(!is_accepted(&doubling));
        assert!(!is_accepted(&[[0, 256]]));
    }
}
