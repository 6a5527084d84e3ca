//! Adds rows to one storage, in as many files as they fill.
//!
//! A worker and its assistants take turns at it. What needs no turn is handed out as a [`Task`]: preparing a block, writing
//! those that are prepared, and finishing a full file, which waits for the disk. A caller need not take any,
//! since the appender runs those that are left.
//!
//! Invariant: blocks are written, and files are finished, in the order in which they were begun.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use columnar::{BlockMaker, FileWriter, PreparedBlock};
use memory::{Account, Reservation};
use model::batch::BATCH_BYTES;
use model::{Batch, ColumnNumber, Result, SqlError, StorageId, Type};
use parking_lot::Mutex;

use crate::NewFile;
use crate::operators::write::Target;

/// So many blocks may be on their way to the file, if the memory for them can be borrowed.
const MAX_BLOCKS: usize = 8;
/// An assistant is woken only for so many blocks. Waking it costs a tenth of a block's work, and its caches are cold.
const BLOCKS_PER_WAKEUP: usize = MAX_BLOCKS / 2;

/// Which task is handed out when there is a choice.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Priority {
    /// For a worker that has assistants, since the rows are still in its cache, and the file's dictionaries in theirs.
    Prepare,
    Write,
}

/// Work for a worker that has given up its turn. An error reaches the appender.
pub(super) type Task = Box<dyn FnOnce() + Send>;

type File = FileWriter<Box<dyn NewFile>>;
type Blocks = VecDeque<Deferred<PreparedBlock>>;

struct Writing {
    blocks: usize,
    /// Gives back the file, and the blocks that came after it was full.
    work: Deferred<(File, Blocks)>,
}

pub struct Appender {
    target: Target,
    storage: StorageId,
    columns: Vec<(ColumnNumber, Type)>,
    memory: Account,
    maker: BlockMaker,
    /// In their order.
    blocks: Blocks,
    for_blocks: Reservation,
    /// It is lent to `writing` for as long as that lasts.
    file: Option<File>,
    writing: Option<Writing>,
    last_file: Option<Deferred<()>>,
    /// Finishes `last_file`.
    spare_task: Option<Task>,
}

impl Appender {
    pub fn new(target: Target, storage: StorageId, columns: Vec<(ColumnNumber, Type)>, memory: &Account) -> Self {
        Self {
            maker: BlockMaker::new(&columns, &target.options, target.file_rows, memory),
            target,
            storage,
            columns,
            memory: memory.clone(),
            blocks: VecDeque::new(),
            for_blocks: memory.reservation(),
            file: None,
            writing: None,
            last_file: None,
            spare_task: None,
        }
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        self.push(batch)?;
        self.run_tasks()
    }

    /// Like [`Self::write`], but leaves the work to [`Self::next_task`].
    pub(super) fn push(&mut self, batch: &Batch) -> Result<()> {
        if !self.has_room() {
            self.run_tasks()?;
        }
        self.maker.push(batch)
    }

    pub(super) fn has_room(&self) -> bool {
        self.maker.has_room()
    }

    pub fn finish(&mut self) -> Result<()> {
        self.run_tasks()?;
        self.maker.flush();
        self.run_tasks()?;
        while self.blocks_under_way() > 0 {
            self.write_first_blocks()?;
        }
        self.end_file()?;
        self.await_last_file()
    }

    /// Whether enough work waits to be worth waking an assistant.
    pub(super) fn has_backlog(&self) -> bool {
        let can_write = self.writing.as_ref().is_none_or(|writing| writing.work.is_done());
        can_write && self.prepared_blocks() >= BLOCKS_PER_WAKEUP
            || self.maker.ready_batches() >= BLOCKS_PER_WAKEUP
            || self.spare_task.is_some()
    }

    pub(super) fn next_task(&mut self, priority: Priority) -> Result<Option<Task>> {
        if self.writing.as_ref().is_some_and(|writing| writing.work.is_done()) {
            self.write_first_blocks()?;
        }
        loop {
            let can_write = self.writing.is_none() && self.prepared_blocks() > 0;
            let may_prepare = !can_write || priority == Priority::Prepare;
            if may_prepare && (self.blocks_under_way() == 0 || self.has_room_for_a_block()) {
                break;
            }
            if can_write {
                return self.begin_writing().map(Some);
            }
            self.write_first_blocks()?;
        }
        self.for_blocks.require(self.for_blocks.size().min(self.blocks_under_way() * BATCH_BYTES))?;
        if self.last_file.as_ref().is_some_and(Deferred::is_done) {
            self.await_last_file()?;
        }
        if let Some(task) = self.spare_task.take() {
            return Ok(Some(task));
        }
        let Some(raw) = self.maker.pop()? else { return Ok(None) };
        let (block, task) = Deferred::new(|| raw.prepare());
        self.blocks.push_back(block);
        Ok(Some(task))
    }

