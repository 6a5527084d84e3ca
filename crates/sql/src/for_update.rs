//! Finds the rows that a SELECT ... FOR UPDATE must lock.
//!
//! They are those that a DELETE with the same WHERE would take. So the session runs that DELETE, to have the rows named
//! and not deleted, and then runs the query at the same snapshot.
//!
//! Invariant: at one snapshot, the DELETE finds every row that the query reads.

use expr::{Aggregate, Column, Expr};
use model::Type;
use model::catalog::Distribution;
use plan::logical::{Logical, Query, ScanColumn};

/// `None` unless the query only filters one table, by a condition that is the same each time. Any other locks whole tables.
pub fn search_for_locked_rows(query: &Query) -> Option<Query> {
    let mut node = &query.root;
    while let Logical::Project { input, .. } | Logical::Sort { input, .. } = node {
        node = input;
    }
    let (node, predicate) = match node {
        Logical::Filter { input, predicate } => (&**input, predicate.clone()),
        unfiltered => (unfiltered, Expr::TRUE),
    };
    let Logical::Scan(scan) = node else { return None };
    if predicate.is_volatile() || predicate.needs_coordinator() || scan.table.distribution == Distribution::Replicated {
        return None;
    }
    let mut scan = scan.clone();
    let mut columns = query.columns.clone();
    let segment_id: Column = scan.columns.iter().find(|(_, source)| *source == ScanColumn::SegmentId)?.0;
    let row_id = columns.add("row_id", Type::Int8);
    let count = columns.add("count", Type::Int8);
    scan.columns.push((row_id, ScanColumn::RowId));
    let table = scan.table.clone();
    if table.storages().any(|storage| storage.split_moment().is_some()) {
        return None;
    }
    let input = Box::new(Logical::Scan(scan).filter(predicate));
    let found = Logical::Delete { input, table, segment_id, row_id, if_repeated: None };
    let root = found.aggregate(Vec::new(), vec![(count, Aggregate::count_rows())]);
    Some(Query { root, outputs: vec![("count".to_owned(), count)], columns })
}
