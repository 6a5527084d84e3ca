//! Tells from the segments' reports whether queries have lately been reading more than the page cache holds, and waiting for that.

use executor::JobReport;
use model::Rule;
use parking_lot::Mutex;

/// The cache is taken to be large enough once so many queries in a row have evicted nothing.
const QUERIES_REMEMBERED: u32 = 200;
/// About so many of the latest jobs that evicted say whether the disks keep up.
const JOBS_REMEMBERED: f64 = 256.0;

#[derive(Default)]
pub(crate) struct CacheWatch(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    queries_left: u32,
    /// The share of those jobs that did not wait for the disk.
    unhindered: f64,
}

impl CacheWatch {
    pub fn note(&self, report: &JobReport) {
        if report.fired.contains(Rule::ScanEviction) {
            let seen = &mut *self.0.lock();
            seen.queries_left = QUERIES_REMEMBERED;
            seen.unhindered += (f64::from(report.was_disk_bound == Some(false)) - seen.unhindered) / JOBS_REMEMBERED;
        }
    }

    pub fn is_cache_short(&self) -> bool {
        self.0.lock().queries_left > 0
    }

    /// Whether the cache is short, and most large scans wait for it. Otherwise convoys would only leave processors idle.
    /// It is asked once for each query.
    pub fn are_disks_the_limit(&self) -> bool {
        let seen = &mut *self.0.lock();
        let is_cache_short = seen.queries_left > 0;
        seen.queries_left = seen.queries_left.saturating_sub(1);
        is_cache_short && seen.unhindered < 0.5
    }
}

#[test]
fn a_short_cache_limits_nothing_while_the_disks_keep_up() {
    let watch = CacheWatch::default();
    let after = |jobs: usize, was_disk_bound: Option<bool>| {
        let fired = [Rule::ScanEviction].into_iter().collect();
        (0..jobs).for_each(|_| watch.note(&JobReport { fired, was_disk_bound, ..JobReport::default() }));
        watch.are_disks_the_limit()
    };
    assert_eq!([after(0, None), after(1, Some(false)), after(400, Some(false))], [false, true, false]);
    assert!(watch.is_cache_short());
    assert_eq!([after(400, Some(true)), after(400, None)], [true, true]);
}
