//! Tells from the segments' reports whether queries have lately been reading more than the page cache holds.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use executor::JobReport;
use model::Rule;

/// The cache is taken to be large enough once so many queries in a row have evicted nothing.
const QUERIES_REMEMBERED: u32 = 200;

#[derive(Default)]
pub(crate) struct CacheWatch {
    queries_left: AtomicU32,
}

impl CacheWatch {
    pub fn note(&self, report: &JobReport) {
        if report.fired.contains(Rule::ScanEviction) {
            self.queries_left.store(QUERIES_REMEMBERED, Relaxed);
        }
    }

    /// The same as [`CacheWatch::is_cache_short`], for a query that has been counted.
    pub fn is_still_short(&self) -> bool {
        self.queries_left.load(Relaxed) > 0
    }

    /// It is asked once for each query.
    pub fn is_cache_short(&self) -> bool {
        self.queries_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }
}
