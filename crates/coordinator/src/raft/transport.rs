//! Carries openraft's messages over the interconnect.
//!
//! Invariant: no message is answered before [`super::rejoin`] has finished. One that comes early waits, which to its
//! sender is no different from a slow network.
//!
//! openraft believes whatever it is told, so a message that no coordinator could have sent is refused here.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use model::call::{Call, Lane};
use model::config::COORDINATORS;
use model::{CoordinatorId, Result, SqlError};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2, Snapshot};
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

use super::machine::Machine;
use super::store::StoredSnapshot;
use super::{LogId, Peers, Raft, Types, Vote};

/// Long enough for a follower's flush on a busy disk. Elections do not wait for it.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
pub const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Append(AppendEntriesRequest<Types>);

impl Call for Append {
    type Reply = Result<Option<LogId>, StreamAppendError<Types>>;
    const NAME: &'static str = "raft.append";
    const LANE: Lane = Lane::Control;
    const CANCELLABLE: bool = true;
}

#[derive(Serialize, Deserialize)]
enum AskForVote {
    /// Whether the vote would be granted. It keeps a cut-off coordinator from raising the term when it returns.
    Poll(VoteRequest<Types>),
    Binding(VoteRequest<Types>),
}

impl Call for AskForVote {
    type Reply = VoteResponse<Types>;
    const NAME: &'static str = "raft.vote";
    const LANE: Lane = Lane::Control;
    const CANCELLABLE: bool = true;
}

#[derive(Serialize, Deserialize)]
struct HandOver(TransferLeaderRequest<Types>);

impl Call for HandOver {
    type Reply = TransferLeaderResponse<Types>;
    const NAME: &'static str = "raft.hand_over";
    const LANE: Lane = Lane::Control;
}

#[derive(Serialize, Deserialize)]
struct InstallSnapshot(Vote, StoredSnapshot);

impl Call for InstallSnapshot {
    type Reply = SnapshotResponse<Types>;
    const NAME: &'static str = "raft.snapshot";
    const LANE: Lane = Lane::Files;
    const CANCELLABLE: bool = true;
}

pub fn serve(peers: &Peers, raft: &Arc<SetOnce<Raft>>) {
    let me = peers.me;
    handle(peers, raft, move |raft, Append(request)| async move {
        check_sender(me, &request.vote, Sender::Leader)?;
        Ok(raft.append_entries(request).await.map_err(stopped)?.map_err(StreamAppendError::from))
    });
    handle(peers, raft, move |raft, ask| async move {
        let (AskForVote::Poll(request) | AskForVote::Binding(request)) = &ask;
        check_sender(me, &request.vote, Sender::Candidate)?;
        match ask {
            AskForVote::Poll(request) => raft.pre_vote(request).await.map_err(stopped),
            AskForVote::Binding(request) => raft.vote(request).await.map_err(stopped),
        }
    });
    handle(peers, raft, move |raft, HandOver(request)| async move {
        check_sender(me, request.from_leader(), Sender::Leader)?;
        raft.handle_transfer_leader(request).await.map_err(stopped)
    });
    handle(peers, raft, move |raft, InstallSnapshot(vote, StoredSnapshot { meta, state })| async move {
        check_sender(me, &vote, Sender::Leader)?;
        Machine::check_snapshot(&state)?;
        raft.install_full_snapshot(vote, Snapshot { meta, snapshot: state }).await.map_err(stopped)
    });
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

/// Answers a kind of call, each once Raft is running.
pub fn handle<C: Call, F>(
    peers: &Peers,
    raft: &Arc<SetOnce<Raft>>,
    handler: impl Fn(Raft, C) -> F + Clone + Send + Sync + 'static,
) where
    F: Future<Output = Result<C::Reply>> + Send,
{
    let raft = raft.clone();
    peers.network.handle(move |call: C| {
        let (raft, handler) = (raft.clone(), handler.clone());
        async move { handler(raft.wait().await.clone(), call).await }
    });
}

fn stopped(error: impl std::fmt::Display) -> SqlError {
    SqlError::internal(format!("Raft has stopped: {error}"))
}

pub struct Connector(pub Arc<Peers>);

impl RaftNetworkFactory<Types> for Connector {
    type Network = Link;

    async fn new_client(&mut self, peer: CoordinatorId, _: &EmptyNode) -> Link {
        Link { peers: self.0.clone(), peer }
    }
}

pub struct Link {
    peers: Arc<Peers>,
    peer: CoordinatorId,
}

impl Link {
    async fn call<C: Call + Sync>(&self, call: C, timeout: Duration) -> Result<C::Reply, Unreachable<Types>> {
        self.peers.call(self.peer, &call, timeout).await.map_err(|error| Unreachable::new(&error))
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        Ok(self.call(Append(request), CALL_TIMEOUT).await?.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(AskForVote::Binding(request), CALL_TIMEOUT).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(AskForVote::Poll(request), CALL_TIMEOUT).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(HandOver(request), CALL_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Bytes>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let install = InstallSnapshot(vote, StoredSnapshot { meta: snapshot.meta, state: snapshot.snapshot });
        tokio::select! {
            reply = self.call(install, SNAPSHOT_TIMEOUT) => Ok(reply?),
            closed = cancel => Err(closed.into()),
        }
    }
}
