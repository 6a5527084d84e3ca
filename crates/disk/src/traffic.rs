//! Whether the disk is getting a disk's worth of work done, whoever has asked for it.
//!
//! A call that is slow on such a disk has only queued. It would queue on any other disk that took over the work, so it is no
//! sign of a failure. The kernel's counters for the device tell, and they cover the host's other processes too. Where
//! there are none, as on a network file system, the process goes by its own reads.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use nix::sys::stat::{major, minor};

use crate::request_cost::ReadRate;

/// One spinning disk does twice this, and idle processes with their trials do a fifth of it.
const BUSY_REQUESTS_PER_SECOND: f64 = 50.0;
/// A process gets only a share of the disk.
const BUSY_OWN_READS_PER_SECOND: f64 = 16.0;
/// A throttled disk works in bursts, and a flush that ends now began a while ago.
const REMEMBERED: Duration = Duration::from_secs(3);
pub(crate) const SECTOR_BYTES: u64 = 512;

static DEVICE_COUNTERS: OnceLock<PathBuf> = OnceLock::new();
static OWN_READS: AtomicU64 = AtomicU64::new(0);
static SCAN_READS: AtomicU64 = AtomicU64::new(0);

/// Says that the process's disk is the one that holds this folder.
pub fn use_device_of(folder: &Path) {
    if let Ok(device) = folder.metadata().map(|metadata| metadata.dev()) {
        DEVICE_COUNTERS.get_or_init(|| format!("/sys/dev/block/{}:{}/stat", major(device), minor(device)).into());
    }
}

/// Notes that the disk has answered a read that missed the cache.
pub(crate) fn note_read() {
    OWN_READS.fetch_add(1, Relaxed);
}

/// The same, for a scan.
pub(crate) fn note_scan_read() {
    note_read();
    SCAN_READS.fetch_add(1, Relaxed);
}

/// How many reads that missed the cache the disk has answered for this process's scans.
pub fn scan_reads() -> u64 {
    SCAN_READS.load(Relaxed)
}

/// The requests that have been completed so far.
#[derive(Clone, Copy)]
pub(crate) struct Completed {
    at: Instant,
    by_the_device: Option<Counters>,
    own_reads: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Counters {
    reads: u64,
    bytes_read: u64,
    writes: u64,
}

impl Completed {
    /// It touches no disk.
    pub fn now() -> Completed {
        let counters = DEVICE_COUNTERS.get().and_then(|path| std::fs::read_to_string(path).ok());
        let by_the_device = counters.as_deref().and_then(Counters::parse);
        Completed { at: Instant::now(), by_the_device, own_reads: OWN_READS.load(Relaxed) }
    }

    /// Returns a function from two readings of a counter to its rate.
    fn rate_since(&self, earlier: &Completed) -> impl Fn(u64, u64) -> f64 {
        |now, before| now.saturating_sub(before) as f64 / (self.at - earlier.at).as_secs_f64()
    }

    fn is_busy_since(&self, earlier: &Completed) -> bool {
        let rate = self.rate_since(earlier);
        match self.by_the_device.zip(earlier.by_the_device) {
            Some((now, before)) => {
                rate(now.reads + now.writes, before.reads + before.writes) >= BUSY_REQUESTS_PER_SECOND
            }
            None => rate(self.own_reads, earlier.own_reads) >= BUSY_OWN_READS_PER_SECOND,
        }
    }
}

impl Counters {
    fn parse(line: &str) -> Option<Counters> {
        let field = |position| line.split_whitespace().nth(position)?.parse::<u64>().ok();
        Some(Counters { reads: field(0)?, bytes_read: field(2)? * SECTOR_BYTES, writes: field(4)? })
    }
}

#[derive(Default)]
pub(crate) struct Traffic {
    last: Option<Completed>,
    busy_at: Option<Instant>,
}

impl Traffic {
    /// What the device has read since the last look, if it has counters.
    pub fn read_rate(&self, now: &Completed) -> Option<ReadRate> {
        let earlier = self.last.as_ref()?;
        let rate = now.rate_since(earlier);
        let (now, before) = now.by_the_device.zip(earlier.by_the_device)?;
        Some(ReadRate { bytes: rate(now.bytes_read, before.bytes_read), requests: rate(now.reads, before.reads) })
    }

    /// Returns whether the disk has lately been busy.
    pub fn look(&mut self, now: Completed) -> bool {
        if self.last.replace(now).is_some_and(|earlier| now.is_busy_since(&earlier)) {
            self.busy_at = Some(now.at);
        }
        self.busy_at.is_some_and(|at| now.at - at < REMEMBERED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each second, given the requests that were completed in it.
    fn verdicts(has_counters: bool, requests: [u64; 7]) -> [bool; 7] {
        let mut traffic = Traffic::default();
        let mut at = Instant::now();
        let mut total = 0;
        requests.map(|requests| {
            at += Duration::from_secs(1);
            total += requests;
            let by_the_device = has_counters.then_some(Counters { reads: total, ..Counters::default() });
            traffic.look(Completed { at, by_the_device, own_reads: total })
        })
    }

    #[test]
    fn a_disk_is_busy_while_it_completes_requests_and_not_once_it_hangs_or_crawls() {
        assert_eq!(verdicts(true, [0, 400, 0, 0, 0, 20, 20]), [false, true, true, true, false, false, false]);
        assert_eq!(verdicts(false, [0, 2, 2, 20, 2, 2, 2]), [false, false, false, true, true, true, false]);
    }

    #[test]
    fn the_kernels_line_gives_reads_and_writes() {
        assert_eq!(
            Counters::parse("  700  3  9000  50   42  1  800  20  0  60  70\n"),
            Some(Counters { reads: 700, bytes_read: 4_608_000, writes: 42 })
        );
        assert_eq!(Counters::parse(""), None);
    }
}
