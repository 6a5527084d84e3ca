//! `LIMIT` and `OFFSET`, counted across a site's workers.
//!
//! When the limit is met every worker's input ends at once, even one that is waiting for a motion. The inputs are
//! then dropped, which tells their senders to stop.
//!
//! If a filter lies between it and calls that have effects, nothing can tell beforehand how many rows must make
//! them. So the node that calls is given no more rows at a time than the limit still lacks. Once that has cost many round
//! trips for a sequence, the filters are tried on a [forecast](expr::Sequences::forecast) of its values, which tells
//! how many rows can draw at once.
//!
//! Where a union, a join or a correlated limit lies between, the planner has marked the places to pace with [`Gates`].

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use expr::{Context, Expr};
use futures::stream::{AbortHandle, abortable};
use futures::{StreamExt, TryStreamExt};
use model::{Batch, Result, SqlError};
use plan::physical::{Node, NodeId, Operator};

use crate::operators::rowwise;
use crate::rowset::columns::{ids, positions};
use crate::rowset::key::{Key, Order, compare_rows};
use crate::stream::{self, Rows};

/// Each cut costs a round trip to the coordinator. After so many on a site, the cuts go by forecasts. After as many again,
/// the forecasts must be wrong, and whole batches draw.
const MAX_CUTS: u64 = 4096;
/// A correlated limit has that many for all outer rows together. Each later one goes by forecasts after only so many.
const MAX_CUTS_OF_LATE_GROUP: u64 = 4;

struct Count {
    seen: Arc<AtomicU64>,
    /// Empty if the input must be read to its end.
    inputs: Vec<AbortHandle>,
}

/// How far a limit has come.
#[derive(Clone)]
pub struct Progress {
    seen: Arc<AtomicU64>,
    end: u64,
}

impl Progress {
    pub fn new(offset: u64, limit: Option<u64>) -> Progress {
        Progress { seen: Arc::default(), end: limit.map_or(u64::MAX, |limit| offset.saturating_add(limit)) }
    }
}

/// Cuts the batches of a node beneath a limit, so that the limit needs all the rows of each.
pub struct Pacer {
    progress: Progress,
    /// The filters, projections and limits from that node up to this one.
    nodes: Vec<Node>,
    context: Context,
    cuts: AtomicU64,
    /// For a gate: the positions of the columns for each of whose values the limit counts anew.
    groups: Option<Vec<Order>>,
}

/// The gates beneath a limit, a top-N sort or a partition top-N. Their stream must have one worker.
pub struct Gates {
    progress: Progress,
    pub pacers: Vec<(NodeId, Pacer)>,
}

impl Gates {
    pub fn of(reader: &Node, context: &Context) -> Result<Option<Gates>> {
        let (progress, groups) = match &reader.operator {
            Operator::Limit { offset, limit: limit @ Some(_) } => (Progress::new(*offset, *limit), &[][..]),
            Operator::Sort { limit: limit @ Some(_), .. } => (Progress::new(0, *limit), &[][..]),
            Operator::PartitionTopN(plan) => (Progress::new(0, Some(plan.last_rank.into())), &plan.partition_by[..]),
            _ => return Ok(None),
        };
        let mut pacers = Vec::new();
        for (gate, way) in ways_to_gates(&reader.inputs[0]) {
            let groups: Vec<_> = groups.iter().filter_map(Expr::as_column).collect();
            let groups = positions(&groups, &gate.column_ids())?.into_iter().map(Order::ascending).collect();
            let nodes = way.into_iter().cloned().collect();
            pacers.push((gate.id, Pacer { groups: Some(groups), ..Pacer::new(&progress, nodes, context) }));
        }
        Ok((!pacers.is_empty()).then_some(Gates { progress, pacers }))
    }

    /// Counts the rows that come to the reader.
    pub fn count(&self, rows: Rows) -> Rows {
        let seen = self.progress.seen.clone();
        stream::map(rows, move |batch| {
            seen.fetch_add(batch.rows() as u64, Relaxed);
            Ok(batch)
        })
    }
}

