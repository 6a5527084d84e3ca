//! Holds writers back while what they have left behind is being reclaimed.
//!
//! Each small commit leaves files and deletes that take memory until compaction has merged them and the horizon has passed
//! that. This takes seconds, and longer if an old snapshot must first be released. Fast writers would fill the memory
//! meanwhile, so they wait once this *backlog* has used its allowance, or half of the room that there is for it.
//! They wait in their sessions, after a commit. A statement that waited here would keep the horizon from moving.
//!
//! Invariant: nobody waits for longer than [`MAX_WAIT`]. A backlog that outlasts that is left to [`Footprint`]'s limit.

use std::time::{Duration, Instant};

use crate::footprint::Footprint;
use crate::manifest::Manifest;

const MAX_WAIT: Duration = Duration::from_secs(20);
/// About what a segment needs for its code, its stacks and a few small statements.
const PROCESS_BYTES: usize = 58 << 20;
const MIN_ALLOWANCE_BYTES: usize = 2 << 20;

pub(crate) struct Pressure {
    max_bytes: usize,
    /// The footprint above which writers wait, as of the last count.
    wait_above: usize,
    exceeded_since: Option<Instant>,
    /// Whether what only old snapshots see takes memory that writes may soon need.
    pub is_crowded: bool,
}

impl Pressure {
    pub fn within(memory_cap_bytes: usize) -> Pressure {
        let max_bytes = memory_cap_bytes.saturating_sub(PROCESS_BYTES) / 3;
        Pressure { max_bytes, wait_above: usize::MAX, exceeded_since: None, is_crowded: false }
    }

    /// `footprint` has just been counted, and may grow by `spare_bytes` before any statement is refused.
    pub fn review(&mut self, manifest: &Manifest, footprint: Footprint, spare_bytes: usize) {
        let obsolete = Footprint::obsolete_in(manifest);
        let backlog = obsolete.bytes() + Footprint::mergeable_in(manifest).bytes();
        let allowance = self.max_bytes.min(backlog.midpoint(spare_bytes)).max(MIN_ALLOWANCE_BYTES);
        self.wait_above = footprint.bytes() - backlog + allowance;
        self.exceeded_since = (backlog > allowance).then(|| self.exceeded_since.unwrap_or_else(Instant::now));
        self.is_crowded = obsolete.is_in_the_way(spare_bytes) || obsolete.bytes() > allowance / 3;
    }

    pub fn holds_back(&self, footprint: Footprint) -> bool {
        footprint.bytes() > self.wait_above && self.exceeded_since.is_none_or(|since| since.elapsed() < MAX_WAIT)
    }
}
