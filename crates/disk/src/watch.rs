//! Whether the work that this process asks of its disk gets done.
//!
//! Every read, write and flush is made through [`watched`], which gives it an age, and [`keep_watching`] looks at the ages.
//! A call ages only while its thread is found blocked in the kernel, and by looks and not by the clock. So neither a process
//! that is starved nor one that was paused takes its disk for stuck.
//!
//! Slow calls add up to trouble only while the disk is not [busy](crate::traffic). One call that is stuck always does.
//!
//! A process has one disk, so there is one watch. It only reports: trouble that every host shares is no reason to move anything.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use nix::errno::Errno;
use parking_lot::Mutex;

use crate::request_cost::RequestCost;
use crate::traffic::{Completed, Traffic};
use crate::waits;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Calls beyond this many at once go unwatched. If the disk is stuck, older ones show it.
const SLOTS: usize = 256;
/// A call that takes longer has waited for the disk.
const MAX_CACHED_CALL_TIME: Duration = Duration::from_millis(1);
const SLOW_CALL: Duration = Duration::from_secs(1);
/// Slow calls count as one run until there has been none for this long.
const SLOW_RUN_GAP: Duration = Duration::from_secs(5);
/// Likewise failures.
const FAILING_RUN_GAP: Duration = Duration::from_secs(10);
/// A stall that all hosts share ends for each at another moment, and the first must not pass for a disk that works beside the
/// last. So for a while after a long stall there is some trouble still: too much to count as working, too little as failing.
const LONG_STALL: Duration = Duration::from_secs(5);
const AFTERMATH: Duration = Duration::from_secs(10);
const TROUBLE_IN_THE_AFTERMATH: Duration = Duration::from_secs(3);

/// Each is zero, or an encoded [`Call`] that is under way. Nothing here allocates, so the memory guard never refuses it.
static UNDER_WAY: [AtomicU64; SLOTS] = [const { AtomicU64::new(0) }; SLOTS];
static SERIALS: AtomicU64 = AtomicU64::new(0);
static FINDINGS: Mutex<Findings> = Mutex::new(Findings::NONE);

thread_local! {
    pub(crate) static THREAD_ID: u32 = nix::unistd::gettid().as_raw() as u32;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskWork {
    Read,
    Write,
    /// A busy disk's flushes are slow, so these count only when one of them is stuck.
    Flush,
}

impl DiskWork {
    fn is_failure_of_the_disk(self, error: &io::Error) -> bool {
        match self {
            // A file that is short or missing is only damaged, and is repaired from the other copy.
            DiskWork::Read => error.raw_os_error() == Some(Errno::EIO as i32),
            // A lack of space may be the statement's own fault, which its rollback cures. A trial tells which it was.
            DiskWork::Write | DiskWork::Flush => {
                !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::NotFound) && !lacks_descriptors(error)
            }
        }
    }
}

/// Clients and their statements use those up, and would do the same on any other host.
pub fn lacks_descriptors(error: &io::Error) -> bool {
    error.raw_os_error() == Some(Errno::EMFILE as i32)
}

/// A thread id, a serial number, and whether it is a flush.
#[derive(Clone, Copy, PartialEq, Eq, Default)]
struct Call(u64);

impl Call {
    fn new(thread: u32, serial: u64, work: DiskWork) -> Call {
        Call(u64::from(thread) << 32 | u64::from((serial as u32) << 1) | u64::from(work == DiskWork::Flush))
    }

    fn thread(self) -> u32 {
        (self.0 >> 32) as u32
    }

    fn is_flush(self) -> bool {
        self.0 & 1 == 1
    }
}

struct Slot(&'static AtomicU64);

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.store(0, Relaxed);
    }
}

/// Makes a system call on the disk. `call` should wait for nothing else.
pub fn watched<T>(work: DiskWork, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let thread = THREAD_ID.with(|id| *id);
    let this = Call::new(thread, SERIALS.fetch_add(1, Relaxed), work);
    let mut slots = (0..SLOTS).map(|step| &UNDER_WAY[(thread as usize + step) % SLOTS]);
    let _slot = slots.find(|slot| slot.compare_exchange(0, this.0, Relaxed, Relaxed).is_ok()).map(Slot);
    let outcome = waits::timed(MAX_CACHED_CALL_TIME, call);
    if outcome.as_ref().is_err_and(|error| work.is_failure_of_the_disk(error)) {
        note_failure();
    }
    outcome
}

