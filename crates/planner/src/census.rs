//! Checks that planning keeps a statement's volatile calls, so that a rewrite which forgets to ask gives an error and not
//! a wrong answer.
//!
//! A *census* counts the calls of each volatile function in a plan, and notes the tables beneath each. One is taken after
//! each pass, and compared with the one before:
//!
//! - No pass may copy a call.
//! - Once subqueries are joins, none may hoist one above a join, where it would be made for other rows.
//! - None may drop a call that has an effect, but those that look for what no row reaches.
//! - Pushdown may not take a condition that calls a function beneath a [fence](Logical::fenced).
//!
//! It does not see a call that passes a filter or a limit, nor one that is shared among the outer rows of a subquery.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use expr::Expr;
use model::{Result, SqlError};
use plan::logical::{CteId, Logical};
use plan::physical::{Node, Operator};

use crate::dataflow;
use crate::rewrite::contains;

/// What a pass is allowed to do to calls.
#[derive(Clone, Copy, PartialEq)]
pub enum AllowedChange {
    None,
    /// It may drop those that no row reaches.
    Drop,
    /// It may also give them the rows of an outer query.
    Decorrelate,
    /// Like `Drop`, for the pass that moves conditions. Its fences are checked too.
    PushDown,
    /// It makes a new plan for part of the statement, and the census starts again.
    Rebuild,
}

/// The aliases of scans.
type Tables = BTreeSet<String>;

#[derive(Default)]
struct Calls {
    count: usize,
    /// How many of them must be made even if nothing reads them. A join that changes nothing goes with its condition.
    with_effect: usize,
    places: BTreeSet<Tables>,
}

#[derive(Default)]
pub struct Census {
    functions: BTreeMap<String, Calls>,
    ctes: HashMap<CteId, Tables>,
    /// The functions that are called beneath any limit, of which a pass may make a fence.
    limited: BTreeSet<String>,
    /// Those that conditions call beneath a fence.
    tested_beneath_fences: BTreeSet<String>,
    /// Whether the plan has a volatile call or a fence. No pass gives the first to a plan that has neither.
    is_needed: bool,
}

impl Census {
    pub fn of(plan: &Logical) -> Census {
        let is_needed = plan.is_volatile() || contains(plan, &Logical::is_fence);
        let mut census = Census { is_needed, ..Census::default() };
        if is_needed {
            census.add_logical(plan);
            census.add_fences(plan, false, false);
        }
        census
    }

    /// Checks what a pass has made of the plan, and becomes its census.
    pub fn follow(&mut self, pass: &str, allowed_change: AllowedChange, plan: &Logical) -> Result<()> {
        if self.is_needed {
            let later = Census::of(plan);
            self.compare(pass, allowed_change, &later)?;
            *self = later;
        }
        Ok(())
    }

    pub fn check_placed(&self, root: &Node) -> Result<()> {
        let mut placed = Census::default();
        if !self.functions.is_empty() {
            placed.add_physical(root);
        }
        self.compare("placement", AllowedChange::None, &placed)
    }

    fn compare(&self, pass: &str, allowed_change: AllowedChange, later: &Census) -> Result<()> {
        if allowed_change == AllowedChange::PushDown
            && let Some(name) = later.tested_beneath_fences.difference(&self.limited).next()
        {
            return Err(SqlError::internal(format!("bad plan: {pass} takes a call of {name} past a fence")));
        }
        let none = Calls::default();
        for name in self.functions.keys().chain(later.functions.keys()) {
            let before = self.functions.get(name).unwrap_or(&none);
            let after = later.functions.get(name).unwrap_or(&none);
            let is_new = |place: &Tables| !before.places.iter().any(|earlier| place.is_subset(earlier));
            let fault = match allowed_change {
                AllowedChange::Rebuild => continue,
                _ if after.count > before.count => "copies",
                AllowedChange::None | AllowedChange::Drop | AllowedChange::PushDown
                    if after.places.iter().any(is_new) =>
                {
                    "hoists"
                }
                AllowedChange::None if after.count < before.with_effect => "drops",
                _ => continue,
            };
            return Err(SqlError::internal(format!("bad plan: {pass} {fault} a call of {name}")));
        }
        Ok(())
    }

    /// Returns the tables whose rows reach the node.
    fn add_logical(&mut self, node: &Logical) -> Tables {
        let tables = match node {
            Logical::Scan(scan) => [scan.alias.clone()].into(),
            Logical::CteScan { cte, .. } => self.ctes.get(cte).cloned().unwrap_or_default(),
            Logical::With { cte, definition, body } => {
                let stored = self.add_logical(definition);
                self.ctes.insert(*cte, stored);
                self.add_logical(body)
            }
            _ => node.inputs().into_iter().flat_map(|input| self.add_logical(input)).collect(),
        };
        self.add(node.exprs(), &tables, !matches!(node, Logical::Join { .. }));
        tables
    }

