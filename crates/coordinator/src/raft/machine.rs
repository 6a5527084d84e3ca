//! Applies the log to [`ClusterState`], and publishes each new version of it.
//!
//! The state lives in memory. After a restart it is rebuilt from the last snapshot and the entries that follow.
//!
//! Invariant: a version is published before any of its entries is answered, so a statement that starts after a commit
//! was acknowledged finds that commit.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use imbl::OrdSet;
use model::catalog::DroppedAccess;
use model::config::Generations;
use model::{CommitNumber, Term};
use openraft::alias::SnapshotOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, Snapshot, StoredMembership, alias};
use protocol::{ClusterState, Command, LayoutChange};
use tokio::sync::watch;

use super::disk::{decode, encode};
use super::format::entry_size;
use super::store::{Change, Image, Store, StoredSnapshot};
use super::{LogId, Outcome, Proposal, SnapshotMeta, Types};
use crate::History;

const MAX_EMPTY_COMMITS: usize = 10_000;

/// The state as of one entry. Cloning is cheap.
#[derive(Clone)]
pub struct Applied {
    /// That entry's term.
    pub term: Term,
    /// The length of the log up to and including it.
    pub entries: u64,
    pub state: ClusterState,
    pub history: History,
    pub dropped_access: DroppedAccess,
    /// The latest of the commits that this process has applied and that changed nothing.
    pub(crate) empty_commits: OrdSet<CommitNumber>,
    /// The size of the entries that this process has applied since it started.
    pub(super) log_bytes: usize,
}

impl Applied {
    fn starting_from((state, history): (ClusterState, History)) -> Applied {
        Applied {
            term: Term(0),
            entries: 0,
            state,
            history,
            dropped_access: DroppedAccess::default(),
            empty_commits: OrdSet::new(),
            log_bytes: 0,
        }
    }

    pub fn includes(&self, commit: CommitNumber, entries: u64) -> bool {
        self.state.commit() >= commit && self.entries >= entries
    }

    fn apply(&mut self, Proposal { commands, by, at }: &Proposal) -> Vec<Outcome> {
        self.history.note_leader(*at, self.term, *by);
        let apply = |command: &Command| match *command {
            Command::ChangeLayout(LayoutChange::MoveHome { segment, .. })
            | Command::Reconfigure { segment, .. }
            | Command::AddCopy { segment, .. }
            | Command::DropCopy { segment, .. }
                if segment.0 < self.state.layout().segment_count() =>
            {
                let before = self.state.membership(segment).clone();
                let outcome = self.state.apply(self.term, command);
                self.history.note_membership(*at, segment, &before, self.state.membership(segment));
                outcome
            }
            Command::Commit(ref record) => {
                let last_commit = self.state.commit();
                let before = (!record.catalog.is_empty()).then(|| self.state.catalog().clone());
                let loss = self.state.announced_loss(record.txn);
                let outcome = self.state.apply(self.term, command);
                if let Some(before) = &before {
                    self.dropped_access.note(self.state.commit(), before, &record.catalog, self.state.catalog());
                }
                if self.state.commit() > last_commit {
                    self.state.date_commit(*at, &record.catalog);
                    self.state.extend_timeline(*at, record, before.as_ref());
                    if let Some(loss) = loss {
                        self.state.lose_history(loss);
                    }
                    self.empty_commits.extend(self.state.was_empty(record).then(|| self.state.commit()));
                }
                outcome
            }
            _ => self.state.apply(self.term, command),
        };
        let outcomes = commands.iter().map(apply).collect();
        self.dropped_access.forget_through(self.state.horizon());
        while self.empty_commits.len() > MAX_EMPTY_COMMITS {
            self.empty_commits.remove_min();
        }
        outcomes
    }
}

pub struct Machine {
    store: Store,
    meta: SnapshotMeta,
    applied: watch::Sender<Arc<Applied>>,
}

impl Machine {
    pub fn new(store: Store) -> io::Result<(Machine, watch::Receiver<Arc<Applied>>)> {
        let (applied, subscription) = watch::channel(Arc::new(Applied::starting_from(Default::default())));
        let snapshot = store.image().snapshot.clone();
        let mut machine = Machine { store, meta: SnapshotMeta::default(), applied };
        snapshot.iter().try_for_each(|snapshot| machine.restore(snapshot))?;
        Ok((machine, subscription))
    }

