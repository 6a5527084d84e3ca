//! Keeps work that cannot wait, such as binding or one expression, from holding a thread that everyone needs.
//!
//! A task gives up its thread only where it awaits, and is cancelled only there. Such work instead passes *preemption
//! points*. At one of them, every few milliseconds:
//!
//! 1. It asks whoever is [`watching`] whether it is still wanted. If not, it is unwound as by a [`crate::refusal`].
//! 2. If it has run past its pool's timeout, its thread *leaves the pool*, which starts another in its place.
//! 3. Threads that have left take [`crate::turns`], so that only a few compute at once, however many there are.
//!
//! Invariant: a thread that waits for a turn holds no freed pages, and the process has room for its stack and its blocks.

use std::cell::{Cell, RefCell};
use std::ptr::null;
use std::sync::{Arc, Weak};
use std::time::Duration;

use model::{Result, SqlError};
use nix::libc;

use crate::turns::Turn;
use crate::{Account, Reservation, charge_to_process, guard, heap, owners, refusal, stack, weighing};

/// Some kernels' coarse clock is as fine as the other.
const LOOK_EVERY: Duration = Duration::from_millis(2);
const CHECKPOINTS_PER_POINT: u32 = 64;
/// A client that has had fewer turns than this may well be running an ordinary statement.
const BRIEF_TURNS: u32 = 4;
const ORDINARY_STACK_BYTES: usize = 2 << 20;

/// Threads that many tasks share.
pub trait ThreadPool {
    /// The processor time for which one task may keep a thread.
    fn timeout(&self) -> Duration;
    /// Has another thread do the calling thread's share, unless one already does, and then calls `wait`.
    fn leave(&self, wait: &mut dyn FnMut());
    /// Likewise for a `wait` that only blocks, and may be brief.
    fn block(&self, wait: &mut dyn FnMut()) {
        wait();
    }
}

/// One poll of a task.
struct Stretch<'a> {
    pool: &'a dyn ThreadPool,
    account: &'a Account,
    stack: stack::Mark,
    /// The thread's processor time at the first look. Few stretches last until then, and that clock is slow to read.
    first_look: Cell<Option<Duration>>,
    /// Set once the thread has left its pool.
    turn: RefCell<Option<Turn>>,
}

struct Watcher<'a> {
    check: &'a dyn Fn() -> Result<()>,
    outer: *const Watcher<'static>,
}

thread_local! {
    static STRETCH: Cell<*const Stretch<'static>> = const { Cell::new(null()) };
    static WATCHER: Cell<*const Watcher<'static>> = const { Cell::new(null()) };
    static NEXT_LOOK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static CHECKPOINTS_LEFT: Cell<u32> = const { Cell::new(0) };
}

/// Held by whoever waits for some work that another task does.
#[derive(Default)]
pub struct Interest(Arc<()>);

/// The work's view of that. The default is never abandoned.
#[derive(Clone, Default)]
pub struct Wanted(Option<Weak<()>>);

impl Interest {
    pub fn wanted(&self) -> Wanted {
        Wanted(Some(Arc::downgrade(&self.0)))
    }
}

impl Wanted {
    /// The error is of the kind that never hides the real reason for a query's end.
    pub fn check(&self) -> Result<()> {
        let is_abandoned = self.0.as_ref().is_some_and(|interest| interest.strong_count() == 0);
        if is_abandoned { Err(SqlError::interrupted("the query was abandoned")) } else { Ok(()) }
    }
}

