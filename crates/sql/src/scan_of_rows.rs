//! Tells the scan of the rows that an ALTER deals with from those in which its functions look values up.

use plan::logical::{Logical, Query, Recent, Scan};

/// One scan of a query. It is known by its columns, since a function may read the same table.
#[derive(Clone, Debug)]
pub struct ScanOfRows(pub Scan);

impl ScanOfRows {
    pub fn is(&self, scan: &Scan) -> bool {
        scan.columns.first() == self.0.columns.first()
    }

    /// Has this scan, and no other of the query, read only some rows.
    pub fn restrict(&self, query: &mut Query, to: Option<Recent>) {
        let mut is_found = false;
        query.root.visit_mut(&mut |node| {
            if let Logical::Scan(scan) = node
                && self.is(scan)
            {
                scan.recent = to;
                is_found = true;
            }
        });
        assert!(is_found, "the scan is of another query");
    }
}
