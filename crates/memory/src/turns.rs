//! Shares a few processors between the threads that [`crate::preemption`] has taken out of their pools.
//!
//! A thread that waits is due after a handicap that grows with the turns that it has had. So work that is only a little
//! too long passes any number of endless loops, and since the handicap is bounded, nothing starves.
//!
//! Invariant: nobody waits for a particular thread. One that keeps its turn, perhaps because it is blocked, forfeits it.

use std::collections::BTreeMap;
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use model::Result;
use parking_lot::Mutex;

const TURN: Duration = Duration::from_millis(10);
const FORFEIT_AFTER: Duration = Duration::from_millis(250);
const HANDICAP_PER_TURN: Duration = Duration::from_millis(40);
const MAX_HANDICAP: Duration = Duration::from_secs(2);
/// How often a waiting thread looks whether its work is still wanted.
const CHECK_EVERY: Duration = Duration::from_millis(200);

static TURNS: Mutex<Turns> = Mutex::new(Turns { most: 1, running: Vec::new(), waiting: BTreeMap::new(), arrivals: 0 });

struct Turns {
    most: usize,
    /// Each with the start of its turn.
    running: Vec<(ThreadId, Instant)>,
    /// By due time, then by arrival.
    waiting: BTreeMap<(Instant, u64), Thread>,
    arrivals: u64,
}

impl Turns {
    fn hand_out(&mut self) {
        let now = Instant::now();
        self.running.retain(|&(_, since)| now - since < FORFEIT_AFTER);
        while self.running.len() < self.most
            && let Some((_, thread)) = self.waiting.pop_first()
        {
            self.running.push((thread.id(), now));
            thread.unpark();
        }
    }

    fn end_own(&mut self) {
        let own = thread::current().id();
        self.running.retain(|&(thread, _)| thread != own);
    }
}

/// Lets at least so many threads have a turn at once.
pub fn allow_turns(threads: usize) {
    let mut turns = TURNS.lock();
    turns.most = turns.most.max(threads);
}

/// The calling thread's part in that.
pub(crate) struct Turn {
    began: Option<Instant>,
    pub count: u32,
}

impl Turn {
    pub(crate) fn new() -> Self {
        Self { began: None, count: 0 }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.began.is_none_or(|began| began.elapsed() >= TURN)
    }

    /// Ends this turn, and waits for the next. If that does not come at once, it holds what `reserve` gives meanwhile.
    pub(crate) fn wait<R>(&mut self, reserve: impl FnOnce() -> Result<R>, check: fn() -> Result<()>) -> Result<()> {
        let mut turns = TURNS.lock();
        turns.end_own();
        turns.arrivals += 1;
        let place = (Instant::now() + (HANDICAP_PER_TURN * self.count).min(MAX_HANDICAP), turns.arrivals);
        turns.waiting.insert(place, thread::current());
        drop(turns);
        let must_wait = || {
            let mut turns = TURNS.lock();
            turns.hand_out();
            turns.waiting.contains_key(&place)
        };
        let wait = || -> Result<()> {
            let _reserved = must_wait().then(reserve).transpose()?;
            while must_wait() {
                thread::park_timeout(CHECK_EVERY);
                check()?;
            }
            Ok(())
        };
        self.began = None;
        wait().inspect_err(|_| drop(TURNS.lock().waiting.remove(&place)))?;
        self.began = Some(Instant::now());
        self.count = self.count.saturating_add(1);
        Ok(())
    }

    pub(crate) fn release(&mut self) {
        self.began = None;
        let mut turns = TURNS.lock();
        turns.end_own();
        turns.hand_out();
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        crate::charge_to_process(|| self.release());
    }
}
