//! Who holds a segment.
//!
//! A member is a *process*, not a folder. A folder can go back in time between two runs, but not under a running
//! process, so what a member has flushed is known to be there for as long as that process answers.

use model::{CommitNumber, Epoch, HostId, Slot};

use crate::TenureHistory;

/// Where a copy of a segment runs. A host has at most one copy of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    pub host: HostId,
    pub slot: Slot,
}

/// One run of a copy's process. Drawn at random when it starts, or starts over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Incarnation(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    pub place: Place,
    pub incarnation: Incarnation,
}

/// The member to which a statement was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RouteTarget {
    /// The primary whose tenure began in this epoch.
    Primary(Epoch),
    /// The process that was the mirror. Only reads go there.
    Mirror(Member),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Membership {
    /// Drawn from one counter for the whole cluster, so a commit record needs one epoch however many segments it has.
    pub epoch: Epoch,
    /// The segment's last commit when this epoch began. Both members have flushed every later one.
    pub base: CommitNumber,
    /// `None` when no whole copy is up.
    pub primary: Option<Member>,
    /// The epoch since which `primary` has been the primary without a break.
    pub tenure: Epoch,
    /// The mirror, which may still lack old files. While there is none, no write to the segment can commit.
    pub mirror: Option<Member>,
    /// If the mirror was the primary until a switchover, this is the tenure that it had as primary.
    pub mirrors_tenure: Option<Epoch>,
    /// Every copy that is kept, member or not. The first two are home: the primary's, then the mirror's.
    pub copies: Vec<Place>,
    /// Kept from cluster version 2 on.
    pub tenures: Option<TenureHistory>,
}

impl Membership {
    pub fn has(&self, member: Member) -> bool {
        self.primary == Some(member) || self.mirror == Some(member)
    }

    /// Whether statements that were sent to the primary of `tenure` can still finish there. They can while it is the
    /// primary, whatever became of its mirror, and after it has handed over and stayed on as the mirror.
    pub fn still_serves(&self, tenure: Epoch) -> bool {
        (self.primary.is_some() && self.tenure == tenure) || self.mirrors_tenure == Some(tenure)
    }

    /// Whether statements that were sent to `target` can still finish there. A mirror's can while it has either role.
    pub fn still_has(&self, target: RouteTarget) -> bool {
        match target {
            RouteTarget::Primary(tenure) => self.still_serves(tenure),
            RouteTarget::Mirror(member) => self.has(member),
        }
    }

    /// What to watch from now on, for statements that were sent to `target`. After a switchover only reads are left on the
    /// old primary. They are then like any mirror's, and so outlast its next promotion.
    pub fn follow(&self, target: RouteTarget) -> RouteTarget {
        match (target, self.mirror) {
            (RouteTarget::Primary(tenure), Some(mirror)) if self.mirrors_tenure == Some(tenure) => {
                RouteTarget::Mirror(mirror)
            }
            _ => target,
        }
    }

    /// 0 for the primary's home, 1 for the mirror's and 2 for anywhere else. Roles drift back toward low ranks.
    pub fn rank(&self, place: Place) -> usize {
        self.copies.iter().take(2).position(|home| *home == place).unwrap_or(2)
    }
}
