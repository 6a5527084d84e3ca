//! `LIMIT` and `OFFSET`, counted across a site's workers.
//!
//! When the limit is met every worker's input ends at once, even one that is waiting for a motion. The inputs are
//! then dropped, which tells their senders to stop.
//!
//! If a filter beneath it tests what is drawn from a sequence, nothing can tell beforehand how many rows must draw. So the
//! node that draws is given no more rows at a time than the limit still lacks, until that has cost too many round trips.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::stream::{AbortHandle, abortable};
use futures::{StreamExt, TryStreamExt};
use model::Result;
use plan::physical::{Node, NodeId, Operator};

use crate::rowset::columns::positions;
use crate::stream::{self, Rows};

/// Each cut costs a round trip to the coordinator. After so many on a site, whole batches draw, and the sequence is left
/// with a gap.
const MOST_CUTS: u64 = 4096;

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
    cuts: Arc<AtomicU64>,
}

impl Progress {
    pub fn new(offset: u64, limit: Option<u64>) -> Progress {
        let end = limit.map_or(u64::MAX, |limit| offset.saturating_add(limit));
        Progress { seen: Arc::default(), end, cuts: Arc::default() }
    }

    /// Cuts batches so that the limit could take all the rows of each.
    pub fn pace(&self, mut rows: Rows) -> Rows {
        let Progress { seen, end, cuts } = self.clone();
        stream::generate(|output| async move {
            while let Some(batch) = rows.try_next().await? {
                let mut start = 0;
                while start < batch.rows() {
                    let lacking = end.saturating_sub(seen.load(Relaxed)).max(1);
                    let rest = batch.rows() - start;
                    let is_cut = lacking < rest as u64 && cuts.fetch_add(1, Relaxed) < MOST_CUTS;
                    let length = if is_cut { lacking as usize } else { rest };
                    output.emit(batch.slice(start, length)).await;
                    start += length;
                }
            }
            Ok(())
        })
    }
}

/// The node beneath a limit that is to be paced: the lowest whose draws from a sequence decide which rows come that far.
pub fn node_to_pace(limit: &Node) -> Option<NodeId> {
    let mut tested = HashSet::new();
    let mut found = None;
    let mut node = &limit.inputs[0];
    loop {
        let deciding: Vec<_> = match &node.operator {
            Operator::Filter(predicate) => vec![predicate],
            Operator::Project(exprs) => exprs.iter().filter(|it| tested.contains(&it.0.id)).map(|it| &it.1).collect(),
            _ => return found,
        };
        if deciding.iter().any(|expr| expr.moves_sequence()) {
            found = Some(node.id);
        }
        tested.extend(deciding.iter().flat_map(|expr| expr.columns()));
        node = &node.inputs[0];
    }
}

pub fn limit(node: &Node, offset: u64, limit: Option<u64>, progress: Progress, input: Vec<Rows>) -> Result<Vec<Rows>> {
    let may_stop = !node.writes_when_read();
    if may_stop && limit == Some(0) {
        return Ok(vec![stream::nothing()]);
    }
    let outputs = positions(&node.columns, &node.inputs[0].column_ids())?;
    let Progress { seen, end, .. } = progress;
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
