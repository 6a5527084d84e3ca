//! Spells grouping sets and DISTINCT aggregates as plain groupings, which every segment can share in.
//!
//! `count(DISTINCT x)` is a count over a grouping by `x`. Counts of `x` under several conditions share that grouping, which notes
//! the conditions that each value has met. Where one input is grouped in several ways, it is computed
//! once, as a CTE, and the groupings are put together by a union. Many small groups are better off without that. And if
//! `x` is a dense integer, it is cheaper to group by the word that it has in a bitmap, and to count bits. Only estimates
//! can tell, so these choices are [postponed](is_postponed) until placement.

use std::collections::HashMap;

use expr::{Aggregate, AggregateFunction, Column, ColumnId, Expr, Meaning, bitmaps, equal_means_same};
use itertools::Itertools;
use model::{Rule, Rules, Type, Value};
use plan::Columns;
use plan::logical::{CteId, Logical};

use super::sums::Grouping;
use super::{Offer, Offers, contains, ctes, map_inputs, prune};
use crate::scalar::{any, ids, only_if, rename};

type Aggregates = Vec<(Column, Aggregate)>;

pub fn lower(mut node: Logical, columns: &mut Columns, rules: &Rules) -> Logical {
    if matches!(node, Logical::GroupingSets { .. }) {
        // Each set may get a copy of the aggregates, and all must see the same values.
        compute_arguments_first(&mut node, Expr::is_volatile, columns);
    }
    match map_inputs(node, |input| lower(input, columns, rules)) {
        Logical::Aggregate { input, keys, aggregates } => group(*input, keys, aggregates, columns, rules),
        node @ Logical::GroupingSets { .. } => {
            grouping_sets(node, columns, rules, |input, keys, own, columns| group(input, keys, own, columns, rules))
        }
        other => other,
    }
}

