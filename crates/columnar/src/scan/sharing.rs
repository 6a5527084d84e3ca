//! Lets the scans of a process share their reads of the disk, while its page cache is too small for their tables.
//!
//! A scan goes through a file in *visits* of some blocks, of which each column has a stripe. It publishes the visits that
//! it has open, and the blocks that it will read soon. When a visit ends, a stripe that another scan will soon read stays
//! cached for that one. The last to read it asks [`crate::retention`] whether it should stay any longer.
//! A fetch, or a scan of few blocks, publishes nothing: whole stripes would be left for it, and it would not evict them.
//!
//! Before each visit, a scan whose order does not matter looks for another that is reading some of its columns from the
//! disk. If that one is at blocks that it needs too, it [jumps](super::order) there. They then stay together, since the
//! one in front waits for the disk and the other does not. One that falls far behind all the same jumps again.
//!
//! Invariant: no scan waits for another, and nothing but the page cache passes between them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use memory::Global;
use model::{ColumnNumber, Result, Rule, Rules};
use parking_lot::Mutex;
use plan::BlockAddress;

use super::keeping::{SMALL_BYTES, StoredColumn, is_sparse};
use super::{MORSEL_BLOCKS, Morsel, Queue, QueuedFile, Scan};
use crate::VisibleFile;
use crate::footer_cache::PartialFooter;
use crate::retention::RETENTION;
use crate::scramble::scramble;

/// A visit has about so many bytes of all of a file's columns, and at most a bit of a word for each block.
const VISIT_BYTES: u64 = 8 << 20;
const MAX_VISIT_BLOCKS: u32 = u64::BITS;
/// A scan will read a block *soon* if it reads less than this part of the cache's budget first.
const SOON_SHARE: f64 = 0.125;
const MAX_UPCOMING_FILES: usize = 64;
const MAX_RECENT_VISITS: usize = 4;
/// A scan leaves one with which it is sharing only for one that would save it this many times as much.
const LOYALTY: u64 = 2;
/// A search for a scan to join looks through all the files, so a scan of more than so many does not make one at each visit.
const FILES_SEARCHED_FOR_EACH_VISIT: usize = 64;

static SCANS: Global<Mutex<HashMap<u64, Progress>>> = Global::new(Mutex::default);

/// How a scan may treat the page cache and its own order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sharing {
    /// Whether its reader takes all of its rows before it outputs any.
    pub is_any_order_allowed: bool,
    /// For tests: it takes nothing to be cached, evicts all that it reads, and jumps as often as it may.
    pub is_forced: bool,
}

/// A scan's place among those of the process.
pub(super) struct Membership {
    id: u64,
    sharing: OnceLock<Sharing>,
}

/// The part of a scan's queue that concerns its visits.
#[derive(Default)]
pub(super) struct Visits {
    current: Option<Arc<Visit>>,
    begun: usize,
    /// The file's cache key and the end block of the last one that began.
    last_end: Option<(u64, u32)>,
    /// Those of a scan by key ranges, whose cursors go back and forth. The last used is at the back.
    recent: VecDeque<Arc<Visit>>,
}

/// Some blocks of the file with this cache key.
#[derive(Clone, PartialEq)]
struct Blocks {
    file: u64,
    blocks: Range<u32>,
}

/// What a scan tells the others.
#[derive(Default)]
struct Progress {
    /// Each with the bytes that it had to evict at its last visit. A scan that joins this one is spared those.
    columns: Vec<(ColumnNumber, u64)>,
    /// The oldest first.
    open: Vec<Blocks>,
    upcoming: Vec<Blocks>,
}

/// It ends when its last morsel is dropped.
pub(super) struct Visit {
    scan: u64,
    file: VisibleFile,
    footer: Arc<PartialFooter>,
    /// Each with its position among the file's.
    columns: Vec<(ColumnNumber, usize)>,
    place: Blocks,
    /// A bit for each block that has been handed out.
    taken: AtomicU64,
    rules: Rules,
    is_forced: bool,
    /// Whether the scan has come to it straight from the blocks before.
    is_in_sequence: bool,
}

