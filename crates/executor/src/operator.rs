//! The shapes that an operator can have.
//!
//! Operators are synchronous and never wait: the pipeline around them owns tasks, motions and cancellation.
//! Each call does a bounded amount of work, a few milliseconds where it can, so short queries get their turn.

use std::sync::Arc;

use memory::Account;
use model::{Batch, MotionId, Result};
use packing::NarrowBatch;

/// What an operator holds while it works on a part of its input.
#[derive(Clone, Copy)]
pub enum Footprint {
    /// All of the part's rows.
    Rows,
    /// Something else, which took so many bytes for so many rows of earlier parts.
    Summary { bytes: usize, rows: usize },
}

/// What any operator is made with, besides its plan node.
#[derive(Clone)]
pub struct Setup {
    pub context: Arc<expr::Context>,
    /// The query's memory account, with usage counters that cover only this operator.
    pub memory: Account,
    /// How many workers run the pipelines around it, at most.
    pub workers: usize,
    /// The approximate number of sites that run the operator. Dividing a row estimate by it gives one site's share.
    pub sites: usize,
}

/// Turns batches into batches as they pass. Each worker has its own.
pub trait Transform: Send {
    /// Takes a batch. The pipeline then calls `pull` until that gives `None`.
    fn push(&mut self, batch: Batch) -> Result<()>;

    /// This worker's input has ended. The pipeline then calls `pull` until that gives `None`.
    fn finish(&mut self) -> Result<()> {
        Ok(())
    }

    /// An empty batch means "still working; call again".
    fn pull(&mut self) -> Result<Option<Batch>>;
}

/// Takes all of its input before it outputs anything: it ends one pipeline and starts the next.
pub trait Breaker: Send + Sync {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>>;

    /// Called after every writer has finished, once for each worker. The readers share the output between them.
    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>>;

    /// Whether the output has an order, and so must be read by a single reader.
    fn is_ordered(&self) -> bool {
        false
    }
}

/// A [`Breaker`] that runs on every segment, and must hear from them all before it can output anything.
///
/// When the writers have finished, there are some rounds. In each, every segment reports some rows, the reports are
/// combined, and every segment learns the same outcome.
pub trait Collective: Breaker {
    /// The motion of each round, in order. It names the round in the other methods.
    fn rounds(&self) -> Vec<MotionId>;

    /// Called once for each worker. What these readers output is the segment's report, which must be small.
    fn report(self: Arc<Self>, round: MotionId) -> Box<dyn Reader>;

    /// Combines the reports of some segments into one report, or those of all, if `is_whole`, into the outcome.
    fn combine(&self, round: MotionId, reports: Batch, is_whole: bool) -> Result<Batch>;

    /// The outcome is `None` if it has no rows.
    fn learn(&self, round: MotionId, outcome: Option<Batch>) -> Result<()>;
}

pub trait Writer: Send {
    fn push(&mut self, batch: Batch) -> Result<()>;

    /// Takes a message of a partitioned motion. A writer may store it as it is, if it is sorted by partition.
    fn push_message(&mut self, message: NarrowBatch) -> Result<()> {
        message.into_batches().try_for_each(|batch| self.push(batch?))
    }

    fn finish(self: Box<Self>) -> Result<()>;
}

pub trait Reader: Send {
    /// An empty batch means "still working; call again".
    fn next(&mut self) -> Result<Option<Batch>>;
}

impl<F: FnMut() -> Result<Option<Batch>> + Send> Reader for F {
    fn next(&mut self) -> Result<Option<Batch>> {
        self()
    }
}

/// A [`Breaker`]'s work on input that comes in parts, each of whole groups or partitions. Each worker has its own.
pub trait InParts: Reader {
    /// Says that the part that is about to begin has no more than so many rows.
    fn expect(&mut self, _most_rows: u64) {}

    fn push(&mut self, batch: Batch) -> Result<()>;

    /// Ends the current part. The caller must read all of that part's results before it pushes the next part.
    fn end_part(&mut self) -> Result<()>;

    fn footprint(&self) -> Footprint;
}
