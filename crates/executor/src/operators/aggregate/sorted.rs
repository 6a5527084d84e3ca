//! Complete aggregation by sorting, for when some aggregate needs a group's values together.
//!
//! Aggregates that need the values in the same order share a *stream*: the input, sorted by the group's keys and
//! then by those values. Folds that need no order ride along with the first. A row that a FILTER refuses stays in
//! its stream as a NULL. So every stream has every group, in the same order, and their results are put side by
//! side without being matched.

use std::sync::Arc;

use expr::{Aggregate, AggregateFunction, Column, Expr, SortKey};
use memory::Account;
use model::batch::BATCH_BYTES;
use model::{Batch, Result};
use parking_lot::Mutex;
use plan::physical::Node;

use super::accumulator::Accumulators;
use super::fold::Signature;
use super::holistic::{HolisticAggregate, Summary};
use super::table::Call;
use super::{filtered, output_positions, parts};
use crate::operator::{Breaker, Reader, Setup, Writer};
use crate::operators::sort::external::{MIN_MERGE_BYTES, Sorted, Sorter};
use crate::rowset::block::{self, no_rows};
use crate::rowset::key::Order;
use crate::rowset::projection::Projection;
use crate::rowset::tape::{MIN_TAPE_BYTES, Partitioning, Splitter, Tape};

pub const MIN_BYTES_PER_SORT: usize = MIN_MERGE_BYTES + MIN_TAPE_BYTES;

struct Stream {
    /// What it is sorted by, after the group's keys.
    values: Vec<SortKey>,
    /// Makes the group's keys, and then everything else.
    projection: Projection,
    partitioning: Arc<Partitioning>,
    summaries: Vec<Summary>,
}

impl Stream {
    fn new(node: &Node, keys: &[Column], values: Vec<SortKey>, setup: &Setup) -> Result<Self> {
        let mut projection = Projection::of_columns(keys, node.inputs[0].column_ids(), &setup.context)?;
        let partition = (0..keys.len()).map(Order::ascending).collect();
        let partitioning = Arc::new(Partitioning { partition, peers: Order::of_keys(&values, &mut projection)? });
        Ok(Self { values, projection, partitioning, summaries: Vec::new() })
    }

    fn add(&mut self, aggregate: &Aggregate) -> Result<()> {
        use AggregateFunction::*;
        if aggregate.is_decomposable() {
            self.summaries.push(Summary::Fold(Call::new(aggregate, &mut self.projection)?));
            return Ok(());
        }
        let signature = Signature::of(aggregate);
        let distinct = aggregate.distinct;
        let filter = aggregate.filter.as_ref();
        // What is sorted by is read from that same column, for it may be volatile.
        let mut argument = |index: usize| {
            let argument = filtered(&aggregate.args[index], filter);
            let key = self.values.iter().position(|key| key.expr == argument);
            key.map_or_else(|| self.projection.add(&argument), |key| Ok(self.partitioning.peers[key].column))
        };
        let ordered_value = || self.partitioning.peers[0].column;
        self.summaries.push(match aggregate.function {
            StringAgg | ArrayAgg => Summary::Concatenation {
                value: argument(0)?,
                delimiter: argument(1)?,
                distinct,
                layout: signature.result,
            },
            PercentileCont | PercentileDisc => Summary::Percentile {
                value: ordered_value(),
                fraction: self.projection.add(&aggregate.args[0])?,
                interpolates: aggregate.function == PercentileCont,
                weight: aggregate.args.get(1).map(|weight| self.projection.add(weight)).transpose()?,
            },
            Mode => Summary::Mode {
                value: ordered_value(),
                weight: aggregate.args.first().map(|weight| self.projection.add(weight)).transpose()?,
            },
            _ => Summary::Fold(Call {
                signature,
                argument: Some(argument(0)?),
                filter: None,
                distinct,
                percentile: None,
                otherwise: None,
            }),
        });
        Ok(())
    }
}

