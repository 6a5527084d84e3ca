//! Lets all sites agree whether something is true of a join's build side everywhere: that it is empty, or within its cap.
//!
//! The sites form the tree of [`plan::Grid::parent`], with the coordinator above its head. A stream with one row says
//! "yes", upwards of the sender's subtree and downwards of the whole. A stream with no row says "no". A site
//! that says "no" knows the answer, so it ends both of its streams and waits for nobody.
//!
//! Invariant: every site returns the same answer, since each must go on in the same way.

use interconnect::{Channel, Leg};
use model::{Batch, MotionId, Result, Site};

use crate::worker::site::SiteContext;

pub async fn is_true_everywhere(local: &SiteContext, motion: MotionId, is_true_here: bool) -> Result<bool> {
    let up = (motion, Leg::First);
    let down = (motion, Leg::Second);
    let (parent, children): (Option<Site>, Vec<Site>) = match local.here {
        Site::Coordinator => (None, vec![Site::Segment(local.grid.head())]),
        Site::Segment(here) => (
            Some(local.grid.parent(here).map_or(Site::Coordinator, Site::Segment)),
            local.grid.children(here).map(Site::Segment).collect(),
        ),
    };
    let is_true_below = all_agree(local, up, &children, is_true_here).await?;
    tell(local, up, parent.as_slice(), is_true_below).await?;
    let is_true = all_agree(local, down, parent.as_slice(), is_true_below).await?;
    tell(local, down, &children, is_true).await?;
    Ok(is_true)
}

/// Whether this site and all of `others` say "yes". If this one does not, it hangs up on them.
async fn all_agree(local: &SiteContext, channel: Channel, others: &[Site], is_true: bool) -> Result<bool> {
    if others.is_empty() {
        return Ok(is_true);
    }
    let receiver = local.streams.receiver(channel, others);
    let mut agreeing = 0;
    while is_true && let Some(batch) = receiver.next().await? {
        agreeing += batch.rows();
    }
    Ok(agreeing == others.len())
}

async fn tell(local: &SiteContext, channel: Channel, others: &[Site], is_true: bool) -> Result<()> {
    if others.is_empty() {
        return Ok(());
    }
    let sender = local.streams.sender(channel, others);
    if is_true { sender.broadcast(&Batch::new(Vec::new(), 1), true).await } else { sender.finish().await }
}
