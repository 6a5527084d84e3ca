//! What one copy of a segment applies, refuses and acknowledges.
//!
//! A copy never chooses its own role. It starts without one, however complete its folder looks, and becomes a member
//! only when a [`Heartbeat`] names its current incarnation.
//!
//! Invariant: a copy applies the segment's chain in order and without gaps, and lets go of a prepared transaction only
//! after learning that it has ended and applying every commit that it could have been.

use model::{CommitNumber, Epoch, SegmentStamp, Term, TxnId};

use crate::ended::EndedTransactions;
use crate::{
    Declined, Heartbeat, Incarnation, Label, Member, Membership, OpenTransactions, Place, Prepare, Vote, Watermark,
    WriteSetDigest,
};

/// A copy's data, as far as the protocol cares.
pub trait CommitStore {
    /// The last link of the chain that it holds.
    fn applied(&self) -> CommitNumber;
    /// `None` if it has applied nothing and has nothing prepared.
    fn watermark(&self) -> Option<Watermark>;
    /// The label of a prepared transaction's write set.
    fn label(&self, txn: TxnId) -> Label;
    /// `None` if the transaction is not prepared here.
    fn digest(&self, txn: TxnId) -> Option<WriteSetDigest>;
    /// Makes a prepared transaction the next link. Returns false, and does nothing, if it is not prepared here.
    fn commit(&mut self, commit: CommitNumber, txn: TxnId) -> bool;
    /// Throws away whatever ended transactions have left that is not part of the chain.
    fn discard_ended(&mut self, open: &OpenTransactions);
}

/// Whether a request can be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Ready,
    /// The caller knows something that this copy has yet to hear. Look again after the next heartbeat.
    Behind,
    Refused,
}

/// A deposed leader's heartbeats are normally interleaved with its successor's. This many outdated heartbeats in a row,
/// which take five seconds or more, mean that no successor is calling.
const MAX_OUTDATED_IN_A_ROW: u32 = 50;

#[derive(Clone, Debug)]
pub struct Replica {
    me: Member,
    term: Term,
    membership: Membership,
    outdated_in_a_row: u32,
    ended: EndedTransactions,
    /// The last commit and the open transactions of the earliest heartbeat whose end the store has yet to reach.
    unreached: Option<(CommitNumber, OpenTransactions)>,
}

impl Replica {
    pub fn new(me: Member) -> Replica {
        let ended = EndedTransactions::default();
        Replica { me, term: Term(0), membership: Membership::default(), outdated_in_a_row: 0, ended, unreached: None }
    }