/// The order in which an aggregate that is not decomposable needs its rows.
fn order_of_values(aggregate: &Aggregate) -> Vec<SortKey> {
    use AggregateFunction::{Mode, PercentileCont, PercentileDisc};
    let ignores_order = Signature::of(aggregate).is_fold() && !aggregate.is_ordered_float_sum();
    let mut keys = if ignores_order { Vec::new() } else { aggregate.order_by.clone() };
    if matches!(aggregate.function, PercentileCont | PercentileDisc | Mode) {
        keys.iter_mut().for_each(|key| key.nulls_first = false);
    }
    let sorts_arguments = aggregate.distinct && aggregate.function != AggregateFunction::ArrayAgg;
    let is_new = |argument: &&Expr| sorts_arguments && keys.iter().all(|key| key.expr != **argument);
    let ascending = |argument: &Expr| SortKey { expr: argument.clone(), descending: false, nulls_first: false };
    keys.extend(aggregate.args.iter().filter(is_new).map(ascending).collect::<Vec<_>>());
    keys.iter_mut().for_each(|key| key.expr = filtered(&key.expr, aggregate.filter.as_ref()));
    keys
}

pub struct SortedAggregation {
    keys: usize,
    streams: Vec<Stream>,
    /// For each of the node's columns: a stream, and a position among the keys and its summaries.
    outputs: Vec<(usize, usize)>,
    /// The one row that there is if there are no keys and no input.
    row_for_nothing: Option<Batch>,
    setup: Setup,
    /// For each stream, the rows of the writers that have finished. The first reader takes them all.
    finished: Mutex<Option<Vec<Sorter>>>,
}

impl SortedAggregation {
    pub fn new(node: &Node, setup: &Setup) -> Result<Self> {
        let (keys, aggregates) = parts(node)?;
        let mut streams: Vec<Stream> = Vec::new();
        let mut stream_of = Vec::new();
        for (_, aggregate) in aggregates {
            let values = (!aggregate.is_decomposable()).then(|| order_of_values(aggregate));
            let known = values.as_ref().map_or(Some(0), |values| streams.iter().position(|s| s.values == *values));
            stream_of.push(known.unwrap_or(streams.len()));
            if known.is_none() {
                streams.push(Stream::new(node, keys, values.unwrap_or_default(), setup)?);
            }
        }
        let mut places: Vec<_> = (0..keys.len()).map(|key| (0, key)).collect();
        for ((_, aggregate), stream) in aggregates.iter().zip(stream_of) {
            places.push((stream, keys.len() + streams[stream].summaries.len()));
            streams[stream].add(aggregate)?;
        }
        let outputs = output_positions(node)?;
        let row_for_nothing = keys.is_empty().then(|| row_for_nothing(aggregates)).transpose()?;
        let mut aggregation = Self {
            keys: keys.len(),
            streams,
            outputs: outputs.iter().map(|&output| places[output]).collect(),
            row_for_nothing: row_for_nothing.map(|row| row.project(&outputs)),
            setup: setup.clone(),
            finished: Mutex::default(),
        };
        aggregation.finished = Mutex::new(Some(aggregation.sorters(1)));
        Ok(aggregation)
    }

    pub fn push(&self, sorters: &mut [Sorter], batch: Batch) -> Result<()> {
        let mut streams = self.streams.iter().zip(sorters);
        streams.try_for_each(|(stream, sorter)| {
            stream.projection.apply_in_pieces(batch.clone(), |rows| sorter.push(&rows))
        })
    }

    /// The groups of the rows that were pushed to these sorters.
    pub fn read(self: Arc<Self>, sorters: Vec<Sorter>) -> Result<Box<dyn Reader>> {
        let row_for_nothing = self.row_for_nothing.clone().filter(|_| !sorters.is_empty());
        let reading = |(sorter, stream): (Sorter, &Stream)| {
            let splitter = Splitter::new(stream.partitioning.clone(), 1, &self.setup.memory);
            Ok(Reading { sorted: sorter.finish()?, splitter, pass: None, results: no_rows(), _summaries: Vec::new() })
        };
        let readings = sorters.into_iter().zip(&self.streams).map(reading).collect::<Result<_>>()?;
        Ok(Box::new(SortedReader { aggregation: self, readings, row_for_nothing, output: Vec::new() }))
    }

    /// One for each stream.
    pub fn sorters(&self, workers: usize) -> Vec<Sorter> {
        let sharers = (workers + 1) * self.streams.len();
        let sorter = |stream: &Stream| Sorter::new(stream.partitioning.order(), None, &self.setup, sharers);
        self.streams.iter().map(sorter).collect()
    }
}

fn row_for_nothing(aggregates: &[(Column, Aggregate)]) -> Result<Batch> {
    let result = |(_, aggregate): &(Column, Aggregate)| match Signature::of(aggregate) {
        signature if signature.is_fold() => Ok(Accumulators::new(&[signature])?.finish(1)?.remove(0)),
        signature => Ok(arrow::array::new_null_array(&signature.result.data_type(), 1)),
    };
    Ok(Batch::new(aggregates.iter().map(result).collect::<Result<_>>()?, 1))
}

