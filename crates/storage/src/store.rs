//! A copy's state: the manifest, the prepared transactions and the unprepared work.
//!
//! The state changes in memory, under one lock that is never held across the disk, and the log follows. Unprepared work
//! is in no log: it dies with the process. If no mirror has taken it over, its transaction is told so when it next
//! names that work.
//!
//! This file opens a store. [`crate::committing`], [`crate::upkeep`] and [`crate::log_damage`] change it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use disk::PageFile;
use model::{CommitNumber, Epoch, Result, SqlError, StorageId, TxnId};
use parking_lot::Mutex;
use protocol::OpenTransactions;
use tokio::sync::watch;

use crate::abandoning::Attempts;
use crate::file_counts::{FileCounts, LastFileCounts};
use crate::footprint::Footprint;
use crate::footprint_shares::FootprintShares;
use crate::log::Record;
use crate::log_writer::{LogTask, LogWriter, Progress, Work};
use crate::manifest::Entry;
use crate::past_listings::PastListings;
use crate::pressure::Pressure;
use crate::recovery::{Checkpoint, Found};
use crate::scrub_state::ScrubState;
use crate::transaction::Transaction;
use crate::{
    Condition, Disk, FileId, FileRecord, Files, Identity, OtherCopy, Recovered, Settings, permutation, quarantine,
};

pub struct Store {
    pub(crate) identity: Identity,
    pub(crate) folder: PathBuf,
    pub(crate) log_path: PathBuf,
    pub(crate) files: Arc<Files>,
    pub(crate) pages: Arc<PageFile>,
    permutations: Arc<PageFile>,
    pub(crate) past_listings: PastListings,
    pub(crate) file_numbers: AtomicU32,
    /// How much of other copies' logs has been read, ever.
    pub(crate) manifest_bytes_read: AtomicU64,
    pub(crate) inline_budget_bytes: usize,
    /// What small commits have put in the log since merges last had room.
    pub(crate) reserve_taken_by_small_commits: Mutex<u64>,
    /// The files that the last process left, until a write claims them.
    pub(crate) leftovers: Mutex<HashSet<FileId>>,
    pub(crate) part_bytes: usize,
    pub(crate) chunk_interval: Duration,
    pub(crate) merged_chunks: usize,
    pub(crate) scrub: Mutex<ScrubState>,
    /// The scrub's state as it is on the disk.
    pub(crate) saved_scrub: Mutex<ScrubState>,
    /// Whether a damaged log has been set aside, and not yet released.
    pub(crate) has_quarantine: AtomicBool,
    /// Dropped before `state`, which tells a log thread that is waiting for space to give up.
    pub(crate) progress: watch::Receiver<Progress>,
    pub(crate) state: Mutex<State>,
}

pub(crate) struct State {
    pub(crate) logged: Recovered,
    pub(crate) log: LogWriter,
    pub(crate) last_rewrite_job: u64,
    /// The log on the disk is known to be damaged until this job has been flushed.
    pub(crate) log_repair_job: u64,
    pub(crate) refreshed_at: Option<Instant>,
    pub(crate) refresh_asked_at: Option<Instant>,
    pub(crate) tenure: Option<Epoch>,
    pub(crate) work: BTreeMap<TxnId, Transaction>,
    pub(crate) attempts: BTreeMap<TxnId, Attempts>,
    /// The open transactions, as the leader last reported them at a moment when the manifest held every commit.
    pub(crate) open: OpenTransactions,
    pub(crate) sweep: u64,
    /// How far the horizon may move once the undo log has what that passes, and the storages that go then.
    pub(crate) retirable: Option<(CommitNumber, HashMap<StorageId, CommitNumber>)>,
    /// Counts the manifests that have been adopted.
    pub(crate) adoptions: u64,
    pub(crate) pressure: Pressure,
    pub(crate) inline_bytes: usize,
    /// What the write sets that were rolled back since the last checkpoint would take in a replay.
    pub(crate) rolled_back_bytes: usize,
    pub(crate) unapplied_bytes: usize,
    /// The transaction whose commit comes next, if it was found on the shelf.
    pub(crate) awaited: Option<TxnId>,
    pub(crate) footprint: Footprint,
    pub(crate) footprint_limit_bytes: usize,
    pub(crate) footprint_shares: FootprintShares,
    pub(crate) last_file_counts: Option<LastFileCounts>,
}