/// Whether a node's rows come through a gate, so that none may be held back to make larger batches.
pub fn is_paced(node: &Node) -> bool {
    !ways_to_gates(node).is_empty()
}

/// Each gate, with the nodes above it up to this one.
fn ways_to_gates(node: &Node) -> Vec<(&Node, Vec<&Node>)> {
    match node.operator {
        _ if node.operator.is_gate() => vec![(node, Vec::new())],
        Operator::Filter(_)
        | Operator::Project(_)
        | Operator::UnionAll { .. }
        | Operator::Join(_)
        | Operator::With { .. } => {
            let mut ways: Vec<_> = node.streamed_inputs().iter().flat_map(ways_to_gates).collect();
            ways.iter_mut().for_each(|(_, way)| way.push(node));
            ways
        }
        _ => Vec::new(),
    }
}

impl Pacer {
    fn new(progress: &Progress, nodes: Vec<Node>, context: &Context) -> Pacer {
        Pacer { progress: progress.clone(), nodes, context: context.clone(), cuts: AtomicU64::new(0), groups: None }
    }

    /// Returns the node to pace too: a VALUES list that makes calls, or else the lowest node that makes calls for rows
    /// which a filter may keep from the limit.
    pub fn of(limit: &Node, progress: &Progress, context: &Context) -> Option<(NodeId, Pacer)> {
        let mut passed = Vec::new();
        let mut is_filtered = false;
        let mut depth = 0;
        let mut node = &limit.inputs[0];
        while matches!(node.operator, Operator::Filter(_) | Operator::Project(_) | Operator::Limit { .. }) {
            passed.push(node);
            is_filtered |= matches!(node.operator, Operator::Filter(_));
            if is_filtered && evaluates(node, Expr::runs_even_if_unused) {
                depth = passed.len();
            }
            node = &node.inputs[0];
        }
        if progress.end < u64::MAX && evaluates(node, Expr::runs_even_if_unused) {
            return Some((node.id, Pacer::new(progress, Vec::new(), context)));
        }
        let nodes: Vec<_> = passed[..depth].iter().rev().map(|node| Node::clone(node)).collect();
        let paced = nodes.first()?.id;
        Some((paced, Pacer::new(progress, nodes, context)))
    }

    pub fn pace(self: Arc<Self>, mut rows: Rows) -> Rows {
        if let Some(groups) = self.groups.clone() {
            return self.pace_gate(groups, rows);
        }
        stream::generate(|output| async move {
            while let Some(mut rest) = rows.try_next().await? {
                while rest.rows() > 0 {
                    let length = self.rows_needed(&rest).await;
                    output.emit(rest.slice(0, length)).await;
                    rest = rest.slice(length, rest.rows() - length);
                }
            }
            Ok(())
        })
    }

    /// Paces a gate, which also drops the rows that come once the reader has enough.
    fn pace_gate(self: Arc<Self>, groups: Vec<Order>, mut rows: Rows) -> Rows {
        stream::generate(|output| async move {
            let is_met = || self.progress.seen.load(Relaxed) >= self.progress.end;
            let mut last: Option<(Vec<Key>, usize)> = None;
            let mut pieces = 0;
            while !(groups.is_empty() && is_met())
                && let Some(batch) = rows.try_next().await?
            {
                if batch.rows() == 0 {
                    output.still_working().await;
                    continue;
                }
                let keys = Key::of_batch(&batch, &groups)?;
                let differs =
                    |row: usize, other: &[Key], of_other| compare_rows(&keys, row, other, of_other, &groups).is_ne();
                let mut start = 0;
                while start < batch.rows() {
                    let is_new = start > 0 || last.as_ref().is_some_and(|(last, row)| differs(0, last, *row));
                    if is_new {
                        self.progress.seen.store(0, Relaxed);
                        let allowed = MAX_CUTS.saturating_sub(pieces).max(MAX_CUTS_OF_LATE_GROUP);
                        self.cuts.store(MAX_CUTS - allowed, Relaxed);
                    }
                    let end = (start..batch.rows()).find(|row| differs(*row, &keys, start)).unwrap_or(batch.rows());
                    while start < end && !is_met() {
                        let length = self.rows_needed(&batch.slice(start, end - start)).await;
                        output.emit(batch.slice(start, length)).await;
                        start += length;
                        pieces += 1;
                    }
                    start = end;
                }
                last = Some((keys, batch.rows() - 1));
                output.still_working().await;
            }
            Ok(())
        })
    }