    /// A snapshot that fails to install stops Raft, so one from a peer is tried first.
    pub fn check_snapshot(state: &Bytes) -> model::Result<()> {
        let decoded = model::codec::from_bytes::<(ClusterState, History)>(state);
        decoded.map(drop).map_err(|error| error.into_sql_error("cannot decode a snapshot"))
    }

    /// Fails, and so stops this coordinator, if the cluster version has passed what this build supports.
    fn publish(&self, applied: Applied) -> io::Result<()> {
        model::version::activate(applied.state.version()).map_err(io::Error::other)?;
        self.applied.send_replace(Arc::new(applied));
        Ok(())
    }

    fn restore(&mut self, snapshot: &StoredSnapshot) -> io::Result<()> {
        let term = snapshot.meta.last_log_id.map_or(Term(0), term_of);
        let log_bytes = self.applied.borrow().log_bytes;
        let (state, history) = decode(&snapshot.state)?;
        let dropped_access = self.applied.borrow().dropped_access.clone();
        let entries = snapshot.meta.last_log_id.next_index();
        self.publish(Applied { term, entries, dropped_access, log_bytes, ..Applied::starting_from((state, history)) })?;
        self.meta = snapshot.meta.clone();
        Ok(())
    }
}

/// The generations that the coordinators will have if all of this log commits. A move may be rejected, so it is replayed.
pub fn generations_in(image: &Image) -> io::Result<Generations> {
    let snapshot = image.snapshot.as_ref().map(|snapshot| decode(&snapshot.state)).transpose()?;
    let mut applied = Applied::starting_from(snapshot.unwrap_or_default());
    for entry in image.entries.range(image.snapshot_log_id().next_index()..).map(|(_, entry)| entry) {
        applied.term = term_of(entry.log_id);
        if let EntryPayload::Normal(proposal) = &entry.payload {
            applied.apply(proposal);
        }
    }
    Ok(applied.state.layout().generations())
}

fn term_of(id: LogId) -> Term {
    Term(id.leader_id.term)
}

/// A snapshot that was slow to build must not replace a later one that was installed meanwhile.
async fn keep(store: &Store, snapshot: StoredSnapshot) -> io::Result<()> {
    let last = snapshot.meta.last_log_id;
    store.save_if(|image| image.snapshot_log_id() <= last, Change::Snapshot(snapshot)).await
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, alias::StoredMembershipOf<Types>)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut next = Applied::clone(&self.applied.borrow());
        let mut answers = Vec::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            self.meta.last_log_id = Some(entry.log_id);
            next.term = term_of(entry.log_id);
            next.entries = entry.log_id.index + 1;
            next.log_bytes += entry_size(&entry);
            let mut outcomes = Vec::new();
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(proposal) => outcomes = next.apply(&proposal),
                EntryPayload::Membership(members) => {
                    self.meta.last_membership = StoredMembership::new(Some(entry.log_id), members);
                }
            }
            answers.extend(responder.map(|responder| (responder, outcomes)));
        }
        self.publish(next)?;
        answers.into_iter().for_each(|(responder, outcomes)| responder.send(outcomes));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder { store: self.store.clone(), meta: self.meta.clone(), applied: self.applied.borrow().clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, state: Bytes) -> io::Result<()> {
        let snapshot = StoredSnapshot { meta: meta.clone(), state };
        self.restore(&snapshot)?;
        keep(&self.store, snapshot).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Bytes>>> {
        Ok(self.store.image().snapshot.clone().map(|StoredSnapshot { meta, state }| Snapshot { meta, snapshot: state }))
    }
}

pub struct SnapshotBuilder {
    store: Store,
    meta: SnapshotMeta,
    applied: Arc<Applied>,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Bytes>> {
        let applied = self.applied.clone();
        let state = Bytes::from(
            tokio::task::spawn_blocking(move || encode(&(applied.state.clone(), applied.history.clone()))).await??,
        );
        // The entries that it covers are purged as soon as this returns.
        keep(&self.store, StoredSnapshot { meta: self.meta.clone(), state: state.clone() }).await?;
        Ok(Snapshot { meta: self.meta.clone(), snapshot: state })
    }
}
