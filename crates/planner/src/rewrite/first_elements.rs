//! Computes `(array_agg(x ORDER BY t))[1]` without the rest of the array, which may be larger than memory.
//!
//! If only the first few elements are ever looked at, the array is made of only the first few rows of each group. Those
//! are found by a `row_number` with a filter on it, which is cheap and which every segment shares in.
//! The other aggregates need all the rows, so they are computed apart, and the arrays are joined on.

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, Meaning, SortKey};
use itertools::Itertools;
use model::{Rule, Rules, Type};
use plan::logical::{JoinKind, Logical};
use plan::{Columns, Frame, Window, WindowCall, WindowFunction};

use super::aggregates::{compute_arguments_first, grouping_sets};
use super::map_inputs;
use crate::scalar::rename;

type Aggregates = Vec<(Column, Aggregate)>;

pub fn shorten_arrays(node: Logical, columns: &mut Columns, rules: &Rules) -> Logical {
    let mut node = map_inputs(node, |input| shorten_arrays(input, columns, rules));
    // A projection hides the aggregates' results from everything above it, so all their uses are between the two.
    let Logical::Project { input, exprs } = &mut node else { return node };
    let mut between = &**input;
    let mut uses = exprs.iter().map(|(_, expr)| expr).collect_vec();
    while let Logical::Filter { input, .. } | Logical::Window { input, .. } = between {
        uses.extend(between.exprs());
        between = input;
    }
    let (Logical::Aggregate { aggregates, .. } | Logical::GroupingSets { aggregates, .. }) = between else {
        return node;
    };
    let wanted = |(result, aggregate): &(Column, Aggregate)| {
        let is_candidate = aggregate.function == AggregateFunction::ArrayAgg
            && !aggregate.distinct
            && !aggregate.order_by.is_empty()
            && !aggregate.exprs().any(Expr::is_volatile);
        is_candidate.then(|| last_subscript(*result, &uses)).flatten()
    };
    let lengths = aggregates.iter().map(wanted).collect_vec();
    if lengths.iter().any(Option::is_some) && rules.try_fire(Rule::ArrayAggTopN) {
        let mut grouping = &mut **input;
        while let Logical::Filter { input, .. } | Logical::Window { input, .. } = grouping {
            grouping = input;
        }
        let group =
            |input, keys, aggregates, columns: &mut Columns| regroup(input, keys, aggregates, &lengths, columns);
        *grouping = match grouping.take() {
            Logical::Aggregate { input, keys, aggregates } => group(*input, keys, aggregates, columns),
            mut sets => {
                compute_arguments_first(&mut sets, Expr::is_volatile, columns);
                grouping_sets(sets, columns, rules, group)
            }
        };
    }
    node
}

/// The greatest subscript of an array, if these expressions use it only by constant subscripts.
fn last_subscript(array: Column, uses: &[&Expr]) -> Option<i64> {
    let mut mentions = 0;
    let mut subscripts = Vec::new();
    for expr in uses {
        expr.visit(&mut |part| match part {
            Expr::Column(column) => mentions += usize::from(*column == array),
            Expr::Call { args, .. } if part.meaning() == Some(Meaning::Subscript) => {
                if let [Expr::Column(column), Expr::Literal(subscript, _)] = args.as_slice() {
                    subscripts.extend(subscript.as_int().filter(|_| *column == array));
                }
            }
            _ => {}
        });
    }
    let last = subscripts.iter().max().filter(|_| subscripts.len() == mentions)?;
    i64::try_from(*last).ok().filter(|&last| last >= 1)
}

/// Arrays that take the same rows in the same order. They share a ranking, and so break ties alike.
struct Ranking {
    arrays: Aggregates,
    length: i64,
}

/// `lengths` has, for each aggregate that is to be shortened, how many elements it needs.
fn regroup(
    input: Logical,
    keys: Vec<Column>,
    aggregates: Aggregates,
    lengths: &[Option<i64>],
    columns: &mut Columns,
) -> Logical {
    let mut others = Vec::new();
    let mut rankings: Vec<Ranking> = Vec::new();
    for ((result, aggregate), length) in aggregates.into_iter().zip(lengths) {
        let is_alike = |ranking: &&mut Ranking| {
            let (_, first) = &ranking.arrays[0];
            first.order_by == aggregate.order_by && first.filter == aggregate.filter
        };
        match (*length, rankings.iter_mut().find(is_alike)) {
            (None, _) => others.push((result, aggregate)),
            (Some(length), None) => rankings.push(Ranking { arrays: vec![(result, aggregate)], length }),
            (Some(length), Some(ranking)) => {
                ranking.arrays.push((result, aggregate));
                ranking.length = ranking.length.max(length);
            }
        }
    }
    if others.is_empty() && rankings.len() == 1 && rankings[0].arrays[0].1.filter.is_none() {
        return rankings.remove(0).over(input, keys, columns);
    }

    let cte = columns.add_cte();
    let (definition, in_definition) = input.duplicate(columns);
    let shared = input.outputs().into_iter().map(|column| (column, in_definition[&column.id].id)).collect();
    let scan = Logical::CteScan { cte, columns: shared };
    let mut body = scan.clone().aggregate(keys.clone(), others);
    for mut ranking in rankings {
        let (scan, renamed) = scan.duplicate(columns);
        ranking.arrays.iter_mut().flat_map(|(_, array)| array.exprs_mut()).for_each(|expr| rename(expr, &renamed));
        let own_keys = keys.iter().map(|key| renamed[&key.id]).collect_vec();
        let same = |(&key, &own): (&Column, &Column)| {
            Expr::Compare(CompareOp::NotDistinct, Box::new(key.into()), Box::new(own.into()))
        };
        let is_same_group = Expr::all(keys.iter().zip(&own_keys).map(same).collect());
        body = body.join(JoinKind::Left, ranking.over(scan, own_keys, columns), is_same_group);
    }
    Logical::With { cte, definition: Box::new(definition), body: Box::new(body) }
}

impl Ranking {
    fn over(mut self, input: Logical, keys: Vec<Column>, columns: &mut Columns) -> Logical {
        let Aggregate { filter, order_by, .. } = self.arrays[0].1.clone();
        let number = columns.add("row_number", Type::Int8);
        let call = WindowCall { function: WindowFunction::RowNumber, frame: Frame::default() };
        let partition_by = keys.iter().map(|key| Expr::from(*key)).collect();
        let window = Window { partition_by, order_by, calls: vec![(number, call)], ..Window::default() };
        let mut computed = Vec::new();
        for (_, array) in &mut self.arrays {
            // A value that can fail is computed for every row, as it would have been.
            let element = &mut array.args[0];
            let values = if element.meaning() == Some(Meaning::ArrayOfArguments) {
                element.children_mut()
            } else {
                vec![element]
            };
            for value in values.into_iter().filter(|value| value.can_fail()) {
                let column = columns.add("element", value.ty());
                computed.push((column, std::mem::replace(value, column.into())));
            }
            array.filter = None;
            array.order_by = vec![SortKey { expr: number.into(), descending: false, nulls_first: false }];
        }
        Logical::Window { input: Box::new(input.filter(filter.unwrap_or(Expr::TRUE)).extend(computed)), window }
            .filter(Expr::Compare(CompareOp::LtEq, Box::new(number.into()), Box::new(Expr::bigint(self.length))))
            .aggregate(keys, self.arrays)
    }
}
