//! Gives statements the old snapshots that they name, and runs CLONE and UNDROP.

use std::sync::Arc;

use dispatch::ReadView;
use memory::Reservation;
use model::catalog::{Distribution, Moment, Past, changed_meanwhile};
use model::{ObjectId, PastReads, Result, SqlError, SqlState};
use sql::{CallResult, ClonedRows, Invocation, Statement, TableClone};

use super::Session;
use crate::outcome::Outcome;
use crate::provisions::{Provisions, Shortage};
use crate::settings::AS_OF;
use crate::system_views::history::{HistoryCalls, PendingHistoryRequests};
use crate::written::Written;

/// Otherwise a function that has been dropped, or mended, could read and write the present with its owner's rights.
pub(super) fn definer_of_another_moment() -> SqlError {
    SqlError::denied("a SECURITY DEFINER function cannot run at another moment than that of its definition")
        .hint("Set ledgerline.as_of in a statement of its own.")
}

fn check_includes(view: &ReadView, past: &Past) -> Result<()> {
    if past.commit > view.snapshot.commit() {
        let problem = "that moment is later than the transaction's snapshot";
        return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, problem).hint("Run the transaction again."));
    }
    Ok(())
}

impl Session {
    /// Whether `ledgerline.as_of` is set.
    pub(super) fn is_in_the_past(&self) -> bool {
        !self.settings.text(AS_OF).is_empty()
    }

    /// A text such as `now` means from here on what it means now.
    pub(super) async fn set_as_of(&mut self, text: &str, local: bool) -> Result<()> {
        let moment = sql::moment_of(text, self.context())?;
        let view = self.open_transaction().latest_view().await?;
        self.view_at(&moment, view).await?;
        self.settings_to_change().set(AS_OF, Some(text), local)?;
        self.settings.moment().get_or_init(|| moment);
        Ok(())
    }

    /// The view in which a routine looks up names between its statements.
    pub(super) async fn view_of_definitions(&mut self) -> Result<ReadView> {
        let view = self.open_transaction().view().await?;
        self.at_sessions_moment(view).await
    }

    /// The same view, but of the moment that `ledgerline.as_of` names, if it is set.
    pub(super) async fn at_sessions_moment(&mut self, mut view: ReadView) -> Result<ReadView> {
        if self.is_in_the_past() {
            let moment = match self.settings.moment().get() {
                Some(moment) => moment.clone(),
                None => sql::moment_of(self.settings.text(AS_OF), self.context())?,
            };
            self.settings.moment().get_or_init(|| moment.clone());
            view = Box::pin(self.view_at(&moment, view)).await?;
        }
        if self.routines.scope.definers_commit.is_some_and(|commit| view.as_of_commit() != Some(commit)) {
            return Err(definer_of_another_moment());
        }
        Ok(view)
    }

    async fn view_at(&self, moment: &Moment, mut view: ReadView) -> Result<ReadView> {
        let (past, now) = self.find_past(moment, &mut view, false).await?;
        if !view.is_fresh {
            check_includes(&view, &past)?;
        }
        Ok(ReadView {
            is_fresh: false,
            catalog: past.catalog.clone(),
            drift: Some(past.drift.clone()),
            past: Some(Arc::new(PastReads { as_of: Some(past.commit), moments: vec![now.commit()] })),
            as_of: Some(past),
            snapshot: now,
            ..view
        })
    }

    /// Makes a policy's call at the latest commit, though its statement is of an old one.
    pub(super) async fn call_in_the_present(
        &mut self,
        call: Invocation,
        statement: &Statement,
        view: &ReadView,
    ) -> Result<(CallResult, Option<Reservation>)> {
        let past = view.as_of.as_ref().ok_or_else(|| SqlError::internal("a call leaves a past that it is not in"))?;
        let present = ReadView {
            catalog: past.drift.now.clone(),
            drift: None,
            past: view.past.as_ref().map(|reads| Arc::new(PastReads { as_of: None, moments: reads.moments.clone() })),
            as_of: None,
            ..view.clone()
        };
        let mut scope = self.routines.scope.clone();
        scope.definers_commit = None;
        scope.only_reads = true;
        let frame = self.enter_function(scope, &[(AS_OF.to_owned(), String::new())], None).await?;
        let outcome = Box::pin(self.make_call(call, statement, &present)).await;
        self.leave(frame);
        self.follow_settings();
        outcome
    }

    /// A moment may include commits that were under way when `view` was taken. That is then taken anew if it `is_unused`.
    pub(super) async fn fetch_moments(
        &mut self,
        shortage: &Shortage,
        view: &mut ReadView,
        is_unused: bool,
        provisions: &mut Provisions,
    ) -> Result<()> {
        for moment in shortage.moments() {
            let (past, _pinned) = self.find_past(moment, view, provisions.has_moments()).await?;
            let memory = view.past_memory.pop();
            if past.commit > view.snapshot.commit() && is_unused && self.routines.scope.callers_view.is_none() {
                let later = self.open_transaction().view_with(&view.work).await?;
                *view = self.at_sessions_moment(later).await?;
            }
            check_includes(view, &past)?;
            provisions.add_past(moment.clone(), past, memory);
        }
        Ok(())
    }

