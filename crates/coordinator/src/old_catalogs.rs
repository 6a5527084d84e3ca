//! Bounds the memory of the definitions that only idle transactions' snapshots still hold.
//!
//! Each change to a table copies its whole definition, with all of its partitions. So snapshots that were taken between the
//! turns of a feed each keep a copy, which no session has made and none pays for.
//!
//! Invariant: a snapshot is given up only if it holds a definition that has been replaced, and later snapshots have used up
//! the budget. One that a statement or a cursor is reading never is.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use model::catalog::{Catalog, Table};

use crate::LocalLog;

/// The replaced definitions may take this part of the cap.
const CAP_PER_BUDGET: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Weighing visits every relation of every snapshot, so a pause follows of so many times its processor time.
const PAUSE_FACTOR: u32 = 10;
/// About what a partition's bounds or a column's name take on the heap.
const HEAP_BYTES_PER_ITEM: usize = 48;

fn held_bytes(table: &Table) -> usize {
    let partitions = table.partitioning.partitions.as_slice();
    let columns = table.columns.as_slice();
    let items = partitions.len() + columns.len();
    size_of_val(table) + size_of_val(partitions) + size_of_val(columns) + items * HEAP_BYTES_PER_ITEM
}

fn tables_of(catalog: &Catalog) -> Vec<Arc<Table>> {
    catalog.of_all_databases().tables().cloned().collect()
}

impl LocalLog {
    pub async fn keep_old_catalogs_within(self, cap_bytes: usize) {
        let budget_bytes = cap_bytes / CAP_PER_BUDGET;
        loop {
            let mut spent = Duration::ZERO;
            // A process that holds so little altogether is within the budget.
            if !memory::has_room_for(cap_bytes / 8 * 5) {
                let log = self.clone();
                let look = move || {
                    let began = memory::processor_time();
                    log.give_up_old_catalogs(budget_bytes);
                    memory::processor_time() - began
                };
                spent = tokio::task::spawn_blocking(look).await.unwrap_or_default();
            }
            tokio::time::sleep(LOOK_EVERY.max(spent * PAUSE_FACTOR)).await;
        }
    }

    fn give_up_old_catalogs(&self, budget_bytes: usize) {
        let mut slots = self.pins.slots();
        slots.sort_by_key(|slot| std::cmp::Reverse(slot.commit));
        let latest = self.read(|state| state.catalog().clone());
        // These keep the addresses from being used again.
        let mut counted = tables_of(&latest);
        let mut addresses: HashSet<_> = counted.iter().map(Arc::as_ptr).collect();
        let mut bytes = 0;
        for of_one_commit in slots.chunk_by(|a, b| a.commit == b.commit) {
            let Some(catalog) = of_one_commit.iter().find_map(|slot| slot.catalog()) else { continue };
            let mut own = tables_of(&catalog);
            own.retain(|table| !addresses.contains(&Arc::as_ptr(table)));
            let own_bytes: usize = own.iter().map(|table| held_bytes(table)).sum();
            if bytes + own_bytes <= budget_bytes {
                bytes += own_bytes;
                addresses.extend(own.iter().map(Arc::as_ptr));
                counted.extend(own);
                continue;
            }
            let count = of_one_commit.iter().filter(|slot| slot.give_up_if_idle()).count();
            if count > 0 {
                tracing::warn!(commit = %of_one_commit[0].commit, count, "gave up idle snapshots for their old definitions");
            }
        }
    }
}
