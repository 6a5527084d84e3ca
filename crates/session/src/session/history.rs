//! Gives statements the old snapshots that they name, and runs CLONE and UNDROP.

use std::sync::Arc;

use dispatch::ReadView;
use model::catalog::{Distribution, Moment, Past, changed_meanwhile};
use model::{ObjectId, PastReads, Result, SqlError, SqlState};
use sql::TableClone;

use super::Session;
use super::statements::Outcome;
use crate::provisions::{Provisions, Shortage};
use crate::system_views::history::{HistoryCalls, PendingHistoryRequests};
use crate::written::Written;

pub(super) const AS_OF: &str = "ledgerline.as_of";
/// A catalog takes about so many times the memory of its encoding.
const MEMORY_PER_BYTE: usize = 4;

/// Otherwise a function that has been dropped, or mended, could read and write the present with its owner's rights.
pub(super) fn definer_of_another_moment() -> SqlError {
    SqlError::denied("a SECURITY DEFINER function cannot run at another moment than that of its definition")
        .hint("Set ledgerline.as_of in a statement of its own.")
}

impl Session {
    /// Whether `ledgerline.as_of` is set.
    pub(super) fn is_in_the_past(&self) -> bool {
        !self.settings.text(AS_OF).is_empty()
    }

    /// Fails unless the setting may have this value. A text such as `now` means from here on what it means now.
    pub(super) async fn check_as_of(&mut self, text: &str) -> Result<()> {
        self.as_of = None;
        if text.is_empty() {
            return Ok(());
        }
        let view = self.open_transaction().latest_view().await?;
        self.view_as_of(text, view).await.map(drop)
    }

    /// The same view, but of the moment that `ledgerline.as_of` names.
    pub(super) async fn view_as_of(&mut self, text: &str, mut view: ReadView) -> Result<ReadView> {
        model::version::require(model::version::FormatVersion::V4, AS_OF)?;
        let moment = match self.as_of.take().filter(|(known, _)| known == text) {
            Some((_, moment)) => moment,
            None => sql::moment_of(text, self.context())?,
        };
        self.as_of = Some((text.to_owned(), moment.clone()));
        let past = self.find_past(&moment, &mut view).await?;
        Ok(ReadView {
            is_fresh: false,
            catalog: past.catalog.clone(),
            drift: Some(past.drift.clone()),
            past: Some(Arc::new(PastReads { as_of: Some(past.commit), moments: Vec::new() })),
            as_of: Some(past),
            ..view
        })
    }

    pub(super) async fn fetch_moments(
        &mut self,
        shortage: &Shortage,
        view: &ReadView,
        provisions: &mut Provisions,
    ) -> Result<()> {
        for moment in shortage.moments() {
            let mut view = view.clone();
            let past = self.find_past(moment, &mut view).await?;
            provisions.add_past(moment.clone(), past, view.past_memory.pop());
        }
        Ok(())
    }

    async fn find_past(&self, moment: &Moment, view: &mut ReadView) -> Result<Arc<Past>> {
        // Whether a moment is still kept, and who may read it, are questions about the present.
        let now = if view.is_fresh { view.snapshot.clone() } else { self.leader.snapshot().await? };
        let (past, bytes) = self.leader.past(moment, &now).await?;
        if past.commit > view.snapshot.commit() {
            let problem = "that moment is later than the transaction's snapshot";
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, problem).hint("Run the transaction again."));
        }
        view.past_memory.push(Arc::new(self.memory.keep(bytes as usize * MEMORY_PER_BYTE)?));
        Ok(Arc::new(past.within(self.database_id)))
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
        let TableClone { tag, changes, source, table, storages, references } = clone;
        if source == table.id {
            self.check_drop_is_the_last(source, &view).await?;
        }
        // Rows that this transaction wrote may share a key with each other, or with rows that were committed since.
        let has_unconfirmed_keys = view.work.pending_checks.keys.contains_key(&source);
        self.change_catalog(&view, changes)?;
        view.is_mirrored = self.settings.mirrors_statements() && (self.is_in_block() || !references.is_empty());
        let mut written = Written::default();
        for (segment, statement, cloned) in
            self.warehouse.dispatcher.clone_storages(&storages, table.segments, &view).await?
        {
            written.statements.extend(cloned.wrote.then(|| (statement, vec![segment])));
            written.rows += cloned.rows;
        }
        let copies = if table.distribution == Distribution::Replicated { table.segments } else { 1 };
        self.open_transaction().record_write(&written, table.storages().collect(), written.rows / u64::from(copies));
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