impl Store {
    /// Refuses a folder of another cluster or segment, or whose log it cannot read, before changing anything in it.
    pub fn open(folder: &Path, identity: Identity, other_copy: OtherCopy) -> Result<Arc<Store>> {
        let (store, log) = Store::open_with(folder, identity, other_copy, Settings::default())?;
        store.state.lock().log.run_in_background(log)?;
        Ok(store)
    }

    /// Like [`Store::open`], but starts no thread. The log is written only when the caller has the [`LogTask`] do so.
    pub fn open_with(
        folder: &Path,
        identity: Identity,
        other_copy: OtherCopy,
        settings: Settings,
    ) -> Result<(Arc<Store>, LogTask)> {
        crate::set_aside::set_aside_remains(folder, &Disk::new(settings.medium.clone()))?;
        let log_path = folder.join("log");
        let pages = PageFile::new(folder.to_owned(), memory::Sizes::of_process().unpaged_bytes);
        let found = Recovered::read(&log_path, identity, &pages, &|_, _| {})?;
        let files = Files::open(folder, Disk::new(settings.medium.clone()), other_copy)?;
        let (logged, extent) = match found {
            Found::Sound(logged, extent) => (logged, Some(extent)),
            Found::Nothing if files.present().is_empty() => (Recovered::default(), None),
            Found::Nothing => {
                let kept = quarantine::set_aside(folder, files.disk())?;
                tracing::error!("the log is missing; the data files are kept in {}", kept.display());
                (Recovered::default(), None)
            }
            Found::Damaged { prefix, sound_bytes } => {
                let kept = quarantine::set_aside(folder, files.disk())?;
                tracing::error!("the log is damaged at byte {sound_bytes}; it is kept in {}", kept.display());
                (prefix.unwrap_or_default(), None)
            }
        };
        let from = extent.ok_or_else(|| logged.checkpoint(identity));
        let scrub = ScrubState::read(folder).unwrap_or_default();
        scrub.damaged.iter().for_each(|file| files.note(*file, Condition::Damaged));
        let (log, task) = LogWriter::open(&log_path, from, logged.applied(), files.clone(), &settings)?;
        let open = OpenTransactions::default();
        let state = State {
            footprint: Footprint::of(&logged.manifest),
            footprint_limit_bytes: usize::MAX,
            footprint_shares: FootprintShares::default(),
            logged,
            log,
            tenure: None,
            work: BTreeMap::new(),
            attempts: BTreeMap::new(),
            open,
            sweep: 0,
            retirable: None,
            adoptions: 0,
            pressure: Pressure::within(usize::MAX),
            inline_bytes: 0,
            rolled_back_bytes: 0,
            unapplied_bytes: 0,
            awaited: None,
            last_file_counts: None,
            last_rewrite_job: 0,
            log_repair_job: 0,
            refreshed_at: None,
            refresh_asked_at: None,
        };
        let store = Store {
            identity,
            folder: folder.to_owned(),
            log_path,
            reserve_taken_by_small_commits: Mutex::default(),
            leftovers: Mutex::new(files.present().into_iter().collect()),
            files,
            pages,
            permutations: PageFile::new(folder.to_owned(), permutation::BUDGET_BYTES),
            past_listings: PastListings::default(),
            file_numbers: AtomicU32::new(0),
            manifest_bytes_read: AtomicU64::new(0),
            inline_budget_bytes: settings.inline_budget_bytes,
            part_bytes: settings.part_bytes,
            chunk_interval: settings.chunk_interval,
            merged_chunks: settings.merged_chunks,
            saved_scrub: Mutex::new(scrub.clone()),
            scrub: Mutex::new(scrub),
            has_quarantine: AtomicBool::new(quarantine::is_in_use(folder)?),
            progress: task.progress(),
            state: Mutex::new(state),
        };
        Ok((Arc::new(store), task))
    }

    /// How many manifests it has taken from other copies since it was opened.
    pub fn adoptions(&self) -> u64 {
        self.state.lock().adoptions
    }

    /// A file that its owner keeps for as long as this copy lacks files that it has never had.
    pub fn backfill_marker(&self) -> PathBuf {
        self.folder.join("backfilling")
    }

