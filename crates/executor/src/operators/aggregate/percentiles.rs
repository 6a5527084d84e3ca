//! Complete aggregation for percentiles of one value, in few groups, without sorting.
//!
//! Writers share a table, which computes any folds, and spool each row with its group's number in place of its keys.
//! One reader then passes over the spool two or three times, [narrowing](super::narrowing) in on the ranks that are
//! wanted. If the groups turn out to be many, all the rows go to an aggregation that [sorts](super::sorted) after all.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::Int32Type;
use expr::{Aggregate, Column, ColumnId, Expr};
use memory::Reservation;
use model::batch::BATCH_BYTES;
use model::{Batch, Result};
use parking_lot::Mutex;
use plan::physical::{Node, Operator};

use super::narrowing::{Narrowing, Wanted};
use super::selection::{Percentile, for_each_value, ordinals};
use super::sorted::SortedAggregation;
use super::table::{AggregateSpec, Call, Table};
use super::{filtered, output_positions, parts};
use crate::operator::{Breaker, Reader, Setup, Writer};
use crate::rowset::block::{self, Widths, no_rows};
use crate::rowset::key::range_of;
use crate::rowset::projection::Projection;
use crate::rowset::spool::{Spool, SpoolWriter};

/// The most percentiles, over all groups, that are looked for at once.
const MAX_RESULTS: usize = 1024;

pub struct Percentiles {
    /// Makes the keys, the value, and then the folds' arguments and filters.
    projection: Projection,
    keys: usize,
    calls: Vec<Percentile>,
    /// Positions among the keys, the folds and the percentiles.
    outputs: Vec<usize>,
    /// Takes what `projection` makes.
    by_sorting: Arc<SortedAggregation>,
    setup: Setup,
    /// The first reader takes it.
    gathered: Mutex<Option<Gathered>>,
}

struct Gathered {
    table: Table,
    /// Once it is set, the table takes no more rows.
    has_overflowed: bool,
    rows: SpoolWriter,
    /// For each group, its values that are not NULL.
    counts: Vec<usize>,
    bounds: (i64, i64),
}

impl Percentiles {
    /// `None` unless the node is one for this operator.
    pub fn new(node: &Node, setup: &Setup) -> Result<Option<Self>> {
        let (keys, aggregates) = parts(node)?;
        let (folds, others): (Vec<_>, Vec<_>) = aggregates.iter().cloned().partition(|(_, it)| it.is_decomposable());
        let calls: Option<Vec<_>> = others.iter().map(|(_, aggregate)| Percentile::of(aggregate)).collect();
        let (Some(calls), Some((_, first))) = (calls, others.first()) else { return Ok(None) };
        let order = &first.order_by[0];
        if others.iter().any(|(_, other)| other.order_by != first.order_by || other.filter != first.filter)
            || node.estimated_rows * calls.len() as f64 > (MAX_RESULTS * setup.sites / 2).max(MAX_RESULTS) as f64
        {
            return Ok(None);
        }
        let mut projection = Projection::of_columns(keys, node.inputs[0].column_ids(), &setup.context)?;
        if projection.add(&filtered(&order.expr, first.filter.as_ref()))? != keys.len() {
            return Ok(None);
        }
        let fold_calls = folds.iter().map(|(_, fold)| Call::new(fold, &mut projection)).collect::<Result<_>>()?;
        let spec = AggregateSpec { keys: keys.iter().map(|key| key.ty.layout()).collect(), calls: fold_calls };
        let projected = over_projection(node, keys, &projection, [&folds[..], &others].concat(), &spec.calls);
        let gathered = Gathered {
            table: Table::new(&spec, setup)?,
            has_overflowed: false,
            rows: SpoolWriter::new(Vec::new(), &setup.memory),
            counts: vec![0; usize::from(keys.is_empty())],
            bounds: (i64::MAX, i64::MIN),
        };
        Ok(Some(Self {
            projection,
            keys: keys.len(),
            calls,
            outputs: output_positions(&projected)?,
            by_sorting: Arc::new(SortedAggregation::new(&projected, setup)?),
            setup: setup.clone(),
            gathered: Mutex::new(Some(gathered)),
        }))
    }

