//! Chooses the segment that heads a query's [grid](plan::Grid), and does whatever work needs a single site.
//!
//! Queries that run together should have different heads, to spread that work. But in a large cluster each head means
//! another tree of connections, and dialling those, one level after another, takes several times as long as a short query.
//! So a query that runs alone there keeps the last one's head.

use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use model::SegmentId;
use plan::Grid;

pub(crate) struct Heads {
    last: AtomicU16,
}

impl Heads {
    pub fn new() -> Heads {
        Heads { last: AtomicU16::new(rand::random()) }
    }

    /// Returns one of the first `candidates` segments. `may_repeat` is for a first attempt that has no other query beside it.
    pub fn choose(&self, candidates: u16, may_repeat: bool) -> SegmentId {
        if !Grid::is_large(candidates) {
            return SegmentId(rand::random_range(0..candidates));
        }
        if !may_repeat {
            self.last.store(rand::random_range(0..candidates), Relaxed);
        }
        SegmentId(self.last.load(Relaxed) % candidates)
    }
}
