//! A statement's view of the warehouse, and the pins that keep what it can see from being reclaimed.
//!
//! Every coordinator takes its snapshots from its own copy of the log, and pins them in its own memory. The leader only
//! says how recent a snapshot must be. Each standby keeps telling the leader the oldest snapshot that it has or could yet
//! take, as PostgreSQL's `hot_standby_feedback` does. So a snapshot costs the leader no state, and outlasts it.
//!
//! Invariant: the horizon never passes a live snapshot, unless its coordinator has been silent for [`ABSENCE_GRACE`].
//! The copies then refuse that snapshot. A snapshot is read and pinned under one lock, and the horizon is proposed from
//! a state that was read before that lock was taken.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use model::catalog::{Catalog, Drift};
use model::{CommitNumber, CoordinatorId, OwnWrites, Result, SegmentId, SegmentStamp, SqlError};
use parking_lot::Mutex;
use protocol::ClusterState;
use tokio::time::Instant;

use crate::raft::{Applied, Attestation, ReplicatedLog};
use crate::{Leader, Route};

/// How long a leader keeps the snapshots and the temporary tables of a coordinator from which it does not hear.
pub const ABSENCE_GRACE: Duration = Duration::from_secs(30);

/// How many snapshots this process has of each commit, and those that it may release.
#[derive(Clone, Default)]
pub(crate) struct Pins(Arc<Mutex<BTreeMap<CommitNumber, usize>>>, Arc<Mutex<Vec<Weak<Slot>>>>);

type Slot = Mutex<Option<Snapshot>>;

/// A transaction's snapshot, whose pin is taken away if it keeps the segments from writing. It can then still be read,
/// as history. A statement that is running keeps its own pin, and is cancelled if writers then wait for long.
pub struct ReleasableSnapshot {
    pub commit: CommitNumber,
    pub catalog: Catalog,
    slot: Arc<Slot>,
}

impl ReleasableSnapshot {
    /// `None` once it has been released.
    pub fn pinned(&self) -> Option<Snapshot> {
        self.slot.lock().clone()
    }

    /// Releases it at once, if `latest` has released the snapshots of its commit.
    pub fn release_if_due(&self, latest: &ClusterState) {
        self.slot.lock().take_if(|_| latest.timeline().is_some_and(|timeline| self.commit < timeline.released_before));
    }
}

impl Pins {
    /// Pins all that `log` has applied.
    pub fn pin(&self, log: &ReplicatedLog) -> Snapshot {
        let mut pins = self.0.lock();
        let applied = log.applied.borrow().clone();
        self.add(&mut pins, applied)
    }

    /// Pins what another coordinator has pinned. That one must keep its pin until the leader has heard of this one.
    pub fn adopt(&self, log: &ReplicatedLog, state: ClusterState) -> Snapshot {
        let mut applied = Applied::clone(&log.applied.borrow());
        applied.state = state;
        self.add(&mut self.0.lock(), Arc::new(applied))
    }

    fn add(&self, pins: &mut BTreeMap<CommitNumber, usize>, applied: Arc<Applied>) -> Snapshot {
        *pins.entry(applied.state.commit()).or_default() += 1;
        Snapshot(Arc::new(Pinned { applied, pins: self.clone() }))
    }

    /// No snapshot is older than this, and none will be.
    pub fn oldest(&self, log: &ReplicatedLog) -> CommitNumber {
        let released_before = log.applied.borrow().state.timeline().map(|timeline| timeline.released_before);
        let is_kept =
            |slot: Arc<Slot>| slot.lock().take_if(|snapshot| Some(snapshot.commit()) < released_before).is_none();
        self.1.lock().retain(|slot| slot.upgrade().is_some_and(is_kept));
        let pins = self.0.lock();
        pins.keys().next().copied().unwrap_or_else(|| log.applied.borrow().state.commit())
    }
}

/// The oldest snapshot of each standby, and when the leader heard of it.
pub(crate) struct StandbyPins(Mutex<BTreeMap<CoordinatorId, (CommitNumber, Instant)>>);

impl StandbyPins {
    /// Until a standby has spoken, it may have any snapshot that has not been reclaimed yet.
    pub fn unknown(log: &ReplicatedLog) -> StandbyPins {
        let state = &log.applied.borrow().state;
        StandbyPins(Mutex::new(
            log.peers.others().map(|standby| (standby, (state.horizon(), Instant::now()))).collect(),
        ))
    }
}

/// Nothing that it can see is reclaimed while a clone of it lives.
#[derive(Clone)]
pub struct Snapshot(Arc<Pinned>);

