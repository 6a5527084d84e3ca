//! Joins a dimension after a grouping, if it only describes the groups.
//!
//! Reports group by a customer's id and by all that they show of the customer. Each row would then carry, hash and compare
//! those texts. But if the join's key is among the grouping's, each group is made from the rows of one key, and they can
//! be grouped before the join. This serves DISTINCT aggregates, which [eager aggregation](crate::join) cannot split.
//!
//! Nothing says that the dimension's key is unique. So the dimension is grouped too, and a sum or count is multiplied by
//! the number of its rows that would have repeated each term (Yan and Larson's eager count).

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, Hazard, equal_means_same};
use itertools::Itertools;
use model::{Result, Rule, Type};
use plan::logical::{JoinKind, Logical};

use super::Planner;
use crate::estimate::Profile;
use crate::passes::rewrite;
use crate::rewrite::{contains, is_cheap_to_repeat};
use crate::scalar::{ColumnSet, columns_of, ids, rename, size, substitute};

/// With fewer rows than this, or narrower descriptions, there is too little to save.
const MIN_ROWS: f64 = 100e3;
const MIN_DESCRIPTION_BYTES: f64 = 16.0;
/// The dimension is grouped whole, so it must be this much smaller than the join.
const MIN_ROWS_PER_DESCRIPTION: f64 = 2.0;
/// Each projection may double an expression that is spelled out through it.
const MAX_NODES: usize = 200;

/// Which input of the dimension's join keeps its rows that have no match.
#[derive(Clone, Copy, PartialEq)]
enum Preserved {
    Neither,
    Facts,
    Dimension,
}

/// A grouping's input, taken apart.
struct Described {
    facts: Logical,
    dimension: Logical,
    preserved: Preserved,
    /// The columns that the join equates: the facts', and the dimension's.
    pairs: Vec<(Column, Column)>,
}

/// A grouping in terms of the columns of its joins.
struct Report {
    keys: Vec<(Column, Expr)>,
    aggregates: Vec<(Column, Aggregate)>,
}

