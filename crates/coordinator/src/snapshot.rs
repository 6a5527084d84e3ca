//! A statement's view of the warehouse, and the pins that keep what it can see from being reclaimed.
//!
//! Invariant: the horizon never passes a live snapshot. A snapshot is read and pinned under one lock, and the horizon
//! is proposed from a state that was read before that lock was taken.

use std::collections::BTreeMap;
use std::sync::Arc;

use model::catalog::Catalog;
use model::{CommitNumber, OwnWrites, Result, SegmentId, SegmentStamp, Term};
use parking_lot::Mutex;
use protocol::RouteTarget;

use crate::raft::Applied;
use crate::{Leader, Route};

/// How many snapshots there are of each commit.
#[derive(Clone, Default)]
pub struct Pins(Arc<Mutex<BTreeMap<CommitNumber, usize>>>);

impl Pins {
    pub fn oldest(&self) -> Option<CommitNumber> {
        self.0.lock().keys().next().copied()
    }
}

/// Nothing that it can see is reclaimed while a clone of it lives.
#[derive(Clone)]
pub struct Snapshot(Arc<Pinned>);

struct Pinned {
    term: Term,
    applied: Arc<Applied>,
    pins: Pins,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        let (commit, mut pins) = (self.applied.state.commit(), self.pins.0.lock());
        debug_assert!(pins.contains_key(&commit), "a snapshot must stay pinned for as long as it lives");
        if *pins.entry(commit).and_modify(|count| *count -= 1).or_default() == 0 {
            pins.remove(&commit);
        }
    }
}

impl Leader {
    /// Confirms with a majority that it still leads, then pins every commit acknowledged before the call.
    pub async fn snapshot(&self) -> Result<Snapshot> {
        self.require_current_log().await?;
        let mut pins = self.pins.0.lock();
        let applied = self.applied();
        *pins.entry(applied.state.commit()).or_default() += 1;
        Ok(Snapshot(Arc::new(Pinned { term: self.term(), applied, pins: self.pins.clone() })))
    }
}

impl Snapshot {
    pub fn commit(&self) -> CommitNumber {
        self.0.applied.state.commit()
    }

    pub fn catalog(&self) -> &Catalog {
        self.0.applied.state.catalog()
    }

    pub fn stamp(&self, segment: SegmentId, route: &Route, own: Option<OwnWrites>) -> SegmentStamp {
        let stamp = self.0.applied.state.stamp(segment, self.0.term, route.epoch, own);
        let RouteTarget::Mirror(mirror) = route.target else { return stamp };
        assert!(stamp.own.is_none(), "a transaction's own writes are only on the primaries");
        SegmentStamp { mirror: Some(mirror.incarnation.0), ..stamp }
    }
}
