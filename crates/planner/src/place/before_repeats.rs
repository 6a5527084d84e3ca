//! Computes `lower(name)` or a group's standard deviation once for each row of a dimension, before a join repeats that row.
//!
//! This works on the finished path, which has the estimated rows of each step. A costly part of an expression is taken
//! down to the input of a join or a series, if all of its columns come from there and that input has far fewer rows.
//!
//! Invariant: a part that is moved beneath an outer join is NULL if its columns are. One that can fail is moved only if no
//! CASE or FILTER guards it, and the statement may [speculate](crate::speculation).

use std::rc::Rc;

use expr::{Column, Expr};
use model::Rule;
use plan::physical::Operator;

use super::Planner;
use super::chain::is_null_extended_by;
use crate::estimate::default_width;
use crate::path::Path;
use crate::scalar::{ids, size, substitute, uncast};

/// A part that takes fewer nanoseconds costs about as much as carrying its result would.
const MIN_COST: f64 = 20.0;
/// Estimates of rows are rough, so computing a part where it stands must cost this many times as much as moving it.
const MIN_GAIN: f64 = 2.0;
/// Spelling a part in the columns beneath each projection could double it each time.
const MAX_SIZE: usize = 200;

/// Where a part could be computed instead.
struct Landing {
    /// The positions of the inputs that lead there.
    way: Vec<usize>,
    /// The part, in the columns that are there.
    expr: Expr,
    /// For computing it there, and carrying the result up.
    cost: f64,
}

impl Planner<'_> {
    pub(super) fn compute_before_repeats(&mut self, path: &mut Path) {
        if matches!(path.operator, Operator::Recursive { .. }) {
            return;
        }
        path.inputs.iter_mut().for_each(|input| self.compute_before_repeats(Rc::make_mut(input)));
        let exprs: Vec<(&mut Expr, bool)> = match &mut path.operator {
            Operator::Project(exprs) => exprs.iter_mut().map(|(_, expr)| (expr, false)).collect(),
            Operator::Filter(predicate) => vec![(predicate, false)],
            Operator::Aggregate { aggregates, .. } => {
                let exprs = aggregates.iter_mut().flat_map(|(_, aggregate)| {
                    let is_guarded = aggregate.filter.is_some();
                    aggregate.exprs_mut().map(move |expr| (expr, is_guarded))
                });
                exprs.collect()
            }
            _ => return,
        };
        let mut moved = Vec::new();
        for (expr, is_guarded) in exprs {
            self.move_parts(expr, is_guarded, Rc::make_mut(&mut path.inputs[0]), &mut moved);
        }
    }

    /// Moves the largest parts that gain by it. `moved` has the results of those that this operator has already lost.
    fn move_parts(&mut self, expr: &mut Expr, is_guarded: bool, input: &mut Path, moved: &mut Vec<(Column, Expr)>) {
        let cost = self.expression_cost(expr);
        if cost < MIN_COST || uncast(expr).as_column().is_some() {
            return;
        }
        if let Some((result, _)) = moved.iter().find(|(_, part)| part == expr) {
            *expr = (*result).into();
        } else if let Some(landing) = self.cheapest_landing(expr, is_guarded, input)
            && (MIN_GAIN * landing.cost < cost * self.rows_per_site(input) || self.is_forced())
        {
            let result = self.column_for(expr);
            self.land(input, &landing.way, result, landing.expr);
            moved.push((result, std::mem::replace(expr, result.into())));
        } else {
            let is_choice = matches!(expr, Expr::Case { .. } | Expr::Coalesce(_) | Expr::And(_) | Expr::Or(_));
            for (position, child) in expr.children_mut().into_iter().enumerate() {
                self.move_parts(child, is_guarded || is_choice && position > 0, input, moved);
            }
        }
    }

    fn cheapest_landing(&self, part: &Expr, is_guarded: bool, mut path: &Path) -> Option<Landing> {
        let mut here = Landing { way: Vec::new(), expr: part.clone(), cost: 0.0 };
        let mut best: Option<Landing> = None;
        let mut is_repeated = false;
        while let Some(position) = input_that_has(&mut here.expr, path) {
            let below = &*path.inputs[position];
            here.way.push(position);
            here.cost += default_width(part.ty()) * self.byte_cost_between(path, below, position);
            // A join must have its motion as its very input, since a cap may yet put another in its place.
            let is_motion = |path: &Path| matches!(path.operator, Operator::Motion(_));
            is_repeated =
                matches!(path.operator, Operator::Join(_) | Operator::Series { .. }) || is_repeated && is_motion(path);
            path = below;
            if is_repeated && !is_motion(path) && self.may_compute_needlessly(&here.expr, is_guarded) {
                let cost = here.cost + self.rows_per_site(path) * self.expression_cost(&here.expr);
                if best.as_ref().is_none_or(|best| cost < best.cost) {
                    best = Some(Landing { way: here.way.clone(), expr: here.expr.clone(), cost });
                }
            }
        }
        best
    }

    fn may_compute_needlessly(&self, expr: &Expr, is_guarded: bool) -> bool {
        let is_harmless = if self.columns.has_hidden_rows { expr.is_leakproof() } else { expr.is_speculable() };
        !expr.columns().is_empty()
            && expr.may_be_tried()
            && (is_harmless || self.may_speculate && !is_guarded && expr.fails_only_in_arithmetic())
    }

    /// Computes the result at the end of the way, and has every step up to `path` offer it.
    fn land(&self, path: &mut Path, way: &[usize], result: Column, expr: Expr) {
        if let [position, rest @ ..] = way {
            let input = Rc::make_mut(&mut path.inputs[*position]);
            self.land(input, rest, result, expr);
            path.columns.push(result);
            return;
        }
        let speculation = expr.can_fail().then_some(Rule::SpeculativeArithmetic);
        let computed = path.clone().then(Operator::Project(vec![(result, expr)]), path.rows, 0.0);
        *path = speculation.into_iter().fold(computed.made_by(Rule::EvaluationBeforeRepeats), Path::made_by);
    }
}

/// The position of the input that could compute an expression instead, and pass the result on. Spells it in that input's columns.
fn input_that_has(expr: &mut Expr, path: &Path) -> Option<usize> {
    let candidates = match &path.operator {
        Operator::Project(definitions) => {
            *expr = substitute(expr.clone(), definitions);
            0..usize::from(size(expr) <= MAX_SIZE)
        }
        Operator::Filter(_) | Operator::Motion(_) | Operator::Series { .. } | Operator::Prefilter(_) => 0..1,
        // The size of a packed table was judged by its columns.
        Operator::Join(join) => 0..if join.table_broadcast.is_some() { 1 } else { 2 },
        _ => return None,
    };
    let used = expr.columns();
    candidates.into_iter().find(|position| {
        used.is_subset(&ids(&path.inputs[*position].columns))
            && path.input_columns.get(*position).is_none()
            && (!is_null_extended_by(&path.operator, *position) || expr.is_null_when(&|_| true))
    })
}
