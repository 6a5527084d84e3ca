//! `pg_sleep`, which must not hold a thread, though an expression cannot give one up.
//!
//! So a call only puts off the moment at which its query may go on, and the executor waits for that before it passes
//! on another batch. That wait can be cancelled like any other.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// As good as for ever, and still far from overflowing a clock.
const MAX_SLEEP: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// One query's, on one site.
#[derive(Debug, Default)]
pub struct Sleep {
    first_call: OnceLock<Instant>,
    /// When it ends, after the first call.
    end_micros: AtomicU64,
}

impl Sleep {
    pub(crate) fn lengthen(&self, seconds: f64) {
        let now = self.first_call.get_or_init(Instant::now).elapsed().as_micros() as u64;
        let later = |end: u64| end.max(now).saturating_add((seconds * 1e6) as u64).min(MAX_SLEEP.as_micros() as u64);
        _ = self.end_micros.try_update(Relaxed, Relaxed, |end| Some(later(end)));
    }

    /// From the first call until the end of the last, which may be yet to come.
    pub fn length(&self) -> Duration {
        Duration::from_micros(self.end_micros.load(Relaxed))
    }

    /// When the query may go on, unless that is now.
    pub fn end(&self) -> Option<Instant> {
        let end = *self.first_call.get()? + Duration::from_micros(self.end_micros.load(Relaxed));
        (end > Instant::now()).then_some(end)
    }
}
