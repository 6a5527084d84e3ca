//! Strings: as codes into a [dictionary](super::dictionary) while they repeat enough, and otherwise spelled out in
//! compressed [frames](super::frames).
//!
//! The codec of the frames is chosen by trying each on a sample. FSST and [`tokens`] decode several times as fast as
//! zstd and have tiny frames, so zstd is used only for long strings that it makes much smaller.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::NullBuffer;
use arrow::datatypes::{BinaryType, Utf8Type};
use model::Layout;
use model::dictionary::DictionaryValues;
use model::strings::from_parts;

use super::dictionary::{DictionaryBuilder, DictionaryLimits, DictionaryPages, Refusal};
use super::frames::{self, Codec, Zstd};
use super::integers::{self, Forms, Rows};
use super::symbols::SymbolTable;
use super::tokens::{self, TokenEncoder, Vocabulary};
use super::{EncodedBlock, Encodings};
use crate::strings::Strings;

/// The first byte of a block of codes. The other kinds are in [`frames`].
pub(super) const CODES: u8 = 0;

/// Fewer bytes than this do not pay for a table of symbols.
const MIN_TRAINING_BYTES: usize = 4 << 10;
const COMPRESSOR_BYTES: usize = 192 << 10;
/// The codec is chosen again after this many blocks, in case the column has changed.
const BLOCKS_PER_TRIAL: u32 = 16;
const TRIAL_BYTES: usize = 32 << 10;
/// Strings that are shorter than this on average use only FSST.
const MIN_LONG_LENGTH: usize = 24;
const MIN_TOKEN_TRAINING_BYTES: usize = 40 << 10;
/// A smaller dictionary is not worth learning a vocabulary from.
const MIN_TOKEN_DICTIONARY_BYTES: usize = 256 << 10;
/// A codec is chosen if the output of those that were tried before it is more than this many times as large.
const TOKENS_ADVANTAGE: f64 = 1.05;
const ZSTD_ADVANTAGE: f64 = 1.5;

/// What the columns of one file share while it is written.
pub(crate) struct EncodingContext {
    pub encodings: Encodings,
    /// How much more the dictionaries and the encoders of tokens may take, all together.
    pub dictionary_room: usize,
    /// About how many blocks like the current one would fill the file.
    pub blocks_per_file: usize,
    pub zstd: Zstd,
}

/// What one column's blocks share while a file is written.
pub(crate) struct TextEncoder {
    budget: usize,
    layout: Layout,
    /// `None` from the first block that no dictionary suits. Earlier blocks keep their codes.
    dictionary: Option<DictionaryBuilder>,
    /// How many entries it had before the last block.
    old_entries: usize,
    /// The column's last dictionary, if it is small enough for the footer.
    small_dictionary: Option<DictionaryValues>,
    /// A dictionary that ended before the latest block, and that the writer has yet to store.
    pub finished: Option<DictionaryPages>,
    symbols: Option<SymbolTable>,
    compressor: Option<fsst::Compressor>,
    tokens: Option<Tokens>,
    has_learned_tokens: bool,
    /// Whether a vocabulary has been learned from a dictionary, which is done once at most.
    has_learned_from_dictionary: bool,
    /// The total length of the strings that have been spelled out.
    spelled_bytes: usize,
    choice: Choice,
    blocks_until_trial: u32,
}

struct Tokens {
    vocabulary: Vocabulary,
    encoder: TokenEncoder,
    is_used: bool,
}

