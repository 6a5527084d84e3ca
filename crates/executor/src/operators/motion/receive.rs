//! The receiving end of a motion, or of its first leg. Dropping its streams hangs up.

use std::sync::Arc;

use interconnect::Leg;
use model::{Result, Rule, Site};
use plan::physical::{Gang, Motion, Node, Routing};

use super::in_step::InStep;
use crate::operators::rowwise::{self, usual_batches};
use crate::operators::sort::{MergeStep, Merger};
use crate::rowset::columns::positions;
use crate::stream::{self, Rows};
use crate::worker::site::SiteContext;

/// The rows that the motion `node` brings to this site, which is one of `receivers`.
pub fn receive(
    local: &SiteContext,
    node: &Node,
    motion: &Motion,
    receivers: Gang,
    workers: usize,
) -> Result<Vec<Rows>> {
    let senders = local.grid.peers(motion.senders, receivers, local.here).hears_from;
    let leg = if local.grid.is_relayed(motion.senders, receivers) { Leg::Second } else { Leg::First };
    let workers = listen(local, node, motion, leg, &senders, workers)?;
    if is_merged(motion) {
        return Ok(rowwise::select(workers, &positions(&node.columns, &node.inputs[0].column_ids())?));
    }
    Ok(workers)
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
    let receiver = local.streams.receiver((local.this_round(motion.id), leg), senders);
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
        let mut in_step = InStep::new(receiver, senders.len(), local.grid.has_relays());
        return Ok(vec![stream::generate(|output| async move {
            while let Some(message) = in_step.next().await? {
                for batch in usual_batches(message) {
                    output.emit(batch).await;
                }
            }
            Ok(())
        })]);
    }
    let is_unhurried = senders.len() > 1
        && local.unhurried_motions.contains(&node.id)
        && local.context.rules.try_fire(Rule::DeferredMotionWakeups);
    let receiver = Arc::new(if is_unhurried { receiver.unhurried() } else { receiver });
    let worker = |_| {
        let receiver = receiver.clone();
        stream::generate(|output| async move {
            while let Some(message) = receiver.next_narrow().await? {
                for batch in message.into_batches() {
                    output.emit(batch?).await;
                }
            }
            Ok(())
        })
    };
    // A gather from one site keeps whatever order its rows have.
    let keeps_order = senders.len() == 1 && matches!(motion.routing, Routing::Gather { .. });
    Ok((0..if keeps_order { 1 } else { workers }).map(worker).collect())
}

/// A merge needs its keys, so it is sent all of its input's columns. Any other motion is sent only its own.
pub fn is_merged(motion: &Motion) -> bool {
    matches!(motion.senders, Gang::All | Gang::Hubs)
        && matches!(&motion.routing, Routing::Gather { merge } if !merge.is_empty())
}
