//! Tells a look-up which of many files may hold its key, for one read of a page.
//!
//! A *directory* covers one column of some files, whose rows it divides into 64 *slots*. It is a Bloom filter for each slot,
//! stored bit-sliced: a word has the same bit of all 64 filters. A key's words lie in one page, and their AND gives the slots
//! that may hold it. That takes two bytes for each row, and no sorting.
//!
//! Directories are derived, and live in temporary files. A thread makes them for a column once look-ups have often had to ask many
//! files' own indexes. Losing one costs only time.
//!
//! Invariant: a file is skipped only if a directory was made from all its rows, deleted or not, and a sound page lacks the key.
//! A file's cache key never names other bytes, so that holds for every snapshot.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Instant;

use foldhash::{HashMap, HashSet};
use memory::{Account, Global, Sizes};
use model::{ColumnNumber, Layout, Result, SqlError, Type, Value};
use parking_lot::Mutex;
use spill::{SpillBlocks, Spills};
use xxhash_rust::xxh3::xxh3_64;

use super::cursor_over;
use crate::bloom::string_members;
use crate::scramble::scramble;
use crate::summaries::Summaries;
use crate::zone::order_keys;
use crate::{Deleted, FileSummary, VisibleFile};

/// A look-up in fewer files than this asks their own indexes.
pub(super) const MIN_FILES: usize = 32;
/// A directory is full at either limit. A key that is found costs a visit to each file of its slot.
const MAX_FILES: usize = 256;
const MAX_ROWS: u64 = 16 << 20;
const SLOTS: u64 = u64::BITS as u64;
/// With these, a slot that lacks a key passes about once in a thousand times.
const BITS_PER_ROW: u64 = 16;
const WORDS_PER_KEY: u32 = 6;
/// The last word of a page is the checksum of the others.
const PAGE_WORDS: usize = 512;
const PAGE_BYTES: usize = 8 * PAGE_WORDS;
const PAGES_PER_WRITE: usize = 64;
/// Making a directory costs about as much as so many look-ups that miss the cache.
const LOOK_UPS_BEFORE_MAKING: u32 = 16;
/// Directories take at most this part of the room for temporary files.
const ROOM_DIVISOR: u64 = 16;

static COVERS: Global<Mutex<HashMap<CoverKey, Cover>>> = Global::new(Mutex::default);
/// The look-ups that have asked many files, by column. Columns may share a count.
static LOOK_UPS: [AtomicU32; 256] = [const { AtomicU32::new(0) }; 256];
static IS_MAKING: AtomicBool = AtomicBool::new(false);

/// With the footer's checksum in it, not even a cache key that was reused by mistake can have a file skipped.
type CoverKey = (u64, u32, ColumnNumber);

fn cover_key(file: &VisibleFile, column: ColumnNumber) -> CoverKey {
    (file.bytes.cache_key(), file.summary.footer.checksum, column)
}

struct Directory {
    file: SpillBlocks,
    pages: usize,
    /// How many it was made from.
    files: usize,
    is_lost: AtomicBool,
}

/// Where one column of one file is in a directory.
struct Cover {
    directory: Arc<Directory>,
    slots: u64,
    summary: Weak<FileSummary>,
}

/// Returns a member's page, and the places of its words there.
fn places(member: i64, pages: usize) -> (usize, impl Iterator<Item = usize>) {
    let hash = scramble(member);
    let page = (((hash >> 32) * pages as u64) >> 32) as usize;
    let bits = scramble(hash as i64);
    (page, (0..WORDS_PER_KEY).map(move |word| (bits >> (10 * word)) as usize % 1024 * (PAGE_WORDS - 1) / 1024))
}

impl Directory {
    /// The slots that may hold some of these members.
    fn slots_of(&self, members: &[i64]) -> u64 {
        let mut bytes = [0; PAGE_BYTES];
        let mut slots = 0;
        for &member in members {
            let (page, places) = places(member, self.pages);
            let is_read = self.file.read_bytes(&mut bytes, (page * PAGE_BYTES) as u64).is_ok();
            let word = |place: usize| u64::from_le_bytes(bytes.as_chunks().0[place]);
            if !is_read || word(PAGE_WORDS - 1) != checksum(&bytes, page) {
                self.is_lost.store(true, Relaxed);
                return u64::MAX;
            }
            slots |= places.fold(u64::MAX, |slots, place| slots & word(place));
        }
        slots
    }
}

