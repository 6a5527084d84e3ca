//! What all the calls of one statement share: parsed bodies, memory, notices, and the means to be stopped.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use memory::{Account, Reservation};
use model::catalog::Routine;
use model::{Notice, Result, Retry, SqlError, SqlState};
use monitor::Guard;
use parking_lot::Mutex;

use crate::parser;
use crate::program::Program;

/// What parsing takes at most for each byte of text, and what the tree keeps.
const PARSING_BYTES_PER_BYTE: usize = 256;
const PROGRAM_BYTES_PER_BYTE: usize = 48;
const MAX_CACHED_PROGRAMS: usize = 256;
/// More than there are tasks whose calls can fail at once.
const MAX_REMEMBERED_RAISES: usize = 256;
/// A client gets a statement's notices when it ends, so a loop must not be able to fill the process with them.
const MAX_NOTICES: usize = 2000;
const MAX_NOTICE_BYTES: usize = 1000;
/// What a notice takes besides its texts.
const NOTICE_BYTES: usize = 256;
/// A statement may always keep this much, however short of memory the process is.
const UNRESERVED_NOTICE_BYTES: usize = 16 << 10;

/// The notices that the client has not been sent. Those for which there is no room are left out, with a warning.
pub struct Notices {
    memory: Account,
    kept: Mutex<Kept>,
}

struct Kept {
    notices: Vec<Notice>,
    bytes: usize,
    is_full: bool,
    is_silent: bool,
    memory: Reservation,
}

impl Kept {
    fn new(memory: &Account) -> Self {
        Self { notices: Vec::new(), bytes: 0, is_full: false, is_silent: false, memory: memory.reservation() }
    }
}

impl Notices {
    pub fn new(memory: &Account) -> Arc<Self> {
        Arc::new(Self { memory: memory.clone(), kept: Mutex::new(Kept::new(memory)) })
    }

    pub fn push(&self, Notice { severity, report: notice }: &Notice) {
        let cut = |text: &str| text[..text.floor_char_boundary(MAX_NOTICE_BYTES)].to_owned();
        let mut kept = SqlError::new(notice.state, cut(&notice.message));
        kept = notice.detail.iter().fold(kept, |kept, detail| kept.detail(cut(detail)));
        kept = notice.hint.iter().fold(kept, |kept, hint| kept.hint(cut(hint)));
        let Kept { notices, bytes, is_full, is_silent, memory } = &mut *self.kept.lock();
        if *is_full || *is_silent {
            return;
        }
        let texts = kept.detail.iter().chain(&kept.hint);
        *bytes += NOTICE_BYTES + kept.message.len() + texts.map(|text| text.len()).sum::<usize>();
        *is_full = notices.len() == MAX_NOTICES || !memory.try_hoard(bytes.saturating_sub(UNRESERVED_NOTICE_BYTES));
        notices.push(if *is_full {
            SqlError::new(SqlState::WARNING, "further notices have been left out").into()
        } else {
            Notice { severity: *severity, report: kept }
        });
    }

    pub fn count(&self) -> usize {
        self.kept.lock().notices.len()
    }

    /// Forgets all but the first `count`. The others are accounted for until [`Self::take`].
    pub fn truncate(&self, count: usize) {
        self.split_off(count);
    }

    /// Like [`Self::truncate`], but returns the others.
    pub fn split_off(&self, count: usize) -> Vec<Notice> {
        let mut kept = self.kept.lock();
        kept.is_full &= kept.notices.len() <= count;
        let count = count.min(kept.notices.len());
        kept.notices.split_off(count)
    }

    pub fn is_silent(&self) -> bool {
        self.kept.lock().is_silent
    }

    /// While silent, it drops what it is given. Returns whether it was. [`Self::take`] ends a silence that was abandoned.
    pub fn set_silent(&self, is_silent: bool) -> bool {
        std::mem::replace(&mut self.kept.lock().is_silent, is_silent)
    }

    /// Returns them with the reservation that accounts for them.
    pub fn take(&self) -> (Vec<Notice>, Reservation) {
        let kept = std::mem::replace(&mut *self.kept.lock(), Kept::new(&self.memory));
        (kept.notices, kept.memory)
    }
}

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
