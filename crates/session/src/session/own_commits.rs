//! Decides whether a statement may commit anything apart from its transaction, and what an error then says.
//!
//! | Statement | Commits | When it may not |
//! |---|---|---|
//! | COPY with FILE_LOG | the transaction, at each round | 25001 |
//! | CREATE SUBSCRIPTION that makes a slot | the definition, before the slot is lasting | 25001 |
//! | DISCARD ALL | the drop of the temporary tables | 25001 |
//! | CALL, DO | the transaction, at each COMMIT | 2D000 |
//! | VACUUM | compactions, which no query can see | 25001 |
//! | CLUSTER | the same, once its transaction has ended | sorts in the background |
//!
//! An [export](super::external) publishes its files in any transaction, and does not end that.
//!
//! Invariant: nothing but a COMMIT or a ROLLBACK that the user wrote ends a transaction that another statement is part of.

use std::sync::Arc;

use dispatch::ReadView;
use model::catalog::{CatalogChange, Table};
use model::{Result, SqlError, SqlState};

use super::Session;
use super::statements::done;
use crate::outcome::Outcome;

fn inside_transaction(verb: &str) -> SqlError {
    SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, format!("{verb} cannot run inside a transaction block"))
}

impl Session {
    /// Fails in a block, a routine or a query string of several statements, and after another statement of a pipeline.
    pub(super) fn check_may_commit(&self, verb: &str) -> Result<()> {
        let is_first = self.transaction.as_ref().is_none_or(|open| open.client_statements.ended == 0);
        if is_first && self.commits_next() { Ok(()) } else { Err(inside_transaction(verb)) }
    }

    /// As in PostgreSQL, a procedure's COMMIT may take the earlier statements of a pipeline with it.
    pub(super) fn may_procedure_commit(&self) -> bool {
        if self.routines.is_running() { self.routines.scope.may_end_transaction } else { self.commits_next() }
    }

    /// The error as the client must hear it.
    pub fn account_for_kept_work(&self, error: SqlError) -> SqlError {
        self.kept_work.account_for(error, &self.routines.runtime)
    }

    pub(super) async fn vacuum(&mut self, tables: &[Arc<Table>], view: ReadView) -> Result<Outcome> {
        // Its snapshot would keep every file that it replaces, and on a full disk each step needs the room of the last.
        let leader = view.leader.clone();
        drop(view);
        let open = self.open_transaction();
        // Its compactions would wait for ever for a lock of this transaction's.
        if open.must_last || open.has_locked_or_written() || self.is_in_block() {
            return Err(inside_transaction("VACUUM"));
        }
        for table in tables {
            leader.compact(table, self.advisory.holder(), self.settings.timeout("lock_timeout")).await?;
        }
        done("VACUUM")
    }

    /// Only declares the order. Sorting takes many transactions, which must see that and must not wait for this one's locks.
    pub(super) fn cluster(
        &mut self,
        tables: Vec<Arc<Table>>,
        changes: Vec<CatalogChange>,
        view: &ReadView,
    ) -> Result<Outcome> {
        if !changes.is_empty() {
            self.change_catalog(view, changes)?;
        }
        if !self.is_in_block() {
            self.open_transaction().client_statements.clustered.push(tables);
        }
        done("CLUSTER")
    }

    /// Call once the transaction of their CLUSTER has committed.
    pub(super) async fn sort(&mut self, tables: &[Arc<Table>]) -> Result<()> {
        for table in tables {
            let sorted = self.leader.cluster(table, self.advisory.holder(), self.settings.timeout("lock_timeout"));
            self.guard().run(Box::pin(sorted)).await?;
        }
        Ok(())
    }
}
