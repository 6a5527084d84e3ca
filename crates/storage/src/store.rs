//! A copy's state: the manifest, the prepared transactions and the unprepared work.
//!
//! The state changes in memory, under one lock that is never held across the disk, and the log follows. Unprepared work
//! is in no log: it dies with the process. If no mirror has taken it over, its transaction is told so when it next
//! names that work.
//!
//! Invariant: a file is removed only if the manifest does not name it and its transaction was known to have ended at a
//! moment when the manifest held every commit, so that nothing can name it later.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use memory::PageFile;
use model::{CommitNumber, Epoch, OwnWrites, Result, SqlError, StorageId, TxnId, codec};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use parking_lot::Mutex;
use protocol::{CommitStore, Heartbeat, Label, LiveStorages, OpenTransactions, Watermark, WriteSetDigest};
use roaring::RoaringBitmap;
use tokio::sync::watch;

use crate::compaction::{self, Weight};
use crate::file_counts::{FileCounts, LastFileCounts};
use crate::footprint::Footprint;
use crate::log::{Reader, Record};
use crate::log_writer::{LogTask, LogWriter, Progress, Work};
use crate::manifest::{Entry, Listing, Manifest};
use crate::pressure::Pressure;
use crate::recovery::{Checkpoint, Found};
use crate::retiring::Retirement;
use crate::scrub::ScrubState;
use crate::settling::{self, Unsettled};
use crate::shelf::{BACKLOG_BYTES, Shelved};
use crate::transaction::{Transaction, WorkUpdate, work_lost};
use crate::{
    Condition, Disk, FileId, FileRecord, Files, Identity, OtherCopy, Recovered, Settings, WriteSet, WriteSetPart,
    conflicts, permutation, quarantine,
};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// A refresh spoils the reads that are under way, so a long log is left alone until even a slow reader can have had it.
const SLOW_READER_BYTES_A_SECOND: u64 = 512 << 10;
/// A longer log is not written again before its reader begins, so it is refreshed only if a reader has to start over.
const LONG_LOG_BYTES: u64 = 32 << 20;
/// Nothing logs a rollback, so a replay holds every write set that was rolled back since the checkpoint. The log is
/// rewritten once those would take this much memory.
const MAX_ROLLED_BACK_BYTES: usize = 8 << 20;
const FEW_FILES: usize = 64;

pub struct Store {
    identity: Identity,
    pub(crate) folder: PathBuf,
    log_path: PathBuf,
    files: Arc<Files>,
    pages: Arc<PageFile>,
    permutations: Arc<PageFile>,
    file_numbers: AtomicU32,
    /// How much of other copies' logs has been read, ever.
    manifest_bytes_read: AtomicU64,
    inline_budget_bytes: usize,
    part_bytes: usize,
    chunk_interval: Duration,
    merged_chunks: usize,
    scrub: Mutex<ScrubState>,
    /// The scrub's state as it is on the disk.
    saved_scrub: Mutex<ScrubState>,
    /// Whether a damaged log has been set aside, and not yet released.
    has_quarantine: AtomicBool,
    /// Dropped before `state`, which tells a log thread that is waiting for space to give up.
    progress: watch::Receiver<Progress>,
    state: Mutex<State>,
}

struct State {
    logged: Recovered,
    log: LogWriter,
    last_rewrite_job: u64,
    /// The log on the disk is known to be damaged until this job has been flushed.
    log_repair_job: u64,
    refreshed_at: Option<Instant>,
    refresh_asked_at: Option<Instant>,
    tenure: Option<Epoch>,
    work: BTreeMap<TxnId, Transaction>,
    /// The open transactions, as the leader last reported them at a moment when the manifest held every commit.
    open: OpenTransactions,
    sweep: u64,
    /// How far the horizon may move once the undo log has what that passes, and the storages that go then.
    retirable: Option<(CommitNumber, HashMap<StorageId, CommitNumber>)>,
    /// Counts the manifests that have been adopted.
    adoptions: u64,
    pressure: Pressure,
    inline_bytes: usize,
    /// What the write sets that were rolled back since the last checkpoint would take in a replay.
    rolled_back_bytes: usize,
    unapplied_bytes: usize,
    /// The transaction whose commit comes next, if it was found on the shelf.
    awaited: Option<TxnId>,
    footprint: Footprint,
    footprint_limit_bytes: usize,
    last_file_counts: Option<LastFileCounts>,
}