    /// Also returns the present in which it was found.
    async fn find_past(
        &self,
        moment: &Moment,
        view: &mut ReadView,
        is_one_of_many: bool,
    ) -> Result<(Arc<Past>, leader::Snapshot)> {
        // Whether a moment is still kept, and who may read it, are questions about the present.
        let now = if view.is_fresh { view.snapshot.clone() } else { self.leader.snapshot().await? };
        let now = self.leader.settle(moment, now).await?;
        let (mut past, mut cost) = self.leader.past(moment, &now).await?;
        let own = view.snapshot.commit();
        if !view.is_fresh && matches!(moment, Moment::Time(_)) && now.has_only_empty_commits(own, past.commit) {
            // The transaction's snapshot lacks that commit, but has the same rows and definitions.
            (past, cost) = self.leader.past(&Moment::Commit(own), &now).await?;
        }
        let memory = if is_one_of_many && cost.bytes > 0 {
            let sharing = tokio::task::spawn_blocking(move || past.sharing_definitions());
            let (shared, unshared_bytes) = sharing.await.map_err(interconnect::task_failed)?;
            past = shared;
            cost.keep_part(&self.memory, unshared_bytes)
        } else {
            cost.share(&self.memory)
        };
        view.past_memory.push(memory?);
        Ok((Arc::new(past.within(self.database_id)), now))
    }

    pub(super) fn history_calls(&self, search_path: Vec<String>) -> HistoryCalls {
        let refusal = |state, place| Err(SqlError::new(state, format!("history cannot be changed {place}")));
        let pending = match &self.transaction {
            _ if self.is_read_only() => refusal(SqlState::READ_ONLY_SQL_TRANSACTION, "in a read-only transaction"),
            Some(transaction) if transaction.has_written() => Err(PendingHistoryRequests::refuse_with_writes()),
            Some(transaction) if transaction.savepoints.is_empty() => Ok(self.history_requests.clone()),
            _ => refusal(SqlState::ACTIVE_SQL_TRANSACTION, "in a subtransaction"),
        };
        HistoryCalls { pending, search_path, context: self.context().clone() }
    }

    /// Fails if a table has been brought back and dropped again since `view`, whose UNDROP would then lose its later rows.
    /// The caller has locked it.
    async fn check_drop_is_the_last(&self, table: ObjectId, view: &ReadView) -> Result<()> {
        let last_drop = |snapshot: &leader::Snapshot| {
            let mut dropped = snapshot.state().timeline()?.dropped_tables(&view.catalog);
            dropped.find_map(|(_, it)| (it.id == table).then_some(it.commit))
        };
        let latest = self.leader.snapshot().await?;
        if last_drop(&latest) == last_drop(&view.snapshot) { Ok(()) } else { Err(changed_meanwhile()) }
    }

    pub(super) async fn clone_table(&mut self, clone: TableClone, mut view: ReadView) -> Result<Outcome> {
        let TableClone { tag, changes, source, table, storages, logs, references } = clone;
        if source == table.id {
            self.check_drop_is_the_last(source, &view).await?;
        }
        // Rows that this transaction wrote may share a key with each other, or with rows that were committed since.
        // Or with rows that only an older snapshot still has.
        let has_unconfirmed_keys = view.work.pending_checks.keys.contains_key(&source)
            || self.open_transaction().has_fixed_snapshot() && !view.work.statements.is_empty();
        let is_validated = storages.iter().any(|(from, _)| view.work.pending_checks.validated_storages.contains(from));
        self.change_catalog(&view, changes)?;
        if is_validated && view.as_of.is_none() {
            view.snapshot = self.open_transaction().latest_view().await?.snapshot;
        }
        view.is_mirrored = self.settings.mirrors_statements() && (self.is_in_block() || !references.is_empty());
        let role = self.service_terms().tenant.role;
        for ClonedRows { table, storages } in [ClonedRows { table: table.clone(), storages }].into_iter().chain(logs) {
            let mut written = Written::default();
            for (segment, statement, cloned) in
                self.warehouse.dispatcher.clone_storages(&storages, table.segments, role, &view).await?
            {
                written.statements.extend(cloned.wrote.then(|| (statement, vec![segment])));
                written.rows += cloned.rows;
            }
            let copies = if table.distribution == Distribution::Replicated { table.segments } else { 1 };
            self.open_transaction().record_write(
                &written,
                table.storages().collect(),
                written.rows / u64::from(copies),
            );
        }
        drop(view);
        for key in table.enforced_keys().filter(|_| has_unconfirmed_keys) {
            let view = self.open_transaction().latest_view().await?;
            self.check_key(&table, key, None, None, &view).await?;
        }
        for reference in &references {
            let view = self.open_transaction().latest_view().await?;
            self.validate_foreign_key(reference, None, &view).await?;
        }
        Ok(Outcome::Done(tag.to_owned()))
    }
}
