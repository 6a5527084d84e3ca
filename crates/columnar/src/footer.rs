//! A file's index of blocks, and the process's cache of those that were used lately.
//!
//! A wide table's footer is large, and most scans want a few of its columns. So the cache keeps only the columns of a
//! large footer that have been asked for, and reads the footer again when another is.

use std::sync::{Arc, Weak};

use arrow::array::Array;
use foldhash::HashMap;
use memory::Global;
use model::dictionary::DictionaryValues;
use model::version::{self, FormatVersion};
use model::{Result, SqlError, codec};
use parking_lot::Mutex;

use crate::bloom::BloomStripe;
use crate::encoding::{PagedDictionary, SymbolTable, ill_formed};
use crate::file::{Extent, FileBytes};
use crate::fingerprints::FingerprintStripe;
use crate::zone::Zone;
use crate::{FileSummary, VisibleFile, packed_blocks};

/// At 40 bytes for each column of a block, enough for 1.6 billion values.
const CACHE_BYTES: usize = 16 << 20;
/// A footer up to this size is cached whole.
const SMALL_FOOTER_BYTES: u32 = 16 << 10;
/// Fewer entries take no less room when they are packed.
const MIN_PACKED_BLOCKS: usize = 4;
const SAMPLED_BLOCKS: usize = 8;

pub(crate) struct Footer {
    /// The first row of each block, and then the number of rows.
    pub block_starts: Vec<u32>,
    /// The block index of each column, in the same order as the columns of the file's summary.
    pub columns: Vec<ColumnIndex>,
    /// Where the file's sketch is. A file of one block has no sketch, since reading its rows is nearly as cheap.
    pub sketch: Option<Extent>,
}

/// A footer as it is cached, which may lack the columns that nobody asked for.
pub(crate) struct PartialFooter {
    pub block_starts: Vec<u32>,
    /// In the order of their positions among the file's columns.
    columns: Vec<(usize, ColumnIndex)>,
    pub sketch: Option<Extent>,
    /// Lasts as long as the manifest, a transaction or a scan has the file.
    summary: Weak<FileSummary>,
}

pub(crate) struct ColumnIndex {
    pub blocks: Vec<BlockEntry>,
    /// What the codes stand for, in the blocks that no paged dictionary covers.
    pub dictionary: Option<DictionaryValues>,
    pub symbols: Option<SymbolTable>,
    /// For each block, the total length of its strings. It is empty for other types, and in a file whose blocks are
    /// all small and in FSST at most.
    pub string_bytes: Vec<u32>,
    /// In the order of their blocks.
    pub paged_dictionaries: Vec<PagedDictionary>,
    pub bloom_stripes: Vec<BloomStripe>,
    /// Where the tokens are, if some of the blocks are made of them.
    pub vocabulary: Option<Extent>,
    /// Whether the bitmap of a block's NULLs begins with a tag for its form, as it does with [cascades](crate::Encodings).
    pub has_tagged_bitmaps: bool,
    pub fingerprint_stripes: Vec<FingerprintStripe>,
    /// Takes the place of `blocks` in a long footer as it is stored. It is empty in memory.
    pub packed_blocks: Vec<u8>,
}

impl ColumnIndex {
    pub fn paged_dictionary(&self, block: u32) -> Option<&PagedDictionary> {
        self.paged_dictionaries.iter().find(|dictionary| block < dictionary.end_block)
    }

    pub fn bytes_of(&self, blocks: impl IntoIterator<Item = u32>) -> u64 {
        blocks.into_iter().map(|block| u64::from(self.blocks[block as usize].extent.length)).sum()
    }

    /// Estimated from a few blocks.
    pub fn mean_block_bytes(&self) -> u64 {
        let sample = (0..self.blocks.len() as u32).step_by(self.blocks.len().div_ceil(SAMPLED_BLOCKS).max(1));
        self.bytes_of(sample.clone()) / sample.len().max(1) as u64
    }

    /// The extents of everything but the blocks.
    pub fn pages(&self) -> impl Iterator<Item = &Extent> {
        let of_dictionaries = self.paged_dictionaries.iter().flat_map(|dictionary| &dictionary.pages);
        of_dictionaries
            .chain(self.bloom_stripes.iter().flat_map(|stripe| &stripe.pages))
            .chain(self.fingerprint_stripes.iter().flat_map(|stripe| &stripe.pages))
            .chain(&self.vocabulary)
    }

