//! Lets a plan compute what could fail for rows that a join would have dropped first.
//!
//! Most arithmetic could fail, and hardly any does. So such a plan is tried, and if a value makes it fail the statement
//! is planned again without speculation. Only the second plan's error is reported.
//!
//! Invariant: a statement speculates only if it can be run again unnoticed. It has no effect, sends no row before all its input
//! has been read, and reads no hidden row, of which the time of a second run would tell.

use expr::{Aggregate, Expr};
use model::{Rule, RuleSet, Rules, SqlError};
use plan::Columns;
use plan::logical::Logical;

use crate::Environment;
use crate::as_of::may_be_of_running_total;
use crate::rewrite::writes;

pub fn is_allowed(root: &Logical, has_outputs: bool, columns: &Columns, environment: &Environment) -> bool {
    environment.rules().is_enabled(Rule::SpeculativeArithmetic)
        // A plan that replaces a failed one is the last, whichever speculation failed.
        && !environment.options.exact_subqueries
        && may_fail_unnoticed(root, columns)
        && (reads_all_input_first(root) || writes(root) && !has_outputs)
        && !root.is_volatile()
}

/// Whether a needless error would come to nothing, because the statement can be run again and hides nothing that the
/// second run would tell of. Every kind of speculation that risks an error asks this.
pub fn may_fail_unnoticed(root: &Logical, columns: &Columns) -> bool {
    !columns.has_hidden_rows && !root.has_effect() && root.loads().is_empty()
}

fn reads_all_input_first(node: &Logical) -> bool {
    match node {
        Logical::Sort { keys, .. } => keys.iter().any(|key| !key.expr.columns().is_empty()),
        Logical::Aggregate { keys, .. } => keys.is_empty(),
        Logical::Project { input, .. }
        | Logical::Filter { input, .. }
        | Logical::Limit { input, .. }
        | Logical::With { body: input, .. } => reads_all_input_first(input),
        _ => false,
    }
}

/// Whether a needless row could do no worse to it than raise an error.
pub fn suits(aggregate: &Aggregate) -> bool {
    aggregate.exprs().all(Expr::fails_only_in_arithmetic)
}

/// The rules that fired and could have raised this error needlessly.
pub fn suspects(error: &SqlError, root: &Logical, rules: &Rules) -> RuleSet {
    // A value may also name a unit that is not supported, misspell a path, or pass a limit.
    let may_be_of_value = error.state.is_caused_by_data()
        || ["0A", "42", "54"].iter().any(|class| error.state.as_str().starts_with(class));
    let is_of_early_arithmetic = may_be_of_value && rules.fired().contains(Rule::SpeculativeArithmetic);
    let suspicions = [
        (Rule::RunningAggregate, may_be_of_running_total(error, root, rules)),
        (Rule::SpeculativeArithmetic, is_of_early_arithmetic),
    ];
    suspicions.into_iter().filter(|(_, is_suspect)| *is_suspect).map(|(rule, _)| rule).collect()
}
