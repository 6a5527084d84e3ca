//! Moves what the horizon has passed from the manifest to the undo log.
//!
//! A copy is not told which commit dropped a storage. But it moves its horizon only with the list of storages that
//! belongs to that horizon, so the storage goes into the chunk whose range has that commit, on every copy.
//!
//! Invariant: the manifest forgets nothing that a named snapshot needs until that is flushed in a chunk.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use columnar::RowSet;
use model::{CommitNumber, Result, SqlState, StorageId};
use protocol::{Heartbeat, HistoryOrder, Retention};

use crate::Files;
use crate::manifest::{Entry, Manifest};
use crate::undo::chunk::{ChunkWriter, Frame};
use crate::undo::{Orders, Undo, UndoLog, note_left_out};

/// What the manifest would forget if its horizon moved.
pub(crate) struct Retirement {
    /// The manifest's [`Manifest::retired_through`] and horizon before the move.
    after: CommitNumber,
    old_horizon: CommitNumber,
    pub horizon: CommitNumber,
    /// Each with the first horizon that was known to have passed its drop.
    pub dropped: HashMap<StorageId, CommitNumber>,
    entries: Vec<(StorageId, Entry)>,
}

impl Retirement {
    pub fn of(manifest: &Manifest, horizon: CommitNumber, dropped: HashMap<StorageId, CommitNumber>) -> Retirement {
        let old_horizon = manifest.horizon;
        let horizon = horizon.max(old_horizon);
        let mut entries = Vec::new();
        for storage in manifest.storages().filter(|storage| !storage.is_temporary()) {
            let is_dropped = dropped.contains_key(&storage);
            let is_changed = |entry: &&Entry| {
                is_dropped
                    || entry.removed.is_some_and(|removed| removed <= horizon)
                    || entry.deletes_through(horizon).len() > entry.deletes_through(old_horizon).len()
            };
            if is_dropped || manifest.last_change_of(storage) > Some(old_horizon) {
                entries.extend(manifest.entries_of(storage).iter().filter(is_changed).map(|it| (storage, it.clone())));
            }
        }
        Retirement { after: manifest.retired_through.unwrap_or_default(), old_horizon, horizon, dropped, entries }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn write(&self, log: &UndoLog, retention: &Retention, files: &Files) -> Result<()> {
        let mut writer = ChunkWriter::new(&log.folder, log.new_id(self.after, self.horizon))?;
        // One of these may be repaired just after it has been linked.
        let damaged_before = files.damaged();
        let mut left_out = BTreeMap::new();
        for (storage, entry) in &self.entries {
            let mut push = |until, undo: &dyn Fn() -> Result<Undo>| {
                // A commit may add a file and delete from it too, which no snapshot has to undo.
                if until <= entry.added {
                    return Ok(());
                }
                if !retention.keeps_any(*storage, entry.added..until) {
                    note_left_out(&mut left_out, *storage, until);
                    return Ok(());
                }
                writer.push(&Frame::new(*storage, entry.added..until, &undo()?)?, |id, path| files.link(id, path))
            };
            let removed = entry.removed.filter(|removed| *removed <= self.horizon);
            for (commit, rows) in entry.deletes_through(self.horizon) {
                if *commit > self.old_horizon && Some(*commit) != removed {
                    push(*commit, &|| Ok(Undo::Rows { file: entry.file.id, rows: rows.clone() }))?;
                }
            }
            if let Some(until) = removed.or(self.dropped.get(storage).copied()) {
                push(until, &|| {
                    let deleted = entry.deleted_at(CommitNumber(until.0 - 1)).load()?.unwrap_or_default();
                    Ok(Undo::File { record: entry.file.clone(), deleted: RowSet::new(Arc::unwrap_or_clone(deleted)) })
                })?;
            }
        }
        let floor = retention.floor.min(self.horizon);
        let purged = left_out.into_iter().filter(|(_, own)| *own > floor).collect();
        let complete_for = Retention { floor, snapshots: retention.snapshots.clone(), purged };
        log.replace(&[], Some(writer.finish(complete_for, files.disk())?));
        damaged_before.into_iter().chain(files.damaged()).for_each(|file| log.doubt_links_to(file));
        Ok(())
    }
}

impl UndoLog {
    /// Notes what a heartbeat says is kept. `sweep` is the last that the store has followed.
    pub(crate) fn follow(&self, heartbeat: &Heartbeat, order: HistoryOrder, sweep: u64, is_at_end: bool) {
        let mut current = self.orders.lock();
        // The lists are empty until a sweep that comes after the first order.
        let orders = current.get_or_insert_with(|| Orders { sweep, ..Orders::default() });
        let floor = orders.retention.floor.max(order.floor);
        // The store follows a late list only if it is at that heartbeat's end, and is then sent the latest again.
        let is_news = |sweep| sweep > orders.sweep || (sweep < orders.sweep && is_at_end);
        if let Some(live) = heartbeat.live_storages.as_ref().filter(|live| is_news(live.sweep)) {
            let retention = Retention { floor, snapshots: live.snapshots.clone(), purged: live.purged.clone() };
            *orders = Orders { sweep: live.sweep, horizon: heartbeat.horizon, retention: Arc::new(retention) };
        } else if order.sweep == orders.sweep {
            orders.horizon = orders.horizon.max(heartbeat.horizon);
        }
        if floor > orders.retention.floor {
            Arc::make_mut(&mut orders.retention).floor = floor;
        }
    }

    pub(crate) fn sweep(&self) -> Option<u64> {
        self.orders.lock().as_ref().map(|orders| orders.sweep)
    }

    /// Writes what is to be kept of a retirement. Returns whether the manifest may now forget it.
    pub(crate) fn keep(&self, retirement: &mut Retirement, files: &Files, interval: Duration) -> Result<bool> {
        let Some(Orders { retention, horizon: known, .. }) = self.orders() else { return Ok(false) };
        if retirement.is_empty() || retirement.horizon <= retirement.after.max(retention.oldest()) {
            return Ok(true);
        }
        let is_early = self.last_written.lock().is_some_and(|at| at.elapsed() < interval);
        if known < retirement.horizon || (is_early && !self.is_short_of_room()) {
            return Ok(false);
        }
        *self.last_written.lock() = Some(Instant::now());
        retirement.entries.sort_by_key(|(storage, entry)| (*storage, entry.added));
        match retirement.write(self, &retention, files) {
            // The horizon waits for room, unless a write is waiting for the horizon.
            Err(error) if error.state == SqlState::DISK_FULL && !self.has_refused_lately() => Ok(false),
            Err(error) if error.state == SqlState::DISK_FULL => {
                self.shed_floor.fetch_max(retirement.horizon.0, Relaxed);
                Ok(!retention.names_any(CommitNumber(0)..retirement.horizon))
            }
            // The disk's own watch reports a failing disk, and the horizon waits meanwhile.
            Err(error) if error.state == SqlState::IO_ERROR => {
                tracing::warn!(%error, "could not write history");
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        }
    }
}