/// Opening, and what the copy knows of itself.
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
        let log_path = folder.join("log");
        let pages = PageFile::new(folder.to_owned(), settling::BUDGET_BYTES);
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
            logged,
            log,
            tenure: None,
            work: BTreeMap::new(),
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
            files,
            pages,
            permutations: PageFile::new(folder.to_owned(), permutation::BUDGET_BYTES),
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
        Ok(self.files.make_room(|| crate::disk::check_room_to_log(&self.log_path, bytes))?)
    }

    pub(crate) fn check_room_to_adopt(&self, log_bytes: u64) -> Result<()> {
        Ok(self.files.make_room(|| crate::disk::check_room_to_adopt(&self.log_path, log_bytes))?)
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

    /// How long the disk has been stuck, full or failing.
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

/// Transactions.
impl Store {
    /// Only mirrored work outlasts a tenure, because only its write sets are labelled with the tenure that made them.
    pub fn set_tenure(&self, tenure: Option<Epoch>) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.tenure, tenure) != tenure {
            state.work.retain(|_, work| work.is_mirrored);
        }
    }

    /// Gathers a transaction's work and queues it for the log. The caller has applied every commit that could conflict
    /// with it, and the transaction's locks keep others away until it ends. It may
    /// [use the disk](Store::is_slow_to_prepare).
    pub fn prepare(&self, txn: TxnId, statements: &RoaringBitmap) -> Result<Arc<WriteSet>> {
        self.check_log()?;
        self.unshelve(txn)?;
        let mut state = self.state.lock();
        let tenure = state.tenure.ok_or_else(primary_changed)?;
        if let Some(prepared) = state.prepare_again(txn, statements, tenure) {
            return Ok(prepared);
        }
        let work = state.work.get(&txn).ok_or_else(work_lost)?;
        let counted = work.counting(statements)?;
        drop(state);
        let mut tables = counted.writes(|storage| !storage.is_scratch(), &self.pages)?;
        for (storage, writes) in &mut tables {
            conflicts::reconcile(&|file| self.entry(*storage, file), writes, conflicts::LATEST, &self.pages)?;
        }
        let mut writes = WriteSet { txn, statements: statements.clone(), tables, label: None };
        self.check_room_to_log(model::codec::checked_size(&writes)? as u64)?;
        let mut state = self.state.lock();
        if state.tenure != Some(tenure) {
            return Err(primary_changed());
        }
        if let Some(prepared) = state.prepare_again(txn, statements, tenure) {
            return Ok(prepared);
        }
        let work = state.work.get(&txn).ok_or_else(work_lost)?;
        work.require(statements)?;
        writes.label = work.is_mirrored.then_some(tenure);
        let writes = Arc::new(writes);
        state.record_prepared(writes.clone());
        Ok(writes)
    }

    /// Whether preparing a transaction may use the disk: it deletes or moves rows, or has many files to measure.
    pub fn is_slow_to_prepare(&self, txn: TxnId) -> bool {
        let is_slow = |work: &Transaction| work.changes_rows() || work.files().nth(FEW_FILES).is_some();
        self.state.lock().work.get(&txn).is_some_and(is_slow)
    }

    /// The parts in which to send a write set, or none if it goes whole. May read the disk.
    pub fn parts_of(&self, writes: &WriteSet) -> Vec<WriteSetPart> {
        writes.parts(self.part_bytes).into_iter().flatten().collect()
    }

    /// Lets the zones and bitmaps of a primary's write set, or of a part of one, leave memory. May write to the disk.
    /// Fails if the disk has no room for them and for the log's record.
    pub fn place_prepared(&self, writes: &WriteSet) -> Result<()> {
        // A call that is repeated needs no more room.
        if self.state.lock().logged.held(writes.txn).is_none() {
            self.check_room_to_log(codec::encoded_size(writes) as u64)?;
        }
        writes.place(&self.pages);
        Ok(())
    }

    /// The same for a primary's changes.
    pub fn place_work(&self, update: &WorkUpdate) -> Result<()> {
        self.check_room_to_log(codec::encoded_size(update) as u64)?;
        update.changes.iter().for_each(|(_, change)| change.place(&self.pages));
        Ok(())
    }

    /// About how much memory the prepared transactions and the unprepared work took at the last [`Store::tidy`].
    pub fn unapplied_bytes(&self) -> usize {
        self.state.lock().unapplied_bytes
    }

    /// Whether, at the last [`Store::tidy`], what only old snapshots see took memory that writes may soon need.
    pub fn is_crowded(&self) -> bool {
        self.state.lock().pressure.is_crowded
    }

    /// Whether a statement that has written should [wait](crate::pressure) for a later [`Store::tidy`].
    pub fn holds_writers_back(&self) -> bool {
        let state = self.state.lock();
        state.pressure.holds_back(state.footprint)
    }

    pub fn has_prepared(&self) -> bool {
        let logged = &self.state.lock().logged;
        !logged.prepared.is_empty() || !logged.shelved.is_empty()
    }

    /// Whether the next commit cannot be applied until [`Store::tend_backlog`] has been called.
    pub fn awaits_shelf(&self) -> bool {
        self.state.lock().awaited.is_some()
    }

    /// For a copy that is behind. Puts its write sets [on the shelf](crate::shelf) if they have piled up, and brings back
    /// those that are next to be applied. It uses the disk.
    pub fn tend_backlog(&self) -> Result<()> {
        let state = self.state.lock();
        let backlog = if state.tenure.is_none() { state.logged.backlog() } else { Vec::new() };
        drop(state);
        for writes in backlog {
            let Some(shelved) = Shelved::new(&writes, &self.pages) else { break };
            self.state.lock().logged.shelve(&writes, shelved);
        }
        let mut state = self.state.lock();
        let Some(first) = state.awaited.take() else { return Ok(()) };
        // Transactions mostly commit in the order in which they began.
        let mut bytes = 0;
        let fits = |(_, shelved): &(_, &Arc<Shelved>)| {
            bytes += shelved.loaded_bytes;
            bytes - shelved.loaded_bytes < BACKLOG_BYTES / 2
        };
        let next: Vec<_> = state.logged.shelved.range(first..).take_while(fits).map(|(txn, _)| *txn).collect();
        drop(state);
        next.into_iter().try_for_each(|txn| self.unshelve(txn))
    }

    fn unshelve(&self, txn: TxnId) -> Result<()> {
        let Some(shelved) = self.state.lock().logged.shelved.get(&txn).cloned() else { return Ok(()) };
        let writes = shelved.load(&self.pages)?;
        let logged = &mut self.state.lock().logged;
        if logged.shelved.get(&txn).is_some_and(|held| Arc::ptr_eq(held, &shelved)) {
            logged.prepare(writes);
        }
        Ok(())
    }

    /// Unlike a write set, unprepared work is of no use once its transaction has ended, however far behind the copy is.
    pub fn discard_ended_work(&self, open: &OpenTransactions) {
        self.state.lock().work.retain(|txn, _| !open.has_ended(*txn));
    }

    /// Queues for the log a transaction that the primary prepared. Its files must be here already.
    pub fn accept(&self, writes: Arc<WriteSet>) -> Result<()> {
        self.check_log()?;
        if !writes.files().all(|file| self.files.has(file)) {
            return Err(work_lost());
        }
        let mut state = self.state.lock();
        match state.logged.held(writes.txn) {
            // A call from a deposed primary may be late, and must not undo what its successor has had flushed.
            Some((label, _)) if label > writes.label => return Err(primary_changed()),
            Some(held) if held == (writes.label, &writes.statements) => {}
            _ => state.record_prepared(writes),
        }
        Ok(())
    }

    /// The number of the last change to a transaction's unprepared work.
    pub fn last_change(&self, txn: TxnId) -> u64 {
        self.state.lock().work.get(&txn).map_or(0, Transaction::last_change)
    }

    /// As the primary of `tenure`, returns the next changes to send to the mirror. There are none once it has
    /// acknowledged the change `through`, or if the next is too large to send, as it would be to commit.
    pub fn work_update(&self, tenure: Epoch, txn: TxnId, through: u64) -> Option<WorkUpdate> {
        let state = self.state.lock();
        let work = state.work.get(&txn).filter(|work| work.is_mirrored && work.acknowledged < through)?;
        let mut update = (state.tenure == Some(tenure)).then(|| work.update(txn, tenure))?;
        drop(state);
        update.trim().then_some(update)
    }

    /// Notes the mirror's answer to a [`WorkUpdate`]. A new mirror's answer takes the count back.
    pub fn note_acknowledged(&self, txn: TxnId, change: u64) {
        self.state.lock().work.entry(txn).and_modify(|work| work.acknowledged = change);
    }

    /// As a mirror, applies a primary's changes, whose files must be here already. Returns the last change that it has.
    pub fn follow_work(&self, update: &WorkUpdate) -> Result<u64> {
        if !update.files().all(|file| self.files.has(file)) {
            return Err(work_lost());
        }
        let mut state = self.state.lock();
        if state.tenure.is_some() {
            return Err(primary_changed());
        }
        Ok(state.work.entry(update.txn).or_default().follow(update))
    }

    /// Whether a transaction's unprepared work includes any file that is too large to be kept in the log.
    pub fn has_data_files(&self, txn: TxnId) -> bool {
        self.state.lock().work.get(&txn).is_some_and(|work| work.files().any(|file| file.inline.is_none()))
    }

    /// Returns once everything queued before the call is on the disk.
    pub async fn flushed(&self) -> Result<()> {
        let queued = self.state.lock().log.jobs_queued;
        let mut progress = self.progress.clone();
        let settled = progress.wait_for(|progress| progress.jobs_flushed >= queued || progress.error.is_some()).await;
        let settled = settled.map_err(|_| SqlError::internal("the log's thread ended"))?;
        settled.error.clone().filter(|_| settled.jobs_flushed < queued).map_or(Ok(()), Err)
    }

    fn check_log(&self) -> Result<()> {
        self.progress.borrow().error.clone().map_or(Ok(()), Err)
    }

    /// Makes room for a transaction's work, unless the tenure has changed.
    pub(crate) fn open_transaction(&self, tenure: Epoch, txn: TxnId) {
        let mut state = self.state.lock();
        if state.tenure == Some(tenure) {
            state.work.entry(txn).or_default();
        }
    }

    /// Runs `action` on a transaction's unprepared work, under the store's lock. Fails if the tenure has changed, if the
    /// transaction has ended, or if any of its earlier statements is missing.
    pub(crate) fn with_transaction<T>(
        &self,
        tenure: Epoch,
        own: &OwnWrites,
        action: impl FnOnce(&mut Transaction, &Manifest) -> Result<T>,
    ) -> Result<T> {
        let state = &mut *self.state.lock();
        if state.tenure != Some(tenure) {
            return Err(primary_changed());
        }
        let transaction = state.work.get_mut(&own.txn).ok_or_else(work_lost)?;
        transaction.require(&own.earlier)?;
        transaction.is_mirrored |= own.is_mirrored;
        transaction.note_begun(own.current);
        action(transaction, &state.logged.manifest)
    }

    pub(crate) fn listing(&self, storage: StorageId, snapshot: CommitNumber) -> Result<Listing> {
        let manifest = &mut self.state.lock().logged.manifest;
        if snapshot < manifest.horizon {
            return Err(SqlError::interrupted("the statement's snapshot has been reclaimed"));
        }
        Ok(manifest.listing(storage, snapshot, &self.files))
    }

    /// Runs `action` under the store's lock. It is also given how much more memory the manifest may take.
    pub(crate) fn with_manifest<T>(&self, action: impl FnOnce(&Manifest, usize) -> T) -> T {
        let state = self.state.lock();
        action(&state.logged.manifest, state.footprint.spare_bytes(state.footprint_limit_bytes))
    }

    pub(crate) fn next_file_number(&self) -> u32 {
        self.file_numbers.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn admit_file(&self, earlier: usize) -> Result<()> {
        let state = &mut *self.state.lock();
        state.footprint.admit_file(earlier, state.footprint_limit_bytes)
    }

    /// For one statement's deletes from so many files.
    pub(crate) fn admit_deletes(&self, files: usize, earlier: usize) -> Result<()> {
        let state = &mut *self.state.lock();
        state.footprint.admit_deletes(files, earlier, state.footprint_limit_bytes)
    }

    pub(crate) fn admit_inline(&self, bytes: usize) -> bool {
        let mut state = self.state.lock();
        let fits = state.inline_bytes + bytes <= self.inline_budget_bytes;
        state.inline_bytes += if fits { bytes } else { 0 };
        fits
    }
}

