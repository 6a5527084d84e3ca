//! Tells host processes what to run, and `ledgerline status` how the cluster is.
//!
//! A caller need not know who leads. It asks all three coordinators, and only the leader answers.
//!
//! Invariant: an answer is at least as recent as its question, because the leader confirms its term first. A host
//! deletes folders on the strength of one, so a deposed leader's stale view must never reach it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::{ConfigDigest, FOUNDING_LAYOUT_VERSION};
use model::version::FormatVersion;
use model::{CoordinatorId, Epoch, HostId, Result, SegmentId, Slot, SqlError, codec};
use protocol::{ClusterLayout, ClusterSpace, ClusterState, Command, Member, Place, TimeoutScale, Watermark};
use tokio::time::{Instant, timeout};

use crate::archiving::ArchiveStatus;
use crate::listening::{Listening, await_answer};
use crate::raft::ReplicatedLog;
use crate::roster_file::ROSTER_FILE;
use crate::{Coordinator, Leader};

const ROLL_CALL_TIMEOUT: Duration = Duration::from_millis(1200);
const STANDBY_TIMEOUT: Duration = Duration::from_secs(2);
const ROSTER_INTERVAL: Duration = Duration::from_millis(200);

/// What the log says to one host.
#[derive(Clone, PartialEq)]
pub struct Assignment {
    /// The copies that it should run.
    pub copies: Vec<(SegmentId, Slot)>,
    /// The cluster version.
    pub version: FormatVersion,
    /// `None` while the layout is the one that the cluster was founded with.
    pub layout_version: Option<u64>,
}

/// Waits until a host's assignment is other than `known`.
pub struct AwaitAssignment {
    pub host: HostId,
    pub config_digest: ConfigDigest,
    pub known: Option<Assignment>,
    /// The host's data disks that hold no copy.
    pub vacant_disks: Vec<model::DiskSpace>,
}

impl Call for AwaitAssignment {
    /// `None` if the host's configuration has another digest than the cluster's.
    type Reply = Option<Assignment>;
    const NAME: &'static str = "await_assignment";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Shows the leader the watermark of a copy that is not assigned to its host, and so gets no heartbeats.
/// The leader assigns it again if the segment has no primary.
pub struct CheckWatermark {
    /// This call can stop the cluster, and almost any few bytes would decode as its other fields.
    pub config_digest: ConfigDigest,
    pub segment: SegmentId,
    pub host: HostId,
    pub watermark: Watermark,
}

impl Call for CheckWatermark {
    /// Whether the copy may be deleted: the log knows this watermark and every other that its leader has met, and two
    /// whole members have answered since the question came.
    type Reply = bool;
    const NAME: &'static str = "check_watermark";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Has the leader call every process that it directs, and say who answered.
pub struct GetClusterStatus;

impl Call for GetClusterStatus {
    type Reply = ClusterStatus;
    const NAME: &'static str = "cluster_status";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

#[derive(Clone, Debug)]
pub struct ClusterStatus {
    pub leader: CoordinatorId,
    pub term: model::Term,
    /// The others that are taking part in Raft.
    pub standbys: Vec<CoordinatorId>,
    pub layout: Arc<ClusterLayout>,
    pub roster: Roster,
    pub version: FormatVersion,
    pub draining: Option<HostId>,
    pub archive: Option<ArchiveStatus>,
    /// The archive from which a restore has begun and not finished.
    pub restoring_from: Option<String>,
    pub is_rolling_back: bool,
    /// Whether a restore of the whole cluster is unfinished.
    pub is_being_replaced: bool,
    pub follower: Option<crate::FollowerStatus>,
    pub is_fenced: bool,
    /// The archive in which a promotion has yet to put its fence.
    pub owes_fence_to: Option<String>,
    /// Why the leader refuses every statement, if it does.
    pub error: Option<SqlError>,
    /// The processes that answer, but do not do their work.
    pub failing_coordinators: Vec<CoordinatorId>,
    pub failing_copies: Vec<(SegmentId, Place)>,
    /// The home copies that are well, and will have a role as soon as no transaction is in the way.
    pub ready_copies: Vec<(SegmentId, Place)>,
    pub damaged_tables: Vec<DamagedTable>,
    pub backfills: Vec<(SegmentId, Place, protocol::BackfillProgress)>,
    pub spreading: Option<crate::SpreadingStatus>,
    /// `None` from a build that does not budget it.
    pub space: Option<ClusterSpace>,
}

/// A table that has a damaged file in one copy of a segment.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DamagedTable {
    /// With its schema.
    pub name: String,
    pub segment: SegmentId,
    pub host: HostId,
}

/// Every copy of every segment, in the order of the segments.
#[derive(Clone, Debug)]
pub struct Roster {
    pub epoch: Epoch,
    pub copies: Vec<CopyStatus>,
}

#[derive(Clone, Debug)]
pub struct CopyStatus {
    pub segment: SegmentId,
    pub place: Place,
    /// For a segment that has no primary, true of the copy that would be preferred, unless that is answering.
    pub is_primary: bool,
    /// Whether it is the primary when every host is up.
    pub is_preferred: bool,
    /// Whether it is the primary, or the mirror that takes the segment's writes. Any other copy is catching up.
    pub is_member: bool,
    /// Whether it is answering; a member, as the very process that was appointed.
    pub is_up: bool,
    /// Whether it is one of two members that both hold all of the segment.
    pub is_in_sync: bool,
    /// Whether it would be in sync, but for files that are damaged on both members.
    pub shares_damage: bool,
}

impl Roster {
    /// Only who is what: nobody is known to be up.
    fn of(state: &ClusterState) -> Roster {
        let copy = |(segment, place)| {
            let membership = state.membership(segment);
            CopyStatus {
                segment,
                place,
                is_primary: membership.primary.map_or(membership.rank(place) == 0, |primary| primary.place == place),
                is_preferred: membership.rank(place) == 0,
                is_member: member_at(state, segment, place).is_some(),
                is_up: false,
                is_in_sync: false,
                shares_damage: false,
            }
        };
        Roster { epoch: state.epoch(), copies: state.copies().map(copy).collect() }
    }

