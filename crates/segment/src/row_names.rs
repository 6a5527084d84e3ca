//! Reads back the few rows that a statement has changed, to give its session the names under which to lock them.
//!
//! Invariant: either every row that was asked for is named, or none is.

use std::sync::Arc;

use executor::{MAX_NAMED_ROWS, RowNaming};
use memory::Broker;
use model::{ObjectId, Result};
use storage::Statement;

/// `None` if the statement has changed too many rows, or has made a patch. It reads the disk.
pub fn row_names(
    statement: &Statement,
    naming: &RowNaming,
    broker: &Arc<Broker>,
    terms: Option<model::catalog::ServiceTerms>,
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
