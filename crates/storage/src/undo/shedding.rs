//! Gives up the oldest unnamed history, for a write that lacks room.
//!
//! Invariant: history goes only when a lasting write on this disk has been refused or the leader asks for a rebuild's
//! sake, and only if that makes the room. A disk that is merely full costs none, whatever has filled it.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use model::{CommitNumber, DiskSpace};
use parking_lot::Mutex;

use super::UndoLog;
use super::neighbours::{Neighbours, Notice};
use super::sheddable::Sheddable;
use crate::{Disk, disk};

/// A write waits this long for the room that history should give.
const ROOM_TIMEOUT: Duration = Duration::from_secs(5);
/// After a wait in vain, the other copies are not asked again so soon.
const NEIGHBOUR_PAUSE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A reader may still have the files that were shed, so no more go until this has passed.
const SHED_EVERY: Duration = Duration::from_millis(500);
/// For another copy, so small a part of the reserve is freed as well, or each piece of its load would have to ask.
const RESERVE_PARTS: u64 = 16;
/// A count stands for so many times as long as it took, in the background and for a write that was refused.
const BACKGROUND_REST: u32 = 50;
const URGENT_REST: u32 = 2;
/// For so long a refused write counts as waiting.
const LATELY: Duration = Duration::from_secs(10);

pub(super) struct Shedding {
    neighbours: Neighbours,
    /// The last count, when it ended, and how long it took.
    counted: Mutex<Option<(Arc<Sheddable>, Instant, Duration)>>,
    sheddable_bytes: AtomicU64,
    /// How much has been freed since the disk last had ample room.
    shed_bytes: AtomicU64,
    /// What the leader wants free, for a copy that is being filled on the same disk.
    wanted_free_bytes: AtomicU64,
    /// Held by the one write that is making room. It has the time of the last wait in vain.
    turn: Mutex<Option<Instant>>,
    last_refusal: Mutex<Option<Instant>>,
}

impl Shedding {
    pub fn new(copy_folder: &Path) -> Shedding {
        Shedding {
            neighbours: Neighbours::of(copy_folder),
            counted: Mutex::default(),
            sheddable_bytes: 0.into(),
            shed_bytes: 0.into(),
            wanted_free_bytes: 0.into(),
            turn: Mutex::default(),
            last_refusal: Mutex::default(),
        }
    }
}

/// What a copy should free of `lacking` bytes, or `None` if all the disk's history would not do.
fn share_of(lacking: u64, own: u64, others: &[Notice]) -> Option<u64> {
    let others = others.iter().map(|notice| notice.sheddable_bytes);
    if own >= lacking {
        Some(lacking)
    } else if others.clone().any(|bytes| bytes >= lacking) {
        Some(0)
    } else {
        (own + others.sum::<u64>() >= lacking).then_some(own)
    }
}

impl UndoLog {
    /// Has the disk's history give way until so many bytes are free, if it can. Returns whether they are.
    pub(crate) fn make_room(&self, disk: &Disk, wanted_free_bytes: u64) -> bool {
        self.note_refusal();
        let lacking = || self.space().map_or(0, |space| wanted_free_bytes.saturating_sub(space.free_bytes));
        let neighbours = &self.shedding.neighbours;
        let mut waited_in_vain = self.shedding.turn.lock();
        let may_ask = waited_in_vain.is_none_or(|at| at.elapsed() >= NEIGHBOUR_PAUSE);
        let began = Instant::now();
        let mut next_shed = began;
        while let bytes @ 1.. = lacking() {
            if began.elapsed() >= ROOM_TIMEOUT {
                *waited_in_vain = Some(Instant::now());
                break;
            }
            if Instant::now() < next_shed {
                std::thread::sleep(LOOK_EVERY);
                continue;
            }
            let sheddable = self.sheddable(URGENT_REST);
            let others = if may_ask { neighbours.notices() } else { Vec::new() };
            let Some(share) = share_of(bytes, sheddable.bytes(), &others) else { break };
            self.shed(disk, &sheddable, share);
            if share < bytes {
                neighbours.post(|notice| notice.wanted_free_bytes = wanted_free_bytes);
            }
            next_shed = Instant::now() + SHED_EVERY;
        }
        neighbours.post(|notice| notice.wanted_free_bytes = 0);
        lacking() == 0
    }

    /// Notes that a lasting write has found no room.
    pub(crate) fn note_refusal(&self) {
        *self.shedding.last_refusal.lock() = Some(Instant::now());
    }

