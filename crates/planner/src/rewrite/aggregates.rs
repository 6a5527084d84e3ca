//! Spells grouping sets and DISTINCT aggregates as plain groupings, which every segment can share in.
//!
//! `count(DISTINCT x)` is a count over a grouping by `x`. Where one input is grouped in several ways, it is computed
//! once, as a CTE, and the groupings are put together by a union. Many small groups are better off without that, and only
//! estimates can tell, so for a grouping that has keys the choice is [postponed](is_postponed) until placement.

use std::collections::HashMap;

use expr::{Aggregate, AggregateFunction, Column, ColumnId, Expr};
use itertools::Itertools;
use model::{Rule, Rules, Type, Value};
use plan::Columns;
use plan::logical::{CteId, Logical};

use super::{contains, ctes, map_inputs, prune};
use crate::scalar::{ids, rename};

type Aggregates = Vec<(Column, Aggregate)>;

pub fn lower(node: Logical, columns: &mut Columns, rules: &Rules) -> Logical {
    match map_inputs(node, |input| lower(input, columns, rules)) {
        Logical::Aggregate { input, keys, aggregates } => group(*input, keys, aggregates, columns, rules),
        Logical::GroupingSets { input, keys, sets, set_number, aggregates } => {
            grouping_sets(*input, &keys, &sets, set_number, aggregates, columns, rules)
        }
        other => other,
    }
}

/// Decomposable aggregates, split in two.
pub struct Combination {
    pub partial: Aggregates,
    pub combining: Aggregates,
    /// Computed last: a count that was combined from no rows is NULL, and must be 0.
    pub repairs: Vec<(Column, Expr)>,
}

pub fn combine(aggregates: &[(Column, Aggregate)], may_be_empty: bool, columns: &mut Columns) -> Combination {
    let mut combination = Combination { partial: Vec::new(), combining: Vec::new(), repairs: Vec::new() };
    for (result, aggregate) in aggregates {
        let partial = columns.add_like(*result);
        let mut combined = *result;
        if may_be_empty && aggregate.function == AggregateFunction::Count {
            combined = columns.add_like(*result);
            combination.repairs.push((*result, Expr::Coalesce(vec![combined.into(), Expr::bigint(0)])));
        }
        combination.partial.push((partial, aggregate.clone()));
        combination.combining.push((combined, aggregate.combining(partial)));
    }
    combination
}

/// The value that a DISTINCT count or sum takes once, with its FILTER folded in.
fn distinct_argument(aggregate: &Aggregate) -> Option<Expr> {
    let [argument] = aggregate.args.as_slice() else { return None };
    let is_count_or_sum = matches!(aggregate.function, AggregateFunction::Count | AggregateFunction::Sum);
    if !aggregate.distinct || !is_count_or_sum || aggregate.is_ordered_float_sum() {
        return None;
    }
    Some(match &aggregate.filter {
        Some(filter) => Expr::Case {
            branches: vec![(filter.clone(), argument.clone())],
            otherwise: Box::new(Expr::null(argument.ty())),
        },
        None => argument.clone(),
    })
}

fn group(
    input: Logical,
    keys: Vec<Column>,
    mut aggregates: Aggregates,
    columns: &mut Columns,
    rules: &Rules,
) -> Logical {
    for (_, aggregate) in aggregates.iter_mut().filter(|(_, aggregate)| aggregate.is_decomposable()) {
        aggregate.distinct = false;
        aggregate.order_by.clear();
    }
    // Placement may plan the input twice, so postponed groupings must not nest.
    let is_one = |node: &Logical| matches!(node, Logical::Aggregate { keys, aggregates, .. } if is_postponed(keys, aggregates, rules));
    if is_postponed(&keys, &aggregates, rules) && !contains(&input, &is_one) {
        return input.aggregate(keys, aggregates);
    }
    expand(input, keys, aggregates, columns, rules)
}

/// Whether a grouping has DISTINCT aggregates that could be either expanded or computed in a single stage.
pub fn is_postponed(keys: &[Column], aggregates: &[(Column, Aggregate)], rules: &Rules) -> bool {
    let mut others = aggregates.iter().filter(|(_, aggregate)| !aggregate.is_decomposable()).peekable();
    !keys.is_empty()
        && others.peek().is_some()
        && others.all(|(_, aggregate)| distinct_argument(aggregate).is_some())
        && rules.is_enabled(Rule::DistinctAggregateExpansion)
        && rules.is_enabled(Rule::SingleStageDistinct)
}

