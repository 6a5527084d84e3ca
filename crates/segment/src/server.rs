//! What all of a copy's tasks share, and the heartbeat that moves it on.
//!
//! Invariant: answering a heartbeat touches only memory, so neither a slow disk nor a busy executor looks like a death.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use executor::Executor;
use interconnect::Network;
use model::directory::Directory;
use model::{ByteSize, Epoch, Result, SegmentId, SqlError, StorageId, TxnId};
use parking_lot::Mutex;
use protocol::{CopySpace, Declined, Heartbeat, Incarnation, Member, Place, Readiness, Replica, Report};
use storage::{Identity, Recovered, Store};
use tokio::sync::{Notify, watch};

use crate::archiving::NewFiles;
use crate::backfill::Backfill;
use crate::blocked::BlockedLinks;
use crate::fetch::Fetcher;
use crate::load::LoadGauge;
use crate::mirroring::{Assemblies, LOAD_GRACE, Stalls};
use crate::old_files::OldFiles;
use crate::orphans::Orphans;
use crate::peers::Peers;
use crate::probes::Probes;
use crate::traffic::Traffic;

const TRIAL_INTERVAL: Duration = Duration::from_secs(4);
const MAX_TRIAL_INTERVAL: Duration = Duration::from_secs(20);
const SEGMENTS_AT_FULL_RATE: usize = 32;

pub struct Server {
    pub segment: SegmentId,
    pub store: Arc<Store>,
    /// The copy's protocol state. The lock on it also orders changes to the store's chain. Watchers wake at each
    /// heartbeat that is followed and at each manifest that is adopted.
    pub replica: watch::Sender<Replica>,
    pub peers: Arc<Peers>,
    pub fetcher: Arc<Fetcher>,
    pub backfill: Backfill,
    pub orphans: Orphans,
    pub probes: Probes,
    pub blocked: BlockedLinks,
    pub traffic: Traffic,
    load: Mutex<LoadGauge>,
    /// The prepares whose mirror is fetching too slowly, or not at all.
    pub lags: Stalls,
    /// The epoch in which this copy has failed over and over to fetch a manifest. It takes no more write sets in that.
    pub no_manifest_in: Mutex<Option<Epoch>>,
    /// The prepares whose mirror is receiving nothing.
    pub stalls: Stalls,
    pub assemblies: Assemblies,
    /// On a primary, the transactions whose work from before this epoch has yet to be sent to its mirror.
    pub owed_work: Mutex<Vec<TxnId>>,
    /// Changes whenever some statements have been abandoned.
    pub abandonments: watch::Sender<()>,
    pub new_files: NewFiles,
    pub load_folder: copy::LoadFolder,
    /// Bytes a second.
    pub backfill_rate: ByteSize,
    has_separate_disk: bool,
    /// Bytes a second.
    pub scrub_rate: ByteSize,
    pub scrub_period: Duration,
    /// How often a member tries a disk that seems well.
    pub trial_interval: Duration,
    /// Whether so many files have been verified, without a fault, that the rest need not be waited for.
    pub sample_is_sound: AtomicBool,
    /// Whether the last heartbeat told this copy not to fetch old files yet.
    pub defers_backfill: AtomicBool,
    /// Whether any transaction was open at the last heartbeat, on any segment.
    pub has_writers: AtomicBool,
    /// Some of the storages that compaction would improve. A background task refreshes the list.
    pub untidy: Mutex<Vec<StorageId>>,
    pub old_files: OldFiles,
    pub damaged: Mutex<Vec<StorageId>>,
    pub damage_digest: Mutex<Option<u32>>,
    /// A background task refreshes this too.
    pub space: Mutex<CopySpace>,
    /// Set while a rollback is emptying the segment's copies.
    pub withholds_manifest_until: Mutex<Option<Instant>>,
    /// Has the process exit, so that its host starts it afresh.
    pub restart: Notify,
}

