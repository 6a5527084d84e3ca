//! Brings a transaction's deletes up to date with what has committed since its snapshot.
//!
//! A delete [follows its row](crate::fate) through a compaction, whichever of the two commits first. So compaction takes
//! no lock while it works, is not starved by small updates every second, and does not make a REPEATABLE READ
//! transaction fail.
//!
//! Invariant: of two transactions that delete one row, the second fails.

use std::collections::HashSet;
use std::sync::Arc;

use columnar::RowSet;
use disk::PageFile;
use model::{CommitNumber, Result};

use crate::fate::{LATEST, Lookup, Since, add_rows};
use crate::moves::{MovedRows, concurrent_update};
use crate::write_set::TableWrites;

/// Fails if a committed row that these writes delete has been deleted since. Unless it `follows_sorts`, it passes a
/// row that has been sorted since. It uses the disk only for a file that has changed since.
pub(crate) fn check(lookup: Lookup, writes: &TableWrites, follows_sorts: bool, pages: &Arc<PageFile>) -> Result<()> {
    let committed = writes.deleted.iter().filter(|(file, _)| lookup(**file).is_some());
    let since = Since { lookup, read_at: writes.read_at, through: LATEST, pages };
    since.find_live(committed.map(|(file, rows)| (*file, rows.clone())).collect(), follows_sorts).map(drop)
}

/// Makes a whole transaction's writes to a table apply to the manifest as of `through`, or fails if they cannot. It may
/// read the disk. If that is [`LATEST`], the transaction's locks must keep its rows where they are meanwhile.
pub(crate) fn reconcile(
    lookup: Lookup,
    writes: &mut TableWrites,
    through: CommitNumber,
    pages: &Arc<PageFile>,
) -> Result<()> {
    if !writes.changes_rows() {
        return Ok(());
    }
    let since = Since { lookup, read_at: writes.read_at, through, pages };
    let own: HashSet<_> = writes.added.iter().map(|file| file.id).collect();
    let committed = writes.deleted.extract_if(.., |file, _| !own.contains(file)).collect();
    let still_live = since.find_live(committed, true)?;
    let mut deleted_meanwhile = MovedRows::default();
    for (file, moved) in &writes.replaced {
        let entry = lookup(*file).filter(|entry| entry.moved.is_none()).ok_or_else(concurrent_update)?;
        let unseen = since.deletes(&entry)?;
        if !unseen.is_empty() {
            deleted_meanwhile.add(moved, &*RowSet::union(&unseen, pages)?)?;
        }
    }
    for (file, rows) in still_live.into_iter().chain(deleted_meanwhile.follow(pages)?) {
        add_rows(&mut writes.deleted, file, rows, pages)?;
    }
    writes.drop_emptied_files();
    Ok(())
}
