//! The formats of the Raft log, its snapshots and its messages.
//!
//! openraft's types are converted to the types here before they are stored or sent, so a new release of openraft cannot
//! change a byte.

use std::time::SystemTime;

use bytes::Bytes;
use model::config::{ConfigDigest, Generations};
use model::{CoordinatorId, codec};
use openraft::raft::{
    AppendEntriesRequest, StreamAppendError, TransferLeaderError, TransferLeaderRequest, VoteRequest, VoteResponse,
};
use openraft::vote::leader_id_std::CommittedLeaderId;
use openraft::{EmptyNode, EntryPayload, Membership, StoredMembership};
use protocol::{Command, Incarnation};

use super::confirm::WhichTerm;
use super::fence::Fence;
use super::founding::{Found, FoundingState, GetFoundingState};
use super::lost::DeclareLost;
use super::pieces::{CopyImage, CopyPiece, Piece};
use super::predecessor::{InspectPredecessor, Retire};
use super::rejoin::{Inspect, Memory};
use super::retired_logs::InspectRetiredLogs;
use super::store::{Image, StoredSnapshot};
use super::waiting::{GetJoinState, JoinState};
use super::{Entry, LogId, Proposal, SnapshotMeta, Types, Vote};

model::formats! {
    struct VoteRecord { 0 => term: u64, 1 => voted_for: CoordinatorId, 2 => is_committed: bool }
    struct EntryId { 0 => term: u64, 1 => index: u64 }
    struct EntryRecord { 0 => id: EntryId, 1 => payload: Payload }
    enum Payload { 0 => Blank, 1 => Proposal(0 => proposal: Proposal), 2 => Members(0 => members: Members) }
    struct Proposal { 0 => commands: Vec<Command>, 1 => by: CoordinatorId, 2 => at: SystemTime }
    struct Members { 0 => voters: Vec<Vec<CoordinatorId>>, 1 => nodes: Vec<CoordinatorId> }

    struct SnapshotRecord {
        0 => last: Option<EntryId>,
        1 => members_entry: Option<EntryId>,
        2 => members: Members,
        3 => state: Bytes,
    }

    call Append {
        0 => vote: VoteRecord,
        1 => entries: Vec<EntryRecord>,
        2 => previous: Option<EntryId>,
        3 => committed: Option<EntryId>,
        #[since(V2)] 4 => fence: Option<Fence>,
    }

    enum AppendRefusal { 0 => Conflict(0 => entry: EntryId), 1 => HigherVote(0 => vote: VoteRecord) }

    call AskForVote {
        0 => is_poll: bool,
        1 => vote: VoteRecord,
        2 => last: Option<EntryId>,
        3 => handed_over_by: Option<VoteRecord>,
        #[since(V2)] 4 => fence: Option<Fence>,
    }

    struct VoteReply { 0 => vote: VoteRecord, 1 => is_granted: bool, 2 => last: Option<EntryId> }
    call HandOver { 0 => from: VoteRecord, 1 => to: CoordinatorId, 2 => last: Option<EntryId>, #[since(V2)] 3 => fence: Option<Fence> }

    enum HandOverRefusal {
        0 => VoteChanged { 0 => expected: VoteRecord, 1 => actual: VoteRecord },
        1 => LogNotFlushed { 0 => expected: Option<EntryId>, 1 => actual: Option<EntryId> },
    }

    call InstallSnapshot { 0 => vote: VoteRecord, 1 => snapshot: SnapshotRecord, #[since(V2)] 2 => fence: Option<Fence> }
    call WhichTerm { #[since(V2)] 0 => fence: Option<Fence> }

    call Inspect {
        0 => from: CoordinatorId,
        1 => config_digest: ConfigDigest,
        #[since(V2)] 2 => generations: Option<Generations>,
        #[skippable(V4)] 3 => caller: Option<Incarnation>,
    }

    #[since(V4)] call Retire { 0 => config_digest: ConfigDigest, 1 => generation: u32 }
    #[since(V4)] call InspectPredecessor { 0 => coordinator: CoordinatorId, 1 => generation: u32, 2 => caller: Incarnation }
    #[since(V5)] call InspectRetiredLogs { 0 => config_digest: ConfigDigest, 1 => generations: Generations }

    struct InspectReply {
        0 => vote: Option<VoteRecord>,
        1 => last: Option<EntryId>,
        2 => has_lost_log: bool,
        #[skippable(V3)] 3 => has_continuity: bool,
        #[skippable(V3)] 4 => sends_pieces: bool,
        #[skippable(V4)] 5 => is_first_caller: bool,
        #[skippable(V7)] 6 => is_first_of_generation: bool,
    }

    call CopyImage {}
    #[since(V3)] call CopyPiece { 0 => from: CoordinatorId, 1 => transfer: u64, 2 => offset: u64 }
    struct Piece { 0 => bytes: Bytes, 1 => is_last: bool }

    struct ImageReply {
        0 => vote: Option<VoteRecord>,
        1 => purged: Option<EntryId>,
        2 => entries: Vec<EntryRecord>,
        3 => snapshot: Option<SnapshotRecord>,
        4 => lost: Option<CoordinatorId>,
    }

    call DeclareLost(0 => coordinator: CoordinatorId)
    #[since(V6)] call Found { 0 => config_digest: ConfigDigest }
    #[since(V6)] call GetFoundingState {}
    #[since(V7)] call GetJoinState {}
    struct JoinState { 0 => has_no_log: bool, 1 => missing_log: Option<String>, 2 => needs_operator: bool }
    enum FoundingState { 0 => Unknown, 1 => Awaited, 2 => Founded }
    struct Fence { 0 => from: CoordinatorId, 1 => generations: Generations }
}

pub struct VoteRecord {
    term: u64,
    voted_for: CoordinatorId,
    is_committed: bool,
}

impl From<Vote> for VoteRecord {
    fn from(Vote { leader_id, committed }: Vote) -> Self {
        VoteRecord { term: leader_id.term, voted_for: leader_id.voted_for, is_committed: committed }
    }
}

impl From<VoteRecord> for Vote {
    fn from(VoteRecord { term, voted_for, is_committed }: VoteRecord) -> Self {
        Vote { committed: is_committed, ..Vote::new(term, voted_for) }
    }
}

pub struct EntryId {
    term: u64,
    index: u64,
}

impl From<LogId> for EntryId {
    fn from(LogId { leader_id, index }: LogId) -> Self {
        EntryId { term: leader_id.term, index }
    }
}

impl From<EntryId> for LogId {
    fn from(EntryId { term, index }: EntryId) -> Self {
        LogId { leader_id: CommittedLeaderId::new(term), index }
    }
}

pub struct EntryRecord {
    id: EntryId,
    payload: Payload,
}

enum Payload {
    Blank,
    Proposal(Proposal),
    Members(Members),
}

impl From<Entry> for EntryRecord {
    fn from(Entry { log_id, payload }: Entry) -> Self {
        let payload = match payload {
            EntryPayload::Blank => Payload::Blank,
            EntryPayload::Normal(proposal) => Payload::Proposal(proposal),
            EntryPayload::Membership(members) => Payload::Members(Members::from(&members)),
        };
        EntryRecord { id: log_id.into(), payload }
    }
}

impl From<EntryRecord> for Entry {
    fn from(EntryRecord { id, payload }: EntryRecord) -> Self {
        let payload = match payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Proposal(proposal) => EntryPayload::Normal(proposal),
            Payload::Members(members) => EntryPayload::Membership(members.into()),
        };
        Entry { log_id: id.into(), payload }
    }
}

/// About how long the entry's encoding is, found without converting it.
pub fn entry_size(entry: &Entry) -> usize {
    const ID_BYTES: usize = 16;
    match &entry.payload {
        EntryPayload::Normal(proposal) => ID_BYTES + codec::encoded_size(proposal),
        EntryPayload::Blank | EntryPayload::Membership(_) => ID_BYTES,
    }
}

struct Members {
    /// One set, or two while Raft changes from one to the other.
    voters: Vec<Vec<CoordinatorId>>,
    nodes: Vec<CoordinatorId>,
}

impl From<&Membership<CoordinatorId, EmptyNode>> for Members {
    fn from(members: &Membership<CoordinatorId, EmptyNode>) -> Self {
        let voters = members.get_joint_config().iter().map(|set| set.iter().copied().collect()).collect();
        Members { voters, nodes: members.nodes().map(|(id, _)| *id).collect() }
    }
}

impl From<Members> for Membership<CoordinatorId, EmptyNode> {
    fn from(Members { voters, nodes }: Members) -> Self {
        Membership::new_with_defaults(voters.into_iter().map(FromIterator::from_iter).collect(), nodes)
    }
}

pub struct SnapshotRecord {
    last: Option<EntryId>,
    /// The entry that set `members`.
    members_entry: Option<EntryId>,
    members: Members,
    /// The encoding of the pair of `ClusterState` and `History`.
    state: Bytes,
}

impl From<StoredSnapshot> for SnapshotRecord {
    fn from(StoredSnapshot { meta: SnapshotMeta { last_log_id, last_membership }, state }: StoredSnapshot) -> Self {
        SnapshotRecord {
            last: last_log_id.map(Into::into),
            members_entry: last_membership.log_id().map(Into::into),
            members: last_membership.membership().into(),
            state,
        }
    }
}

impl From<SnapshotRecord> for StoredSnapshot {
    fn from(SnapshotRecord { last, members_entry, members, state }: SnapshotRecord) -> Self {
        let last_membership = StoredMembership::new(members_entry.map(Into::into), members.into());
        StoredSnapshot { meta: SnapshotMeta { last_log_id: last.map(Into::into), last_membership }, state }
    }
}

pub struct Append {
    vote: VoteRecord,
    entries: Vec<EntryRecord>,
    previous: Option<EntryId>,
    committed: Option<EntryId>,
    pub(super) fence: Option<Fence>,
}

impl From<AppendEntriesRequest<Types>> for Append {
    fn from(AppendEntriesRequest { vote, prev_log_id, entries, leader_commit }: AppendEntriesRequest<Types>) -> Self {
        Append {
            fence: None,
            vote: vote.into(),
            entries: entries.into_iter().map(Into::into).collect(),
            previous: prev_log_id.map(Into::into),
            committed: leader_commit.map(Into::into),
        }
    }
}

impl From<Append> for AppendEntriesRequest<Types> {
    fn from(Append { vote, entries, previous, committed, fence: _ }: Append) -> Self {
        AppendEntriesRequest {
            vote: vote.into(),
            entries: entries.into_iter().map(Into::into).collect(),
            prev_log_id: previous.map(Into::into),
            leader_commit: committed.map(Into::into),
        }
    }
}

pub enum AppendRefusal {
    Conflict(EntryId),
    HigherVote(VoteRecord),
}

impl From<StreamAppendError<Types>> for AppendRefusal {
    fn from(error: StreamAppendError<Types>) -> Self {
        match error {
            StreamAppendError::Conflict(entry) => AppendRefusal::Conflict(entry.into()),
            StreamAppendError::HigherVote(vote) => AppendRefusal::HigherVote(vote.into()),
        }
    }
}

impl From<AppendRefusal> for StreamAppendError<Types> {
    fn from(refusal: AppendRefusal) -> Self {
        match refusal {
            AppendRefusal::Conflict(entry) => StreamAppendError::Conflict(entry.into()),
            AppendRefusal::HigherVote(vote) => StreamAppendError::HigherVote(vote.into()),
        }
    }
}

pub struct AskForVote {
    /// A poll asks whether the vote would be granted. It keeps a cut-off coordinator from raising the term when it returns.
    pub is_poll: bool,
    vote: VoteRecord,
    last: Option<EntryId>,
    handed_over_by: Option<VoteRecord>,
    pub(super) fence: Option<Fence>,
}

impl AskForVote {
    pub fn binding(VoteRequest { vote, last_log_id, leadership_transfer_from }: VoteRequest<Types>) -> Self {
        AskForVote {
            is_poll: false,
            fence: None,
            vote: vote.into(),
            last: last_log_id.map(Into::into),
            handed_over_by: leadership_transfer_from.map(Into::into),
        }
    }

    pub fn poll(request: VoteRequest<Types>) -> Self {
        AskForVote { is_poll: true, ..AskForVote::binding(request) }
    }
}

impl From<AskForVote> for VoteRequest<Types> {
    fn from(AskForVote { is_poll: _, vote, last, handed_over_by, fence: _ }: AskForVote) -> Self {
        VoteRequest {
            vote: vote.into(),
            last_log_id: last.map(Into::into),
            leadership_transfer_from: handed_over_by.map(Into::into),
        }
    }
}

pub struct VoteReply {
    vote: VoteRecord,
    is_granted: bool,
    last: Option<EntryId>,
}

impl From<VoteResponse<Types>> for VoteReply {
    fn from(VoteResponse { vote, vote_granted, last_log_id }: VoteResponse<Types>) -> Self {
        VoteReply { vote: vote.into(), is_granted: vote_granted, last: last_log_id.map(Into::into) }
    }
}

impl From<VoteReply> for VoteResponse<Types> {
    fn from(VoteReply { vote, is_granted, last }: VoteReply) -> Self {
        VoteResponse { vote: vote.into(), vote_granted: is_granted, last_log_id: last.map(Into::into) }
    }
}

pub struct HandOver {
    from: VoteRecord,
    to: CoordinatorId,
    last: Option<EntryId>,
    pub(super) fence: Option<Fence>,
}

impl From<TransferLeaderRequest<Types>> for HandOver {
    fn from(request: TransferLeaderRequest<Types>) -> Self {
        let last = request.last_log_id().copied().map(Into::into);
        HandOver { from: (*request.from_leader()).into(), to: *request.to_node_id(), last, fence: None }
    }
}

impl From<HandOver> for TransferLeaderRequest<Types> {
    fn from(HandOver { from, to, last, fence: _ }: HandOver) -> Self {
        TransferLeaderRequest::new(from.into(), to, last.map(Into::into))
    }
}

pub enum HandOverRefusal {
    VoteChanged { expected: VoteRecord, actual: VoteRecord },
    LogNotFlushed { expected: Option<EntryId>, actual: Option<EntryId> },
}

impl From<TransferLeaderError<Types>> for HandOverRefusal {
    fn from(error: TransferLeaderError<Types>) -> Self {
        match error {
            TransferLeaderError::VoteChanged { expected, actual } => {
                Self::VoteChanged { expected: expected.into(), actual: actual.into() }
            }
            TransferLeaderError::LogNotFlushed { expected, actual } => {
                Self::LogNotFlushed { expected: expected.map(Into::into), actual: actual.map(Into::into) }
            }
        }
    }
}

impl From<HandOverRefusal> for TransferLeaderError<Types> {
    fn from(refusal: HandOverRefusal) -> Self {
        match refusal {
            HandOverRefusal::VoteChanged { expected, actual } => {
                Self::VoteChanged { expected: expected.into(), actual: actual.into() }
            }
            HandOverRefusal::LogNotFlushed { expected, actual } => {
                Self::LogNotFlushed { expected: expected.map(Into::into), actual: actual.map(Into::into) }
            }
        }
    }
}

pub struct InstallSnapshot {
    pub vote: VoteRecord,
    pub snapshot: SnapshotRecord,
    pub(super) fence: Option<Fence>,
}

pub struct InspectReply {
    vote: Option<VoteRecord>,
    last: Option<EntryId>,
    has_lost_log: bool,
    has_continuity: bool,
    sends_pieces: bool,
    is_first_caller: bool,
    is_first_of_generation: bool,
}

impl From<Memory> for InspectReply {
    fn from(
        Memory { vote, last, has_lost_log, has_continuity, sends_pieces, is_first_caller, is_first_of_generation }: Memory,
    ) -> Self {
        InspectReply {
            vote: vote.map(Into::into),
            last: last.map(Into::into),
            has_lost_log,
            has_continuity,
            sends_pieces,
            is_first_caller,
            is_first_of_generation,
        }
    }
}

impl From<InspectReply> for Memory {
    fn from(
        InspectReply {
            vote,
            last,
            has_lost_log,
            has_continuity,
            sends_pieces,
            is_first_caller,
            is_first_of_generation,
        }: InspectReply,
    ) -> Self {
        Memory {
            vote: vote.map(Into::into),
            last: last.map(Into::into),
            has_lost_log,
            has_continuity,
            sends_pieces,
            is_first_caller,
            is_first_of_generation,
        }
    }
}

pub struct ImageReply {
    vote: Option<VoteRecord>,
    purged: Option<EntryId>,
    entries: Vec<EntryRecord>,
    snapshot: Option<SnapshotRecord>,
    lost: Option<CoordinatorId>,
}

impl From<Image> for ImageReply {
    fn from(Image { vote, purged, entries, snapshot, lost }: Image) -> Self {
        ImageReply {
            vote: vote.map(Into::into),
            purged: purged.map(Into::into),
            entries: entries.into_values().map(Into::into).collect(),
            snapshot: snapshot.map(Into::into),
            lost,
        }
    }
}

impl From<ImageReply> for Image {
    fn from(ImageReply { vote, purged, entries, snapshot, lost }: ImageReply) -> Self {
        Image {
            vote: vote.map(Into::into),
            purged: purged.map(Into::into),
            entries: entries.into_iter().map(|entry| (entry.id.index, entry.into())).collect(),
            snapshot: snapshot.map(Into::into),
            lost,
        }
    }
}
