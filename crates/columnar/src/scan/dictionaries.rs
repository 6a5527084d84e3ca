//! Decides when a scan loads a paged dictionary whole, and shares it between the scan's cursors.
//!
//! Rows fetch their own pages until that has cost about as much as loading them all. A scan that is refused the memory
//! goes on that way, which is slower but needs none.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use memory::Reservation;
use model::{Layout, Result};
use parking_lot::Mutex;

use super::Scan;
use super::requests::Parts;
use crate::VisibleFile;
use crate::encoding::{Entries, PagedDictionary};

/// What a scan's dictionaries may take even when the broker has nothing to lend.
const MIN_BYTES: usize = 1 << 20;

/// The dictionary that each of a scan's columns used last.
pub(super) struct Dictionaries {
    columns: Vec<Mutex<Slot>>,
    held_bytes: Arc<AtomicUsize>,
}

/// A file's position in the scan, and the end block of one of a column's dictionaries there.
type DictionaryId = (usize, u32);

#[derive(Default)]
struct Slot {
    id: DictionaryId,
    rows_fetched: usize,
    loaded: Option<Arc<LoadedDictionary>>,
}

pub(super) struct LoadedDictionary {
    id: DictionaryId,
    pub entries: Entries,
    reservation: Reservation,
    scan_bytes: Arc<AtomicUsize>,
}

impl Drop for LoadedDictionary {
    fn drop(&mut self) {
        self.scan_bytes.fetch_sub(self.reservation.size(), Relaxed);
    }
}

/// Some rows that are about to be decoded with a paged dictionary.
pub(super) struct Demand<'a> {
    pub column: usize,
    pub file: usize,
    pub visible: &'a VisibleFile,
    pub dictionary: &'a PagedDictionary,
    pub layout: Layout,
    pub rows: usize,
}

impl Dictionaries {
    pub fn new(columns: usize) -> Self {
        Self { columns: (0..columns).map(|_| Mutex::default()).collect(), held_bytes: Arc::default() }
    }

    /// Leaves the whole dictionary in `held`, which is the cursor's own, or nothing if the rows should fetch their pages.
    pub fn provide(&self, demand: Demand, held: &mut Option<Arc<LoadedDictionary>>, scan: &Scan) -> Result<()> {
        let id = (demand.file, demand.dictionary.end_block);
        if held.as_ref().is_some_and(|loaded| loaded.id == id) {
            return Ok(());
        }
        *held = None;
        // Whoever waits for this lock while a dictionary is loaded most likely needs the same one.
        let mut slot = disk::lock_behind_reader(&self.columns[demand.column]);
        if slot.id != id {
            *slot = Slot { id, ..Slot::default() };
        }
        slot.rows_fetched += demand.rows;
        if slot.loaded.is_none() && slot.rows_fetched >= demand.dictionary.pages.len() {
            slot.loaded = self.load(id, &demand, scan)?;
        }
        held.clone_from(&slot.loaded);
        Ok(())
    }

    fn load(&self, id: DictionaryId, demand: &Demand, scan: &Scan) -> Result<Option<Arc<LoadedDictionary>>> {
        let bytes = demand.dictionary.loaded_bytes();
        let mut reservation = scan.memory.reservation();
        if self.held_bytes.load(Relaxed) + bytes <= MIN_BYTES {
            reservation.require(bytes)?;
        } else if !reservation.try_resize(bytes) {
            return Ok(None);
        }
        let mut pages = Parts::of(scan, demand.visible);
        demand.dictionary.pages.iter().for_each(|&page| pages.add(page));
        disk::read_ahead(&scan.memory, &pages.into_requests()).wait()?;
        let entries = demand.dictionary.load(&*demand.visible.bytes, demand.layout)?;
        self.held_bytes.fetch_add(reservation.size(), Relaxed);
        Ok(Some(Arc::new(LoadedDictionary { id, entries, reservation, scan_bytes: self.held_bytes.clone() })))
    }

    /// Lets go of every dictionary that no cursor is using.
    pub fn release(&self) {
        self.columns.iter().for_each(|slot| *slot.lock() = Slot::default());
    }
}
