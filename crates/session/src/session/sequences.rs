//! Keeps the session's running queries on the counters that its transaction has now.

use std::sync::Arc;

use leader::Drawer;
use model::catalog::{CatalogChange, Relation};
use model::{ObjectId, Result};
use sql::Statement;

use super::Session;

impl Session {
    pub(super) fn update_own_sequences(&self) {
        let transaction = self.transaction.as_ref();
        let drawer = Drawer {
            txn: transaction.and_then(|transaction| transaction.id()),
            session: self.advisory.holder(),
            patience: self.settings.timeout("lock_timeout"),
        };
        self.own_sequences.follow(drawer, transaction.map_or(&[], |transaction| &transaction.work.catalog));
    }

    pub(super) fn update_sequences_of_running_queries(&self) {
        if Arc::strong_count(&self.own_sequences) > 1 {
            self.update_own_sequences();
        }
    }

    /// Call before a statement gives this sequence a new counter, which is to go on from the old one.
    pub(super) async fn continue_sequence(&mut self, id: ObjectId, statement: &Statement) -> Result<()> {
        let Statement::Define { changes, .. } = statement else { return Ok(()) };
        self.update_own_sequences();
        let last = changes.iter().rev().find_map(|change| match change {
            CatalogChange::Replace { new: Relation::Sequence(new), .. } if new.id == id => Some(new),
            _ => None,
        });
        let Some(new) = last else { return Ok(()) };
        self.own_sequences.continue_as(new, &self.leader).await
    }
}