impl Planner<'_> {
    /// The same grouping with a dimension joined last, if that is worth it. `profile` describes its input.
    pub(super) fn with_descriptions_last(
        &mut self,
        mut input: &Logical,
        keys: &[Column],
        aggregates: &[(Column, Aggregate)],
        profile: &Profile,
    ) -> Result<Option<Logical>> {
        let is_forced = self.environment.options.exaggeration % 2 == 1;
        if !self.rules().is_enabled(Rule::DescriptionsLast)
            || profile.rows < MIN_ROWS && !is_forced
            || !aggregates.iter().all(|(_, aggregate)| ignores_repeats(aggregate) || is_additive(aggregate))
            || aggregates.iter().flat_map(|(_, it)| it.exprs()).any(|it| it.is_volatile() || it.needs_coordinator())
            || input.is_volatile()
            || self.is_in_recursion()
        {
            return Ok(None);
        }
        let mut report =
            Report { keys: keys.iter().map(|key| (*key, (*key).into())).collect(), aggregates: aggregates.to_vec() };
        while let Logical::Project { input: beneath, exprs } = input {
            let arguments = report.aggregates.iter_mut().flat_map(|(_, aggregate)| aggregate.exprs_mut());
            for expr in report.keys.iter_mut().map(|(_, expr)| expr).chain(arguments) {
                *expr = substitute(std::mem::replace(expr, Expr::TRUE), exprs);
                if size(expr) > MAX_NODES {
                    return Ok(None);
                }
            }
            input = beneath;
        }
        let is_worth_it = |described: &Described| {
            let own = ids(&described.dimension.outputs());
            let shown = report.keys.iter().filter(|(_, expr)| expr.as_column().is_some_and(|it| own.contains(&it.id)));
            let shown = shown.filter_map(|(key, _)| profile.columns.get(&key.id)).collect_vec();
            shown.iter().map(|key| key.width).sum::<f64>() >= MIN_DESCRIPTION_BYTES
                && shown.iter().all(|key| MIN_ROWS_PER_DESCRIPTION * key.origin.stored_rows <= profile.rows)
        };
        let suits = |it: &Described| report.is_only_described_by(it) && (is_forced || is_worth_it(it));
        let Some(described) = dimensions(input).into_iter().find(suits) else { return Ok(None) };
        self.rules().record(Rule::DescriptionsLast);
        let grouped = self.group_and_describe(report, described)?;
        let outputs = ids(&grouped.outputs());
        rewrite(grouped, &outputs, self.columns, self.environment.context).map(Some)
    }

    fn group_and_describe(&mut self, report: Report, described: Described) -> Result<Logical> {
        let Described { mut facts, dimension, preserved, pairs } = described;
        let own = ids(&dimension.outputs());
        // Rows that the join would have dropped must raise no error, and may be too many to group.
        let is_filtered = contains(&dimension, &|node| matches!(node, Logical::Filter { .. }));
        if preserved != Preserved::Facts && (is_filtered || report.can_fail()) {
            let (copy, renamed) = dimension.duplicate(self.columns);
            let mut is_known = all_equal(&pairs);
            rename(&mut is_known, &renamed);
            facts = facts.join(JoinKind::Semi, copy, is_known);
        }

        let mut outputs = Vec::new();
        let mut computed = Vec::new();
        let (mut fact_keys, mut descriptions): (Vec<_>, Vec<_>) = pairs.iter().copied().unzip();
        for (key, expr) in report.keys {
            let column = expr.as_column().unwrap_or(key);
            if expr.as_column().is_none() {
                computed.push((key, expr));
            }
            if own.contains(&column.id) { &mut descriptions } else { &mut fact_keys }.push(column);
            outputs.push((key, column.into()));
        }
        let repeats = self.columns.add("repeats", Type::Int8);
        let mut aggregates = Vec::new();
        for (result, aggregate) in report.aggregates {
            let once = self.columns.add_like(result);
            outputs.push((result, repeated(&aggregate, once, repeats, preserved)?));
            aggregates.push((once, aggregate));
        }
        let groups = facts.extend(computed).aggregate(fact_keys.into_iter().unique().collect(), aggregates);
        let descriptions = descriptions.into_iter().unique().collect();
        let dimension = dimension.aggregate(descriptions, vec![(repeats, Aggregate::count_rows())]);
        let joined = match preserved {
            Preserved::Neither => groups.join(JoinKind::Inner, dimension, all_equal(&pairs)),
            Preserved::Facts => groups.join(JoinKind::Left, dimension, all_equal(&pairs)),
            Preserved::Dimension => dimension.join(JoinKind::Left, groups, all_equal(&pairs)),
        };
        Ok(joined.project(outputs))
    }
}

impl Report {
    fn can_fail(&self) -> bool {
        self.keys.iter().any(|(_, key)| key.can_fail())
            || self.aggregates.iter().any(|(_, it)| it.risks(Hazard::FAILURES))
    }

    /// Whether each group has one value of the join's key, and takes nothing from the dimension but plain keys.
    fn is_only_described_by(&self, described: &Described) -> bool {
        let own = ids(&described.dimension.outputs());
        let is_key = |column: &Column| self.keys.iter().any(|(_, expr)| expr.as_column() == Some(*column));
        let is_fixed = |(fact, dimension): &(Column, Column)| match described.preserved {
            Preserved::Neither => is_key(fact) || is_key(dimension),
            Preserved::Facts => is_key(fact),
            Preserved::Dimension => is_key(dimension),
        };
        let computed_keys = || self.keys.iter().map(|(_, expr)| expr).filter(|expr| expr.as_column().is_none());
        let arguments = || self.aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs());
        // A description without facts has a row of NULLs, to which only `count(*)` may give a value.
        let is_null = |expr: &Expr| expr.is_null_when(&|_| true);
        let ignores_nulls = |(_, it): &(Column, Aggregate)| it.args.first().map_or(it.filter.is_none(), is_null);
        described.pairs.iter().all(is_fixed)
            && columns_of(computed_keys().chain(arguments())).is_disjoint(&own)
            && (described.preserved != Preserved::Dimension
                || computed_keys().all(is_null) && self.aggregates.iter().all(ignores_nulls))
    }
}

