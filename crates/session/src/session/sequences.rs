//! Keeps the session's running queries on the counters that its transaction has now.

use std::sync::Arc;

use dispatch::ReadView;
use leader::SequenceCaller;
use model::Result;
use model::catalog::Sequence;
use sql::Statement;

use super::Session;

impl Session {
    pub(super) fn update_own_sequences(&self) {
        let transaction = self.transaction.as_ref();
        let caller = SequenceCaller {
            txn: transaction.and_then(|transaction| transaction.id()),
            session: self.advisory.holder(),
            timeout: self.settings.timeout("lock_timeout"),
            fences: [
                transaction.and_then(|transaction| Some(transaction.begun_writer()?.fence())),
                self.advisory.fence(),
            ],
        };
        self.own_sequences.follow(caller, transaction.map_or(&[], |transaction| &transaction.work.catalog));
    }

    pub(super) fn update_sequences_of_running_queries(&self) {
        if Arc::strong_count(&self.own_sequences) > 1 {
            self.update_own_sequences();
        }
    }

    /// The leader can leave the `setval` of a new sequence to its transaction's commit only if it knows that transaction.
    pub(super) async fn begin_for_setval(&mut self, statement: &Statement, view: &mut ReadView) -> Result<()> {
        let (Statement::Query(query) | Statement::Declare { query, .. }) = statement else { return Ok(()) };
        let mut sets_sequence = false;
        query.root.visit(&mut |node| sets_sequence |= node.exprs().into_iter().any(|expr| expr.sets_sequence()));
        if sets_sequence {
            view.txn = Some(self.open_transaction().writer().await?.id());
        }
        Ok(())
    }

    /// Call before a statement gives these sequences new counters, which are to go on from the old ones.
    pub(super) async fn continue_sequences(&mut self, sequences: &[Arc<Sequence>]) -> Result<()> {
        if !sequences.is_empty() {
            self.update_own_sequences();
        }
        for new in sequences {
            self.own_sequences.continue_as(new, &self.leader).await?;
        }
        Ok(())
    }
}
