//! The process's cache of decoded footers, by column.
//!
//! Most scans want a few of a wide table's columns, so each column of each file enters and leaves the cache by itself.
//! A long footer that is stored whole is read again when another of its columns is wanted.

use std::sync::{Arc, Weak};

use arrow::array::Array;
use memory::{Global, Sizes};
use model::Result;
use parking_lot::Mutex;

use crate::encoding::SymbolTable;
use crate::file::Extent;
use crate::footer::{BlockEntry, ColumnIndex, Footer, SMALL_FOOTER_BYTES, misfit};
use crate::generations::{Generations, Weighed};
use crate::summaries::Summaries;
use crate::{FileSummary, VisibleFile};

/// What a footer says of the columns that one reader asked for.
pub(crate) struct PartialFooter {
    pub block_starts: Arc<[u32]>,
    pub sketch: Option<Extent>,
    /// In the order of their positions among the file's columns.
    columns: Vec<(usize, Arc<Entry>)>,
}

/// One column of one file, or no column for a reader that only counts rows.
struct Entry {
    block_starts: Arc<[u32]>,
    sketch: Option<Extent>,
    index: Option<ColumnIndex>,
    held_bytes: usize,
    /// Lasts as long as the manifest, a transaction or a scan has the file.
    summary: Weak<FileSummary>,
}

/// The position of the entry that has no column.
const NO_COLUMN: usize = usize::MAX;

/// The entries that a reader wants, in the order of their positions, as far as they have been found.
struct Search(Vec<(usize, Option<Arc<Entry>>)>);

impl Search {
    fn in_cache(file: &VisibleFile, wanted: &[Option<usize>]) -> Search {
        let mut entries: Vec<_> = wanted.iter().flatten().map(|&position| (position, None)).collect();
        entries.sort_unstable_by_key(|(position, _)| *position);
        entries.dedup_by_key(|(position, _)| *position);
        if entries.is_empty() {
            entries.push((NO_COLUMN, None));
        }
        let cache = &mut *CACHE.lock();
        entries.iter_mut().for_each(|(position, entry)| *entry = cache.get(cache_key(file, *position)));
        Search(entries)
    }

    fn is_complete(&self) -> bool {
        self.0.iter().all(|(_, entry)| entry.is_some())
    }

    fn missing_columns(&self) -> Vec<usize> {
        let missing = self.0.iter().filter(|(position, entry)| entry.is_none() && *position != NO_COLUMN);
        missing.map(|(position, _)| *position).collect()
    }

    /// Reads what is missing, and caches it. It holds no lock while it reads or decodes.
    fn complete(&mut self, file: &VisibleFile, summaries: &Summaries) -> Result<()> {
        let (Footer { block_starts, columns, sketch, .. }, positions) =
            Footer::read(file, summaries, &self.missing_columns())?;
        let block_starts: Arc<[u32]> = block_starts.into();
        let is_small = file.summary.footer.length <= SMALL_FOOTER_BYTES;
        let mut kept = Vec::new();
        for (position, index) in positions.into_iter().zip(columns.into_iter().map(Some)).chain([(NO_COLUMN, None)]) {
            let place = self.0.binary_search_by_key(&position, |(position, _)| *position).ok();
            if place.is_none() && (file.summary.is_by_column || !(is_small || position == NO_COLUMN)) {
                continue;
            }
            let entry = Arc::new(Entry {
                held_bytes: ENTRY_BYTES + size_of_val(&*block_starts) + index.as_ref().map_or(0, held_bytes),
                block_starts: block_starts.clone(),
                sketch,
                index,
                summary: Arc::downgrade(&file.summary),
            });
            if let Some(place) = place {
                self.0[place].1 = Some(entry.clone());
            }
            kept.push((position, entry));
        }
        for (position, entry) in kept {
            // A generation takes long to free, so it outlives the lock.
            let _evicted = CACHE.lock().insert(cache_key(file, position), entry);
        }
        Ok(())
    }

