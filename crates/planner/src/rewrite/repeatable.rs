//! Whether a plan may be run twice in the place of once.

use expr::{Aggregate, AggregateFunction, Column};
use model::Type;
use plan::logical::{Logical, ScanColumn};

use super::contains;
use crate::scalar::equal_means_same;

/// Whether every run of a plan gives the same rows, spelled the same.
pub fn is_repeatable(plan: &Logical) -> bool {
    !plan.is_volatile() && !contains(plan, &may_vary)
}

/// Whether a node may give other rows for the same input rows, which may come in another order.
fn may_vary(node: &Logical) -> bool {
    use AggregateFunction::{AnyValue, ArrayAgg, Moments, StringAgg, Sum};
    // Of `1.0` and `1.00`, whichever comes first is kept.
    let has_spellings = |column: &Column| !equal_means_same(column.ty);
    let depends_on_order = |(result, aggregate): &(Column, Aggregate)| match aggregate.function {
        Sum if !aggregate.distinct => matches!(aggregate.ty, Type::Float4 | Type::Float8),
        Moments | StringAgg | ArrayAgg | AnyValue => true,
        _ => has_spellings(result),
    };
    match node {
        Logical::Barrier { .. } | Logical::Limit { offset: 0, limit: None, .. } => false,
        // Which rows come first, and how floats round as they are added up, depend on timing.
        Logical::Limit { .. } | Logical::Window { .. } => true,
        Logical::Aggregate { keys, aggregates, .. } => {
            keys.iter().any(has_spellings) || aggregates.iter().any(depends_on_order)
        }
        Logical::GroupingSets { keys, aggregates, .. } => {
            keys.iter().any(|(key, _)| has_spellings(key)) || aggregates.iter().any(depends_on_order)
        }
        Logical::Recursive { columns, distinct, .. } => *distinct && columns.iter().any(has_spellings),
        // A view such as `pg_stat_activity` shows the moment at which it is read.
        Logical::SystemScan(_) | Logical::CopyIn(_) | Logical::Insert { .. } | Logical::Delete { .. } => true,
        Logical::Scan(_)
        | Logical::Values { .. }
        | Logical::Series { .. }
        | Logical::Filter { .. }
        | Logical::Project { .. }
        | Logical::Join { .. }
        | Logical::Sort { .. }
        | Logical::UnionAll { .. }
        | Logical::With { .. }
        | Logical::CteScan { .. } => false,
    }
}

/// Whether a copy of a plan can stand anywhere beside it. It must not name rows to be deleted, or read a recursion's round.
pub fn may_read_twice(plan: &Logical) -> bool {
    let is_bound_to_its_place = |node: &Logical| match node {
        Logical::Scan(scan) => scan.columns.iter().any(|(_, source)| *source == ScanColumn::RowId),
        _ => matches!(node, Logical::CteScan { .. }),
    };
    is_repeatable(plan) && !contains(plan, &is_bound_to_its_place)
}
