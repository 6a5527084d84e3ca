//! Keeps a REPEATABLE READ transaction from seeing later commits through a table that its own ALTER has copied.
//!
//! A copy must take the latest rows, or it would lose some. They are then the transaction's own, and its snapshot hides none.
//! PostgreSQL does the same where it rewrites a table, but it rewrites none for a new key or partition. So if others had
//! changed the rows, the ALTER stands and may commit, but the transaction cannot read the copy.

use std::collections::BTreeSet;
use std::sync::Arc;

use dispatch::{Delivery, ReadView};
use expr::Aggregate;
use model::catalog::Table;
use model::{ObjectId, Result, Since, SqlError, SqlState, Type};
use plan::Columns;
use plan::logical::{Logical, Query, Recent, Scan};
use sql::{ScanOfRows, Statement};

use super::Session;

/// A guess at how many rows others have changed since a transaction began.
const SUPERSEDED_ROWS: u64 = 10_000;

pub(super) fn scans_of(query: &Query) -> Vec<Scan> {
    let mut scans = Vec::new();
    query.root.visit(&mut |node| {
        if let Logical::Scan(scan) = node {
            scans.push(scan.clone());
        }
    });
    scans
}

/// Fails if a statement would read rows that are later than its snapshot.
pub(super) fn check_reads(statement: &Statement, view: &ReadView) -> Result<()> {
    let later = &view.work.later_than_snapshot;
    if later.is_empty() || view.is_fresh {
        return Ok(());
    }
    let table = match statement {
        Statement::CloneTable(clone) => {
            clone.storages.iter().any(|(source, _)| later.contains(source)).then(|| clone.table.clone())
        }
        _ => {
            let mut tables = statement.query().into_iter().flat_map(scans_of).map(|scan| scan.table);
            tables.find(|table| table.storages().any(|storage| later.contains(&storage)))
        }
    };
    table.map_or(Ok(()), |table| Err(changed_since_snapshot(&table)))
}

fn changed_since_snapshot(table: &Table) -> SqlError {
    let name = &table.name.name;
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
        .detail(format!("ALTER TABLE has read rows for \"{name}\" that are later than this transaction's snapshot."))
        .hint("Run the transaction again, or begin it with LOCK TABLE.")
}

impl Session {
    /// Call once the latest rows of `source` have been copied to `target`, and while its writers are shut out.
    pub(super) async fn note_copy_of_latest(&mut self, source: &Scan, columns: &Columns, target: &Table) -> Result<()> {
        if Box::pin(self.has_changed_since_snapshot(source, columns)).await? {
            Arc::make_mut(&mut self.open_transaction().work).later_than_snapshot.extend(target.storages());
        }
        Ok(())
    }

    /// Call for a check of the rows that `root` now has. If the snapshot's differ, they may not pass it, so a clone must not take them.
    pub(super) async fn note_check_of_latest(&mut self, check: &Query, root: ObjectId) -> Result<()> {
        if !self.open_transaction().has_fixed_snapshot() {
            return Ok(());
        }
        let catalog = self.open_transaction().latest_view().await?.catalog;
        let own: BTreeSet<_> = catalog.root_table(root).iter().flat_map(|table| table.storages()).collect();
        for scan in scans_of(check) {
            let is_own = scan.table.storages().any(|storage| own.contains(&storage));
            if is_own && Box::pin(self.has_changed_since_snapshot(&scan, &check.columns)).await? {
                self.pending_checks().validated_storages.extend(scan.table.storages());
            }
        }
        Ok(())
    }

    /// Call after a copy. Its functions have read the latest rows too, where they should have read the snapshot's.
    pub(super) async fn check_look_ups(&mut self, copy: &Query, own: &ScanOfRows) -> Result<()> {
        for scan in scans_of(copy) {
            if !own.is(&scan) && Box::pin(self.has_changed_since_snapshot(&scan, &copy.columns)).await? {
                return Err(changed_since_snapshot(&scan.table));
            }
        }
        Ok(())
    }

    /// A new file may be only a compaction's. So this asks whether a row has gone, and if none has, counts them.
    async fn has_changed_since_snapshot(&mut self, scan: &Scan, columns: &Columns) -> Result<bool> {
        if !self.open_transaction().has_fixed_snapshot() {
            return Ok(false);
        }
        let now = self.open_transaction().latest_view().await?;
        let then = ReadView { later: Some(now.snapshot.clone()), ..self.open_transaction().view().await? };
        if scan.table.storages().any(|storage| then.work.later_than_snapshot.contains(&storage)) {
            return Ok(true);
        }
        if then.snapshot.commit() == now.snapshot.commit() {
            return Ok(false);
        }
        let mut count = async |recent, view: &ReadView| {
            let mut columns = columns.clone();
            let count = columns.add("count", Type::Int8);
            let rows = Logical::Scan(Scan { recent, ..scan.clone() });
            let root = rows.aggregate(Vec::new(), vec![(count, Aggregate::count_rows())]);
            let query = Query { root, outputs: vec![("count".to_owned(), count)], columns };
            self.dispatch(query, view.clone()).run(&Delivery::Keep, None).await?.take_row_count().await
        };
        let gone = Recent { since: Since::Superseded, estimated_rows: SUPERSEDED_ROWS };
        Ok(count(Some(gone), &then).await? > 0 || count(None, &then).await? != count(None, &now).await?)
    }
}
