//! Carries openraft's messages over the interconnect.
//!
//! Invariant: no message is answered before [`super::rejoin`] has finished. One that comes early waits, which to its
//! sender is no different from a slow network.
//!
//! openraft believes whatever it is told, so a message that no coordinator could have sent is refused here.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use model::call::{Call, TrafficClass};
use model::config::COORDINATORS;
use model::{CoordinatorId, Result, SqlError, SqlState, Term};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::rt::WatchReceiver;
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2, Snapshot};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use super::departure::Departure;
use super::election::stands_by_the_leader;
use super::fence::Fenced;
use super::format::{
    Append, AppendRefusal, AskForVote, EntryId, HandOver, HandOverRefusal, InstallSnapshot, VoteRecord, VoteReply,
};
use super::machine::Machine;
use super::store::{Store, StoredSnapshot};
use super::{LogId, Peers, Raft, Types, Vote};

/// Long enough for a follower's flush on a busy disk. Elections do not wait for it.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
pub const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a standby waits for its queries to leave room for a snapshot beside the state that it is to replace.
const ROOM_TIMEOUT: Duration = Duration::from_secs(10);

impl Call for Append {
    type Reply = Result<Option<EntryId>, AppendRefusal>;
    const NAME: &'static str = "raft.append";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

impl Call for AskForVote {
    type Reply = VoteReply;
    const NAME: &'static str = "raft.vote";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

impl Call for HandOver {
    type Reply = Result<(), HandOverRefusal>;
    const NAME: &'static str = "raft.hand_over";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

impl Call for InstallSnapshot {
    /// The follower's vote.
    type Reply = VoteRecord;
    const NAME: &'static str = "raft.snapshot";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
    const CANCELLABLE: bool = true;
}

pub fn serve(peers: &Arc<Peers>, raft: &Arc<SetOnce<Raft>>, store: &Store) {
    let me = peers.me;
    let listener = peers.clone();
    let appended_to = store.clone();
    handle(peers, raft, move |raft, append: Append| {
        let peers = listener.clone();
        let store = appended_to.clone();
        async move {
            let request = AppendEntriesRequest::from(append);
            check_sender(me, &request.vote, Sender::Leader)?;
            let leader = request.vote.leader_id;
            // A deposed leader's log may differ from what is committed, and Raft tells it that it is deposed.
            let committed = {
                let metrics = raft.metrics();
                let metrics = metrics.borrow_watched();
                metrics.local_committed.filter(|_| leader.term >= metrics.current_term)
            };
            let ids = request.entries.iter().map(|entry| entry.log_id);
            check_entries(leader.term, request.prev_log_id, ids, committed)?;
            peers.punctuality.heard_from_leader(Term(leader.term), leader.voted_for);
            store.note_alive(leader.voted_for).await?;
            let reply = raft.append_entries(request).await.map_err(stopped)?;
            Ok(reply.map(|last| last.map(Into::into)).map_err(|error| StreamAppendError::from(error).into()))
        }
    });
    let voter = peers.clone();
    handle(peers, raft, move |raft, ask: AskForVote| {
        let peers = voter.clone();
        async move {
            let is_poll = ask.is_poll;
            let request = VoteRequest::from(ask);
            check_sender(me, &request.vote, Sender::Candidate)?;
            let ending_term = Term(request.vote.leader_id.term.saturating_sub(1));
            if is_poll && stands_by_the_leader(&peers, &raft, ending_term) {
                let own_vote = raft.metrics().borrow_watched().vote;
                return Ok(VoteResponse::new(own_vote, None, false).into());
            }
            let reply = if is_poll { raft.pre_vote(request).await } else { raft.vote(request).await };
            Ok(reply.map_err(stopped)?.into())
        }
    });
    handle(peers, raft, move |raft, hand_over: HandOver| async move {
        let request = TransferLeaderRequest::from(hand_over);
        check_sender(me, request.from_leader(), Sender::Leader)?;
        Ok(raft.handle_transfer_leader(request).await.map_err(stopped)?.map_err(Into::into))
    });
    let refused_since = Arc::new(Mutex::new(None));
    handle(peers, raft, move |raft, InstallSnapshot { vote, snapshot, fence: _ }| {
        let refused_since = refused_since.clone();
        async move {
            let vote = Vote::from(vote);
            let StoredSnapshot { meta, state } = snapshot.into();
            check_sender(me, &vote, Sender::Leader)?;
            try_snapshot(&state, &refused_since)?;
            let reply = raft.install_full_snapshot(vote, Snapshot { meta, snapshot: state }).await.map_err(stopped)?;
            Ok(reply.vote.into())
        }
    });
}

/// Refuses a snapshot that would stop Raft. One for which there is never room is let through in the end: the process
/// then restarts, and rejoins without the old state in its way.
fn try_snapshot(state: &Bytes, refused_since: &Mutex<Option<Instant>>) -> Result<()> {
    let outcome = Machine::check_snapshot(state);
    let mut refused_since = refused_since.lock();
    if outcome.as_ref().is_err_and(|error| error.state == SqlState::OUT_OF_MEMORY) {
        let has_waited = refused_since.get_or_insert_with(Instant::now).elapsed() > ROOM_TIMEOUT;
        return if has_waited { Ok(()) } else { outcome };
    }
    *refused_since = None;
    outcome
}

#[derive(PartialEq)]
enum Sender {
    Leader,
    Candidate,
}

/// One heartbeat in the leader's name, of a later term that it has not won, would stop the cluster for good: the leader
/// becomes a candidate in that term, and yet its old heartbeats go on, so nobody can be elected.
fn check_sender(me: CoordinatorId, vote: &Vote, sender: Sender) -> Result<()> {
    let named = vote.leader_id.voted_for;
    let is_possible =
        named != me && usize::from(named.0) < COORDINATORS && vote.committed == (sender == Sender::Leader);
    if is_possible { Ok(()) } else { Err(SqlError::corrupted(format!("no peer sends this with the vote {vote}"))) }
}

/// A leader's log has no gap, its terms never fall or pass the leader's own, and it holds whatever is committed.
fn check_entries(
    term: u64,
    previous: Option<LogId>,
    entries: impl Iterator<Item = LogId> + Clone,
    committed: Option<LogId>,
) -> Result<()> {
    let follows = |(id, before): (LogId, Option<LogId>)| {
        Some(id) > before && id.index.checked_sub(1) == before.map(|before| before.index)
    };
    let fits = |id: LogId| id.leader_id.term <= term && committed.is_none_or(|it| id.index > it.index || id <= it);
    let predecessors = [previous].into_iter().chain(entries.clone().map(Some));
    if entries.clone().zip(predecessors).all(follows) && previous.into_iter().chain(entries).all(fits) {
        return Ok(());
    }
    Err(SqlError::corrupted(format!("no leader of term {term} has these entries")))
}

/// Answers a kind of call, each once Raft is running.
pub fn handle<C: Fenced, F>(
    peers: &Arc<Peers>,
    raft: &Arc<SetOnce<Raft>>,
    handler: impl Fn(Raft, C) -> F + Clone + Send + Sync + 'static,
) where
    F: Future<Output = Result<C::Reply>> + Send,
{
    let raft = raft.clone();
    let shared = peers.clone();
    peers.network.handle(move |mut call: C| {
        let peers = shared.clone();
        let raft = raft.clone();
        let handler = handler.clone();
        async move {
            let raft = raft.wait().await.clone();
            let fence = *call.fence();
            peers.check_fence(fence)?;
            let reply = handler(raft, call).await?;
            // The caller's successor may have been shown this log before the call took effect.
            peers.check_fence(fence)?;
            Ok(reply)
        }
    });
}

fn stopped(error: impl std::fmt::Display) -> SqlError {
    SqlError::internal(format!("Raft has stopped: {error}"))
}

pub struct Connector(pub Arc<Peers>, pub Store, pub(super) Departure);

impl RaftNetworkFactory<Types> for Connector {
    type Network = Link;

