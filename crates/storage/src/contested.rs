//! Finds the committed rows that open transactions have deleted or updated.
//!
//! A segment is never told of savepoints or of attempts that were given up, so it may find too many. It leaves out no row
//! of a statement that can still commit.

use std::collections::HashMap;
use std::sync::Arc;

use disk::PageFile;
use model::{CommitNumber, Result, SqlState, TxnId};

use crate::fate::{Lookup, Since, add_rows};
use crate::moves::Rows;
use crate::write_set::TableWrites;

/// Adds the rows that these statements of one transaction have changed, where they are at `snapshot`. May use the disk.
pub(crate) fn add_changed_rows<'a>(
    all: &mut Rows,
    (txn, statements): (TxnId, impl Iterator<Item = &'a TableWrites>),
    lookup: Lookup,
    snapshot: CommitNumber,
    pages: &Arc<PageFile>,
) -> Result<()> {
    // For each patch, the file whose place it has taken.
    let mut originals = HashMap::new();
    for writes in statements {
        for (file, successor) in &writes.patched {
            originals.insert(successor.file, originals.get(file).copied().unwrap_or(*file));
        }
        let mut changed = Rows::new();
        for (file, deleted) in &writes.deleted {
            // A patch deletes its whole file.
            let rows = writes.patched.get(file).map_or(deleted, |successor| &successor.changed);
            let file = originals.get(file).copied().unwrap_or(*file);
            if file.txn != txn {
                add_rows(&mut changed, file, rows.clone(), pages)?;
            }
        }
        match (Since { lookup, read_at: writes.read_at, through: snapshot, pages }).find_live(changed, true) {
            // Another has changed one of its rows first, so this statement can never commit.
            Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {}
            found => found?.into_iter().try_for_each(|(file, rows)| add_rows(all, file, rows, pages))?,
        }
    }
    Ok(())
}