fn checksum(page_bytes: &[u8], page: usize) -> u64 {
    xxh3_64(&page_bytes[..PAGE_BYTES - 8]) ^ page as u64
}

/// Clears the flag of each file that a directory shows to hold none of some members. May read the disk.
pub(super) fn rule_out<'a>(
    files: impl Iterator<Item = &'a VisibleFile>,
    column: ColumnNumber,
    members: &[i64],
    is_candidate: &mut [bool],
) {
    // Neighbouring files mostly have one directory. Each run has the index and the slots of each file.
    let mut runs = Vec::<(Arc<Directory>, Vec<(usize, u64)>)>::new();
    let covers = COVERS.lock();
    for (index, file) in files.enumerate() {
        let Some(cover) = covers.get(&cover_key(file, column)) else { continue };
        match runs.last_mut().filter(|(directory, _)| Arc::ptr_eq(directory, &cover.directory)) {
            Some((_, run)) => run.push((index, cover.slots)),
            None => runs.push((cover.directory.clone(), vec![(index, cover.slots)])),
        }
    }
    drop(covers);
    for (directory, run) in runs.iter().filter(|(_, run)| run.len() > members.len()) {
        let found = directory.slots_of(members);
        run.iter().for_each(|(index, slots)| is_candidate[*index] &= found & slots != 0);
    }
    // The last use of a directory closes its file.
    memory::charge_to_process(|| drop(runs));
}

/// Notes that a look-up must ask the indexes of many files, and starts to make directories for those if that has been frequent.
pub(super) fn note_look_up(column: (ColumnNumber, Type), files: impl FnOnce() -> Vec<VisibleFile>, asker: &Account) {
    let count = &LOOK_UPS[usize::from(column.0.0) % LOOK_UPS.len()];
    if count.fetch_add(1, Relaxed) + 1 < LOOK_UPS_BEFORE_MAKING || IS_MAKING.swap(true, Relaxed) {
        return;
    }
    count.store(0, Relaxed);
    memory::charge_to_process(|| {
        let files = files();
        let memory = asker.broker().maintenance_account();
        let make = move || {
            // A file may have been removed meanwhile, or memory may be short. Later look-ups will bring another try.
            let _ = cover(files, column, &memory);
            IS_MAKING.store(false, Relaxed);
        };
        if std::thread::Builder::new().name("key directory".to_owned()).spawn(make).is_err() {
            IS_MAKING.store(false, Relaxed);
        }
    });
}

/// Makes directories for those of these files that have an index and no directory, as far as they are enough for one.
fn cover(files: Vec<VisibleFile>, column: (ColumnNumber, Type), memory: &Account) -> Result<()> {
    let (number, _) = column;
    let mut waiting = Vec::new();
    for file in files {
        let is_indexed = Summaries::of_columns(&file, &[number])?.find(number).is_some_and(|(_, it)| it.is_indexed);
        if is_indexed && !COVERS.lock().contains_key(&cover_key(&file, number)) {
            waiting.push(VisibleFile { deleted: Deleted::default(), ..file });
        }
    }
    let mut rest = &waiting[..];
    while rest.len() >= MIN_FILES {
        let mut rows = 0;
        let fits = |file: &&VisibleFile| {
            rows += u64::from(file.summary.rows);
            rows <= MAX_ROWS
        };
        let count = rest.iter().take(MAX_FILES).take_while(fits).count().max(1);
        let (files, later) = rest.split_at(count);
        rest = later;
        let began = Instant::now();
        if !make_directory(files, column, memory)? {
            break;
        }
        // It takes half of one thread.
        std::thread::sleep(began.elapsed());
    }
    Ok(())
}

