//! Messages, and what can happen to them on the way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::{Command, Declined, Heartbeat, Member, Peer, Place, Prepare, Report, Vote, WorkPosition};
use model::{Epoch, HostId, SegmentId, SegmentStamp, StatementNumber, Term, TxnId};
use rand::Rng;
use rand::rngs::StdRng;

use crate::copy::Image;
use crate::work::{Change, WriteSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Leader(Term, HostId),
    Copy(SegmentId, Place),
    /// A majority of the coordinators.
    Log,
}

impl Node {
    pub fn host(self) -> Option<HostId> {
        match self {
            Node::Leader(_, host) | Node::Copy(_, Place { host, .. }) => Some(host),
            Node::Log => None,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Message {
    /// With the time of the call, by which the caller knows its reply.
    Heartbeat(Duration, Heartbeat),
    Report(Duration, Result<Report, Declined>),
    /// A read, or with `own` a write.
    Run(SegmentStamp),
    Wrote(TxnId, StatementNumber, Outcome),
    MirrorWork(TxnId, Epoch, WorkPosition, Vec<Change>),
    HasWork(TxnId, Epoch, u64),
    Prepare(Prepare),
    /// `None` is an error.
    Voted(TxnId, Epoch, Option<Vote>),
    Mirror(TxnId, Epoch, WriteSet),
    /// A `Mirror` call that the copy has admitted. It does not look at its role again before it flushes.
    AdmittedMirror(TxnId, Epoch, WriteSet),
    /// With the epoch of the call, by which the caller knows its reply.
    Mirrored(TxnId, Epoch, Member),
    Manifest(Image),
    Propose(Command),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Done,
    /// The copy is not the primary that the statement was meant for.
    Refused,
    WorkLost,
}

#[derive(Clone, Debug)]
pub struct Envelope {
    pub from: Node,
    pub to: Node,
    pub message: Message,
}

#[derive(Default)]
pub struct Network {
    in_flight: BTreeMap<(Duration, u64), Envelope>,
    sent: u64,
    /// The chance that a message is dropped, that it is repeated, and that it is very late.
    pub unreliability: f64,
    /// One-way: from, to.
    pub cuts: BTreeSet<(HostId, HostId)>,
    /// The first host reports that the second does not answer it, whatever becomes of their messages.
    pub complaints: BTreeSet<(HostId, HostId)>,
    /// Since when the first host's copies have failed to open connections to the peer. Their messages still arrive.
    pub failed_dials: BTreeMap<(HostId, Peer), Duration>,
    /// All that goes between one of these hosts and another host is late.
    pub slow_hosts: BTreeSet<HostId>,
    /// What every write to a mirror takes besides, as when all links are full. Heartbeats are not held up.
    pub mirroring_delay: Duration,
    /// Every message is held up by a random time of up to this long, as when every process is starved.
    pub starvation: Duration,
}

impl Network {
    pub fn connects(&self, from: Node, to: Node) -> bool {
        from.host().zip(to.host()).is_none_or(|link| !self.cuts.contains(&link))
    }

    pub fn is_slow(&self, a: HostId, b: HostId) -> bool {
        a != b && (self.slow_hosts.contains(&a) || self.slow_hosts.contains(&b))
    }

    pub fn send(&mut self, now: Duration, random: &mut StdRng, envelope: Envelope) {
        if !self.connects(envelope.from, envelope.to) || random.random_bool(self.unreliability) {
            return;
        }
        let repeats = envelope.to != Node::Log && random.random_bool(self.unreliability);
        let is_slow = envelope.from.host().zip(envelope.to.host()).is_some_and(|(from, to)| self.is_slow(from, to));
        let usual = if is_slow { 400 } else { 30 };
        let now = if matches!(envelope.message, Message::Mirror(..)) { now + self.mirroring_delay } else { now };
        let now =
            if self.starvation.is_zero() { now } else { now + random.random_range(Duration::ZERO..self.starvation) };
        for envelope in std::iter::repeat_n(envelope, 1 + usize::from(repeats)) {
            let longest = if random.random_bool(self.unreliability) { 5000 } else { usual };
            self.hold(now + Duration::from_millis(random.random_range(0..longest)), envelope);
        }
    }

    pub fn hold(&mut self, until: Duration, envelope: Envelope) {
        self.sent += 1;
        self.in_flight.insert((until, self.sent), envelope);
    }

    pub fn next_arrival(&mut self, now: Duration) -> Option<Envelope> {
        self.in_flight.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}