/// Catching up, and keeping the folder small.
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

    fn is_rewriting(&self, state: &State) -> bool {
        self.progress.borrow().jobs_flushed < state.last_rewrite_job
    }

    /// Part of the log, for a copy that needs a manifest. Should the log be rewritten between two reads, the hashes of
    /// the spliced result will not chain.
    pub fn read_log(&self, offset: u64, most_bytes: usize) -> Result<Bytes> {
        let mut log = File::open(&self.log_path)?;
        log.seek(SeekFrom::Start(offset))?;
        let mut bytes = Vec::new();
        memory::watched(memory::DiskWork::Read, || log.take(most_bytes as u64).read_to_end(&mut bytes))?;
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
        self.remove_garbage();
        self.files.close_idle();
        columnar::forget_footers_of_removed_files();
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

    fn remove_garbage(&self) {
        let present = self.files.present();
        let state = self.state.lock();
        let prepared = state.logged.prepared.values().flat_map(|writes| writes.files());
        let mut named: Vec<_> = state.logged.manifest.files().chain(prepared).map(|file| file.id).collect();
        named.extend(state.logged.shelved.values().flat_map(|shelved| &shelved.files));
        let open = state.open.clone();
        drop(state);
        named.sort_unstable();
        let is_garbage = |file: &FileId| open.has_ended(file.txn) && named.binary_search(file).is_err();
        present.into_iter().filter(is_garbage).for_each(|file| self.files.remove(file));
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

/// Finding damage, and letting go of what was kept because of it.
impl Store {
    /// Whether the scrub has found the log damaged, and a new one is not yet on the disk.
    pub fn has_damaged_log(&self) -> bool {
        let repair = self.state.lock().log_repair_job;
        self.progress.borrow().jobs_flushed < repair
    }

    /// Whether a damaged log has been set aside with its files, and the copy has not been found whole since.
    pub fn has_quarantine(&self) -> bool {
        self.has_quarantine.load(Ordering::Relaxed)
    }

    /// Releases what was set aside, if the copy is sound and has flushed the chain up to `base`.
    ///
    /// The caller is a member of an epoch with that base, and so has every later commit too.
    pub fn release_quarantine(&self, base: CommitNumber) -> Result<()> {
        let is_whole =
            || self.durable() >= base && self.file_counts() == FileCounts::default() && !self.has_damaged_log();
        if self.has_quarantine() && is_whole() {
            quarantine::release(&self.folder)?;
            self.has_quarantine.store(false, Ordering::Relaxed);
            tracing::info!("released the files that were set aside, since this copy is whole again");
        }
        Ok(())
    }

    /// Checks the log as far as it has been flushed. If it is damaged, memory still has all that it held.
    pub(crate) fn scrub_log(&self, pace: &mut dyn FnMut(u64)) -> Result<()> {
        let log = File::open(&self.log_path)?;
        // The inode alone would not do: of two rewrites in one batch, the second may reuse the old log's number.
        let is_rewriting = self.is_rewriting(&self.state.lock());
        let (inode, end) = self.progress.borrow().flushed;
        if is_rewriting || log.metadata()?.ino() != inode {
            // It is being written afresh at this moment.
            return Ok(());
        }
        // Otherwise this would check the page cache, and not the disk.
        let _ = posix_fadvise(&log, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        if Reader::new(log)?.reaches(end, pace).unwrap_or(false) {
            return Ok(());
        }
        match quarantine::set_aside(&self.folder, self.files.disk()) {
            Ok(kept) => {
                self.has_quarantine.store(true, Ordering::Relaxed);
                tracing::error!("the log is damaged, and will be written again; it is kept in {}", kept.display());
            }
            Err(error) => tracing::error!(%error, "the log is damaged, and will be written again; it cannot be kept"),
        }
        let mut state = self.state.lock();
        state.rewrite_log(self.identity, Work::Rewrite);
        state.log_repair_job = state.last_rewrite_job;
        Ok(())
    }

    pub(crate) fn scrub_state(&self) -> &Mutex<ScrubState> {
        &self.scrub
    }

    pub(crate) fn file_ids(&self) -> Vec<(FileId, StorageId)> {
        let manifest = &self.state.lock().logged.manifest;
        let of_table = |storage| manifest.entries_of(storage).iter().map(move |entry| (entry.file.id, storage));
        manifest.storages().flat_map(of_table).collect()
    }

    pub(crate) fn entry(&self, storage: StorageId, file: FileId) -> Option<Entry> {
        self.state.lock().logged.manifest.entry(storage, file).cloned()
    }

    /// Saves the scrub's state if it has changed. If the write fails, the next call tries again.
    fn save_scrub_state(&self) {
        let damaged = self.files.damaged();
        let current = ScrubState { damaged, ..self.scrub.lock().clone() };
        let mut saved = self.saved_scrub.lock();
        if *saved != current && current.write(&self.folder).is_ok() {
            *saved = current;
        }
    }
}

impl CommitStore for &Store {
    fn applied(&self) -> CommitNumber {
        Store::applied(self)
    }

    fn watermark(&self) -> Option<Watermark> {
        let Recovered { manifest, prepared, shelved } = &self.state.lock().logged;
        let newest = manifest.last_txn.max(prepared.keys().next_back().max(shelved.keys().next_back()).copied());
        newest.map(|txn| Watermark { applied: manifest.applied, txn })
    }

    fn label(&self, txn: TxnId) -> Label {
        self.state.lock().logged.held(txn)?.0
    }

    fn digest(&self, txn: TxnId) -> Option<WriteSetDigest> {
        let writes = self.state.lock().at_hand(txn)?;
        writes.digest().ok()
    }

    fn commit(&mut self, commit: CommitNumber, txn: TxnId) -> bool {
        let mut state = self.state.lock();
        let is_unsound = |file: &Arc<FileRecord>| self.files.condition(file) != Condition::Sound;
        if state.at_hand(txn).is_some_and(|writes| writes.files().any(is_unsound)) {
            state.last_file_counts = None;
        }
        let was_prepared = state.logged.commit(commit, txn);
        if was_prepared {
            state.work.remove(&txn);
            // Nobody waits for this record: the coordinators keep the outcome until it is reported durable.
            let horizon = state.logged.manifest.horizon;
            state.append(Record::Committed { commit, txn, horizon });
        }
        was_prepared
    }

    fn discard_ended(&mut self, open: &OpenTransactions) {
        let mut state = self.state.lock();
        let rolled_back = state.logged.prepared.extract_if(.., |txn, _| open.has_ended(*txn));
        let bytes: usize = rolled_back.map(|(_, writes)| writes.resident_bytes()).sum();
        let shelved = state.logged.shelved.extract_if(.., |txn, _| open.has_ended(*txn));
        let shelved_bytes: usize = shelved.map(|(_, shelved)| shelved.loaded_bytes).sum();
        state.rolled_back_bytes += bytes + shelved_bytes;
        state.work.retain(|txn, _| !open.has_ended(*txn));
        state.open.clone_from(open);
    }
}

fn primary_changed() -> SqlError {
    SqlError::interrupted("a segment changed its primary")
}

impl State {
    /// The write set that is here already, if there is one. An earlier primary's is labelled and logged anew, so that
    /// it replaces whatever another primary has left on the mirror.
    fn prepare_again(&mut self, txn: TxnId, statements: &RoaringBitmap, tenure: Epoch) -> Option<Arc<WriteSet>> {
        let prepared = self.logged.prepared.get(&txn).filter(|prepared| prepared.statements == *statements)?;
        if prepared.label.is_none_or(|label| label == tenure) {
            return Some(prepared.clone());
        }
        let writes = Arc::new(WriteSet { label: Some(tenure), ..WriteSet::clone(prepared) });
        self.record_prepared(writes.clone());
        Some(writes)
    }

    /// The write set of the next commit, unless it has first to come back from the shelf.
    fn at_hand(&mut self, txn: TxnId) -> Option<Arc<WriteSet>> {
        self.awaited = self.logged.shelved.contains_key(&txn).then_some(txn);
        self.logged.prepared.get(&txn).cloned()
    }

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

    fn record_prepared(&mut self, writes: Arc<WriteSet>) {
        self.logged.prepare(writes.clone());
        #[cfg(feature = "next-format")]
        if model::version::active() >= model::version::FormatVersion::NEXT {
            self.append(Record::Remark("a record of the next format".to_owned()));
        }
        self.append(Record::Prepared(writes));
    }

    fn append(&mut self, record: Record) {
        self.log.queue(Work::Append(record), self.logged.applied());
    }

    fn rewrite_log(&mut self, identity: Identity, work: fn(Checkpoint) -> Work) {
        self.log.queue(work(self.logged.checkpoint(identity)), self.logged.applied());
        self.last_rewrite_job = self.log.jobs_queued;
        self.rolled_back_bytes = 0;
    }

    fn review_footprint(&mut self) {
        let mut footprint = Footprint::of(&self.logged.manifest);
        self.work.values().for_each(|work| work.add_to(&mut footprint));
        self.footprint = footprint;
        self.pressure.review(&self.logged.manifest, footprint, footprint.spare_bytes(self.footprint_limit_bytes));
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
