//! Catches up with another copy, and keeps the folder small.
//!
//! Invariant: a file is removed only if the manifest does not name it and its transaction was known to have ended at a
//! moment when the manifest held every commit, so that nothing can name it later. Or else its statement has been
//! [abandoned](crate::abandoning), or was lost with the last process.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use model::{CommitNumber, Result, SqlError, StorageId};
use protocol::{Heartbeat, LiveStorages};

use crate::compaction::{self, Weight};
use crate::footprint::Footprint;
use crate::log::Record;
use crate::log_writer::Work;
use crate::manifest::Entry;
use crate::retiring::Retirement;
use crate::settling::Unsettled;
use crate::store::{State, Store};
use crate::transaction::Transaction;
use crate::{FileId, Recovered};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// A refresh spoils the reads that are under way, so a long log is left alone until even a slow reader can have had it.
const SLOW_READER_BYTES_A_SECOND: u64 = 512 << 10;
/// A longer log is not written again before its reader begins, so it is refreshed only if a reader has to start over.
const LONG_LOG_BYTES: u64 = 32 << 20;
/// Nothing logs a rollback, so a replay holds every write set that was rolled back since the checkpoint. The log is
/// rewritten once those would take this much memory.
const MAX_ROLLED_BACK_BYTES: usize = 8 << 20;

impl Store {
    /// Queues a new checkpoint. What another copy then reads is short and current, and is sound even if the old log had
    /// been damaged under this process. It does so rarely, so that two readers cannot keep spoiling each other's reads.
    pub fn refresh_log(&self) {
        let mut state = self.state.lock();
        let log_bytes = self.progress.borrow().flushed.1.offset;
        let pause = MIN_REFRESH_INTERVAL.max(Duration::from_secs(log_bytes / SLOW_READER_BYTES_A_SECOND));
        let is_first_try = state.refresh_asked_at.replace(Instant::now()).is_none_or(|at| at.elapsed() >= pause);
        if is_first_try && log_bytes > LONG_LOG_BYTES {
            return;
        }
        if state.refreshed_at.is_none_or(|at| at.elapsed() >= pause) && !self.is_rewriting(&state) {
            state.refreshed_at = Some(Instant::now());
            state.rewrite_log(self.identity, Work::RewriteIfRoom);
        }
    }

    /// Returns once no checkpoint is being written, or the log has failed.
    pub async fn checkpointed(&self) {
        let job = self.state.lock().last_rewrite_job;
        let mut progress = self.progress.clone();
        let _ = progress.wait_for(|progress| progress.jobs_flushed >= job || progress.error.is_some()).await;
    }

    /// Grows while a long manifest is being read or written: a sign of life for a commit that waits behind it.
    pub fn manifest_bytes_handled(&self) -> u64 {
        self.manifest_bytes_read.load(Ordering::Relaxed) + self.bytes_flushed_in_steps()
    }

    /// Grows while a long checkpoint or write set is being written.
    pub fn bytes_flushed_in_steps(&self) -> u64 {
        self.progress.borrow().stepped_bytes
    }

    pub(crate) fn note_manifest_read(&self, bytes: u64) {
        self.manifest_bytes_read.fetch_add(bytes, Ordering::Relaxed);
    }

    pub(crate) fn is_rewriting(&self, state: &State) -> bool {
        self.progress.borrow().jobs_flushed < state.last_rewrite_job
    }

    /// Part of the log, for a copy that needs a manifest. Should the log be rewritten between two reads, the hashes of
    /// the spliced result will not chain.
    pub fn read_log(&self, offset: u64, max_bytes: usize) -> Result<Bytes> {
        let mut log = File::open(&self.log_path)?;
        log.seek(SeekFrom::Start(offset))?;
        let mut bytes = Vec::new();
        disk::watched(disk::DiskWork::Read, || log.take(max_bytes as u64).read_to_end(&mut bytes))?;
        Ok(bytes.into())
    }

    /// Takes another copy's manifest, if it is further along. Files that both name are kept, and the rest are missing.
    pub fn adopt(&self, other: Recovered) {
        let mut state = self.state.lock();
        if other.applied() > state.logged.applied() {
            let horizon = state.logged.manifest.horizon;
            let retired_through = state.logged.manifest.retired_through.max(other.manifest.retired_through);
            state.logged.manifest = other.manifest;
            state.logged.manifest.retired_through = retired_through;
            state.retirable = None;
            state.adoptions += 1;
            self.files.undo_log().note_beyond_repair(false);
            state.logged.manifest.reclaim(horizon, &[]);
            (state.sweep, state.last_file_counts) = (0, None);
            state.rewrite_log(self.identity, Work::Rewrite);
        }
    }

