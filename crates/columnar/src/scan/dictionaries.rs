//! What a scan makes of a whole paged dictionary, and shares between its cursors: its strings, their lengths, or a filter's
//! verdict on each.
//!
//! Rows fetch their own pages until that has cost about as much as reading them all. A scan that is refused the memory
//! goes on that way, which is slower but needs none.
//!
//! A cursor that finds another at work on its dictionary does the column's next ones meanwhile, which the scan will soon
//! need. So as many dictionaries are read at once as there are cursors, and none twice.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use memory::Reservation;
use model::Result;
use parking_lot::Mutex;

use super::Scan;
use super::requests::Parts;
use crate::encoding::{Entries, PagedDictionary};

/// What a scan's dictionaries may take even when the broker has nothing to lend.
const MIN_BYTES: usize = 1 << 20;

pub(super) struct Dictionaries {
    /// For each of the scan's columns.
    pub entries: Vec<Recent<Entries>>,
    pub lengths: Vec<Recent<Vec<i32>>>,
    cursors: AtomicUsize,
    held_bytes: Arc<AtomicUsize>,
}

/// What has been made of a column's latest dictionaries: one for each cursor, with the oldest first.
pub(super) struct Recent<T>(Mutex<VecDeque<Arc<Slot<T>>>>);

/// A cursor's hold on what it used last.
pub(super) type Held<T> = Option<Arc<Slot<T>>>;

pub(super) struct Slot<T> {
    /// A file's position in the scan, and the dictionary's end block there.
    id: (usize, u32),
    rows_fetched: AtomicUsize,
    making: Mutex<()>,
    made: OnceLock<(T, Room)>,
}

struct Room {
    reservation: Reservation,
    scan_bytes: Arc<AtomicUsize>,
}

impl Drop for Room {
    fn drop(&mut self) {
        self.scan_bytes.fetch_sub(self.reservation.size(), Relaxed);
    }
}

/// Some rows that are about to need a paged dictionary.
#[derive(Clone, Copy)]
pub(super) struct Demand<'a> {
    pub scan: &'a Scan,
    pub file: usize,
    pub dictionary: &'a PagedDictionary,
    /// The column's next ones in that file.
    pub later: &'a [PagedDictionary],
    pub rows: usize,
}

impl Dictionaries {
    pub fn new(columns: usize) -> Self {
        Self {
            entries: (0..columns).map(|_| Recent::default()).collect(),
            lengths: (0..columns).map(|_| Recent::default()).collect(),
            cursors: AtomicUsize::new(0),
            held_bytes: Arc::default(),
        }
    }

    pub fn add_cursor(&self) {
        self.cursors.fetch_add(1, Relaxed);
    }

    /// How many the scan has made.
    pub fn cursors(&self) -> usize {
        self.cursors.load(Relaxed)
    }

    /// Lets go of every dictionary that no cursor is using.
    pub fn release(&self) {
        self.entries.iter().for_each(Recent::release);
        self.lengths.iter().for_each(Recent::release);
    }

    fn room_for(&self, bytes: usize, scan: &Scan) -> Result<Option<Room>> {
        let mut reservation = scan.memory.reservation();
        if self.held_bytes.load(Relaxed) + bytes <= MIN_BYTES {
            reservation.require(bytes)?;
        } else if !reservation.try_resize(bytes) {
            return Ok(None);
        }
        self.held_bytes.fetch_add(reservation.size(), Relaxed);
        Ok(Some(Room { reservation, scan_bytes: self.held_bytes.clone() }))
    }
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Recent<T> {
    /// What `make` makes of the whole dictionary, in about so many `bytes`, or nothing if the rows should fetch their pages.
    pub fn provide<'h>(
        &self,
        demand: Demand,
        held: &'h mut Held<T>,
        bytes: impl Fn(&PagedDictionary) -> usize,
        mut make: impl FnMut(&PagedDictionary) -> Result<T>,
    ) -> Result<Option<&'h T>> {
        let Demand { scan, file, dictionary, later, rows } = demand;
        held.take_if(|slot| slot.id != (file, dictionary.end_block));
        let slot = held.get_or_insert_with(|| self.slot(demand, dictionary));
        if slot.made.get().is_none() && slot.rows_fetched.fetch_add(rows, Relaxed) + rows >= dictionary.pages.len() {
            let mut fill = |slot: &Slot<T>, dictionary: &PagedDictionary, room: Option<Room>| -> Result<()> {
                let Some(room) = room else { return Ok(()) };
                let mut pages = Parts::of(scan, &scan.files[file]);
                dictionary.pages.iter().for_each(|&page| pages.add(page));
                disk::read_ahead(&scan.memory, &pages.into_requests()).wait()?;
                let made = make(dictionary)?;
                slot.made.get_or_init(|| (made, room));
                Ok(())
            };
            let room_for = |dictionary| scan.dictionaries.room_for(bytes(dictionary), scan);
            let ahead = later.iter().take(scan.dictionaries.cursors() / 2);
            for next in ahead.take_while(|_| slot.making.is_locked()) {
                let next_slot = self.slot(demand, next);
                if let Some(_making) = next_slot.making.try_lock().filter(|_| next_slot.made.get().is_none()) {
                    // An error is left to whoever needs that dictionary, if anyone does.
                    let _ = room_for(next).and_then(|room| fill(&next_slot, next, room));
                }
            }
            let _making = disk::lock_behind_reader(&slot.making);
            if slot.made.get().is_none() {
                let mut room = room_for(dictionary)?;
                if room.is_none() {
                    self.release();
                    room = room_for(dictionary)?;
                }
                fill(slot, dictionary, room)?;
            }
        }
        Ok(slot.made.get().map(|(made, _)| made))
    }

    fn slot(&self, demand: Demand, dictionary: &PagedDictionary) -> Arc<Slot<T>> {
        let id = (demand.file, dictionary.end_block);
        let mut slots = self.0.lock();
        if let Some(slot) = slots.iter().find(|slot| slot.id == id) {
            return slot.clone();
        }
        if slots.len() >= demand.scan.dictionaries.cursors() {
            slots.pop_front();
        }
        let slot = Arc::new(Slot { id, rows_fetched: 0.into(), making: Mutex::default(), made: OnceLock::new() });
        slots.push_back(slot.clone());
        slot
    }

    pub fn release(&self) {
        self.0.lock().retain(|slot| Arc::strong_count(slot) > 1);
    }
}