impl Default for Membership {
    fn default() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self { id: NEXT_ID.fetch_add(1, Relaxed), sharing: OnceLock::new() }
    }
}

impl Membership {
    fn withdraw(&self) {
        memory::charge_to_process(|| SCANS.lock().remove(&self.id));
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.withdraw();
    }
}

impl Visits {
    /// Returns whether these blocks follow those of the last visit.
    fn move_to(&mut self, place: &Blocks) -> bool {
        self.last_end.replace((place.file, place.blocks.end)) == Some((place.file, place.blocks.start))
    }
}

impl Blocks {
    fn overlaps(&self, other: &Blocks) -> bool {
        self.file == other.file && self.blocks.start < other.blocks.end && other.blocks.start < self.blocks.end
    }
}

impl Progress {
    fn will_read(&self, place: &Blocks) -> bool {
        self.open.iter().chain(&self.upcoming).any(|blocks| blocks.overlaps(place))
    }

    fn has_column(&self, column: ColumnNumber) -> bool {
        self.columns.iter().any(|(number, _)| *number == column)
    }
}

/// The blocks of the visit that has this one.
pub(super) fn visit_around(file: &VisibleFile, footer: &PartialFooter, block: u32) -> Range<u32> {
    let fitting = (footer.blocks() as u64 * VISIT_BYTES / file.summary.bytes.max(1)).max(MORSEL_BLOCKS as u64);
    let length = 1 << fitting.min(MAX_VISIT_BLOCKS.into()).ilog2();
    let start = block - block % length;
    start..(start + length).min(footer.blocks() as u32)
}

impl Scan {
    /// A scan that has been read from ignores it.
    pub fn share(&self, sharing: Sharing) {
        let Some(_queue) = self.queue_to_arrange() else { return };
        self.membership.sharing.get_or_init(|| sharing);
    }

    pub(super) fn sharing(&self) -> Sharing {
        self.membership.sharing.get().copied().unwrap_or_default()
    }

    fn stored_columns(&self) -> impl Iterator<Item = (usize, ColumnNumber)> {
        self.columns.iter().enumerate().filter_map(|(column, (_, origin))| Some((column, origin.number()?)))
    }

    fn place_of(&self, address: BlockAddress) -> Blocks {
        Blocks { file: self.files[address.file as usize].bytes.cache_key(), blocks: address.block..address.block + 1 }
    }

    /// Ends the current visit if the queue has no more of it, and then goes to where another scan is reading.
    pub(super) fn choose_next_visit(&self, queue: &mut Queue) -> Result<()> {
        let next = queue.files.front().map(|queued| self.place_of(queued.next_block()));
        let sharing = self.sharing();
        let goes_on = |visit: &Arc<Visit>| next.as_ref().is_some_and(|next| visit.place.overlaps(next));
        if queue.has_stopped() || queue.visits.current.as_ref().is_some_and(goes_on) && !sharing.is_forced {
            return Ok(());
        }
        queue.visits.current = None;
        let may_jump =
            sharing.is_any_order_allowed && self.top_n.get().is_none() && self.rules.is_enabled(Rule::SharedScans);
        let Some(next) = next.filter(|_| may_jump) else { return Ok(()) };
        let is_time_to_search =
            queue.visits.begun.is_multiple_of(queue.files.len().div_ceil(FILES_SEARCHED_FOR_EACH_VISIT));
        let target = match RETENTION.short_budget() {
            _ if sharing.is_forced => Some(any_block(queue)),
            Some(_) if is_time_to_search => memory::charge_to_process(|| self.best_to_join(queue, &next)),
            _ => None,
        };
        if let Some(target) = target
            && self.jump_to(queue, target)?
        {
            self.rules.record(Rule::SharedScans);
        }
        Ok(())
    }

