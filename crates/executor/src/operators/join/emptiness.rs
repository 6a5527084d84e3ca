//! Lets all sites agree whether a join's build side is empty everywhere, so that they can skip its probe side.
//!
//! The sites form the tree of [`plan::Grid::parent`], with the coordinator above its head. A stream with one row says
//! "empty", upwards of the sender's subtree and downwards of the whole. A stream with no row says "not empty". A site
//! that has build rows knows the answer, so it ends both of its streams and waits for nobody.
//!
//! Invariant: every site returns the same answer, since each must skip the same phases.

use interconnect::{Channel, Leg};
use model::{Batch, MotionId, Result, Site};

use crate::worker::site::SiteContext;

pub async fn is_empty_everywhere(local: &SiteContext, motion: MotionId, is_empty_here: bool) -> Result<bool> {
    let up = (motion, Leg::First);
    let down = (motion, Leg::Second);
    let (parent, children): (Option<Site>, Vec<Site>) = match local.here {
        Site::Coordinator => (None, vec![Site::Segment(local.grid.head())]),
        Site::Segment(here) => (
            Some(local.grid.parent(here).map_or(Site::Coordinator, Site::Segment)),
            local.grid.children(here).map(Site::Segment).collect(),
        ),
    };
    let is_empty_below = all_agree(local, up, &children, is_empty_here).await?;
    tell(local, up, parent.as_slice(), is_empty_below).await?;
    let is_empty = all_agree(local, down, parent.as_slice(), is_empty_below).await?;
    tell(local, down, &children, is_empty).await?;
    Ok(is_empty)
}

/// Whether this site and all of `others` say "empty". If this one does not, it hangs up on them.
async fn all_agree(local: &SiteContext, channel: Channel, others: &[Site], is_empty: bool) -> Result<bool> {
    if others.is_empty() {
        return Ok(is_empty);
    }
    let receiver = local.streams.receiver(channel, others);
    let mut agreeing = 0;
    while is_empty && let Some(batch) = receiver.next().await? {
        agreeing += batch.rows();
    }
    Ok(agreeing == others.len())
}

async fn tell(local: &SiteContext, channel: Channel, others: &[Site], is_empty: bool) -> Result<()> {
    if others.is_empty() {
        return Ok(());
    }
    let sender = local.streams.sender(channel, others);
    if is_empty { sender.broadcast(&Batch::new(Vec::new(), 1), true).await } else { sender.finish().await }
}