/// Returns false if there is no room for it.
fn make_directory(files: &[VisibleFile], (number, ty): (ColumnNumber, Type), memory: &Account) -> Result<bool> {
    let rows: u64 = files.iter().map(|file| u64::from(file.summary.rows)).sum();
    let slot_rows = rows.div_ceil(SLOTS).max(1);
    let pages = (slot_rows.min(MAX_ROWS / SLOTS) * BITS_PER_ROW).div_ceil(PAGE_WORDS as u64) as usize;
    let mut reservation = memory.reservation();
    let (covered, stored_bytes) = {
        let covers = COVERS.lock();
        let share = |cover: &Cover| (cover.directory.pages * PAGE_BYTES / cover.directory.files) as u64;
        (covers.len(), covers.values().map(share).sum::<u64>())
    };
    let has_room = covered + files.len() <= Sizes::of_process().files_in_key_directories
        && stored_bytes + (pages * PAGE_BYTES) as u64 <= memory.room_to_spill()? / ROOM_DIVISOR
        && reservation.try_resize(pages * PAGE_BYTES);
    if !has_room {
        return Ok(false);
    }
    let mut words = vec![0u64; pages * PAGE_WORDS];
    let mut slots_of_files = Vec::new();
    let mut rows_added = 0;
    for file in files {
        let end = rows_added + u64::from(file.summary.rows);
        let mut slots = 0;
        let mut cursor = cursor_over(file, [(number, ty, Value::Null)].into_iter(), memory)?;
        while let Some(batch) = cursor.next()? {
            let values = batch.column(0);
            let is_string = matches!(ty.layout(), Layout::Text | Layout::Bytes);
            // A NULL adds some member, which does no harm.
            for &member in (if is_string { string_members(values) } else { order_keys(values) }).iter() {
                let slot = 1 << (rows_added / slot_rows);
                let (page, places) = places(member, pages);
                places.for_each(|place| words[page * PAGE_WORDS + place] |= slot);
                slots |= slot;
                rows_added += 1;
            }
        }
        if rows_added != end {
            return Err(SqlError::internal("a key directory did not get every row of a file"));
        }
        if reservation.should_yield() {
            return Ok(false);
        }
        slots_of_files.push(slots);
    }
    let file = memory.spill_blocks()?;
    for (first, words) in (0..).step_by(PAGES_PER_WRITE).zip(words.chunks(PAGES_PER_WRITE * PAGE_WORDS)) {
        let mut bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
        for (page, bytes) in (first..).zip(bytes.chunks_mut(PAGE_BYTES)) {
            let checksum = checksum(bytes, page);
            bytes[PAGE_BYTES - 8..].copy_from_slice(&checksum.to_le_bytes());
        }
        file.append(&bytes)?;
    }
    let directory = Arc::new(Directory { file, pages, files: files.len(), is_lost: AtomicBool::new(false) });
    let cover = |(file, slots): (&VisibleFile, u64)| {
        let summary = Arc::downgrade(&file.summary);
        (cover_key(file, number), Cover { directory: directory.clone(), slots, summary })
    };
    COVERS.lock().extend(files.iter().zip(slots_of_files).map(cover));
    Ok(true)
}

/// Drops the directories that could not be read, or of whose files most are gone.
///
/// `removed` has the cache keys of the files that have just left the disk. A cache may keep their summaries for long.
pub fn forget_useless_key_directories(removed: impl IntoIterator<Item = u64>) {
    let removed = HashSet::from_iter(removed);
    let is_gone =
        |(file, ..): &CoverKey, cover: &mut Cover| removed.contains(file) || cover.summary.strong_count() == 0;
    let mut covers = COVERS.lock();
    let mut dropped: Vec<_> = covers.extract_if(is_gone).collect();
    // Those that have just been taken out still count, so a directory goes at the next call.
    let is_useless = |it: &Arc<Directory>| it.is_lost.load(Relaxed) || 2 * Arc::strong_count(it) < it.files;
    dropped.extend(covers.extract_if(|_, cover| is_useless(&cover.directory)));
    // Closing a file can be slow.
    drop(covers);
}
