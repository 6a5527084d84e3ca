//! The period from which the protocol's other intervals are reckoned.

use std::time::Duration;

/// How often the leader calls each copy.
pub const HEARTBEAT: Duration = Duration::from_millis(500);
