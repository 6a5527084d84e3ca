//! `LIMIT` and `OFFSET`, counted across a site's workers.
//!
//! When the limit is met every worker's input ends at once, even one that is waiting for a motion. The inputs are
//! then dropped, which tells their senders to stop.
//!
//! If a filter lies between it and calls that have effects, nothing can tell beforehand how many rows must make
//! them. So the node that calls is given no more rows at a time than the limit still lacks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use expr::Expr;
use futures::stream::{AbortHandle, abortable};
use futures::{StreamExt, TryStreamExt};
use model::Result;
use plan::physical::{Node, NodeId, Operator};

use crate::rowset::columns::positions;
use crate::stream::{self, Rows};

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
pub fn pace(progress: Progress, mut rows: Rows) -> Rows {
    stream::generate(|output| async move {
        while let Some(mut rest) = rows.try_next().await? {
            while rest.rows() > 0 {
                let lacking = progress.end.saturating_sub(progress.seen.load(Relaxed)).max(1);
                let length = lacking.min(rest.rows() as u64) as usize;
                output.emit(rest.slice(0, length)).await;
                rest = rest.slice(length, rest.rows() - length);
            }
        }
        Ok(())
    })
}

/// The lowest node that has effects for rows which a filter may keep from a limit.
pub fn node_to_pace(limit: &Node) -> Option<NodeId> {
    let mut paced = None;
    let mut is_filtered = false;
    let mut node = &limit.inputs[0];
    let has_effect = |expr: &Expr| expr.has_effect() || expr.changes_state();
    loop {
        let has_effect = match &node.operator {
            Operator::Filter(predicate) => {
                is_filtered = true;
                has_effect(predicate)
            }
            Operator::Project(exprs) => exprs.iter().any(|(_, expr)| has_effect(expr)),
            Operator::Limit { .. } => false,
            _ => return paced,
        };
        if is_filtered && has_effect {
            paced = Some(node.id);
        }
        node = &node.inputs[0];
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