    /// Returns false, and keeps nothing, if the groups are already too many.
    fn gather(&self, rows: &Batch) -> Result<bool> {
        let values = rows.column(self.keys);
        let (least, greatest) = range_of(&ordinals(values));
        let mut gathered = self.gathered.lock();
        let Some(gathered) = gathered.as_mut().filter(|gathered| !gathered.has_overflowed) else { return Ok(false) };
        gathered.table.update(rows)?;
        let groups: Vec<i32> = match self.keys {
            0 => vec![0; rows.rows()],
            _ => gathered.table.ids().iter().map(|&id| id as i32).collect(),
        };
        gathered.counts.resize(gathered.table.groups(), 0);
        for_each_value(values, |row| gathered.counts[groups[row] as usize] += 1);
        gathered.bounds = (gathered.bounds.0.min(least), gathered.bounds.1.max(greatest));
        let mut spooled: Vec<ArrayRef> = vec![Arc::new(Int32Array::from(groups))];
        spooled.extend_from_slice(&rows.columns()[self.keys..]);
        gathered.rows.push(Batch::new(spooled, rows.rows()))?;
        if gathered.counts.len() * self.calls.len() > MAX_RESULTS || !gathered.table.may_keep(2)? {
            gathered.has_overflowed = true;
            gathered.table.must_keep()?;
        }
        Ok(true)
    }

    /// Each group has two answers for each call.
    fn narrowing(&self, counts: &[usize], bounds: (i64, i64)) -> Narrowing {
        let group = |(group, &count): (usize, &usize)| {
            let ranks = self.calls.iter().filter_map(|call| call.ranks(count)).flat_map(|(ranks, _)| ranks);
            (count, ranks.zip(2 * self.calls.len() * group..).map(|(rank, answer)| Wanted { rank, answer }).collect())
        };
        Narrowing::new(bounds, counts.iter().enumerate().map(group).collect(), 2 * self.calls.len() * counts.len())
    }

    fn results(&self, keys: &Batch, counts: &[usize], answers: &[i64]) -> Result<Batch> {
        let result = |(position, call): (usize, &Percentile)| {
            call.results(counts, |group| answers.as_chunks().0[self.calls.len() * group + position])
        };
        let columns = keys.columns().iter().cloned().map(Ok).chain(self.calls.iter().enumerate().map(result));
        Ok(Batch::new(columns.collect::<Result<_>>()?, counts.len()).project(&self.outputs))
    }
}

/// The same aggregation, of what the projection makes. The first of the `aggregates` are the `folds`.
fn over_projection(
    node: &Node,
    keys: &[Column],
    projection: &Projection,
    mut aggregates: Vec<(Column, Aggregate)>,
    folds: &[Call],
) -> Node {
    let computed =
        projection.types().zip(0..).skip(keys.len()).map(|(ty, n)| Column { id: ColumnId(u32::MAX - n), ty });
    let columns: Vec<Column> = keys.iter().copied().chain(computed).collect();
    let column = |position: usize| Expr::from(columns[position]);
    for (position, (_, aggregate)) in aggregates.iter_mut().enumerate() {
        if let Some(fold) = folds.get(position) {
            aggregate.args = fold.argument.map(column).into_iter().collect();
            (aggregate.filter, aggregate.order_by) = (fold.filter.map(column), Vec::new());
        } else {
            (aggregate.filter, aggregate.order_by[0].expr) = (None, column(keys.len()));
        }
    }
    let like = |operator, inputs, columns| Node { id: node.id, operator, inputs, columns, estimated_rows: 0.0 };
    let input = like(Operator::ClientData, Vec::new(), columns);
    like(Operator::Aggregate { keys: keys.to_vec(), aggregates, partial: false }, vec![input], node.columns.clone())
}

