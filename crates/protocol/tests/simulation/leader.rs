//! A leader: the real [`FailureDetector`], driven as the coordinator drives it, and clients that read and write without
//! pause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::{
    ClusterState, Command, CommitRecord, CoordinatorReport, CopyAhead, FailureDetector, HEARTBEAT, OpenTransactions,
    Place, Rejection, Report, TxnStatus, Vote, WriteGate, WriteSetDigest,
};
use model::version::FormatVersion;
use model::{CommitNumber, Epoch, HostId, OwnWrites, SegmentId, SegmentStamp, StatementNumber, Term, TxnId};
use rand::Rng;
use roaring::RoaringBitmap;

use crate::network::{Envelope, Message, Node, Outcome};
use crate::script::{Script, Statements};
use crate::world::{Bug, Context};

const CALL_TIMEOUT: Duration = Duration::from_millis(1500);
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(8);
const SCRIPT_TIMEOUT: Duration = Duration::from_secs(25);
/// The real call fails when its connection does. Here a message is just lost.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const PROPOSAL_TIME: Duration = Duration::from_millis(100);
const MAX_TRANSACTIONS: usize = 3;

enum Phase {
    /// A transaction with a script is between two attempts.
    Idle,
    /// With the tenure of each primary that has yet to answer.
    Writing(BTreeMap<SegmentId, Epoch>),
    NeedsPreparing,
    /// With the epoch of each segment that has yet to vote.
    Preparing {
        prepared_in: Epoch,
        unanswered: BTreeMap<SegmentId, Epoch>,
        digests: Vec<(SegmentId, WriteSetDigest)>,
    },
    Proposed,
}

struct Transaction {
    segments: BTreeSet<SegmentId>,
    began: Duration,
    phase: Phase,
    /// `None` for a transaction of one statement.
    script: Option<Script>,
    first_asked_in: Option<Epoch>,
}

impl Transaction {
    fn deadline(&self) -> Duration {
        self.began + if self.script.is_some() { SCRIPT_TIMEOUT } else { TRANSACTION_TIMEOUT }
    }

    fn writes(&self) -> Statements {
        match &self.script {
            Some(script) => script.progress.counted.clone(),
            None => self.segments.iter().map(|segment| (*segment, RoaringBitmap::from([0]))).collect(),
        }
    }

    /// Gives up the script's present attempt, so that the statement is run again.
    fn retry(&mut self, context: &Context) {
        let (Some(script), Phase::Writing(unanswered)) = (&mut self.script, &self.phase) else { return };
        if context.bug == Some(Bug::CountAFailedAttempt) {
            let answered = script.targets.clone().into_iter().filter(|segment| !unanswered.contains_key(segment));
            answered.for_each(|segment| script.count_on(segment));
        }
        script.retry();
        script.due = context.now + PROPOSAL_TIME;
        self.phase = Phase::Idle;
    }
}

#[derive(Default)]
struct HeartbeatCall {
    sent_at: Duration,
    is_outstanding: bool,
    told: (Epoch, CommitNumber),
}

pub struct Leader {
    pub term: Term,
    pub host: HostId,
    /// A deposed leader's state stands still, and it does not know.
    pub state: ClusterState,
    pub elected_at: Duration,
    detector: FailureDetector,
    gate: WriteGate,
    /// The real leader waits for the log's answer. Here a proposal may be lost, so it waits for a time instead.
    reopen_gate_at: Duration,
    /// The transactions that it gave up because a primary had lost their work.
    pub writes_lost: u64,
    pub scripts_timed_out: u64,
    /// Besides the random clients, one that writes to this segment again as soon as nobody else is.
    pub steady_writer: Option<SegmentId>,
    heartbeats: BTreeMap<(SegmentId, Place), HeartbeatCall>,
    transactions: BTreeMap<TxnId, Transaction>,
    /// Those that its successor has inherited. It hears no more of them, and so keeps them open.
    passed_on: Vec<TxnId>,
    next_sequence: u64,
    next_decision: Duration,
    is_deposed: bool,
}

impl Leader {
    /// Begins its term in the log. The time serves as a nonce.
    pub fn new(term: Term, host: HostId, log: &mut ClusterState, now: Duration) -> Leader {
        let nonce = now.as_millis() as u32;
        log.apply(term, &Command::BeginTerm { term, nonce }).unwrap();
        let state = log.clone();
        let (detector, heartbeats, transactions) = Default::default();
        let (elected_at, next_decision) = (now, now);
        Leader {
            term,
            host,
            state,
            elected_at,
            detector,
            gate: WriteGate::default(),
            reopen_gate_at: now,
            writes_lost: 0,
            scripts_timed_out: 0,
            steady_writer: None,
            heartbeats,
            transactions,
            passed_on: Vec::new(),
            next_sequence: TxnId::new(term, nonce, 0).sequence,
            next_decision,
            is_deposed: false,
        }
    }

