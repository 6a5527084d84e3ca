//! Computes `length(payload)` or `note LIKE '%lost%'` where the text is scanned, so that only the result moves.
//!
//! It pays if every use of a long text is inside such an expression, and not many of the rows are dropped before they
//! reach it. Where many are, [fetching](super::fetch) the text late has been tried first.
//!
//! Invariant: an expression that is moved cannot fail, and beneath an outer join it is NULL if the text is.

use expr::{Column, Expr, Meaning};
use itertools::Itertools;
use model::{Layout, Rule};
use plan::physical::{FilterBasis, Operator};

use super::Planner;
use super::chain::{Step, is_null_extended_by, is_stopped_by, share_that_reaches, steps_to, with_input};
use crate::dataflow;
use crate::estimate::default_width;
use crate::path::Path;
use crate::scalar::{ColumnSet, columns_of, ids};

const LONG_TEXT_BYTES: f64 = 48.0;
/// Estimates of rows are rough, so the text's way must cost this many times as much as evaluating early.
const MIN_GAIN: f64 = 1.5;

/// One scanned text, as it goes up a chain.
struct Text {
    scanned: Column,
    /// Its own id, and those that projections have given it.
    names: ColumnSet,
    is_null_extended: bool,
}

impl Planner<'_> {
    /// The `fetched` columns are no longer scanned.
    pub(super) fn evaluate_texts_early(&mut self, root: &mut Path, fetched: &ColumnSet) {
        let is_forced = self.is_forced();
        let long = self.scanned_widths.iter().filter(|(_, width)| **width >= LONG_TEXT_BYTES || is_forced);
        let outputs = ids(self.outputs);
        let long = long.map(|(id, _)| *id).filter(|id| !fetched.contains(id) && !outputs.contains(id));
        for id in long.sorted().collect_vec() {
            let Some(steps) = steps_to(root, self.outputs, |other| other == id) else { continue };
            let leaf = steps[steps.len() - 1].path;
            let text = leaf.columns.iter().find(|column| column.id == id && column.ty.layout() == Layout::Text);
            if let Some(changed) = text.and_then(|&text| self.with_early_results(&steps, text, is_forced)) {
                *root = changed;
            }
        }
    }

    /// Rebuilds the steps from the scan up, without any use of the text but just above the scan. `None` if that is
    /// impossible or does not pay.
    fn with_early_results(&mut self, steps: &[Step], scanned: Column, is_forced: bool) -> Option<Path> {
        let leaf = &steps[steps.len() - 1];
        let mut text = Text::new(scanned);
        let mut parts = Vec::new();
        let mut scanned_rows = leaf.path.rows * self.share_of(leaf);
        let mut byte_cost = 0.0;
        let mut late_cost = 0.0;
        let mut is_carried_far = false;
        let mut has_stopped = false;
        for pair in steps.windows(2).rev() {
            let [step, below] = pair else { unreachable!("a window has two steps") };
            if !text.is_output_by(below) {
                break;
            }
            let operator = &step.path.operator;
            let mut own = Vec::new();
            text.pass_through(&mut step.path.clone(), below.position, &mut |part| {
                own.push(part.clone());
                part
            })?;
            let cost: f64 = own.iter().unique().map(|part| self.expression_cost(part)).sum();
            late_cost += cost * (below.path.rows * self.share_of(below)).max(step.path.rows * self.share_of(step));
            parts.extend(own);
            has_stopped |= is_stopped_by(operator, below.position);
            let reaching = share_that_reaches(step, below, has_stopped);
            scanned_rows *= reaching;
            byte_cost = (byte_cost + self.byte_cost(step, below)) * reaching;
            late_cost *= reaching;
            is_carried_far |= matches!((operator, below.position), (Operator::Motion(_), _) | (Operator::Join(_), 1));
        }
        let parts = parts.into_iter().unique().collect_vec();
        let saved_bytes = self.scanned_widths[&scanned.id] - parts.iter().map(|it| default_width(it.ty())).sum::<f64>();
        let early_cost = scanned_rows * parts.iter().map(|part| self.expression_cost(part)).sum::<f64>();
        let pays = late_cost + byte_cost * saved_bytes > MIN_GAIN * early_cost;
        if parts.is_empty() || text.is_output_by(&steps[0]) || !is_carried_far || !(pays || is_forced) {
            return None;
        }

        let results = parts.into_iter().map(|part| (self.column_for(&part), part)).collect_vec();
        let mut path = self.extend(leaf.path.clone(), &results).made_by(Rule::EarlyTextEvaluation);
        let mut text = Text::new(scanned);
        for pair in steps.windows(2).rev() {
            path = with_input(pair[0].path, pair[1].position, path);
            if text.is_output_by(&pair[1]) {
                text.pass_through(&mut path, pair[1].position, &mut |part| {
                    let (result, _) = results.iter().find(|(_, own)| *own == part).expect("every part has a result");
                    (*result).into()
                })?;
                if text.is_output_by(&pair[0]) {
                    path.columns.extend(results.iter().map(|(result, _)| *result));
                }
            }
        }
        Some(path)
    }
}

