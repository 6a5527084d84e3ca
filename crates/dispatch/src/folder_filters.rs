//! Finds the conditions by which the listing of an external table's files can pass over folders.

use std::collections::BTreeSet;

use copy::{FilteredReader, FolderFilter};
use expr::{Context, Expr};
use plan::CopyOrigin;
use plan::logical::{CopyIn, Logical};

/// Whether both read the same files in the same way.
pub(crate) fn is_same_table(one: &CopyIn, other: &CopyIn) -> bool {
    one.origin == other.origin && one.options == other.options
}

/// `plan` has had its conditions pushed down. `None` if it no longer reads this table.
///
/// Tables that share a listing may have other columns. `all` are the loads of the query as it was written.
pub(crate) fn filter_for(table: &CopyIn, all: &[&CopyIn], plan: &Logical, context: &Context) -> Option<FolderFilter> {
    let mut loads = Vec::new();
    find_loads(plan, None, &mut loads);
    loads.retain(|(load, _)| is_same_table(load, table));
    let reader = |(load, predicate): &(&CopyIn, Option<&Expr>)| {
        let mut conditions = predicate.cloned().map(Expr::into_conjuncts).unwrap_or_default();
        conditions.retain(|it| !(it.is_volatile() || it.needs_coordinator() || it.has_program()));
        FilteredReader { columns: load.columns.clone(), conditions }
    };
    let is_parquet = matches!(table.origin, CopyOrigin::External { is_parquet: true, .. });
    let columns = all.iter().filter(|load| is_same_table(load, table)).flat_map(|load| &load.columns);
    let columns: BTreeSet<_> = columns.map(|(_, name)| name.clone()).collect();
    (!loads.is_empty()).then(|| FolderFilter {
        readers: loads.iter().map(reader).collect(),
        options: (!is_parquet).then(|| table.options.clone()),
        context: context.clone(),
        columns: columns.into_iter().collect(),
    })
}

/// Adds each load, with the condition that stands directly above it.
fn find_loads<'a>(plan: &'a Logical, above: Option<&'a Expr>, loads: &mut Vec<(&'a CopyIn, Option<&'a Expr>)>) {
    match plan {
        Logical::CopyIn(load) => loads.push((load, above)),
        Logical::Filter { input, predicate } => find_loads(input, Some(predicate), loads),
        _ => plan.inputs().into_iter().for_each(|input| find_loads(input, None, loads)),
    }
}