    pub fn node(&self) -> Node {
        Node::Leader(self.term, self.host)
    }

    /// It can no longer confirm that it leads, so it takes no new snapshots. All else carries on.
    pub fn depose(&mut self) {
        self.is_deposed = true;
    }

    /// Takes over some of its predecessor's scripts, at whatever step. `succession` simulates which those may be.
    pub fn inherit_from(&mut self, last: &mut Leader, mut is_claimed: impl FnMut() -> bool) {
        for (txn, mut transaction) in last.transactions.extract_if(.., |_, it| it.script.is_some() && is_claimed()) {
            last.passed_on.push(txn);
            if self.state.outcome_of(txn) == TxnStatus::Committed {
                continue;
            }
            if let Phase::Preparing { .. } | Phase::Proposed = transaction.phase {
                transaction.phase = Phase::NeedsPreparing;
            }
            transaction.first_asked_in = Some(Epoch(0));
            transaction.segments.iter().for_each(|segment| _ = self.gate.try_enter(Duration::ZERO, txn, *segment));
            self.transactions.insert(txn, transaction);
        }
    }

    pub fn note_coordinators(&mut self, reports: Vec<CoordinatorReport>) {
        self.detector.note_coordinators(reports);
    }

    pub fn is_unfit_for_sessions(&self, now: Duration, host: HostId) -> bool {
        self.detector.is_unfit_for_sessions(now - self.elected_at, host, Duration::ZERO)
    }

    pub fn has_blocked_links(&self, now: Duration, host: HostId) -> bool {
        self.detector.has_blocked_links(now - self.elected_at, host)
    }

    pub fn has_two_whole_copies(&self, now: Duration, segment: SegmentId) -> bool {
        self.detector.has_two_whole_copies(now - self.elected_at, &self.state, segment)
    }

    pub fn awaits_switchover(&self, now: Duration, segment: SegmentId, place: Place) -> bool {
        self.detector.awaits_switchover(now - self.elected_at, &self.state, segment, place)
    }

    /// As a transaction does whose snapshot is older than a sort, and which never ends.
    pub fn hold_off_switchovers(&mut self, segment: SegmentId) {
        self.gate.note_sort(segment, self.state.last_commit(segment));
    }

    pub fn last_report(&self, segment: SegmentId, place: Place) -> Option<&Report> {
        self.detector.last_report(segment, place)
    }

    pub fn copy_ahead(&self) -> Option<CopyAhead> {
        self.detector.copy_ahead()
    }

    /// How long its oldest open transaction has been running.
    pub fn longest_wait(&self, now: Duration) -> Duration {
        self.transactions.values().map(|transaction| now - transaction.began).max().unwrap_or_default()
    }

    pub fn note_own_lateness(&mut self, lateness: Duration) {
        self.detector.note_leaders_lateness(lateness);
    }

    pub fn finds_degraded(&self, host: HostId) -> bool {
        self.detector.is_degraded(host)
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.send_heartbeats(context);
        if context.now >= self.next_decision {
            self.next_decision = context.now + Duration::from_millis(60);
            if context.now >= self.reopen_gate_at {
                self.gate.reopen();
            }
            for command in self.detector.decide(context.now - self.elected_at, &self.state, None, &mut self.gate) {
                self.reopen_gate_at = context.now + PROPOSAL_TIME;
                context.send(self.node(), Node::Log, Message::Propose(command));
            }
        }
        if !self.is_deposed && self.copy_ahead().is_none() && context.random.random_bool(0.1) {
            self.begin_statement(context);
        }
        if let Some(segment) = self.steady_writer {
            self.keep_writing(context, segment);
        }
        for (txn, mut transaction) in std::mem::take(&mut self.transactions) {
            let is_open = self.advance(context, txn, &mut transaction);
            // One whose proposal was lost stays open here for good. Raft tells the real leader the fate of every record.
            self.scripts_timed_out += u64::from(!is_open && transaction.script.is_some());
            if !is_open || context.now >= transaction.deadline() {
                self.gate.leave(txn);
            }
            if is_open {
                self.transactions.insert(txn, transaction);
            }
        }
    }