    /// `None` if an entry is missing, or they differ in their numbers of blocks.
    fn into_footer(self) -> Option<Arc<PartialFooter>> {
        let columns = self.0.into_iter().map(|(position, entry)| Some((position, entry?)));
        let columns: Vec<_> = columns.collect::<Option<_>>()?;
        let block_starts = columns[0].1.block_starts.clone();
        let sketch = columns[0].1.sketch;
        let do_agree = columns.iter().all(|(_, entry)| entry.block_starts.len() == block_starts.len());
        do_agree.then(|| Arc::new(PartialFooter { block_starts, sketch, columns }))
    }
}

/// In all of these, `wanted` are positions among the file's columns, and `summaries` are those columns.
impl PartialFooter {
    pub fn cached(file: &VisibleFile, wanted: &[Option<usize>]) -> Option<Arc<PartialFooter>> {
        memory::charge_to_process(|| Search::in_cache(file, wanted).into_footer())
    }

    /// What [`Self::load`] would have to read.
    pub fn missing_extents(file: &VisibleFile, summaries: &Summaries, wanted: &[Option<usize>]) -> Result<Vec<Extent>> {
        let search = memory::charge_to_process(|| Search::in_cache(file, wanted));
        if search.is_complete() { Ok(Vec::new()) } else { Footer::extents(file, summaries, &search.missing_columns()) }
    }

    pub fn load(file: &VisibleFile, wanted: &[Option<usize>]) -> Result<Arc<PartialFooter>> {
        Self::cached(file, wanted).map_or_else(|| Self::load_with(file, &Summaries::all(file)?, wanted), Ok)
    }

    /// For a caller that has the summaries already. Those of a wide file take longer to page in than a part to decode.
    pub fn load_with(
        file: &VisibleFile,
        summaries: &Summaries,
        wanted: &[Option<usize>],
    ) -> Result<Arc<PartialFooter>> {
        memory::charge_to_process(|| {
            let mut search = Search::in_cache(file, wanted);
            if !search.is_complete() {
                search.complete(file, summaries)?;
            }
            search.into_footer().ok_or_else(misfit)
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
        self.columns[at].1.index.as_ref()
    }
}

/// An entry itself, and its slot in a table that is half full.
const ENTRY_BYTES: usize = size_of::<Entry>() + 2 * size_of::<(CacheKey, Arc<Entry>)>();

fn held_bytes(column: &ColumnIndex) -> usize {
    column.blocks.capacity() * size_of::<BlockEntry>()
        + column.dictionary.as_ref().map_or(0, |values| values.array().get_array_memory_size())
        + column.symbols.as_ref().map_or(0, |_| SymbolTable::HELD_BYTES)
        + size_of_val(&*column.string_bytes)
        + column.pages().count() * size_of::<Extent>()
        + size_of_val(&*column.paged_dictionaries)
        + column.bloom_stripes.iter().map(|stripe| size_of_val(stripe) + 2 * stripe.words.len()).sum::<usize>()
        + column.fingerprint_stripes.iter().map(|it| size_of_val(it) + size_of_val(&*it.blocks)).sum::<usize>()
}

/// With the checksum in it, not even a file's key that was reused by mistake can bring back another file's footer.
type CacheKey = (u64, Extent, usize);

fn cache_key(file: &VisibleFile, position: usize) -> CacheKey {
    (file.bytes.cache_key(), file.summary.footer, position)
}

static CACHE: Global<Mutex<Generations<CacheKey, Arc<Entry>>>> =
    Global::new(|| Mutex::new(Generations::new(Sizes::of_process().footer_cache_bytes)));

impl Weighed for Arc<Entry> {
    fn held_bytes(&self) -> usize {
        self.held_bytes
    }
}

/// Drops the cached footers of files that are gone. They would otherwise fill the cache, however small the tables.
pub fn forget_footers_of_removed_files() {
    CACHE.lock().retain(|entry| entry.summary.strong_count() > 0);
}
