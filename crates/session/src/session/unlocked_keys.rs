//! Keeps a transaction from working on a key that it has stored, and that another has since committed too, as can happen
//! if either has too many keys to lock.
//!
//! The check before COMMIT sees only the transaction's rows that are left by then. So the same check is made before a
//! statement changes rows of the table, and after a referential action, which reads a later snapshot than its statement.
//! It is made before each read too, unless the transaction's own keys are locked and so were those of all later commits.
//!
//! Invariant: no statement has seen two rows of its table that are equal in a key which is not deferred.

use std::collections::BTreeSet;
use std::sync::Arc;

use dispatch::{ReadView, UnconfirmedKeys, Work};
use model::{LockMode, ObjectId, Result, Since};
use plan::logical::{Logical, Recent};
use sql::Statement;

use super::Session;
use super::keys::{FEW_ROWS, own_rows};

/// Beyond so many own rows, a check starts from those of others, so that a long loop does not take the square of its length.
const MAX_ROWS_CHECKED_AGAIN: u64 = 100;

impl Session {
    pub(super) async fn check_unlocked_keys_read_by(&mut self, statement: &Statement, view: &ReadView) -> Result<()> {
        let Some(query) = statement.query() else { return Ok(()) };
        let mut roots = BTreeSet::new();
        query.root.visit(&mut |node| {
            if let Logical::Scan(scan) = node {
                roots.extend(view.catalog.root_table(scan.table.id).map(|root| root.id));
            }
        });
        let deletes_from = |root: ObjectId| matches!(statement, Statement::Write(write) if write.targets.iter().any(|it| it.root == root && it.deletes));
        let keys = &view.work.pending_checks.keys;
        for root in std::mem::take(&mut roots) {
            let Some(keys) = keys.get(&root) else { continue };
            if keys.has_unlocked_values || deletes_from(root) || self.may_have_unlocked_rival(keys, view).await? {
                roots.insert(root);
            }
        }
        if roots.is_empty() {
            return Ok(());
        }
        self.check_unlocked_keys(&roots, view).await?;
        // A portal's view may lack the transaction's latest rows.
        if Arc::ptr_eq(&view.work, &self.open_transaction().work) {
            for (_, keys) in self.pending_checks().keys.iter_mut().filter(|(id, _)| roots.contains(id)) {
                keys.unrivalled_at = keys.unrivalled_at.max(Some(view.snapshot.commit()));
            }
        }
        Ok(())
    }

    /// Whether a writer that had not locked its keys may have committed since these were checked.
    async fn may_have_unlocked_rival(&mut self, keys: &UnconfirmedKeys, view: &ReadView) -> Result<bool> {
        let Some(since) = keys.checked_at.max(keys.unrivalled_at) else { return Ok(false) };
        Box::pin(self.may_have_committed(keys.lock, LockMode::ModifyRows, since, view)).await
    }

    /// Checks the rows that these tables had in `work`, against the latest commit.
    pub(super) async fn check_unlocked_keys_before(
        &mut self,
        roots: &BTreeSet<ObjectId>,
        work: &Arc<Work>,
    ) -> Result<()> {
        let view = ReadView { work: work.clone(), ..self.open_transaction().latest_view().await? };
        self.check_unlocked_keys(roots, &view).await
    }

    async fn check_unlocked_keys(&mut self, roots: &BTreeSet<ObjectId>, view: &ReadView) -> Result<()> {
        let pending = &view.work.pending_checks;
        for (id, keys) in pending.keys.iter().filter(|(id, _)| roots.contains(id)) {
            let since = keys.checked_at.max(keys.unrivalled_at).filter(|since| *since < view.snapshot.commit());
            let Some((since, table)) = since.zip(view.catalog.root_table(*id)) else { continue };
            let rivals = match keys.rows {
                ..=MAX_ROWS_CHECKED_AGAIN => own_rows(keys.rows),
                // Others' rows may lie on any segment.
                _ if !view.leader.lost_segments().is_empty() => own_rows(keys.rows),
                _ => Recent { since: Since::Commit(since), estimated_rows: FEW_ROWS },
            };
            for key in Vec::from_iter(table.enforced_keys().filter(|key| !pending.is_deferred(key.id, key.timing()))) {
                self.check_key(table, key, Some(rivals), None, view).await?;
            }
        }
        Ok(())
    }
}
