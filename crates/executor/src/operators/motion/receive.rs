//! The receiving end of a motion, or of its first leg. Dropping its streams hangs up.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use interconnect::{Leg, MotionReceiver};
use model::{Result, Rule, Site};
use packing::NarrowBatch;
use plan::physical::{Gang, Motion, Node, Routing};

use super::collector::Collectors;
use super::in_step::InStep;
use super::read_ahead::read_ahead;
use super::route::is_by_row;
use super::sizing::{is_long_load, rows_of_a_sender};
use crate::operators::rowwise;
use crate::operators::sort::{MergeStep, Merger};
use crate::rowset::coalesce::coalesce;
use crate::rowset::columns::positions;
use crate::stream::{self, Messages, Rows};
use crate::worker::site::SiteContext;

/// The rows that the motion `node` brings to this site, which is one of `receivers`.
pub fn receive(
    local: &SiteContext,
    node: &Node,
    motion: &Motion,
    receivers: Gang,
    workers: usize,
) -> Result<Vec<Rows>> {
    let (leg, senders) = last_leg(local, motion, receivers);
    let workers = listen(local, node, motion, leg, &senders, workers)?;
    if is_merged(motion) {
        return Ok(rowwise::select(workers, &positions(&node.columns, &node.inputs[0].column_ids())?));
    }
    Ok(workers)
}

/// The same for a partitioned motion, whose messages are given out as they came.
pub fn receive_messages(
    local: &SiteContext,
    node: &Node,
    motion: &Motion,
    receivers: Gang,
    workers: usize,
) -> Vec<Messages> {
    let (leg, senders) = last_leg(local, motion, receivers);
    let receiver = Arc::new(open(local, node, motion, leg, &senders));
    (0..workers).map(|_| messages_of(receiver.clone())).collect()
}

/// The leg by which a motion's rows reach this site, and its senders.
fn last_leg(local: &SiteContext, motion: &Motion, receivers: Gang) -> (Leg, Vec<Site>) {
    let grid = local.grid_of(motion);
    let leg = if grid.is_relayed(motion.senders, receivers) { Leg::Second } else { Leg::First };
    (leg, local.present_among(local.peers_of(motion, receivers).hears_from))
}

/// The rows of one leg, with all the columns that they were sent with.
pub fn listen(
    local: &SiteContext,
    node: &Node,
    motion: &Motion,
    leg: Leg,
    senders: &[Site],
    workers: usize,
) -> Result<Vec<Rows>> {
    let receiver = open(local, node, motion, leg, senders);
    if let Routing::Gather { merge } = &motion.routing
        && is_merged(motion)
    {
        let mut merger = Merger::new(merge, &node.inputs[0].columns, senders.len(), &local.context)?;
        return Ok(vec![stream::generate(|output| async move {
            loop {
                match memory::refusable(|| merger.step())? {
                    MergeStep::Needs(sender) => {
                        let batch = receiver.next_from(sender).await?;
                        memory::refusable(|| merger.feed(sender, batch))?;
                    }
                    MergeStep::Rows(batch) => output.emit(batch).await,
                    MergeStep::Done => return Ok(()),
                }
            }
        })]);
    }
    if senders.len() > 1 && local.loading.contains(&node.id) {
        let rows = widen(in_step(local, node, motion, receiver, senders.len()));
        let is_elastic = local.around_parsers.contains(&node.id)
            && (leg == Leg::Second || !local.grid.has_relays())
            && local.context.rules.is_enabled(Rule::ElasticMotionBuffers);
        let memory = local.meter(node).memory.clone();
        return Ok(vec![if is_elastic { read_ahead(rows, local.tasks.clone(), memory) } else { rows }]);
    }
    let receiver = Arc::new(receiver);
    let worker = |_| widen(messages_of(receiver.clone()));
    // A gather from one site keeps whatever order its rows have.
    let keeps_order = senders.len() == 1 && matches!(motion.routing, Routing::Gather { .. });
    Ok((0..if keeps_order { 1 } else { workers }).map(worker).collect())
}

/// The first leg's rows as they were sent, for a relay that only sorts them anew.
pub fn listen_narrow(local: &SiteContext, node: &Node, motion: &Motion, senders: &[Site]) -> Result<Messages> {
    if is_long_load(local, node) && senders.len() > 1 {
        return Ok(in_step(local, node, motion, open(local, node, motion, Leg::First, senders), senders.len()));
    }
    if local.loading.contains(&node.id) {
        let rows = listen(local, node, motion, Leg::First, senders, 1)?.remove(0);
        return Ok(coalesce(rows).map_ok(NarrowBatch::from).boxed());
    }
    Ok(messages_of(Arc::new(open(local, node, motion, Leg::First, senders))))
}

fn in_step(local: &SiteContext, node: &Node, motion: &Motion, receiver: MotionReceiver, senders: usize) -> Messages {
    let may_lead = is_by_row(&motion.routing) && local.context.rules.is_enabled(Rule::LargeLoadMessages);
    let counts_rows = local.context.rules.is_enabled(Rule::StandingCredit);
    let expected_rows = (may_lead && counts_rows).then(|| rows_of_a_sender(local, node) as u64);
    let in_step = InStep::new(receiver, senders, local.grid.has_relays(), expected_rows);
    let next = async |mut in_step: InStep| Ok(in_step.next().await?.map(|rows| (rows, in_step)));
    futures::stream::try_unfold(in_step, next).boxed()
}

fn open(local: &SiteContext, node: &Node, motion: &Motion, leg: Leg, senders: &[Site]) -> MotionReceiver {
    let collectors = Collectors::of(local, node, motion, leg).map(|collectors| collectors.among(senders));
    let receiver = local.streams_of(motion, leg).receiver((motion.id, leg), collectors.as_deref().unwrap_or(senders));
    let is_read_by_sender = is_merged(motion) || local.loading.contains(&node.id);
    let is_unhurried = senders.len() > 1
        && !is_read_by_sender
        && local.unhurried_motions.contains(&node.id)
        && local.context.rules.try_fire(Rule::DeferredMotionWakeups);
    if is_unhurried { receiver.unhurried() } else { receiver }
}

pub fn messages_of(receiver: Arc<MotionReceiver>) -> Messages {
    let next = async |receiver: Arc<MotionReceiver>| Ok(receiver.next_narrow().await?.map(|rows| (rows, receiver)));
    futures::stream::try_unfold(receiver, next).boxed()
}

/// Cuts messages into batches, and widens each just before it is used.
pub fn widen(messages: Messages) -> Rows {
    messages.map_ok(|message| futures::stream::iter(message.into_batches())).try_flatten().boxed()
}

/// A merge needs its keys, so it is sent all of its input's columns. Any other motion is sent only its own.
pub fn is_merged(motion: &Motion) -> bool {
    matches!(motion.senders, Gang::All | Gang::Hubs)
        && matches!(&motion.routing, Routing::Gather { merge } if !merge.is_empty())
}