    pub fn receive(&mut self, context: &mut Context, envelope: Envelope) {
        let Node::Copy(segment, place) = envelope.from else { unreachable!("only copies answer") };
        match envelope.message {
            Message::Report(call, Err(declined)) => {
                let heartbeat_call = self.heartbeats.entry((segment, place)).or_default();
                if heartbeat_call.sent_at == call && std::mem::take(&mut heartbeat_call.is_outstanding) {
                    heartbeat_call.told = Default::default();
                }
                // Even a late or repeated answer is believed, to show that none raises a false alarm.
                self.detector.declined(&self.state, segment, place, declined);
            }
            Message::Report(call, Ok(mut report)) => {
                let heartbeat_call = self.heartbeats.entry((segment, place)).or_default();
                if heartbeat_call.sent_at == call && std::mem::take(&mut heartbeat_call.is_outstanding) {
                    if context.bug == Some(Bug::PromoteAStaleCopy) {
                        (report.applied, report.missing_files) = (self.state.last_commit(segment), 0);
                    }
                    self.detector.heard(context.now - self.elected_at, segment, place, report);
                }
            }
            Message::Wrote(txn, statement, outcome) => {
                let is_current = |it: &&mut Transaction| it.script.as_ref().is_none_or(|it| it.attempt() == statement);
                let open = self.transactions.get_mut(&txn);
                let Some(transaction) = open.filter(is_current) else { return };
                let Phase::Writing(unanswered) = &mut transaction.phase else { return };
                match outcome {
                    Outcome::Done => drop(unanswered.remove(&segment)),
                    Outcome::Refused if transaction.script.is_some() => transaction.retry(context),
                    Outcome::Refused | Outcome::WorkLost => self.lose(txn),
                }
            }
            Message::Voted(txn, epoch, vote) => {
                if let Some(Phase::Preparing { unanswered, digests, .. }) = self.phase_of(txn)
                    && unanswered.get(&segment) == Some(&epoch)
                {
                    match vote {
                        Some(Vote::Prepared) => drop(unanswered.remove(&segment)),
                        Some(Vote::PreparedAs(digest)) => {
                            unanswered.remove(&segment);
                            digests.push((segment, digest));
                        }
                        Some(Vote::Superseded) => {}
                        None => self.lose(txn),
                    }
                }
            }
            other => unreachable!("a leader was sent {other:?}"),
        }
    }

    pub fn applied(&mut self, record: &CommitRecord, result: &Result<CommitNumber, Rejection>) {
        if record.inherited_in.unwrap_or(record.txn.term) != self.term {
            return;
        }
        match self.phase_of(record.txn) {
            Some(phase) if *result == Err(Rejection::Superseded) => *phase = Phase::NeedsPreparing,
            Some(_) => self.end(record.txn),
            None => {}
        }
    }

    fn lose(&mut self, txn: TxnId) {
        self.writes_lost += 1;
        self.end(txn);
    }

    fn end(&mut self, txn: TxnId) {
        self.transactions.remove(&txn);
        self.gate.leave(txn);
    }

    fn phase_of(&mut self, txn: TxnId) -> Option<&mut Phase> {
        self.transactions.get_mut(&txn).map(|open| &mut open.phase)
    }

    fn send_heartbeats(&mut self, context: &mut Context) {
        let node = self.node();
        for (segment, place) in self.state.copies() {
            let news = (self.state.membership(segment).epoch, self.state.last_commit(segment));
            let heartbeat_call = self.heartbeats.entry((segment, place)).or_default();
            let waited = context.now - heartbeat_call.sent_at;
            let is_new = self.detector.last_report(segment, place).is_none();
            let is_due = if heartbeat_call.is_outstanding {
                // A process that has not started yet refuses the connection at once.
                waited >= if is_new { HEARTBEAT / 5 } else { self.detector.timeout_scale().stretch(CALL_TIMEOUT) }
            } else {
                waited >= HEARTBEAT || heartbeat_call.told != news
            };
            if is_due {
                *heartbeat_call = HeartbeatCall { sent_at: context.now, is_outstanding: true, told: news };
                let all = self.transactions.keys().chain(&self.passed_on).copied();
                let (own, mut inherited): (Vec<_>, Vec<_>) = all.partition(|txn| txn.term == self.term);
                inherited.retain(|_| context.bug != Some(Bug::LeaveTheInheritedOutOfHeartbeats));
                let sequences = own.iter().map(|txn| txn.sequence).collect();
                let open = OpenTransactions { term: self.term, next: self.next_sequence, sequences, inherited };
                let heartbeat = self.detector.heartbeat(&self.state, segment, place, open);
                context.send(node, Node::Copy(segment, place), Message::Heartbeat(context.now, heartbeat));
            }
        }
    }

