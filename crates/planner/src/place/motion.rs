//! The motions, what each costs, and the locus that each leaves.

use std::rc::Rc;

use expr::{Column, Expr};
use model::MotionId;
use plan::physical::{HotKeys, Motion, Operator, Routing};

use super::Planner;
use crate::cost::{self, Flow};
use crate::estimate::ColumnProfile;
use crate::locus::{Locus, Sites};
use crate::path::Path;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Move {
    #[default]
    Stay,
    Gather,
    Broadcast,
    Redistribute,
    Deal,
}

#[derive(Clone, Copy)]
pub struct Cluster {
    pub segments: f64,
    /// Where work that needs one site is done. It is the coordinator only if the statement touches no table.
    pub worker: Sites,
}

impl Cluster {
    /// The fraction of a result's rows that one site has.
    pub fn share(self, sites: Sites) -> f64 {
        if sites == Sites::Spread { 1.0 / self.segments } else { 1.0 }
    }

    /// A key with more than this fraction of the rows would add over a quarter to its segment's work.
    pub fn hot_fraction(self) -> f64 {
        0.25 / self.segments
    }

    pub fn spreads_evenly(self, key: &ColumnProfile) -> bool {
        key.distinct >= 32.0 * self.segments && key.largest_share() <= self.hot_fraction()
    }

    /// The cost of moving all of `rows`, of which the busiest receiver gets the fraction `received`.
    pub fn motion_cost(self, from: Sites, how: Move, rows: Flow, received: f64) -> f64 {
        let sent = rows.times(self.share(from));
        match how {
            Move::Stay => 0.0,
            Move::Gather => cost::motion(sent, rows, if from == Sites::Spread { self.segments } else { 1.0 }),
            // A batch is encoded once, and sent many times.
            Move::Broadcast => cost::motion(sent, rows, 2.0 * self.segments) + cost::copy(sent) * self.segments,
            Move::Deal => cost::motion(sent, rows.times(received), 2.0 * self.segments),
            Move::Redistribute => cost::scatter(sent) + cost::motion(sent, rows.times(received), 2.0 * self.segments),
        }
    }
}

impl Planner<'_> {
    /// Brings all the rows to one site, in their order if they have one.
    pub fn gather(&self, path: Path, to: Sites, width: f64) -> Path {
        match path.locus.sites {
            sites if sites == to => path,
            sites if sites.is_whole_at(to) => path.at(to),
            _ => {
                let order = path.order.clone();
                let routing = Routing::Gather { merge: order.clone() };
                Path { order, ..self.motion(path, routing, Move::Gather, to.into(), width) }
            }
        }
    }

    pub fn broadcast(&self, path: Path, width: f64) -> Path {
        self.motion(path, Routing::Broadcast, Move::Broadcast, Sites::Replicated.into(), width)
    }

    pub fn redistribute(&mut self, path: Path, keys: Vec<Expr>, hot: HotKeys, width: f64) -> Path {
        let locus = match hot {
            HotKeys::None => Locus::hashed(Sites::Spread, keys.iter().map(|key| self.terms.of(key))),
            HotKeys::Stay(_) | HotKeys::Broadcast(_) => Sites::Spread.into(),
        };
        self.motion(path, Routing::Redistribute { keys, hot }, Move::Redistribute, locus, width)
    }

    pub fn deal(&self, path: Path, width: f64) -> Path {
        self.motion(path, Routing::Deal, Move::Deal, Sites::Spread.into(), width)
    }

    pub fn send_to_named_segment(&self, path: Path, segment_id: Column, width: f64) -> Path {
        self.motion(path, Routing::Explicit(segment_id), Move::Redistribute, Sites::Spread.into(), width)
    }

    /// Runs a replicated path on every segment, and keeps the rows of one.
    pub fn one_copy(&self, path: Path) -> Path {
        let rows = path.rows;
        path.then(Operator::OnlyOn(self.environment.any_segment), rows, 0.0).at(Sites::Spread)
    }

    fn motion(&self, path: Path, routing: Routing, how: Move, locus: Locus, width: f64) -> Path {
        let (from, rows) = (path.locus.sites, path.rows);
        let cost = self.cluster.motion_cost(from, how, Flow { rows, width }, self.cluster.share(locus.sites));
        let motion = Motion { id: MotionId::default(), senders: from.gang(self.environment.any_segment), routing };
        Path::new(Operator::Motion(motion), vec![Rc::new(path)], locus, rows, cost)
    }
}