impl Breaker for SortedAggregation {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(Box::new(SortedWriter { sorters: self.sorters(self.setup.workers), aggregation: self }))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        let sorters = self.finished.lock().take().unwrap_or_default();
        self.read(sorters)
    }
}

struct SortedWriter {
    aggregation: Arc<SortedAggregation>,
    sorters: Vec<Sorter>,
}

impl Writer for SortedWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.aggregation.push(&mut self.sorters, batch)
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        self.sorters.iter_mut().try_for_each(Sorter::prepare_to_be_absorbed)?;
        let mut finished = self.aggregation.finished.lock();
        finished.iter_mut().flatten().zip(self.sorters).try_for_each(|(all, own)| all.absorb(own))
    }
}

/// One stream, being read.
struct Reading {
    sorted: Sorted,
    splitter: Splitter,
    pass: Option<Pass>,
    /// The keys and summaries of groups that have not been output yet.
    results: Batch,
    /// What made `results`, whose reservations pay for them.
    _summaries: Vec<Box<dyn HolisticAggregate>>,
}

/// The reading of one tape, from its first block to its last.
struct Pass {
    tape: Tape,
    next_block: usize,
    summaries: Vec<Box<dyn HolisticAggregate>>,
}

impl Reading {
    /// Does a block's worth of work towards more results. Returns false if there will be none.
    fn advance(&mut self, stream: &Stream, keys: usize, memory: &Account) -> Result<bool> {
        let Some(Pass { tape, next_block, summaries }) = &mut self.pass else {
            self._summaries.clear();
            let tape = match self.sorted.next()? {
                Some(rows) if rows.rows() == 0 => None,
                Some(rows) => self.splitter.push(&rows, rows.clone())?,
                None => match self.splitter.finish()? {
                    None => return Ok(false),
                    last => last,
                },
            };
            if let Some(tape) = tape {
                let groups = tape.partitions().len() - 1;
                let summaries = stream.summaries.iter().map(|summary| summary.start(groups, memory));
                self.pass = Some(Pass { summaries: summaries.collect::<Result<_>>()?, tape, next_block: 0 });
            }
            return Ok(true);
        };
        let block = tape.block(*next_block)?;
        let rows = tape.block_rows(*next_block);
        let mut ids = Vec::with_capacity(rows.len());
        tape.partitions_in(rows.clone()).for_each(|(group, _, count)| ids.resize(ids.len() + count, group as u32));
        summaries.iter_mut().try_for_each(|summary| summary.add(&block, rows.start, &ids))?;
        *next_block += 1;
        if rows.end == tape.rows() {
            let starts = &tape.partitions()[..tape.partitions().len() - 1];
            let keys = (0..keys).map(|key| tape.gather(key, starts));
            let columns = keys.chain(summaries.iter_mut().map(|summary| summary.finish(tape)));
            self.results = Batch::new(columns.collect::<Result<_>>()?, starts.len());
            self._summaries = std::mem::take(summaries);
            self.pass = None;
        }
        Ok(true)
    }
}

struct SortedReader {
    aggregation: Arc<SortedAggregation>,
    readings: Vec<Reading>,
    row_for_nothing: Option<Batch>,
    output: Vec<Batch>,
}

impl Reader for SortedReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        if let Some(batch) = self.output.pop() {
            return Ok(Some(batch));
        }
        let SortedAggregation { keys, streams, outputs, setup, .. } = &*self.aggregation;
        let Some(groups) = self.readings.iter().map(|reading| reading.results.rows()).min() else { return Ok(None) };
        if let Some((reading, stream)) = self.readings.iter_mut().zip(streams).find(|(r, _)| r.results.rows() == 0) {
            let has_more = reading.advance(stream, *keys, &setup.memory)?;
            return Ok(if has_more { Some(no_rows()) } else { self.row_for_nothing.take() });
        }
        self.row_for_nothing = None;
        let column =
            |&(stream, position): &(usize, usize)| self.readings[stream].results.column(position).slice(0, groups);
        self.output = block::pieces(&Batch::new(outputs.iter().map(column).collect(), groups), BATCH_BYTES);
        self.output.reverse();
        for Reading { results, .. } in &mut self.readings {
            *results =
                if results.rows() == groups { no_rows() } else { results.slice(groups, results.rows() - groups) };
        }
        Ok(self.output.pop())
    }
}
