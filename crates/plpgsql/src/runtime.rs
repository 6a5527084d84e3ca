//! What all the calls of one statement share: parsed bodies, memory, notices, and the means to be stopped.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use memory::{Account, Reservation};
use model::catalog::Routine;
use model::{Result, SqlError, SqlState};
use monitor::Guard;
use parking_lot::Mutex;

use crate::parser;
use crate::program::Program;

/// What parsing takes at most for each byte of text, and what the tree keeps.
const PARSING_BYTES_PER_BYTE: usize = 256;
const PROGRAM_BYTES_PER_BYTE: usize = 48;
const MOST_CACHED_PROGRAMS: usize = 256;
/// A client gets a statement's notices when it ends, so a loop must not be able to fill the process with them.
const MOST_NOTICES: usize = 2000;
const LONGEST_NOTICE_BYTES: usize = 1000;

#[derive(Default)]
pub struct Notices(Mutex<Vec<SqlError>>);

impl Notices {
    pub fn push(&self, notice: &SqlError) {
        let cut = |text: &str| text[..text.floor_char_boundary(LONGEST_NOTICE_BYTES)].to_owned();
        let mut kept = SqlError::new(notice.state, cut(&notice.message));
        kept = notice.detail.iter().fold(kept, |kept, detail| kept.detail(cut(detail)));
        kept = notice.hint.iter().fold(kept, |kept, hint| kept.hint(cut(hint)));
        let mut notices = self.0.lock();
        match notices.len() {
            ..MOST_NOTICES => notices.push(kept),
            MOST_NOTICES => notices.push(SqlError::new(SqlState::WARNING, "further notices have been left out")),
            _ => {}
        }
    }

    pub fn take(&self) -> Vec<SqlError> {
        std::mem::take(&mut self.0.lock())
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
    steps: AtomicUsize,
    programs: Mutex<HashMap<usize, Arc<Compiled>>>,
}

impl Runtime {
    pub fn new(memory: Account, notices: Arc<Notices>, guard: Guard) -> Arc<Self> {
        let (is_abandoned, steps, programs) = Default::default();
        Arc::new(Self { memory, notices, guard, is_abandoned, steps, programs })
    }

    /// Stops the calls that a query's tasks are still making.
    pub fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
    }

    /// Counts a step. Now and then it checks that the statement is still wanted, and returns true.
    pub(crate) fn step(&self) -> Result<bool> {
        const STEPS_BETWEEN_CHECKS: usize = 128;
        if !self.steps.fetch_add(1, Relaxed).is_multiple_of(STEPS_BETWEEN_CHECKS) {
            return Ok(false);
        }
        if self.is_abandoned.load(Relaxed) {
            return Err(SqlError::new(SqlState::QUERY_CANCELED, "the statement was abandoned"));
        }
        self.guard.check().map(|()| true)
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
        if programs.len() >= MOST_CACHED_PROGRAMS {
            programs.clear();
        }
        programs.insert(key, compiled.clone());
        Ok(compiled)
    }
}
