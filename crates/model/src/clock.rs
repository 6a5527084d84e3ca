//! The time that SQL is told. Users name moments of the past by it, so it must be the one by which commits are dated.

use std::sync::OnceLock;
use std::time::SystemTime;

static SOURCE: OnceLock<Box<dyn Fn() -> SystemTime + Send + Sync>> = OnceLock::new();

/// The host's own time, until the process is given a better one.
pub fn now() -> SystemTime {
    SOURCE.get().map_or_else(SystemTime::now, |source| source())
}

/// The same, in microseconds since 1970.
pub fn now_micros() -> i64 {
    now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

/// Only the first call in a process counts.
pub fn set_source(source: impl Fn() -> SystemTime + Send + Sync + 'static) {
    let _ = SOURCE.set(Box::new(source));
}
