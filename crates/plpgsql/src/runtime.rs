//! What all the calls of one statement share: parsed bodies, memory, notices, and the means to be stopped.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use memory::{Account, Reservation};
use model::catalog::Routine;
use model::{Result, Retry, SqlError, SqlState};
use monitor::Guard;
use parking_lot::Mutex;

use crate::notices::Notices;
use crate::parser;
use crate::program::Program;

/// What parsing takes at most for each byte of text, and what the tree keeps.
const PARSING_BYTES_PER_BYTE: usize = 256;
const PROGRAM_BYTES_PER_BYTE: usize = 48;
const MAX_CACHED_PROGRAMS: usize = 256;
/// More than there are tasks whose calls can fail at once.
const MAX_REMEMBERED_RAISES: usize = 256;

pub(crate) struct Compiled {
    pub program: Program,
    /// It keeps the address that is its key from being used again.
    _routine: Arc<Routine>,
    _memory: Reservation,
}

pub struct Runtime {
    pub(crate) memory: Account,
    pub notices: Arc<Notices>,
    guard: Guard,
    is_abandoned: AtomicBool,
    /// When the session gives up the call that it is making, which no row may need.
    trial_end: Mutex<Option<Instant>>,
    programs: Mutex<HashMap<usize, Arc<Compiled>>>,
    /// The hashes of the errors that RAISE made last. An error that passes through a statement has no room to say so.
    raised: Mutex<VecDeque<u64>>,
    /// The same for `admin_shutdown` alone. A session's statements share them, since a cursor's calls outlive theirs.
    shutdowns: Arc<Mutex<VecDeque<u64>>>,
    hasher: RandomState,
}

impl Runtime {
    pub fn new(memory: Account, notices: Arc<Notices>, guard: Guard) -> Arc<Self> {
        let (is_abandoned, trial_end, programs, raised, shutdowns, hasher) = Default::default();
        Arc::new(Self { memory, notices, guard, is_abandoned, trial_end, programs, raised, shutdowns, hasher })
    }

    /// That of the session's next statement.
    pub fn successor(&self, memory: Account, guard: Guard) -> Arc<Self> {
        let (is_abandoned, trial_end, programs, raised) = Default::default();
        let (notices, shutdowns, hasher) = (self.notices.clone(), self.shutdowns.clone(), self.hasher.clone());
        Arc::new(Self { memory, notices, guard, is_abandoned, trial_end, programs, raised, shutdowns, hasher })
    }

    /// For a session that falls idle. Its next statement would not use them.
    pub fn forget_programs(&self) {
        *self.programs.lock() = HashMap::new();
    }

    /// Past that time, the session's routines stop with 57014. Returns the time that this replaces.
    pub fn end_trial_at(&self, end: Option<Instant>) -> Option<Instant> {
        std::mem::replace(&mut self.trial_end.lock(), end)
    }

    pub(crate) fn check_trial(&self) -> Result<()> {
        match *self.trial_end.lock() {
            Some(end) if Instant::now() >= end => Err(SqlError::new(SqlState::QUERY_CANCELED, "the call was given up")),
            _ => Ok(()),
        }
    }

    pub fn note_raised(&self, error: &SqlError) {
        let note = |raised: &mut VecDeque<u64>| {
            raised.truncate(MAX_REMEMBERED_RAISES - 1);
            raised.push_front(self.hasher.hash_one((error.state, &error.message)));
        };
        note(&mut self.raised.lock());
        if error.state == SqlState::ADMIN_SHUTDOWN {
            note(&mut self.shutdowns.lock());
        }
    }

    /// Once a handler has it. A later error that looks the same may be Ledgerline's own.
    pub fn forget_raised(&self, error: &SqlError) {
        let hash = self.hasher.hash_one((error.state, &error.message));
        self.raised.lock().retain(|it| *it != hash);
        self.shutdowns.lock().retain(|it| *it != hash);
    }

    /// Whether a RAISE made this `admin_shutdown`, which is then forgotten.
    pub fn take_raised_shutdown(&self, error: &SqlError) -> bool {
        let hash = self.hasher.hash_one((error.state, &error.message));
        let was_raised = error.context.is_some() && self.shutdowns.lock().contains(&hash) && !self.is_terminated();
        self.forget_raised(error);
        was_raised
    }

    /// Whether a RAISE made it, in any routine, so that PostgreSQL would have had it too, whatever its code.
    pub fn was_raised(&self, error: &SqlError) -> bool {
        error.retry == Retry::Never
            && self.raised.lock().contains(&self.hasher.hash_one((error.state, &error.message)))
            && !self.is_terminated()
    }

    /// A RAISE may have used the very words of a termination.
    fn is_terminated(&self) -> bool {
        self.guard.check().is_err_and(|error| error.state == SqlState::ADMIN_SHUTDOWN)
    }

    /// Stops the calls that a query's tasks are still making.
    pub fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
    }

    /// Stops the work at a preemption point if the statement is no longer wanted.
    ///
    /// A query's tasks have a watcher of their own. They outlive the statement if they serve a cursor, and neither its
    /// timeout nor the cancel of a later one is meant for them.
    pub(crate) fn watch<T>(&self, work: impl FnOnce() -> T) -> T {
        let is_watched = memory::is_watched();
        let check = || match self.is_abandoned.load(Relaxed) {
            true => Err(SqlError::new(SqlState::QUERY_CANCELED, "the statement was abandoned")),
            false if is_watched => Ok(()),
            false => self.guard.check(),
        };
        memory::watching(&check, work)
    }

    /// Fails if a body's syntax is bad.
    pub fn check_syntax(&self, routine: &Arc<Routine>) -> Result<()> {
        self.compile(routine).map(drop)
    }

    pub(crate) fn compile(&self, routine: &Arc<Routine>) -> Result<Arc<Compiled>> {
        let key = Arc::as_ptr(routine) as usize;
        if let Some(compiled) = self.programs.lock().get(&key) {
            return Ok(compiled.clone());
        }
        let mut _memory = self.memory.require(PARSING_BYTES_PER_BYTE * routine.body.len())?;
        let program = parser::parse(routine)?;
        _memory.require(PROGRAM_BYTES_PER_BYTE * routine.body.len())?;
        let compiled = Arc::new(Compiled { program, _routine: routine.clone(), _memory });
        let mut programs = self.programs.lock();
        if programs.len() >= MAX_CACHED_PROGRAMS {
            programs.clear();
        }
        programs.insert(key, compiled.clone());
        Ok(compiled)
    }
}
