//! How many of a manifest's files are in each condition, without looking at every file for every heartbeat.
//!
//! A large copy is verified for an hour after each start, or fetched for as long, and each commit brings a heartbeat.
//!
//! Invariant: a count that is out of date is too high, so a copy is never taken for better than it is.

use std::time::Instant;

use crate::manifest::Manifest;
use crate::{Condition, Files};

/// Counting takes at most one part in so many of the time.
const REST_FACTOR: u32 = 50;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileCounts {
    pub missing: u64,
    pub unverified: u64,
    pub damaged: u64,
}

impl FileCounts {
    pub(crate) fn rules_out(&self, condition: Condition) -> bool {
        match condition {
            Condition::Missing => self.missing == 0,
            Condition::Unverified => self.unverified == 0,
            Condition::Damaged => self.damaged == 0,
            Condition::Sound => false,
        }
    }
}

/// A cached count. The store must discard it when the manifest gains a file that is not sound.
pub(crate) struct LastFileCounts {
    pub file_counts: FileCounts,
    /// [`Files::doubts`] before it was taken.
    doubts: u64,
    due: Instant,
}

impl LastFileCounts {
    pub fn take(manifest: &Manifest, files: &Files) -> LastFileCounts {
        let doubts = files.doubts();
        let began = Instant::now();
        let mut file_counts = FileCounts::default();
        for file in manifest.files() {
            match files.condition(file) {
                Condition::Missing => file_counts.missing += 1,
                Condition::Unverified => file_counts.unverified += 1,
                Condition::Damaged => file_counts.damaged += 1,
                Condition::Sound => {}
            }
        }
        LastFileCounts { file_counts, doubts, due: began + began.elapsed() * REST_FACTOR }
    }

    pub fn will_do(&self, files: &Files) -> bool {
        self.doubts == files.doubts() && (self.file_counts == FileCounts::default() || Instant::now() < self.due)
    }
}
