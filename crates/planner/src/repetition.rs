//! Tells from statistics alone, before any join is planned, whether a join's keys leave it few pairs to try.

use expr::{Column, Expr};
use itertools::Itertools;
use plan::logical::{Logical, ScanColumn};

use crate::Environment;
use crate::estimate::{ColumnProfile, Origin};
use crate::scalar::uncast;

/// With no more rows than this for any key, making every pair is as quick as avoiding them.
const FEW_ROWS: f64 = 32.0;

/// Whether the plan is known to have only a few rows for any value of these keys. Tests want small tables to have many.
pub fn has_few_rows_for_each(keys: &[Expr], plan: &Logical, environment: &Environment) -> bool {
    let known = keys.iter().filter_map(|key| stored_profile(uncast(key).as_column()?, plan, environment)).collect_vec();
    let rows = known.iter().map(|key| key.origin.rows).reduce(f64::max);
    let most = rows.map(|rows| known.iter().map(ColumnProfile::largest_share).product::<f64>() * rows);
    plan.has_at_most_one_row() || environment.options.exaggeration == 0 && most.is_some_and(|most| most <= FEW_ROWS)
}

/// The statistics of the stored column whose values this one has.
fn stored_profile(column: Column, plan: &Logical, environment: &Environment) -> Option<ColumnProfile> {
    match plan {
        Logical::Scan(scan) => {
            let (_, ScanColumn::Stored(stored)) = scan.columns.iter().find(|(own, _)| *own == column)? else {
                return None;
            };
            let table = environment.statistics.get(&scan.table.id)?;
            let origin = Origin::new(column.id, table.rows.max(1.0));
            Some(ColumnProfile::stored(table.columns.get(&stored.number)?, column.ty, origin))
        }
        Logical::Project { input, exprs } => {
            stored_profile(exprs.iter().find(|(own, _)| *own == column)?.1.as_column()?, input, environment)
        }
        _ => plan.inputs().into_iter().find_map(|input| stored_profile(column, input, environment)),
    }
}
