//! What the planner is told about the cluster, the tables and the session.

use std::collections::HashMap;
use std::sync::Arc;

use model::catalog::Table;
use model::statistics::TableStatistics;
use model::{ObjectId, Rules, SegmentId};
use plan::Grid;

use crate::Feedback;

#[derive(Clone, Copy)]
pub struct Environment<'a> {
    pub segments: u16,
    /// A segment that is up. Work that any one segment could do, such as reading a replicated table, goes there.
    /// It should be among the first [`crate::segments_with_every_copy`], or the planner takes another, which may be down.
    pub any_segment: SegmentId,
    /// A table that is missing here is taken to be small.
    pub statistics: &'a HashMap<ObjectId, Arc<TableStatistics>>,
    /// What earlier attempts at the statement have shown.
    pub feedback: &'a Feedback,
    pub context: &'a expr::Context,
    pub options: Options,
}

impl Environment<'_> {
    pub(crate) fn rules(&self) -> &Rules {
        &self.context.rules
    }

    /// The number of segments that a table's rows are spread over, if it is *narrow*: if the query runs on more.
    pub(crate) fn narrow_segments(&self, table: &Table) -> Option<u16> {
        Some(table.home_segments()).filter(|segments| *segments < self.segments)
    }

    pub(crate) fn grid(&self) -> Grid {
        let host_size = self.options.host_size.filter(|_| self.rules().is_enabled(model::Rule::HostRouting));
        let grid = Grid::of_hosts(self.segments, host_size.unwrap_or(1), self.options.grid_width, self.any_segment);
        grid.routing_by_size(self.rules().is_enabled(model::Rule::RoutingBySize))
    }
}

/// Most of these let tests get the plans of large tables and clusters from small ones. None may change an answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Whether a speculative plan has just failed, so that subqueries must be exact. See [`crate::may_fail_needlessly`].
    pub exact_subqueries: bool,
    /// Moves rows even where they already lie as they should.
    pub force_motions: bool,
    /// If this is not zero, it seeds a random inflation of each table's estimated size, so that small tables get the
    /// plans of large ones. Most odd values also make the planner add every possible run-time filter.
    pub exaggeration: u32,
    /// See [`Grid`]. At 1 nothing is relayed.
    pub grid_width: Option<u16>,
    /// How many consecutive segments usually share a host.
    pub host_size: Option<u16>,
    /// Looks for a statement's empty parts before it starts, and not only once it is slow: see [`crate::Prober`].
    pub force_probes: bool,
    /// Runs a query once for its [`Feedback`] before it is run for its rows.
    pub force_replanning: bool,
    /// Throws away the first attempt of every write that may be run again.
    pub force_retries: bool,
    /// It must be `None` if the query is volatile, or cannot be run again after a failure.
    pub checkpointing: Option<Checkpointing>,
}

#[derive(Clone, Copy, Debug)]
pub struct Checkpointing {
    /// See [`plan::Rounds::min_millis`].
    pub round_millis: u32,
    /// For tests: there is a [`plan::Checkpoint`] wherever there can be, and it is forced.
    pub is_forced: bool,
    /// Whether the caller can take a write's changes under several statement numbers.
    pub keeps_writes: bool,
}
