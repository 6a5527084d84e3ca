//! The receiving end of a motion. Dropping its streams hangs up.

use std::sync::Arc;

use model::{Batch, Result};
use plan::physical::{Motion, Node, Routing};

use super::in_step::InStep;
use crate::rowwise::{self, pieces, positions};
use crate::run::Run;
use crate::sort::{MergeStep, Merger};
use crate::stream::{self, Output, Rows};

pub fn receive(run: &Run, node: &Node, motion: &Motion, workers: usize) -> Result<Vec<Rows>> {
    let senders = motion.senders.sites(run.segments);
    let receiver = run.streams.receiver(motion.id, &senders);
    if let Routing::Gather { merge } = &motion.routing
        && is_merged(motion, senders.len())
    {
        let sent = &node.inputs[0];
        let mut merger = Merger::new(merge, &sent.columns, senders.len(), &run.context)?;
        let merged = stream::generate(|output| async move {
            loop {
                match merger.step()? {
                    MergeStep::Needs(sender) => merger.feed(sender, receiver.next_from(sender).await?)?,
                    MergeStep::Rows(batch) => output.emit(batch).await,
                    MergeStep::Done => return Ok(()),
                }
            }
        });
        return Ok(rowwise::select(vec![merged], &positions(&node.columns, &sent.column_ids())?));
    }
    if senders.len() > 1 && run.loading.contains(&node.id) {
        let mut in_step = InStep::new(receiver, senders.len());
        return Ok(vec![stream::generate(|output| async move {
            while let Some(message) = in_step.next().await? {
                emit(message, &output).await;
            }
            Ok(())
        })]);
    }
    let receiver = Arc::new(receiver);
    let worker = |_| {
        let receiver = receiver.clone();
        stream::generate(|output| async move {
            while let Some(message) = receiver.next().await? {
                emit(message, &output).await;
            }
            Ok(())
        })
    };
    // A gather from one site keeps whatever order its rows have.
    let keeps_order = senders.len() == 1 && matches!(motion.routing, Routing::Gather { .. });
    Ok((0..if keeps_order { 1 } else { workers }).map(worker).collect())
}

async fn emit(message: Batch, output: &Output) {
    for batch in pieces(message) {
        output.emit(batch).await;
    }
}

/// A merge needs its keys, so it is sent all of its input's columns. Any other motion is sent only its own.
pub fn is_merged(motion: &Motion, senders: usize) -> bool {
    senders > 1 && matches!(&motion.routing, Routing::Gather { merge } if !merge.is_empty())
}