/// Expands a [postponed](is_postponed) grouping, and repeats the rewrites that would have followed.
pub fn expand_postponed(
    input: Logical,
    keys: Vec<Column>,
    aggregates: Aggregates,
    columns: &mut Columns,
    rules: &Rules,
) -> Logical {
    let mut outputs = ids(&keys);
    outputs.extend(aggregates.iter().map(|(column, _)| column.id));
    let expanded = expand(input, keys, aggregates, columns, rules);
    let mut expanded = ctes::inline(expanded, columns, rules);
    prune(&mut expanded, outputs, rules);
    expanded
}

fn expand(input: Logical, keys: Vec<Column>, aggregates: Aggregates, columns: &mut Columns, rules: &Rules) -> Logical {
    if aggregates.iter().all(|(_, aggregate)| distinct_argument(aggregate).is_none())
        || !rules.try_fire(Rule::DistinctAggregateExpansion)
    {
        return input.aggregate(keys, aggregates);
    }
    // One branch for each DISTINCT argument, and one for the aggregates that need their groups whole.
    let (decomposable, others): (Aggregates, Aggregates) =
        aggregates.into_iter().partition(|(_, aggregate)| aggregate.is_decomposable());
    let mut branches: Vec<(Option<Expr>, Aggregates)> = Vec::new();
    for (column, aggregate) in others {
        let argument = distinct_argument(&aggregate);
        match branches.iter_mut().find(|(other, _)| *other == argument) {
            Some((_, branch)) => branch.push((column, aggregate)),
            None => branches.push((argument, vec![(column, aggregate)])),
        }
    }
    let mut branches = branches.into_iter().map(|(_, branch)| branch).collect_vec();
    branches[0].extend(decomposable);
    match <[Aggregates; 1]>::try_from(branches) {
        Ok([only]) => group_twice(input, keys, only, columns),
        Err(branches) => group_in_branches(input, keys, &branches, columns),
    }
}

/// For aggregates that are all decomposable, or DISTINCT in one argument.
fn group_twice(input: Logical, keys: Vec<Column>, aggregates: Aggregates, columns: &mut Columns) -> Logical {
    let Some(argument) = aggregates.iter().find_map(|(_, aggregate)| distinct_argument(aggregate)) else {
        return input.aggregate(keys, aggregates);
    };
    let (value, input) = match argument.as_column() {
        Some(column) => (column, input),
        None => {
            let column = columns.add("distinct", argument.ty());
            (column, input.extend(vec![(column, argument)]))
        }
    };
    let (decomposable, distinct): (Aggregates, Aggregates) =
        aggregates.into_iter().partition(|(_, aggregate)| aggregate.is_decomposable());
    let Combination { partial, mut combining, repairs } = combine(&decomposable, keys.is_empty(), columns);
    for (column, Aggregate { function, ty, .. }) in distinct {
        combining.push((column, Aggregate::new(function, vec![value.into()], ty)));
    }
    let fine_keys = keys.iter().copied().chain([value]).unique().collect();
    input.aggregate(fine_keys, partial).aggregate(keys, combining).extend(repairs)
}

/// Each branch gives one row for each group, with NULL for the other branches' results.
fn group_in_branches(input: Logical, keys: Vec<Column>, branches: &[Aggregates], columns: &mut Columns) -> Logical {
    // The keys' ids go to the union, which makes those columns anew.
    let cte = columns.add_cte();
    let outputs = input.outputs();
    let (definition, in_definition) = input.duplicate(columns);
    let results = branches.iter().flatten().map(|(column, _)| *column).collect_vec();
    let mut inputs = Vec::new();
    for branch in branches {
        let Reading { scan, mut renamed } = Reading::new(cte, &outputs, |id| in_definition[&id].id, columns);
        let aggregates = copy_aggregates(branch, &mut renamed, columns);
        let grouped = group_twice(scan, keys.iter().map(|key| renamed[&key.id]).collect(), aggregates, columns);
        let value = |column: &Column| renamed.get(&column.id).map_or(Expr::null(column.ty), |own| (*own).into());
        let row = keys.iter().chain(&results).map(|column| (*column, value(column)));
        inputs.push(union_input(grouped, row, columns));
    }
    let parts = results.iter().map(|column| columns.add_like(*column)).collect_vec();
    let pick = |(result, part): (&Column, &Column)| {
        (*result, Aggregate::new(AggregateFunction::AnyValue, vec![(*part).into()], result.ty))
    };
    let body = Logical::UnionAll { columns: [keys.as_slice(), &parts].concat(), inputs }
        .aggregate(keys, results.iter().zip(&parts).map(pick).collect());
    Logical::With { cte, definition: Box::new(definition), body: Box::new(body) }
}

