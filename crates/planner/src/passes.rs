//! The passes over the logical plan, in their order.
//!
//! All have one signature, and the [census](crate::census) checks the result of each against what that pass may do.

use expr::Context;
use model::{Result, Rules};
use plan::Columns;
use plan::logical::Logical;

use crate::census::{AllowedChange, Census};
use crate::decorrelate::{self, Turns};
use crate::rewrite::{self, Offers, Pushdown};
use crate::scalar::ColumnSet;
use crate::{Options, recursion_limits, volatile, written_order};

/// What a pass is given besides the plan.
pub struct PassContext<'a> {
    /// The columns that the client gets.
    outputs: &'a ColumnSet,
    columns: &'a mut Columns,
    context: &'a Context,
    rules: &'a Rules,
    options: Options,
    offers: &'a mut Offers,
    /// Filled by `assign_turns`, and taken by `decorrelate`.
    turns: Turns,
}

impl<'a> PassContext<'a> {
    pub fn new(
        outputs: &'a ColumnSet,
        columns: &'a mut Columns,
        context: &'a Context,
        options: Options,
        offers: &'a mut Offers,
    ) -> Self {
        PassContext { outputs, columns, context, rules: &context.rules, options, offers, turns: Turns::default() }
    }
}

struct Pass {
    name: &'static str,
    allowed_change: AllowedChange,
    run: fn(&mut Logical, &mut PassContext) -> Result<()>,
}

/// Each entry is a pass's name, its [`AllowedChange`], and its body.
macro_rules! passes {
    (|$root:ident, $cx:ident| $($name:ident, $allowed_change:ident => $body:expr;)*) => {
        &[$(Pass {
            name: stringify!($name),
            allowed_change: AllowedChange::$allowed_change,
            run: |$root, #[allow(unused_variables)] $cx| {
                $body;
                Ok(())
            },
        }),*]
    };
}

const PASSES: &[Pass] = passes! { |root, cx|
    // These settle what the statement means: the rows of its calls, and the order of its rows.
    carry_only_changes, Rebuild => rewrite::carry_only_changes(root, cx.rules);
    end_recursions, Rebuild => recursion_limits::end_recursions(root, cx.columns);
    anchor_outer_columns, None => volatile::anchor_outer_columns(root, cx.columns);
    fence_calls, Decorrelate => volatile::fence_calls(root, cx.columns)?;
    drop_unread_windows, Decorrelate => written_order::drop_unread_windows(root, cx.outputs, cx.columns);
    assign_turns, None => cx.turns = Turns::assign(root, cx.columns);
    make_order_explicit, Decorrelate => written_order::make_explicit(root, cx.columns);
    decorrelate, Decorrelate => {
        let turns = std::mem::take(&mut cx.turns);
        *root = decorrelate::decorrelate(root.take(), cx.outputs, turns, cx.columns, cx.context, cx.options)?;
    };
    // These are good whatever the data.
    unnest_without_arrays, None => rewrite::unnest_without_arrays(root, cx.rules);
    set_operations_as_joins, None => *root = rewrite::set_operations_as_joins(root.take(), cx.rules);
    sums_without_zeros, None => *root = rewrite::sums_without_zeros(root.take(), cx.columns, cx.rules);
    simplify, Drop => rewrite::simplify(root, cx.context);
    factor_sum_offsets, None => *root = rewrite::factor_sum_offsets(root.take(), cx.columns, cx.rules);
    shorten_arrays, None => *root = rewrite::shorten_arrays(root.take(), cx.columns, cx.rules);
    separate_sets, None => *root = rewrite::separate_sets(root.take(), cx.columns, cx.offers, cx.rules);
    lower_aggregates, None => *root = rewrite::lower_aggregates(root.take(), cx.columns, cx.rules);
    inline_ctes, None => *root = rewrite::inline_ctes(root.take(), cx.columns, cx.offers, cx.rules);
    split_scales, None => rewrite::split_scales(root, cx.outputs, cx.columns, cx.context);
    strengthen_joins, None => rewrite::strengthen_joins(root, Vec::new(), cx.rules);
    merge_groupings, None => rewrite::merge_groupings(root, cx.columns, cx.offers, cx.rules);
    push_down, PushDown => *root = Pushdown { context: cx.context, has_subqueries: false }.normalise(root.take());
    group_union_inputs, None => rewrite::group_union_inputs(root, cx.columns, cx.offers, cx.rules);
    remove_barriers, None => rewrite::remove_barriers(root, cx.rules);
    reveal_equalities, None => rewrite::reveal_equalities(root, cx.rules);
    prune, None => rewrite::prune(root, cx.outputs.clone(), cx.rules);
    add_early_limits, None => rewrite::add_early_limits(root, cx.rules);
    eliminate_dependent_keys, None => rewrite::eliminate_dependent_keys(root, cx.outputs, cx.rules);
    merge_window_totals, None => rewrite::merge_window_totals(root, cx.rules);
    stream_to_limits, None => volatile::stream_to_limits(root);
};

pub fn run(root: &mut Logical, cx: PassContext) -> Result<()> {
    run_passes(PASSES, root, cx)
}

/// Runs the passes that follow decorrelation, on a plan that placement has made.
pub fn rewrite(mut root: Logical, outputs: &ColumnSet, columns: &mut Columns, context: &Context) -> Result<Logical> {
    let passes = PASSES.rsplit(|pass| pass.allowed_change == AllowedChange::Decorrelate).next().unwrap_or_default();
    run_passes(
        passes,
        &mut root,
        PassContext::new(outputs, columns, context, Options::default(), &mut Offers::default()),
    )?;
    Ok(root)
}

fn run_passes(passes: &[Pass], root: &mut Logical, mut cx: PassContext) -> Result<()> {
    let mut census = Census::of(root);
    for pass in passes {
        (pass.run)(root, &mut cx)?;
        census.follow(pass.name, pass.allowed_change, root)?;
    }
    Ok(())
}
