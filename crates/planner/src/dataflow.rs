//! Which columns each physical operator has to offer, and which it reads from its inputs.

use expr::{Column, Expr};
use plan::physical::{Fetch, JoinKind, Motion, Operator, Routing};

use crate::scalar::{ColumnSet, columns_of, ids};

/// Returns the columns that an operator can output, given those of its inputs. The list is empty for `ClientData` and
/// `SplitFiles`, whose columns are whichever their node lists.
pub fn offered(operator: &Operator, inputs: &[&[Column]]) -> Vec<Column> {
    fn firsts<T>(pairs: &[(Column, T)]) -> Vec<Column> {
        pairs.iter().map(|(column, _)| *column).collect()
    }
    let extended = |added: Vec<Column>| [inputs[0], &added].concat();
    match operator {
        Operator::Scan(scan) => firsts(&scan.columns),
        Operator::SystemScan { scan, .. } => firsts(&scan.columns),
        Operator::ClientData | Operator::SplitFiles { .. } => Vec::new(),
        Operator::ParseCopy(copy) | Operator::ReadParquet { copy, .. } => copy.outputs(),
        Operator::CteScan { columns, .. } => firsts(columns),
        Operator::Values { columns, .. } | Operator::UnionAll { columns } | Operator::Recursive { columns, .. } => {
            columns.clone()
        }
        Operator::Aggregate { keys, aggregates, .. } => [keys.clone(), firsts(aggregates)].concat(),
        Operator::Series { series, .. } => extended(series.columns()),
        Operator::Project(exprs) => extended(firsts(exprs)),
        Operator::Fetch(fetch) => extended(firsts(&fetch.columns)),
        Operator::Window(window) => extended(firsts(&window.calls)),
        Operator::PiecewiseWindow(piecewise) => extended(firsts(&piecewise.window.calls)),
        Operator::RangePartition(partition) => extended(vec![partition.piece, partition.segment]),
        Operator::Coarsen(coarsen) => extended(vec![coarsen.coarse]),
        Operator::Join(join) => match join.kind {
            JoinKind::LeftSemi | JoinKind::LeftAnti => inputs[0].to_vec(),
            JoinKind::RightSemi | JoinKind::RightAnti => inputs[1].to_vec(),
            JoinKind::Mark(mark) => extended(vec![mark]),
            _ => inputs.concat(),
        },
        Operator::With { .. } => inputs[1].to_vec(),
        Operator::Filter(_)
        | Operator::Prefilter(_)
        | Operator::ApplyFilter { .. }
        | Operator::PartitionTopN(_)
        | Operator::Sort { .. }
        | Operator::Limit { .. }
        | Operator::Motion(_)
        | Operator::Checkpoint(_)
        | Operator::OnlyOn(_)
        | Operator::Delete { .. }
        | Operator::Insert { .. } => inputs[0].to_vec(),
    }
}

/// Returns the expressions that an operator evaluates.
pub fn evaluated(operator: &Operator) -> Vec<&Expr> {
    match operator {
        Operator::Scan(scan) => scan.filters.iter().collect(),
        Operator::Values { rows, .. } => rows.iter().flatten().collect(),
        Operator::Series { series, .. } => series.exprs().collect(),
        Operator::Filter(predicate) => vec![predicate],
        Operator::Project(exprs) => exprs.iter().map(|(_, expr)| expr).collect(),
        Operator::Join(join) => {
            join.keys.iter().flat_map(|key| [&key.probe, &key.build]).chain(&join.residual).collect()
        }
        Operator::Prefilter(prefilter) => prefilter.keys.iter().flat_map(|key| [&key.probe, &key.build]).collect(),
        Operator::ApplyFilter { key, .. } => key.iter().collect(),
        Operator::Aggregate { aggregates, .. } => aggregates.iter().flat_map(|(_, it)| it.exprs()).collect(),
        Operator::Window(window) => window.exprs(),
        Operator::PiecewiseWindow(piecewise) => piecewise.window.exprs(),
        Operator::RangePartition(partition) => partition.ranges.exprs().collect(),
        Operator::Coarsen(coarsen) => coarsen.ranges.exprs().collect(),
        Operator::PartitionTopN(list) => list.partition_by.iter().chain([&list.sort_key.expr]).collect(),
        Operator::Sort { keys, .. } => keys.iter().map(|key| &key.expr).collect(),
        Operator::Motion(motion) => match &motion.routing {
            Routing::Gather { merge } => merge.iter().map(|key| &key.expr).collect(),
            Routing::Redistribute { keys, .. }
            | Routing::Narrow { keys, .. }
            | Routing::CappedBroadcast { keys, .. }
            | Routing::Standby { keys } => keys.iter().collect(),
            Routing::Explicit(_) | Routing::Broadcast | Routing::RoundRobin => Vec::new(),
        },
        Operator::Insert { checks, .. } => checks.iter().map(|check| &check.violated).collect(),
        Operator::Fetch(_)
        | Operator::Delete { .. }
        | Operator::SystemScan { .. }
        | Operator::Checkpoint(_)
        | Operator::ClientData
        | Operator::SplitFiles { .. }
        | Operator::ParseCopy(_)
        | Operator::ReadParquet { .. }
        | Operator::Limit { .. }
        | Operator::UnionAll { .. }
        | Operator::With { .. }
        | Operator::CteScan { .. }
        | Operator::Recursive { .. }
        | Operator::OnlyOn(_) => Vec::new(),
    }
}

/// Returns the input columns that an operator refers to by id. Columns that it takes by position are not included.
pub fn read(operator: &Operator) -> ColumnSet {
    let bare: Vec<Column> = match operator {
        Operator::Scan(_) | Operator::Values { .. } => return ColumnSet::new(),
        Operator::Fetch(Fetch { row_id, .. }) | Operator::Delete { row_id, .. } => vec![*row_id],
        Operator::Aggregate { keys, .. } => keys.clone(),
        Operator::PiecewiseWindow(piecewise) => vec![piecewise.piece],
        Operator::Motion(Motion { routing: Routing::Explicit(column), .. }) => vec![*column],
        Operator::Insert { values, replaces, .. } => {
            values.iter().map(|(_, column)| *column).chain(replaces.iter().map(|old| old.row_id)).collect()
        }
        _ => Vec::new(),
    };
    let mut columns = columns_of(evaluated(operator));
    columns.extend(ids(&bare));
    columns
}