    /// For when there is no leader to ask: the latest that any of these coordinators' folders has.
    pub fn last_known(layout: &ClusterLayout, dirs: impl Iterator<Item = PathBuf>) -> Roster {
        let latest = dirs.filter_map(|dir| Roster::read(&dir)).max_by_key(|roster| roster.epoch);
        let fits = |copy: &CopyStatus| layout.has_host(copy.place.host);
        let latest = latest.filter(|roster| roster.copies.iter().all(fits));
        latest.unwrap_or_else(|| Roster::of(&ClusterState::new(layout.clone())))
    }

    /// The segments that have no primary, each with the hosts of its copies that do not answer. Only those may have
    /// every commit.
    pub fn awaited_copies(&self) -> impl Iterator<Item = (SegmentId, Vec<HostId>)> {
        let segments = self.copies.chunk_by(|a, b| a.segment == b.segment);
        segments.filter(|copies| copies.iter().all(|copy| !copy.is_member)).map(|copies| {
            (copies[0].segment, copies.iter().filter(|copy| !copy.is_up).map(|copy| copy.place.host).collect())
        })
    }

    /// Whether every segment has both members up.
    pub fn takes_writes(&self) -> bool {
        let mut segments = self.copies.chunk_by(|a, b| a.segment == b.segment);
        segments.all(|copies| copies.iter().filter(|copy| copy.is_member && copy.is_up).count() == 2)
    }

    fn read(dir: &Path) -> Option<Roster> {
        codec::from_bytes(&std::fs::read(dir.join(ROSTER_FILE)).ok()?).ok()
    }

