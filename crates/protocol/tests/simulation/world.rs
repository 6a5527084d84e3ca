//! The hosts, the log and the clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::{ClusterLayout, ClusterState, Command, FailedDial, Incarnation, LinkSpeed, Member, Place};
use model::version::FormatVersion;
use model::{DiskSpace, HostId, SegmentId, Term};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::checker::{Checker, Violation};
use crate::copy::{Disk, Process};
use crate::disk_space::DiskSizes;
use crate::leader::Leader;
use crate::network::{Envelope, Message, Network, Node};

const TICK: Duration = Duration::from_millis(20);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Planted in the drivers, to show that the checker can fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    AcknowledgeBeforeTheMirror,
    LetATailAnswer,
    PromoteAStaleCopy,
    SkipTheEpochCheck,
    TakeNoRecordForAbort,
    WalkPastTheGate,
    AcceptALateWriteSet,
    AcceptAnEndedTransaction,
    ApplyAnOutdatedWriteSet,
    CountAFailedAttempt,
    EndStatementBeforeTheMirror,
    KeepTheFirstWriteSet,
    KeepTheOldLabel,
    LeaveBundlesOutOfTheDigest,
    LeaveTheInheritedOutOfHeartbeats,
    MixTwoPrimaries,
    OverlookLostStatements,
}

/// What a node can reach while it acts.
pub struct Context<'a> {
    pub now: Duration,
    pub bug: Option<Bug>,
    pub runs_scripts: bool,
    pub random: &'a mut StdRng,
    pub checker: &'a mut Checker,
    pub slow_disks: &'a BTreeSet<HostId>,
    pub failing_disks: &'a BTreeMap<HostId, Duration>,
    pub blocked_links: &'a BTreeSet<(HostId, HostId)>,
    pub busy_networks: &'a BTreeSet<HostId>,
    pub disk_space: &'a BTreeMap<HostId, DiskSpace>,
    network: &'a mut Network,
}

impl Context<'_> {
    /// Whether a call and its reply would get through.
    pub fn links(&self, a: HostId, b: HostId) -> bool {
        !self.network.cuts.contains(&(a, b)) && !self.network.cuts.contains(&(b, a))
    }

    pub fn complaints_of(&self, host: HostId) -> impl Iterator<Item = HostId> {
        self.network.complaints.iter().filter(move |(from, _)| *from == host).map(|(_, to)| *to)
    }

    pub fn failed_dials_of(&self, host: HostId) -> Vec<FailedDial> {
        let own = self.network.failed_dials.iter().filter(|((from, _), _)| *from == host);
        own.map(|((_, peer), since)| FailedDial { peer: *peer, failing_for: self.now - *since }).collect()
    }

    pub fn speed(&self, a: HostId, b: HostId) -> LinkSpeed {
        if self.network.is_slow(a, b) || !self.mirroring_delay().is_zero() { LinkSpeed::Slow } else { LinkSpeed::Quick }
    }

    /// How long a write to a mirror spends arriving, bit by bit.
    pub fn mirroring_delay(&self) -> Duration {
        self.network.mirroring_delay
    }

    pub fn send(&mut self, from: Node, to: Node, message: Message) {
        self.network.send(self.now, self.random, Envelope { from, to, message });
    }
}

/// Borrows the fields of a [`Context`], and leaves the rest of the world free.
macro_rules! context {
    ($world:ident) => {
        &mut Context {
            now: $world.now,
            bug: $world.bug,
            runs_scripts: $world.runs_scripts,
            random: &mut $world.random,
            checker: &mut $world.checker,
            slow_disks: &$world.slow_disks,
            failing_disks: &$world.failing_disks,
            blocked_links: &$world.blocked_links,
            busy_networks: &$world.busy_networks,
            disk_space: &$world.disk_space,
            network: &mut $world.network,
        }
    };
}

#[derive(Default)]
pub struct Folder {
    pub disk: Disk,
    pub process: Option<Process>,
    pub is_paused: bool,
    pub disk_is_stuck: bool,
}