/// If the node is a grouping, computes beneath it those of its aggregates' arguments that pass a test.
pub fn compute_arguments_first(node: &mut Logical, test: fn(&Expr) -> bool, columns: &mut Columns) {
    let (Logical::Aggregate { input, aggregates, .. } | Logical::GroupingSets { input, aggregates, .. }) = node else {
        return;
    };
    let mut computed = Vec::new();
    for (_, aggregate) in aggregates {
        // The binder has given a volatile FILTER a column.
        let filter = aggregate.filter.as_ref().unwrap_or(&Expr::TRUE);
        for argument in aggregate.args.iter_mut().filter(|argument| test(argument)) {
            let column = columns.add("argument", argument.ty());
            computed.push((column, only_if(filter, std::mem::replace(argument, column.into()))));
        }
    }
    **input = input.take().extend(computed);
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

/// The value that a DISTINCT count or sum takes once, without its FILTER, if others under other conditions can share a grouping by it.
fn shareable_argument(aggregate: &Aggregate) -> Option<&Expr> {
    distinct_argument(aggregate)?;
    let argument = &aggregate.args[0];
    // A sum shows whether it took `1.0` or `1.00`, and a shared group might have its key from a row that the sum refuses.
    let is_exact = aggregate.function == AggregateFunction::Count || equal_means_same(argument.ty());
    (is_exact && !aggregate.exprs().any(|expr| expr.is_volatile() || expr.needs_coordinator())).then_some(argument)
}

/// Spells `count(DISTINCT CASE WHEN c THEN x END)` with a FILTER, if another DISTINCT aggregate takes `x` too.
fn reveal_shared_arguments(aggregates: &mut Aggregates) {
    let with_filter = |aggregate: &Aggregate| match shareable_argument(aggregate) {
        Some(Expr::Case { branches, otherwise })
            if let ([(condition, value)], Expr::Literal(Value::Null, _)) = (&branches[..], &**otherwise)
                && aggregate.filter.is_none()
                && aggregate.order_by.is_empty() =>
        {
            Aggregate { args: vec![value.clone()], filter: Some(condition.clone()), ..aggregate.clone() }
        }
        _ => aggregate.clone(),
    };
    let mut distinct = aggregates.iter_mut().map(|(_, aggregate)| aggregate).filter(|it| it.distinct).collect_vec();
    let respelled = distinct.iter().map(|aggregate| with_filter(aggregate)).collect_vec();
    let uses = respelled.iter().filter_map(shareable_argument).counts();
    for (aggregate, respelled) in distinct.iter_mut().zip(&respelled) {
        if shareable_argument(respelled).is_some_and(|argument| uses[argument] > 1) {
            aggregate.clone_from(respelled);
        }
    }
}

/// The number of the word that a DISTINCT count's argument has in a bitmap, if it is an integer.
pub fn bitmap_word(aggregate: &Aggregate) -> Option<Expr> {
    let [argument] = aggregate.args.as_slice() else { return None };
    let is_counted = aggregate.distinct && aggregate.function == AggregateFunction::Count;
    (is_counted && matches!(argument.ty(), Type::Int4 | Type::Int8))
        .then(|| bitmap_call(bitmaps::WORD, argument.clone()))
}

fn bitmap_call(name: &str, integer: Expr) -> Expr {
    expr::call(name, vec![integer]).expect("the functions of bitmaps take integers")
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
    if rules.is_enabled(Rule::SharedDistinctArgument) {
        reveal_shared_arguments(&mut aggregates);
    }
    // Placement may plan the input twice, so postponed groupings must not nest.
    let is_one = |node: &Logical| matches!(node, Logical::Aggregate { keys, aggregates, .. } if is_postponed(keys, aggregates, rules));
    if is_postponed(&keys, &aggregates, rules) && !contains(&input, &is_one) {
        return input.aggregate(keys, aggregates);
    }
    expand(input, keys, aggregates, &[], columns, rules)
}

/// Whether a grouping has DISTINCT aggregates that could be computed in a single stage, or by bitmaps.
pub fn is_postponed(keys: &[Column], aggregates: &[(Column, Aggregate)], rules: &Rules) -> bool {
    let others = || aggregates.iter().map(|(_, aggregate)| aggregate).filter(|aggregate| !aggregate.is_decomposable());
    let may_use_bitmaps =
        rules.is_enabled(Rule::BitmapDistinctCount) && others().any(|aggregate| bitmap_word(aggregate).is_some());
    (may_use_bitmaps || may_be_single_stage(keys, aggregates, rules))
        && rules.is_enabled(Rule::DistinctAggregateExpansion)
}

/// Whether a grouping has keys and DISTINCT counts or sums, and no other aggregate that needs its groups sorted.
pub fn may_be_single_stage(keys: &[Column], aggregates: &[(Column, Aggregate)], rules: &Rules) -> bool {
    let needs_more = |(_, it): &&(Column, Aggregate)| !it.is_decomposable() && it.selectable_fraction().is_none();
    let mut others = aggregates.iter().filter(needs_more).peekable();
    !keys.is_empty()
        && others.peek().is_some()
        && others.all(|(_, aggregate)| distinct_argument(aggregate).is_some_and(|it| fields_of(&it).is_none()))
        && rules.is_enabled(Rule::SingleStageDistinct)
}

/// Expands a [postponed](is_postponed) grouping, and repeats the rewrites that would have followed. If it reads its input
/// several times, there may be two spellings: one keeps the input's rows, and one makes them again.
/// `dense` names the results of the counts that are worth computing by bitmaps.
pub fn expand_postponed(
    input: Logical,
    keys: Vec<Column>,
    aggregates: Aggregates,
    dense: &[ColumnId],
    columns: &mut Columns,
    rules: &Rules,
) -> Vec<Logical> {
    let mut outputs = ids(&keys);
    outputs.extend(aggregates.iter().map(|(column, _)| column.id));
    let expanded = expand(input, keys, aggregates, dense, columns, rules);
    let mut offers = Offers::default();
    let mut spellings = vec![ctes::inline(expanded.clone(), columns, &mut offers, rules)];
    if let Logical::With { cte, .. } = expanded
        && offers.made.contains(&Offer::CopyCte(cte))
    {
        offers.taken.push(Offer::CopyCte(cte));
        spellings.push(ctes::inline(expanded, columns, &mut offers, &rules.unfired()));
    }
    spellings.iter_mut().for_each(|spelling| prune(spelling, outputs.clone(), rules));
    spellings
}

fn expand(
    input: Logical,
    keys: Vec<Column>,
    aggregates: Aggregates,
    dense: &[ColumnId],
    columns: &mut Columns,
    rules: &Rules,
) -> Logical {
    if aggregates.iter().all(|(_, aggregate)| distinct_argument(aggregate).is_none())
        || !rules.try_fire(Rule::DistinctAggregateExpansion)
    {
        return input.aggregate(keys, aggregates);
    }
    // One branch for each DISTINCT argument, and one for the aggregates that need their groups whole.
    let (decomposable, others): (Aggregates, Aggregates) =
        aggregates.into_iter().partition(|(_, aggregate)| aggregate.is_decomposable());
    let mut branches: Vec<(_, Aggregates)> = Vec::new();
    for (column, aggregate) in others {
        let shared = shareable_argument(&aggregate).filter(|_| rules.is_enabled(Rule::SharedDistinctArgument));
        let argument = (shared.is_some(), shared.cloned().or_else(|| distinct_argument(&aggregate)));
        match branches.iter_mut().find(|(other, _)| *other == argument) {
            Some((_, branch)) => {
                if distinct_argument(&branch[0].1) != distinct_argument(&aggregate) {
                    rules.record(Rule::SharedDistinctArgument);
                }
                branch.push((column, aggregate));
            }
            None => branches.push((argument, vec![(column, aggregate)])),
        }
    }
    let to_branch = |(_, aggregates): (_, Aggregates)| {
        let is_dense = aggregates.iter().all(|(result, _)| dense.contains(&result.id));
        Branch { aggregates, by_bitmaps: is_dense && rules.try_fire(Rule::BitmapDistinctCount) }
    };
    let mut branches = branches.into_iter().map(to_branch).collect_vec();
    branches[0].aggregates.extend(decomposable);
    match <[Branch; 1]>::try_from(branches) {
        Ok([only]) => group_twice(input, keys, only, columns),
        Err(branches) => group_in_branches(input, keys, &branches, columns),
    }
}

/// Aggregates that are each decomposable, or DISTINCT in one and the same argument, whatever their filters.
struct Branch {
    aggregates: Aggregates,
    /// Whether the DISTINCT ones are all counts of an integer that is to be held as bitmaps.
    by_bitmaps: bool,
}

fn group_twice(mut input: Logical, keys: Vec<Column>, branch: Branch, columns: &mut Columns) -> Logical {
    let Branch { aggregates, by_bitmaps } = branch;
    let (decomposable, mut distinct): (Aggregates, Aggregates) =
        aggregates.iter().cloned().partition(|(_, aggregate)| aggregate.is_decomposable());
    let argument =
        match distinct.iter().filter_map(|(_, aggregate)| distinct_argument(aggregate)).unique().at_most_one() {
            Ok(None) => return input.aggregate(keys, aggregates),
            Ok(Some(argument)) => Some(argument),
            Err(_) => None,
        };
    let argument = if let Some(argument) = argument {
        distinct.iter_mut().for_each(|(_, aggregate)| aggregate.filter = None);
        argument
    } else {
        // The rows that no filter admits all fall in one group.
        let filters: Option<Vec<Expr>> = distinct.iter().map(|(_, it)| it.filter.clone()).unique().collect();
        only_if(&filters.map_or(Expr::TRUE, any), distinct[0].1.args[0].clone())
    };
    let fields = fields_of(&argument);
    let mut fine_keys = Vec::new();
    for part in fields.unwrap_or(std::slice::from_ref(&argument)) {
        let column;
        (column, input) = as_column(part.clone(), input, columns);
        fine_keys.push(column);
    }
    let value = fine_keys[0];
    // A row counts even if its fields are all NULL.
    let counted = if fields.is_some() { Vec::new() } else { vec![value.into()] };
    let Combination { mut partial, mut combining, mut repairs } = combine(&decomposable, keys.is_empty(), columns);
    if by_bitmaps {
        fine_keys[0] = columns.add("word", value.ty);
        input = input.extend(vec![(fine_keys[0], bitmap_call(bitmaps::WORD, value.into()))]);
    }
    for (result, Aggregate { function, ty, filter, .. }) in distinct {
        let mut fine = Grouping { aggregates: &mut partial, columns };
        if by_bitmaps {
            let bit = bitmap_call(bitmaps::BIT, value.into());
            let bits = fine.add("bits", Aggregate::new(AggregateFunction::BitOr, vec![bit], Type::Int8), &filter);
            let sum = Aggregate::new(AggregateFunction::Sum, vec![bitmap_call(bitmaps::COUNT, bits)], Type::Int8);
            let count = Grouping { aggregates: &mut combining, columns }.add("count", sum, &None);
            // The sum is NULL for a group that has no value.
            repairs.push((result, Expr::Coalesce(vec![count, Expr::bigint(0)])));
        } else {
            let is_met =
                |filter| fine.add("met", Aggregate::new(AggregateFunction::Max, vec![filter], Type::Bool), &None);
            let filter = filter.map(is_met);
            combining.push((result, Aggregate { filter, ..Aggregate::new(function, counted.clone(), ty) }));
        }
    }
    let fine_keys = keys.iter().copied().chain(fine_keys).unique().collect();
    input.aggregate(fine_keys, partial).aggregate(keys, combining).extend(repairs)
}

/// The fields of the row that is counted, as in `count(DISTINCT (a, b))`, if grouping by them tells the same rows apart.
fn fields_of(argument: &Expr) -> Option<&[Expr]> {
    let [row] = argument.children()[..] else { return None };
    let fields = &row.arguments_of(Meaning::Row)?[1..];
    let is_plain =
        |ty: Type| !expr::needs_key(ty) && (ty.is_string() || ty == Type::Bool || ty.layout().width().is_some());
    let suits = *argument == expr::key_of(row.clone()) && !fields.is_empty() && !row.is_volatile();
    (suits && fields.iter().all(|field| is_plain(field.ty()))).then_some(fields)
}

/// A column that has the values of a DISTINCT argument, and the input with that column.
fn as_column(argument: Expr, input: Logical, columns: &mut Columns) -> (Column, Logical) {
    match argument.as_column() {
        Some(column) => (column, input),
        None => {
            let column = columns.add("distinct", argument.ty());
            (column, input.extend(vec![(column, argument)]))
        }
    }
}

/// The argument that all the aggregates which are not decomposable take once, if they are some and have the same.
fn only_distinct_argument(aggregates: &[(Column, Aggregate)]) -> Option<Expr> {
    let others = aggregates.iter().filter(|(_, aggregate)| !aggregate.is_decomposable());
    others.map(|(_, aggregate)| distinct_argument(aggregate)).all_equal_value().ok()?
}

/// Each branch gives one row for each group, with NULL for the other branches' results.
fn group_in_branches(input: Logical, keys: Vec<Column>, branches: &[Branch], columns: &mut Columns) -> Logical {
    // The keys' ids go to the union, which makes those columns anew.
    let cte = columns.add_cte();
    let outputs = input.outputs();
    let (definition, in_definition) = input.duplicate(columns);
    let results = branches.iter().flat_map(|branch| &branch.aggregates).map(|(column, _)| *column).collect_vec();
    let mut inputs = Vec::new();
    for branch in branches {
        let Reading { scan, mut renamed } = Reading::new(cte, &outputs, |id| in_definition[&id].id, columns);
        let aggregates = copy_aggregates(&branch.aggregates, &mut renamed, columns);
        let own_keys = keys.iter().map(|key| renamed[&key.id]).collect();
        let grouped = group_twice(scan, own_keys, Branch { aggregates, ..*branch }, columns);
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

/// A union of groupings, each of which `group_set` makes from an input, keys and aggregates. No argument may be volatile.
pub(super) fn grouping_sets(
    node: Logical,
    columns: &mut Columns,
    rules: &Rules,
    group_set: impl Fn(Logical, Vec<Column>, Aggregates, &mut Columns) -> Logical,
) -> Logical {
    let Logical::GroupingSets { input, keys, sets, set_number, mut aggregates } = node else { return node };
    let mut input = *input;
    let mut repairs = Vec::new();
    let is_combined =
        aggregates.iter().all(|(_, aggregate)| aggregate.is_decomposable()) && rules.try_fire(Rule::GroupingSetReuse);
    if is_combined {
        // Every set can be had from the finest, so the input is read only once.
        let combination = combine(&aggregates, true, columns);
        input = group(input, keys.iter().map(|(_, key)| *key).unique().collect(), combination.partial, columns, rules);
        (aggregates, repairs) = (combination.combining, combination.repairs);
    } else if let Some(argument) = only_distinct_argument(&aggregates)
        && sets.len() > 1
        && rules.try_fire(Rule::DistinctGroupingSetReuse)
    {
        // The rows move once, to be grouped by the argument too. Every set then finds its distinct values where they lie.
        let value;
        (value, input) = as_column(argument, input, columns);
        let (decomposable, distinct): (Aggregates, Aggregates) =
            aggregates.into_iter().partition(|(_, aggregate)| aggregate.is_decomposable());
        let combination = combine(&decomposable, true, columns);
        let fine_keys = keys.iter().map(|(_, key)| *key).chain([value]).unique().collect();
        input = group(input, fine_keys, combination.partial, columns, rules);
        let of_value = |(result, Aggregate { function, ty, .. })| {
            (result, Aggregate { distinct: true, ..Aggregate::new(function, vec![value.into()], ty) })
        };
        aggregates = distinct.into_iter().map(of_value).chain(combination.combining).collect();
        repairs = combination.repairs;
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
            group_set(scan, set.iter().map(|position| key(*position)).unique().collect(), own, columns)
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
pub(super) fn union_input(
    input: Logical,
    row: impl Iterator<Item = (Column, Expr)>,
    columns: &mut Columns,
) -> (Logical, Vec<Column>) {
    let projected = input.project(row.map(|(like, value)| (columns.add_like(like), value)).collect());
    let outputs = projected.outputs();
    (projected, outputs)
}