    /// Reads some segments, and half the time writes to them too.
    fn begin_statement(&mut self, context: &mut Context) {
        let txn = TxnId { term: self.term, sequence: self.next_sequence };
        let running = self.transactions.values().filter(|open| !matches!(open.phase, Phase::Proposed)).count();
        let now = context.now - self.elected_at;
        let writes = running < MAX_TRANSACTIONS && context.random.random_bool(0.5) && !self.gate.holds_back(now, txn);
        if writes && context.runs_scripts {
            return self.begin_script(context, txn);
        }
        let own = writes.then(|| OwnWrites {
            txn,
            current: StatementNumber(0),
            earlier: RoaringBitmap::new(),
            is_mirrored: false,
        });
        let mut unanswered = BTreeMap::new();
        for segment in self.state.layout().segment_ids() {
            let membership = self.state.membership(segment);
            if let Some(primary) = membership.primary.filter(|_| context.random.random_bool(0.5)) {
                // A real statement would wait at a closed gate. This one does without the segment.
                if writes && context.bug != Some(Bug::WalkPastTheGate) && !self.gate.try_enter(now, txn, segment) {
                    continue;
                }
                let stamp = self.state.stamp(segment, self.term, membership.tenure, own.clone());
                // A real leader asks only a mirror that it believes to be whole. This one relies on the copy to refuse.
                if let Some(mirror) = membership.mirror.filter(|_| !writes) {
                    let addressee = Some(mirror.incarnation.0);
                    let stamp = SegmentStamp { epoch: membership.epoch, mirror: addressee, ..stamp.clone() };
                    context.send(self.node(), Node::Copy(segment, mirror.place), Message::Run(stamp));
                }
                context.send(self.node(), Node::Copy(segment, primary.place), Message::Run(stamp));
                unanswered.insert(segment, membership.tenure);
            }
        }
        if writes {
            let segments = unanswered.keys().copied().collect();
            let transaction = Transaction {
                segments,
                began: context.now,
                phase: Phase::Writing(unanswered),
                script: None,
                first_asked_in: None,
            };
            self.transactions.insert(txn, transaction);
            self.next_sequence += 1;
        }
    }

    fn begin_script(&mut self, context: &mut Context, txn: TxnId) {
        let now = context.now - self.elected_at;
        let chosen = self.state.layout().segment_ids().filter(|_| context.random.random_bool(0.7));
        let segments = chosen.filter(|segment| self.gate.try_enter(now, txn, *segment)).collect();
        let script = Some(Script::new(context.random));
        self.transactions.insert(
            txn,
            Transaction { segments, began: context.now, phase: Phase::Idle, script, first_asked_in: None },
        );
        self.next_sequence += 1;
    }

    /// Takes a script's next step, up to its COMMIT.
    fn advance_script(&self, context: &mut Context, txn: TxnId, transaction: &mut Transaction) {
        let script = transaction.script.as_mut().expect("it has a script");
        let membership = |segment: &SegmentId| self.state.membership(*segment);
        match &transaction.phase {
            Phase::Writing(unanswered) if unanswered.is_empty() => {
                script.succeed(context.random);
                script.due = context.now + Duration::from_millis(context.random.random_range(0..300));
                transaction.phase = Phase::Idle;
            }
            Phase::Writing(unanswered) => {
                let is_lost = |(segment, tenure): (&SegmentId, &Epoch)| !membership(segment).still_serves(*tenure);
                if context.now >= script.due || unanswered.iter().any(is_lost) {
                    transaction.retry(context);
                }
            }
            _ if context.now < script.due => {}
            _ if script.is_over() => {
                context.checker.asked_to_commit(txn, script.progress.confirmed.clone());
                transaction.segments = script.progress.counted.keys().copied().collect();
                transaction.phase = Phase::NeedsPreparing;
            }
            _ if transaction.segments.iter().any(|segment| membership(segment).primary.is_none()) => {}
            _ => {
                script.targets =
                    transaction.segments.iter().copied().filter(|_| context.random.random_bool(0.7)).collect();
                script.due = context.now + ATTEMPT_TIMEOUT;
                let is_mirrored = self.state.version() >= FormatVersion::V2;
                for segment in &script.targets {
                    let earlier = script.progress.counted.get(segment).cloned().unwrap_or_default();
                    let own = OwnWrites { txn, current: script.attempt(), earlier, is_mirrored };
                    let stamp = self.state.stamp(*segment, self.term, membership(segment).tenure, Some(own));
                    let primary = membership(segment).primary.expect("each has a primary");
                    context.send(self.node(), Node::Copy(*segment, primary.place), Message::Run(stamp));
                }
                transaction.phase =
                    Phase::Writing(script.targets.iter().map(|it| (*it, membership(it).tenure)).collect());
            }
        }
    }

