//! Tells a scan how little the operator above it needs, so that it can decide more from zones and read less.
//!
//! A top-N needs only the first rows, and an aggregate of counts, minima and maxima needs only their totals. Of some text,
//! only the lengths may be needed. Each segment decides this alone, after it has opened the scan.
//!
//! Invariant: a scan takes no hint once a worker has read from it.

use std::sync::Arc;

use columnar::Total;
use expr::{Aggregate, AggregateFunction, Column, ColumnId, Expr, Meaning, SortKey};
use futures::StreamExt;
use model::{Batch, Layout, Result, Rule, Type};
use plan::physical::{Join, JoinKind, Node, Operator};

use crate::rowset::columns::position;
use crate::runtime::run::Run;
use crate::stream::{self, Rows};

impl Run {
    /// Takes the workers that feed a sort. If it keeps only the first rows, by a scanned column, they tell the scan how
    /// good a row must be to be among them.
    pub fn with_scan_bound(&self, sort: &Node, workers: Vec<Rows>) -> Result<Vec<Rows>> {
        let Operator::Sort { keys, limit: Some(limit) } = &sort.operator else { return Ok(workers) };
        let Some(SortKey { expr: Expr::Column(key), descending, nulls_first }) = keys.first() else {
            return Ok(workers);
        };
        let source =
            scanned(self, &sort.inputs[0], *key).filter(|_| self.local.context.rules.is_enabled(Rule::TopNPruning));
        let Some((scan, output)) = source.and_then(|(scan, output)| Some((self.opened_scan(scan)?, output))) else {
            return Ok(workers);
        };
        let Some(top_n) = scan.keep_first(*limit, output, *descending, *nulls_first)? else { return Ok(workers) };
        let key = position(key.id, &sort.inputs[0].column_ids())?;
        let worker = |rows| {
            let top_n = top_n.clone();
            stream::map(rows, move |batch| {
                top_n.observe(batch.column(key));
                Ok(batch)
            })
        };
        Ok(workers.into_iter().map(worker).collect())
    }

    /// Takes the workers of a partial aggregate. If a scan's zones can answer it, each worker ends with one more row:
    /// the totals of the rows that the scan left out.
    pub fn with_scan_totals(&self, node: &Node, workers: Vec<Rows>) -> Result<Vec<Rows>> {
        let Operator::Aggregate { keys, aggregates, partial: true } = &node.operator else { return Ok(workers) };
        let total = |output: &Column| {
            let (_, aggregate) = aggregates.iter().find(|(column, _)| column == output)?;
            total_of(aggregate, &node.inputs[0])
        };
        let is_allowed = keys.is_empty()
            && aggregates.len() == node.columns.len()
            && self.local.context.rules.is_enabled(Rule::MetadataAggregation);
        let totals = node.columns.iter().map(total).collect::<Option<Vec<_>>>().filter(|_| is_allowed);
        let Some((totals, scan)) = totals.zip(self.opened_scan(&node.inputs[0])) else { return Ok(workers) };
        if !scan.keep_totals(totals)? {
            return Ok(workers);
        }
        let layouts: Arc<[Layout]> = node.columns.iter().map(|column| column.ty.layout()).collect();
        let worker = |rows: Rows| {
            let scan = scan.clone();
            let layouts = layouts.clone();
            let totals = async move { Ok(Batch::from_rows(&layouts, &[scan.take_totals()])) };
            rows.chain(futures::stream::once(totals)).boxed()
        };
        Ok(workers.into_iter().map(worker).collect())
    }