    /// Not flushed: it is only ever shown to a person.
    fn write(&self, dir: &Path) -> std::io::Result<()> {
        let draft = dir.join(ROSTER_FILE).with_extension("new");
        std::fs::write(&draft, codec::to_bytes(self)?)?;
        std::fs::rename(draft, dir.join(ROSTER_FILE))
    }
}

fn member_at(state: &ClusterState, segment: SegmentId, place: Place) -> Option<Member> {
    let membership = state.membership(segment);
    membership.primary.into_iter().chain(membership.mirror).find(|member| member.place == place)
}

pub fn serve(network: &Network, coordinator: &Arc<Coordinator>) {
    let asked = coordinator.clone();
    network.handle(move |AwaitAssignment { host, config_digest, known, vacant_disks }| {
        let coordinator = asked.clone();
        async move {
            let leader = coordinator.leader_here().await;
            if config_digest != coordinator.config().digest() {
                return Ok(None);
            }
            if leader.layout().has_host(host) {
                leader.heartbeats.note_vacant_disks(host, vacant_disks);
            }
            // A raise alone does not end this wait, but a host asks afresh every few seconds.
            let assignment = |state: &ClusterState| Assignment {
                copies: state.copies_on(host),
                version: state.version(),
                layout_version: Some(state.layout_version()).filter(|version| *version > FOUNDING_LAYOUT_VERSION),
            };
            leader.while_leading(leader.membership_where(|state| Some(assignment(state)) != known)).await?;
            leader.confirm().await?;
            Ok(Some(assignment(&leader.applied().state)))
        }
    });
    let asked = coordinator.clone();
    network.handle(move |CheckWatermark { config_digest, segment, host, watermark }| {
        let coordinator = asked.clone();
        async move {
            let impossible = || SqlError::corrupted("a watermark is of a copy that the cluster cannot have");
            if config_digest != coordinator.config().digest() {
                return Err(impossible());
            }
            let leader = coordinator.leader_here().await;
            if segment.0 >= leader.segments() || !leader.layout().has_host(host) {
                return Err(impossible());
            }
            leader.heartbeats.check_watermark(&leader.applied().state, segment, host, watermark);
            if leader.confirm_and_check_log().await?.is_some() {
                return Ok(false);
            }
            leader.recall_copy_if_needed(segment, host).await;
            Ok(leader.finds_two_whole_members(segment).await)
        }
    });
    let asked = coordinator.clone();
    network.handle(move |GetClusterStatus| {
        let coordinator = asked.clone();
        async move { coordinator.leader_here().await.cluster_status().await }
    });
}

impl Leader {
    /// The copies as the latest heartbeats found them.
    pub fn roster(&self) -> Roster {
        self.roster_at(Instant::now())
    }

    /// The time since `at` is not counted as silence.
    fn roster_at(&self, at: Instant) -> Roster {
        let applied = self.applied();
        let heartbeats = &self.heartbeats;
        let mut roster = Roster::of(&applied.state);
        for copy in &mut roster.copies {
            copy.is_up = self.was_up(at, &applied.state, (copy.segment, copy.place));
            // A copy that answers and has not been promoted lacks commits, and must not pass for a working primary.
            copy.is_primary &= copy.is_member || !copy.is_up;
            copy.is_in_sync = copy.is_member && heartbeats.had_two_whole_copies(at, &applied.state, copy.segment);
            copy.shares_damage =
                copy.is_member && !copy.is_in_sync && heartbeats.had_two_equal_copies(at, &applied.state, copy.segment);
        }
        roster
    }

    fn was_up(&self, at: Instant, state: &ClusterState, copy @ (segment, place): (SegmentId, Place)) -> bool {
        match member_at(state, segment, place) {
            Some(member) => self.heartbeats.was_answering(at, segment, member),
            None => self.heartbeats.answered_last_call(copy),
        }
    }

    /// Starts a dropped copy again if its segment has no primary. Its host has kept the folder, which may be the last
    /// whole one. If the proposal fails, the host's next question repeats it.
    async fn recall_copy_if_needed(&self, segment: SegmentId, host: HostId) {
        if self.applied().state.membership(segment).primary.is_none() {
            tracing::info!("recalling the copy of segment {segment} that host {host} has kept");
            self.log.propose(self.term(), vec![Command::AddCopy { segment, host }]).await;
        }
    }

    /// Unlike the status, which gives a copy the benefit of the doubt while the cluster runs late, this takes no silence
    /// for an answer.
    async fn finds_two_whole_members(&self, segment: SegmentId) -> bool {
        // Nothing is lost by a no, so it is not worth any overtime.
        let asked = self.heartbeats.call_the_roll(ROLL_CALL_TIMEOUT, |_, _| true).await.began;
        let state = &self.applied().state;
        let membership = state.membership(segment);
        let has_answered = |member: Member| self.heartbeats.has_answered_since((segment, member.place), asked);
        [membership.primary, membership.mirror].into_iter().all(|member| member.is_some_and(has_answered))
            && self.heartbeats.had_two_whole_copies(Instant::now(), state, segment)
    }