impl Tokens {
    fn train(text: &[u8]) -> Tokens {
        let vocabulary = Vocabulary::train(text);
        Tokens { encoder: TokenEncoder::new(&vocabulary), vocabulary, is_used: false }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Choice {
    Plain,
    Fsst,
    Tokens,
    Zstd,
}

impl TextEncoder {
    /// It keeps about `budget` bytes between blocks, besides its share of [`EncodingContext::dictionary_room`].
    pub fn new(budget: usize, layout: Layout, encodings: Encodings) -> Self {
        Self {
            budget,
            layout,
            dictionary: (layout == Layout::Text || layout == Layout::Bytes && encodings.paged_dictionaries)
                .then(DictionaryBuilder::default),
            old_entries: 0,
            small_dictionary: None,
            finished: None,
            symbols: None,
            compressor: None,
            tokens: None,
            has_learned_tokens: false,
            has_learned_from_dictionary: false,
            spelled_bytes: 0,
            choice: Choice::Plain,
            blocks_until_trial: 0,
        }
    }

    pub fn held_bytes(&self) -> usize {
        let small_dictionary =
            self.small_dictionary.as_ref().map_or(0, |values| values.array().get_array_memory_size());
        self.dictionary_bytes() + small_dictionary + self.compressor.as_ref().map_or(0, |_| COMPRESSOR_BYTES)
    }

    /// What it has taken of [`EncodingContext::dictionary_room`].
    pub fn dictionary_bytes(&self) -> usize {
        self.dictionary.as_ref().map_or(0, DictionaryBuilder::held_bytes)
            + self.tokens.as_ref().map_or(0, |_| TokenEncoder::HELD_BYTES)
    }

    /// The values that the last block added to the dictionary, if it was stored as codes.
    pub fn new_entries(&self) -> Option<Strings<'_>> {
        self.dictionary.as_ref().map(|dictionary| dictionary.entries_from(self.old_entries))
    }

    /// The column's vocabulary as it is stored, if a block has needed it.
    pub fn vocabulary(&self) -> Option<Vec<u8>> {
        self.tokens.as_ref().map(|tokens| tokens.vocabulary.to_bytes())
    }

    /// Has later blocks be spelled out.
    pub fn close_dictionary(&mut self, context: &mut EncodingContext) {
        let Some(dictionary) = self.dictionary.take().filter(|dictionary| !dictionary.is_empty()) else { return };
        let is_paged = context.encodings.paged_dictionaries
            && (context.encodings.is_forced || self.layout == Layout::Bytes || !dictionary.fits(self.footer_limits()));
        if is_paged {
            self.store(dictionary, context);
        } else {
            self.small_dictionary = Some(dictionary.into_values());
        }
    }

    /// Makes pages of a dictionary. Every scan reads them all, so they get tokens unless zstd makes them much smaller.
    fn store(&mut self, dictionary: DictionaryBuilder, context: &mut EncodingContext) {
        let Encodings { token_text, zstd_text, is_forced, .. } = context.encodings;
        let all = dictionary.entries_from(0).all();
        let mut has_tokens = token_text && self.layout == Layout::Text;
        if has_tokens && is_forced {
            has_tokens = all.len() % 2 == 1;
            self.tokens = self.tokens.take().or_else(|| has_tokens.then(|| Tokens::train(all)));
        } else if has_tokens {
            let (rest, sample) = split_off_sample(all);
            // The encoder takes the room that the dictionary leaves.
            let has_room = context.dictionary_room + dictionary.held_bytes() >= 2 * TokenEncoder::HELD_BYTES;
            let may_learn = all.len() >= MIN_TOKEN_DICTIONARY_BYTES && has_room && !self.has_learned_from_dictionary;
            if self.tokens.is_none() && may_learn {
                self.tokens = Some(Tokens::train(rest));
                self.has_learned_from_dictionary = true;
            }
            has_tokens = self.tokens.as_ref().is_some_and(|tokens| {
                let by_zstd = || Codec::Zstd(&mut context.zstd).compressed_bytes(sample) as f64 * ZSTD_ADVANTAGE;
                let max_bytes = zstd_text.then(by_zstd).unwrap_or(f64::MAX).min(sample.len() as f64);
                Codec::Tokens(&tokens.encoder).compressed_bytes(sample) as f64 <= max_bytes
            });
        }
        let tokens = self.tokens.as_mut().filter(|_| has_tokens).map(|tokens| {
            tokens.is_used = true;
            &tokens.encoder
        });
        self.finished = Some(dictionary.into_pages(tokens, context));
        self.tokens.take_if(|tokens| !tokens.is_used);
    }

    /// Returns what belongs in the footer. The dictionary must have been closed.
    pub fn finish(self) -> (Option<DictionaryValues>, Option<SymbolTable>) {
        assert!(self.dictionary.is_none() && self.finished.is_none(), "a dictionary was not stored");
        (self.small_dictionary, self.symbols)
    }

    pub(super) fn encode(&mut self, array: &dyn Array, context: &mut EncodingContext, forms: Forms, out: &mut Vec<u8>) {
        if let Some(mut codes) = self.codes(array, context) {
            array.nulls().inspect(|nulls| super::fill_nulls(&mut codes, nulls));
            out.push(CODES);
            return integers::encode(&codes, forms, out);
        }
        let strings = Strings::of(array);
        let plain_bytes = strings.all().len();
        let values = array.len() - array.null_count();
        let is_untrained = self.choice == Choice::Plain && self.symbols.is_none();
        let is_ripe = plain_bytes >= MIN_LONG_LENGTH * values && self.may_learn_tokens(plain_bytes, context);
        if self.blocks_until_trial == 0 || is_untrained || is_ripe || context.encodings.is_forced {
            self.choice = self.choose_codec(strings, values, context);
            self.tokens.take_if(|tokens| !tokens.is_used && self.choice != Choice::Tokens);
            self.blocks_until_trial = BLOCKS_PER_TRIAL;
        }
        self.blocks_until_trial -= 1;
        self.spelled_bytes += plain_bytes;
        let start = out.len();
        let is_framed = context.encodings.sized_frames;
        let codec = match self.choice {
            Choice::Zstd if plain_bytes <= frames::MAX_ZSTD_BYTES => Codec::Zstd(&mut context.zstd),
            Choice::Tokens if let Some(tokens) = &mut self.tokens => {
                tokens.is_used = true;
                Codec::Tokens(&tokens.encoder)
            }
            Choice::Plain => Codec::Plain,
            _ => self.compressor(strings).map_or(Codec::Plain, Codec::Fsst),
        };
        let is_compressed = !matches!(codec, Codec::Plain);
        frames::encode(strings, codec, is_framed, forms, out);
        if is_compressed && out.len() - start >= plain_bytes && !context.encodings.is_forced {
            out.truncate(start);
            frames::encode(strings, Codec::Plain, is_framed, forms, out);
        }
        if self.budget < COMPRESSOR_BYTES || self.choice != Choice::Fsst {
            self.compressor = None;
        }
    }

    fn footer_limits(&self) -> DictionaryLimits {
        DictionaryLimits::in_footer(self.budget / 4)
    }

    /// A code for each row, unless the block does not suit a dictionary.
    fn codes(&mut self, array: &dyn Array, context: &mut EncodingContext) -> Option<Vec<i64>> {
        let in_footer = self.footer_limits();
        let dictionary = self.dictionary.as_mut()?;
        let is_paged = context.encodings.paged_dictionaries;
        let room = dictionary.held_bytes() + context.dictionary_room;
        let values = (array.len() - array.null_count()) * context.blocks_per_file;
        let limits = if is_paged { DictionaryLimits::paged(room, values).at_least(in_footer) } else { in_footer };
        self.old_entries = dictionary.entries();
        let mut outcome = dictionary.add(array, limits);
        if is_paged && outcome == Err(Refusal::Full) && dictionary.has_paid() {
            let full = std::mem::take(dictionary);
            self.old_entries = 0;
            self.store(full, context);
            outcome = self.dictionary.as_mut()?.add(array, limits);
        }
        if outcome.is_err() {
            self.close_dictionary(context);
        }
        outcome.ok()
    }

    /// `values` is how many of the strings are not NULL.
    fn choose_codec(&mut self, strings: Strings, values: usize, context: &mut EncodingContext) -> Choice {
        let Encodings { token_text, zstd_text, is_forced, .. } = context.encodings;
        let all = strings.all();
        match all.len() % 3 {
            0 if is_forced && zstd_text => return Choice::Zstd,
            1 if is_forced && token_text => {
                self.tokens.get_or_insert_with(|| Tokens::train(all));
                return Choice::Tokens;
            }
            _ => {}
        }
        let (rest, sample) = split_off_sample(all);
        let Some(compressor) = self.compressor(strings) else { return Choice::Plain };
        let mut best = (Choice::Plain, sample.len());
        let mut offer = |choice, codec: Codec, advantage: f64| {
            let bytes = codec.compressed_bytes(sample);
            if bytes as f64 * advantage < best.1 as f64 {
                best = (choice, bytes);
            }
        };
        offer(Choice::Fsst, Codec::Fsst(compressor), 1.0);
        if all.len() >= MIN_LONG_LENGTH * values {
            if self.may_learn_tokens(all.len(), context) {
                self.tokens = Some(Tokens::train(rest));
                self.has_learned_tokens = true;
            }
            if let Some(tokens) = &self.tokens {
                offer(Choice::Tokens, Codec::Tokens(&tokens.encoder), TOKENS_ADVANTAGE);
            }
            if zstd_text {
                offer(Choice::Zstd, Codec::Zstd(&mut context.zstd), ZSTD_ADVANTAGE);
            }
        }
        best.0
    }

    /// A vocabulary is slow to learn, so it waits until the column has had several times as much text as it learns from.
    fn may_learn_tokens(&self, block_bytes: usize, context: &EncodingContext) -> bool {
        context.encodings.token_text
            && !self.has_learned_tokens
            && self.tokens.is_none()
            && block_bytes >= MIN_TOKEN_TRAINING_BYTES
            && self.spelled_bytes >= 3 * block_bytes.min(tokens::TRAINING_BYTES) / 2
            && context.dictionary_room >= TokenEncoder::HELD_BYTES
    }

    /// Learns the column's symbols from the first block that is large enough.
    fn compressor(&mut self, strings: Strings) -> Option<&fsst::Compressor> {
        if let Some(symbols) = &self.symbols {
            return Some(self.compressor.get_or_insert_with(|| symbols.compressor()));
        }
        // A sparse column may never have a larger block.
        let block_bytes = strings.all().len();
        if block_bytes < MIN_TRAINING_BYTES / 4 || self.spelled_bytes + block_bytes < MIN_TRAINING_BYTES {
            return None;
        }
        let compressor = fsst::Compressor::train(&strings.all().chunks(512).collect());
        self.symbols = Some(SymbolTable::of(&compressor));
        Some(self.compressor.insert(compressor))
    }
}

/// A vocabulary flatters the text that it was learned from, so the sample for a trial is kept apart, at the end.
fn split_off_sample(text: &[u8]) -> (&[u8], &[u8]) {
    text.split_at(text.len() - (text.len() / 4).min(TRIAL_BYTES))
}

/// Returns the strings, or their codes as a `UInt32Array`. `None` if the block is ill-formed, in spite of its checksum.
pub(super) fn decode(
    block: &EncodedBlock,
    input: &mut &[u8],
    rows: Rows,
    nulls: Option<NullBuffer>,
) -> Option<ArrayRef> {
    if let [CODES, codes @ ..] = *input {
        let codes = integers::decode::<u32>(&mut { codes }, rows)?;
        return Some(Arc::new(UInt32Array::new(codes.into(), nulls)));
    }
    let (offsets, bytes) = frames::decode(input, rows, block.tables)?;
    Some(match block.layout {
        Layout::Text => Arc::new(from_parts::<Utf8Type>(offsets, bytes, nulls)?),
        _ => Arc::new(from_parts::<BinaryType>(offsets, bytes, nulls)?),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::frames::PLAIN;
    use crate::encoding::{Dictionary, SLACK, Subset};
    use crate::zone::Zone;
    use model::bits::put_varint;

    /// Decodes a block of two rows that a faulty writer might have made, in a column with a dictionary of two values.
    fn is_accepted(kind: u8, numbers: [i64; 2], frame: &[u8]) -> bool {
        let mut bytes = vec![kind];
        integers::encode(&numbers, Forms::default(), &mut bytes);
        put_varint(frame.len() as u64, &mut bytes);
        bytes.extend(frame.iter().chain(&[0; SLACK]));
        let dictionary = DictionaryValues::new(&StringArray::from(vec!["a", "b"]));
        let zone = Zone::of_keys(&[0, 1], 0);
        let block = EncodedBlock {
            layout: Layout::Text,
            rows: 2,
            zone,
            has_tagged_bitmaps: false,
            bytes: &bytes,
            dictionary: Some(Dictionary::InFooter(&dictionary)),
            tables: Default::default(),
        };
        let is_accepted = block.decode(None).is_ok();
        assert_eq!(block.decode(Some(&Subset::listed(vec![1]))).is_ok(), is_accepted);
        is_accepted
    }

    #[test]
    fn ill_formed_text_is_refused_whatever_its_checksum() {
        assert!(is_accepted(CODES, [0, 1], &[]));
        assert!(!is_accepted(CODES, [0, 2], &[]), "a code is beyond the dictionary");
        assert!(is_accepted(PLAIN, [1, 2], "aé".as_bytes()));
        assert!(!is_accepted(PLAIN, [2, 1], "aé".as_bytes()), "a character is cut in two");
        assert!(!is_accepted(PLAIN, [1, 1], b"a\xff"), "a byte is not UTF-8");
        assert!(!is_accepted(PLAIN, [3, -1], b"ab"), "a length is negative");
    }
}
