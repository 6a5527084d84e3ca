//! The hosts as witnesses of the log: each keeps the [`Watermark`] of a recent commit on its own disk.
//!
//! The copies alone cannot show that a log is current. A commit that changed only the catalog is in none of them, and a
//! log from a backup does not know where the later copies are. It does know the hosts. So a commit is acknowledged only
//! when half of the hosts hold a watermark that an older log would not know, and a leader whose log may have gone back
//! in time answers nothing until every host has shown it theirs. A majority would not do, since a host that is late may
//! be the only one whose disk was not restored along with the coordinators'. Only an operator can excuse a host.
//!
//! Only the [hosts in use](crate::ClusterLayout::hosts_in_use) are counted. A host may be added before it has been
//! started, or be emptied and stopped before it is retired, and neither may hold up a commit or a start.
//!
//! Only a term's first commit and the commits that touch no segment wait for half of the hosts. Any other is on two copies, but
//! those would discard it if an older log called it abandoned. So it waits for one of two *prompt* hosts, which need not flush
//! more than twice a second, and reaches the others in the background.
//!
//! Invariant: a host's watermark is replaced only by a later one, from a log that knows both.

use std::collections::{BTreeMap, BTreeSet};

use model::{CommitNumber, HostId};

use crate::{ClusterLayout, ClusterState, Watermark};

/// A compare-and-swap of a host's watermark, so it does no harm late, twice, or from a log that has gone back in time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WitnessUpdate {
    pub expected: Option<Watermark>,
    pub new: Watermark,
}

impl WitnessUpdate {
    /// What a host that holds `held` must flush before it answers, if anything.
    pub fn applied_to(self, held: Option<Watermark>) -> Option<Watermark> {
        (held == self.expected).then_some(self.new)
    }
}

/// What one leader knows of the hosts' watermarks.
#[derive(Debug)]
pub struct Witnesses {
    /// The number that this term's first commit has, or will have.
    first_commit: CommitNumber,
    /// The last answer of each host, if the log knows it.
    held: BTreeMap<HostId, Option<Watermark>>,
    /// The same, of the answers that were flushed.
    flushed: BTreeMap<HostId, Option<Watermark>>,
    /// The hosts that an operator has declared lost.
    excused: BTreeSet<HostId>,
    latest: Option<Watermark>,
    is_vouched_for: bool,
    host_ahead: Option<(HostId, Watermark)>,
}

impl Witnesses {
    /// `state` is the one in which the term began.
    pub fn new(state: &ClusterState) -> Witnesses {
        Witnesses {
            first_commit: state.commit().next(),
            held: BTreeMap::new(),
            flushed: BTreeMap::new(),
            excused: BTreeSet::new(),
            latest: None,
            is_vouched_for: false,
            host_ahead: None,
        }
    }

    /// Two hosts, by choice in different racks, and without a coordinator along with which they might be restored.
    pub fn prompt_hosts(layout: &ClusterLayout) -> Vec<HostId> {
        let mut hosts = layout.hosts_in_use();
        hosts.sort_by_key(|host| layout.coordinators.contains(host));
        let Some((&first, others)) = hosts.split_first() else { return hosts };
        let second = others.iter().copied().min_by_key(|host| layout.rack_of(*host) == layout.rack_of(first));
        std::iter::once(first).chain(second).collect()
    }

    /// Takes a host's answer. `state` must have been read after it came.
    pub fn heard(&mut self, state: &ClusterState, host: HostId, held: Option<Watermark>) {
        self.heard_unflushed(state, host, held);
        self.flushed.insert(host, self.held.get(&host).copied().flatten().filter(|known| Some(*known) == held));
    }

    /// The same for an answer that a power cut may undo.
    pub fn heard_unflushed(&mut self, state: &ClusterState, host: HostId, held: Option<Watermark>) {
        if let Some(unknown) = held.filter(|watermark| !state.knows(*watermark)) {
            self.host_ahead.get_or_insert((host, unknown));
            return;
        }
        self.held.insert(host, held);
        held.into_iter().for_each(|watermark| self.committed(state, watermark));
    }

    /// Notes a commit that the hosts should come to hold.
    pub fn committed(&mut self, state: &ClusterState, commit: Watermark) {
        // A record that is repeated in a later term is answered with a number that is not its own.
        if state.knows(commit) && self.latest.is_none_or(|latest| latest.applied < commit.applied) {
            self.latest = Some(commit);
        }
    }

    /// Stops waiting for a host, on an operator's word.
    pub fn excuse(&mut self, host: HostId) {
        self.excused.insert(host);
    }