pub struct World {
    pub now: Duration,
    bug: Option<Bug>,
    pub random: StdRng,
    pub checker: Checker,
    pub network: Network,
    /// The log, applied.
    pub state: ClusterState,
    /// The last is the real one.
    leaders: Vec<Leader>,
    leader_heard_at: Duration,
    pub folders: BTreeMap<(SegmentId, Place), Folder>,
    pub dead_hosts: BTreeSet<HostId>,
    pub slow_disks: BTreeSet<HostId>,
    /// The hosts whose reads or spills are stuck or failing, and since when. Their logs still work.
    pub failing_disks: BTreeMap<HostId, Duration>,
    /// The links whose first end reports that they drop large packets.
    pub blocked_links: BTreeSet<(HostId, HostId)>,
    pub busy_networks: BTreeSet<HostId>,
    pub disk_sizes: DiskSizes,
    disk_space: BTreeMap<HostId, DiskSpace>,
    pub paused_hosts: BTreeSet<HostId>,
    /// Whether some disk may hold commits that the log does not know. Otherwise an alarm is a violation.
    pub log_is_rewound: bool,
    /// Whether the clients' transactions have several statements, instead of one.
    pub runs_scripts: bool,
    pub raise_version_at: Option<Duration>,
}

/// The log and every disk, as they were at one moment.
#[derive(Clone)]
pub struct Backup {
    state: ClusterState,
    term: Term,
    checker: Checker,
    pub disks: BTreeMap<(SegmentId, Place), Disk>,
}

impl World {
    pub fn new(seed: u64, layout: ClusterLayout, bug: Option<Bug>) -> World {
        let (mut state, now) = (ClusterState::new(layout), Duration::ZERO);
        World {
            now,
            bug,
            random: StdRng::seed_from_u64(seed),
            checker: Checker::default(),
            network: Network::default(),
            leaders: vec![Leader::new(Term(1), HostId(0), &mut state, now)],
            state,
            leader_heard_at: now,
            folders: BTreeMap::new(),
            dead_hosts: BTreeSet::new(),
            paused_hosts: BTreeSet::new(),
            slow_disks: BTreeSet::new(),
            failing_disks: BTreeMap::new(),
            blocked_links: BTreeSet::new(),
            busy_networks: BTreeSet::new(),
            disk_sizes: DiskSizes::default(),
            disk_space: BTreeMap::new(),
            log_is_rewound: false,
            runs_scripts: false,
            raise_version_at: None,
        }
    }

    pub fn step(&mut self) -> Result<(), Violation> {
        self.now += TICK;
        if self.raise_version_at.take_if(|at| *at <= self.now).is_some() {
            self.append(&Command::RaiseVersion(FormatVersion::V2));
        }
        self.hold_elections();
        self.obey_the_log_on_hosts();
        self.disk_space = self.disk_sizes.measure(&self.folders);
        while let Some(envelope) = self.network.next_arrival(self.now) {
            self.deliver(envelope);
        }
        for leader in &mut self.leaders {
            if !self.dead_hosts.contains(&leader.host) && !self.paused_hosts.contains(&leader.host) {
                leader.tick(context!(self));
            }
        }
        for key in self.folders.keys().copied().collect::<Vec<_>>() {
            if self.is_awake(key) {
                self.fetch(key);
                let Folder { disk, process, disk_is_stuck, .. } = self.folders.get_mut(&key).unwrap();
                process.as_mut().unwrap().tick(context!(self), disk, *disk_is_stuck);
            }
        }
        if let Some(unknown) = self.leader().copy_ahead().filter(|_| !self.log_is_rewound) {
            return Err(Violation(format!("a false alarm: {unknown:?}")));
        }
        self.checker.violation.take().map_or(Ok(()), Err)
    }

