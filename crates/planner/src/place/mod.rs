//! Decides where each operator runs.
//!
//! Planning a node gives its [`Choices`]. An operator takes its input where it lies if the locus serves, and
//! otherwise puts a motion in between.
//!
//! Invariant: the copies of a replicated result are the same on every segment. Whatever could make them differ (a
//! volatile function, a limit, ties in a window, the order of a floating-point sum) is first [`Planner::pin`]ned
//! to one site.

mod after_limit;
mod aggregate;
mod before_repeats;
mod chain;
mod common_keys;
mod cte;
mod descriptions;
mod digests;
mod early_evaluation;
mod fetch;
mod first_groups;
mod interesting_keys;
mod join_tree;
mod leaves;
mod local_recursion;
mod motion;
mod order;
mod percentiles;
mod ranges;
mod totals;
mod union;
mod window;
mod write;

use std::collections::HashMap;

use expr::{Column, ColumnId, Expr};
use model::catalog::Distribution;
use model::{Result, Rule, Rules};
use plan::Columns;
use plan::logical::{CteId, Logical};
use plan::physical::Operator;

pub use aggregate::LocalGroups;
pub use join_tree::{JoinSearch, Joined, PendingAggregate, is_join_tree, is_movable};
pub use motion::{Cluster, Move, hot_fraction};

use crate::estimate::Profile;
use crate::feedback::ResultId;
use crate::locus::{Sites, Terms};
use crate::path::{Choices, Path};
use crate::scalar::{ColumnSet, ids, is_swayed_by_order};
use crate::{Environment, cost, rewrite, speculation};

pub struct Planner<'a> {
    pub environment: &'a Environment<'a>,
    pub cluster: Cluster,
    pub columns: &'a mut Columns,
    pub terms: Terms,
    pub may_speculate: bool,
    search_joins: JoinSearch,
    interesting_keys: interesting_keys::InterestingKeys,
    /// What the scans of each CTE will find.
    spools: HashMap<CteId, cte::Spool>,
    /// The CTEs' definitions, in the order in which they run.
    definitions: Vec<cte::Definition>,
    /// The CTEs whose rows change with each round of a recursion that is being planned.
    changing: Vec<CteId>,
    /// The recursions whose rows are all kept before any is read.
    kept_recursions: Vec<CteId>,
    /// Whether rows are deleted from a narrow replicated table, so that some copies of a replicated result are wrong.
    has_partial_copies: bool,
    /// The mean size of each column of the scans that have been placed.
    scanned_widths: HashMap<ColumnId, f64>,
    /// The columns that the client gets.
    outputs: &'a [Column],
    /// Whether columns may be [fetched late](fetch), and the scans for which that may pay.
    may_fetch: bool,
    wide_scans: Vec<fetch::Stored>,
    /// The scanned columns that an earlier placement of this plan fetched late.
    deferred: ColumnSet,
    /// The series whose first rows a limit takes. They are not split, so that those are the first.
    limited_series: ColumnSet,
    /// Set by a limit, and taken by the grouping beneath it.
    first_groups: Option<first_groups::FirstGroups>,
}

/// The cheapest path that brings the outputs to the coordinator.
///
/// If some columns turn out to be worth [fetching late](fetch), the rows are narrower than placement took them to be.
/// So the plan is placed once more, without the weight of those columns.
pub fn place(
    mut root: Logical,
    outputs: &[Column],
    columns: &mut Columns,
    environment: &Environment,
    search_joins: JoinSearch,
) -> Result<Path> {
    digests::digest_long_keys(&mut root, outputs, columns, environment);
    let drops_rows =
        |node: &Logical| matches!(node, Logical::Limit { .. } | Logical::Window { .. } | Logical::Join { .. });
    let may_fetch = environment.rules().is_enabled(Rule::LateMaterialization)
        && rewrite::contains(&root, &drops_rows)
        && !rewrite::contains(&root, &|node| matches!(node, Logical::Delete { .. }));
    let mut place = |root, deferred| place_once(root, outputs, columns, environment, search_joins, deferred);
    if !may_fetch {
        return Ok(place(root, None)?.0);
    }
    let (first, deferred) = place(root.clone(), Some(ColumnSet::new()))?;
    if deferred.is_empty() {
        return Ok(first);
    }
    let (second, deferred_again) = place(root, Some(deferred.clone()))?;
    Ok(if deferred.is_subset(&deferred_again) { second } else { first })
}