    /// Vouches for the log if every host has answered or been excused.
    pub fn review(&mut self, state: &ClusterState) {
        if self.silent_hosts(state).is_empty() {
            self.vouch();
        }
    }

    /// For a driver that knows by other means that the log has not gone back in time.
    pub fn vouch(&mut self) {
        self.is_vouched_for |= self.host_ahead.is_none();
    }

    /// Until this is true the leader must call no copy, propose nothing and answer no statement. It then stays true.
    pub fn is_vouched_for(&self) -> bool {
        self.is_vouched_for
    }

    /// The first host that was found to hold a commit which the log does not know. It means the same as
    /// [`FailureDetector::copy_ahead`](crate::FailureDetector::copy_ahead).
    pub fn host_ahead(&self) -> Option<(HostId, Watermark)> {
        self.host_ahead
    }

    /// The hosts that are still waited for.
    pub fn silent_hosts(&self, state: &ClusterState) -> Vec<HostId> {
        let is_awaited = |host: &HostId| !self.held.contains_key(host) && !self.excused.contains(host);
        state.layout().hosts_in_use().into_iter().filter(is_awaited).collect()
    }

    /// What to send with the next question to a host.
    pub fn update_for(&self, host: HostId) -> Option<WitnessUpdate> {
        let expected = *self.held.get(&host)?;
        let new = self.latest.filter(|_| self.is_vouched_for && self.host_ahead.is_none())?;
        expected.is_none_or(|held| held.applied < new.applied).then_some(WitnessUpdate { expected, new })
    }

    /// The commit that the hosts must have reached before `commit` may be acknowledged.
    pub fn required_for(&self, commit: CommitNumber, touches_segments: bool) -> CommitNumber {
        if touches_segments { self.first_commit } else { commit }
    }

    pub fn has_recorded(&self, host: HostId, commit: CommitNumber) -> bool {
        self.flushed.get(&host).copied().flatten().is_some_and(|held| held.applied >= commit)
    }

    /// Whether the host holds this commit or a later one, flushed or not.
    pub fn has_written(&self, host: HostId, commit: CommitNumber) -> bool {
        self.held.get(&host).copied().flatten().is_some_and(|held| held.applied >= commit)
    }

    /// Whether half of the hosts hold this commit or a later one.
    pub fn enough_have_recorded(&self, state: &ClusterState, commit: CommitNumber) -> bool {
        let hosts = state.layout().hosts_in_use();
        let recorded = hosts.iter().filter(|host| self.has_recorded(**host, commit)).count();
        2 * recorded >= hosts.len()
    }
}

#[cfg(test)]
mod tests {
    use model::{Epoch, Term, TxnId};

    use super::*;
    use crate::{Command, CommitRecord, Host, LayoutChange};

    #[test]
    fn hosts_that_were_added_and_hold_nothing_are_not_waited_for() {
        let term = Term(1);
        let mut state = ClusterState::new(ClusterLayout::regular(3, 1, 4));
        state.apply(term, &Command::BeginTerm { term, nonce: 7 }).unwrap();
        for number in 0..4 {
            let host = Host { name: format!("spare{number}"), ..state.layout().host(HostId(0)).clone() };
            state.apply(term, &Command::ChangeLayout(LayoutChange::AddHost { host, mirrors: Vec::new() })).unwrap();
        }
        let mut witnesses = Witnesses::new(&state);
        let txn = TxnId::new(term, 7, 0);
        let (segments, storages, catalog) = Default::default();
        let record = CommitRecord {
            txn,
            prepared_in: Epoch(0),
            segments,
            storages,
            catalog,
            digests: Vec::new(),
            inherited_in: None,
            marks: None,
        };
        let applied = state.apply(term, &Command::Commit(record)).unwrap();

        witnesses.heard(&state, HostId(0), Some(Watermark { applied, txn }));
        witnesses.review(&state);
        assert!(!witnesses.is_vouched_for() && !witnesses.enough_have_recorded(&state, applied));
        witnesses.heard_unflushed(&state, HostId(1), Some(Watermark { applied, txn }));
        assert!(witnesses.has_written(HostId(1), applied) && !witnesses.enough_have_recorded(&state, applied));
        witnesses.heard(&state, HostId(1), Some(Watermark { applied, txn }));
        assert!(witnesses.enough_have_recorded(&state, applied));
        witnesses.heard(&state, HostId(2), None);
        witnesses.review(&state);
        assert!(witnesses.is_vouched_for());
    }
}
