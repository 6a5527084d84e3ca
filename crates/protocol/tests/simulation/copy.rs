//! A copy of a segment: the real [`Replica`], driven as the segment server drives it, over a model of its store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::{
    CommitStore, Declined, Heartbeat, Member, OpenTransactions, PROBE_SILENCE, Preparation, Prepare, Readiness,
    Replica, Report, Vote, Watermark,
};
use model::{CommitNumber, HostId, SegmentId, SegmentStamp, TxnId};
use rand::Rng;

use crate::network::{Envelope, Message, Node};
use crate::world::{Bug, Context};

/// A caller gives up on a request that has waited this long.
const REQUEST_LIFE: Duration = Duration::from_secs(10);
const MIRROR_RETRY: Duration = Duration::from_millis(300);

pub type Chain = imbl::Vector<(CommitNumber, TxnId)>;

/// What the log holds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Image {
    pub chain: Chain,
    pub prepared: BTreeSet<TxnId>,
}

impl Image {
    pub fn applied(&self) -> CommitNumber {
        self.chain.back().map_or(CommitNumber(0), |link| link.0)
    }
}

/// What survives a power cut. A transaction has one file, named after it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Disk {
    pub log: Image,
    pub files: BTreeSet<TxnId>,
}

/// A running process's data.
#[derive(Default)]
pub struct Store {
    pub image: Image,
    work: BTreeSet<TxnId>,
    horizon: CommitNumber,
    /// Not yet taken off the disk.
    discarded: BTreeSet<TxnId>,
}

impl CommitStore for Store {
    fn applied(&self) -> CommitNumber {
        self.image.applied()
    }

    fn watermark(&self) -> Option<Watermark> {
        let newest = self.image.chain.back().map(|link| link.1).max(self.image.prepared.last().copied());
        newest.map(|txn| Watermark { applied: self.applied(), txn })
    }

    fn commit(&mut self, commit: CommitNumber, txn: TxnId) -> bool {
        self.work.remove(&txn);
        let was_prepared = self.image.prepared.remove(&txn);
        self.image.chain.extend(was_prepared.then_some((commit, txn)));
        was_prepared
    }

    fn discard_ended(&mut self, open: &OpenTransactions) {
        self.discarded.extend(self.image.prepared.extract_if(.., |txn| open.has_ended(*txn)));
        self.discarded.extend(self.work.extract_if(.., |txn| open.has_ended(*txn)));
    }
}

struct Preparing {
    leader: Node,
    call: Prepare,
    preparation: Preparation,
    began: Duration,
    next_try: Duration,
}

pub struct Process {
    segment: SegmentId,
    pub replica: Replica,
    pub store: Store,
    waiting: Vec<(Duration, Envelope)>,
    preparing: Vec<Preparing>,
    /// The files that are to be fetched before any backfill.
    urgent: BTreeSet<TxnId>,
    has_gaps: bool,
    defers_backfill: bool,
    stuck_since: Option<Duration>,
    slow_since: Option<Duration>,
    /// When each of the hosts that it probes was last within reach.
    probed: BTreeMap<HostId, Duration>,
    layout_version: u64,
}

impl Process {
    pub fn start(segment: SegmentId, me: Member, disk: &Disk) -> Process {
        let store = Store { image: disk.log.clone(), ..Store::default() };
        let (waiting, preparing, urgent) = Default::default();
        Process {
            segment,
            replica: Replica::new(me),
            store,
            waiting,
            preparing,
            urgent,
            has_gaps: true,
            defers_backfill: false,
            stuck_since: None,
            slow_since: None,
            probed: BTreeMap::new(),
            layout_version: 0,
        }
    }

    pub fn node(&self) -> Node {
        Node::Copy(self.segment, self.replica.me().place)
    }

    pub fn receive(&mut self, context: &mut Context, disk: &mut Disk, envelope: Envelope) {
        match envelope.message {
            Message::Heartbeat(call, ref heartbeat) => {
                let report = self.follow(context, disk, heartbeat);
                context.send(self.node(), envelope.from, Message::Report(call, report));
            }
            Message::Manifest(other) if other.applied() > self.store.applied() => {
                if !self.replica.needs_manifest(other.applied()) {
                    self.store.image.chain = other.chain;
                    self.has_gaps = true;
                }
            }
            Message::Manifest(_) => {}
            Message::Mirrored(txn, by) => {
                let waiting = self.preparing.iter_mut().filter(|preparing| preparing.call.txn == txn);
                waiting.for_each(|preparing| preparing.preparation.flushed_by(by));
            }
            _ => self.waiting.push((context.now, envelope)),
        }
    }