    /// From now on, refuses the statements that would leave a process of this size without room for queries.
    pub fn keep_within(&self, memory_cap_bytes: usize) {
        let mut state = self.state.lock();
        state.footprint_limit_bytes = Footprint::limit_within(memory_cap_bytes);
        state.pressure = Pressure::within(memory_cap_bytes);
        state.review_footprint();
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    pub fn files(&self) -> &Arc<Files> {
        &self.files
    }

    pub(crate) fn check_room_to_log(&self, bytes: u64) -> Result<()> {
        Ok(crate::disk::free_bytes_to_log(bytes).map_or(Ok(()), |wanted| self.files.make_room(wanted))?)
    }

    pub(crate) fn check_room_to_adopt(&self, log_bytes: u64) -> Result<()> {
        Ok(crate::disk::free_bytes_to_adopt(log_bytes).map_or(Ok(()), |wanted| self.files.make_room(wanted))?)
    }

    pub fn pages(&self) -> &Arc<PageFile> {
        &self.pages
    }

    pub(crate) fn permutations(&self) -> &Arc<PageFile> {
        &self.permutations
    }

    pub fn applied(&self) -> CommitNumber {
        self.state.lock().logged.applied()
    }

    pub fn durable(&self) -> CommitNumber {
        self.progress.borrow().durable
    }

    pub fn horizon(&self) -> CommitNumber {
        self.state.lock().logged.manifest.horizon
    }

    pub fn sweep(&self) -> u64 {
        self.state.lock().sweep
    }

    /// How long the disk has been stuck, failing, or too full for the log.
    pub fn disk_stall(&self) -> Duration {
        let stuck_for = self.progress.borrow().busy_since.map_or(Duration::ZERO, |since| since.elapsed());
        stuck_for.max(self.files.disk().unfit_for())
    }

    /// Counts the files in the manifest that are missing, unverified or damaged. The counts may be cached.
    pub fn file_counts(&self) -> FileCounts {
        let state = &mut *self.state.lock();
        state.last_file_counts.take_if(|last| !last.will_do(&self.files));
        state
            .last_file_counts
            .get_or_insert_with(|| LastFileCounts::take(&state.logged.manifest, &self.files))
            .file_counts
    }

    /// The length of all the files that the manifest names, whether or not they are here.
    pub fn stored_bytes(&self) -> u64 {
        self.state.lock().logged.manifest.files().map(|file| file.length).sum()
    }

    /// Lists the manifest's files that are in the `wanted` condition, oldest first within each table.
    pub fn files_that_are(&self, wanted: Condition) -> Vec<Arc<FileRecord>> {
        if self.file_counts().rules_out(wanted) {
            return Vec::new();
        }
        let mut files: Vec<_> = self.state.lock().logged.manifest.files().cloned().collect();
        files.retain(|file| self.files.condition(file) == wanted);
        files
    }

    /// Lists the storages that have a file which is known to be damaged.
    pub fn damaged_storages(&self) -> Vec<StorageId> {
        if self.file_counts().rules_out(Condition::Damaged) {
            return Vec::new();
        }
        let damaged = self.files.damaged();
        let is_damaged = |entry: &Entry| entry.file.parts().any(|file| damaged.binary_search(&file.id).is_ok());
        let manifest = &self.state.lock().logged.manifest;
        manifest.storages().filter(|storage| manifest.entries_of(*storage).iter().any(is_damaged)).collect()
    }

    /// Returns when the log can no longer be written.
    pub async fn broken(&self) -> SqlError {
        let mut progress = self.progress.clone();
        while progress.changed().await.is_ok() {}
        progress.borrow().error.clone().unwrap_or_else(|| SqlError::internal("the log's thread ended"))
    }
}

impl State {
    pub fn append(&mut self, record: Record) {
        self.log.queue(Work::Append(record), self.logged.applied());
    }

    pub fn rewrite_log(&mut self, identity: Identity, work: fn(Checkpoint) -> Work) {
        self.log.queue(work(self.logged.checkpoint(identity)), self.logged.applied());
        self.last_rewrite_job = self.log.jobs_queued;
        self.rolled_back_bytes = 0;
    }

    pub fn review_footprint(&mut self) {
        let mut footprint = Footprint::of(&self.logged.manifest);
        self.work.values().for_each(|work| work.add_to(&mut footprint));
        footprint.merge(self.footprint_shares.recount(&self.logged.manifest, &self.work));
        self.footprint = footprint;
        self.pressure.review(&self.logged.manifest, footprint, footprint.spare_bytes(self.footprint_limit_bytes));
    }
}
