//! Checks, once a statement's rows are stored, what it could not itself about keys that are only hints.

use dispatch::{Delivery, ReadView};
use model::{Result, Since};
use plan::logical::Recent;
use sql::{Assertion, Target};

use super::Session;
use super::keys::as_unseen_conflict;
use crate::written::Written;

/// So many values are looked up by one query.
const VALUES_AT_ONCE: usize = 10_000;

fn new_rows(written: &Written) -> Option<Recent> {
    let first = written.first_statement()?;
    Some(Recent { since: Since::Statement(first), estimated_rows: written.rows })
}

impl Session {
    /// Fails if the statement has deleted a row that another still refers to. `before` is the statement's own view.
    pub(super) async fn check_orphans(&mut self, target: &Target, written: &Written, before: &ReadView) -> Result<()> {
        let Some(new_rows) = new_rows(written) else { return Ok(()) };
        for orphans in &target.orphans {
            let after = ReadView { work: self.open_transaction().work.clone(), ..before.clone() };
            let query = orphans.query(new_rows)?;
            let fields = dispatch::fields(&query);
            let mut values = self.dispatch(query, after).run(&Delivery::Keep, None).await?.take_rows(fields);
            while let Some(batch) = values.next(VALUES_AT_ONCE).await? {
                let rows = (0..batch.rows()).map(|row| batch.row(row)).collect();
                self.assert(orphans.were_orphans_before(rows)?, false, before).await?;
            }
        }
        Ok(())
    }

    /// Fails if ON CONFLICT has stored a row that conflicts in a hint with one that its old snapshot does not show.
    pub(super) async fn check_unseen_conflicts(&mut self, target: &Target, written: &Written) -> Result<()> {
        let Some(new_rows) = new_rows(written) else { return Ok(()) };
        let table = &target.table;
        for key in table.keys().filter(|key| !table.enforces(key) && target.conflict_keys.contains(&key.id)) {
            let view = self.open_transaction().latest_view().await?;
            let assertion = Assertion::unique(&view.catalog, table, key, Some(new_rows), None)?;
            self.assert(assertion, false, &view).await.map_err(as_unseen_conflict)?;
        }
        Ok(())
    }
}
