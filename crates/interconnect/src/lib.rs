//! Calls and row streams between processes.

use std::sync::Arc;

use memory::Account;
use model::call::{Address, Call};
use model::{Batch, ClusterId, MotionId, QueryId, Result, Site, SqlError};

// ---- The agreed interface. Move each item to the module that implements it. ----

/// "It failed" and "it may have happened" are different things to a caller.
#[derive(Clone, Debug)]
pub enum CallError {
    /// No connection could be made. The peer never saw the call.
    NotSent(String),
    /// The connection broke. The peer may or may not have acted.
    Lost(String),
    /// The peer's handler returned this.
    Refused(SqlError),
}

/// The peer's own error, or 40001.
impl From<CallError> for SqlError {
    fn from(_error: CallError) -> SqlError {
        todo!()
    }
}

/// A process's listening socket and its connections to peers.
pub struct Network {}

impl Network {
    pub fn new(_cluster: ClusterId) -> Arc<Network> {
        todo!()
    }

    /// Answers this kind of call from now on. Each call runs as a task of its own, so calls may overtake each other.
    pub fn handle<C: Call, F>(&self, _handler: impl Fn(C) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        todo!()
    }

    /// Binds, and then serves in the background.
    pub async fn listen(self: &Arc<Self>, _address: &str) -> std::io::Result<std::net::SocketAddr> {
        todo!()
    }

    /// Has no time limit but on connecting: a caller that needs one drops the future. At most 64 MiB each way.
    pub async fn call<C: Call>(self: &Arc<Self>, _to: &str, _call: &C) -> Result<C::Reply, CallError> {
        todo!()
    }

    /// Makes this process's ends of a query's motions. `routes` names every site that takes part.
    /// `budget` is the bytes that each motion may buffer at each end.
    pub fn streams(
        self: &Arc<Self>,
        _query: QueryId,
        _here: Site,
        _routes: Vec<(Site, Address)>,
        _budget: usize,
        _memory: Account,
    ) -> Streams {
        todo!()
    }
}

/// Dropping it, and all that it made, frees whatever the query had buffered here.
pub struct Streams {}

impl Streams {
    pub fn sender(&self, _motion: MotionId, _receivers: &[Site]) -> MotionSender {
        todo!()
    }

    pub fn receiver(&self, _motion: MotionId, _senders: &[Site]) -> MotionReceiver {
        todo!()
    }
}

/// Shared by a site's workers. It buffers nothing: each batch is one message, so give it full ones.
/// Batches from one task to one receiver arrive in order.
pub struct MotionSender {}

impl MotionSender {
    /// Waits for credit. `to` is a position in `receivers`. Rows for a receiver that has hung up are dropped.
    pub async fn send(&self, _to: usize, _batch: &Batch) -> Result<()> {
        todo!()
    }

    pub async fn broadcast(&self, _batch: &Batch) -> Result<()> {
        todo!()
    }

    /// Whether any receiver still wants rows.
    pub fn is_wanted(&self) -> bool {
        todo!()
    }

    /// Tells each receiver how many rows it should have. Call it once, after the last `send` has returned.
    pub async fn finish(&self) -> Result<()> {
        todo!()
    }
}

/// Shared by a site's workers. Its futures are safe to drop.
pub struct MotionReceiver {}

impl MotionReceiver {
    /// A flat batch from any sender, or `None` once every sender's count has been met. A lost sender is an error.
    pub async fn next(&self) -> Result<Option<Batch>> {
        todo!()
    }

    /// The same for one sender, by its position in `senders`: for merging.
    pub async fn next_from(&self, _sender: usize) -> Result<Option<Batch>> {
        todo!()
    }

    /// Tells the senders that no more rows are wanted. Dropping the receiver before its end does too.
    pub fn hang_up(&self) {
        todo!()
    }
}