    /// If a projection or an aggregate reads only the lengths of some text of the scan beneath it, and so do any projections
    /// between them, tells that scan.
    pub fn tell_scan_of_lengths(&self, node: &Node) {
        let (mut exprs, passed_on): (Vec<&Expr>, _) = match &node.operator {
            Operator::Project(exprs) => (exprs.iter().map(|(_, expr)| expr).collect(), &node.columns),
            Operator::Aggregate { keys, aggregates, partial: true } => {
                (aggregates.iter().flat_map(|(_, aggregate)| operands(aggregate)).collect(), keys)
            }
            _ => return,
        };
        let mut input = &node.inputs[0];
        while let Operator::Project(added) = &input.operator {
            exprs.extend(added.iter().map(|(_, expr)| expr));
            input = &input.inputs[0];
        }
        let scan = self.opened_scan(input).filter(|_| self.local.context.rules.is_enabled(Rule::LengthOnlyScan));
        let Some(scan) = scan else { return };
        let needs_no_text = |column: &Column| {
            matches!(column.ty, Type::Text | Type::Varchar(_))
                && passed_on.iter().all(|other| other.id != column.id)
                && !exprs.iter().any(|expr| reads_text_of(expr, column.id))
        };
        let columns = &input.columns;
        let outputs: Vec<usize> = (0..columns.len()).filter(|&output| needs_no_text(&columns[output])).collect();
        if !outputs.is_empty() {
            scan.keep_only_lengths(&outputs);
        }
    }

    fn opened_scan(&self, node: &Node) -> Option<Arc<columnar::Scan>> {
        self.scans.lock().get(&node.id)?.0.upgrade()
    }
}

/// The scan from which a node has this column, and its position there. Without one of the scan's rows, the node must only
/// lack the rows that have its value: it may not output others instead, nor miss an error.
fn scanned<'a>(run: &Run, node: &'a Node, column: Column) -> Option<(&'a Node, usize)> {
    match &node.operator {
        // The substitute sends this site's scanned rows to other sites.
        _ if run.substitute_for(node).is_some() => None,
        Operator::Scan(_) => Some((node, position(column.id, &node.column_ids()).ok()?)),
        Operator::Project(exprs) if exprs.iter().all(|(_, expr)| expr.is_speculable()) => {
            let made = exprs.iter().find(|(made, _)| made.id == column.id);
            scanned(run, &node.inputs[0], made.map_or(Some(column), |(_, expr)| expr.as_column())?)
        }
        Operator::Motion(_) if run.is_bypassed(node) => scanned(run, &node.inputs[0], column),
        Operator::Filter(predicate) if predicate.is_speculable() => scanned(run, &node.inputs[0], column),
        Operator::Join(Join {
            kind: JoinKind::Inner | JoinKind::Left | JoinKind::LeftSemi | JoinKind::LeftAnti | JoinKind::Mark(_),
            keys,
            residual,
            ..
        }) if keys.iter().map(|key| &key.probe).chain(residual).all(Expr::is_speculable) => {
            scanned(run, &node.inputs[0], column)
        }
        _ => None,
    }
}

/// What an aggregate reads, but for a column that it only counts.
fn operands(aggregate: &Aggregate) -> impl Iterator<Item = &Expr> {
    let only_counts = aggregate.function == AggregateFunction::Count && !aggregate.distinct;
    let args = aggregate.args.iter().filter(move |arg| !(only_counts && arg.as_column().is_some()));
    args.chain(&aggregate.filter).chain(aggregate.order_by.iter().map(|key| &key.expr))
}

/// Whether it reads more of a column than its length in bytes and whether it is NULL.
fn reads_text_of(expr: &Expr, column: ColumnId) -> bool {
    let is_column = |expr: &Expr| expr.as_column().is_some_and(|other| other.id == column);
    let mut reads = 0;
    expr.visit(&mut |part| match (part, part.arguments_of(Meaning::ByteLength)) {
        (Expr::IsNull(operand), _) => reads -= isize::from(is_column(operand)),
        (_, Some([operand])) => reads -= isize::from(is_column(operand)),
        _ => reads += isize::from(is_column(part)),
    });
    reads > 0
}

fn total_of(aggregate: &Aggregate, input: &Node) -> Option<Total> {
    if aggregate.distinct || aggregate.filter.is_some() {
        return None;
    }
    let [argument] = aggregate.args.as_slice() else {
        return (aggregate.function == AggregateFunction::Count && aggregate.args.is_empty()).then_some(Total::Rows);
    };
    let output = position(argument.as_column()?.id, &input.column_ids()).ok()?;
    match aggregate.function {
        AggregateFunction::Count => Some(Total::Count(output)),
        AggregateFunction::Min if aggregate.ty == argument.ty() => Some(Total::Min(output)),
        AggregateFunction::Max if aggregate.ty == argument.ty() => Some(Total::Max(output)),
        _ => None,
    }
}
