//! Sends the rows of senders that have few by way of one of them, so that a small motion costs few messages.
//!
//! Each leg of a relayed motion runs within a row or a column of the [`Grid`], from each of its segments to every other.
//! However few the rows are, that is about 2√N messages for each segment, and those cost far more than small rows do.
//! So one segment of the row or column is its *collector*, and the others are that collector's *members*. A member that
//! ends with few rows hands them over in one message, and the collector sends them with its own.
//!
//! A member with more rows sends them directly, and tells the collector that it has bypassed it. Each member decides
//! for itself, from the rows that it really has.
//!
//! Invariant: a receiver waits for the collector, and the collector names every member that bypassed it before it ends
//! its own stream. So a receiver that has seen the end of all the streams that it knows of has every sender's rows.

use std::sync::Arc;

use futures::StreamExt;
use interconnect::{Leg, MotionReceiver, MotionSender};
use model::{Result, Rule, Site};
use packing::NarrowBatch;
use parking_lot::Mutex;
use plan::Grid;
use plan::physical::{Gang, Motion, Node, Routing};

use crate::stream::Messages;
use crate::worker::site::SiteContext;

/// If each sender is expected to have more rows than this, none is likely to hand over, and asking would be a waste.
const MAX_EXPECTED_ROWS: f64 = 100_000.0;
/// A member hands over no more than this part of a motion's buffer. More would cost more to copy again than its messages do.
const BUFFER_PER_HANDOVER: usize = 8;

/// Who collects for whom, in one leg of one motion.
#[derive(Clone, Copy)]
pub struct Collectors {
    grid: Grid,
    leg: Leg,
    /// Differs between motions, so that one segment does not collect for them all.
    turn: u16,
}

impl Collectors {
    /// Returns `None` if every sender sends its own rows. All sites get the same answer.
    pub fn of(local: &SiteContext, node: &Node, motion: &Motion, leg: Leg) -> Option<Self> {
        let grid = local.grid_of(motion);
        let is_all_to_all =
            motion.senders == Gang::All && !matches!(motion.routing, Routing::Gather { .. } | Routing::RoundRobin);
        // Rows that are handed over wait for the slowest member, and are mixed with the others' rows.
        let may_wait = local.unhurried_motions.contains(&node.id) && !local.loading.contains(&node.id);
        let may_be_small = node.inputs[0].estimated_rows <= MAX_EXPECTED_ROWS * f64::from(grid.segments());
        let is_used =
            grid.has_relays() && local.columns_of(motion).is_none() && is_all_to_all && may_wait && may_be_small;
        (is_used && local.context.rules.try_fire(Rule::MotionCollectors)).then_some(Self {
            grid,
            leg,
            turn: motion.id.0,
        })
    }

    /// The senders whose streams a receiver waits for from the start.
    pub fn among(self, senders: &[Site]) -> Vec<Site> {
        senders.iter().copied().filter(|sender| self.collector_of(*sender) == *sender).collect()
    }

    fn collector_of(self, sender: Site) -> Site {
        match (sender, self.leg) {
            (Site::Segment(sender), Leg::First) => Site::Segment(self.grid.collector_in_row(sender, self.turn)),
            (Site::Segment(sender), Leg::Second) => Site::Segment(self.grid.collector_in_column(sender, self.turn)),
            _ => unreachable!("only the two legs between segments have collectors"),
        }
    }

    fn handover_leg(self) -> Leg {
        if self.leg == Leg::First { Leg::FirstHandover } else { Leg::SecondHandover }
    }

    /// Returns this site's way to its collector, unless it is one itself. Each of its `workers` may hand over a part.
    pub fn handover(self, local: &SiteContext, motion: &Motion, workers: usize) -> Option<Handover> {
        let collector = self.collector_of(local.here);
        (collector != local.here).then(|| Handover {
            sender: local.streams_of(motion, self.leg).sender((motion.id, self.handover_leg()), &[collector]),
            max_bytes: local.tuning.motion_buffer_bytes / BUFFER_PER_HANDOVER / workers,
            way: Mutex::new(SendPath::Undecided),
        })
    }

    /// Returns the rows that are handed over to this site, if it has members. Before those rows end, the receivers of
    /// `onward` are told who else to wait for. A member sends to the same `stops` as its collector, and is one of them.
    pub fn collect(
        self,
        local: &SiteContext,
        motion: &Motion,
        stops: &[Site],
        onward: Arc<MotionSender>,
    ) -> Option<Messages> {
        let is_member = |stop: &Site| *stop != local.here && self.collector_of(*stop) == local.here;
        let members: Vec<_> = stops.iter().copied().filter(is_member).collect();
        if members.is_empty() {
            return None;
        }
        let receiver =
            local.streams_of(motion, self.leg).receiver((motion.id, self.handover_leg()), &members).unhurried();
        let next = async |(receiver, onward): (MotionReceiver, Arc<MotionSender>)| match receiver.next_narrow().await? {
            Some(rows) => Ok(Some((rows, (receiver, onward)))),
            None => onward.announce(receiver.bypassed_by()?).await.map(|()| None),
        };
        Some(futures::stream::try_unfold((receiver, onward), next).boxed())
    }
}

/// A member's stream to its collector, which its workers share.
pub struct Handover {
    sender: MotionSender,
    /// The most that one worker may hand over.
    pub max_bytes: usize,
    way: Mutex<SendPath>,
}

#[derive(Clone, Copy, PartialEq)]
enum SendPath {
    Undecided,
    /// The receivers have heard from this site, or are about to.
    Direct,
    /// The collector has been told that the receivers will not hear from this site.
    HandedOver,
}

impl Handover {
    /// Must be called before anything is sent directly. Returns false if it is too late for that.
    pub fn bypass(&self) -> bool {
        let mut way = self.way.lock();
        if *way == SendPath::Undecided {
            *way = SendPath::Direct;
        }
        *way == SendPath::Direct
    }

    /// Returns whether a worker may hand over its last rows. If they are the last of all workers, that is final.
    pub fn claim(&self, is_last: bool) -> bool {
        let mut way = self.way.lock();
        if *way == SendPath::Undecided && is_last {
            *way = SendPath::HandedOver;
        }
        *way != SendPath::Direct
    }

    /// Sends rows for which [`Self::claim`] has succeeded.
    pub async fn send(&self, rows: NarrowBatch, is_last: bool) -> Result<()> {
        self.sender.send_narrow(Some(0), rows, is_last).await
    }

    /// Ends this stream, and also the `direct` ones if they have begun.
    pub async fn finish(&self, direct: &MotionSender) -> Result<()> {
        if self.claim(true) {
            return self.sender.finish().await;
        }
        self.sender.finish_as_bypassed().await?;
        direct.finish().await
    }
}