    fn add_fences(&mut self, node: &Logical, is_limited: bool, is_fenced: bool) {
        let is_condition = matches!(node, Logical::Filter { .. } | Logical::Join { .. });
        for expr in node.exprs().into_iter().filter(|_| is_limited) {
            expr.visit(&mut |part| {
                let Some(name) = label(part).filter(|_| !matches!(part, Expr::Program { .. })) else { return };
                if is_fenced && is_condition {
                    self.tested_beneath_fences.insert(name.clone());
                }
                self.limited.insert(name);
            });
        }
        let is_limited = is_limited || matches!(node, Logical::Limit { .. });
        node.inputs().into_iter().for_each(|input| self.add_fences(input, is_limited, is_fenced || node.is_fence()));
    }

    fn add_physical(&mut self, node: &Node) -> Tables {
        let tables = match &node.operator {
            Operator::Scan(scan) => [scan.alias.clone()].into(),
            Operator::CteScan { cte, .. } => self.ctes.get(cte).cloned().unwrap_or_default(),
            Operator::With { cte, .. } => {
                let stored = self.add_physical(&node.inputs[0]);
                self.ctes.insert(*cte, stored);
                self.add_physical(&node.inputs[1])
            }
            Operator::Prefilter(_) => {
                self.add_physical(&node.inputs[1]);
                self.add_physical(&node.inputs[0])
            }
            _ => node.inputs.iter().flat_map(|input| self.add_physical(input)).collect(),
        };
        self.add(dataflow::evaluated(&node.operator), &tables, false);
        tables
    }

    fn add(&mut self, exprs: Vec<&Expr>, tables: &Tables, must_stay: bool) {
        for expr in exprs {
            expr.visit(&mut |part| {
                let Some(name) = label(part).filter(|_| part.is_volatile_call() && !part.is_stand_in()) else { return };
                let calls = self.functions.entry(name).or_default();
                calls.count += 1;
                calls.with_effect += usize::from(must_stay && part.runs_even_if_unused());
                if !calls.places.contains(tables) {
                    calls.places.insert(tables.clone());
                }
            });
        }
    }
}

/// What a call is counted as, and called in a complaint.
fn label(call: &Expr) -> Option<String> {
    match call {
        Expr::Call { function, .. } => Some(function.to_string()),
        Expr::SystemFunctionCall { function, .. } => Some(function.name.clone()),
        Expr::Program { program, .. } => Some(program.name.clone()),
        _ => None,
    }
}
#[cfg(test)]
mod tests {
    use super::*;

    /// What the check says of a pass that turns one query into another.
    fn verdict(allowed_change: AllowedChange, before: &str, after: &str) -> String {
        let mut environment = sql::InMemory::new();
        environment.define("CREATE TABLE a (k int); CREATE TABLE b (k int)").unwrap();
        let [before, after] = [before, after].map(|query| environment.query(query).unwrap().root);
        Census::of(&before)
            .follow("it", allowed_change, &after)
            .map_or_else(|error| error.message.to_string(), |()| "ok".into())
    }

    #[test]
    fn a_filter_may_not_get_its_own_copy_of_a_call() {
        let before = "SELECT * FROM (SELECT random() AS x FROM a) q WHERE x < 0.5";
        let after = "SELECT random() FROM a WHERE random() < 0.5";
        assert_eq!(verdict(AllowedChange::Decorrelate, before, after), "bad plan: it copies a call of random");
    }

    #[test]
    fn a_condition_may_not_pass_a_fence() {
        let before = "SELECT * FROM (SELECT k FROM a OFFSET 0) q WHERE abs(k) = 1";
        let after = "SELECT k FROM a WHERE abs(k) = 1 OFFSET 0";
        assert_eq!(verdict(AllowedChange::PushDown, before, after), "bad plan: it takes a call of abs past a fence");
        assert_eq!(verdict(AllowedChange::PushDown, before, before), "ok");
    }

    #[test]
    fn a_call_may_not_wait_until_after_a_join() {
        let before = "SELECT n FROM (SELECT k, nextval(1) AS n FROM a) q JOIN b USING (k)";
        let after = "SELECT nextval(1) FROM a JOIN b USING (k)";
        assert_eq!(verdict(AllowedChange::Drop, before, after), "bad plan: it hoists a call of (nextval)");
    }

    #[test]
    fn only_a_call_without_an_effect_may_be_dropped_because_nothing_reads_it() {
        let with = |call: &str| format!("SELECT k FROM (SELECT k, {call} FROM a) q");
        let without = "SELECT k FROM a";
        assert_eq!(
            verdict(AllowedChange::None, &with("nextval(1)"), without),
            "bad plan: it drops a call of (nextval)"
        );
        assert_eq!(verdict(AllowedChange::None, &with("random()"), without), "ok");
        assert_eq!(verdict(AllowedChange::Drop, &with("nextval(1)"), without), "ok");
    }
}