    /// Forgets what no snapshot at or after `horizon` can see, and any storage that `live` does not list. `live` may be
    /// given only if the manifest stands exactly at the commit from which it was listed.
    pub fn reclaim(&self, horizon: CommitNumber, live: Option<&LiveStorages>) {
        let mut state = self.state.lock();
        let mut dropped = Vec::new();
        if let Some(live) = live {
            dropped.extend(state.storages_outside(live));
            state.sweep = live.sweep;
        }
        state.reclaim(horizon, dropped);
    }

    /// Follows a heartbeat's horizon. If history is kept, that takes effect at a later [`Store::tidy`]. `is_at_end` says
    /// whether the manifest stands exactly at the heartbeat's last commit.
    pub fn follow_horizon(&self, heartbeat: &Heartbeat, is_at_end: bool) {
        let live = heartbeat.live_storages.as_ref().filter(|_| is_at_end);
        let Some(order) = heartbeat.history else { return self.reclaim(heartbeat.horizon, live) };
        let state = &mut *self.state.lock();
        self.files.undo_log().follow(heartbeat, order, state.sweep, is_at_end);
        if let Some(live) = live {
            state.sweep = live.sweep;
            let (_, known) = state.retirable.take().unwrap_or_default();
            let passed_by =
                |storage| known.get(&storage).map_or(heartbeat.horizon, |known| heartbeat.horizon.min(*known));
            let dropped = state.storages_outside(live).map(|storage| (storage, passed_by(storage))).collect();
            state.retirable = Some((heartbeat.horizon, dropped));
        } else if is_at_end && order.sweep == state.sweep {
            let (horizon, _) = state.retirable.get_or_insert_default();
            *horizon = heartbeat.horizon.max(*horizon);
        }
    }

    /// Moves the horizon as far as it may go, once the undo log has all that is to be kept.
    fn retire(&self) -> Result<()> {
        let state = self.state.lock();
        let manifest = &state.logged.manifest;
        let is_due = |(horizon, dropped): &(_, HashMap<_, _>)| *horizon > manifest.horizon || !dropped.is_empty();
        let is_known = self.files.undo_log().sweep() == Some(state.sweep);
        let Some((horizon, dropped)) = state.retirable.clone().filter(|it| is_known && is_due(it)) else {
            return Ok(());
        };
        let mut retirement = Retirement::of(manifest, horizon, dropped);
        let adoptions = state.adoptions;
        let interval = if state.pressure.is_crowded { Duration::ZERO } else { self.chunk_interval };
        drop(state);
        if !self.files.undo_log().keep(&mut retirement, &self.files, interval)? {
            return Ok(());
        }
        let state = &mut *self.state.lock();
        if state.adoptions != adoptions {
            return Ok(());
        }
        let horizon = retirement.horizon;
        if !retirement.is_empty() {
            state.logged.manifest.retired_through = Some(horizon);
            state.append(Record::Retired(horizon));
        }
        state
            .retirable
            .iter_mut()
            .for_each(|(_, dropped)| dropped.retain(|it, _| !retirement.dropped.contains_key(it)));
        state.reclaim(horizon, retirement.dropped.into_keys().collect());
        Ok(())
    }

    /// Removes garbage files, and shrinks the manifest and the log. It uses the disk, and fails if that has.
    pub fn tidy(&self) -> Result<()> {
        self.log_path.metadata().map_err(|error| SqlError::from(error).context("looking for the log"))?;
        self.pages.check()?;
        self.files.disk().examine(&self.log_path);
        self.retire()?;
        let removed = self.remove_garbage();
        self.files.close_idle();
        columnar::forget_footers_of_removed_files();
        columnar::forget_useless_key_directories(removed.into_iter().map(FileId::cache_key));
        self.save_scrub_state();
        let unsettled = Unsettled::of(&self.state.lock().logged.manifest);
        unsettled
            .settle(&self.pages, |storage, file, rows| self.state.lock().logged.manifest.settle(storage, file, rows))?;
        let mut state = self.state.lock();
        state.inline_bytes = state.count_inline_bytes();
        state.review_footprint();
        state.unapplied_bytes = state.count_unapplied_bytes();
        let is_due = self.progress.borrow().is_due_for_rewrite || state.rolled_back_bytes > MAX_ROLLED_BACK_BYTES;
        if is_due && !self.is_rewriting(&state) {
            state.rewrite_log(self.identity, Work::RewriteIfRoom);
        }
        Ok(())
    }

