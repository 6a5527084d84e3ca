//! Which columns each physical operator has to offer, and which it reads from its inputs.

use expr::{Column, Expr};
use plan::physical::{JoinKind, Operator, Routing};

use crate::scalar::{ColumnSet, columns_of};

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
        Operator::ParseCopy(copy) | Operator::ReadParquet { copy, .. } => firsts(&copy.columns),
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

/// Returns the input columns that an operator refers to by id. Columns that it takes by position are not included.
pub fn read(operator: &Operator) -> ColumnSet {
    match operator {
        Operator::Series { series, .. } => columns_of(series.exprs()),
        Operator::Fetch(fetch) => [fetch.row_id.id].into(),
        Operator::Filter(predicate) => predicate.columns(),
        Operator::Project(exprs) => columns_of(exprs.iter().map(|(_, expr)| expr)),
        Operator::Join(join) => {
            columns_of(join.keys.iter().flat_map(|key| [&key.probe, &key.build]).chain(&join.residual))
        }
        Operator::Prefilter(prefilter) => columns_of(prefilter.keys.iter().flat_map(|key| [&key.probe, &key.build])),
        Operator::ApplyFilter { key, .. } => columns_of(key),
        Operator::Aggregate { keys, aggregates, .. } => {
            let arguments = aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs()).flat_map(Expr::columns);
            keys.iter().map(|key| key.id).chain(arguments).collect()
        }
        Operator::Window(window) => columns_of(window.exprs()),
        Operator::PiecewiseWindow(piecewise) => {
            columns_of(piecewise.window.exprs()).into_iter().chain([piecewise.piece.id]).collect()
        }
        Operator::RangePartition(partition) => columns_of(partition.ranges.exprs()),
        Operator::Coarsen(coarsen) => columns_of(coarsen.ranges.exprs()),
        Operator::PartitionTopN(list) => columns_of(list.partition_by.iter().chain([&list.sort_key.expr])),
        Operator::Sort { keys, .. } => columns_of(keys.iter().map(|key| &key.expr)),
        Operator::Motion(motion) => match &motion.routing {
            Routing::Gather { merge } => columns_of(merge.iter().map(|key| &key.expr)),
            Routing::Redistribute { keys, .. }
            | Routing::Narrow { keys, .. }
            | Routing::CappedBroadcast { keys, .. }
            | Routing::Standby { keys } => columns_of(keys),
            Routing::Explicit(column) => [column.id].into(),
            Routing::Broadcast | Routing::RoundRobin => ColumnSet::new(),
        },
        Operator::Delete { row_id, .. } => [row_id.id].into(),
        Operator::Insert { values, checks, replaces, .. } => {
            let checked = checks.iter().flat_map(|check| check.violated.columns());
            values
                .iter()
                .map(|(_, column)| column.id)
                .chain(checked)
                .chain(replaces.iter().map(|old| old.row_id.id))
                .collect()
        }
        Operator::Scan(_)
        | Operator::SystemScan { .. }
        | Operator::Values { .. }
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
        | Operator::OnlyOn(_) => ColumnSet::new(),
    }
}