fn grouping_sets(
    mut input: Logical,
    keys: &[(Column, Column)],
    sets: &[Vec<usize>],
    set_number: Column,
    mut aggregates: Aggregates,
    columns: &mut Columns,
    rules: &Rules,
) -> Logical {
    let mut repairs = Vec::new();
    let is_combined =
        aggregates.iter().all(|(_, aggregate)| aggregate.is_decomposable()) && rules.try_fire(Rule::GroupingSetReuse);
    if is_combined {
        // Every set can be had from the finest, so the input is read only once.
        let combination = combine(&aggregates, true, columns);
        input = group(input, keys.iter().map(|(_, key)| *key).unique().collect(), combination.partial, columns, rules);
        (aggregates, repairs) = (combination.combining, combination.repairs);
    }
    let united = keys.iter().map(|(column, _)| *column).chain([set_number]);
    let united = united.chain(aggregates.iter().map(|(column, _)| *column)).collect_vec();

    let cte = columns.add_cte();
    let shared = input.outputs();
    let mut inputs = Vec::new();
    for (number, set) in sets.iter().enumerate() {
        let Reading { scan, mut renamed } = Reading::new(cte, &shared, |id| id, columns);
        let own = copy_aggregates(&aggregates, &mut renamed, columns);
        let key = |position: usize| renamed[&keys[position].1.id];
        let grouped = if is_combined && !set.is_empty() && (0..keys.len()).all(|position| set.contains(&position)) {
            // The finest set has been made already.
            scan.extend(own.into_iter().map(|(result, mut combining)| (result, combining.args.remove(0))).collect())
        } else {
            group(scan, set.iter().map(|position| key(*position)).unique().collect(), own, columns, rules)
        };
        let values = (0..keys.len())
            .map(|position| if set.contains(&position) { key(position).into() } else { Expr::null(key(position).ty) })
            .chain([Expr::Literal(Value::Int(number as i128), Type::Int4)])
            .chain(aggregates.iter().map(|(column, _)| renamed[&column.id].into()));
        inputs.push(union_input(grouped, united.iter().copied().zip(values), columns));
    }
    let body = Logical::UnionAll { columns: united, inputs }.extend(repairs);
    Logical::With { cte, definition: Box::new(input), body: Box::new(body) }
}

/// One scan of a shared input, and its own names for the input's columns.
struct Reading {
    scan: Logical,
    renamed: HashMap<ColumnId, Column>,
}

impl Reading {
    fn new(cte: CteId, shared: &[Column], in_definition: impl Fn(ColumnId) -> ColumnId, columns: &mut Columns) -> Self {
        let renamed: HashMap<_, _> = shared.iter().map(|column| (column.id, columns.add_like(*column))).collect();
        let pairs = shared.iter().map(|column| (renamed[&column.id], in_definition(column.id))).collect();
        Self { scan: Logical::CteScan { cte, columns: pairs }, renamed }
    }
}

/// Copies aggregates onto renamed columns, and notes the names of the copies' results.
fn copy_aggregates(
    aggregates: &[(Column, Aggregate)],
    renamed: &mut HashMap<ColumnId, Column>,
    columns: &mut Columns,
) -> Aggregates {
    let mut copies = aggregates.to_vec();
    for (result, aggregate) in &mut copies {
        aggregate.exprs_mut().for_each(|expr| rename(expr, renamed));
        let own = columns.add_like(*result);
        renamed.insert(result.id, own);
        *result = own;
    }
    copies
}

/// An input of a union that gives these values, each in a new column like the one that it is paired with.
fn union_input(
    input: Logical,
    row: impl Iterator<Item = (Column, Expr)>,
    columns: &mut Columns,
) -> (Logical, Vec<Column>) {
    let projected = input.project(row.map(|(like, value)| (columns.add_like(like), value)).collect());
    let outputs = projected.outputs();
    (projected, outputs)
}
