//! Tells a network that loses or delays packets from a peer that is slow to answer.
//!
//! Invariant: a connection is judged by the kernel's own counts. The kernel of a busy or paused peer acknowledges packets as promptly as any.

use std::time::Duration;

use model::call::TrafficClass;

use crate::Network;

/// Well above the 40 ms for which a kernel may delay an acknowledgement.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(100);

/// Watches the connection of one traffic class to one peer, and those that replace it.
#[derive(Default)]
pub struct PathWatch {
    retransmissions: u32,
}

impl PathWatch {
    /// Whether packets have been lost since the last call, or are slow, or no connection can be had though the port is not closed.
    pub fn has_had_trouble(&mut self, network: &Network, peer: &str, traffic_class: TrafficClass) -> bool {
        let Some(link) = network.link_to(peer, traffic_class).filter(|link| !link.is_closed()) else {
            return !network.was_refused(peer, traffic_class);
        };
        let earlier = std::mem::replace(&mut self.retransmissions, link.retransmissions());
        self.retransmissions > earlier || link.is_losing_packets() || link.round_trip() >= SLOW_ROUND_TRIP
    }
}
