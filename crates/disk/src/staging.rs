//! Keeps a copy of what the disk has delivered for a query, until that query has used it.
//!
//! A page cache that is too small keeps a new page only for a second or two. A query that waits longer than that for the rest of its
//! batch, or for a worker, would have to read the page again, wait again, and lose others meanwhile. So the
//! [queue](crate::read_queue) copies such bytes to *pieces* in the process's own memory, and reads look there first.
//!
//! A piece is *pinned* while a batch that asked for it exists. It then stays for a moment, for scans that are just behind.
//! The memory is borrowed, and all of it is given back as soon as the broker asks.
//!
//! Invariant: only bytes that never change are staged, and any piece may be dropped at any time.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::{Duration, Instant};

use memory::{Account, Broker, Global, Reservation, charge_to_process};
use parking_lot::Mutex;

use crate::{DiskWork, FileRange, REQUEST_BYTES, watched};

/// The pieces may take one part in so many of what a query could borrow.
const PARTS_OF_A_SHARE: usize = 3;
/// How long a piece stays after it was last found pinned.
const LINGER: Duration = Duration::from_secs(1);
/// A cursor may be left open for hours.
const MAX_AGE: Duration = Duration::from_secs(60);
const SWEEP_EVERY: Duration = Duration::from_millis(20);
/// A request is rounded out to whole pages, which are at most 64 KiB.
const MAX_PIECE_BYTES: u64 = REQUEST_BYTES + (64 << 10);
/// About what a piece takes besides its bytes.
const OVERHEAD_BYTES: usize = 256;

static BROKER: OnceLock<Arc<Broker>> = OnceLock::new();
static STAGING: Global<Mutex<Option<Staging>>> = Global::new(Mutex::default);
/// Whether [`STAGING`] has a value, and so a thread that sweeps it.
static IS_IN_USE: AtomicBool = AtomicBool::new(false);

/// It pins pieces for as long as what it refers to exists.
pub(crate) type Pin = Weak<dyn Send + Sync>;
/// The address of an open file, and an offset in it.
type Key = (usize, u64);

struct Piece {
    /// It keeps the address from being used for another file.
    _file: Arc<File>,
    bytes: Arc<[u8]>,
    pins: Vec<Pin>,
    staged_at: Instant,
    pinned_at: Instant,
}

impl Piece {
    fn is_pinned(&mut self, now: Instant) -> bool {
        self.pins.retain(|pin| pin.strong_count() > 0);
        if !self.pins.is_empty() {
            self.pinned_at = now;
        }
        !self.pins.is_empty()
    }
}

struct Staging {
    pieces: BTreeMap<Key, Piece>,
    /// Each piece's key, once. The next to be considered for dropping is first.
    clock: VecDeque<Key>,
    bytes: usize,
    account: Account,
    reservation: Reservation,
}

/// Says which broker lends the memory. Until then nothing is staged.
pub fn stage_in_memory_of(broker: &Arc<Broker>) {
    BROKER.get_or_init(|| broker.clone());
}

fn address_of(file: &Arc<File>) -> usize {
    Arc::as_ptr(file).addr()
}

impl Staging {
    fn new(broker: &Arc<Broker>) -> Staging {
        let account = broker.account(0, false);
        let reservation = account.reservation();
        Staging { pieces: BTreeMap::new(), clock: VecDeque::new(), bytes: 0, account, reservation }
    }

    /// Cuts a range into parts, each with the key of a piece that has it, if one does.
    fn parts_of(&self, range: &FileRange) -> Vec<(Range<u64>, Option<Key>)> {
        let file = address_of(&range.file);
        let Range { start: mut next, end } = range.bytes;
        let mut parts = Vec::new();
        for (&key, piece) in self.pieces.range((file, next.saturating_sub(MAX_PIECE_BYTES))..(file, end)) {
            let common = key.1.max(next)..end.min(key.1 + piece.bytes.len() as u64);
            if common.is_empty() {
                continue;
            }
            parts.extend((next < common.start).then_some((next..common.start, None)));
            next = common.end;
            parts.push((common, Some(key)));
        }
        parts.extend((next < end).then_some((next..end, None)));
        parts
    }

    fn pin(&mut self, range: &FileRange, pins: &[Pin]) {
        for key in self.parts_of(range).into_iter().filter_map(|(_, key)| key) {
            self.pieces.entry(key).and_modify(|piece| piece.pins.extend_from_slice(pins));
        }
    }

