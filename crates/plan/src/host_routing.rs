//! Chooses the motions that go [by host](Grid::by_host), and so cross the network once for each host that needs their rows.
//!
//! That gives a segment a peer on every host, which is more than a square grid does. So it suits a broadcast, whose rows
//! would otherwise reach a host once for each of its segments, and a redistribution whose bytes cost more than its messages.
//!
//! Invariant: the choice depends on nothing but the plan, so every site makes the same one.

use std::collections::BTreeSet;

use model::MotionId;

use crate::Grid;
use crate::physical::{Gang, Motion, Node, Operator, Plan, Routing};

/// With fewer segments than this, a second leg costs a broadcast more than it saves.
const MIN_SEGMENTS: u16 = 16;
/// With more hosts than these, a segment would need too many connections, and a full buffer would be cut too small.
const MAX_HOSTS_FOR_BROADCAST: u16 = 128;
const MAX_HOSTS_FOR_REDISTRIBUTION: u16 = 64;
/// A redistribution is large if each segment sends each host so many rows.
const LARGE_ROWS_PER_HOST: f64 = 8192.0;
/// Or so many bytes, as they would be in memory.
const LARGE_BYTES_PER_HOST: f64 = 128e3;
/// A plan with more bulk motions than this has none, since it might not be admitted with their memory.
const MAX_BULK_MOTIONS: usize = 4;
/// A guess at a text value.
const TEXT_BYTES: usize = 24;

impl Plan {
    pub fn motions_by_host(&self) -> BTreeSet<MotionId> {
        let mut motions = BTreeSet::new();
        let mut loads = false;
        self.root.visit(&mut |node| loads |= matches!(node.operator, Operator::Insert { .. }));
        if (!loads || self.grid.routes_by_size) && (self.grid.has_relays() || self.grid.segments() >= MIN_SEGMENTS) {
            collect(&self.root, Gang::Coordinator, self.grid, &mut motions);
        }
        motions
    }

    /// The redistributions by host that are sure of memory for large messages, even while the query can borrow none.
    pub fn bulk_motions(&self) -> BTreeSet<MotionId> {
        let mut motions = if self.grid.routes_by_size { self.motions_by_host() } else { BTreeSet::new() };
        self.root.visit(&mut |node| {
            if let Operator::Motion(Motion {
                id, routing: Routing::Broadcast | Routing::CappedBroadcast { .. }, ..
            }) = &node.operator
            {
                motions.remove(id);
            }
        });
        if motions.len() <= MAX_BULK_MOTIONS { motions } else { BTreeSet::new() }
    }
}

impl Grid {
    /// Whether so many rows of so many bytes would be redistributed by host.
    fn is_redistributed_by_host(self, rows: f64, width: f64) -> bool {
        let Some(hosts) = self.by_host().map(Grid::width) else { return false };
        let rows_per_host = rows / f64::from(self.segments()) / f64::from(hosts);
        let is_large = rows_per_host >= LARGE_ROWS_PER_HOST
            || self.routes_by_size && rows_per_host * width >= LARGE_BYTES_PER_HOST;
        self.has_relays() && hosts <= MAX_HOSTS_FOR_REDISTRIBUTION && is_large
    }
}

fn collect(node: &Node, gang: Gang, grid: Grid, motions: &mut BTreeSet<MotionId>) {
    let Some(hosts) = grid.by_host().map(Grid::width) else { return };
    for (position, input) in node.inputs.iter().enumerate() {
        collect(input, node.operator.input_gang(position, gang), grid, motions);
    }
    if let Operator::Motion(Motion { id, senders, routing }) = &node.operator
        && gang == Gang::All
        && *senders != Gang::Hubs
    {
        let width =
            node.columns.iter().map(|column| column.ty.layout().usual_width().unwrap_or(TEXT_BYTES)).sum::<usize>();
        let is_large = grid.is_redistributed_by_host(node.inputs[0].estimated_rows, width as f64);
        let gains = match routing {
            Routing::Broadcast | Routing::CappedBroadcast { .. } => hosts <= MAX_HOSTS_FOR_BROADCAST,
            Routing::Redistribute { .. } | Routing::Standby { .. } => is_large,
            Routing::Explicit(_) | Routing::Narrow { .. } => is_large && grid.routes_by_size,
            Routing::Gather { .. } | Routing::RoundRobin => false,
        };
        motions.extend(gains.then_some(*id));
    }
    // The rows of a packed table are gathered instead.
    if let (Some(_), [_, Node { operator: Operator::Motion(build), .. }]) = (node.table_broadcast(), &node.inputs[..]) {
        motions.remove(&build.id);
    }
}
