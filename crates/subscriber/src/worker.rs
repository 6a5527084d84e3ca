//! Follows one definition of a subscription, try after try, and records why a try has failed.
//!
//! Each try has a session of its own, and begins from what is committed. So it does not matter how far the last one came, or
//! whether its commit went through.

use std::sync::Arc;
use std::time::{Duration, Instant};

use leader::LeaderHandle;
use model::catalog::{Failure, FailureKind, Progress, Subscription};
use model::{Result, Retry, SqlError, SqlState};
use session::{Login, Session, Warehouse};
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

use crate::batch::{Search, Verdict};
use crate::follower::Follower;
use crate::target::Target;

const TRANSIENT_PAUSE: Duration = Duration::from_secs(1);
/// A stopped subscription rests for as long as its last try took, within these bounds.
const MIN_STOPPED_PAUSE: Duration = Duration::from_secs(5);
const MAX_STOPPED_PAUSE: Duration = Duration::from_secs(60);
/// No setting of the owner's or the database's may cut a batch short, or change what a value means. A row policy that
/// would hide rows from a table's owner is an error instead.
const SETTINGS: [(&str, &str); 8] = [
    ("row_security", "off"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("search_path", "public, pg_temp"),
    ("datestyle", "ISO, MDY"),
    ("intervalstyle", "postgres"),
    ("timezone", "UTC"),
    ("client_encoding", "UTF8"),
];

pub(crate) struct Worker {
    pub warehouse: Arc<Warehouse>,
    pub leader: LeaderHandle,
    pub subscription: Arc<Subscription>,
}

/// Whether another try may succeed with nobody doing anything.
pub(crate) fn is_transient(error: &SqlError) -> bool {
    const STATES: [SqlState; 6] = [
        SqlState::CONNECTION_FAILURE,
        SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
        SqlState::OBJECT_IN_USE,
        SqlState::READ_ONLY_SQL_TRANSACTION,
        SqlState::TOO_MANY_CONNECTIONS,
        SqlState::LOCK_NOT_AVAILABLE,
    ];
    // Those classes are of rollbacks, and of cancels and shutdowns.
    let is_interrupted = ["40", "57"].iter().any(|class| error.state.as_str().starts_with(class));
    is_interrupted || STATES.contains(&error.state) || error.retry == Retry::AfterInterruption
}

impl Worker {
    pub async fn run(self, stop: CancellationToken) {
        let mut search = Search::default();
        while !stop.is_cancelled() {
            let began = Instant::now();
            let failure = match self.try_to_follow(&mut search, &stop).await {
                Ok(None) => continue,
                Ok(Some(failure)) => failure,
                Err(error) => {
                    let kind = if is_transient(&error) { FailureKind::Transient } else { FailureKind::Lasting };
                    Failure { error, transaction: None, kind }
                }
            };
            let pause = match failure.kind {
                FailureKind::Transient => TRANSIENT_PAUSE,
                _ => began.elapsed().clamp(MIN_STOPPED_PAUSE, MAX_STOPPED_PAUSE),
            };
            if let Err(error) = self.record(failure).await {
                tracing::debug!(%error, subscription = self.subscription.name, "a failure could not be recorded");
            }
            stop.run_until_cancelled(tokio::time::sleep(pause)).await;
        }
    }

    /// `None` if nothing more is to be done under this definition.
    async fn progress(&self) -> Result<Option<Progress>> {
        let catalog = self.leader.snapshot().await?.catalog().clone();
        let is_current = catalog.subscription(self.subscription.id) == Some(&self.subscription);
        let progress = catalog.progress_of(self.subscription.id);
        let is_final = progress.failure.iter().any(|failure| failure.kind == FailureKind::Final);
        Ok((is_current && !is_final).then_some(progress))
    }

    async fn open_session(&self) -> Result<Session> {
        let catalog = self.leader.snapshot().await?.catalog().clone();
        let login = Login::of_subscription(&self.subscription, &catalog)?;
        let database = catalog.database(self.subscription.database).map(|it| it.name.clone()).unwrap_or_default();
        let mut settings = Vec::from(SETTINGS.map(|(name, value)| (name.to_owned(), value.to_owned())));
        settings.push(("application_name".to_owned(), replication::worker_name(&self.subscription)));
        let session = Session::open(self.warehouse.clone(), &login, database, &settings).await?;
        session.show_idle();
        Ok(session)
    }

    /// Returns the failure that is to be shown, if any.
    async fn try_to_follow(&self, search: &mut Search, stop: &CancellationToken) -> Result<Option<Failure>> {
        let Some(progress) = self.progress().await? else {
            stop.cancelled().await;
            return Ok(None);
        };
        let mut session = self.open_session().await?;
        let handle = session.handle().clone();
        let committing = Mutex::new(());
        let target = Target::new(&mut session);
        let mut follower = Follower::new(&self.subscription, &self.leader, target, progress, search, &committing);
        let interruption = async {
            let outcome = stop.run_until_cancelled(handle.terminated()).await.map_or(Ok(()), Err);
            drop(committing.lock().await);
            outcome
        };
        let outcome = tokio::select! {
            outcome = Box::pin(follower.run()) => outcome,
            outcome = interruption => outcome,
        };
        let failure = outcome.err().and_then(|error| self.judge(error, &mut follower));
        drop(follower);
        session.fail();
        session.close().await;
        Ok(failure)
    }

    fn judge(&self, error: SqlError, follower: &mut Follower) -> Option<Failure> {
        if is_transient(&error) {
            return Some(Failure { error, transaction: None, kind: FailureKind::Transient });
        }
        let Verdict::Blame(transaction) = follower.search.failed(&follower.batch) else { return None };
        let mut remedy = error.hint.clone().unwrap_or_else(|| {
            let remedy = match (&error.subject, error.state) {
                (None, _) => "Mend the cause.",
                (_, SqlState::INSUFFICIENT_PRIVILEGE) => "Rows are written as the table's owner, who needs that right.",
                _ => "Change the table so that it takes the rows.",
            };
            remedy.to_owned()
        });
        if let Some(lsn) = transaction {
            let name = &self.subscription.name;
            remedy +=
                &format!(" To lose the whole transaction instead, run ALTER SUBSCRIPTION {name} SKIP (lsn = '{lsn}').");
        }
        let kind = if follower.has_diverged { FailureKind::Final } else { FailureKind::Lasting };
        Some(Failure { error: error.hint(remedy), transaction, kind })
    }

    async fn record(&self, failure: Failure) -> Result<()> {
        let Some(before) = self.progress().await? else { return Ok(()) };
        let disables = self.subscription.disables_on_error && failure.kind != FailureKind::Transient;
        if before.failure.as_deref() == Some(&failure) && !disables {
            return Ok(());
        }
        // The message may quote rows.
        let table = failure.error.subject.as_ref().and_then(|subject| subject.table.as_deref());
        let transaction = failure.transaction.map(|lsn| lsn.to_string());
        let (subscription, code) = (&self.subscription.name, failure.error.state.as_str());
        tracing::warn!(
            subscription,
            code,
            table,
            transaction,
            "a subscription cannot go on; pg_stat_subscription says why"
        );
        let after = Progress { failure: Some(Arc::new(failure)), ..before.clone() };
        let changes = if disables {
            let (disabled, change) = self.subscription.altered(|it| it.is_enabled = false);
            vec![change, disabled.advance(&before, after)]
        } else {
            vec![self.subscription.advance(&before, after)]
        };
        // It needs no session, since the failure may be that there is none to be had.
        self.leader.begin().await?.commit(leader::Changes { catalog: changes, ..Default::default() }).await
    }
}
