//! The motions, what each costs, and the locus that each leaves.

use std::rc::Rc;

use expr::{Column, Expr};
use model::MotionId;
use plan::Grid;
use plan::physical::{Gang, HotKeys, Motion, Operator, Routing};

use super::Planner;
use crate::cost::{self, Volume};
use crate::estimate::ColumnProfile;
pub use crate::locus::Move;
use crate::locus::{Locus, Sites};
use crate::path::Path;

#[derive(Clone, Copy)]
pub struct Cluster {
    pub segments: f64,
    pub grid: Grid,
    /// Where work that needs one site is done. It is the coordinator only if the statement touches no table.
    pub worker: Sites,
}

/// A key with more than this fraction of the rows would add over a quarter to its segment's work.
pub fn hot_fraction(segments: f64) -> f64 {
    0.25 / segments
}

impl Cluster {
    /// The fraction of a result's rows that one site has.
    pub fn share(self, sites: Sites) -> f64 {
        if sites == Sites::Spread { 1.0 / self.segments } else { 1.0 }
    }

    pub fn hot_fraction(self) -> f64 {
        hot_fraction(self.segments)
    }

    pub fn spreads_evenly(self, key: &ColumnProfile) -> bool {
        self.is_even(key.distinct, key.largest_share())
    }

    /// Whether a key spreads evenly that has so many values, of which the commonest has this share of the rows.
    pub fn is_even(self, distinct: f64, largest_share: f64) -> bool {
        distinct >= 32.0 * self.segments && largest_share <= self.hot_fraction()
    }

    /// The cost of moving all of `rows`, of which the busiest receiver gets the fraction `received`.
    /// The fraction `staying` is routed like the rest, but to the segment that has it.
    pub fn motion_cost(self, from: Sites, how: Move, rows: Volume, received: f64, staying: f64) -> f64 {
        let sent = rows.times(self.share(from));
        let received = rows.times(received);
        let peers = f64::from(self.grid.width() + self.grid.height() - 1);
        let scatter = if how == Move::Redistribute { cost::scatter(sent) } else { 0.0 };
        let direct = match how {
            Move::Stay => return 0.0,
            Move::Gather => return cost::motion(sent, rows, if from == Sites::Spread { peers } else { 1.0 }),
            // The table that comes back is the join's to count.
            Move::BroadcastTable => return cost::motion(sent, sent, 2.0) + cost::packing(rows, self.segments),
            // A batch is encoded once, and sent many times.
            Move::Broadcast => cost::motion(sent, rows, 2.0 * peers) + cost::copy(sent) * self.segments,
            Move::RoundRobin | Move::Redistribute => scatter + cost::motion(sent, received, 2.0 * peers),
        };
        // Estimated shares can add up to more than the whole, and a negative cost would make the largest plan the best.
        let moving = (1.0 - staying).max(0.0);
        // A cluster with relays is on many machines. Nearly all of a broadcast's bytes are in its second leg.
        match how {
            _ if !self.grid.has_relays() => direct,
            Move::Broadcast => direct + cost::crossing(rows),
            _ => direct + cost::relay(sent) + 2.0 * moving * cost::crossing(received),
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
                debug_assert!(to.is_single(), "a gather has one receiver");
                let order = path.order.clone();
                let routing = Routing::Gather { merge: order.clone() };
                Path { order, ..self.motion(path, routing, Move::Gather, to.into(), width) }
            }
        }
    }

    /// Gathers rows that are spread, and has each hub `reduce` those of its row of the grid on the way.
    pub fn gather_by_hubs(&self, path: Path, to: Sites, width: f64, reduce: impl FnOnce(Path) -> Path) -> Path {
        let grid = self.cluster.grid;
        let hubs = f64::from(self.cluster.grid.size(Gang::Hubs));
        let gather = |path: Path, senders: Gang, locus: Sites, received: f64, streams: f64| {
            let rows = Volume { rows: path.rows, width };
            let cost = cost::motion(rows.times(1.0 / f64::from(grid.size(senders))), rows.times(received), streams);
            let motion = Motion { id: MotionId::default(), senders, routing: Routing::Gather { merge: Vec::new() } };
            Path::new(Operator::Motion(motion), vec![Rc::new(path)], locus.into(), rows.rows, cost)
        };
        let at_hubs = gather(path, Gang::All, Sites::Spread, 1.0 / hubs, grid.width().into());
        gather(reduce(at_hubs), Gang::Hubs, to, 1.0, hubs)
    }

    pub fn broadcast(&self, path: Path, width: f64) -> Path {
        self.motion(path, Routing::Broadcast, Move::Broadcast, Sites::Replicated.into(), width)
    }

    pub fn redistribute(&mut self, path: Path, keys: Vec<Expr>, hot: HotKeys, width: f64) -> Path {
        let locus = match hot {
            HotKeys::None => Locus::hashed(Sites::Spread, keys.iter().map(|key| self.terms.of(key))),
            _ => Sites::Spread.into(),
        };
        self.motion(path, Routing::Redistribute { keys, hot }, Move::Redistribute, locus, width)
    }

    /// Sends rows to the segments of a narrow table: by its keys, or evenly if it has none.
    pub fn send_to_first(&self, path: Path, keys: &[Column], segments: u16, width: f64) -> Path {
        let locus = Locus::hashed(Sites::Spread, keys.iter().map(|key| key.id.into())).over(Some(segments));
        let keys = keys.iter().map(|key| Expr::from(*key)).collect();
        self.motion(path, Routing::Narrow { keys, segments }, Move::Redistribute, locus, width)
    }

    pub fn round_robin(&self, path: Path, width: f64) -> Path {
        self.motion(path, Routing::RoundRobin, Move::RoundRobin, Sites::Spread.into(), width)
    }

    pub fn send_to_named_segment(&self, path: Path, segment_id: Column, width: f64) -> Path {
        self.motion(path, Routing::Explicit(segment_id), Move::Redistribute, Sites::Spread.into(), width)
    }

    /// Runs a replicated path on every segment, and keeps the rows of one.
    pub fn one_copy(&self, path: Path) -> Path {
        debug_assert!(path.locus.sites.has_copies(), "the segment whose rows are kept has all of them");
        let rows = path.rows;
        path.then(Operator::OnlyOn(self.environment.any_segment), rows, 0.0).at(Sites::Spread)
    }

    fn motion(&self, path: Path, routing: Routing, how: Move, locus: Locus, width: f64) -> Path {
        let from = path.locus.sites;
        let rows = path.rows;
        let cost = self.cluster.motion_cost(from, how, Volume { rows, width }, self.cluster.share(locus.sites), 0.0);
        let motion = Motion { id: MotionId::default(), senders: from.gang(self.environment.any_segment), routing };
        Path::new(Operator::Motion(motion), vec![Rc::new(path)], locus, rows, cost)
    }
}