    /// How many of the first rows are sure to be needed, or are forecast to be.
    async fn rows_needed(&self, batch: &Batch) -> usize {
        let lacking = self.progress.end.saturating_sub(self.progress.seen.load(Relaxed)).max(1);
        let mut least = lacking.min(batch.rows() as u64) as usize;
        let mut most = batch.rows();
        let cuts = self.cuts.load(Relaxed);
        if cuts >= MAX_CUTS && least < most && !self.nodes.iter().any(|node| evaluates(node, Expr::has_effect)) {
            let is_too_few = async |rows| self.forecast(batch.slice(0, rows)).await.is_ok_and(|kept| kept < lacking);
            if cuts >= 2 * MAX_CUTS || is_too_few(most).await {
                return most;
            }
            while least < most {
                let middle = least.midpoint(most);
                if is_too_few(middle).await { least = middle + 1 } else { most = middle }
            }
        }
        self.cuts.fetch_add(u64::from(least < batch.rows()), Relaxed);
        least
    }

    /// How many of these rows would come as far as the limit.
    async fn forecast(&self, batch: Batch) -> Result<u64> {
        let context =
            Context { sequences: self.context.sequences.as_ref().map(|it| it.forecast()), ..self.context.clone() };
        let mut rows = vec![futures::stream::iter([Ok(batch)]).boxed()];
        for node in &self.nodes {
            rows = match &node.operator {
                Operator::Filter(predicate) => rowwise::filter(node, predicate, &context, rows)?,
                Operator::Project(exprs) => rowwise::project(node, exprs, &context, rows)?,
                Operator::UnionAll { columns } => rowwise::select(rows, &positions(&node.columns, &ids(columns))?),
                Operator::Join(_) | Operator::With { .. } => return Err(SqlError::unsupported("a forecast of a join")),
                // A limit on the way can only make them fewer.
                _ => rowwise::select(rows, &positions(&node.columns, &node.inputs[0].column_ids())?),
            };
        }
        rows.remove(0).try_fold(0, async |count, batch| Ok(count + batch.rows() as u64)).await
    }
}

fn evaluates(node: &Node, test: fn(&Expr) -> bool) -> bool {
    match &node.operator {
        Operator::Filter(predicate) => test(predicate),
        Operator::Project(exprs) => exprs.iter().any(|(_, expr)| test(expr)),
        Operator::Values { rows, .. } => rows.iter().flatten().any(test),
        _ => false,
    }
}

pub fn limit(node: &Node, offset: u64, limit: Option<u64>, progress: Progress, input: Vec<Rows>) -> Result<Vec<Rows>> {
    let may_stop = !node.writes_when_read();
    if may_stop && limit == Some(0) {
        return Ok(vec![stream::nothing()]);
    }
    let outputs = positions(&node.columns, &node.inputs[0].column_ids())?;
    let Progress { seen, end } = progress;
    let (input, handles): (Vec<_>, Vec<_>) = input.into_iter().map(abortable).unzip();
    let count = Arc::new(Count { seen, inputs: if may_stop { handles } else { Vec::new() } });
    let worker = |rows: futures::stream::Abortable<Rows>| {
        let count = count.clone();
        let outputs = outputs.clone();
        stream::map(rows.boxed(), move |batch| {
            let first = count.seen.fetch_add(batch.rows() as u64, Relaxed);
            let last = first + batch.rows() as u64;
            if last >= end {
                count.inputs.iter().for_each(AbortHandle::abort);
            }
            let from = offset.clamp(first, last) - first;
            let to = end.clamp(first, last) - first;
            Ok(batch.project(&outputs).slice(from as usize, (to - from) as usize))
        })
    };
    Ok(input.into_iter().map(worker).collect())
}