struct Pinned {
    applied: Arc<Applied>,
    pins: Pins,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        let (commit, mut pins) = (self.applied.state.commit(), self.pins.0.lock());
        debug_assert!(pins.contains_key(&commit), "a snapshot must stay pinned for as long as it lives");
        if *pins.entry(commit).and_modify(|count| *count -= 1).or_default() == 0 {
            pins.remove(&commit);
        }
    }
}

impl Leader {
    /// Confirms with a majority that it still leads, then pins every commit acknowledged before the call.
    pub async fn snapshot(&self) -> Result<Snapshot> {
        self.require_current_log().await?;
        Ok(self.pins.pin(&self.log))
    }

    /// Returns a commit and a number of entries that cover all that was acknowledged before `attestation` was made.
    ///
    /// A standby that attests to this term makes a majority with the leader, so nobody else need be asked.
    pub async fn latest_commit(&self, attestation: Attestation) -> Result<(CommitNumber, u64)> {
        let is_confirmed = self.log.is_confirmed_by(self.term(), attestation);
        if !is_confirmed || !self.vouching.is_vouched_for() || self.is_log_in_doubt() {
            self.require_current_log().await?;
        }
        let applied = self.applied();
        Ok((applied.state.commit(), applied.entries))
    }

    /// Returns when this leader has applied `commit` and so many entries. Every later leader will have, so all later snapshots include them.
    pub async fn await_commit(&self, commit: CommitNumber, entries: u64) -> Result<()> {
        let mut applied = self.log.applied.clone();
        let has_applied = async {
            let applied = applied.wait_for(|applied| applied.includes(commit, entries)).await;
            // An entry of a later term says nothing of what that term's leader has applied.
            let is_own_term = applied.is_ok_and(|applied| applied.term == self.term());
            is_own_term.then_some(()).ok_or_else(|| SqlError::interrupted("the term has ended"))
        };
        self.while_leading(has_applied).await
    }

    /// Holds the horizon at the oldest snapshot that a standby has or could take. `None` lets it go.
    pub fn note_oldest_snapshot(&self, standby: CoordinatorId, oldest: Option<CommitNumber>) {
        let mut pins = self.standby_pins.0.lock();
        match oldest {
            Some(oldest) => pins.insert(standby, (oldest, Instant::now())),
            None => pins.remove(&standby),
        };
    }

    /// The oldest snapshot on any coordinator.
    pub(crate) fn oldest_snapshot(&self) -> CommitNumber {
        let own = self.pins.oldest(&self.log);
        let standbys = self.standby_pins.0.lock();
        let recent = standbys.values().filter(|(_, heard_at)| heard_at.elapsed() < ABSENCE_GRACE);
        recent.map(|(oldest, _)| *oldest).fold(own, Ord::min)
    }
}

impl Snapshot {
    pub fn commit(&self) -> CommitNumber {
        self.0.applied.state.commit()
    }

    /// How many entries of the log this coordinator had applied when it was pinned.
    pub fn entries(&self) -> u64 {
        self.0.applied.entries
    }

    /// What [`crate::LocalLog::adopt_snapshot`] needs in order to make the same snapshot on another coordinator.
    pub fn state(&self) -> &ClusterState {
        &self.0.applied.state
    }

    pub fn catalog(&self) -> &Catalog {
        self.0.applied.state.catalog()
    }

    pub fn drift_since(&self, then: Catalog) -> Drift {
        Drift { then, now: self.catalog().clone(), dropped: self.0.applied.dropped_access.clone(), is_history: false }
    }

    /// Whether `later` follows `commit`, and is known to have the same rows and definitions.
    pub fn has_only_empty_commits(&self, commit: CommitNumber, later: CommitNumber) -> bool {
        let empty = &self.0.applied.empty_commits;
        commit < later && (commit.0..later.0).all(|before| empty.contains(&CommitNumber(before).next()))
    }

    pub fn releasable(&self) -> ReleasableSnapshot {
        let slot = Arc::new(Mutex::new(Some(self.clone())));
        self.0.pins.1.lock().push(Arc::downgrade(&slot));
        ReleasableSnapshot { commit: self.commit(), catalog: self.catalog().clone(), slot }
    }

    /// The stamp has the route's term, which may be later than the one in which the snapshot was taken.
    pub fn stamp(&self, segment: SegmentId, route: &Route, own: Option<OwnWrites>) -> SegmentStamp {
        route.stamp(&self.0.applied.state, segment, own)
    }
}