/// Returns the path, and the scanned columns that it fetches late. With `None` for `deferred`, it fetches none.
fn place_once(
    root: Logical,
    outputs: &[Column],
    columns: &mut Columns,
    environment: &Environment,
    search_joins: JoinSearch,
    deferred: Option<ColumnSet>,
) -> Result<(Path, ColumnSet)> {
    let touches_tables = rewrite::contains(&root, &|node| matches!(node, Logical::Scan(_)) || node.writes());
    let has_partial_copies = rewrite::contains(&root, &|node| {
        matches!(node, Logical::Delete { table, .. }
            if table.distribution == Distribution::Replicated && environment.narrow_segments(table).is_some())
    });
    let moves_rows = |node: &Logical| match node {
        Logical::Aggregate { aggregates, .. } => !aggregates.is_empty(),
        _ => matches!(node, Logical::Join { .. } | Logical::Window { .. }),
    };
    let may_evaluate_early =
        environment.rules().is_enabled(Rule::EarlyTextEvaluation) && rewrite::contains(&root, &moves_rows);
    let repeats_rows = rewrite::contains(&root, &|node| {
        matches!(node, Logical::Join { .. } | Logical::Series { .. } | Logical::Window { .. })
    });
    let worker = if touches_tables { Sites::One(environment.any_segment) } else { Sites::Coordinator };
    let mut planner = Planner {
        environment,
        cluster: Cluster { segments: environment.segments.into(), grid: environment.grid(), worker },
        may_speculate: speculation::is_allowed(&root, !outputs.is_empty(), columns, environment),
        columns,
        terms: Terms::default(),
        search_joins,
        interesting_keys: interesting_keys::InterestingKeys::of(&root),
        spools: HashMap::new(),
        limited_series: ColumnSet::new(),
        definitions: Vec::new(),
        changing: Vec::new(),
        kept_recursions: Vec::new(),
        has_partial_copies,
        scanned_widths: HashMap::new(),
        outputs,
        may_fetch: deferred.is_some(),
        wide_scans: Vec::new(),
        deferred: deferred.unwrap_or_default(),
        first_groups: None,
    };
    let Choices { profile, paths } = planner.plan_towards(root, Sites::Coordinator)?;
    let width = profile.width_of(ids(outputs));
    let gathered = paths.into_iter().map(|path| planner.gather(path, Sites::Coordinator, width)).collect();
    let (_, body) = Choices::new(profile, gathered).into_best();
    let mut path = planner.after_definitions(body);
    let deferred = planner.add_fetches(&mut path);
    if may_evaluate_early {
        planner.evaluate_texts_early(&mut path, &deferred);
    }
    if environment.rules().is_enabled(Rule::EvaluationBeforeRepeats) && repeats_rows {
        planner.compute_before_repeats(&mut path);
    }
    Ok((path, deferred))
}