impl Account {
    /// Polls a task on a thread of `pool`. This account pays for the thread while that waits for a turn.
    pub fn preemptible<T>(&self, pool: &dyn ThreadPool, poll: impl FnOnce() -> T) -> T {
        struct Restore(*const Stretch<'static>);
        impl Drop for Restore {
            fn drop(&mut self) {
                STRETCH.set(self.0);
            }
        }
        let (first_look, turn) = Default::default();
        let stretch = Stretch { pool, account: self, stack: stack::Mark::here(), first_look, turn };
        let _restore = Restore(STRETCH.replace((&raw const stretch).cast()));
        NEXT_LOOK.set(clock(libc::CLOCK_MONOTONIC_COARSE) + LOOK_EVERY);
        poll()
    }
}

/// Does work that is to stop at a preemption point once `check` fails, or that of any caller does.
pub fn watching<T>(check: &dyn Fn() -> Result<()>, work: impl FnOnce() -> T) -> T {
    struct Restore(*const Watcher<'static>);
    impl Drop for Restore {
        fn drop(&mut self) {
            WATCHER.set(self.0);
        }
    }
    let watcher = Watcher { check, outer: WATCHER.get() };
    let _restore = Restore(WATCHER.replace((&raw const watcher).cast()));
    work()
}

/// Whether a caller is [`watching`].
pub fn is_watched() -> bool {
    !WATCHER.get().is_null()
}

/// Call it between steps that may each take long. It acts only in [`crate::refusable`] work that has a payer, since
/// only that may be unwound, and is sure to hold no lock of the process's.
#[inline]
pub fn preemption_point() {
    if is_time_to_look() {
        look_or_unwind();
    }
}

/// For steps that are too short to read a clock at each.
#[inline]
pub(crate) fn count_checkpoint() {
    match CHECKPOINTS_LEFT.get().checked_sub(1) {
        Some(left) => CHECKPOINTS_LEFT.set(left),
        None => {
            CHECKPOINTS_LEFT.set(CHECKPOINTS_PER_POINT);
            preemption_point();
        }
    }
}

/// A [`preemption_point`] for any work, which fails where that would unwind. The caller holds no lock of the process's.
#[inline]
pub fn pause() -> Result<()> {
    if is_time_to_look() { look() } else { Ok(()) }
}

/// Call it now and then during a wait that has become long. The thread leaves its pool, and needs no turn.
pub fn keep_waiting() -> Result<()> {
    check_is_wanted()?;
    with_stretch(|stretch| {
        stretch.turn.borrow_mut().get_or_insert_with(Turn::new).release();
        stretch.pool.leave(&mut shed_freed_pages);
        Ok(())
    })
}

/// Makes a call that blocks, without keeping a thread from the pool's other tasks.
pub fn blocking<T>(call: impl FnOnce() -> T) -> T {
    let mut call = Some(call);
    let mut outcome = None;
    let _ = with_stretch(|stretch| {
        stretch.pool.block(&mut || outcome = call.take().map(|call| call()));
        Ok(())
    });
    call.map(|call| call()).or(outcome).expect("the call has been made once")
}

#[inline]
fn is_time_to_look() -> bool {
    clock(libc::CLOCK_MONOTONIC_COARSE) >= NEXT_LOOK.get()
}

#[cold]
fn look_or_unwind() {
    if let Some(payer) = refusal::candidate()
        && let Err(reason) = look()
    {
        payer.stop(reason);
        refusal::unwind_if_cancelled();
    }
}

#[cold]
fn look() -> Result<()> {
    check_is_wanted()?;
    let payers_bytes = owners::payer().map_or(0, |payer| payer.bytes());
    with_stretch(|stretch| stretch.take_turn_if_due(payers_bytes))?;
    NEXT_LOOK.set(clock(libc::CLOCK_MONOTONIC_COARSE) + LOOK_EVERY);
    Ok(())
}

/// Fails if the work that this thread is doing has been cancelled.
pub fn check_is_wanted() -> Result<()> {
    let mut next = WATCHER.get();
    // SAFETY: `watching` takes each watcher out of the list before it returns or unwinds.
    while let Some(watcher) = unsafe { next.as_ref() } {
        charge_to_process(watcher.check)?;
        next = watcher.outer;
    }
    Ok(())
}

fn with_stretch(work: impl FnOnce(&Stretch) -> Result<()>) -> Result<()> {
    // SAFETY: `preemptible` takes the pointer back before it returns or unwinds.
    unsafe { STRETCH.get().as_ref() }.map_or(Ok(()), |stretch| charge_to_process(|| work(stretch)))
}

impl Stretch<'_> {
    fn take_turn_if_due(&self, payers_bytes: usize) -> Result<()> {
        let mut turn = self.turn.borrow_mut();
        if !turn.as_ref().map_or_else(|| self.has_timed_out(), Turn::is_over) {
            return Ok(());
        }
        let turn = turn.get_or_insert_with(Turn::new);
        let is_brief = turn.count < BRIEF_TURNS;
        let mut outcome = Ok(());
        self.pool
            .leave(&mut || outcome = turn.wait(|| self.reserve_for_waiting(payers_bytes, is_brief), check_is_wanted));
        outcome
    }

    fn has_timed_out(&self) -> bool {
        let now = processor_time();
        let first = self.first_look.get().unwrap_or(now);
        self.first_look.set(Some(first));
        now - first >= self.pool.timeout()
    }

    fn reserve_for_waiting(&self, payers_bytes: usize, is_brief: bool) -> Result<Reservation> {
        shed_freed_pages();
        let stack = self.stack.bytes_in_use();
        // The ledger sees a query's blocks by itself, but not a session's.
        let is_client = self.account.allocations().is_none();
        let bytes = stack + if is_client { payers_bytes.saturating_sub(weighing::reserved_bytes()) } else { 0 };
        // An admitted query is sure of a little, and so is a client's ordinary statement. The rest must leave room for those.
        let is_ordinary = stack <= ORDINARY_STACK_BYTES && (is_brief || !is_client);
        let mut reservation = self.account.reservation();
        let is_granted = if is_ordinary {
            // The guard looks only when the heap grows, and so may not have seen the stacks.
            // A pool that is all promised or lent is no reason to fail a query for its thread.
            guard::has_room_for(0) && (reservation.require(bytes).is_ok() || !is_client)
        } else {
            reservation.check_headroom(0).is_ok() && reservation.try_hoard(bytes)
        };
        if is_granted { Ok(reservation) } else { Err(reservation.refusal(bytes)) }
    }
}

impl Drop for Stretch<'_> {
    /// The thread may now idle for a while before it ends.
    fn drop(&mut self) {
        if self.turn.take().is_some() {
            shed_freed_pages();
        }
    }
}

