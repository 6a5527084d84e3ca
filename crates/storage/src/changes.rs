//! Lists the rows by which two snapshots of a storage differ.
//!
//! Rows are told apart by where they are stored. So one that a compaction has moved, or whose file has been patched, is
//! both added and removed.
//!
//! Invariant: as multisets, the earlier snapshot's rows and the added ones are the later snapshot's and the removed ones.

use std::collections::HashMap;
use std::sync::Arc;

use columnar::{Deleted, FileList, RowSet, VisibleFile};
use disk::PageFile;
use model::Result;

use crate::fate::all_rows;
use crate::listing::Listing;

/// The files of `listing` that have rows which `other` lacks. All their other rows show as deleted.
pub(crate) fn rows_only_in(listing: &Listing, other: &Listing, pages: &Arc<PageFile>) -> Result<FileList> {
    let others: HashMap<_, _> = other.ids.iter().zip(other.files.iter()).collect();
    let mut files = Vec::new();
    for (id, file) in listing.ids.iter().zip(listing.files.iter()) {
        match others.get(id) {
            None => files.push(file.clone()),
            // A file's deleted rows only grow, so the counts tell which snapshot has more.
            Some(there) if there.deleted.count() > file.deleted.count() => {
                let shown = &*there.deleted.load()?.unwrap_or_default() - &*file.deleted.load()?.unwrap_or_default();
                let mut hidden = all_rows(file.summary.rows) - shown;
                hidden.optimize();
                let deleted = Deleted { settled: None, recent: vec![RowSet::placed(hidden, pages)] };
                files.push(VisibleFile { deleted, ..file.clone() });
            }
            Some(_) => {}
        }
    }
    Ok(files.into())
}
