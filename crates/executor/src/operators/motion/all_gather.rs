//! Gives every segment what all the segments have to report.
//!
//! Reports go up the tree of [`plan::Grid::parent`], and are combined on the way. The outcome comes back down the same
//! tree, so a segment talks to a few neighbours at any size of cluster.
//!
//! Invariant: every segment gets the same rows, in the same order, and one sender's rows keep their order.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use interconnect::{Channel, Leg};
use memory::Reservation;
use model::batch::BATCH_BYTES;
use model::{Batch, MotionId, Result, Rule, Site};
use plan::physical::Node;

use crate::rowset::block;
use crate::worker::hot_keys::HotHashes;
use crate::worker::site::SiteContext;

/// `combine` is given the reports of a subtree, if it has any, and is told whether that is the whole tree. `held` comes
/// to cover the outcome, which is `None` if it has no rows.
pub async fn all_gather(
    local: &SiteContext,
    motion: MotionId,
    own: Vec<Batch>,
    held: &mut Reservation,
    combine: impl FnOnce(Batch, bool) -> Result<Batch>,
) -> Result<Option<Batch>> {
    let up = (motion, Leg::First);
    let down = (motion, Leg::Second);
    let here = local.segment()?.0;
    let parent = local.grid.parent(here).map(Site::Segment);
    let children: Vec<_> = local.grid.children(here).map(Site::Segment).collect();
    let reports = receive_rows(local, up, &children, own, held).await?;
    let mut outcome = reports.map(|reports| combine(reports, parent.is_none())).transpose()?;
    if let Some(parent) = parent {
        send_rows(local, up, &[parent], outcome.take().as_ref()).await?;
        outcome = receive_rows(local, down, &[parent], Vec::new(), held).await?;
    }
    send_rows(local, down, &children, outcome.as_ref()).await?;
    held.require(outcome.as_ref().map_or(0, Batch::flat_bytes))?;
    Ok(outcome.filter(|outcome| outcome.rows() > 0))
}

/// Tells every segment the [hot keys](crate::worker::hot_keys) that any has seen, once it has sent its rows of `build`.
pub async fn unite_hot_keys(local: &SiteContext, build: &Node, exchange: MotionId) -> Result<()> {
    let as_rows = |hot: HotHashes| {
        let hashes = Int64Array::from_iter_values(hot.iter().map(|hash| hash as i64));
        Batch::new(vec![Arc::new(hashes)], hot.iter().len())
    };
    let as_hashes = |rows: Batch| -> HotHashes {
        rows.column(0).as_primitive::<Int64Type>().values().iter().map(|&hash| hash as u64).collect()
    };
    let seen = local.seen_keys(exchange);
    let mut held = local.meter(build).memory.reservation();
    let without_repeats = |rows, _| Ok(as_rows(as_hashes(rows)));
    if let Some(all) = all_gather(local, exchange, vec![as_rows(seen.hot())], &mut held, without_repeats).await? {
        local.context.rules.record(Rule::ObservedHotKeys);
        seen.learn(as_hashes(all));
    }
    Ok(())
}

pub async fn send_rows(local: &SiteContext, channel: Channel, to: &[Site], rows: Option<&Batch>) -> Result<()> {
    if to.is_empty() {
        return Ok(());
    }
    let sender = local.streams.sender(channel, to);
    for piece in rows.map(|rows| block::pieces(rows, BATCH_BYTES)).unwrap_or_default() {
        sender.broadcast(&piece, false).await?;
    }
    sender.finish().await
}

/// Appends what these sites send to `batches`, and joins them.
pub async fn receive_rows(
    local: &SiteContext,
    channel: Channel,
    from: &[Site],
    mut batches: Vec<Batch>,
    held: &mut Reservation,
) -> Result<Option<Batch>> {
    held.require(batches.iter().map(Batch::flat_bytes).sum())?;
    if !from.is_empty() {
        let receiver = local.streams.receiver(channel, from);
        while let Some(batch) = receiver.next().await? {
            held.require(held.size() + batch.flat_bytes())?;
            batches.push(batch);
        }
    }
    batches.retain(|batch| batch.rows() > 0);
    (!batches.is_empty()).then(|| memory::refusable(|| Batch::concat(&batches)?.flatten())).transpose()
}
