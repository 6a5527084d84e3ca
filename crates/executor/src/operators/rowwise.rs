//! The operators that keep nothing from one batch to the next.

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::buffer::BooleanBuffer;
use expr::{Column, Context, Evaluator, EvaluatorList, Expr};
use futures::TryStreamExt;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Layout, Result, Value};
use plan::physical::Node;

use crate::rowset::columns::{ids, position, positions};
use crate::rowset::oversize::{self, BatchSizeCheck};
use crate::stream::{self, Rows};

/// Keeps the columns at these positions.
pub fn select(workers: Vec<Rows>, positions: &[usize]) -> Vec<Rows> {
    let select = |rows| {
        let positions = positions.to_vec();
        stream::map(rows, move |batch| Ok(batch.project(&positions)))
    };
    workers.into_iter().map(select).collect()
}

/// A filter or a projection, with its expressions compiled.
pub type Compiled = Arc<dyn Fn(&Batch) -> Result<Batch> + Send + Sync>;

pub fn evaluate_all(workers: Vec<Rows>, step: Compiled) -> Vec<Rows> {
    let worker = |mut rows: Rows| {
        let step = step.clone();
        stream::generate(|output| async move {
            let mut pending = Vec::new();
            while let Some(batch) = rows.try_next().await? {
                pending.push(batch);
                while let Some(result) = oversize::apply_to_next(&mut pending, &*step)? {
                    output.emit(result).await;
                }
            }
            Ok(())
        })
    };
    workers.into_iter().map(worker).collect()
}

/// The rows whose bit is set. If that is all or none of them, nothing is copied.
pub fn keep(batch: Batch, bits: BooleanBuffer) -> Result<Batch> {
    match bits.count_set_bits() {
        all if all == batch.rows() => Ok(batch),
        0 => Ok(batch.slice(0, 0)),
        _ => batch.filter(&BooleanArray::new(bits, None)),
    }
}

/// Cuts a batch of any size into equal batches of at most the usual size.
pub fn usual_batches(batch: Batch) -> impl Iterator<Item = Batch> {
    let rows = batch.rows();
    let count = batch.rows().div_ceil(BATCH_ROWS);
    let size = rows.div_ceil(count.max(1)).next_multiple_of(64).max(1);
    (0..rows).step_by(size).map(move |start| batch.slice(start, size.min(rows - start)))
}

/// A short expression may have a long value, so only the first part of the rows is computed before any is read.
pub fn values(node: &Node, columns: &[Column], rows: &[Vec<Expr>], context: &Context) -> Result<Rows> {
    let wanted = positions(&node.columns, &ids(columns))?;
    let layouts: Vec<_> = wanted.iter().map(|&position| columns[position].ty.layout()).collect();
    let first = part_of_values(rows, &wanted, &layouts, context);
    let rest = first.as_ref().map_or(Vec::new(), |first| rows[first.rows()..].to_vec());
    let context = context.clone();
    let mut done = 0;
    // A value that fails does so only if the rows are read.
    let mut batches = first.map(usual_batches);
    Ok(stream::pull(move || {
        loop {
            let next = batches.as_mut().map(Iterator::next).map_err(|error| error.clone())?;
            if next.is_some() || done == rest.len() {
                return Ok(next);
            }
            let part = part_of_values(&rest[done..], &wanted, &layouts, &context);
            done += part.as_ref().map_or(0, Batch::rows);
            batches = part.map(usual_batches);
        }
    }))
}

/// The first rows, up to the one with which the computed values fill a batch. Literals have been paid for with the plan.
fn part_of_values(rows: &[Vec<Expr>], wanted: &[usize], layouts: &[Layout], context: &Context) -> Result<Batch> {
    // As in PostgreSQL, one row makes all its calls, from left to right, before the next makes any.
    let mut in_order: Vec<(usize, usize)> = wanted.iter().copied().zip(0..).collect();
    in_order.sort_unstable();
    let mut columns = vec![Vec::new(); wanted.len()];
    let mut computed_bytes = 0;
    let mut count = 0;
    while count < rows.len() && computed_bytes < BATCH_BYTES {
        for &(position, column) in &in_order {
            let value = match &rows[count][position] {
                Expr::Literal(value, _) => value.clone(),
                expr => expr::evaluate_constant(expr, context).inspect(|value| computed_bytes += value.heap_bytes())?,
            };
            columns[column].push(value);
        }
        count += 1;
    }
    let array = |(values, layout): (Vec<Value>, &Layout)| memory::refusable(|| Value::to_array(*layout, &values));
    Ok(Batch::new(columns.into_iter().zip(layouts).map(array).collect(), count))
}

pub fn filter(node: &Node, predicate: &Expr, context: &Context) -> Result<Compiled> {
    let available = node.inputs[0].column_ids();
    let predicate = Evaluator::new(predicate, &available, context)?;
    let outputs = positions(&node.columns, &available)?;
    Ok(Arc::new(move |batch: &Batch| keep(batch.project(&outputs), predicate.select(batch)?)))
}

/// How a projection makes one of its columns.
enum ColumnSource {
    Passed(usize),
    /// Passed, but not for the first time, so it makes the rows wider.
    Repeated(usize),
    /// By the expression at this position of the list.
    Computed(usize),
}

pub fn project(node: &Node, exprs: &[(Column, Expr)], context: &Context) -> Result<Compiled> {
    let available = node.inputs[0].column_ids();
    let mut is_passed = vec![false; available.len()];
    let mut computed = Vec::new();
    let compile = |column: &Column| {
        let source = match exprs.iter().find(|(defined, _)| defined.id == column.id) {
            None => position(column.id, &available)?,
            Some((_, Expr::Column(source))) => position(source.id, &available)?,
            Some((_, expr)) => {
                computed.push(expr);
                return Ok(ColumnSource::Computed(computed.len() - 1));
            }
        };
        Ok(if std::mem::replace(&mut is_passed[source], true) {
            ColumnSource::Repeated(source)
        } else {
            ColumnSource::Passed(source)
        })
    };
    let columns = node.columns.iter().map(compile).collect::<Result<Vec<_>>>()?;
    let computed = EvaluatorList::new(&computed, &available, context)?;
    Ok(Arc::new(move |batch: &Batch| {
        let evaluation = computed.on(batch);
        let mut size_check = BatchSizeCheck::default();
        let make = |made: &ColumnSource| match made {
            ColumnSource::Passed(position) => Ok(batch.column(*position).clone()),
            ColumnSource::Repeated(position) => size_check.add(batch.column(*position).clone()),
            ColumnSource::Computed(position) => size_check.add(evaluation.evaluate(*position)?),
        };
        Ok(Batch::new(columns.iter().map(make).collect::<Result<_>>()?, batch.rows()))
    }))
}
