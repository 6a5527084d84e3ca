//! `LIMIT` and `OFFSET`, counted across a site's workers.
//!
//! When the limit is met every worker's input ends at once, even one that is waiting for a motion. The inputs are
//! then dropped, which tells their senders to stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::StreamExt;
use futures::stream::{AbortHandle, abortable};
use model::Result;
use plan::physical::Node;

use crate::rowset::columns::positions;
use crate::stream::{self, Rows};

struct Count {
    seen: AtomicU64,
    /// Empty if the input must be read to its end.
    inputs: Vec<AbortHandle>,
}

pub fn limit(node: &Node, offset: u64, limit: Option<u64>, input: Vec<Rows>) -> Result<Vec<Rows>> {
    let may_stop = !node.writes_when_read();
    if may_stop && limit == Some(0) {
        return Ok(vec![stream::nothing()]);
    }
    let outputs = positions(&node.columns, &node.inputs[0].column_ids())?;
    let end = limit.map_or(u64::MAX, |limit| offset.saturating_add(limit));
    let (input, handles): (Vec<_>, Vec<_>) = input.into_iter().map(abortable).unzip();
    let count = Arc::new(Count { seen: AtomicU64::new(0), inputs: if may_stop { handles } else { Vec::new() } });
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
