//! What a session does for a statement that leaves out an external table's bad rows, or that exports.
//!
//! Invariant: files appear only once every row has been written, and the drafts are removed however the statement ends.
//!
//! Publishing the files is a commit of its own, and the statement's point of no return. It is the statement's last step,
//! no cancel undoes it, and after it no error in that transaction tells the client that it is safe to try again.
//! A session that loses its locks meanwhile publishes nothing more, and takes back what it has.
//! If its folder hangs, a cancel ends only the wait for it, and the client is told that the outcome is unknown.

use std::sync::Arc;
use std::time::Duration;

use copy::{Exporter, FolderThread, LoadFolder};
use dispatch::{Delivery, Dispatch, Finished, ReadView, Rows, fields};
use model::{HostId, Result, SqlError, SqlState};
use parking_lot::Mutex;
use plan::logical::Query;
use plan::{Export, bucket_and_key};
use tokio::sync::mpsc;

use super::Session;
use super::rejects::run_within_limits;
use crate::kept_work::failed_after_export;

/// How long a statement that has been interrupted still waits to learn whether its files were published.
const PUBLISHING_GRACE: Duration = Duration::from_secs(15);

/// The thread that publishes asks the session whether it still has its locks, and blocks until it is answered here.
type LockQuestion = std::sync::mpsc::Sender<Result<()>>;

impl Session {
    /// Starts a query. One that may leave rows out is run to its end first, since only then is it known if it may.
    pub(super) async fn start_query(&mut self, query: Query, view: ReadView) -> Result<Rows> {
        let may_reject = query.root.loads().iter().any(|load| load.rejects.is_some());
        if may_reject { Box::pin(self.keep_rows(query, view)).await } else { self.dispatch(query, view).stream() }
    }

    pub(super) async fn keep_rows(&mut self, query: Query, view: ReadView) -> Result<Rows> {
        let dispatch = self.dispatch(query, view);
        let fields = fields(&dispatch.query);
        Ok(self.run_query(dispatch, &Delivery::Keep).await?.take_rows(fields))
    }

    /// Runs a query that writes nothing but the logs of the external tables that it reads, and records those.
    pub(super) async fn run_query(&mut self, dispatch: Dispatch, delivery: &Delivery<'_>) -> Result<Finished> {
        assert!(dispatch.view.row_naming.is_none(), "a write is recorded before it has locked its rows");
        let finished = run_within_limits(&dispatch, delivery).await?;
        // The view shares the transaction's work, which would otherwise be copied in order to change it.
        drop(dispatch);
        self.record_external_rejects(&finished);
        Ok(finished)
    }

    /// Runs a statement in which every segment writes files of its own. The caller publishes them.
    pub(super) async fn export_from_segments(
        &mut self,
        dispatch: &Dispatch,
        export: Export,
    ) -> Result<(Finished, Drafts)> {
        let mut drafts = Drafts::begin(export, &dispatch.view).await?;
        let without_rows = drafts.exporter(&dispatch.context, &self.memory);
        let finished = run_within_limits(dispatch, &Delivery::Keep).await?;
        drafts.names = finished.reports.iter().flat_map(|(_, report)| report.exported.clone()).collect();
        if drafts.names.is_empty() {
            // Whoever reads the folder learns the columns from it.
            drafts.names =
                Thread::acquire(&drafts.export).await.run(move || without_rows.lock().finish_with_a_file()).await?;
        }
        Ok((finished, drafts))
    }

    /// Writes a query's rows to one file, in their order. Returns how many they were.
    pub(super) async fn export_to_file(&mut self, query: Query, export: Export, view: ReadView) -> Result<u64> {
        let mut drafts = Drafts::begin(export, &view).await?;
        let exporter = drafts.exporter(&self.context_at(&view), &self.memory);
        let mut rows = self.start_query(query, view).await?;
        let mut count = 0;
        while let Some(batch) = rows.next(model::batch::BATCH_ROWS).await? {
            count += batch.rows() as u64;
            let exporter = exporter.clone();
            Thread::acquire(&drafts.export).await.run(move || exporter.lock().write(&batch)).await?;
        }
        drafts.names = Thread::acquire(&drafts.export).await.run(move || exporter.lock().finish_with_a_file()).await?;
        self.publish(drafts).await.map(|()| count)
    }

