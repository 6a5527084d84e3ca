//! A copy of a segment: the real [`Replica`], driven as the segment server drives it, over a model of its store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::{
    CommitStore, CopySpace, Declined, Heartbeat, Label, Member, Membership, OpenTransactions, PROBE_SILENCE,
    Preparation, Prepare, Readiness, Replica, Report, Vote, Watermark, WorkPosition, WriteSetDigest,
};
use model::{CommitNumber, Epoch, HostId, OwnWrites, SegmentId, SegmentStamp, TxnId};
use rand::Rng;

use crate::disk_space::FILE_BYTES;
use crate::network::{Envelope, Message, Node, Outcome};
use crate::work::{Work, WriteSet};
use crate::world::{Bug, Context};

/// A caller gives up on a request that has waited this long.
const REQUEST_LIFE: Duration = Duration::from_secs(10);
const MIRROR_RETRY: Duration = Duration::from_millis(300);
const CHANGES_PER_CALL: usize = 3;

pub type Chain = imbl::Vector<(CommitNumber, TxnId)>;

/// What the log holds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Image {
    pub chain: Chain,
    pub prepared: BTreeMap<TxnId, WriteSet>,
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
    work: BTreeMap<TxnId, Work>,
    /// Not yet shown to the checker.
    applied: Vec<(TxnId, WriteSet)>,
    bug: Option<Bug>,
    horizon: CommitNumber,
    /// Not yet taken off the disk.
    discarded: BTreeSet<TxnId>,
}

impl CommitStore for Store {
    fn applied(&self) -> CommitNumber {
        self.image.applied()
    }

    fn watermark(&self) -> Option<Watermark> {
        let newest = self.image.chain.back().map(|link| link.1).max(self.image.prepared.keys().next_back().copied());
        newest.map(|txn| Watermark { applied: self.applied(), txn })
    }

    fn label(&self, txn: TxnId) -> Label {
        self.image.prepared.get(&txn)?.label.filter(|_| self.bug != Some(Bug::ApplyAnOutdatedWriteSet))
    }

    fn digest(&self, txn: TxnId) -> Option<WriteSetDigest> {
        self.image.prepared.get(&txn).map(|writes| writes.digest(self.bug))
    }

    fn commit(&mut self, commit: CommitNumber, txn: TxnId) -> bool {
        self.work.remove(&txn);
        let Some(writes) = self.image.prepared.remove(&txn) else { return false };
        self.image.chain.push_back((commit, txn));
        self.applied.push((txn, writes));
        true
    }

    fn discard_ended(&mut self, open: &OpenTransactions) {
        self.discarded.extend(self.image.prepared.extract_if(.., |txn, _| open.has_ended(*txn)).map(|(txn, _)| txn));
        self.discarded.extend(self.work.extract_if(.., |txn, _| open.has_ended(*txn)).map(|(txn, _)| txn));
    }
}

/// A statement that has finished here, and waits until the mirror has the transaction's work.
struct Mirroring {
    leader: Node,
    own: OwnWrites,
    tenure: Epoch,
    through: u64,
    /// The epoch whose mirror it is calling, and since when.
    calling: (Epoch, Duration),
    next_try: Duration,
}

