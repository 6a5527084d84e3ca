//! The formats of run-time filters, which sites send to each other.

use arrow::util::bit_iterator::BitIndexIterator;
use model::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write};

use super::{KeyFilter, Members};
use crate::mask::mask_of;

model::formats! {
    struct KeyFilter {
        0 => hashed: bool,
        1 => is_of_dates: bool,
        2 => max_words: usize,
        3 => min: i64,
        4 => max: i64,
        5 => members: Members,
        6 => listed: Option<Vec<i64>>,
        #[advisory(V2)] 7 => spares_motion: bool,
        #[advisory(V2)] 42 => listed_hashes: Option<Vec<i64>>,
    }

    custom Members {}

    enum SentMembers {
        0 => None,
        1 => Bitmap { 0 => first_word: i64, 1 => words: SparseWords },
        2 => Bloom(0 => words: SparseWords),
        3 => Any,
    }

    struct SparseWords { 0 => length: usize, 1 => used: Vec<u8>, 2 => values: Vec<u8> }
}

enum SentMembers {
    None,
    Bitmap { first_word: i64, words: SparseWords },
    Bloom(SparseWords),
    Any,
}

impl Format for Members {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        let sent = match self {
            Members::None => SentMembers::None,
            Members::Bitmap { first_word, words } => {
                SentMembers::Bitmap { first_word: *first_word, words: SparseWords::of(words) }
            }
            Members::Bloom(words) => SentMembers::Bloom(SparseWords::of(words)),
            // Sites make a complement after they have exchanged a filter, and never send it.
            Members::Any | Members::Except { .. } => SentMembers::Any,
        };
        sent.encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        Ok(match SentMembers::decode(decoder, budget)? {
            SentMembers::None => Members::None,
            SentMembers::Bitmap { first_word, words } => Members::Bitmap { first_word, words: words.expand(budget)? },
            SentMembers::Bloom(words) => Members::Bloom(words.expand(budget)?),
            SentMembers::Any => Members::Any,
        })
    }

    fn sample(sampler: &mut Sampler) -> Self {
        Members::Bloom(vec![0, u64::sample(sampler)])
    }
}

/// How a filter's words travel: a bit for each, and then those that are not zero.
///
/// A site sizes its filter for the keys of all the sites, so the more of them there are, the emptier is each one's.
struct SparseWords {
    length: usize,
    used: Vec<u8>,
    values: Vec<u8>,
}

impl SparseWords {
    fn of(words: &[u64]) -> SparseWords {
        let used = mask_of(words, |word| word != 0);
        let values: Vec<[u8; 8]> = used.set_indices().map(|place| words[place].to_le_bytes()).collect();
        SparseWords { length: words.len(), used: used.values().to_vec(), values: values.into_flattened() }
    }

    /// Each word was sent as a bit at least, so the result is at most 64 times as large as the input.
    fn expand(self, budget: &mut Budget) -> Result<Vec<u64>, DecodeError> {
        if self.length.div_ceil(8) > self.used.len() {
            return Err(DecodeError::message("a key filter is cut short"));
        }
        budget.make_room(self.length * size_of::<u64>())?;
        let mut words = vec![0; self.length];
        for (place, value) in BitIndexIterator::new(&self.used, 0, self.length).zip(self.values.as_chunks().0) {
            words[place] = u64::from_le_bytes(*value);
        }
        Ok(words)
    }
}