    pub fn me(&self) -> Member {
        self.me
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn is_member(&self) -> bool {
        self.membership.has(self.me)
    }

    /// The epoch since which this process has been the primary, if it is.
    pub fn tenure(&self) -> Option<Epoch> {
        (self.membership.primary == Some(self.me)).then_some(self.membership.tenure)
    }

    /// Whether it has heard that a transaction has committed, or never will. It takes no more of its work then.
    pub fn knows_end_of(&self, txn: TxnId) -> bool {
        self.ended.has(txn)
    }

    /// Whether the last heartbeat was of an earlier term or epoch than this copy knows. It would refuse that leader's
    /// work, so it must not report to it as if all were well.
    pub fn is_ahead_of_its_leader(&self) -> bool {
        self.outdated_in_a_row > 0
    }

    /// Whether it seems to know a term or an epoch that the log does not, and so would never be of use again. It should
    /// start over as a new process, which is always safe.
    pub fn is_astray(&self) -> bool {
        self.outdated_in_a_row >= MAX_OUTDATED_IN_A_ROW
    }

    /// Follows a heartbeat as far as it can. Returns whether the store now stands exactly at the heartbeat's end.
    ///
    /// It declines one that does not cover the store's watermark. That is usually just late, but it may come from a log
    /// that has gone back in time, and only a leader can tell which.
    pub fn follow(&mut self, heartbeat: &Heartbeat, store: &mut impl CommitStore) -> Result<bool, Declined> {
        if let Some(watermark) = store.watermark()
            && !heartbeat.terms.iter().any(|term| term.covers(watermark))
        {
            return Err(Declined(watermark));
        }
        let is_outdated = heartbeat.open.term < self.term || heartbeat.membership.epoch < self.membership.epoch;
        self.outdated_in_a_row = if is_outdated { self.outdated_in_a_row.saturating_add(1) } else { 0 };
        self.term = self.term.max(heartbeat.open.term);
        if heartbeat.membership.epoch >= self.membership.epoch {
            self.membership.clone_from(&heartbeat.membership);
        }
        self.ended.note_open(&heartbeat.open);
        let mut previous = heartbeat.after;
        for &(commit, txn) in &heartbeat.commits {
            if store.applied() == previous {
                if is_superseded(heartbeat, store, commit, txn) || !store.commit(commit, txn) {
                    break;
                }
                assert!(store.applied() >= commit, "a store that accepts a commit must have applied it");
                self.ended.note_applied(txn);
            }
            previous = commit;
        }
        // Until the copy has applied the whole chain, an ended transaction may be a commit that it still needs.
        if store.applied() >= heartbeat.last_commit() {
            store.discard_ended(&heartbeat.open);
            self.unreached = None;
        } else {
            self.follow_from_behind(heartbeat, store);
        }
        Ok(store.applied() == heartbeat.last_commit())
    }

    /// A copy without a role never reaches the latest heartbeat of a busy segment, but may need the room of its old files
    /// in order to catch up. So it follows an earlier heartbeat once it has reached that one's end, as if that had come late.
    fn follow_from_behind(&mut self, heartbeat: &Heartbeat, store: &mut impl CommitStore) {
        self.unreached.take_if(|(_, open)| open.term != heartbeat.open.term);
        if let Some((_, open)) = self.unreached.take_if(|(end, _)| store.applied() >= *end) {
            store.discard_ended(&open);
        }
        self.unreached.get_or_insert_with(|| (heartbeat.last_commit(), heartbeat.open.clone()));
    }

    /// Whether the copy has missed commits and must take its manifest from another. Any that is at the epoch's base or
    /// later will do, whoever has it: a manifest is the same wherever the chain was applied.
    pub fn needs_manifest(&self, applied: CommitNumber) -> bool {
        applied < self.membership.base
    }

    /// Whether to take another copy's manifest, which stands at `theirs`. Even one from before the base is of use to a
    /// copy with write sets that it cannot yet apply. If the primary has been lost, nobody else can apply those commits.
    pub fn wants_manifest_at(&self, theirs: CommitNumber, has_prepared: bool) -> bool {
        has_prepared || !self.needs_manifest(theirs)
    }

    /// The other copies, in the order in which to ask them for a manifest or a file.
    pub fn peers(&self) -> Vec<Place> {
        let Membership { primary, mirror, copies, .. } = &self.membership;
        let mut peers: Vec<_> = copies.iter().copied().filter(|place| *place != self.me.place).collect();
        peers.sort_by_key(|place| [primary, mirror].map(|member| member.is_none_or(|member| member.place != *place)));
        peers
    }

    /// Whether a statement may run here. `horizon` is the oldest snapshot that the copy can still show.
    /// `has_every_file` says whether the disk has all the files that the manifest names.
    pub fn may_run(
        &self,
        stamp: &SegmentStamp,
        applied: CommitNumber,
        horizon: CommitNumber,
        has_every_file: impl FnOnce() -> bool,
    ) -> Readiness {
        // A statement of a transaction may outlast its term, as that does.
        let is_late = stamp.own.as_ref().map_or(stamp.term < self.term, |own| self.knows_end_of(own.txn));
        if stamp.snapshot < horizon || is_late {
            return Readiness::Refused;
        }
        if self.membership.epoch < stamp.epoch {
            return Readiness::Behind;
        }
        if let Some(incarnation) = stamp.mirror {
            // A primary was whole when it was appointed. A mirror may be a tail, so it has to look.
            let is_addressee = self.is_member() && self.me.incarnation == Incarnation(incarnation);
            let may_answer = is_addressee && stamp.own.is_none() && !self.needs_manifest(applied) && has_every_file();
            return if may_answer { ready_if(applied >= stamp.last_commit) } else { Readiness::Refused };
        }
        let handed_over = self.membership.mirror == Some(self.me) && self.membership.still_serves(stamp.epoch);
        if self.tenure() == Some(stamp.epoch) || (handed_over && stamp.own.is_none()) {
            ready_if(applied >= stamp.last_commit)
        } else {
            Readiness::Refused
        }
    }

    /// Whether this copy, as the primary, may prepare a transaction.
    pub fn may_prepare(&self, prepare: &Prepare, applied: CommitNumber) -> Readiness {
        self.may_act(self.membership.primary, prepare.txn, prepare.epoch, applied >= prepare.last_commit)
    }

    /// Whether this copy, as the mirror, may take a transaction. It needs neither the old files nor the manifest: it
    /// keeps the write set, and the log keeps the link, until it can apply the commit.
    pub fn may_mirror(&self, txn: TxnId, epoch: Epoch) -> Readiness {
        self.may_act(self.membership.mirror, txn, epoch, true)
    }

    fn may_act(&self, role: Option<Member>, txn: TxnId, epoch: Epoch, is_current: bool) -> Readiness {
        if self.knows_end_of(txn) || epoch < self.membership.epoch {
            Readiness::Refused
        } else if epoch > self.membership.epoch {
            Readiness::Behind
        } else if role == Some(self.me) {
            ready_if(is_current)
        } else {
            Readiness::Refused
        }
    }
}

/// Whether a later primary may have committed another write set than the store's. If so, the copy needs a manifest.
fn is_superseded(heartbeat: &Heartbeat, store: &impl CommitStore, commit: CommitNumber, txn: TxnId) -> bool {
    let tenures = heartbeat.membership.tenures.as_ref();
    tenures.is_some_and(|tenures| !tenures.may_apply(store.label(txn), commit))
        && !heartbeat.digests.iter().any(|&(of, digest)| of == commit && store.digest(txn) == Some(digest))
}

fn ready_if(is_current: bool) -> Readiness {
    if is_current { Readiness::Ready } else { Readiness::Behind }
}

/// A primary's progress with one [`Prepare`].
///
/// Invariant: it votes yes only when both members of the epoch have flushed, so promoting the mirror loses nothing
/// that a client was told is committed.
#[derive(Clone, Debug)]
pub struct Preparation {
    txn: TxnId,
    epoch: Epoch,
    waiting_for: Vec<Option<Member>>,
    digest: Option<WriteSetDigest>,
}

impl Preparation {
    /// `digest` is that of the write set, if the call wants it.
    pub fn new(replica: &Replica, txn: TxnId, digest: Option<WriteSetDigest>) -> Preparation {
        let Membership { epoch, primary, mirror, .. } = replica.membership;
        Preparation { txn, epoch, waiting_for: vec![primary, mirror], digest }
    }

    /// Records that `process` has flushed the transaction. A late reply from a replaced or restarted mirror says
    /// nothing about the current mirror, and is ignored.
    pub fn flushed_by(&mut self, process: Member) {
        self.waiting_for.retain(|member| *member != Some(process));
    }

    /// Returns the vote, or `None` while the epoch and the transaction last, and a member has yet to flush.
    pub fn vote(&self, replica: &Replica) -> Option<Vote> {
        if replica.membership.epoch != self.epoch || replica.knows_end_of(self.txn) {
            return Some(Vote::Superseded);
        }
        self.waiting_for.is_empty().then_some(self.digest.map_or(Vote::Prepared, Vote::PreparedAs))
    }
}