    pub fn tick(&mut self, context: &mut Context, disk: &mut Disk, disk_is_stuck: bool) {
        let is_slow = context.slow_disks.contains(&self.replica.me().place.host);
        self.slow_since = self.slow_since.or(Some(context.now)).filter(|_| is_slow);
        self.stuck_since = self.stuck_since.or(Some(context.now)).filter(|_| disk_is_stuck);
        let here = self.replica.me().place.host;
        self.probed.iter_mut().filter(|(host, _)| context.links(here, **host)).for_each(|(_, at)| *at = context.now);
        if !disk_is_stuck && context.random.random_bool(if is_slow { 0.02 } else { 0.4 }) {
            disk.log.clone_from(&self.store.image);
            disk.log.prepared.iter().for_each(|txn| context.checker.flushed(self.segment, *txn, self.replica.me()));
        }
        for (since, envelope) in std::mem::take(&mut self.waiting) {
            if context.now < since + REQUEST_LIFE && self.serve(context, disk, &envelope) == Readiness::Behind {
                self.waiting.push((since, envelope));
            }
        }
        for mut preparing in std::mem::take(&mut self.preparing) {
            match self.advance(context, disk, &mut preparing) {
                Some(vote) => {
                    let Prepare { txn, epoch, .. } = preparing.call;
                    context.send(self.node(), preparing.leader, Message::Voted(txn, epoch, Some(vote)));
                }
                None if context.now < preparing.began + REQUEST_LIFE => self.preparing.push(preparing),
                None => {}
            }
        }
    }

    /// Some of the files that it lacks, the mirror's newest first.
    pub fn wanted_files(&mut self, disk: &Disk) -> Vec<TxnId> {
        let mut wanted: Vec<_> = std::mem::take(&mut self.urgent).into_iter().collect();
        if self.has_gaps && !self.defers_backfill {
            let before = wanted.len();
            wanted.extend(self.missing(disk).take(2));
            self.has_gaps = wanted.len() > before;
        }
        wanted
    }

    fn missing(&self, disk: &Disk) -> impl Iterator<Item = TxnId> {
        self.store.image.chain.iter().map(|link| link.1).filter(|txn| !disk.files.contains(txn))
    }

    fn follow(&mut self, context: &mut Context, disk: &mut Disk, heartbeat: &Heartbeat) -> Result<Report, Declined> {
        let tenure = self.replica.tenure();
        self.replica.follow(heartbeat, &mut self.store)?;
        self.defers_backfill = heartbeat.defers_backfill;
        if self.replica.tenure() != tenure {
            self.store.work.clear();
        }
        self.store.horizon = self.store.horizon.max(heartbeat.horizon);
        for txn in std::mem::take(&mut self.store.discarded) {
            if self.store.image.chain.iter().all(|link| link.1 != txn) {
                context.checker.discarded(self.segment, txn);
                disk.files.remove(&txn);
            }
        }
        let epoch = self.replica.membership().epoch;
        let waits =
            self.preparing.iter().filter(|preparing| preparing.call.epoch == epoch && self.stuck_since.is_none());
        let missing_files = self.missing(disk).count() as u64;
        self.has_gaps = missing_files > 0;
        if let Some(plan) = heartbeat.probes.as_ref().filter(|plan| plan.layout_version != self.layout_version) {
            self.layout_version = plan.layout_version;
            self.probed = plan.targets.iter().map(|target| (target.place.host, context.now)).collect();
        }
        let out_of_reach = self.probed.iter().filter(|(_, at)| context.now > **at + PROBE_SILENCE);
        let here = self.replica.me().place.host;
        let longest_wait = waits.map(|preparing| context.now - preparing.began).max().unwrap_or_default();
        let within_reach = self.probed.keys().filter(|host| context.links(here, **host));
        Ok(Report {
            incarnation: self.replica.me().incarnation,
            epoch,
            applied: self.store.applied(),
            durable: disk.log.applied(),
            missing_files,
            is_suspect: false,
            sweep: 0,
            layout_version: self.layout_version,
            disk_stall: self.stuck_since.map_or(Duration::ZERO, |since| context.now - since),
            slow_streak: self.slow_since.map_or(Duration::ZERO, |since| context.now - since),
            slowest_flush: Some(Duration::from_millis(if self.slow_since.is_some() { 1000 } else { 50 })),
            mirror_lag: longest_wait,
            mirror_stall: longest_wait.saturating_sub(context.mirroring_delay()),
            unreachable: out_of_reach.map(|(host, _)| *host).collect(),
            links: within_reach.map(|host| (*host, context.speed(here, *host))).collect(),
            is_network_busy: context.busy_networks.contains(&here),
            untidy: Vec::new(),
            load: 0,
        })
    }