fn shed_freed_pages() {
    stack::trim_stack();
    heap::flush_thread_cache();
}

/// The processor time that the calling thread has had. It takes a system call.
pub fn processor_time() -> Duration {
    clock(libc::CLOCK_THREAD_CPUTIME_ID)
}

#[inline]
fn clock(id: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the kernel writes one `timespec`.
    unsafe { libc::clock_gettime(id, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use model::SqlState;

    use super::*;
    use crate::{Broker, checkpoint, sharing_state};

    /// Its task is cancelled as soon as its thread has left.
    #[derive(Default)]
    struct Pool {
        has_left: Cell<bool>,
    }

    impl ThreadPool for Pool {
        fn timeout(&self) -> Duration {
            Duration::from_millis(1)
        }

        fn leave(&self, wait: &mut dyn FnMut()) {
            self.has_left.set(true);
            wait();
        }
    }

    impl Pool {
        fn run(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
            let account = Broker::unguarded(64 << 20, std::env::temp_dir()).client_account();
            let cancelled = || SqlError::new(SqlState::QUERY_CANCELED, "cancelled");
            let check = || if self.has_left.get() { Err(cancelled()) } else { Ok(()) };
            account.preemptible(self, || watching(&check, || account.guarded(work)))
        }
    }

    #[test]
    fn endless_work_leaves_its_pool_and_fails_with_its_watchers_error() {
        let outcome = Pool::default().run(|| {
            loop {
                watching(&|| Ok(()), checkpoint);
            }
        });
        assert_eq!(outcome.unwrap_err().state, SqlState::QUERY_CANCELED);
    }

    #[test]
    fn work_on_shared_state_is_never_preempted() {
        let pool = Pool::default();
        let end = clock(libc::CLOCK_THREAD_CPUTIME_ID) + Duration::from_millis(30);
        let outcome = pool.run(|| {
            while clock(libc::CLOCK_THREAD_CPUTIME_ID) < end {
                sharing_state(preemption_point);
            }
            Ok(())
        });
        assert_eq!((outcome, pool.has_left.get()), (Ok(()), false));
    }

    #[test]
    fn a_query_may_wait_for_a_turn_though_the_whole_pool_is_lent() {
        let broker = Broker::unguarded(64 << 20, std::env::temp_dir());
        let query = broker.account(0, false);
        let _held: Vec<_> = (0..=26).rev().filter_map(|power| query.require(1 << power).ok()).collect();
        assert!(query.require(1).is_err());
        let reserve = |stretch: &Stretch| stretch.reserve_for_waiting(0, false).map(drop);
        assert_eq!(query.preemptible(&Pool::default(), || with_stretch(reserve)), Ok(()));
    }
}
