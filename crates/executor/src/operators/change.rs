//! Feeds a [`Change`] its rows, and has *assistants* do the work that those leave.
//!
//! A pipeline that writes has one worker, so that rows are stored in the order in which they came. That worker would have to
//! make the rows, sort them, encode them and wait for the disk. So once many rows have come it starts assistants, and it then runs
//! a task itself only while the change has no room for more rows. An assistant sleeps until there is a backlog.
//!
//! Invariant: after any call of a change has failed, no other is made. Every assistant has ended before the change is finished.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::TryStreamExt;
use model::batch::BATCH_ROWS;
use model::{Batch, Result, Rule, Rules};
use plan::physical::Node;
use tokio::sync::{Mutex, Notify};

use crate::operators::appender::{Priority, Task};
use crate::rowset::columns::positions;
use crate::stream::{self, Rows};
use crate::worker::scheduler::Spawner;

const ROWS_BEFORE_ASSISTANTS: usize = 4 * BATCH_ROWS;
/// About a third of the work is done in turns, so more would only wait.
const MAX_ASSISTANTS: usize = 3;

/// The memory guard may unwind any method, so they reach the store only through [`crate::Tables`].
pub(super) trait Change: Send + 'static {
    /// Returns the rows that were changed.
    fn apply(&mut self, batch: Batch) -> Result<Batch>;
    /// Work that earlier rows have left, and that may run beside any other call.
    fn next_task(&mut self, _priority: Priority) -> Result<Option<Task>> {
        Ok(None)
    }
    /// Whether so much of that waits that an assistant should be woken.
    fn has_backlog(&self) -> bool {
        false
    }
    /// Whether it can take a batch without running its tasks first.
    fn has_room(&self) -> bool {
        true
    }
    /// Makes tasks of any rows that it has held back, while there are still assistants.
    fn end_input(&mut self) -> Result<()> {
        Ok(())
    }
    /// Does a bounded part of what is left once the input has ended, and returns whether that was all.
    fn finish(&mut self) -> Result<bool>;
}

/// An async lock, so that whoever waits for a turn leaves the thread to other queries.
struct Turns<C>(Mutex<Result<C>>);

impl<C: Change> Turns<C> {
    /// Wakes an assistant if the call leaves a backlog.
    async fn take<T>(&self, signals: &Signals, call: impl FnOnce(&mut C) -> Result<T>) -> Result<T> {
        let mut turn = self.0.lock().await;
        let change = turn.as_mut().map_err(|error| error.clone())?;
        let outcome = memory::refusable(|| call(change)).inspect_err(|error| *turn = Err(error.clone()));
        let has_backlog = turn.as_ref().is_ok_and(C::has_backlog);
        drop(turn);
        if has_backlog {
            signals.may_have_tasks.notify_one();
        }
        outcome
    }
}

/// What a worker tells its assistants.
#[derive(Default)]
struct Signals {
    may_have_tasks: Notify,
    has_input_ended: AtomicBool,
}

/// Starts the assistants of a change.
#[derive(Clone)]
pub(super) struct AssistantSpawner {
    pub spawner: Spawner,
    pub rules: Rules,
    /// For tests: starts them with the first row.
    pub is_forced: bool,
}

impl AssistantSpawner {
    fn is_due(&self, rows_seen: usize) -> bool {
        rows_seen > if self.is_forced { 0 } else { ROWS_BEFORE_ASSISTANTS } && self.rules.try_fire(Rule::LoadAssistants)
    }
}

pub(super) fn run_change<C: Change>(
    node: &Node,
    change: C,
    assistance: Option<AssistantSpawner>,
    input: Vec<Rows>,
) -> Result<Vec<Rows>> {
    let outputs = positions(&node.columns, &node.inputs[0].column_ids())?;
    let turns = Arc::new(Turns(Mutex::new(Ok(change))));
    let running = Arc::new(());
    let worker = |mut rows: Rows| {
        let turns = turns.clone();
        let running = running.clone();
        let outputs = outputs.clone();
        let assistance = assistance.clone();
        stream::generate(|output| async move {
            let signals = Arc::new(Signals::default());
            let mut assistants = Vec::new();
            let mut rows_seen = 0;
            loop {
                let batch = rows.try_next().await?;
                match &batch {
                    Some(batch) => rows_seen += batch.rows(),
                    None => turns.take(&signals, Change::end_input).await?,
                }
                if let Some(AssistantSpawner { spawner, .. }) = assistance.as_ref().filter(|it| it.is_due(rows_seen)) {
                    assistants.resize_with(MAX_ASSISTANTS, || spawner.spawn(assist(turns.clone(), signals.clone())));
                }
                let priority = if assistants.is_empty() { Priority::Write } else { Priority::Prepare };
                let make_room = |change: &mut C| if change.has_room() { Ok(None) } else { change.next_task(priority) };
                while let Some(task) = turns.take(&signals, make_room).await? {
                    memory::refusable(task);
                    output.still_working().await;
                }
                let Some(batch) = batch else { break };
                let changed = turns.take(&signals, |change| change.apply(batch)).await?;
                output.emit(changed.project(&outputs)).await;
            }
            signals.has_input_ended.store(true, SeqCst);
            signals.may_have_tasks.notify_one();
            futures::future::try_join_all(assistants).await?;
            let is_last = Arc::into_inner(running).is_some();
            while is_last && !turns.take(&signals, Change::finish).await? {
                output.still_working().await;
            }
            Ok(())
        })
    };
    Ok(input.into_iter().map(worker).collect())
}

async fn assist(turns: Arc<Turns<impl Change>>, signals: Arc<Signals>) -> Result<()> {
    while !signals.has_input_ended.load(SeqCst) {
        signals.may_have_tasks.notified().await;
        while let Some(task) = turns.take(&signals, |change| change.next_task(Priority::Write)).await? {
            memory::refusable(task);
            tokio::task::yield_now().await;
        }
    }
    // Each passes the end on to the next.
    signals.may_have_tasks.notify_one();
    Ok(())
}