pub fn note_failure() {
    FINDINGS.lock().note_failure(Instant::now());
}

/// For how long the disk has been stuck, has been slow to read or write, or has kept failing. Zero if it is well.
pub fn disk_trouble() -> Duration {
    FINDINGS.lock().trouble(Instant::now())
}

/// The age of the oldest call that is under way.
pub fn disk_stuck_for() -> Duration {
    FINDINGS.lock().oldest
}

/// Whether the disk has lately been completing many requests, for any process.
pub fn is_disk_busy() -> bool {
    FINDINGS.lock().is_busy
}

/// Whether there has lately been a slow call or a failure, so that trials should be frequent.
pub fn is_disk_in_doubt() -> bool {
    let findings = FINDINGS.lock();
    findings.slow_run.is_some() || findings.failing_for(Instant::now()).is_some()
}

/// Never returns. It touches no disk, so the caller can run it beside its heartbeats.
pub async fn keep_watching<F: Future>(sleep: impl Fn(Duration) -> F) -> std::convert::Infallible {
    let mut ages = Ages::default();
    let mut traffic = Traffic::default();
    let mut request_cost = RequestCost::default();
    loop {
        sleep(LOOK_EVERY).await;
        let calls = UNDER_WAY.iter().map(|slot| Call(slot.load(Relaxed))).filter(|call| *call != Call::default());
        ages.look(calls, is_blocked);
        let completed = Completed::now();
        request_cost.look(traffic.read_rate(&completed));
        let is_busy = traffic.look(completed);
        let mut findings = FINDINGS.lock();
        findings.is_busy = is_busy;
        findings.note_ages(&ages);
    }
}

/// A thread that is running, or waiting for a processor, is not held up by the disk.
fn is_blocked(thread: u32) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/self/task/{thread}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_none_or(|(_, fields)| !fields.starts_with('R'))
}

/// The calls that were under way at the last look, and whether each was found blocked.
#[derive(Default)]
struct Ages(Vec<(Call, Duration, bool)>);

impl Ages {
    fn look(&mut self, calls: impl Iterator<Item = Call>, is_blocked: impl Fn(u32) -> bool) {
        let look_at = |call: Call| match self.0.iter().find(|(known, ..)| *known == call) {
            Some((_, age, _)) if is_blocked(call.thread()) => (call, *age + LOOK_EVERY, true),
            Some((_, age, _)) => (call, *age, false),
            None => (call, Duration::ZERO, false),
        };
        self.0 = calls.map(look_at).collect();
    }
}

struct Findings {
    is_busy: bool,
    oldest: Duration,
    /// How long some read or write has been slow, in all, and how long ago that last was.
    slow_run: Option<(Duration, Duration)>,
    /// What is left of the time after a long stall.
    aftermath: Duration,
    /// The first and the last failure of a run.
    failures: Option<(Instant, Instant)>,
}

impl Findings {
    const NONE: Findings =
        Findings { is_busy: false, oldest: Duration::ZERO, slow_run: None, aftermath: Duration::ZERO, failures: None };

    fn note_ages(&mut self, ages: &Ages) {
        self.oldest = ages.0.iter().map(|(_, age, _)| *age).max().unwrap_or_default();
        self.aftermath = if self.oldest >= LONG_STALL { AFTERMATH } else { self.aftermath.saturating_sub(LOOK_EVERY) };
        let mut blocked = ages.0.iter().filter(|(.., is_blocked)| *is_blocked);
        self.slow_run = if !self.is_busy && blocked.any(|(call, age, _)| !call.is_flush() && *age >= SLOW_CALL) {
            Some((self.slow_run.unwrap_or_default().0 + LOOK_EVERY, Duration::ZERO))
        } else {
            self.slow_run.map(|(sum, ago)| (sum, ago + LOOK_EVERY)).filter(|(_, ago)| *ago < SLOW_RUN_GAP)
        };
    }

    fn note_failure(&mut self, now: Instant) {
        self.failures = Some((self.failures.filter(|_| self.failing_for(now).is_some()).map_or(now, |it| it.0), now));
    }