impl Breaker for Percentiles {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(Box::new(PercentilesWriter { by_sorting: self.by_sorting.clone().writer()?, percentiles: self }))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        let Some(Gathered { mut table, has_overflowed, rows, counts, bounds }) = self.gathered.lock().take() else {
            return Ok(Box::new(PercentilesReader { percentiles: self.clone(), state: State::Done }));
        };
        let keys = Vec::from(table.drain()?);
        if counts.is_empty() {
            return Ok(Box::new(PercentilesReader { percentiles: self, state: State::Done }));
        }
        let spool = rows.into_spool();
        let mut reservation = self.setup.memory.reservation();
        let mut keys = Keys { rows: Batch::concat(&keys)?, _table: table };
        let state = if has_overflowed {
            keys.rows = keys.rows.project(&Vec::from_iter(0..self.keys));
            State::Replaying { keys, rows: spool.batches(), writer: self.by_sorting.clone().writer()? }
        } else {
            reservation.require(Narrowing::max_bytes(2 * self.calls.len() * counts.len()))?;
            let narrowing = self.narrowing(&counts, bounds);
            let pass = Box::new(std::iter::empty());
            State::Narrowing { keys, counts, spool, pass, narrowing, _reservation: reservation }
        };
        Ok(Box::new(PercentilesReader { percentiles: self, state }))
    }
}

struct PercentilesWriter {
    percentiles: Arc<Percentiles>,
    by_sorting: Box<dyn Writer>,
}

impl Writer for PercentilesWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.percentiles.projection.apply_in_pieces(batch, |rows| {
            let add = |rows: Batch| if self.percentiles.gather(&rows)? { Ok(()) } else { self.by_sorting.push(rows) };
            block::pieces(&rows, BATCH_BYTES).into_iter().try_for_each(add)
        })
    }

    fn finish(self: Box<Self>) -> Result<()> {
        self.by_sorting.finish()
    }
}

struct PercentilesReader {
    percentiles: Arc<Percentiles>,
    state: State,
}

/// The keys of each group with its folds' results, and the table whose reservation pays for them.
struct Keys {
    rows: Batch,
    _table: Table,
}

type Pass = Box<dyn Iterator<Item = Result<Batch>> + Send>;

enum State {
    Narrowing {
        keys: Keys,
        counts: Vec<usize>,
        spool: Arc<Spool>,
        pass: Pass,
        narrowing: Narrowing,
        _reservation: Reservation,
    },
    /// The rows from before the overflow are joining the rest.
    Replaying {
        keys: Keys,
        rows: Pass,
        writer: Box<dyn Writer>,
    },
    Sorting(Box<dyn Reader>),
    Done,
}

impl Reader for PercentilesReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        match &mut self.state {
            State::Narrowing { keys, counts, spool, pass, narrowing, .. } => {
                if let Some(rows) = pass.next().transpose()? {
                    let groups = &groups_of(&rows)[..];
                    let values = &ordinals(rows.column(1))[..];
                    for_each_value(rows.column(1), |row| narrowing.add(groups[row] as usize, values[row]));
                } else if narrowing.needs_pass() {
                    *pass = spool.batches();
                } else {
                    let results = self.percentiles.results(&keys.rows, counts, narrowing.answers());
                    self.state = State::Done;
                    return results.map(Some);
                }
            }
            State::Replaying { keys, rows, writer } => {
                if let Some(rows) = rows.next().transpose()? {
                    replay(&rows, &keys.rows, &mut **writer)?;
                } else if let State::Replaying { writer, .. } = std::mem::replace(&mut self.state, State::Done) {
                    writer.finish()?;
                    self.state = State::Sorting(self.percentiles.by_sorting.clone().reader()?);
                }
            }
            State::Sorting(reader) => return reader.next(),
            State::Done => return Ok(None),
        }
        Ok(Some(no_rows()))
    }
}

fn groups_of(spooled: &Batch) -> &ScalarBuffer<i32> {
    spooled.column(0).as_primitive::<Int32Type>().values()
}

/// Gives spooled rows their keys again, a bounded piece at a time.
fn replay(spooled: &Batch, keys: &Batch, writer: &mut dyn Writer) -> Result<()> {
    let widths = Widths::of(keys.columns());
    let mut start = 0;
    while start < spooled.rows() {
        let groups = &groups_of(spooled)[start..];
        let rows = widths.fitting(groups.iter().map(|&group| group as usize), BATCH_BYTES);
        let mut columns = keys.take(&groups[..rows].iter().map(|&group| group as u32).collect())?.into_columns();
        columns.extend(spooled.columns()[1..].iter().map(|column| column.slice(start, rows)));
        writer.push(Batch::new(columns, rows))?;
        start += rows;
    }
    Ok(())
}
