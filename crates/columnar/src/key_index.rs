//! Decides which columns of a file are indexed for look-ups, and gathers what their indexes will hold.
//!
//! A column that has an index in the catalog always is. Another is while it looks like a key that is in no order.
//! The index is of [`fingerprints`], or before cluster version 4 of [`bloom`] filters.

use model::{Result, Type};

use crate::bloom::{self, BloomStripe};
use crate::encoding::{Encodings, PlainBlock};
use crate::file::Extent;
use crate::fingerprints::{self, FingerprintStripe};
use crate::strings::Strings;
use crate::zone::Coverage;

/// A column of fewer blocks is read too quickly to need an index.
const MIN_BLOCKS: usize = 4;
/// Zones are enough for a column if a value lies within no more of them.
const MAX_DEPTH_WITHOUT_INDEX: f64 = 4.0;
/// Fewer blocks may all be of one day, within which a key can be in order.
const BLOCKS_TO_JUDGE_ZONES: usize = 128;
/// Strings that are longer than this on average are not taken for keys.
const MAX_KEY_BYTES: usize = 80;

/// Makes the index of one column of a file.
pub(crate) struct KeyIndexBuilder {
    /// Whether the column gets an index however little that seems to help.
    is_required: bool,
    encodings: Encodings,
    /// For each block of the stripe that is not written yet, one or the other.
    filters: Vec<Vec<u64>>,
    hashes: Vec<Box<[fingerprints::Hash]>>,
    held_bytes: usize,
    /// The rest are over all of the column's blocks so far.
    blocks: usize,
    coverage: Coverage,
    /// The sum of the blocks' numbers of distinct values.
    distinct_in_blocks: usize,
}

/// The stripes of a column that have been written.
#[derive(Default)]
pub(crate) struct Stripes {
    pub bloom: Vec<BloomStripe>,
    pub fingerprints: Vec<FingerprintStripe>,
}

impl KeyIndexBuilder {
    /// `None` if the column has no index in the catalog, and is not to be tried for one.
    pub fn new(ty: Type, is_in_catalog: bool, encodings: Encodings) -> Option<Self> {
        let is_required = is_in_catalog || encodings.bloom_filters && encodings.is_forced;
        let may_be_key = matches!(
            ty,
            Type::Int4 | Type::Int8 | Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Uuid | Type::Bytea
        );
        (is_required || may_be_key && encodings.bloom_filters).then(|| Self {
            is_required,
            encodings,
            filters: Vec::new(),
            hashes: Vec::new(),
            held_bytes: 0,
            blocks: 0,
            coverage: Coverage::default(),
            distinct_in_blocks: 0,
        })
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Whether a block leaves it possible that the column is a key.
    pub fn admits(&self, block: &PlainBlock) -> bool {
        let is_long = block.planes.is_empty()
            && Strings::of(block.array).all().len() > MAX_KEY_BYTES * (block.array.len() - block.array.null_count());
        self.is_required || !is_long
    }

    /// `stored_bytes` is what the block takes in the file.
    pub fn add(&mut self, block: &PlainBlock, stored_bytes: usize) {
        let members = bloom::members(block);
        if self.encodings.fingerprints {
            let hashes = fingerprints::distinct_hashes(&members);
            self.distinct_in_blocks += hashes.len();
            self.held_bytes += size_of_val(&*hashes);
            self.hashes.push(hashes);
        } else {
            let (filter, distinct) = bloom::filter_for(&members, stored_bytes, self.is_required);
            self.distinct_in_blocks += distinct;
            self.held_bytes += size_of_val(&*filter);
            self.filters.push(filter);
        }
        self.blocks += 1;
        self.coverage.add(block.zone);
    }

    /// Whether it is time to ask [`Self::is_worthwhile`] again.
    pub fn is_due_for_trial(&self) -> bool {
        self.blocks >= MIN_BLOCKS && self.blocks.is_power_of_two()
    }

    /// Whether a value lies in few blocks, and within the zones of several. `distinct` is the column's count so far.
    pub fn is_worthwhile(&self, is_complete: bool, distinct: impl FnOnce() -> f64) -> bool {
        let blocks = self.blocks as f64;
        let is_too_soon_for_zones = !is_complete && self.blocks < BLOCKS_TO_JUDGE_ZONES;
        self.is_required
            || self.blocks >= MIN_BLOCKS
                && (is_too_soon_for_zones || self.coverage.depth() > MAX_DEPTH_WITHOUT_INDEX.min(blocks / 2.0))
                && self.distinct_in_blocks as f64 <= distinct() * (1.5 + blocks / 32.0)
    }

    /// Writes what has gathered, if anything has, by passing each page to `append`.
    pub fn store(&mut self, stripes: &mut Stripes, append: impl FnMut(&[u8]) -> Result<Extent>) -> Result<()> {
        let filters = std::mem::take(&mut self.filters);
        let hashes = std::mem::take(&mut self.hashes);
        let first_block = self.blocks - filters.len() - hashes.len();
        match std::mem::take(&mut self.held_bytes) {
            0 => {}
            _ if hashes.is_empty() => stripes.bloom.push(BloomStripe::store(first_block, &filters, append)?),
            _ => {
                let stripe = FingerprintStripe::store(first_block, hashes, self.encodings.is_forced, append)?;
                stripes.fingerprints.push(stripe);
            }
        }
        Ok(())
    }
}
