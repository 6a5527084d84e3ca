//! The time that SQL is told. Users name moments of the past by it, so it must be the one by which commits are dated.

use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

/// A clock that is no further from the others is taken to be right.
pub const TOLERANCE: Duration = Duration::from_secs(1);
/// A late message looks like a clock that is ahead. A process that was held up for longer has lost its role.
const MAX_DELAY: Duration = Duration::from_secs(60);

static SOURCE: OnceLock<Box<dyn Fn() -> SystemTime + Send + Sync>> = OnceLock::new();

/// The host's own time, until the process is given a better one.
pub fn now() -> SystemTime {
    SOURCE.get().map_or_else(SystemTime::now, |source| source())
}

/// The same, in microseconds since 1970.
pub fn now_micros() -> i64 {
    now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

/// The microseconds to add to this process's time, if it is not close to a better one that a message has brought.
pub fn correction_to(better_micros: i64) -> i64 {
    let difference = better_micros.saturating_sub(now_micros());
    let tolerance = if difference < 0 { MAX_DELAY } else { TOLERANCE };
    if Duration::from_micros(difference.unsigned_abs()) > tolerance { difference } else { 0 }
}

/// Only the first call in a process counts.
pub fn set_source(source: impl Fn() -> SystemTime + Send + Sync + 'static) {
    let _ = SOURCE.set(Box::new(source));
}