    fn serve(&mut self, context: &mut Context, disk: &mut Disk, request: &Envelope) -> Readiness {
        match &request.message {
            Message::Run(stamp) => self.run(context, disk, request.from, stamp),
            Message::Prepare(call) => self.prepare(context, disk, request.from, call),
            Message::Mirror(txn, epoch) => {
                let readiness = self.replica.may_mirror(*txn, *epoch, self.store.applied());
                if readiness != Readiness::Ready {
                    return readiness;
                }
                if !disk.files.contains(txn) {
                    self.urgent.insert(*txn);
                    return Readiness::Behind;
                }
                if self.store.image.prepared.insert(*txn) || !disk.log.prepared.contains(txn) {
                    return Readiness::Behind;
                }
                context.checker.flushed(self.segment, *txn, self.replica.me());
                context.send(self.node(), request.from, Message::Mirrored(*txn, self.replica.me()));
                Readiness::Ready
            }
            other => unreachable!("a copy was sent {other:?}"),
        }
    }

    fn run(&mut self, context: &mut Context, disk: &mut Disk, leader: Node, stamp: &SegmentStamp) -> Readiness {
        let has_every_file = || context.bug == Some(Bug::LetATailAnswer) || self.missing(disk).next().is_none();
        let readiness = self.replica.may_run(stamp, self.store.applied(), self.store.horizon, has_every_file);
        if readiness == Readiness::Ready {
            context.checker.read(self.segment, stamp, &self.store.image, disk);
        }
        if let Some(own) = stamp.own.as_ref().filter(|_| readiness != Readiness::Behind) {
            if readiness == Readiness::Ready {
                self.store.work.insert(own.txn);
                disk.files.insert(own.txn);
            }
            context.send(self.node(), leader, Message::Wrote(own.txn, readiness == Readiness::Ready));
        }
        readiness
    }

    fn prepare(&mut self, context: &mut Context, disk: &Disk, leader: Node, call: &Prepare) -> Readiness {
        let readiness = self.replica.may_prepare(call, self.store.applied());
        let has_writes = self.store.work.contains(&call.txn) || self.store.image.prepared.contains(&call.txn);
        match readiness {
            // As in `Store::accept`, a record that has outlived its file is not voted for again.
            Readiness::Ready if has_writes && disk.files.contains(&call.txn) => {
                self.store.image.prepared.insert(call.txn);
                let (preparation, now) = (Preparation::new(&self.replica), context.now);
                self.preparing.push(Preparing { leader, call: call.clone(), preparation, began: now, next_try: now });
            }
            Readiness::Ready => context.send(self.node(), leader, Message::Voted(call.txn, call.epoch, None)),
            Readiness::Refused => {
                context.send(self.node(), leader, Message::Voted(call.txn, call.epoch, Some(Vote::Superseded)));
            }
            Readiness::Behind => {}
        }
        readiness
    }

    fn advance(&self, context: &mut Context, disk: &Disk, preparing: &mut Preparing) -> Option<Vote> {
        let Prepare { txn, epoch, .. } = preparing.call;
        if !self.store.image.prepared.contains(&txn) {
            // The transaction has ended, so its leader has hung up.
            return Some(Vote::Superseded);
        }
        if disk.log.prepared.contains(&txn) {
            context.checker.flushed(self.segment, txn, self.replica.me());
            preparing.preparation.flushed_by(self.replica.me());
        }
        if let Some(mirror) = self.replica.membership().mirror.filter(|_| context.now >= preparing.next_try) {
            preparing.next_try = context.now + MIRROR_RETRY;
            context.send(self.node(), Node::Copy(self.segment, mirror.place), Message::Mirror(txn, epoch));
            if context.bug == Some(Bug::AcknowledgeBeforeTheMirror) {
                preparing.preparation.flushed_by(mirror);
            }
        }
        preparing.preparation.vote(&self.replica)
    }
}