    fn keep_writing(&mut self, context: &mut Context, segment: SegmentId) {
        let txn = TxnId { term: self.term, sequence: self.next_sequence };
        let now = context.now - self.elected_at;
        let membership = self.state.membership(segment);
        let Some(primary) = membership.primary else { return };
        let is_busy = self.transactions.values().any(|open| open.segments.contains(&segment));
        if is_busy || self.gate.holds_back(now, txn) || !self.gate.try_enter(now, txn, segment) {
            return;
        }
        let own = OwnWrites { txn, current: StatementNumber(0), earlier: RoaringBitmap::new(), is_mirrored: false };
        let stamp = self.state.stamp(segment, self.term, membership.tenure, Some(own));
        context.send(self.node(), Node::Copy(segment, primary.place), Message::Run(stamp));
        let phase = Phase::Writing([(segment, membership.tenure)].into());
        self.transactions.insert(
            txn,
            Transaction { segments: [segment].into(), began: context.now, phase, script: None, first_asked_in: None },
        );
        self.next_sequence += 1;
    }

    /// Returns whether the transaction is still open.
    fn advance(&self, context: &mut Context, txn: TxnId, transaction: &mut Transaction) -> bool {
        let membership = |segment: &SegmentId| self.state.membership(*segment);
        match &transaction.phase {
            // However long its record takes, it may still commit.
            Phase::Proposed => return context.bug != Some(Bug::TakeNoRecordForAbort),
            Phase::Idle => self.advance_script(context, txn, transaction),
            Phase::Writing(_) if transaction.script.is_some() => self.advance_script(context, txn, transaction),
            Phase::Writing(unanswered) if unanswered.is_empty() => transaction.phase = Phase::NeedsPreparing,
            Phase::Writing(unanswered) => {
                if !unanswered.iter().all(|(segment, tenure)| membership(segment).still_serves(*tenure)) {
                    return false;
                }
            }
            Phase::NeedsPreparing => {
                let first_asked_in = *transaction.first_asked_in.get_or_insert(self.state.epoch());
                if let Ok(calls) = self.state.prepares(txn, &transaction.writes(), first_asked_in) {
                    transaction.script.iter_mut().for_each(|script| script.due = context.now + ATTEMPT_TIMEOUT);
                    let unanswered = calls.iter().map(|(_, call)| (call.segment, call.epoch)).collect();
                    transaction.phase =
                        Phase::Preparing { prepared_in: self.state.epoch(), unanswered, digests: Vec::new() };
                    for (place, call) in calls {
                        context.send(self.node(), Node::Copy(call.segment, place), Message::Prepare(call));
                    }
                }
            }
            Phase::Preparing { prepared_in, unanswered, digests } if unanswered.is_empty() => {
                let prepared_in =
                    if context.bug == Some(Bug::SkipTheEpochCheck) { Epoch(u64::MAX) } else { *prepared_in };
                let segments = transaction.segments.iter().map(|segment| u32::from(segment.0)).collect();
                let record = CommitRecord {
                    txn,
                    prepared_in,
                    segments,
                    storages: Vec::new(),
                    catalog: Vec::new(),
                    digests: digests.clone(),
                    inherited_in: Some(self.term).filter(|term| *term != txn.term),
                    marks: None,
                };
                context.send(self.node(), Node::Log, Message::Propose(Command::Commit(record)));
                transaction.phase = Phase::Proposed;
                return true;
            }
            Phase::Preparing { unanswered, .. } => {
                let is_overdue = transaction.script.as_ref().is_some_and(|script| context.now >= script.due);
                if is_overdue || unanswered.iter().any(|(segment, epoch)| membership(segment).epoch != *epoch) {
                    transaction.phase = Phase::NeedsPreparing;
                }
            }
        }
        context.now < transaction.deadline()
    }
}
