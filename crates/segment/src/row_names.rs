//! Reads back the few rows that a statement has changed, to give its session the names under which to lock them.
//!
//! Invariant: either every row that was asked for is named, or none is.

use std::sync::Arc;

use executor::{MAX_NAMED_ROWS, RowNaming};
use memory::Broker;
use model::catalog::ServiceTerms;
use model::{ObjectId, Result};
use parking_lot::Mutex;
use storage::Statement;

/// Names the rows of one job.
pub struct RowNamer {
    naming: Arc<RowNaming>,
    broker: Arc<Broker>,
    terms: Option<ServiceTerms>,
    names: Mutex<Option<Vec<(ObjectId, u64)>>>,
}

impl RowNamer {
    pub fn new(naming: Arc<RowNaming>, broker: Arc<Broker>, terms: Option<ServiceTerms>) -> RowNamer {
        RowNamer { naming, broker, terms, names: Mutex::default() }
    }

    /// Call once the statement has made all of its changes.
    pub fn name_rows_of(&self, statement: &Statement) -> Result<()> {
        if statement.storages_written().is_empty() {
            return Ok(());
        }
        if self.naming.only_names && !self.naming.is_tentative {
            statement.check_deleted_rows_are_live()?;
        }
        *self.names.lock() = row_names(statement, &self.naming, &self.broker, self.terms)?;
        Ok(())
    }

    pub fn take_names(&self) -> Option<Vec<(ObjectId, u64)>> {
        self.names.lock().take()
    }
}

/// `None` if the statement has changed too many rows, or has made a patch. It reads the disk.
fn row_names(
    statement: &Statement,
    naming: &RowNaming,
    broker: &Arc<Broker>,
    terms: Option<ServiceTerms>,
) -> Result<Option<Vec<(ObjectId, u64)>>> {
    let written = statement.storages_written();
    let memory = broker.account(0, false);
    memory.set_terms(terms.unwrap_or_default(), 1);
    let mut names = Vec::new();
    for table in &naming.tables {
        for (keys, are_new) in [(&table.old, false), (&table.new, true)] {
            if keys.is_empty() {
                continue;
            }
            let mut rows = Vec::new();
            for &storage in written.iter().filter(|storage| table.storages.binary_search(storage).is_ok()) {
                let more = if are_new { statement.new_rows(storage) } else { statement.old_rows(storage)? };
                let Some(more) = more else { return Ok(None) };
                rows.extend(more);
                if rows.iter().map(|(_, rows)| rows.count()).sum::<u64>() > MAX_NAMED_ROWS {
                    return Ok(None);
                }
            }
            for key in keys.iter().filter(|_| !rows.is_empty()) {
                names.extend(key.names_of(&rows, &memory)?.into_iter().map(|name| (table.root, name)));
            }
        }
    }
    Ok(Some(names))
}