    /// Returns where the scan is whose reads would save this one the most, unless they are together already.
    fn best_to_join(&self, queue: &Queue, next: &Blocks) -> Option<BlockAddress> {
        let scans = SCANS.lock();
        let own = scans.get(&self.membership.id);
        let offer = |other: &Progress| {
            let is_shared = |number: ColumnNumber| self.stored_columns().any(|(_, own)| own == number);
            let saved: u64 =
                other.columns.iter().filter(|(number, _)| is_shared(*number)).map(|(_, bytes)| bytes).sum();
            let place = other.open.first().filter(|_| saved > 0)?;
            if other.will_read(next) || own.is_some_and(|own| own.will_read(place)) {
                return Some((LOYALTY * saved, None));
            }
            // One that is about to end is not worth a jump.
            other.upcoming.first()?;
            let mut of_file =
                queue.files.iter().filter(|queued| self.files[queued.position].bytes.cache_key() == place.file);
            let needed = of_file.find(|queued| {
                queued.blocks.as_ref().is_none_or(|blocks| blocks.iter().any(|block| place.blocks.contains(block)))
            })?;
            Some((saved, Some(BlockAddress { file: needed.position as u32, block: place.blocks.start })))
        };
        let others = scans.iter().filter(|(id, _)| **id != self.membership.id);
        others.filter_map(|(_, other)| offer(other)).max()?.1
    }

    /// Makes a morsel, which has just left the queue, part of a visit. Its blocks must all be of one.
    pub(super) fn add_to_visit(&self, queue: &mut Queue, morsel: &mut Morsel) {
        let Some(&first) = morsel.blocks.first() else { return };
        let place = self.place_around(morsel, first);
        let visit = queue.visits.current.take().filter(|visit| visit.place == place).unwrap_or_else(|| {
            let is_in_sequence = queue.visits.move_to(&place);
            let visit = self.begin_visit(morsel, place, is_in_sequence);
            queue.visits.begun += 1;
            if let Some(budget) = RETENTION.short_budget() {
                let rest =
                    queue.files.front().filter(|it| it.position == morsel.file).and_then(|it| it.blocks.as_ref());
                let rest = rest.into_iter().flatten().take_while(|block| visit.place.blocks.contains(block));
                if self.top_n.get().is_some() || is_sparse(morsel.blocks.len() + rest.count(), &visit.place.blocks) {
                    self.membership.withdraw();
                } else {
                    memory::charge_to_process(|| self.publish(&queue.files, &visit, budget));
                }
            }
            visit
        });
        visit.take(&morsel.blocks);
        queue.visits.current = Some(visit.clone());
        morsel.visit = Some(visit);
    }

    /// The same for a morsel of a key range. No scan joins such a visit.
    pub(super) fn add_to_recent_visit(&self, morsel: &mut Morsel) {
        let place = self.place_around(morsel, morsel.blocks[0]);
        let mut queue = self.queue.lock();
        let recent = &mut queue.visits.recent;
        let known = recent.iter().position(|visit| visit.place == place).and_then(|position| recent.remove(position));
        let visit = known.unwrap_or_else(|| {
            let is_in_sequence = queue.visits.move_to(&place);
            let visit = self.begin_visit(morsel, place, is_in_sequence);
            if let Some(budget) = RETENTION.short_budget().filter(|_| self.lookup.is_none()) {
                memory::charge_to_process(|| self.publish(&VecDeque::new(), &visit, budget));
            }
            visit
        });
        visit.take(&morsel.blocks);
        let recent = &mut queue.visits.recent;
        recent.push_back(visit.clone());
        // Ending a visit calls the kernel, so it outlives the lock.
        let _oldest = (recent.len() > MAX_RECENT_VISITS).then(|| recent.pop_front());
        drop(queue);
        morsel.visit = Some(visit);
    }

    /// The same for the first block of a fetch's morsel, which alone holds the visit.
    pub(super) fn add_to_own_visit(&self, morsel: &mut Morsel, is_in_sequence: bool) {
        let place = self.place_around(morsel, morsel.blocks[0]);
        let visit = morsel.visit.take().filter(|visit| visit.place == place);
        let visit = visit.unwrap_or_else(|| self.begin_visit(morsel, place, is_in_sequence));
        visit.take(&morsel.blocks[..1]);
        morsel.visit = Some(visit);
    }

    fn place_around(&self, morsel: &Morsel, block: u32) -> Blocks {
        let file = &self.files[morsel.file];
        Blocks { file: file.bytes.cache_key(), blocks: visit_around(file, &morsel.footer, block) }
    }