    async fn cluster_status(&self) -> Result<ClusterStatus> {
        let error = self.confirm_and_check_log().await?;
        let peers = &self.log.peers;
        // The caller waits longer only for a leader that is itself starved.
        let limit = TimeoutScale::given(peers.punctuality.own_lateness()).stretch(STANDBY_TIMEOUT);
        let if_answering = async |peer| {
            let term = await_answer(limit, || self.log.term_of(peer));
            let (term, _) = tokio::join!(term, timeout(limit, self.share_verdict(peer)));
            term.map(|_| peer)
        };
        let standbys = join_all(peers.others().map(if_answering));
        // While the whole cluster is running late, missing the roll call says nothing about a copy.
        let excused_before = self.heartbeats.excused();
        let is_excused = |copy, roll_call: Listening| {
            let at = self.heartbeats.net_of_excuses(roll_call.until(), excused_before);
            !self.heartbeats.timeout_scale().is_ordinary() && self.was_up(at, &self.applied().state, copy)
        };
        let roll_call = self.heartbeats.call_the_roll(ROLL_CALL_TIMEOUT, is_excused);
        let (standbys, roll_call) = tokio::join!(standbys, roll_call);
        let mut roster = self.roster_at(roll_call.until());
        for copy in &mut roster.copies {
            let id = (copy.segment, copy.place);
            copy.is_up &= self.heartbeats.has_answered_since(id, roll_call.began) || is_excused(id, roll_call);
        }
        let standbys = standbys.into_iter().flatten().collect();
        let state = &self.applied().state;
        Ok(ClusterStatus {
            leader: peers.me,
            term: self.term(),
            standbys,
            layout: self.layout(),
            roster,
            version: state.version(),
            draining: state.draining(),
            archive: ArchiveStatus::of(state),
            restoring_from: state.restore().filter(|_| state.follower().is_none()).map(|it| it.source.location.clone()),
            is_rolling_back: state.is_rolling_back(),
            is_being_replaced: state.is_being_replaced(),
            follower: self.follower_status(state),
            is_fenced: state.fenced_by().is_some(),
            owes_fence_to: state.promotion().filter(|it| !it.has_fenced).map(|it| it.source.location.clone()),
            error,
            failing_coordinators: peers.config.coordinator_ids().filter(|id| self.is_failing(*id)).collect(),
            failing_copies: state.copies().filter(|copy| self.heartbeats.is_failing(*copy)).collect(),
            ready_copies: state.copies().filter(|copy| self.heartbeats.awaits_switchover(state, *copy)).collect(),
            damaged_tables: self.damaged_tables(state),
            backfills: self.heartbeats.backfills(state),
            spreading: self.spreading_status(),
            space: Some(self.heartbeats.space(state)),
        })
    }

    fn damaged_tables(&self, state: &ClusterState) -> Vec<DamagedTable> {
        let damaged = self.heartbeats.damaged(state);
        if damaged.is_empty() {
            return Vec::new();
        }
        let mut tables = BTreeSet::new();
        for table in state.catalog().tables() {
            for &(segment, host) in table.storages().filter_map(|storage| damaged.get(&storage)).flatten() {
                let name = format!("{}.{}", table.name.schema, table.name.name);
                tables.insert(DamagedTable { name, segment, host });
            }
        }
        tables.into_iter().collect()
    }
}

/// Leaves `status` something to show when the whole cluster is down.
pub async fn keep_roster_on_disk(mut log: ReplicatedLog, dir: PathBuf) {
    let mut written = Roster::read(&dir).map_or(Epoch(0), |roster| roster.epoch);
    while let Ok(applied) = log.applied.wait_for(|applied| applied.state.epoch() > written).await.map(|at| at.clone()) {
        written = applied.state.epoch();
        let dir = dir.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || Roster::of(&applied.state).write(&dir)).await {
            tracing::warn!("cannot write the roster: {error}");
        }
        tokio::time::sleep(ROSTER_INTERVAL).await;
    }
}
