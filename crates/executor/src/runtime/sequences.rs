//! How `nextval` and its kin reach the coordinator of their query, which knows the session and its rights.
//!
//! A batch asks once, for exactly the values that it needs, so none is left over when a statement ends. An expression
//! cannot give its thread up, so the worker waits for that one round trip. If that is slow, its thread leaves the pool.

use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use interconnect::Network;
use model::call::{Address, Call, TrafficClass};
use model::catalog::{Run, SequenceOperation};
use model::{ObjectId, QueryId, Result, SqlError};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

/// How often a waiting worker looks whether its query has been abandoned.
const TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct UseSequence {
    pub query: QueryId,
    pub sequence: ObjectId,
    pub operation: SequenceOperation,
}

impl Call for UseSequence {
    type Reply = Vec<Run>;
    const NAME: &'static str = "use_sequence";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

pub(super) struct SequenceClient {
    pub query: QueryId,
    pub coordinator: Address,
    pub network: Arc<Network>,
    pub runtime: Handle,
}

struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl expr::Sequences for SequenceClient {
    fn ask(&self, sequence: ObjectId, operation: SequenceOperation) -> Result<Vec<Run>> {
        // The runtime outlives the query, so the memory guard must not unwind a change to it.
        memory::charge_to_process(|| {
            let call = UseSequence { query: self.query, sequence, operation };
            let network = self.network.clone();
            let coordinator = self.coordinator.clone();
            let (sender, replies) = channel();
            let task = self.runtime.spawn(async move { sender.send(network.call(&coordinator, &call).await).is_ok() });
            let _task = AbortOnDrop(task.abort_handle());
            loop {
                match replies.recv_timeout(TIMEOUT) {
                    Ok(reply) => return Ok(reply?),
                    Err(RecvTimeoutError::Timeout) => memory::keep_waiting()?,
                    Err(RecvTimeoutError::Disconnected) => {
                        return Err(SqlError::interrupted("the process is stopping"));
                    }
                }
            }
        })
    }
}