    /// It ends at the last failure, so a single one never grows into trouble.
    fn failing_for(&self, now: Instant) -> Option<Duration> {
        self.failures.filter(|(_, last)| now < *last + FAILING_RUN_GAP).map(|(first, last)| last - first)
    }

    fn trouble(&self, now: Instant) -> Duration {
        let lingering = if self.aftermath.is_zero() { Duration::ZERO } else { TROUBLE_IN_THE_AFTERMATH };
        let failing = self.failing_for(now).unwrap_or_default();
        self.oldest.max(self.slow_run.unwrap_or_default().0).max(failing).max(lingering)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The trouble, in seconds, after a minute of calls that each last for so many looks.
    fn trouble_after(work: DiskWork, looks_a_call: u64, is_blocked: bool) -> u64 {
        trouble_from(Findings::NONE, work, looks_a_call, is_blocked)
    }

    fn trouble_from(mut findings: Findings, work: DiskWork, looks_a_call: u64, is_blocked: bool) -> u64 {
        let mut ages = Ages::default();
        for look in 0..=120 {
            ages.look([Call::new(7, look / looks_a_call, work)].into_iter(), |_| is_blocked);
            findings.note_ages(&ages);
        }
        findings.trouble(Instant::now()).as_secs()
    }

    #[test]
    fn a_call_ages_only_while_its_thread_is_blocked() {
        assert_eq!(trouble_after(DiskWork::Read, 1000, true), 60);
        assert_eq!(trouble_after(DiskWork::Flush, 1000, true), 60);
        assert_eq!(trouble_after(DiskWork::Read, 1000, false), 0);
    }

    #[test]
    fn a_slow_call_adds_no_trouble_while_its_thread_waits_for_a_processor() {
        let mut ages = Ages::default();
        let mut findings = Findings::NONE;
        for look in 0..=120 {
            ages.look([Call::new(7, 0, DiskWork::Read)].into_iter(), |_| look <= 2);
            findings.note_ages(&ages);
        }
        assert_eq!(findings.trouble(Instant::now()), SLOW_CALL);
    }

    #[test]
    fn slow_reads_add_up_and_neither_quick_reads_nor_slow_flushes_do() {
        assert_eq!(trouble_after(DiskWork::Read, 6, true), 40);
        assert_eq!(trouble_after(DiskWork::Read, 2, true), 0);
        assert_eq!(trouble_after(DiskWork::Flush, 6, true), 0);
    }

    #[test]
    fn on_a_busy_disk_slow_reads_do_not_add_up_but_a_stuck_one_counts_as_ever() {
        let trouble = |looks| trouble_from(Findings { is_busy: true, ..Findings::NONE }, DiskWork::Read, looks, true);
        assert_eq!([6, 1000].map(trouble), [0, 60]);
    }

    #[test]
    fn some_trouble_lingers_after_a_long_stall() {
        let mut findings = Findings::NONE;
        findings.note_ages(&Ages(vec![(Call::new(7, 0, DiskWork::Flush), Duration::from_secs(40), true)]));
        let after_looks = |looks| {
            (0..looks).for_each(|_| findings.note_ages(&Ages::default()));
            findings.trouble(Instant::now()).as_secs()
        };
        assert_eq!([0, 1, 18, 1].map(after_looks), [40, 3, 3, 0]);
    }

    #[test]
    fn failures_are_trouble_only_while_they_keep_coming() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut findings = Findings::NONE;
        findings.note_failure(at(0));
        assert_eq!(findings.trouble(at(9)), Duration::ZERO);
        [20, 26, 32].into_iter().for_each(|second| findings.note_failure(at(second)));
        assert_eq!([33, 42].map(|second| findings.trouble(at(second)).as_secs()), [12, 0]);
    }

    #[test]
    fn a_lack_of_descriptors_is_no_failure_of_the_disk() {
        let failures = [Errno::EROFS, Errno::EMFILE].map(|errno| DiskWork::Write.is_failure_of_the_disk(&errno.into()));
        assert_eq!(failures, [true, false]);
    }

    #[test]
    fn a_running_thread_is_not_blocked() {
        assert!(!is_blocked(THREAD_ID.with(|id| *id)));
    }
}
