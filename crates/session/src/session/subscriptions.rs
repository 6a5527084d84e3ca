//! Runs the statements that define a subscription, and lets its worker do what no SQL can ask for.

use dispatch::ReadView;
use model::catalog::{Catalog, CatalogChange};
use model::{Result, RoleId, SqlError, SqlState, Type, Value};
use replication::{Defined, NewSlot};
use sql::{Parsed, SubscriptionStatement};

use super::Session;
use super::statements::done;
use crate::copy_in::CopySource;
use crate::outcome::Outcome;

fn left_unfinished(cause: SqlError) -> SqlError {
    SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "the subscription was created, but may be unfinished")
        .detail(format!("It failed with: {cause}."))
        .hint("If it is disabled, drop it and create it again.")
}

impl Session {
    pub(super) async fn define_subscription(
        &mut self,
        statement: SubscriptionStatement,
        view: ReadView,
    ) -> Result<Outcome> {
        let tag = statement.tag();
        // It may wait long for the source, and must not hold a snapshot meanwhile.
        let catalog = view.catalog.clone();
        drop(view);
        if statement.works_at_source() && self.check_may_commit(tag).is_ok() {
            return Box::pin(self.redefine_alone(statement, catalog)).await.and(done(tag));
        }
        let defined = self.define(statement, &catalog).await?;
        if let Some(mut slot) = self.adopt_definition(defined).await? {
            self.commit_undisturbed().await?;
            pause_points::reach("created").await;
            let finish = async {
                let (rest, outcome) = match slot.keep().await {
                    Err(taken) if taken.state == SqlState::DUPLICATE_OBJECT => (slot.withdrawal(), Err(taken)),
                    kept => (kept?, Ok(())),
                };
                pause_points::reach("slot").await;
                self.begin_statement(None)?;
                self.adopt_definition(rest).await?;
                self.commit_undisturbed().await.map(|()| outcome)
            };
            let finished = finish.await;
            if finished.is_err() {
                let catalog = self.leader.snapshot().await.map_err(left_unfinished)?.catalog().clone();
                slot.drop_if_orphaned(&catalog).await.map_err(left_unfinished)?;
            }
            let outcome = finished.map_err(left_unfinished)?;
            self.begin_statement(None)?;
            outcome?;
        }
        done(tag)
    }

    async fn define(&self, statement: SubscriptionStatement, catalog: &Catalog) -> Result<Defined> {
        let is_alone = self.check_may_commit(statement.tag());
        replication::Definer { catalog, leader: &self.leader, memory: &self.memory, is_alone }.run(statement).await
    }

    /// Runs and commits it, and again if the subscription has changed meanwhile, as when its worker has finished a copy.
    async fn redefine_alone(&mut self, mut statement: SubscriptionStatement, mut catalog: Catalog) -> Result<()> {
        let mut is_first = true;
        loop {
            let mut defined = self.define(statement.clone(), &catalog).await?;
            defined.notices.retain(|_| is_first);
            is_first = false;
            pause_points::reach("redefined").await;
            let commit = async {
                self.adopt_definition(defined).await?;
                self.commit_undisturbed().await
            };
            let error = match commit.await {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => error,
                outcome => return outcome.and_then(|()| self.begin_statement(None)),
            };
            catalog = self.leader.snapshot().await?.catalog().within(statement.subscription.database);
            let changed = catalog.subscription(statement.subscription.id).filter(|now| **now != statement.subscription);
            statement.subscription = changed.ok_or(error)?.clone();
            self.roll_back();
            self.begin_statement(None)?;
        }
    }

    async fn adopt_definition(&mut self, Defined { changes, notices, new_slot }: Defined) -> Result<Option<NewSlot>> {
        self.notices.extend(notices);
        let view = self.open_transaction().view().await?;
        self.change_catalog(&view, changes).map(|()| new_slot)
    }

    /// A cancel must not abandon a commit halfway.
    async fn commit_undisturbed(&mut self) -> Result<()> {
        self.guard.defer_interruptions(true);
        let outcome = Box::pin(self.commit()).await;
        self.guard.defer_interruptions(false);
        outcome
    }

    /// Has the open transaction treat foreign keys [as a replica's](dispatch::PendingChecks::is_replica). Its statements
    /// may end in the middle of the source's, so deferrable keys are checked at COMMIT too.
    pub fn act_as_replica(&mut self) {
        self.pending_checks().is_replica = true;
        self.pending_checks().set_deferred(None, true);
    }

    /// Whether a subscription may write a table's few changes by one MERGE.
    pub fn merges_changes(&self) -> bool {
        self.settings.is_on("ledgerline.merged_changes")
    }

    /// The catalog by which the open transaction's next statement would be bound.
    pub async fn catalog(&mut self) -> Result<Catalog> {
        Ok(self.open_transaction().view().await?.catalog)
    }

    /// Runs a write as a table's owner, so that the functions in its defaults and checks gain no rights.
    pub async fn execute_as(
        &mut self,
        role: RoleId,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
        rows: &mut impl CopySource,
    ) -> Result<Outcome> {
        let view = self.open_transaction().view().await?;
        let outcome = self.guard().run(Box::pin(self.run_restricted(role, parsed, parameters, view, rows))).await;
        self.bound_memory = None;
        outcome
    }

    /// Adds a subscription's progress to the open transaction. It is no definition, so it is not audited.
    pub async fn record_progress(&mut self, changes: Vec<CatalogChange>) -> Result<()> {
        let view = self.open_transaction().view().await?;
        self.open_transaction().change_catalog(&view, changes, None)
    }
}
