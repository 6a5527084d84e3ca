//! Fits a query to the segments that its tables lie on, which change as the cluster grows and shrinks.

use std::collections::HashSet;
use std::sync::Arc;

use leader::LeaderHandle;
use model::catalog::{Catalog, Distribution, Spreading, Table};
use plan::CopyOrigin;
use plan::logical::{Logical, Query, Scan, ScanColumn};

/// How many segments a query runs on. Tables that all have yet to spread are thus joined as they were before the cluster
/// grew, and spare segments are left alone.
pub(crate) fn segments_for(query: &Query, leader: &LeaderHandle) -> u16 {
    let layout = leader.layout();
    let mut widest = None;
    // A replicated table that is only read has all of its rows on any segments that the others need.
    let mut widest_replicated = None;
    query.root.visit(&mut |node| {
        let (table, segments) = match node {
            Logical::Scan(Scan { table, .. }) | Logical::Delete { table, .. } => (table, table.segments),
            Logical::Insert { table, .. } => (table, table.written_segments()),
            _ => return,
        };
        let is_pinned = table.spreading == Some(Spreading::Pinned);
        let is_copied = matches!(node, Logical::Scan(_)) && table.distribution == Distribution::Replicated;
        let widest = if is_copied && !is_pinned { &mut widest_replicated } else { &mut widest };
        *widest = (*widest).max(Some(if is_pinned { segments.max(layout.width()) } else { segments }));
    });
    for load in query.root.loads() {
        widest = widest.max(match load.origin {
            // Its files are given to segments before it is planned, so it needs a number that never falls.
            CopyOrigin::Files { .. } => Some(layout.segment_count()),
            // Any host may have some of its files.
            CopyOrigin::External { .. } => Some(layout.width()),
            _ => None,
        });
    }
    widest.or(widest_replicated).unwrap_or(layout.width())
}

/// Makes a query right for a snapshot with this catalog, though it was bound by another, as the check of a foreign key
/// may have been. A table that it only reads was not locked, and may have moved in between.
pub fn follow_moved_tables(query: &mut Query, catalog: &Catalog) {
    let moved = |table: &Table| {
        let layout_of =
            |table: &Table| (table.segments, table.home_segments(), table.written_segments(), table.is_moving());
        // A statement that attaches or rewrites a table keeps its id, and means other storages than the catalog's.
        let has_its_rows = |now: &&Arc<Table>| {
            let storages: HashSet<_> = now.storages().collect();
            table.storages().any(|storage| storages.contains(&storage))
        };
        catalog.root_table(table.id).filter(|now| layout_of(now) != layout_of(table)).filter(has_its_rows)
    };
    query.root.visit_mut(&mut |node| match node {
        Logical::Scan(scan) if let Some(now) = moved(&scan.table) => {
            // This holds at either snapshot.
            let table = Arc::make_mut(&mut scan.table);
            if table.distribution == Distribution::Replicated {
                // One that finds rows to delete must do so in every copy.
                let is_for_delete = scan.columns.iter().any(|(_, source)| *source == ScanColumn::RowId);
                table.segments = if is_for_delete { now.segments } else { table.segments.min(now.segments) };
            } else {
                table.spreading = Some(Spreading::Moving { from: table.segments, to: now.home_segments() });
                table.segments = table.segments.max(now.segments);
            }
        }
        Logical::Insert { table, .. } | Logical::Delete { table, .. } if let Some(now) = moved(table) => {
            let table = Arc::make_mut(table);
            table.segments = now.segments;
            table.spreading = now.spreading;
        }
        _ => {}
    });
}