impl Server {
    pub fn open(
        directory: &Directory,
        segment: SegmentId,
        place: Place,
        dir: &Path,
        network: &Arc<Network>,
    ) -> Result<Arc<Server>> {
        let config = directory.current();
        let replica = watch::Sender::new(nobody_at(place));
        let peers = Arc::new(Peers::new(directory.clone(), segment, network.clone(), replica.subscribe()));
        let store = Store::open(dir, Identity { cluster: config.cluster_id, segment }, peers.as_other_copy())?;
        store.keep_within(config.segment_memory.0 as usize);
        let fetcher = Fetcher::new(store.clone(), peers.clone());
        let (probes, traffic, lags, stalls, sample_is_sound, untidy) = Default::default();
        let load_folder =
            copy::LoadFolder { host: place.host, path: config.load_folder_of(place.host).map(Into::into) };
        Ok(Arc::new(Server {
            segment,
            space: Mutex::new(store.measure_space()?),
            store,
            replica,
            peers,
            fetcher,
            backfill: Backfill::default(),
            orphans: Orphans::default(),
            probes,
            blocked: BlockedLinks::default(),
            traffic,
            load: Mutex::new(LoadGauge::new(config.host(place.host).address.to_string())),
            lags,
            no_manifest_in: Mutex::default(),
            stalls,
            assemblies: Assemblies::default(),
            owed_work: Mutex::default(),
            abandonments: watch::Sender::new(()),
            new_files: NewFiles::default(),
            load_folder,
            backfill_rate: config.backfill_rate,
            has_separate_disk: dir.is_symlink(),
            scrub_rate: config.scrub_rate(place.host),
            scrub_period: config.scrub_period(),
            trial_interval: trial_interval(config.segments_on_machine_of(place.host)),
            sample_is_sound,
            defers_backfill: AtomicBool::new(false),
            has_writers: AtomicBool::new(false),
            untidy,
            old_files: OldFiles::new(config.scrub_rate(place.host)),
            damaged: Mutex::default(),
            damage_digest: Mutex::default(),
            withholds_manifest_until: Mutex::default(),
            restart: Notify::new(),
        }))
    }

    pub fn follow(&self, heartbeat: &Heartbeat, executor: &Executor) -> Result<std::result::Result<Report, Declined>> {
        check_segment(self.segment, heartbeat.segment)?;
        model::version::activate(heartbeat.version)?;
        let mut followed = Ok(false);
        self.replica.send_if_modified(|replica| {
            let before = replica.membership().epoch;
            followed = replica.follow(heartbeat, &mut &*self.store);
            let Ok(is_at_end) = followed else { return false };
            self.defers_backfill.store(heartbeat.defers_backfill, Ordering::Relaxed);
            self.store.files().undo_log().keep_free(heartbeat.wanted_free_bytes);
            self.has_writers.store(heartbeat.open.ids().next().is_some(), Ordering::Relaxed);
            if replica.is_astray() {
                tracing::warn!(epoch = %before, "starting over, since no leader knows of this copy's term or epoch");
                *replica = nobody_at(replica.me().place);
            }
            self.store.set_tenure(replica.tenure());
            self.assemblies.follow(replica);
            if replica.needs_manifest(self.store.applied()) {
                self.store.discard_ended_work(&heartbeat.open);
            }
            self.store.follow_horizon(heartbeat, is_at_end);
            if replica.membership().epoch != before {
                tracing::info!(epoch = %replica.membership().epoch, role = role_of(replica), "a new epoch");
                self.store.forget_acknowledgements();
                *self.owed_work.lock() = replica.tenure().map_or(Vec::new(), |_| self.store.mirrored_transactions());
            }
            true
        });
        if let Err(declined) = followed {
            return Ok(Err(declined));
        }
        if let Some(plan) = &heartbeat.probes {
            self.probes.follow(plan);
        }
        // Held so that no manifest is adopted between reading how far it goes and what it lacks.
        let replica = self.replica.borrow();
        if replica.is_ahead_of_its_leader() {
            return Err(SqlError::interrupted(format!("segment {} follows a later leader or epoch", self.segment)));
        }
        self.orphans.follow(heartbeat);
        self.peers.third_copy.follow(heartbeat);
        let epoch = replica.membership().epoch;
        let files = self.store.file_counts();
        let awaits_scrub = files.unverified > 0 && !self.sample_is_sound.load(Ordering::Relaxed);
        let has_other_doubts = awaits_scrub || self.store.has_damaged_log() || self.store.lacks_history();
        let disk = self.store.files().disk();
        let slowest_flush = disk.slowest_flush_lately();
        let (load, processors) = self.load.lock().read(executor);
        // Any open writer may be a load. One that sorts or groups first has sent this copy nothing yet.
        let delays_only_a_load = self.has_writers.load(Ordering::Relaxed) && !self.store.has_prepared();
        let excused = |trouble: Duration| match delays_only_a_load && trouble < LOAD_GRACE {
            true => trouble.min(protocol::EXCUSED_SLOW_STREAK),
            false => trouble,
        };
        Ok(Ok(Report {
            incarnation: replica.me().incarnation,
            epoch,
            applied: self.store.applied(),
            durable: self.store.durable(),
            missing_files: files.missing,
            is_suspect: has_other_doubts || files.damaged > 0,
            damage_digest: self.damage_digest.lock().filter(|_| files.damaged > 0 && !has_other_doubts),
            sweep: self.store.sweep(),
            disk_stall: self.store.disk_stall(),
            slow_streak: excused(disk.slow_streak()),
            slowest_flush,
            mirror_lag: self.lags.longest(epoch).saturating_sub(slowest_flush.unwrap_or_default() * 2),
            mirror_stall: self.stalls.longest(epoch).saturating_sub(slowest_flush.unwrap_or_default() * 2),
            layout_version: self.probes.layout_version(),
            unreachable: self.probes.unreachable(),
            links: self.probes.speeds(),
            is_network_busy: self.traffic.is_heavy(),
            is_disk_busy: disk::is_disk_busy(),
            has_separate_disk: self.has_separate_disk,
            untidy: if replica.tenure().is_some() { self.untidy.lock().clone() } else { Vec::new() },
            load,
            processors,
            disk_trouble: Some(disk::disk_trouble()).filter(|trouble| !trouble.is_zero()),
            blocked: self.blocked.hosts(),
            damaged: self.damaged.lock().clone(),
            backfill: self.backfill.progress(),
            space: Some(*self.space.lock()),
            shed_floor: self.store.files().undo_log().shed_floor(),
            holds_writers_back: self.store.holds_writers_back(),
            owes_open_work: !self.owed_work.lock().is_empty(),
            is_crowded: self.store.is_crowded(),
            failed_dials: self.peers.failed_dials(),
        }))
    }