    pub(super) async fn publish(&mut self, drafts: Drafts) -> Result<()> {
        let thread = Thread::acquire(&drafts.export).await;
        self.confirm_locks().await?;
        self.guard.check()?;
        self.guard.defer_interruptions(true);
        let folder = drafts.export.folder.clone();
        let guard = self.guard();
        let given_up = async {
            let reason = guard.interrupted().await;
            tokio::time::sleep(PUBLISHING_GRACE).await;
            reason
        };
        let (asker, mut questions) = mpsc::unbounded_channel::<LockQuestion>();
        let asker = self.has_locks().then_some(asker);
        let answer = async {
            while let Some(question) = questions.recv().await {
                let _ = question.send(self.confirm_locks().await);
            }
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = drafts.publish(thread, asker) => outcome,
            reason = given_up => Err(still_publishing(&folder, &reason)),
            never = answer => never,
        };
        // A routine has more to do, and must be stoppable. A client's statement has only its result left to send.
        self.guard.defer_interruptions(!self.routines.is_running());
        outcome?;
        self.kept_work.note_export();
        // The last move may have outlasted the locks, and 57P01 would say that the statement has not run.
        if self.advisory.holds_any() {
            self.confirm_locks().await.map_err(failed_after_export)?;
        }
        self.guard.check().map_err(failed_after_export)
    }

    fn has_locks(&mut self) -> bool {
        self.advisory.holds_any() || self.open_transaction().has_locked_or_written()
    }

    /// Publishing is a commit that the leader has no part in, so it is asked whether the session still has its locks.
    async fn confirm_locks(&mut self) -> Result<()> {
        if self.has_locks() {
            self.leader.snapshot().await?;
        }
        self.advisory.check_are_held().await?;
        self.open_transaction().check_has_locks().await
    }
}

fn still_publishing(folder: &str, reason: &SqlError) -> SqlError {
    let message = format!("the export to \"{folder}\" has not finished moving its files, which may yet appear");
    SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
        .detail(format!("The statement stopped waiting for it after: {reason}."))
        .hint("Look at the folder, once it answers, before you run it again.")
}

/// An export's folder of drafts, which is removed when this is dropped.
pub(super) struct Drafts {
    export: Export,
    folder: LoadFolder,
    /// Those that are complete, and are to be published.
    names: Vec<String>,
    is_removed: bool,
}

impl Drafts {
    async fn begin(export: Export, view: &ReadView) -> Result<Self> {
        let config = view.leader.config();
        match bucket_and_key(&export.folder) {
            Some((bucket, _)) => config.check_bucket(bucket)?,
            None if config.load_folder.is_some() => {}
            None => {
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, "permission denied to write files")
                    .detail("The cluster's configuration names no load_folder that all hosts share.")
                    .hint("COPY TO STDOUT and psql's \\copy work for anyone."));
            }
        }
        // Every host sees the same there.
        let folder = LoadFolder { host: HostId(0), path: config.load_folder.clone() };
        Thread::acquire(&export)
            .await
            .run(move || {
                copy::begin_export(&export, &folder).map(|()| Self {
                    export,
                    folder,
                    names: Vec::new(),
                    is_removed: false,
                })
            })
            .await
    }

    fn exporter(&self, context: &expr::Context, memory: &memory::Account) -> Arc<Mutex<Exporter>> {
        Arc::new(Mutex::new(Exporter::new(&self.export, &self.folder, "coordinator".to_owned(), context, memory)))
    }

    async fn publish(mut self, thread: Thread, asker: Option<mpsc::UnboundedSender<LockQuestion>>) -> Result<()> {
        let confirm_locks = move || {
            let Some(asker) = &asker else { return Ok(()) };
            let (question, answer) = std::sync::mpsc::channel();
            let answer = asker.send(question).ok().and_then(|()| answer.recv().ok());
            answer.unwrap_or_else(|| Err(SqlError::new(SqlState::QUERY_CANCELED, "the export's statement has ended")))
        };
        thread
            .run(move || {
                copy::publish_export(&self.export, &self.folder, &self.names, &confirm_locks)?;
                self.is_removed = copy::remove_drafts(&self.export, &self.folder).is_ok();
                drop(self);
                Ok(())
            })
            .await
    }
}

impl Drop for Drafts {
    fn drop(&mut self) {
        if !self.is_removed {
            let export = self.export.clone();
            let folder = self.folder.clone();
            tokio::spawn(async move {
                Thread::acquire(&export).await.run(move || copy::remove_drafts(&export, &folder)).await
            });
        }
    }
}

/// Where one step of an export blocks. A bucket answers or fails in time, but a folder may hang for ever.
enum Thread {
    ForFolder(FolderThread),
    ForBucket,
}

impl Thread {
    async fn acquire(export: &Export) -> Self {
        match bucket_and_key(&export.folder) {
            Some(_) => Self::ForBucket,
            None => Self::ForFolder(FolderThread::acquire().await),
        }
    }

    async fn run<T: Send + 'static>(self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        match self {
            Self::ForFolder(thread) => thread.run(work).await,
            Self::ForBucket => tokio::task::spawn_blocking(work).await.map_err(interconnect::task_failed)?,
        }
    }
}
