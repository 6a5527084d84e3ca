//! Runs DDL that must look at rows, or move some.

use dispatch::{Delivery, ReadView};
use model::Result;
use sql::Reorganize;

use super::Session;
use super::later_rows::scans_of;
use crate::outcome::Outcome;

impl Session {
    pub(super) async fn reorganize(&mut self, statement: Reorganize, mut view: ReadView) -> Result<Outcome> {
        let Reorganize { tag, root, changes, violations, assertions, validations, moves } = statement;
        // The snapshot of REPEATABLE READ may lack rows, which would then go unchecked or be left behind.
        if !view.is_fresh {
            view.snapshot = view.leader.snapshot().await?;
        }
        self.confirm_keys_before(&changes).await?;
        self.change_catalog(&view, changes)?;
        for check in violations.iter().map(|(query, _)| query).chain(assertions.iter().map(|it| &it.query)) {
            self.note_check_of_latest(check, root).await?;
        }
        for (query, error) in violations {
            if self.dispatch(query, view.clone()).run(&Delivery::Keep, None).await?.take_row_count().await? > 0 {
                return Err(error);
            }
        }
        for validation in &validations {
            self.validate(validation, None, &view).await?;
        }
        if let Some(write) = moves {
            self.write(write.clone(), view).await?;
            for scan in scans_of(&write.query) {
                self.note_copy_of_latest(&scan, &write.query.columns, &write.table).await?;
            }
        }
        for assertion in assertions {
            let view = self.open_transaction().latest_view().await?;
            self.assert(assertion, false, &view).await?;
        }
        Ok(Outcome::Done(tag.to_owned()))
    }
}
