//! Turns what a statement computes into how and where.
//!
//! A plan goes through these steps, in the order in which to read them:
//!
//! 1. [`constant_errors`] fails on the likes of `1/0`. Then the first of the [`passes`] settle what the statement means:
//!    [`recursion_limits`] ends a recursion when its readers have enough, [`volatile`] fixes the rows of each volatile call,
//!    [`written_order`] gives the order of a subquery to whatever reads it, and [`decorrelate`] removes the dependence of subqueries on the rows around them.
//! 2. The other passes [`rewrite`] the plan in ways that are always good, such as sinking predicates. [`trials`] decide on the others.
//!    [`as_of`] keeps a join that wants only the nearest row from making every pair, and [`array_join`] one on `= ANY`.
//! 3. [`place`] finds, from the leaves up, the cheapest [`path`]s for each node, each with the [`locus`] of its
//!    rows, and adds a motion wherever a locus does not serve. [`join`] does so for a whole tree of joins at once.
//!    Both go by [`estimate`] and [`cost`].
//! 4. [`finish`] turns the best path into a physical plan, and [`runtime_filter`] wires joins to scans.
//!    [`empty_build`] marks the joins whose probe side may be skipped, and [`capped_broadcast`] limits the broadcasts whose
//!    size is in doubt. [`checkpoints`] marks the work that is to outlive a failure.
//! 5. [`validate`] checks the result. All along, a [`census`] checks that no volatile call is copied, hoisted or dropped,
//!    and that no condition passes a fence.
//!
//! Whatever is optional in steps 2 to 4 is a [`model::Rule`]. For a statement that proves slow, [`emptiness`] makes the
//! queries that can show parts of step 2's result to be empty. For one whose estimates prove wrong, [`feedback`] corrects
//! them for another pass through steps 3 to 5.
//!
//! As layers, `join` imports `place`, `place` and `decorrelate` import `rewrite`, and none imports one above it.

mod actuals;
mod array_join;
mod as_of;
mod capped_broadcast;
mod census;
mod checkpoints;
mod constant_errors;
mod cost;
mod dataflow;
mod decorrelate;
mod emptiness;
mod empty_build;
mod environment;
mod estimate;
mod explain;
mod explain_json;
mod feedback;
mod finish;
mod format;
mod free_joins;
mod join;
mod locus;
mod observed;
mod outage;
mod outline;
mod passes;
mod path;
mod phantoms;
mod place;
mod planned;
mod recursion_limits;
mod repetition;
mod rewrite;
mod runtime_filter;
mod scalar;
mod speculation;
mod subquery_joins;
mod trials;
mod validate;
mod volatile;
mod write_rounds;
mod written_order;

use expr::{Column, Context};
use model::catalog::Distribution;
use model::{Result, SegmentId};
use plan::Columns;
use plan::logical::{Logical, Query};

use census::Census;
use path::Path;
use rewrite::Offers;

pub use actuals::NodeActuals;
pub use checkpoints::MirroredStages;
pub use decorrelate::may_fail_needlessly;
pub use emptiness::{Probe, Prober};
pub use environment::{Checkpointing, Environment, Options};
pub use explain::{ExplainOptions, explain};
pub use explain_json::explain_as_json;
pub use feedback::{Feedback, Trace};
pub use observed::{Findings, Sensitivity, findings};
pub use outage::plan_around;
pub use outline::{OutlineNode, outline};
pub use planned::{Planned, Revision};
pub use speculation::suspects;
pub use trials::rewritten_by_cost;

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

/// A query after steps 1 and 2. No part of it depends on the rows around it, so a part can be run alone.
#[derive(Clone)]
pub struct Rewritten {
    root: Logical,
    outputs: Vec<Column>,
    columns: Columns,
}

impl Rewritten {
    pub fn root(&self) -> &Logical {
        &self.root
    }
}

pub fn plan(query: Query, environment: &Environment) -> Result<Planned> {
    plan_rewritten(rewritten_by_cost(query, environment)?, environment)
}

/// Takes no rewrite that needs statistics.
pub fn rewritten(query: Query, context: &Context, options: Options) -> Result<Rewritten> {
    rewritten_with(query, context, options, &mut Offers::default())
}

fn rewritten_with(query: Query, context: &Context, options: Options, offers: &mut Offers) -> Result<Rewritten> {
    let Query { mut root, outputs, mut columns } = query;
    let outputs: Vec<_> = outputs.into_iter().map(|(_, column)| column).collect();
    let wanted = scalar::ids(&outputs);
    constant_errors::check(&root, &outputs)?;
    passes::run(&mut root, passes::PassContext::new(&wanted, &mut columns, context, options, offers))?;
    Ok(Rewritten { root, outputs, columns })
}

/// A query after step 3.
struct Placed {
    path: Path,
    outputs: Vec<Column>,
    columns: Columns,
    census: Census,
}

fn placed(query: Rewritten, environment: &Environment) -> Result<Placed> {
    let Rewritten { mut root, outputs, mut columns } = query;
    let has_array_joins = array_join::rewrite_joins(&mut root, &mut columns, environment);
    if as_of::rewrite_joins(&mut root, &mut columns, environment) || has_array_joins {
        root = passes::rewrite(root, &scalar::ids(&outputs), &mut columns, environment.context)?;
    }
    let census = Census::of(&root);
    let path = place::place(root, &outputs, &mut columns, environment, join::plan)?;
    Ok(Placed { path, outputs, columns, census })
}

pub fn plan_rewritten(query: Rewritten, environment: &Environment) -> Result<Planned> {
    let any_segment = environment.any_segment.0 % segments_with_every_copy(&query.root, environment.segments);
    let environment = &Environment { any_segment: SegmentId(any_segment), ..*environment };
    let Placed { path, outputs, columns, census } = placed(query, environment)?;
    let (plan, trace, mirrored_stages) = finish::finish(&path, outputs, columns.has_hidden_rows, environment)?;
    validate::validate(&plan)?;
    census.check_placed(&plan.root)?;
    let rules = environment.rules();
    Ok(Planned {
        plan,
        columns,
        fired: rules.fired(),
        disabled: rules.disabled(),
        trace,
        mirrored_stages,
        revisions: Vec::new(),
        absent: Vec::new(),
    })
}
