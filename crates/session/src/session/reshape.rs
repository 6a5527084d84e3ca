//! Checks or rewrites the rows of a table that is being altered, while others go on reading it and loading it.
//!
//! There are two passes. The first takes all the rows, under a lock that keeps out only UPDATE, DELETE and compaction.
//! The second shuts out all writers, and takes the rows that they added meanwhile. Readers never wait.
//!
//! Invariant: between the passes no row is deleted or moved, so the files that are new are exactly the rows that are.

use dispatch::Delivery;
use model::catalog::Index;
use model::{CommitNumber, LockMode, Result, Since};
use plan::logical::Recent;
use sql::Reshape;

use super::Session;
use crate::written::Written;

/// A guess at how many rows are added during the first pass.
const LATE_ROWS: u64 = 10_000;

impl Session {
    /// Call once the statement's changes to the catalog are part of its transaction.
    pub(super) async fn reshape(&mut self, reshape: &Reshape) -> Result<()> {
        let first_pass = self.reshape_rows(reshape, None).await?;
        self.wait_for_lock(reshape.table.id, LockMode::Exclusive).await?;
        self.reshape_rows(reshape, Some(first_pass)).await?;
        if let Some((copy, scan)) = &reshape.copy {
            self.check_look_ups(copy, scan).await?;
            if !reshape.is_rewritten_in_postgresql {
                self.note_copy_of_latest(&scan.0, &copy.columns, &reshape.table).await?;
            }
        }
        for reference in &reshape.referrers {
            let view = self.open_transaction().latest_view().await?;
            self.validate_foreign_key(reference, None, &view).await?;
        }
        Ok(())
    }

    /// Takes the rows that were committed `after` some point, or else all. Returns the point up to which it took them.
    async fn reshape_rows(&mut self, reshape: &Reshape, after: Option<CommitNumber>) -> Result<CommitNumber> {
        let Reshape { table, copy, reorganizes, assertions, validations, keys, references, .. } = reshape;
        let mut view = self.open_transaction().latest_view().await?;
        let through = view.snapshot.commit();
        if after == Some(through) {
            return Ok(through);
        }
        if !(assertions.is_empty() && validations.is_empty() && keys.is_empty()) {
            let checked = validations.iter().map(sql::Validation::table).chain([table]);
            self.pending_checks().validated_storages.extend(checked.flat_map(|table| table.storages()));
        }
        let mut new_rows = after.map(|after| Recent { since: Since::Commit(after), estimated_rows: LATE_ROWS });
        for (mut assertion, scan) in assertions.iter().cloned() {
            scan.restrict(&mut assertion.query, new_rows);
            self.assert(assertion, false, &view).await?;
        }
        if let Some((mut copy, scan)) = copy.clone() {
            scan.restrict(&mut copy, new_rows);
            let mut dispatch = self.dispatch(copy, view);
            dispatch.view.is_mirrored = self.settings.mirrors_statements();
            dispatch.options.force_motions |= reorganizes;
            self.allow_rounds(&mut dispatch);
            let mut finished = dispatch.run(&Delivery::Keep, None).await?;
            drop(dispatch);
            let rows = finished.take_row_count().await?;
            let mut written = Written::default();
            written.add(&finished, rows);
            self.open_transaction().record_write(&written, table.storages().collect(), rows);
            let first = written.first_statement().unwrap_or(finished.statement);
            new_rows = new_rows.map(|_| Recent { since: Since::Statement(first), estimated_rows: rows });
            view = self.open_transaction().latest_view().await?;
        }
        for validation in validations {
            self.validate(validation, new_rows, &view).await?;
        }
        // In new storage, COMMIT could no longer tell which rows others have added since the transaction's own check.
        let is_unconfirmed = copy.is_some() && view.work.pending_checks.keys.contains_key(&table.id);
        let is_deferred = |key: &Index| view.work.pending_checks.is_deferred(key.id, key.timing());
        let is_due = |key: &&Index| keys.contains(&key.id) || is_unconfirmed && !is_deferred(key);
        for key in table.enforced_keys().filter(is_due) {
            self.check_key(table, key, new_rows, None, &view).await?;
        }
        if is_unconfirmed {
            self.pending_checks().keys.entry(table.id).or_default().was_deferred = true;
        }
        for reference in references {
            self.validate_foreign_key(reference, new_rows, &view).await?;
        }
        Ok(through)
    }
}