    /// Does nothing if there is no room but for what is pinned. Returns the pieces that have made way.
    fn insert(&mut self, range: &FileRange, bytes: Arc<[u8]>, pins: &[Pin], now: Instant) -> Vec<Piece> {
        let key = (address_of(&range.file), range.bytes.start);
        if self.pieces.contains_key(&key) {
            return Vec::new();
        }
        let size = bytes.len() + OVERHEAD_BYTES;
        let limit = self.account.share() / PARTS_OF_A_SHARE;
        let dropped = self.drop_pieces(limit.saturating_sub(size), |piece| !piece.is_pinned(now));
        if self.bytes + size <= limit && self.reservation.try_resize(self.bytes + size) {
            self.bytes += size;
            let piece = Piece { _file: range.file.clone(), bytes, pins: pins.to_vec(), staged_at: now, pinned_at: now };
            self.pieces.insert(key, piece);
            self.clock.push_back(key);
        }
        dropped
    }

    /// Drops pieces that may go, until no more than so many bytes are left. They are returned, since closing a file can be slow.
    fn drop_pieces(&mut self, max_left: usize, mut may_go: impl FnMut(&mut Piece) -> bool) -> Vec<Piece> {
        let mut dropped = Vec::new();
        for _ in 0..self.clock.len() {
            let Some(key) = self.clock.pop_front_if(|_| self.bytes > max_left) else { break };
            let piece = self.pieces.get_mut(&key).expect("the clock has only the keys of pieces");
            if may_go(piece) {
                self.bytes -= piece.bytes.len() + OVERHEAD_BYTES;
                dropped.extend(self.pieces.remove(&key));
            } else {
                self.clock.push_back(key);
            }
        }
        dropped
    }

    fn sweep(&mut self, now: Instant) -> Vec<Piece> {
        let must_yield = self.reservation.should_yield();
        let is_stale = |piece: &mut Piece| {
            !piece.is_pinned(now) && now - piece.pinned_at >= LINGER || now - piece.staged_at >= MAX_AGE
        };
        let dropped = self.drop_pieces(0, |piece| must_yield || is_stale(piece));
        let has_shrunk = self.reservation.try_resize(self.bytes);
        debug_assert!(has_shrunk, "all that is staged was borrowed");
        dropped
    }
}

fn with_staging<T>(work: impl FnOnce(&mut Staging) -> T) -> Option<T> {
    if !IS_IN_USE.load(Relaxed) {
        return None;
    }
    charge_to_process(|| STAGING.lock().as_mut().map(work))
}

/// The parts of a range that no piece has, in ascending order. It is `None` if nothing is staged.
pub(crate) fn unstaged_parts(range: &FileRange) -> Option<Vec<FileRange>> {
    with_staging(|staging| {
        let unstaged = staging.parts_of(range).into_iter().filter(|(_, key)| key.is_none());
        unstaged.map(|(bytes, _)| range.with_bytes(bytes)).collect()
    })
}

/// Fills the parts of a buffer that are staged, and returns the ranges of the file that are left to be read.
/// It is `None` if nothing is staged.
pub(crate) fn copy_staged(file: &Arc<File>, buffer: &mut [u8], offset: u64) -> Option<Vec<Range<u64>>> {
    let parts: Vec<_> = with_staging(|staging| {
        let parts = staging.parts_of(&FileRange::new(file.clone(), offset..offset + buffer.len() as u64));
        let source = |key: Key| (key.1, staging.pieces[&key].bytes.clone());
        parts.into_iter().map(|(part, key)| (part, key.map(source))).collect()
    })?;
    charge_to_process(|| {
        let mut left = Vec::new();
        for (part, source) in parts {
            let from = |origin: u64| (part.start - origin) as usize..(part.end - origin) as usize;
            match source {
                Some((start, bytes)) => buffer[from(offset)].copy_from_slice(&bytes[from(start)]),
                None => left.push(part),
            }
        }
        Some(left)
    })
}

/// Pins what is staged of a range that has just been loaded, and stages the rest if there is room.
pub(crate) fn stage(range: &FileRange, pins: &[Pin]) {
    let Some(broker) = BROKER.get() else { return };
    with_staging(|staging| staging.pin(range, pins));
    for part in unstaged_parts(range).unwrap_or_else(|| vec![range.clone()]) {
        let mut bytes: Arc<[u8]> = std::iter::repeat_n(0, part.length() as usize).collect();
        let buffer = Arc::get_mut(&mut bytes).expect("it is new");
        // An error is left for whoever reads the bytes to find.
        if watched(DiskWork::Read, || part.file.read_exact_at(buffer, part.bytes.start)).is_err() {
            return;
        }
        let mut guard = STAGING.lock();
        if guard.is_none() {
            if thread::Builder::new().name("staging".to_owned()).spawn(keep_sweeping).is_err() {
                return;
            }
            IS_IN_USE.store(true, Relaxed);
        }
        let _dropped = guard.get_or_insert_with(|| Staging::new(broker)).insert(&part, bytes, pins, Instant::now());
        drop(guard);
    }
}

