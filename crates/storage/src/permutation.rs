//! Remembers where a compaction that sorted its rows put each of them, so that a delete can follow its row.
//!
//! That takes some bytes for each row, which is too much for memory and for the log. So it lies in a temporary file of
//! the process that sorted, for as long as a snapshot can see the replaced files, and [the mirror gets a copy](crate::sort_orders).
//! It is data that may be lost: once both processes have gone, a transaction that would need it fails with 40001.

use std::fmt;
use std::sync::{Arc, OnceLock};

use disk::{PageFile, Pageable};
use model::{Result, SqlError, SqlState};
use parking_lot::Mutex;
use roaring::RoaringTreemap;

/// What the permutations of a copy may take in memory.
pub(crate) const BUDGET_BYTES: usize = 256 << 10;
const PAGE_ROWS: usize = 48 << 10;

#[derive(Clone, Default)]
pub(crate) struct Permutation(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Empty in a process that neither sorted nor has been sent them all.
    pages: OnceLock<Arc<[Page]>>,
    /// On a mirror, those that have come so far.
    arriving: Mutex<PermutationBuilder>,
}

/// Some consecutive new rows.
struct Page {
    /// For each, its rank among the live rows of the replaced files, taken end to end.
    ranks: Pageable<Vec<u32>>,
    least: u32,
    greatest: u32,
}

impl Permutation {
    /// The new positions of the rows that had these ranks, or `None` if they are no longer known. May read the disk.
    pub fn positions_of(&self, ranks: &RoaringTreemap) -> Option<RoaringTreemap> {
        let mut positions = RoaringTreemap::new();
        for (start, page) in (0..).step_by(PAGE_ROWS).zip(self.0.pages.get()?.iter()) {
            if ranks.contains(page.least.into()) || ranks.rank(page.greatest.into()) > ranks.rank(page.least.into()) {
                let of_page = page.ranks.get().ok()?;
                let sought = (start..).zip(of_page.iter()).filter(|(_, rank)| ranks.contains(u64::from(**rank)));
                positions.extend(sought.map(|(position, _): (u64, _)| position));
            }
        }
        (positions.len() == ranks.len()).then_some(positions)
    }

    /// The reverse of [`Permutation::positions_of`].
    pub fn ranks_at(&self, positions: &RoaringTreemap) -> Option<RoaringTreemap> {
        let pages = self.0.pages.get()?;
        let mut ranks = RoaringTreemap::new();
        let mut positions = positions.iter().map(|position| position as usize).peekable();
        while let Some(number) = positions.peek().map(|position| position / PAGE_ROWS) {
            let of_page = pages[number].ranks.get().ok()?;
            while let Some(position) = positions.next_if(|position| position / PAGE_ROWS == number) {
                ranks.insert(of_page[position % PAGE_ROWS].into());
            }
        }
        Some(ranks)
    }

    pub fn page_count(&self) -> usize {
        self.0.pages.get().map_or(0, |pages| pages.len())
    }

    /// The ranks in one page, or `None` if they are no longer known. May read the disk.
    pub fn page(&self, number: usize) -> Option<Vec<u32>> {
        Some(self.0.pages.get()?.get(number)?.ranks.get().ok()?.to_vec())
    }

    /// Takes the pages of a sort of so many rows, in order. Returns the whole with the last. May write to the disk.
    pub fn receive(
        &self,
        number: usize,
        ranks: &[u32],
        rows: u64,
        file: &Arc<PageFile>,
    ) -> Result<Option<Permutation>> {
        let mut arriving = self.0.arriving.lock();
        // After an error nothing is kept, and only a first page is taken.
        let mut builder = std::mem::take(&mut *arriving);
        if number == 0 {
            builder = PermutationBuilder::default();
        }
        if builder.rows != number as u64 * PAGE_ROWS as u64 {
            return Err(SqlError::interrupted("a page of a sort's order came out of turn"));
        }
        ranks.iter().try_for_each(|rank| builder.push(*rank, file))?;
        if builder.rows >= rows {
            return builder.finish(rows, file).map(Some);
        }
        *arriving = builder;
        Ok(None)
    }

    /// Makes this one, and its clones, know what `whole` does.
    pub fn learn_from(&self, whole: &Permutation) {
        if let Some(pages) = whole.0.pages.get() {
            self.0.pages.get_or_init(|| pages.clone());
        }
    }
}

impl fmt::Debug for Permutation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Permutation").field("is_known", &self.0.pages.get().is_some()).finish()
    }
}

#[derive(Default)]
pub(crate) struct PermutationBuilder {
    pages: Vec<Page>,
    open: Vec<u32>,
    rows: u64,
    sum_of_ranks: u64,
}

impl PermutationBuilder {
    pub fn push(&mut self, rank: u32, file: &Arc<PageFile>) -> Result<()> {
        self.open.push(rank);
        self.rows += 1;
        self.sum_of_ranks += u64::from(rank);
        if self.open.len() == PAGE_ROWS { self.close_page(file) } else { Ok(()) }
    }

    /// Fails unless it seems to have been given each of so many ranks once.
    pub fn finish(mut self, rows: u64, file: &Arc<PageFile>) -> Result<Permutation> {
        if self.rows != rows || self.sum_of_ranks != rows * rows.saturating_sub(1) / 2 {
            return Err(SqlError::internal("a compaction that sorted did not keep each row once"));
        }
        self.close_page(file)?;
        Ok(Permutation(Arc::new(Shared { pages: Arc::<[Page]>::from(self.pages).into(), arriving: Mutex::default() })))
    }

    fn close_page(&mut self, file: &Arc<PageFile>) -> Result<()> {
        let ranks = std::mem::take(&mut self.open);
        let Some((&least, &greatest)) = ranks.iter().min().zip(ranks.iter().max()) else { return Ok(()) };
        let ranks = Pageable::new(ranks);
        ranks.place(file, |ranks| ranks.capacity() * size_of::<u32>());
        if !ranks.is_placed() {
            return Err(SqlError::new(SqlState::DISK_FULL, "could not write the new order of a table's rows"));
        }
        self.pages.push(Page { ranks, least, greatest });
        Ok(())
    }
}
