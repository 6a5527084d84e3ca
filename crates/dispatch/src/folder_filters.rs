//! Finds the conditions by which the listing of an external table's files can pass over folders.

use copy::{FilteredReader, FolderFilter};
use expr::{Context, Expr};
use plan::CopyOrigin;
use plan::logical::{CopyIn, Logical};

/// `plan` has had its conditions pushed down. `None` if some reader of these files may want them all.
pub(crate) fn filter_for(origin: &CopyOrigin, plan: &Logical, context: &Context) -> Option<FolderFilter> {
    let mut loads = Vec::new();
    find_loads(plan, None, &mut loads);
    loads.retain(|(load, _)| load.origin == *origin);
    let options = &loads.first()?.0.options;
    let reader = |(load, predicate): &(&CopyIn, Option<&Expr>)| {
        let mut conditions = (*predicate)?.clone().into_conjuncts();
        conditions.retain(|it| !(it.is_volatile() || it.needs_coordinator() || it.has_program()));
        let is_of_use = !conditions.is_empty() && load.options == *options;
        is_of_use.then(|| FilteredReader { columns: load.columns.clone(), conditions })
    };
    let is_parquet = matches!(origin, CopyOrigin::External { is_parquet: true, .. });
    Some(FolderFilter {
        readers: loads.iter().map(reader).collect::<Option<_>>()?,
        options: (!is_parquet).then(|| options.clone()),
        context: context.clone(),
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