    async fn new_client(&mut self, peer: CoordinatorId, _: &EmptyNode) -> Link {
        Link { peers: self.0.clone(), store: self.1.clone(), departure: self.2.clone(), peer }
    }
}

pub struct Link {
    peers: Arc<Peers>,
    store: Store,
    departure: Departure,
    peer: CoordinatorId,
}

impl Link {
    /// Fails if the peer must not come to count as holding the log through `last`.
    fn check_departure(&self, vote: &Vote, last: Option<LogId>) -> Result<(), Unreachable<Types>> {
        if self.departure.withholds(Term(vote.leader_id.term), self.peer, self.peers.generations(), last) {
            return Err(Unreachable::new(&SqlError::interrupted("the coordinator is about to move")));
        }
        Ok(())
    }

    async fn call<C: Fenced + Sync>(&self, call: C, timeout: Duration) -> Result<C::Reply, Unreachable<Types>> {
        let reply = self.peers.call_fenced(self.peer, call, timeout).await.map_err(|error| Unreachable::new(&error))?;
        self.store.note_alive(self.peer).await.map_err(|error| Unreachable::new(&error))?;
        Ok(reply)
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        mut request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let allowed =
            request.entries.partition_point(|it| self.check_departure(&request.vote, Some(it.log_id)).is_ok());
        // If none is allowed the call must fail, or openraft would repeat it without a pause.
        request.entries.truncate(allowed.max(1));
        // A call without entries counts too: a peer that restarts copies the leader's log for itself.
        self.check_departure(&request.vote, request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id))?;
        let reply = self.call(Append::from(request), CALL_TIMEOUT).await?;
        Ok(reply.map(|last| last.map(Into::into)).map_err(|refusal| StreamAppendError::from(refusal).into()))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(AskForVote::binding(request), CALL_TIMEOUT).await?.into())
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(AskForVote::poll(request), CALL_TIMEOUT).await?.into())
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(HandOver::from(request), CALL_TIMEOUT).await?.map_err(Into::into))
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Bytes>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        self.check_departure(&vote, snapshot.meta.last_log_id)?;
        let snapshot = StoredSnapshot { meta: snapshot.meta, state: snapshot.snapshot };
        let install = InstallSnapshot { vote: vote.into(), snapshot: snapshot.into(), fence: None };
        tokio::select! {
            reply = self.call(install, SNAPSHOT_TIMEOUT) => Ok(SnapshotResponse { vote: reply?.into() }),
            closed = cancel => Err(closed.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::SystemTime;

    use openraft::alias::CommittedLeaderIdOf;
    use protocol::ClusterState;

    use super::*;
    use crate::history::{Change, Event, History};
    use crate::raft::disk::{decode, encode};

    #[test]
    fn entries_that_no_leader_could_have_are_refused() {
        let id = |(term, index)| LogId::new(CommittedLeaderIdOf::<Types>::new(term), index);
        let is_taken = |previous: Option<(u64, u64)>, entries: &[(u64, u64)]| {
            check_entries(4, previous.map(id), entries.iter().copied().map(id), Some(id((2, 5)))).is_ok()
        };
        assert!(is_taken(None, &[(0, 0), (1, 1)]));
        assert!(is_taken(Some((1, 4)), &[(2, 5), (2, 6), (4, 7)]));
        assert!(is_taken(Some((4, 9)), &[]));
        assert!(!is_taken(Some((3, 2)), &[]), "it contradicts what is committed");
        assert!(!is_taken(Some((2, 4)), &[(3, 5)]), "so does its entry");
        assert!(!is_taken(Some((2, 5)), &[(2, 7)]), "there is a gap");
        assert!(!is_taken(None, &[(2, 6)]), "there is a gap at the start");
        assert!(!is_taken(Some((3, 6)), &[(2, 7)]), "the terms fall");
        assert!(!is_taken(Some((5, 6)), &[]), "the term is not yet won");
    }

    #[test]
    fn a_snapshot_for_which_there_is_never_room_is_let_through_in_the_end_and_a_damaged_one_is_not() {
        thread_local!(static HAS_ROOM: Cell<bool> = const { Cell::new(true) });
        model::codec::set_room_check(|_| HAS_ROOM.get());
        let event = Event { at: SystemTime::UNIX_EPOCH, term: Term(1), change: Change::Elected(CoordinatorId(0)) };
        // A small snapshot is decoded without asking for room.
        let history = History { events: std::iter::repeat_n(event, 100_000).collect(), ..History::default() };
        let state = Bytes::from(encode(&(ClusterState::default(), history)).unwrap());
        let long_ago = Some(Instant::now() - ROOM_TIMEOUT - Duration::from_millis(1));

        HAS_ROOM.set(false);
        let refused_since = Mutex::new(None);
        assert_eq!(try_snapshot(&state, &refused_since).unwrap_err().state, SqlState::OUT_OF_MEMORY);
        assert!(refused_since.lock().is_some());
        assert_eq!(try_snapshot(&state, &Mutex::new(long_ago)), Ok(()));
        assert!(decode::<(ClusterState, History)>(&state).is_err(), "to install it must stop the process");

        HAS_ROOM.set(true);
        assert_eq!(try_snapshot(&state, &refused_since), Ok(()));
        assert!(refused_since.lock().is_none());
        assert!(try_snapshot(&state.slice(..100), &Mutex::new(long_ago)).is_err());
    }
}