    /// Shrinks the undo log. It may use the disk for seconds.
    pub fn tidy_history(&self) -> Result<()> {
        self.files.undo_log().tidy(self.files.disk(), self.merged_chunks)
    }

    /// Does not wait for the next [`Store::tidy`], since the next attempt may need the room. It uses the disk.
    pub fn remove_abandoned_files(&self) {
        let abandoned = self.state.lock().abandoned_files();
        if abandoned.into_iter().any(|file| self.files.can_supply(file)) {
            columnar::forget_useless_key_directories(self.remove_garbage().into_iter().map(FileId::cache_key));
        }
    }

    /// Returns the files that it has removed.
    fn remove_garbage(&self) -> Vec<FileId> {
        let present = self.files.present();
        let state = self.state.lock();
        let prepared = state.logged.prepared.values().flat_map(|writes| writes.files());
        let mut named: Vec<_> = state.logged.manifest.files().chain(prepared).map(|file| file.id).collect();
        named.extend(state.logged.shelved.values().flat_map(|shelved| &shelved.files));
        let open = state.open.clone();
        let abandoned = state.abandoned_files();
        drop(state);
        named.sort_unstable();
        self.remove_leftovers(&open, |file| named.binary_search(file).is_ok());
        let is_garbage = |file: &FileId| {
            (open.has_ended(file.txn) || abandoned.contains(file)) && named.binary_search(file).is_err()
        };
        present.into_iter().filter(is_garbage).inspect(|file| self.files.remove(*file)).collect()
    }

    /// The tables that compaction would improve, beginning with the one that changed last.
    pub fn untidy(&self) -> Vec<StorageId> {
        let manifest = &self.state.lock().logged.manifest;
        let is_untidy = |storage: &StorageId| {
            let live = manifest.entries_of(*storage).iter().filter(|entry| entry.removed.is_none());
            compaction::choose(&live.map(Weight::from).collect::<Vec<_>>(), false).is_some()
        };
        let mut untidy: Vec<_> = manifest.storages().filter(is_untidy).collect();
        untidy.sort_by_key(|storage| std::cmp::Reverse(manifest.last_change_of(*storage)));
        untidy
    }

    /// The tables that have [old](compaction::is_old) files, if there is room to rewrite those. May use the disk.
    pub fn storages_to_rewrite(&self) -> Vec<StorageId> {
        let storages: Vec<_> = {
            let manifest = &self.state.lock().logged.manifest;
            let is_old = |entry: &Entry| entry.removed.is_none() && compaction::is_old(&entry.file.summary);
            manifest.storages().filter(|storage| manifest.entries_of(*storage).iter().any(is_old)).collect()
        };
        if !storages.is_empty() && self.has_room_to_rewrite() { storages } else { Vec::new() }
    }

    /// Snapshots and history keep what has been rewritten, so that stops while less is free than half of what this copy holds.
    fn has_room_to_rewrite(&self) -> bool {
        let held: u64 = self.state.lock().logged.manifest.files().map(|file| file.length).sum();
        self.files.free_bytes().is_ok_and(|free| free >= held / 2 + compaction::MIN_FREE_BYTES_TO_REWRITE)
    }
}

impl State {
    fn storages_outside(&self, live: &LiveStorages) -> impl Iterator<Item = StorageId> {
        let live: HashSet<_> = live.storages.iter().copied().collect();
        self.logged.manifest.storages().filter(move |storage| !live.contains(storage))
    }

    fn reclaim(&mut self, horizon: CommitNumber, dropped: Vec<StorageId>) {
        self.logged.manifest.reclaim(horizon, &dropped);
        if !dropped.is_empty() {
            self.append(Record::Dropped { horizon, storages: dropped });
        }
    }

    fn count_unapplied_bytes(&self) -> usize {
        let mut work = Footprint::default();
        self.work.values().for_each(|transaction| transaction.add_to(&mut work));
        let shelved: usize = self.logged.shelved.values().map(|shelved| shelved.resident_bytes()).sum();
        work.bytes() + shelved + self.logged.prepared.values().map(|writes| writes.resident_bytes()).sum::<usize>()
    }

    fn count_inline_bytes(&self) -> usize {
        let uncommitted = self.work.values().flat_map(Transaction::files);
        self.logged.manifest.files().chain(uncommitted).filter_map(|file| file.inline.as_ref()).map(Bytes::len).sum()
    }
}
