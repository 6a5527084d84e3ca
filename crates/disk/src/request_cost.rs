//! Learns what one more request costs the disk, as the bytes that it could have read instead.
//!
//! The time of a request does not tell, since on a busy disk nearly all of it is spent behind other processes' requests. The
//! device's counters do. The most bytes and the most requests that it has lately served in a second are taken for its two limits.
//! While it is nearer to its limit of requests the cost rises, so that scans read through longer gaps, and while it is nearer to
//! its limit of bytes the cost falls.
//!
//! Invariant: it learns only while requests queue, since an idle disk shows no limit. No answer depends on it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use crate::REQUEST_BYTES;

/// Between a local flash drive's and a cloud volume's.
pub const USUAL_REQUEST_COST_BYTES: u32 = 64 << 10;
const MIN_BYTES: u32 = 8 << 10;
/// At two looks a second, a limit that is not reached again halves in about a minute of queueing.
const LIMIT_DECAY: f64 = 0.994;
/// One limit may never have been reached, so the cost can be this many times more or less than their ratio.
const MAX_FACTOR: f64 = 6.0;
/// The share of the way to its latest estimate that the cost goes at each look.
const GAIN: f64 = 0.25;
/// The disk counts as congested for so many looks after a request has queued.
const LOOKS_REMEMBERED: u32 = 6;

static COST_BYTES: AtomicU32 = AtomicU32::new(USUAL_REQUEST_COST_BYTES);
static CONGESTED_LOOKS: AtomicU32 = AtomicU32::new(0);

/// How many needless bytes are worth reading to save a request.
pub fn request_cost_bytes() -> u32 {
    COST_BYTES.load(Relaxed)
}

pub(crate) fn note_congestion() {
    CONGESTED_LOOKS.store(LOOKS_REMEMBERED, Relaxed);
}

/// Whether some read of this process has lately waited behind others.
pub fn is_disk_congested() -> bool {
    CONGESTED_LOOKS.load(Relaxed) > 0
}

/// What a device reads in a second.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadRate {
    pub bytes: f64,
    pub requests: f64,
}

pub(crate) struct RequestCost {
    limits: ReadRate,
    bytes: f64,
}

impl Default for RequestCost {
    fn default() -> Self {
        Self { limits: ReadRate::default(), bytes: USUAL_REQUEST_COST_BYTES.into() }
    }
}

impl RequestCost {
    /// `rate` is `None` where the device has no counters.
    pub fn look(&mut self, rate: Option<ReadRate>) {
        let looks = CONGESTED_LOOKS.update(Relaxed, Relaxed, |looks| looks.saturating_sub(1));
        if let Some(rate) = rate.filter(|_| looks == LOOKS_REMEMBERED) {
            self.learn(rate);
            COST_BYTES.store(self.bytes as u32, Relaxed);
        }
    }

    fn learn(&mut self, rate: ReadRate) {
        if rate.bytes <= 0.0 || rate.requests <= 0.0 {
            return;
        }
        let limits = &mut self.limits;
        limits.bytes = rate.bytes.max(limits.bytes * LIMIT_DECAY);
        limits.requests = rate.requests.max(limits.requests * LIMIT_DECAY);
        let scarcity_of_requests = (rate.requests / limits.requests) / (rate.bytes / limits.bytes);
        let estimate =
            limits.bytes / limits.requests * scarcity_of_requests.powi(4).clamp(1.0 / MAX_FACTOR, MAX_FACTOR);
        self.bytes *= (estimate.clamp(MIN_BYTES.into(), REQUEST_BYTES as f64) / self.bytes).powf(GAIN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cost in KB, after a disk with these limits has been kept busy with requests of 60 to 200 KB.
    fn learned(cost: &mut RequestCost, megabytes: f64, requests: f64) -> f64 {
        for size in [60e3, 200e3, 140e3, 110e3].into_iter().cycle().take(1000) {
            let requests = requests.min(megabytes * 1e6 / size);
            cost.learn(ReadRate { bytes: requests * size, requests });
            cost.learn(ReadRate::default());
        }
        cost.bytes / 1e3
    }

    #[test]
    fn a_request_is_dear_where_requests_are_short_and_cheap_where_bandwidth_is() {
        let cost = &mut RequestCost::default();
        assert!((250.0..=525.0).contains(&learned(cost, 500.0, 2000.0)));
        assert!((8.0..40.0).contains(&learned(cost, 150.0, 1e6)));
        assert!(learned(cost, 500.0, 400.0) > 250.0, "it follows a disk that changes");
    }
}
