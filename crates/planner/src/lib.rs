//! Turns what a statement computes into how and where.
//!
//! A plan goes through these steps, in the order in which to read them:
//!
//! 1. [`decorrelate`] removes the dependence of subqueries on the rows around them.
//! 2. [`rewrite`] makes the changes that are always good, such as sinking predicates.
//! 3. [`place`] finds, from the leaves up, the cheapest [`path`]s for each node, each with the [`locus`] of its
//!    rows, and adds a motion wherever a locus does not serve. [`join`] does so for a whole tree of joins at once.
//!    Both go by [`estimate`] and [`cost`].
//! 4. [`finish`] turns the best path into a physical plan, and [`runtime_filter`] wires joins to scans.
//!    [`empty_build`] marks the joins whose probe side may be skipped.
//! 5. [`validate`] checks the result.
//!
//! Whatever is optional in steps 2 to 4 is a [`model::Rule`].
//!
//! As layers, `join` imports `place`, `place` and `decorrelate` import `rewrite`, and none imports one above it.

mod actuals;
mod cost;
mod dataflow;
mod decorrelate;
mod empty_build;
mod estimate;
mod explain;
mod finish;
mod join;
mod locus;
mod outline;
mod path;
mod place;
mod rewrite;
mod runtime_filter;
mod scalar;
mod subquery_joins;
mod validate;

use std::collections::HashMap;
use std::sync::Arc;

use model::catalog::{Distribution, Table};
use model::statistics::TableStatistics;
use model::{ObjectId, Result, RuleSet, Rules, SegmentId};
use plan::logical::{Logical, Query};
use plan::physical::Plan;
use plan::{Columns, Grid};

pub use actuals::NodeActuals;
pub use decorrelate::may_fail_needlessly;
pub use explain::explain;
pub use outline::{OutlineNode, outline};

#[derive(Clone, Copy)]
pub struct Environment<'a> {
    pub segments: u16,
    /// A segment that is up. Work that any one segment could do, such as reading a replicated table, goes there.
    /// It should be among the first [`segments_with_every_copy`], or the planner takes another, which may be down.
    pub any_segment: SegmentId,
    /// A table that is missing here is taken to be small.
    pub statistics: &'a HashMap<ObjectId, Arc<TableStatistics>>,
    pub context: &'a expr::Context,
    pub options: Options,
}

impl Environment<'_> {
    fn rules(&self) -> &Rules {
        &self.context.rules
    }

    /// The number of segments that a table lies on, if it is *narrow*: if the cluster has more.
    fn narrow_segments(&self, table: &Table) -> Option<u16> {
        Some(table.segments).filter(|segments| *segments < self.segments)
    }

    fn grid(&self) -> Grid {
        Grid::new(self.segments, self.options.grid_width, self.any_segment)
    }
}

/// Most of these let tests get the plans of large tables and clusters from small ones. None may change an answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Whether a speculative plan has just failed, so that subqueries must be exact. See [`may_fail_needlessly`].
    pub exact_subqueries: bool,
    /// Moves rows even where they already lie as they should.
    pub force_motions: bool,
    /// Unless zero, seeds an exaggeration of each table's size, so that small tables get the plans of large ones.
    /// If it is odd, every possible run-time filter is also thought worth making.
    pub exaggeration: u32,
    /// See [`Grid`]. At 1 nothing is relayed.
    pub grid_width: Option<u16>,
}

pub struct Planned {
    pub plan: Plan,
    pub columns: Columns,
    /// The rules that made this plan what it is.
    pub fired: RuleSet,
}

/// How many of the cluster's first segments have a copy of each replicated table that a plan reads.
pub fn segments_with_every_copy(plan: &Logical, cluster_segments: u16) -> u16 {
    let mut segments = cluster_segments;
    plan.visit(&mut |node| {
        if let Logical::Scan(scan) = node
            && scan.table.distribution == Distribution::Replicated
        {
            segments = segments.min(scan.table.segments);
        }
    });
    segments
}

pub fn plan(query: Query, environment: &Environment) -> Result<Planned> {
    let any_segment = environment.any_segment.0 % segments_with_every_copy(&query.root, environment.segments);
    let environment = &Environment { any_segment: SegmentId(any_segment), ..*environment };
    let Query { root, outputs, mut columns } = query;
    let outputs: Vec<_> = outputs.into_iter().map(|(_, column)| column).collect();
    let wanted = scalar::ids(&outputs);
    let root = decorrelate::decorrelate(root, &wanted, &mut columns, environment.context, environment.options)?;
    let root = rewrite::rewrite(root, &wanted, &mut columns, environment.context);
    let path = place::place(root, &outputs, &mut columns, environment, join::plan)?;
    let plan = finish::finish(&path, outputs, environment)?;
    validate::validate(&plan)?;
    Ok(Planned { plan, columns, fired: environment.rules().fired() })
}
