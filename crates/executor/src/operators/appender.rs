//! Adds rows to one storage, in as many files as they fill.
//!
//! A worker and its assistants take turns at it. What needs no turn is handed out as a [`Task`]: preparing a block, writing the
//! next one, and finishing a full file, which waits for the disk. A caller need not take any,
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

/// Work for a worker that has given up its turn. An error reaches the appender.
pub(super) type Task = Box<dyn FnOnce() + Send>;

type File = FileWriter<Box<dyn NewFile>>;

pub struct Appender {
    target: Target,
    storage: StorageId,
    columns: Vec<(ColumnNumber, Type)>,
    memory: Account,
    maker: BlockMaker,
    /// In their order.
    blocks: VecDeque<Deferred<PreparedBlock>>,
    for_blocks: Reservation,
    /// It is lent to `writing` for as long as that lasts.
    file: Option<File>,
    writing: Option<Deferred<File>>,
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
            self.write_first_block()?;
        }
        self.end_file()?;
        self.await_last_file()
    }

    pub(super) fn next_task(&mut self) -> Result<Option<Task>> {
        if self.writing.as_ref().is_some_and(Deferred::is_done) {
            self.write_first_block()?;
        }
        loop {
            if self.writing.is_none() && self.blocks.front().is_some_and(Deferred::is_done) {
                return self.begin_writing().map(Some);
            }
            if self.blocks_under_way() == 0 || self.has_room_for_a_block() {
                break;
            }
            self.write_first_block()?;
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
        self.blocks.len() + usize::from(self.writing.is_some())
    }

    fn has_room_for_a_block(&mut self) -> bool {
        self.blocks_under_way() < MAX_BLOCKS && self.for_blocks.try_resize(self.blocks_under_way() * BATCH_BYTES)
    }

    fn run_tasks(&mut self) -> Result<()> {
        while let Some(task) = self.next_task()? {
            task();
        }
        Ok(())
    }

    /// No other block may be being written.
    fn begin_writing(&mut self) -> Result<Task> {
        let block = self.blocks.pop_front().expect("there is a block").outcome()?;
        let mut file = match self.file.take() {
            Some(file) => file,
            None => {
                let new = self.target.tables.create_file(self.storage)?;
                FileWriter::with_options(new, &self.columns, &self.target.options, &self.memory)?
                    .full_at(self.target.file_rows)
            }
        };
        let (writing, task) = Deferred::new(move || file.write_prepared(&block).map(|()| file));
        assert!(self.writing.replace(writing).is_none(), "blocks are written one at a time");
        Ok(task)
    }

    /// Returns once the oldest block that is under way has been written, by whomever.
    fn write_first_block(&mut self) -> Result<()> {
        if self.writing.is_none() {
            drop(self.begin_writing()?);
        }
        let file = self.writing.take().expect("it has begun").outcome()?;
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
        (Self(progress.clone()), Box::new(move || memory::lock_behind_reader(&progress).run()))
    }

    fn is_done(&self) -> bool {
        self.0.try_lock().is_some_and(|progress| progress.work.is_none())
    }

    fn outcome(self) -> Result<T> {
        let mut progress = memory::lock_behind_reader(&self.0);
        // If another worker was refused memory in the middle of the work, this unwinds too.
        memory::refusable(|| progress.run());
        progress.outcome.take().unwrap_or_else(|| Err(SqlError::internal("a worker stopped in the middle of a write")))
    }
}