impl Text {
    fn new(scanned: Column) -> Self {
        Self { scanned, names: [scanned.id].into(), is_null_extended: false }
    }

    fn is_output_by(&self, step: &Step) -> bool {
        step.path.columns.iter().any(|column| self.names.contains(&column.id) && step.wanted.contains(&column.id))
    }

    /// Follows the text through one operator, and puts what `replace` returns in the place of each expression that could be
    /// computed early. Returns `None` if the operator needs the text itself.
    fn pass_through(&mut self, path: &mut Path, input: usize, replace: &mut impl FnMut(Expr) -> Expr) -> Option<()> {
        if path.input_columns.get(input).is_some_and(|columns| !self.names.is_disjoint(&ids(columns))) {
            return None;
        }
        let read = dataflow::read(&path.operator);
        let (exprs, needed) = match &mut path.operator {
            Operator::Project(exprs) => {
                let mut computed = Vec::new();
                for (name, expr) in exprs {
                    match expr.as_column() {
                        Some(source) if self.names.contains(&source.id) && name.ty == source.ty => {
                            self.names.insert(name.id);
                        }
                        _ => computed.push(expr),
                    }
                }
                (computed, ColumnSet::new())
            }
            Operator::Filter(predicate) => (vec![predicate], ColumnSet::new()),
            Operator::Aggregate { keys, aggregates, .. } => {
                (aggregates.iter_mut().flat_map(|(_, aggregate)| aggregate.exprs_mut()).collect(), ids(keys))
            }
            Operator::Join(join) => {
                let keys = columns_of(join.keys.iter().flat_map(|key| [&key.probe, &key.build]));
                // A run-time filter's bound is a copy of a part of the residual.
                let may_change = join.runtime_filters.iter().all(|filter| matches!(filter.basis, FilterBasis::Keys(_)));
                (join.residual.iter_mut().filter(|_| may_change).collect(), if may_change { keys } else { read })
            }
            _ => (Vec::new(), read),
        };
        let mut is_needed = !self.names.is_disjoint(&needed);
        for expr in exprs {
            expr.replace(&mut |part| {
                is_needed |= part.as_column().is_some_and(|column| self.names.contains(&column.id));
                self.early_form(part).map(&mut *replace)
            });
        }
        self.is_null_extended |= is_null_extended_by(&path.operator, input);
        (!is_needed).then_some(())
    }

    /// The expression in terms of the scanned column, if it makes something short of this text alone.
    fn early_form(&self, expr: &Expr) -> Option<Expr> {
        let columns = expr.columns();
        let is_short = expr.ty().layout().usual_width().is_some()
            || expr.ty().layout() == Layout::Bool
            || matches!(expr.meaning(), Some(Meaning::Left | Meaning::Substring | Meaning::Excerpt));
        let may_move = is_short
            && !columns.is_empty()
            && columns.is_subset(&self.names)
            && expr.is_leakproof()
            && !expr.needs_coordinator()
            && (!self.is_null_extended || expr.is_null_when(&|_| true));
        let mut early = may_move.then(|| expr.clone())?;
        early.replace(&mut |part| part.as_column().map(|_| self.scanned.into()));
        Some(early)
    }
}
