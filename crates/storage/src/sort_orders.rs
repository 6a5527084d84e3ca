//! Copies the [`Permutation`] of each sort in a write set to the mirror, page by page, since the write set itself leaves it out.
//!
//! Invariant: a mirror knows a sort's order only once it has all of its pages.

use std::collections::BTreeMap;

use model::{Result, SqlError, TxnId};

use crate::moves::Move;
use crate::permutation::Permutation;
use crate::store::Store;
use crate::{FileId, WriteSet};

/// Names one page of one sort's order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OrderPage {
    /// The first file that the sort wrote.
    pub sort: FileId,
    pub number: u32,
}

impl WriteSet {
    /// The pages that this process has, in the order in which to send them.
    pub fn order_pages(&self) -> Vec<OrderPage> {
        let counts: BTreeMap<_, _> = self.sorted_files().map(|(sort, _, order)| (sort, order.page_count())).collect();
        counts
            .into_iter()
            .flat_map(|(sort, count)| (0..count as u32).map(move |number| OrderPage { sort, number }))
            .collect()
    }

    /// `None` if it can no longer be read. May read the disk.
    pub fn read_order(&self, page: OrderPage) -> Option<Vec<u32>> {
        let (_, _, order) = self.sorted_files().find(|(sort, ..)| *sort == page.sort)?;
        order.page(page.number as usize)
    }

    /// Each file that a sort replaced, with the name and the order of that sort.
    fn sorted_files(&self) -> impl Iterator<Item = (FileId, &Move, &Permutation)> {
        let moves = self.tables.values().flat_map(|table| table.replaced.values());
        moves.filter_map(|moved| Some((moved.first_output()?, moved, moved.permutation.as_ref()?)))
    }
}

impl Store {
    /// For a mirror that has prepared the transaction. May write to the disk.
    pub fn accept_order(&self, txn: TxnId, page: OrderPage, ranks: &[u32]) -> Result<()> {
        let unknown = || SqlError::interrupted("no such sort is prepared here");
        let writes = self.state.lock().logged.prepared.get(&txn).cloned().ok_or_else(unknown)?;
        let inputs = || writes.sorted_files().filter(|(sort, ..)| *sort == page.sort);
        let (_, moved, first) = inputs().next().ok_or_else(unknown)?;
        let rows = moved.outputs.iter().map(|(_, rows)| u64::from(*rows)).sum();
        if let Some(whole) = first.receive(page.number as usize, ranks, rows, self.permutations())? {
            inputs().for_each(|(_, _, order)| order.learn_from(&whole));
        }
        Ok(())
    }
}
