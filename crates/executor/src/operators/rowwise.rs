//! The operators that keep nothing from one batch to the next.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::buffer::BooleanBuffer;
use expr::{Column, Context, EvaluatorList, Expr};
use futures::TryStreamExt;
use model::batch::BATCH_ROWS;
use model::view::ColumnView;
use model::{Batch, BatchView, Result, Value};
use plan::physical::Node;

use crate::rowset::columns::{ids, position, positions};
use crate::rowset::oversize::{self, BatchSizeCheck};
use crate::rowset::reads::{ColumnsRead, ViewEvaluator};
use crate::stream::{self, Rows, Views};

/// Keeps the columns at these positions.
pub fn select(workers: Vec<Rows>, positions: &[usize]) -> Vec<Rows> {
    let select = |rows: Rows| {
        let positions = positions.to_vec();
        stream::map(rows, move |batch| Ok(batch.project(&positions)))
    };
    workers.into_iter().map(select).collect()
}

fn evaluate_all(
    workers: Vec<Views>,
    step: impl Fn(&BatchView) -> Result<BatchView> + Send + Sync + 'static,
) -> Vec<Views> {
    let step = Arc::new(step);
    let worker = |mut rows: Views| {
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

pub fn values(node: &Node, columns: &[Column], rows: &[Vec<Expr>], context: &Context) -> Result<Rows> {
    let wanted = positions(&node.columns, &ids(columns))?;
    // A value that fails does so only if the rows are read.
    let mut batches = batch_of_values(columns, &wanted, rows, context).map(usual_batches);
    Ok(stream::pull(move || batches.as_mut().map(Iterator::next).map_err(|error| error.clone())))
}

fn batch_of_values(columns: &[Column], wanted: &[usize], rows: &[Vec<Expr>], context: &Context) -> Result<Batch> {
    let value = |expr: &Expr| match expr {
        Expr::Literal(value, _) => Ok(value.clone()),
        _ => expr::evaluate_constant(expr, context),
    };
    // As in PostgreSQL, one row makes all its calls before the next makes any.
    let mut called = HashMap::new();
    for (number, row) in rows.iter().enumerate() {
        for (position, expr) in row.iter().enumerate().filter(|(it, expr)| expr.is_volatile() && wanted.contains(it)) {
            called.insert((number, position), value(expr)?);
        }
    }
    let column = |&position: &usize| {
        let cell = |(number, row): (usize, &Vec<Expr>)| match called.remove(&(number, position)) {
            Some(called) => Ok(called),
            None => value(&row[position]),
        };
        let values = rows.iter().enumerate().map(cell).collect::<Result<Vec<_>>>()?;
        Ok(Value::to_array(columns[position].ty.layout(), &values))
    };
    Ok(Batch::new(wanted.iter().map(column).collect::<Result<_>>()?, rows.len()))
}

pub fn filter(node: &Node, predicate: &Expr, context: &Context, input: Vec<Views>) -> Result<Vec<Views>> {
    let available = node.inputs[0].column_ids();
    let predicate = ViewEvaluator::new(predicate, &available, context)?;
    let outputs = positions(&node.columns, &available)?;
    Ok(evaluate_all(input, move |view| {
        let passed = predicate.select(view)?;
        Ok(view.project(outputs.iter().copied()).filter(&passed))
    }))
}

/// How a projection makes one of its columns.
enum ColumnSource {
    Passed(usize),
    /// Passed, but not for the first time, so it makes the rows wider.
    Repeated(usize),
    /// By the expression at this position of the list.
    Computed(usize),
}

pub fn project(node: &Node, exprs: &[(Column, Expr)], context: &Context, input: Vec<Views>) -> Result<Vec<Views>> {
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
    let reads = ColumnsRead::by(&computed, &available)?;
    let computed = EvaluatorList::new(&computed, &reads.ids, context)?;
    Ok(evaluate_all(input, move |view| {
        let operands = reads.gather(view)?;
        let evaluation = computed.on(&operands);
        let mut size_check = BatchSizeCheck::default();
        let make = |made: &ColumnSource| match made {
            ColumnSource::Passed(position) => Ok(view.column(*position).clone()),
            ColumnSource::Repeated(position) => {
                size_check.add(view.column(*position).gather()?.clone()).map(ColumnView::from)
            }
            ColumnSource::Computed(position) => size_check.add(evaluation.evaluate(*position)?).map(ColumnView::from),
        };
        Ok(BatchView::new(columns.iter().map(make).collect::<Result<_>>()?, view.rows()))
    }))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use arrow::array::{ArrayRef, Int64Array, UInt32Array};
    use expr::{ColumnId, CompareOp};
    use futures::StreamExt;
    use model::Type;
    use model::view::{Gather, Selection, Source};
    use plan::physical::{NodeId, Operator};

    use super::*;

    /// Numbers from 0, and a count of how many have been gathered.
    #[derive(Default)]
    struct Counting(AtomicUsize);

    impl Gather for Counting {
        fn gather(&self, positions: &UInt32Array) -> Result<ArrayRef> {
            self.0.fetch_add(positions.len(), Relaxed);
            Ok(Arc::new(Int64Array::from_iter_values(positions.values().iter().map(|&position| position.into()))))
        }
    }

    fn node(columns: &[Column], inputs: Vec<Node>) -> Node {
        let operator = Operator::UnionAll { columns: columns.to_vec() };
        Node { id: NodeId(0), operator, inputs, columns: columns.to_vec(), estimated_rows: 1.0 }
    }

    #[tokio::test]
    async fn a_filter_and_a_projection_gather_only_what_their_expressions_read() {
        let [tested, added, passed, sum] = [0, 1, 2, 3].map(|id| Column { id: ColumnId(id), ty: Type::Int8 });
        let sources = [(); 3].map(|()| Arc::new(Counting::default()));
        let all = Selection::new((0..1000).collect());
        let defer = |source: &Arc<Counting>| ColumnView::deferred(Source::new(source.clone(), 8), all.clone());
        let view = BatchView::new(sources.iter().map(defer).collect(), 1000);
        let input = futures::stream::iter([Ok(view)]).boxed();

        let context = Context::default();
        let filtered = node(&[added, passed], vec![node(&[tested, added, passed], Vec::new())]);
        let predicate = Expr::Compare(CompareOp::Lt, Box::new(tested.into()), Box::new(Expr::bigint(10)));
        let workers = filter(&filtered, &predicate, &context, vec![input]).unwrap();
        let exprs = [(sum, expr::call("+", vec![added.into(), Expr::bigint(1)]).unwrap())];
        let mut workers = project(&node(&[passed, sum], vec![filtered]), &exprs, &context, workers).unwrap();
        let output = workers[0].try_next().await.unwrap().unwrap();

        assert_eq!(sources.each_ref().map(|source| source.0.load(Relaxed)), [1000, 10, 0]);
        assert_eq!(output.gather().unwrap().row(9), [Value::Int(9), Value::Int(10)]);
    }
}
