//! Holds the rows that a stage has sent, on both copies of the segment that sent them, for a later attempt at the query.
//!
//! A process that holds some makes a [`HoldStage`] call to the query's coordinator, and deletes them when that call ends,
//! however it ends. So nothing outlasts its query or its coordinator, and no clock is involved.
//!
//! Invariant: a copy is given out only once it has as many blocks as its sender says that there are.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use interconnect::Network;
use memory::Broker;
use model::call::{Address, Call, TrafficClass};
use model::{QueryId, Result, SegmentId, SqlError};
use parking_lot::Mutex;
use plan::physical::NodeId;
use spill::{SpillQueue, Spills};
use tokio::runtime::Handle;

const LOST: &str = "the copy of a finished stage has been lost";

/// What a job is told about the copies of its stages.
#[derive(Clone, Debug)]
pub struct StageMirroring {
    /// The motions whose rows may be copied.
    pub candidates: Vec<NodeId>,
    /// The motions that are to send copied rows, each with the attempt that copied them.
    pub restored: Vec<(NodeId, u32)>,
    /// For each segment, the copy that is not running the job.
    pub other_copies: Vec<Address>,
    /// As in [`plan::Rounds`]. It sets the scale by which a query is long.
    pub min_millis: u32,
    /// For tests: every candidate is copied.
    pub is_forced: bool,
}

/// What one segment sent through one motion, in one attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StageShare {
    pub query: QueryId,
    pub motion: NodeId,
    pub segment: SegmentId,
}

/// Adds some packed batches to a copy.
#[derive(Clone, Debug)]
pub struct CopyStageRows {
    pub share: StageShare,
    pub coordinator: Address,
    /// The address of the process that is called.
    pub holder: Address,
    pub blocks: Vec<Bytes>,
    /// With the last of them: how many there have been in all.
    pub total: Option<u64>,
}

impl Call for CopyStageRows {
    type Reply = ();
    const NAME: &'static str = "copy_stage_rows";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Rows;
}

/// The coordinator answers when the copy is no longer wanted. If the call is cut off instead, it knows the copy to be gone.
#[derive(Clone, Debug)]
pub struct HoldStage {
    pub share: StageShare,
    pub holder: Address,
}

impl Call for HoldStage {
    type Reply = ();
    const NAME: &'static str = "hold_stage";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Tells the coordinator that both copies are whole. The reply says whether to interrupt the query, for a test.
#[derive(Clone, Debug)]
pub struct StageCopied {
    pub share: StageShare,
    pub holders: Vec<Address>,
}

impl Call for StageCopied {
    type Reply = bool;
    const NAME: &'static str = "stage_copied";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

struct StageCopy {
    blocks: SpillQueue,
    count: u64,
    is_whole: bool,
}

/// One for each process.
pub struct StageCopies {
    broker: Arc<Broker>,
    pub(crate) network: Arc<Network>,
    copies: Mutex<HashMap<StageShare, Arc<Mutex<StageCopy>>>>,
}

impl StageCopies {
    pub(crate) fn new(broker: Arc<Broker>, network: Arc<Network>) -> Arc<Self> {
        Arc::new(Self { broker, network, copies: Mutex::default() })
    }

    /// It writes to the disk. `runtime` is where the call to the coordinator is to wait.
    pub fn append(self: &Arc<Self>, rows: &CopyStageRows, runtime: &Handle) -> Result<()> {
        let copy = self.find_or_begin(rows, runtime)?;
        let mut copy = copy.lock();
        for block in &rows.blocks {
            copy.blocks.push(block)?;
            copy.count += 1;
        }
        copy.is_whole = rows.total == Some(copy.count);
        if rows.total.is_none() || copy.is_whole { Ok(()) } else { Err(stage_lost()) }
    }

    fn find_or_begin(self: &Arc<Self>, rows: &CopyStageRows, runtime: &Handle) -> Result<Arc<Mutex<StageCopy>>> {
        let mut copies = self.copies.lock();
        let place = match copies.entry(rows.share) {
            Entry::Occupied(begun) => return Ok(begun.get().clone()),
            Entry::Vacant(place) => place,
        };
        let blocks = self.broker.account(0, false).spill_queue()?;
        let hold = HoldStage { share: rows.share, holder: rows.holder.clone() };
        let coordinator = rows.coordinator.clone();
        let shared = self.clone();
        runtime.spawn(async move {
            let _released_or_cut_off = shared.network.call(&coordinator, &hold).await;
            let copy = shared.copies.lock().remove(&hold.share);
            tokio::task::spawn_blocking(move || drop(copy));
        });
        Ok(place.insert(Arc::new(Mutex::new(StageCopy { blocks, count: 0, is_whole: false }))).clone())
    }

    /// Returns the blocks of a whole copy. Reading them leaves the copy as it is.
    pub(crate) fn open(&self, share: StageShare) -> Result<SpillQueue> {
        let copy = self.copies.lock().get(&share).cloned().ok_or_else(stage_lost)?;
        let copy = copy.lock();
        copy.is_whole.then(|| copy.blocks.clone()).ok_or_else(stage_lost)
    }
}

pub(crate) fn stage_lost() -> SqlError {
    SqlError::interrupted(LOST)
}

/// Whether an attempt failed because it could not read a stage's copy. The next must compute those rows again.
pub fn is_stage_lost(error: &SqlError) -> bool {
    error.message == LOST
}