    /// How long it took, if it happened in time.
    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&World) -> bool) -> Result<Option<Duration>, Violation> {
        let began = self.now;
        while self.now < began + limit {
            self.step()?;
            if done(self) {
                return Ok(Some(self.now - began));
            }
        }
        Ok(None)
    }

    /// Whether every segment is at home, on two copies that the leader knows to be whole and that really are.
    pub fn is_balanced(&self) -> bool {
        self.state.layout().segment_ids().all(|segment| {
            let membership = self.state.membership(segment);
            let places = [membership.primary, membership.mirror].map(|member| member.map(|member| member.place));
            places == self.state.layout().homes(segment).map(Some)
                && membership.copies.len() == 2
                && self.leader().has_two_whole_copies(self.now, segment)
                && self.has_two_whole_members(segment)
        })
    }

    /// By what is really on their disks.
    pub fn has_two_whole_members(&self, segment: SegmentId) -> bool {
        let membership = self.state.membership(segment);
        [membership.primary, membership.mirror].into_iter().all(|member| {
            let running = member.and_then(|member| self.running(segment, member));
            running.is_some_and(|(_, disk)| self.checker.is_whole(segment, &disk.log, disk))
        })
    }

    pub fn leader(&self) -> &Leader {
        self.leaders.last().unwrap()
    }

    pub fn leader_mut(&mut self) -> &mut Leader {
        self.leaders.last_mut().unwrap()
    }

    pub fn cut_power(&mut self, host: HostId) {
        self.dead_hosts.insert(host);
        self.folders
            .iter_mut()
            .filter(|((_, place), _)| place.host == host)
            .for_each(|(_, folder)| folder.process = None);
    }

    pub fn back_up(&self) -> Backup {
        let disks = self.folders.iter().map(|(copy, folder)| (*copy, folder.disk.clone())).collect();
        Backup { state: self.state.clone(), term: self.leader().term, checker: self.checker.clone(), disks }
    }

    /// Stops every process, and starts again with the log of a backup and its disks of the chosen hosts.
    pub fn restore(&mut self, backup: &Backup, is_restored: impl Fn(HostId) -> bool) {
        self.network = Network::default();
        self.folders.retain(|(_, place), _| !is_restored(place.host));
        self.folders.values_mut().for_each(|folder| folder.process = None);
        for (copy, disk) in backup.disks.iter().filter(|((_, place), _)| is_restored(place.host)) {
            self.folders.insert(*copy, Folder { disk: disk.clone(), ..Folder::default() });
        }
        self.state = backup.state.clone();
        self.checker = backup.checker.clone();
        self.leaders = vec![Leader::new(backup.term.next(), HostId(0), &mut self.state, self.now)];
    }

    /// The old leaders are not told.
    pub fn elect(&mut self) {
        self.elect_among((0..self.state.layout().host_count()).map(HostId).collect());
    }

    fn elect_among(&mut self, candidates: Vec<HostId>) {
        let hosts = candidates.into_iter().filter(|host| self.has_majority(*host));
        let Some(host) = hosts.collect::<Vec<_>>().into_iter().choose(&mut self.random) else { return };
        let term = self.leader().term.next();
        self.leaders.iter_mut().for_each(Leader::depose);
        let mut leader = Leader::new(term, host, &mut self.state, self.now);
        if self.state.version() >= FormatVersion::V6 {
            leader.inherit_from(self.leaders.last_mut().unwrap(), || self.random.random_bool(0.8));
        }
        self.leaders.push(leader);
        self.leader_heard_at = self.now;
    }

    fn hold_elections(&mut self) {
        if self.has_majority(self.leader().host) {
            self.leader_heard_at = self.now;
            if self.leader().finds_degraded(self.leader().host) {
                let hosts = (0..self.state.layout().host_count()).map(HostId);
                self.elect_among(hosts.filter(|host| !self.leader().finds_degraded(*host)).collect());
            }
        } else if self.now > self.leader_heard_at + ELECTION_TIMEOUT {
            self.elect();
        }
        if self.leaders.len() > 1 && self.now > self.leaders[1].elected_at + Duration::from_secs(8) {
            self.leaders.remove(0);
        }
    }

    fn has_majority(&self, host: HostId) -> bool {
        let layout = self.state.layout();
        let mut in_other_racks = layout.host_ids().filter(|other| !layout.share_a_rack(host, *other));
        let is_cut_off = in_other_racks.all(|other| self.network.cuts.contains(&(host, other)));
        !self.dead_hosts.contains(&host) && !self.paused_hosts.contains(&host) && !is_cut_off
    }

    /// Hosts delete the copies that the log has dropped, and start those that are not running.
    fn obey_the_log_on_hosts(&mut self) {
        let wanted: BTreeSet<_> = self.state.copies().collect();
        let is_up = |host| !self.dead_hosts.contains(&host) && !self.paused_hosts.contains(&host);
        self.folders.retain(|key, _| wanted.contains(key) || !is_up(key.1.host));
        for (segment, place) in wanted.into_iter().filter(|(_, place)| is_up(place.host)) {
            let folder = self.folders.entry((segment, place)).or_default();
            if folder.process.is_none() && self.random.random_bool(0.2) {
                let me = Member { place, incarnation: Incarnation(self.random.random()) };
                folder.process = Some(Process::start(segment, me, &folder.disk));
            }
        }
    }

    fn deliver(&mut self, envelope: Envelope) {
        let is_paused = envelope.to.host().is_some_and(|host| self.paused_hosts.contains(&host));
        match envelope.to {
            Node::Copy(segment, place) => match self.folders.get_mut(&(segment, place)) {
                Some(folder) if is_paused || folder.is_paused => self.network.hold(self.now + 10 * TICK, envelope),
                Some(Folder { process: Some(process), disk, .. }) => process.receive(context!(self), disk, envelope),
                _ => {}
            },
            Node::Leader(..) if is_paused => self.network.hold(self.now + 10 * TICK, envelope),
            Node::Leader(term, _) => {
                let leaders = self.leaders.iter_mut().filter(|leader| leader.term == term);
                leaders.for_each(|leader| leader.receive(context!(self), envelope.clone()));
            }
            Node::Log => {
                let Message::Propose(command) = envelope.message else { unreachable!("the log takes only commands") };
                // Raft would lose a deposed leader's proposal. Appending some anyway shows that nothing rests on that.
                if envelope.from == self.leader().node() || self.random.random_bool(0.3) {
                    self.append(&command);
                }
            }
        }
    }

    pub fn append(&mut self, command: &Command) {
        let (before, term) = (self.state.clone(), self.leader().term);
        let result = self.state.apply(term, command);
        let leader = self.leaders.last_mut().unwrap();
        leader.state = self.state.clone();
        match *command {
            Command::Commit(ref record) => {
                leader.applied(record, &result);
                if self.state.commit() > before.commit() {
                    self.checker.committed(&self.state, record);
                }
            }
            Command::Reconfigure { segment, primary: Some(primary), .. } if result.is_ok() => {
                if let Some((process, disk)) = self.running(segment, primary) {
                    let (image, disk) = (process.store.image.clone(), disk.clone());
                    self.checker.promoted(segment, &image, &disk);
                }
            }
            _ => {}
        }
    }

    /// Lets a copy pull a manifest or a few files from the peers that it can reach.
    fn fetch(&mut self, key: (SegmentId, Place)) {
        let Folder { disk, process: Some(process), disk_is_stuck: false, .. } = self.folders.get_mut(&key).unwrap()
        else {
            return;
        };
        let (me, needs_manifest) = (process.node(), process.replica.needs_manifest(process.store.image.applied()));
        let wanted = process.wanted_files(disk);
        if !needs_manifest && wanted.is_empty() {
            return;
        }
        for place in process.replica.peers() {
            let peer = Node::Copy(key.0, place);
            if !self.is_awake((key.0, place)) || !self.network.connects(me, peer) || !self.network.connects(peer, me) {
                continue;
            }
            let theirs = &self.folders[&(key.0, place)].disk;
            let files: Vec<_> = wanted.iter().copied().filter(|file| theirs.files.contains(file)).collect();
            if needs_manifest && self.random.random_bool(0.3) {
                let message = Message::Manifest(theirs.log.clone());
                context!(self).send(peer, me, message);
            }
            self.folders.get_mut(&key).unwrap().disk.files.extend(files);
        }
    }

    fn is_awake(&self, key: (SegmentId, Place)) -> bool {
        let is_running = self.folders.get(&key).is_some_and(|folder| folder.process.is_some() && !folder.is_paused);
        is_running && !self.paused_hosts.contains(&key.1.host)
    }

    fn running(&self, segment: SegmentId, member: Member) -> Option<(&Process, &Disk)> {
        let folder = self.folders.get(&(segment, member.place))?;
        Some((folder.process.as_ref().filter(|process| process.replica.me() == member)?, &folder.disk))
    }
}
