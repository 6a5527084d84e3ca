//! What the client has run in one transaction.

use std::sync::Arc;

use model::catalog::Table;

#[derive(Default)]
pub(crate) struct ClientStatements {
    /// How many have ended, without those that committed by themselves.
    pub ended: usize,
    /// The tables of each CLUSTER among them.
    pub clustered: Vec<Vec<Arc<Table>>>,
}

impl ClientStatements {
    /// Sorting can fail, and an error after the commit would say that any other statement had been rolled back.
    pub fn tables_to_sort(&self) -> Vec<Arc<Table>> {
        if self.clustered.len() == self.ended { self.clustered.concat() } else { Vec::new() }
    }
}