    /// The pages that [`Self::rule_out`] will read for some members, if these ascending blocks are the candidates.
    pub fn pages_for<'a>(&'a self, members: &'a [i64], blocks: &'a [u32]) -> impl Iterator<Item = Extent> + 'a {
        let of_bloom = self.bloom_stripes.iter().flat_map(|stripe| stripe.pages_for(members, blocks));
        of_bloom.chain(self.fingerprint_stripes.iter().flat_map(|stripe| stripe.pages_for(members, blocks)))
    }

    /// Clears the flags of the blocks that its key index shows to hold none of some members.
    pub fn rule_out(&self, file: &dyn FileBytes, members: &[i64], is_candidate: &mut [bool]) -> Result<()> {
        self.bloom_stripes.iter().try_for_each(|stripe| stripe.rule_out(file, members, is_candidate))?;
        self.fingerprint_stripes.iter().try_for_each(|stripe| stripe.rule_out(file, members, is_candidate))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct BlockEntry {
    pub zone: Zone,
    /// Where the block's bytes are. The extent is empty if the zone alone determines every value.
    pub extent: Extent,
}

impl Footer {
    pub fn blocks(&self) -> usize {
        self.block_starts.len() - 1
    }

    /// A footer begins with a format version, which covers the whole file.
    pub fn encode(mut self) -> Result<Vec<u8>> {
        if self.blocks() >= MIN_PACKED_BLOCKS {
            for column in &mut self.columns {
                column.packed_blocks = packed_blocks::pack(&std::mem::take(&mut column.blocks));
            }
        }
        let failed = |error: codec::CodecError| SqlError::internal(error.to_string());
        let mut bytes = codec::to_bytes(&version::active()).map_err(failed)?;
        codec::append(&self, &mut bytes).map_err(failed)?;
        Ok(bytes)
    }

    pub fn read(file: &VisibleFile) -> Result<Footer> {
        let footer = Footer::decode(file)?;
        if !footer.fits(&file.summary, file.summary.columns.get()?.len()) {
            return Err(SqlError::corrupted("the footer of a table's file does not fit the file"));
        }
        Ok(footer)
    }

    /// Whether it has an entry for each block of each column, and points only inside the file. Readers rely on that.
    fn fits(&self, summary: &FileSummary, columns: usize) -> bool {
        let is_inside = |extent: Extent| {
            extent.offset.checked_add(extent.length).is_some_and(|end| u64::from(end) <= summary.bytes)
        };
        let is_whole = |column: &ColumnIndex| {
            column.blocks.len() == self.blocks()
                && column.blocks.iter().all(|block| is_inside(block.extent))
                && column.pages().copied().all(is_inside)
                && (column.string_bytes.is_empty() || column.string_bytes.len() == self.blocks())
                && column.paged_dictionaries.iter().all(PagedDictionary::is_well_formed)
                && column.bloom_stripes.iter().all(|stripe| stripe.is_well_formed(self.blocks()))
                && column.fingerprint_stripes.iter().all(|stripe| stripe.is_well_formed(self.blocks()))
        };
        self.block_starts.first() == Some(&0)
            && self.block_starts.last() == Some(&summary.rows)
            && self.block_starts.is_sorted_by(|start, end| start < end)
            && self.columns.len() == columns
            && self.columns.iter().all(is_whole)
            && self.sketch.map_or(self.blocks() <= 1, is_inside)
    }

    fn decode(file: &VisibleFile) -> Result<Footer> {
        let invalid = |error: codec::CodecError| error.into_sql_error("invalid footer in a table's file");
        let bytes = file.summary.footer.read(&*file.bytes)?;
        let (version, body) = codec::from_prefix::<FormatVersion>(&bytes).map_err(invalid)?;
        version::check("a table's file", version).map_err(|error| SqlError::corrupted(error.message.clone()))?;
        let mut footer: Footer = codec::from_bytes(body).map_err(invalid)?;
        let blocks = footer.block_starts.len().saturating_sub(1);
        for column in footer.columns.iter_mut().filter(|column| !column.packed_blocks.is_empty()) {
            let packed = std::mem::take(&mut column.packed_blocks);
            column.blocks = packed_blocks::unpack(&packed, blocks).ok_or_else(ill_formed)?;
        }
        Ok(footer)
    }
}

impl PartialFooter {
    /// `wanted` are positions among the file's columns.
    pub fn cached(file: &VisibleFile, wanted: &[Option<usize>]) -> Option<Arc<PartialFooter>> {
        memory::charge_to_process(|| CACHE.lock().get(cache_key(file))).filter(|footer| footer.has_all(wanted))
    }

    pub fn load(file: &VisibleFile, wanted: &[Option<usize>]) -> Result<Arc<PartialFooter>> {
        memory::charge_to_process(|| {
            let cached = CACHE.lock().get(cache_key(file));
            if let Some(footer) = cached.as_ref().filter(|footer| footer.has_all(wanted)) {
                return Ok(footer.clone());
            }
            let Footer { block_starts, columns, sketch } = Footer::read(file)?;
            let mut is_kept = vec![file.summary.footer.length <= SMALL_FOOTER_BYTES; columns.len()];
            let known = cached.iter().flat_map(|footer| &footer.columns).map(|(position, _)| position);
            known.chain(wanted.iter().flatten()).for_each(|&position| is_kept[position] = true);
            let mut columns: Vec<_> =
                columns.into_iter().enumerate().filter(|(position, _)| is_kept[*position]).collect();
            columns.shrink_to_fit();
            let footer =
                Arc::new(PartialFooter { block_starts, columns, sketch, summary: Arc::downgrade(&file.summary) });
            CACHE.lock().insert(cache_key(file), footer.clone());
            Ok(footer)
        })
    }

    pub fn blocks(&self) -> usize {
        self.block_starts.len() - 1
    }

    pub fn block_rows(&self, block: usize) -> u32 {
        self.block_starts[block + 1] - self.block_starts[block]
    }

    pub fn column(&self, position: usize) -> &ColumnIndex {
        self.find(position).expect("a column was asked for when its footer was loaded")
    }

    fn find(&self, position: usize) -> Option<&ColumnIndex> {
        let at = match self.columns.get(position) {
            Some((found, _)) if *found == position => position,
            _ => self.columns.binary_search_by_key(&position, |(position, _)| *position).ok()?,
        };
        Some(&self.columns[at].1)
    }

    fn has_all(&self, wanted: &[Option<usize>]) -> bool {
        wanted.iter().flatten().all(|&position| self.find(position).is_some())
    }

    fn held_bytes(&self) -> usize {
        let column = |(_, column): &(usize, ColumnIndex)| {
            size_of::<ColumnIndex>()
                + column.blocks.capacity() * size_of::<BlockEntry>()
                + column.dictionary.as_ref().map_or(0, |values| values.array().get_array_memory_size())
                + column.symbols.as_ref().map_or(0, |_| SymbolTable::HELD_BYTES)
                + size_of_val(&*column.string_bytes)
                + column.pages().count() * size_of::<Extent>()
                + size_of_val(&*column.paged_dictionaries)
                + column.bloom_stripes.iter().map(|stripe| size_of_val(stripe) + 2 * stripe.words.len()).sum::<usize>()
                + column.fingerprint_stripes.iter().map(|it| size_of_val(it) + size_of_val(&*it.blocks)).sum::<usize>()
        };
        2 * size_of::<Footer>() + size_of_val(&*self.block_starts) + self.columns.iter().map(column).sum::<usize>()
    }
}

/// With the checksum in it, not even a file's key that was reused by mistake can bring back another file's footer.
type CacheKey = (u64, Extent);

fn cache_key(file: &VisibleFile) -> CacheKey {
    (file.bytes.cache_key(), file.summary.footer)
}

static CACHE: Global<Mutex<Cache>> = Global::new(Mutex::default);

/// Drops the cached footers of files that are gone. They would otherwise fill the cache, however small the tables.
pub fn forget_footers_of_removed_files() {
    let is_wanted = |_: &CacheKey, footer: &mut Arc<PartialFooter>| footer.summary.strong_count() > 0;
    let cache = &mut *CACHE.lock();
    cache.old.retain(is_wanted);
    let removed = cache.young.extract_if(|key, footer| !is_wanted(key, footer));
    cache.young_bytes -= removed.map(|(_, footer)| footer.held_bytes()).sum::<usize>();
}

/// Two generations, each of half the budget. When the young one fills, whatever was not used during its time is dropped.
#[derive(Default)]
struct Cache {
    young: HashMap<CacheKey, Arc<PartialFooter>>,
    young_bytes: usize,
    old: HashMap<CacheKey, Arc<PartialFooter>>,
}

impl Cache {
    fn get(&mut self, key: CacheKey) -> Option<Arc<PartialFooter>> {
        if let Some(footer) = self.young.get(&key) {
            return Some(footer.clone());
        }
        let footer = self.old.remove(&key)?;
        self.insert(key, footer.clone());
        Some(footer)
    }

    fn insert(&mut self, key: CacheKey, footer: Arc<PartialFooter>) {
        let bytes = footer.held_bytes();
        if self.young_bytes + bytes > CACHE_BYTES / 2 {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
        }
        self.young_bytes += bytes;
        let replaced = self.young.insert(key, footer);
        self.young_bytes -= replaced.map_or(0, |replaced| replaced.held_bytes());
    }
}