struct Preparing {
    leader: Node,
    call: Prepare,
    writes: WriteSet,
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
    mirroring: Vec<Mirroring>,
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
            mirroring: Vec::new(),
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
                if self.replica.wants_manifest_at(other.applied(), !self.store.image.prepared.is_empty()) {
                    self.store.image.chain = other.chain;
                    self.has_gaps = true;
                }
            }
            Message::Manifest(_) => {}
            Message::HasWork(txn, epoch, change) => {
                if epoch == self.replica.membership().epoch {
                    self.store.work.entry(txn).and_modify(|work| work.acknowledged = change);
                    self.mirroring.iter_mut().filter(|it| it.own.txn == txn).for_each(|it| it.next_try = context.now);
                }
            }
            Message::Mirrored(txn, epoch, by) => {
                let waiting = self.preparing.iter_mut().filter(|it| it.call.txn == txn && it.call.epoch == epoch);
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
            for (txn, writes) in &disk.log.prepared {
                context.checker.flushed(self.segment, *txn, self.replica.me(), writes);
            }
        }
        for (since, mut envelope) in std::mem::take(&mut self.waiting) {
            if context.now < since + REQUEST_LIFE && self.serve(context, disk, &mut envelope) == Readiness::Behind {
                self.waiting.push((since, envelope));
            }
        }
        for mut mirroring in std::mem::take(&mut self.mirroring) {
            if self.mirror_work(context, &mut mirroring) {
                let OwnWrites { txn, current, .. } = mirroring.own;
                context.send(self.node(), mirroring.leader, Message::Wrote(txn, current, Outcome::Done));
            } else {
                self.mirroring.push(mirroring);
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
        self.store.bug = context.bug;
        self.replica.follow(heartbeat, &mut self.store)?;
        for (txn, writes) in self.store.applied.drain(..) {
            context.checker.applied(self.segment, txn, &writes);
        }
        self.defers_backfill = heartbeat.defers_backfill;
        if self.replica.tenure() != tenure {
            self.store.work.retain(|_, work| work.is_mirrored);
        }
        self.store.horizon = self.store.horizon.max(heartbeat.horizon);
        for txn in std::mem::take(&mut self.store.discarded) {
            if self.store.image.chain.iter().all(|link| link.1 != txn) {
                context.checker.discarded(self.segment, txn);
                disk.files.remove(&txn);
            }
        }
        let epoch = self.replica.membership().epoch;
        let calls = self.preparing.iter().map(|it| (it.call.epoch, it.began));
        let calls = calls.chain(self.mirroring.iter().map(|it| it.calling));
        let waits = calls.filter(|(of, _)| *of == epoch && self.stuck_since.is_none());
        let missing_files = self.missing(disk).count() as u64;
        self.has_gaps = missing_files > 0;
        if let Some(plan) = heartbeat.probes.as_ref().filter(|plan| plan.layout_version != self.layout_version) {
            self.layout_version = plan.layout_version;
            self.probed = plan.targets.iter().map(|target| (target.place.host, context.now)).collect();
        }
        let out_of_reach = self.probed.iter().filter(|(_, at)| context.now > **at + PROBE_SILENCE);
        let here = self.replica.me().place.host;
        let longest_wait = waits.map(|(_, since)| context.now - since).max().unwrap_or_default();
        let within_reach = self.probed.keys().filter(|host| context.links(here, **host));
        Ok(Report {
            shed_floor: None,
            is_crowded: false,
            holds_writers_back: false,
            incarnation: self.replica.me().incarnation,
            epoch,
            applied: self.store.applied(),
            durable: disk.log.applied(),
            missing_files,
            is_suspect: false,
            damage_digest: None,
            owes_open_work: false,
            sweep: 0,
            layout_version: self.layout_version,
            disk_stall: self.stuck_since.map_or(Duration::ZERO, |since| context.now - since),
            slow_streak: self.slow_since.map_or(Duration::ZERO, |since| context.now - since),
            slowest_flush: Some(Duration::from_millis(if self.slow_since.is_some() { 1000 } else { 50 })),
            mirror_lag: longest_wait,
            mirror_stall: longest_wait.saturating_sub(context.mirroring_delay()),
            unreachable: out_of_reach.map(|(host, _)| *host).chain(context.complaints_of(here)).collect(),
            links: within_reach.map(|host| (*host, context.speed(here, *host))).collect(),
            is_disk_busy: false,
            has_separate_disk: false,
            is_network_busy: context.busy_networks.contains(&here),
            untidy: Vec::new(),
            load: 0,
            processors: None,
            disk_trouble: context.failing_disks.get(&here).map(|since| context.now - *since),
            damaged: Vec::new(),
            backfill: None,
            space: context.disk_space.get(&here).map(|disk| CopySpace {
                disk: *disk,
                stored_bytes: self.store.image.chain.len() as u64 * FILE_BYTES,
                missing_bytes: missing_files * FILE_BYTES,
                history_bytes: 0,
            }),
            failed_dials: context.failed_dials_of(here),
            blocked: context.blocked_links.iter().filter(|(from, _)| *from == here).map(|(_, to)| *to).collect(),
        })
    }

    fn serve(&mut self, context: &mut Context, disk: &mut Disk, request: &mut Envelope) -> Readiness {
        match &request.message {
            Message::Run(stamp) => self.run(context, disk, request.from, stamp),
            Message::Prepare(call) => self.prepare(context, disk, request.from, call),
            Message::Mirror(txn, epoch, writes) => {
                let readiness = self.replica.may_mirror(*txn, *epoch);
                if readiness != Readiness::Ready {
                    return readiness;
                }
                // Only a labelled write set can meet another, so only then does the time between the two steps matter.
                if writes.label.is_none() {
                    return self.accept(context, disk, request.from, (*txn, *epoch), writes);
                }
                request.message = Message::AdmittedMirror(*txn, *epoch, writes.clone());
                Readiness::Behind
            }
            Message::AdmittedMirror(..) if context.random.random_bool(0.9) => Readiness::Behind,
            Message::AdmittedMirror(txn, epoch, writes) => {
                self.accept(context, disk, request.from, (*txn, *epoch), writes)
            }
            Message::MirrorWork(txn, epoch, after, changes) => {
                let readiness = self.replica.may_mirror(*txn, *epoch);
                if readiness != Readiness::Ready {
                    return readiness;
                }
                if !self.has_file(disk, *txn) {
                    return Readiness::Behind;
                }
                let work = self.store.work.entry(*txn).or_default();
                if context.bug == Some(Bug::MixTwoPrimaries) && !work.changes.is_empty() {
                    work.followed = Some(after.tenure);
                }
                let last_held = work.follow(*after, changes);
                context.checker.followed(*txn, work);
                context.send(self.node(), request.from, Message::HasWork(*txn, *epoch, last_held));
                Readiness::Ready
            }
            other => unreachable!("a copy was sent {other:?}"),
        }
    }

    /// Starts to fetch the file if it is not here.
    fn has_file(&mut self, disk: &Disk, txn: TxnId) -> bool {
        self.urgent.extend(Some(txn).filter(|txn| !disk.files.contains(txn)));
        disk.files.contains(&txn)
    }

    /// The mirror's side of a prepare, as in `Store::accept`.
    fn accept(
        &mut self,
        context: &mut Context,
        disk: &Disk,
        primary: Node,
        (txn, epoch): (TxnId, Epoch),
        writes: &WriteSet,
    ) -> Readiness {
        if self.replica.knows_end_of(txn) && context.bug != Some(Bug::AcceptAnEndedTransaction) {
            return Readiness::Refused;
        }
        if !self.has_file(disk, txn) {
            return Readiness::Behind;
        }
        let replaces = match self.store.image.prepared.get(&txn) {
            None => true,
            Some(_) if context.bug == Some(Bug::KeepTheFirstWriteSet) => false,
            Some(held) if held.label > writes.label && context.bug != Some(Bug::AcceptALateWriteSet) => {
                return Readiness::Refused;
            }
            Some(held) => held.label != writes.label,
        };
        if replaces {
            self.store.image.prepared.insert(txn, writes.clone());
        }
        let held = &self.store.image.prepared[&txn];
        if replaces || disk.log.prepared.get(&txn) != Some(held) {
            return Readiness::Behind;
        }
        context.checker.flushed(self.segment, txn, self.replica.me(), held);
        context.send(self.node(), primary, Message::Mirrored(txn, epoch, self.replica.me()));
        Readiness::Ready
    }

    fn run(&mut self, context: &mut Context, disk: &mut Disk, leader: Node, stamp: &SegmentStamp) -> Readiness {
        let has_every_file = || context.bug == Some(Bug::LetATailAnswer) || self.missing(disk).next().is_none();
        let readiness = self.replica.may_run(stamp, self.store.applied(), self.store.horizon, has_every_file);
        if readiness == Readiness::Ready {
            context.checker.read(self.segment, stamp, &self.store.image, disk);
        }
        if let Some(own) = stamp.own.as_ref().filter(|_| readiness != Readiness::Behind) {
            let outcome = match readiness {
                Readiness::Ready => self.write(context, disk, own, stamp.epoch),
                _ => Outcome::Refused,
            };
            if outcome == Outcome::Done && own.is_mirrored {
                let through = self.store.work[&own.txn].last_change();
                let calling = (self.replica.membership().epoch, context.now);
                let next_try = context.now;
                self.mirroring.push(Mirroring {
                    leader,
                    own: own.clone(),
                    tenure: stamp.epoch,
                    through,
                    calling,
                    next_try,
                });
            }
            if outcome != Outcome::Done || !own.is_mirrored || context.bug == Some(Bug::EndStatementBeforeTheMirror) {
                context.send(self.node(), leader, Message::Wrote(own.txn, own.current, outcome));
            }
        }
        readiness
    }

    fn write(&mut self, context: &mut Context, disk: &mut Disk, own: &OwnWrites, tenure: Epoch) -> Outcome {
        let work = self.store.work.entry(own.txn).or_default();
        let finished = work.statements();
        if !own.earlier.is_subset(&finished) && context.bug != Some(Bug::OverlookLostStatements) {
            return Outcome::WorkLost;
        }
        work.is_mirrored |= own.is_mirrored;
        disk.files.insert(own.txn);
        // The network may repeat the call.
        if !finished.contains(own.current.0) {
            work.append(Some(own.current.0), context.checker.changed(self.segment, own.txn, tenure));
            if context.runs_scripts && context.random.random_bool(0.3) {
                work.append(None, context.checker.changed(self.segment, own.txn, tenure));
            }
        }
        Outcome::Done
    }

    /// Sends the mirror what it lacks, as `mirror_work` does. Returns whether the statement may end.
    fn mirror_work(&self, context: &mut Context, mirroring: &mut Mirroring) -> bool {
        let Mirroring { tenure, through, .. } = *mirroring;
        let txn = mirroring.own.txn;
        let Membership { epoch, mirror, .. } = *self.replica.membership();
        let is_current = self.replica.tenure() == Some(tenure) && !self.replica.knows_end_of(txn);
        let is_behind = |work: &&Work| work.acknowledged < through && is_current;
        let (Some(work), Some(mirror)) = (self.store.work.get(&txn).filter(is_behind), mirror) else { return true };
        if mirroring.calling.0 != epoch {
            mirroring.calling = (epoch, context.now);
        }
        if context.now >= mirroring.next_try {
            mirroring.next_try = context.now + MIRROR_RETRY;
            let after = WorkPosition { tenure, change: work.acknowledged };
            let changes =
                work.changes.iter().skip(work.acknowledged as usize).take(CHANGES_PER_CALL).cloned().collect();
            let call = Message::MirrorWork(txn, epoch, after, changes);
            context.send(self.node(), Node::Copy(self.segment, mirror.place), call);
        }
        false
    }

    /// A statement that is cancelled after it has bundled does not tell the mirror. The two then hold different work.
    fn bundle_unheard(&mut self, context: &mut Context, txn: TxnId) {
        if let Some((work, tenure)) = self.store.work.get_mut(&txn).zip(self.replica.tenure())
            && work.is_mirrored
            && context.random.random_bool(0.3)
        {
            work.append(None, context.checker.changed(self.segment, txn, tenure));
        }
    }

    /// As `Store::prepare`.
    fn write_set(&self, bug: Option<Bug>, call: &Prepare) -> Option<WriteSet> {
        let tenure = self.replica.tenure();
        match self.store.image.prepared.get(&call.txn) {
            Some(prepared) if bug == Some(Bug::KeepTheOldLabel) => Some(prepared.clone()),
            Some(prepared) => Some(WriteSet { label: prepared.label.and(tenure), ..prepared.clone() }),
            None => {
                let work = self.store.work.get(&call.txn)?;
                let has_all = call.statements.is_subset(&work.statements()) || bug == Some(Bug::OverlookLostStatements);
                let label = tenure.filter(|_| work.is_mirrored);
                has_all.then(|| WriteSet { contents: work.gather(&call.statements), label })
            }
        }
    }

    fn prepare(&mut self, context: &mut Context, disk: &Disk, leader: Node, call: &Prepare) -> Readiness {
        let readiness = self.replica.may_prepare(call, self.store.applied());
        if readiness == Readiness::Ready {
            self.bundle_unheard(context, call.txn);
        }
        match readiness {
            // As in `Store::accept`, a record that has outlived its file is not voted for again.
            Readiness::Ready => match self.write_set(context.bug, call).filter(|_| disk.files.contains(&call.txn)) {
                Some(writes) => {
                    self.store.image.prepared.insert(call.txn, writes.clone());
                    let preparation = Preparation::new(
                        &self.replica,
                        call.txn,
                        call.wants_digest.then(|| writes.digest(context.bug)),
                    );
                    let began = context.now;
                    self.preparing.push(Preparing {
                        leader,
                        call: call.clone(),
                        writes,
                        preparation,
                        began,
                        next_try: began,
                    });
                }
                None => context.send(self.node(), leader, Message::Voted(call.txn, call.epoch, None)),
            },
            Readiness::Refused => {
                context.send(self.node(), leader, Message::Voted(call.txn, call.epoch, Some(Vote::Superseded)));
            }
            Readiness::Behind => {}
        }
        readiness
    }

    fn advance(&self, context: &mut Context, disk: &Disk, preparing: &mut Preparing) -> Option<Vote> {
        let Prepare { txn, epoch, .. } = preparing.call;
        if !self.store.image.prepared.contains_key(&txn) {
            // The transaction has ended, so its leader has hung up.
            return Some(Vote::Superseded);
        }
        if disk.log.prepared.get(&txn) == Some(&preparing.writes) {
            context.checker.flushed(self.segment, txn, self.replica.me(), &preparing.writes);
            preparing.preparation.flushed_by(self.replica.me());
        }
        if let Some(mirror) = self.replica.membership().mirror.filter(|_| context.now >= preparing.next_try) {
            preparing.next_try = context.now + MIRROR_RETRY;
            let call = Message::Mirror(txn, epoch, preparing.writes.clone());
            context.send(self.node(), Node::Copy(self.segment, mirror.place), call);
            if context.bug == Some(Bug::AcknowledgeBeforeTheMirror) {
                preparing.preparation.flushed_by(mirror);
            }
        }
        preparing.preparation.vote(&self.replica)
    }
}