    fn blocks_under_way(&self) -> usize {
        self.blocks.len() + self.writing.as_ref().map_or(0, |writing| writing.blocks)
    }

    /// How many could be written now.
    fn prepared_blocks(&self) -> usize {
        self.blocks.iter().take_while(|block| block.is_done()).count()
    }

    fn has_room_for_a_block(&mut self) -> bool {
        self.blocks_under_way() < MAX_BLOCKS && self.for_blocks.try_resize(self.blocks_under_way() * BATCH_BYTES)
    }

    fn run_tasks(&mut self) -> Result<()> {
        while let Some(task) = self.next_task(Priority::Write)? {
            task();
        }
        Ok(())
    }

    /// No other block may be being written.
    fn begin_writing(&mut self) -> Result<Task> {
        let count = self.prepared_blocks().clamp(1, BLOCKS_PER_WAKEUP);
        let mut blocks: Blocks = self.blocks.drain(..count).collect();
        let mut file = match self.file.take() {
            Some(file) => file,
            None => {
                let new = self.target.tables.create_file(self.storage)?;
                FileWriter::with_options(new, &self.columns, &self.target.options, &self.memory)?
                    .full_at(self.target.file_rows)
            }
        };
        let (work, task) = Deferred::new(move || {
            while let Some(block) = blocks.pop_front() {
                file.write_prepared(&block.outcome()?)?;
                if file.is_full() {
                    break;
                }
            }
            Ok((file, blocks))
        });
        assert!(self.writing.replace(Writing { blocks: count, work }).is_none(), "one task writes at a time");
        Ok(task)
    }

    /// Returns once the oldest block that is under way has been written, by whomever, and perhaps some more.
    fn write_first_blocks(&mut self) -> Result<()> {
        if self.writing.is_none() {
            drop(self.begin_writing()?);
        }
        let (file, unwritten) = self.writing.take().expect("it has begun").work.outcome()?;
        unwritten.into_iter().rev().for_each(|block| self.blocks.push_front(block));
        if self.file.insert(file).is_full() { self.end_file() } else { Ok(()) }
    }

    fn end_file(&mut self) -> Result<()> {
        let Some(writer) = self.file.take() else { return Ok(()) };
        self.await_last_file()?;
        // The next file may begin before this one has given back its memory.
        let mut for_next_file = self.memory.reservation();
        let may_overlap = for_next_file.try_resize(writer.held_bytes());
        self.target.wrote.store(true, Relaxed);
        let (last_file, task) = Deferred::new(move || {
            let _held = for_next_file;
            let (file, summary) = writer.finish()?;
            file.finish(summary)
        });
        self.last_file = Some(last_file);
        self.spare_task = Some(task);
        if may_overlap { Ok(()) } else { self.await_last_file() }
    }

    fn await_last_file(&mut self) -> Result<()> {
        self.spare_task = None;
        self.last_file.take().map_or(Ok(()), Deferred::outcome)
    }
}

/// Work that is done once, by whoever comes to it first: the holder of its task, or the one who needs its outcome.
struct Deferred<T>(Arc<Mutex<Progress<T>>>);

struct Progress<T> {
    work: Option<Box<dyn FnOnce() -> Result<T> + Send>>,
    outcome: Option<Result<T>>,
}

impl<T> Progress<T> {
    fn run(&mut self) {
        if let Some(work) = self.work.take() {
            self.outcome = Some(work());
        }
    }
}

impl<T: Send + 'static> Deferred<T> {
    fn new(work: impl FnOnce() -> Result<T> + Send + 'static) -> (Self, Task) {
        let progress = Arc::new(Mutex::new(Progress { work: Some(Box::new(work)), outcome: None }));
        (Self(progress.clone()), Box::new(move || disk::lock_behind_reader(&progress).run()))
    }

    fn is_done(&self) -> bool {
        self.0.try_lock().is_some_and(|progress| progress.work.is_none())
    }

    fn outcome(self) -> Result<T> {
        let mut progress = disk::lock_behind_reader(&self.0);
        // If another worker was refused memory in the middle of the work, this unwinds too.
        memory::refusable(|| progress.run());
        progress.outcome.take().unwrap_or_else(|| Err(SqlError::internal("a worker stopped in the middle of a write")))
    }
}
