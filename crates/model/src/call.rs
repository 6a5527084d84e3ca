//! Declares a request that one process can make of another. The interconnect carries it.

use crate::codec::{Format, Message, Samples};

/// `host:port`.
pub type Address = String;

/// Each traffic class has its own connection to a peer, so a heartbeat or a cancel never queues behind bulk data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TrafficClass {
    /// Heartbeats, votes and commits: small and urgent.
    Control,
    /// What commits wait for: a primary's log and its small new files, on their way to the mirror.
    Log,
    /// One of the connections over which a large manifest is fetched, or old files are.
    Manifest(u8),
    /// The large files that a commit waits for.
    Files,
    /// Plans, and their cancellation.
    Queries,
    /// The rows of motions.
    Rows,
}

/// Each call is declared in its crate's `format` module: see [`crate::codec`].
pub trait Call: Message + Send + 'static {
    type Reply: Format + Send + 'static;
    /// Unique among calls; it names the handler on the wire.
    const NAME: &'static str;
    const TRAFFIC_CLASS: TrafficClass;
    /// Whether the handler is dropped when the caller gives up or is lost. Otherwise it runs to its end.
    const CANCELLABLE: bool = false;
    /// Whether it is made only of a peer that has said that it answers it, and so need not wait for the cluster version.
    const IS_NEGOTIATED: bool = false;
}

impl Samples {
    pub fn add_call<C: Call>(&mut self, name: &'static str, declaration: &str) {
        self.add_with_reply::<C, C::Reply>(name, declaration, C::NAME);
    }
}