    pub fn check_shares_manifest(&self) -> Result<()> {
        match *self.withholds_manifest_until.lock() {
            Some(until) if Instant::now() < until => Err(SqlError::interrupted("this copy is being set aside")),
            _ => Ok(()),
        }
    }

    pub fn adopt(&self, manifest: Recovered) {
        self.replica.send_modify(|_| self.store.adopt(manifest));
    }

    /// Makes a change on behalf of a transaction, which may have ended since its request was admitted. The change
    /// must not wait, since it holds up heartbeats.
    pub fn unless_ended<T>(&self, txn: TxnId, change: impl FnOnce() -> Result<T>) -> Result<T> {
        let replica = self.replica.borrow();
        if replica.knows_end_of(txn) { Err(SqlError::interrupted("the transaction has ended")) } else { change() }
    }

    /// Waits while a request is ahead of this copy, then returns the replica that admitted it, or `None`.
    ///
    /// The leader pushes each commit as it is decided and with every heartbeat, so there is no need to ask. If those
    /// pushes fail, it replaces this copy and the caller gives up.
    pub async fn admit(&self, readiness: impl Fn(&Replica) -> Readiness) -> Option<Replica> {
        let mut changes = self.replica.subscribe();
        let mut verdict = Readiness::Behind;
        let is_decided = |replica: &Replica| {
            verdict = readiness(replica);
            verdict != Readiness::Behind
        };
        let replica = changes.wait_for(is_decided).await.ok()?.clone();
        (verdict == Readiness::Ready).then_some(replica)
    }
}

/// A slot can be given to another segment's copy while a call to the old one is on its way.
pub fn check_segment(here: SegmentId, wanted: SegmentId) -> Result<()> {
    if here == wanted { Ok(()) } else { Err(SqlError::interrupted(format!("segment {wanted} is no longer here"))) }
}

/// Where one machine plays many hosts, their trials would keep its disk busy.
fn trial_interval(segments_on_machine: usize) -> Duration {
    MAX_TRIAL_INTERVAL.min(TRIAL_INTERVAL * segments_on_machine.div_ceil(SEGMENTS_AT_FULL_RATE) as u32)
}

fn nobody_at(place: Place) -> Replica {
    Replica::new(Member { place, incarnation: Incarnation(rand::random()) })
}

fn role_of(replica: &Replica) -> &'static str {
    match (replica.tenure(), replica.is_member()) {
        (Some(_), _) => "primary",
        (None, true) => "mirror",
        (None, false) => "spare",
    }
}
