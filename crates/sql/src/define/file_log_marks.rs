//! What definitions leave in the catalog, so that a load can tell whether a file log still describes its table.

use std::time::UNIX_EPOCH;

use model::Result;
use model::catalog::{CatalogChange, Partition, Partitioning, Repartition, Split};
use model::version::{self, FormatVersion};

use super::Definer;

/// In microseconds since 1970, if the cluster's version can store a mark.
pub(super) fn present() -> Option<i64> {
    let now = model::clock::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    version::allows(FormatVersion::V5).then_some(now.as_micros() as i64)
}

/// Has a new clone count as restored, so that a file log is known to lack files. The present stands for its moment, since
/// that too is after all its entries and before any new one.
pub(super) fn mark_as_set_back(clone: &mut [Partition]) {
    let Some(now) = present() else { return };
    for partition in clone {
        let own = partition.storage;
        partition.splits.push(Split { whole: own, first: own, rest: own, restored_to: Some(now) });
    }
}

impl Definer<'_> {
    /// Dates a change that is about to take a partition's rows from its table.
    pub(super) fn mark_lost_rows(&mut self, change: &mut CatalogChange) -> Result<()> {
        match change {
            CatalogChange::Repartition(change)
                if self.catalog.root_table(change.table).is_some_and(|it| loses_rows(&it.partitioning, change)) =>
            {
                change.lost_rows_at = present();
            }
            CatalogChange::Drop(id)
                if let Some(partition) = self.catalog.partition(*id)
                    && let lost_rows_at @ Some(_) = present() =>
            {
                let mark = Repartition { table: partition.table, lost_rows_at, ..Repartition::default() };
                self.change(CatalogChange::Repartition(mark))?;
            }
            _ => {}
        }
        Ok(())
    }
}

/// A partition that is split or rewritten keeps its rows.
fn loses_rows(table: &Partitioning, change: &Repartition) -> bool {
    let is_kept = |old: &Partition| {
        let name = old.first_storage();
        change.partitions.iter().any(|new| new.first_storage() == name || new.splits.iter().any(|it| it.whole == name))
    };
    change.removed.iter().any(|id| !table.partitions.iter().find(|old| old.id == Some(*id)).is_some_and(is_kept))
}