impl<'a> Planner<'a> {
    pub fn rules(&self) -> &'a Rules {
        self.environment.rules()
    }

    pub fn plan(&mut self, node: Logical) -> Result<Choices> {
        self.plan_towards(node, self.cluster.worker)
    }

    /// Plans a node. `home` is the site to which rows are gathered when an operator needs them all in one place. It is
    /// the coordinator if the operators above do little but pass the result to the client.
    fn plan_towards(&mut self, node: Logical, home: Sites) -> Result<Choices> {
        if is_join_tree(&node) {
            let wanted = ids(&node.outputs());
            return Ok((self.search_joins)(self, node, &wanted, None)?.plain);
        }
        // The sizes of other nodes follow from those of their inputs.
        let has_own_estimate = matches!(
            node,
            Logical::Scan(_) | Logical::Filter { .. } | Logical::Aggregate { .. } | Logical::Series { .. }
        );
        let result = has_own_estimate.then(|| ResultId::of(&node));
        let mut choices = self.plan_operator(node, home)?;
        if let Some(result) = result {
            self.environment.feedback.apply(result, &mut choices);
        }
        Ok(choices)
    }

    fn plan_operator(&mut self, node: Logical, home: Sites) -> Result<Choices> {
        Ok(match node {
            Logical::Scan(scan) => self.scan(scan, Expr::TRUE)?,
            Logical::SystemScan(scan) => self.system_scan(scan, &Expr::TRUE),
            Logical::Filter { input, predicate } => match *input {
                // The conditions before the first call can still prune the scan.
                Logical::Scan(scan) if let Some([early, late]) = split_before_calls(&predicate) => {
                    self.plan_operator(Logical::Scan(scan).filter(early).filter(late), home)?
                }
                Logical::Scan(scan) if !predicate.is_volatile() && !predicate.needs_coordinator() => {
                    self.scan(scan, predicate)?
                }
                input => {
                    let Choices { mut profile, paths } = match input {
                        Logical::Window { input, window } => self.window(*input, window, &predicate)?,
                        Logical::SystemScan(scan) => self.system_scan(scan, &predicate),
                        input => self.plan_towards(input, home)?,
                    };
                    profile.filter(&predicate);
                    let filter = |path: Path| {
                        let kept = (profile.rows / path.rows).min(1.0);
                        self.filter(path, &predicate, kept)
                    };
                    let paths = paths.into_iter().map(filter).collect();
                    Choices::new(profile, paths)
                }
            },
            Logical::Project { input, exprs } => {
                let Choices { profile, paths } = self.plan_towards(*input, home)?;
                Choices::new(profile.project(&exprs), paths.into_iter().map(|path| self.extend(path, &exprs)).collect())
            }
            Logical::Values { columns, rows } => self.values(columns, rows),
            Logical::CopyIn(copy) => self.copy_in(copy),
            Logical::Series { input, series } => self.series(*input, series)?,
            Logical::Aggregate { input, keys, aggregates } => self.aggregate(*input, keys, aggregates, home)?,
            Logical::Window { input, window } => self.window(*input, window, &Expr::TRUE)?,
            Logical::Sort { input, keys } => self.sort(*input, keys, None, home)?,
            Logical::Limit { input, offset, limit } => self.limit(*input, offset, limit, home)?,
            Logical::Barrier { input } => self.plan_towards(*input, home)?,
            Logical::UnionAll { columns, inputs } => self.union(columns, inputs)?,
            Logical::With { cte, definition, body } => self.with(cte, *definition, *body, home)?,
            Logical::CteScan { cte, columns } => self.cte_scan(cte, columns),
            Logical::Recursive { cte, columns, seed, step, distinct } => {
                self.recursive(cte, columns, (*seed.0, seed.1), (*step.0, step.1), distinct)?
            }
            Logical::Delete { input, table, segment_id, row_id, if_repeated } => {
                self.delete(*input, &table, segment_id, row_id, if_repeated)?
            }
            Logical::Insert { input, table, values, checks, replaces: Some(old), .. } => {
                self.update(*input, &table, &values, &checks, &old)?
            }
            Logical::Insert { input, table, values, checks, replaces: None, export, relocation } => {
                self.insert(*input, &table, &values, checks, export, relocation)?
            }
            Logical::Join { .. } | Logical::GroupingSets { .. } => unreachable!("dealt with above, or lowered"),
        })
    }

    /// If several sites could each supply the whole result, restricts the path to one of them. Other paths are
    /// unchanged.
    pub fn pin(&self, path: Path) -> Path {
        if path.locus.sites.has_copies() { path.at(self.cluster.worker) } else { path }
    }

    /// Takes rows to where these expressions can be computed, and come out the same in every copy.
    fn fit_to_evaluate<'e>(&self, path: Path, exprs: impl IntoIterator<Item = &'e Expr> + Clone) -> Path {
        if exprs.clone().into_iter().any(Expr::needs_coordinator) {
            let width = Profile::unknown(&path.columns, path.rows).width();
            self.gather(path, Sites::Coordinator, width)
        } else if path.is_sorted_on_each_segment() && exprs.clone().into_iter().any(is_swayed_by_order)
            || path.locus.sites == Sites::Spread && exprs.clone().into_iter().any(Expr::changes_state)
        {
            let width = Profile::unknown(&path.columns, path.rows).width();
            self.gather(path, self.cluster.worker, width)
        } else if exprs.into_iter().any(|expr| needs_one_copy(expr, &path)) {
            self.pin(path)
        } else {
            path
        }
    }

    pub fn filter(&self, path: Path, predicate: &Expr, kept: f64) -> Path {
        let path = self.fit_to_evaluate(path, [predicate]);
        let cost = self.rows_per_site(&path) * self.expression_cost(predicate);
        let rows = path.rows * kept;
        path.then(Operator::Filter(predicate.clone()), rows, cost)
    }

    /// Computes those of these columns that the path lacks.
    pub fn extend(&self, path: Path, exprs: &[(Column, Expr)]) -> Path {
        let present = ids(&path.columns);
        let exprs: Vec<_> = exprs.iter().filter(|(column, _)| !present.contains(&column.id)).cloned().collect();
        if exprs.is_empty() {
            return path;
        }
        let path = self.fit_to_evaluate(path, exprs.iter().map(|(_, expr)| expr));
        let mut locus = path.locus;
        let mut resident = path.resident_row_ids.clone();
        for (column, expr) in &exprs {
            if let Some(term) = self.terms.find(expr) {
                locus.equate(term, column.id.into());
            }
            if expr.as_column().is_some_and(|source| resident.contains(&source.id)) {
                resident.push(column.id);
            }
        }
        let cost = self.rows_per_site(&path) * exprs.iter().map(|(_, expr)| self.expression_cost(expr)).sum::<f64>();
        let rows = path.rows;
        Path { locus, resident_row_ids: resident, ..path.then(Operator::Project(exprs), rows, cost) }
    }

    /// A new column for an expression's result, which EXPLAIN shows as that expression.
    fn column_for(&mut self, expr: &Expr) -> Column {
        let name = expr.to_sql(&|id| self.columns.name(id).to_owned());
        self.columns.add(name, expr.ty())
    }

    /// Whether a test asks for each rewrite that is sound, whatever it costs.
    fn is_forced(&self) -> bool {
        self.environment.options.exaggeration % 2 == 1
    }

    fn expression_cost(&self, expr: &Expr) -> f64 {
        cost::expression(expr) + self.long_text_cost(expr)
    }

    fn long_text_cost(&self, expr: &Expr) -> f64 {
        cost::long_texts(expr, &|id| self.scanned_widths.get(&id).copied().unwrap_or(0.0))
    }

    fn rows_per_site(&self, path: &Path) -> f64 {
        path.rows * self.cluster.share(path.locus.sites)
    }

    fn volume(&self, path: &Path, width: f64) -> cost::Volume {
        cost::Volume { rows: self.rows_per_site(path), width }
    }

    /// Of values that must come together, those to hash on. One that spreads the rows well by itself is preferred:
    /// it is quicker to hash, and more of the operators above can use the result where it lies.
    fn hash_keys(&self, mut keys: Vec<Expr>, profile: &Profile) -> Vec<Expr> {
        keys.sort_by_cached_key(|key| std::cmp::Reverse(profile.of(key).distinct as u64));
        let suffices = keys.first().is_some_and(|key| self.cluster.spreads_evenly(&profile.of(key)));
        keys.truncate(if suffices { 1 } else { crate::locus::MAX_KEYS });
        keys
    }
}

/// A check, such as a policy's, is volatile only so that it keeps its place. It comes out the same in every copy, so each
/// can make it while it finds its own rows to change.
pub fn needs_one_copy(expr: &Expr, path: &Path) -> bool {
    if path.resident_row_ids.is_empty() { expr.is_volatile() } else { expr.has_varying_call() }
}

/// The first conjuncts of a volatile predicate that a scan can test, if there are any, and the rest.
fn split_before_calls(predicate: &Expr) -> Option<[Expr; 2]> {
    let mut early = predicate.is_volatile().then(|| predicate.clone().into_conjuncts())?;
    let first_call = early.iter().position(|it| it.is_volatile() || it.needs_coordinator()).filter(|it| *it > 0)?;
    let late = early.split_off(first_call);
    Some([early, late].map(Expr::all))
}
