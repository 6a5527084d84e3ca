//! Spreads a pass of the scrub over its period, and keeps it out of the way of queries.
//!
//! A pass reads at twice the rate that would end it on time. While queries use the disk it pauses, but only until it is
//! no longer ahead of that schedule. A small copy's period is shorter, since reading it again costs next to nothing.
//!
//! Invariant: however busy the disk is, a pass ends within its period, provided that `scrub_rate` allows that.

use std::time::{Duration, Instant};

const MIN_PERIOD: Duration = Duration::from_secs(30);
/// In bytes a second. A period is shortened until its pass reads so much on average.
const MIN_MEAN_RATE: f64 = (512 << 10) as f64;
/// The first bytes of a pass are read at the full rate, whoever else uses the disk.
const HEAD_BYTES: u64 = 16 << 20;
/// The disk counts as wanted for so long after a query has read it.
const QUIET_AFTER: Duration = Duration::from_secs(1);
/// A shorter wait is put off until more have added up.
const MIN_SLEEP: Duration = Duration::from_millis(20);

pub struct ScrubPace {
    began: Instant,
    period: Duration,
    /// The rates, in bytes a second, that end the pass just on time, and that it never exceeds.
    needed_rate: f64,
    max_rate: f64,
    bytes_read: u64,
    /// When the next read may begin, if the disk is free.
    due: Instant,
    scan_reads: u64,
    wanted_until: Instant,
}

impl ScrubPace {
    pub fn new(stored_bytes: u64, max_period: Duration, max_rate: u64, now: Instant) -> ScrubPace {
        let period = Duration::from_secs_f64(stored_bytes as f64 / MIN_MEAN_RATE).min(max_period).max(MIN_PERIOD);
        ScrubPace {
            began: now,
            period,
            needed_rate: MIN_MEAN_RATE.max(stored_bytes as f64 / period.as_secs_f64()),
            max_rate: max_rate as f64,
            bytes_read: 0,
            due: now,
            scan_reads: disk::scan_reads(),
            wanted_until: now,
        }
    }

    /// Has the rest of the pass read at the full rate, and the next begin soon.
    pub fn hurry(&mut self) {
        self.period = MIN_PERIOD;
        self.needed_rate = f64::INFINITY;
    }

    pub fn next_pass(&self) -> Instant {
        self.began + self.period
    }

    /// Is told of each read, and sleeps until the next may begin.
    pub fn pause_after(&mut self, bytes: u64) {
        self.note_read(bytes, Instant::now());
        while let Some(pause) = self.pause(disk::scan_reads(), Instant::now()) {
            std::thread::sleep(pause);
        }
    }

    fn note_read(&mut self, bytes: u64, now: Instant) {
        self.bytes_read += bytes;
        let rate =
            if self.bytes_read <= HEAD_BYTES { self.max_rate } else { self.max_rate.min(2.0 * self.needed_rate) };
        // Time that was lost to a slow disk is not made up in a burst.
        self.due = now.max(self.due + Duration::from_secs_f64(bytes as f64 / rate));
    }

    /// How long to wait before asking again, unless the next read may begin. `scan_reads` is [`disk::scan_reads`].
    fn pause(&mut self, scan_reads: u64, now: Instant) -> Option<Duration> {
        if std::mem::replace(&mut self.scan_reads, scan_reads) != scan_reads {
            self.wanted_until = now + QUIET_AFTER;
        }
        let on_schedule = Duration::from_secs_f64(self.bytes_read.saturating_sub(HEAD_BYTES) as f64 / self.needed_rate);
        let resume = self.due.max(self.wanted_until.min(self.began + on_schedule));
        Some(resume.saturating_duration_since(now)).filter(|pause| *pause >= MIN_SLEEP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WEEK: Duration = Duration::from_hours(7 * 24);
    const RATE: u64 = 5 << 20;

    /// When each hundredth of a pass has been read, as a share of the period. `is_busy` takes such a share too.
    fn progress(stored_bytes: u64, max_period: Duration, is_busy: impl Fn(f64) -> bool) -> (Duration, Vec<f64>) {
        let start = Instant::now();
        let mut pace = ScrubPace::new(stored_bytes, max_period, RATE, start);
        let period = pace.period;
        let share = |now: Instant| (now - start).div_duration_f64(period);
        let mut now = start;
        let mut scan_reads = pace.scan_reads;
        let mut step = |_| {
            pace.note_read(stored_bytes / 100, now);
            loop {
                scan_reads += u64::from(is_busy(share(now)));
                let Some(pause) = pace.pause(scan_reads, now) else { return share(now) };
                now += pause;
            }
        };
        (period, (0..100).map(&mut step).collect())
    }

    #[test]
    fn a_terabyte_takes_half_a_week_on_an_idle_disk_and_a_week_on_one_that_is_always_busy() {
        let (period, idle) = progress(1 << 40, WEEK, |_| false);
        assert_eq!(period, WEEK);
        assert!((0.49..0.51).contains(&idle[99]), "{}", idle[99]);
        let (_, busy) = progress(1 << 40, WEEK, |_| true);
        assert!((0.99..=1.0).contains(&busy[99]), "{}", busy[99]);
    }

    #[test]
    fn a_pass_that_is_ahead_reads_nothing_while_queries_use_the_disk() {
        let (_, moments) = progress(1 << 40, WEEK, |share| (0.25..0.45).contains(&share));
        assert!(!moments.iter().any(|share| (0.26..0.45).contains(share)), "{moments:?}");
        assert!(moments[99] < 0.72);
    }

    #[test]
    fn with_no_period_a_pass_keeps_to_the_full_rate_whatever_queries_do() {
        let (period, moments) = progress(300 << 20, Duration::ZERO, |_| true);
        assert_eq!(period.mul_f64(moments[99]).as_secs_f64().round(), 60.0);
    }

    #[test]
    fn a_hurried_pass_ignores_queries_and_is_soon_followed_by_the_next() {
        let start = Instant::now();
        let mut pace = ScrubPace::new(1 << 40, WEEK, RATE, start);
        pace.hurry();
        pace.note_read(100 * RATE, start);
        assert_eq!(pace.pause(pace.scan_reads + 1, start), Some(Duration::from_secs(100)));
        assert_eq!(pace.pause(pace.scan_reads + 1, start + Duration::from_secs(100)), None);
        assert_eq!(pace.next_pass(), start + MIN_PERIOD);
    }

    #[test]
    fn a_small_copy_is_read_twice_a_minute_whatever_queries_do() {
        let (period, moments) = progress(10 << 20, WEEK, |_| true);
        assert!(period == MIN_PERIOD && moments[99] < 0.1);
    }
}