fn ignores_repeats(aggregate: &Aggregate) -> bool {
    use AggregateFunction::*;
    matches!(aggregate.function, Min | Max | AnyValue | BitAnd | BitOr)
        || aggregate.distinct && matches!(aggregate.function, Count | Sum)
}

fn is_additive(aggregate: &Aggregate) -> bool {
    matches!(aggregate.function, AggregateFunction::Count | AggregateFunction::Sum) && aggregate.ty.is_exact_number()
}

/// An aggregate's result over so many `repeats` of its rows, given its result over them `once`.
fn repeated(aggregate: &Aggregate, once: Column, repeats: Column, preserved: Preserved) -> Result<Expr> {
    let mut result = Expr::from(once);
    if preserved == Preserved::Dimension && aggregate.function == AggregateFunction::Count {
        result = Expr::Coalesce(vec![result, Expr::bigint(aggregate.args.is_empty().into())]);
    }
    if ignores_repeats(aggregate) {
        return Ok(result);
    }
    let product = Box::new(expr::call("*", vec![result.clone(), repeats.into()])?);
    let product = Expr::Cast { input: product, to: once.ty, explicit: false };
    let is_repeated = Expr::Compare(CompareOp::Gt, Box::new(repeats.into()), Box::new(Expr::bigint(1)));
    Ok(Expr::Case { branches: vec![(is_repeated, product)], otherwise: Box::new(result) })
}

fn all_equal(pairs: &[(Column, Column)]) -> Expr {
    let equal = |&(a, b): &(Column, Column)| Expr::Compare(CompareOp::Eq, Box::new(a.into()), Box::new(b.into()));
    Expr::all(pairs.iter().map(equal).collect())
}

/// The ways to take one table out of a tree of joins, and join it last.
fn dimensions(node: &Logical) -> Vec<Described> {
    let Logical::Join { kind, left, right, condition } = node else { return Vec::new() };
    let sides = match kind {
        JoinKind::Inner => vec![(left, right, Preserved::Neither), (right, left, Preserved::Neither)],
        JoinKind::Left => vec![(left, right, Preserved::Facts), (right, left, Preserved::Dimension)],
        JoinKind::Semi | JoinKind::Anti => Vec::new(),
        _ => return Vec::new(),
    };
    let own = sides.into_iter().filter(|(_, dimension, _)| is_cheap_to_repeat(dimension));
    let own = own.filter_map(|(facts, dimension, preserved)| {
        let pairs = equated(condition, &ids(&dimension.outputs()))?;
        Some(Described { facts: Logical::clone(facts), dimension: Logical::clone(dimension), preserved, pairs })
    });
    let commutes = |it: &Described| {
        it.preserved != Preserved::Dimension && condition.columns().is_disjoint(&ids(&it.dimension.outputs()))
    };
    let deeper = dimensions(left).into_iter().filter(commutes);
    let rejoin = |it: Described| Described {
        facts: it.facts.join(kind.clone(), Logical::clone(right), condition.clone()),
        ..it
    };
    own.chain(deeper.map(rejoin)).collect()
}

/// The pairs of columns that a condition equates, the dimension's second, if it does nothing else.
fn equated(condition: &Expr, dimension: &ColumnSet) -> Option<Vec<(Column, Column)>> {
    let pair = |conjunct: Expr| {
        let Expr::Compare(CompareOp::Eq, a, b) = conjunct else { return None };
        let (a, b) = a.as_column().zip(b.as_column()).filter(|(a, _)| equal_means_same(a.ty))?;
        [(a, b), (b, a)].into_iter().find(|(a, b)| !dimension.contains(&a.id) && dimension.contains(&b.id))
    };
    let pairs: Vec<_> = condition.clone().into_conjuncts().into_iter().map(pair).collect::<Option<_>>()?;
    (!pairs.is_empty()).then_some(pairs)
}