    fn begin_visit(&self, morsel: &Morsel, place: Blocks, is_in_sequence: bool) -> Arc<Visit> {
        let stored = |(column, number)| Some((number, morsel.stored.get(column).copied().flatten()?));
        Arc::new(Visit {
            scan: self.membership.id,
            file: self.files[morsel.file].clone(),
            footer: morsel.footer.clone(),
            columns: self.stored_columns().filter_map(stored).collect(),
            place,
            taken: AtomicU64::new(0),
            rules: self.rules.clone(),
            is_forced: self.sharing().is_forced,
            is_in_sequence,
        })
    }

    fn publish(&self, queued_files: &VecDeque<QueuedFile>, visit: &Visit, budget: u64) {
        let blocks = &visit.place.blocks;
        let size = |&(number, position): &(_, usize)| (number, visit.footer.column(position).bytes_of(blocks.clone()));
        let sizes: Vec<_> = visit.columns.iter().map(size).collect();
        let bytes: u64 = sizes.iter().map(|(_, bytes)| bytes).sum();
        let starts = &visit.footer.block_starts;
        let rows = f64::from(starts[blocks.end as usize] - starts[blocks.start as usize]);
        let mut rows_to_go = (rows * (SOON_SHARE * budget as f64 / bytes as f64).max(2.0)) as u64;
        let mut upcoming = Vec::new();
        for queued in queued_files.iter().take(MAX_UPCOMING_FILES) {
            let count = rows_to_go.div_ceil(visit.footer.block_rows(0).into()).min(u32::MAX.into()) as u32;
            let blocks = match &queued.blocks {
                None => 0..count,
                Some(left) => {
                    let last = left.iter().take(count as usize).max();
                    queued.next_block().block..last.map_or(0, |last| last + 1)
                }
            };
            upcoming.push(Blocks { file: self.files[queued.position].bytes.cache_key(), blocks });
            rows_to_go = rows_to_go.saturating_sub(queued.rows);
            if rows_to_go == 0 {
                break;
            }
        }
        let mut scans = SCANS.lock();
        let progress =
            scans.entry(self.membership.id).or_insert_with(|| Progress { columns: sizes, ..Progress::default() });
        progress.open.push(visit.place.clone());
        progress.upcoming = upcoming;
    }
}

/// Some block that is queued, for tests.
fn any_block(queue: &Queue) -> BlockAddress {
    let dice = scramble(queue.rows as i64) as usize;
    let queued = &queue.files[dice % queue.files.len()];
    let next = queued.next_block();
    BlockAddress { block: next.block + (dice >> 32) as u32 % (queued.rows / 2048 + 2) as u32, ..next }
}

impl Visit {
    fn take(&self, blocks: &[u32]) {
        self.taken.fetch_or(blocks.iter().map(|block| 1 << (block - self.place.blocks.start)).sum(), Relaxed);
    }