    pub(crate) fn has_refused_lately(&self) -> bool {
        self.shedding.last_refusal.lock().is_some_and(|at| at.elapsed() < LATELY)
    }

    /// What giving up all unnamed history would free, as last counted.
    pub fn sheddable_bytes(&self) -> u64 {
        self.shedding.sheddable_bytes.load(Relaxed)
    }

    /// Has history give way, from now on, while less than this is free.
    pub fn keep_free(&self, bytes: u64) {
        self.shedding.wanted_free_bytes.store(bytes, Relaxed);
    }

    /// Frees what the leader and the disk's other copies are asking for, and keeps the count current.
    pub(super) fn answer_requests_for_room(&self, disk: &Disk) {
        self.sheddable(BACKGROUND_REST);
        let Some(space) = self.space() else { return };
        let others = if space.is_short() { self.shedding.neighbours.notices() } else { Vec::new() };
        let lacking = |wanted: u64| wanted.saturating_sub(space.free_bytes);
        let for_a_write = others.iter().map(|notice| lacking(notice.wanted_free_bytes)).max().unwrap_or(0);
        let for_a_rebuild = lacking(self.shedding.wanted_free_bytes.load(Relaxed));
        if for_a_write > 0 || for_a_rebuild > 0 {
            let sheddable = self.sheddable(URGENT_REST);
            let share = match share_of(for_a_write, sheddable.bytes(), &others) {
                Some(share @ 1..) => share + space.reserve_bytes() / RESERVE_PARTS,
                _ => 0,
            };
            // The leader asks only if the rebuild then fits.
            self.shed(disk, &sheddable, share.max(for_a_rebuild));
        }
        self.forget_shortage();
    }

    /// A disk may be full by accident. Once there is ample room again, what was shed is fetched from the other copy,
    /// unless that has shed it too.
    fn forget_shortage(&self) {
        let is_ample = |(free, margin): (u64, u64)| free >= 2 * margin + self.shedding.shed_bytes.load(Relaxed);
        if self.shed_floor().is_none() || self.free_and_margin().is_some_and(is_ample) {
            self.shedding.shed_bytes.store(0, Relaxed);
            self.shed_floor.store(0, Relaxed);
        }
    }

    /// Frees so many bytes, or as many as it can.
    fn shed(&self, disk: &Disk, sheddable: &Sheddable, bytes: u64) {
        let bytes = bytes.min(sheddable.bytes());
        let Some(floor) = sheddable.floor_for(bytes).filter(|_| bytes > 0) else { return };
        if CommitNumber(self.shed_floor.fetch_max(floor.0, Relaxed)) < floor {
            tracing::warn!("the disk is short of room, so the history before commit {floor} is given up");
        }
        if let Err(error) = self.prune(disk) {
            tracing::warn!(%error, "could not prune history");
        }
        self.shedding.counted.lock().take();
        let freed = sheddable.bytes().saturating_sub(self.sheddable(URGENT_REST).bytes());
        self.shedding.shed_bytes.fetch_add(freed, Relaxed);
    }

    /// Counts afresh, unless the last count has stood for less than `rest` times as long as it took.
    fn sheddable(&self, rest: u32) -> Arc<Sheddable> {
        let mut counted = self.shedding.counted.lock();
        if let Some((last, _, _)) = counted.as_ref().filter(|(_, ended, took)| ended.elapsed() < *took * rest) {
            return last.clone();
        }
        let began = Instant::now();
        let count = self.orders().map(|orders| Sheddable::count(self.known_chunks(&orders), &orders.retention));
        let sheddable = Arc::new(count.unwrap_or_default());
        *counted = Some((sheddable.clone(), Instant::now(), began.elapsed()));
        self.shedding.sheddable_bytes.store(sheddable.bytes(), Relaxed);
        self.shedding.neighbours.post(|notice| notice.sheddable_bytes = sheddable.bytes());
        sheddable
    }

    pub(super) fn space(&self) -> Option<DiskSpace> {
        disk::free_and_total(&self.folder).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_sheds_only_what_is_needed_and_only_if_the_disks_history_is_enough() {
        let others = [3, 5].map(|sheddable_bytes| Notice { sheddable_bytes, wanted_free_bytes: 0 });
        let shares = [1, 2, 5, 6, 10, 11].map(|lacking| share_of(lacking, 2, &others));
        assert_eq!(shares, [Some(1), Some(2), Some(0), Some(2), Some(2), None]);
    }
}