fn keep_sweeping() {
    loop {
        thread::sleep(SWEEP_EVERY);
        let mut guard = STAGING.lock();
        let _dropped = guard.as_mut().map(|staging| staging.sweep(Instant::now()));
        if guard.take_if(|staging| staging.pieces.is_empty()).is_some() {
            IS_IN_USE.store(false, Relaxed);
            drop(guard);
            return;
        }
        drop(guard);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POOL: usize = 1 << 20;

    /// Its byte at each offset is that offset's lowest.
    fn put(staging: &mut Staging, range: &FileRange, pin: &Arc<()>, now: Instant) {
        let bytes = range.bytes.clone().map(|offset| offset as u8).collect();
        staging.insert(range, bytes, &[Arc::downgrade(pin) as _], now);
    }

    fn staging() -> (Staging, FileRange) {
        let staging = Staging::new(Account::standalone(POOL).broker());
        (staging, FileRange::new(Arc::new(tempfile::tempfile().unwrap()), 0..0))
    }

    fn starts(staging: &Staging) -> Vec<u64> {
        staging.pieces.keys().map(|(_, start)| *start).collect()
    }

    #[test]
    fn a_range_is_cut_at_the_pieces_of_its_own_file_though_they_overlap() {
        let (mut staging, file) = staging();
        let now = Instant::now();
        for bytes in [10..30, 15..20, 25..40, 50..60] {
            put(&mut staging, &file.with_bytes(bytes), &Arc::new(()), now);
        }
        let parts = |range: &FileRange| {
            Vec::from_iter(staging.parts_of(range).into_iter().map(|(part, key)| (part, key.map(|key| key.1))))
        };
        let expected = [(0..10, None), (10..30, Some(10)), (30..40, Some(25)), (40..50, None), (50..55, Some(50))];
        assert_eq!(parts(&file.with_bytes(0..55)), expected);
        assert_eq!(parts(&file.with_bytes(35..45)), [(35..40, Some(25)), (40..45, None)]);
        assert_eq!(parts(&self::staging().1.with_bytes(0..55)), [(0..55, None)]);
    }

    #[test]
    fn only_pieces_that_are_not_pinned_make_way() {
        const PIECE: u64 = POOL as u64 / 10;
        let (mut staging, file) = staging();
        let now = Instant::now();
        let pin = Arc::new(());
        let brief = Arc::new(());
        for (number, pin) in [&pin, &brief, &pin].into_iter().enumerate() {
            put(&mut staging, &file.with_bytes(number as u64 * PIECE..(number as u64 + 1) * PIECE), pin, now);
        }
        assert_eq!(starts(&staging), [0, PIECE], "two fill its part of a share");
        drop(brief);
        put(&mut staging, &file.with_bytes(3 * PIECE..4 * PIECE), &pin, now);
        assert_eq!(starts(&staging), [0, 3 * PIECE]);
    }

    #[test]
    fn a_piece_outlasts_its_pins_by_a_moment_and_no_pin_keeps_it_for_ever() {
        let (mut staging, file) = staging();
        let now = Instant::now();
        let [brief, endless] = [(); 2].map(Arc::new);
        put(&mut staging, &file.with_bytes(0..10), &brief, now);
        put(&mut staging, &file.with_bytes(10..20), &endless, now);
        staging.sweep(now + 5 * LINGER);
        drop(brief);
        staging.sweep(now + 5 * LINGER + LINGER / 2);
        assert_eq!(starts(&staging), [0, 10]);
        staging.sweep(now + 6 * LINGER);
        assert_eq!(starts(&staging), [10]);
        staging.sweep(now + MAX_AGE);
        assert_eq!(staging.account.broker().claimed_bytes(), 0);
    }

    #[test]
    fn all_is_given_back_when_queries_are_promised_the_memory() {
        let (mut staging, file) = staging();
        let now = Instant::now();
        let pin = Arc::new(());
        put(&mut staging, &file.with_bytes(0..POOL as u64 / 5), &pin, now);
        staging.sweep(now);
        assert_eq!(starts(&staging), [0]);
        let _query = staging.account.broker().account(POOL, false);
        staging.sweep(now);
        assert_eq!((starts(&staging).len(), staging.reservation.size()), (0, 0));
    }
}