    /// Returns the columns that no other scan will soon read here.
    fn close(&self) -> Vec<(ColumnNumber, usize)> {
        let mut scans = SCANS.lock();
        if let Some(own) = scans.get_mut(&self.scan)
            && let Some(position) = own.open.iter().position(|open| *open == self.place)
        {
            own.open.remove(position);
        }
        let is_follower = |(id, other): &(&u64, &Progress)| **id != self.scan && other.will_read(&self.place);
        let followers: Vec<_> = scans.iter().filter(is_follower).collect();
        let is_last =
            |(number, _): &(ColumnNumber, usize)| followers.iter().all(|(_, other)| !other.has_column(*number));
        self.columns.iter().copied().filter(is_last).collect()
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        memory::charge_to_process(|| {
            let columns = self.close();
            if !self.rules.is_enabled(Rule::ScanEviction) || *self.taken.get_mut() == 0 {
                return;
            }
            let Range { start, end } = self.place.blocks;
            let taken = *self.taken.get_mut();
            let blocks: Vec<u32> = (start..end).filter(|block| taken >> (block - start) & 1 == 1).collect();
            let release = |&(number, position): &(ColumnNumber, usize)| {
                let index = self.footer.column(position);
                let column = StoredColumn { file: &self.file, footer: &self.footer, number, index };
                let is_evicted = column.release(&blocks, self.is_in_sequence, self.is_forced, &self.rules);
                (number, if is_evicted { index.bytes_of(start..end) } else { 0 })
            };
            let evicted: Vec<_> = columns.iter().map(release).collect();
            if let Some(own) = SCANS.lock().get_mut(&self.scan) {
                for (number, bytes) in &mut own.columns {
                    *bytes = evicted.iter().find(|(other, _)| other == number).map_or(*bytes, |(_, bytes)| *bytes);
                }
            }
            if self.file.summary.bytes >= SMALL_BYTES {
                RETENTION.review_if_due(disk::bytes_read_from_disk(), disk::pages_reclaimed);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use memory::Account;
    use model::batch::BATCH_ROWS;
    use model::{Batch, Type, Value};

    use super::*;
    use crate::FileWriter;
    use crate::fuzzing::InMemory;
    use crate::scan::opening::Opening;
    use crate::scan::{ColumnOrigin, Next};

    const BUDGET: u64 = 1 << 20;

    /// Two columns of six visits.
    fn file(key: u64) -> VisibleFile {
        let columns = [0, 1].map(|number| (ColumnNumber(number), Type::Int8));
        let mut writer = FileWriter::new(Vec::new(), &columns, &Account::standalone(64 << 20)).unwrap();
        let values = Arc::new(Int64Array::from_iter_values((0..BATCH_ROWS as i64).map(|row| scramble(row) as i64 % 8)));
        for _ in 0..6 * MAX_VISIT_BLOCKS {
            writer.write(&Batch::new(vec![values.clone(), values.clone()], BATCH_ROWS)).unwrap();
        }
        let (bytes, summary) = writer.finish().unwrap();
        VisibleFile { summary: summary.into(), bytes: Arc::new(InMemory { key, bytes }), deleted: Default::default() }
    }

    fn scan(file: &VisibleFile, columns: &[u16]) -> Arc<Scan> {
        let column = |&number: &u16| (Type::Int8, ColumnOrigin::Stored(ColumnNumber(number), Value::Null));
        Scan::unfiltered(
            [file.clone()].into(),
            columns.iter().map(column).collect(),
            Rules::default(),
            &Account::standalone(1 << 20),
        )
        .unwrap()
    }

    /// Takes morsels up to the first of a visit, and tells the others as it would if the cache were short.
    fn reach(scan: &Scan, block: u32) -> Arc<Visit> {
        let mut opening = Opening::new(0, false, None);
        opening.advance(scan).unwrap();
        let open = opening.open(scan).unwrap();
        let mut morsels = std::iter::from_fn(|| match scan.take_morsel(Some(&open)).unwrap() {
            Next::Morsel(morsel) => Some(morsel),
            _ => None,
        });
        let visit = morsels.find(|morsel| morsel.blocks[0] == block).unwrap().visit.unwrap();
        scan.publish(&scan.queue.lock().files, &visit, BUDGET);
        visit
    }

    fn choice(scan: &Scan) -> Option<u32> {
        let queue = &scan.queue.lock();
        scan.best_to_join(queue, &scan.place_of(queue.files[0].next_block())).map(|address| address.block)
    }

    #[test]
    fn a_scan_joins_one_that_reads_its_columns_and_the_last_of_them_releases_each() {
        let file = file(u64::MAX);
        let first = scan(&file, &[0]);
        let ahead = reach(&first, 256);
        assert_eq!(choice(&scan(&file, &[1])), None, "they have no column in common");
        assert_eq!(choice(&scan(&self::file(u64::MAX - 1), &[0])), None, "it is another file");

        let second = scan(&file, &[0, 1]);
        assert_eq!(choice(&second), Some(256));
        assert!(second.jump_to(&mut second.queue.lock(), BlockAddress { file: 0, block: 256 }).unwrap());
        let behind = reach(&second, 256);
        assert_eq!((choice(&first), choice(&second)), (None, None), "they are together");

        assert_eq!(behind.close(), [(ColumnNumber(1), 1)], "the first is still reading the other column");
        drop(second);
        assert_eq!(ahead.close(), [(ColumnNumber(0), 0)]);
    }
}
