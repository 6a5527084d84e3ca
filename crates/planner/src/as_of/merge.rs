//! Computes running totals, or finds the nearest row, by one window over the rows of both sides, in the order of the bound.
//!
//! [Steps](super::steps) spare the outer rows a sort, but are copied to every segment for a hot key, or for none. Where
//! both sides read one table, the outer rows are no more than the inner ones, which are sorted anyway.

use std::collections::HashSet;

use expr::{Aggregate, Column, CompareOp, Expr, SortKey};
use plan::logical::{Logical, ScanColumn};
use plan::{Columns, Frame, FrameUnits, OfValues, Window, WindowCall, WindowFunction};

use super::correlation::{Comparison, Correlation};
use super::steps::Nearest;
use crate::rewrite::{contains, writes};
use crate::scalar::{ids, only_if, rename};

impl Correlation {
    /// Whether [`Self::merged_totals`] is possible, and likely to be better than steps.
    pub fn should_merge(&self, outer: &Logical, inner: &Logical) -> bool {
        let names_rows = |node: &Logical| matches!(node, Logical::Scan(scan) if scan.columns.iter().any(|(_, source)| *source == ScanColumn::RowId));
        let own = ids(&inner.outputs());
        let has_one_type = |it: &Comparison| it.inner.ty() == it.outer.ty();
        self.others.iter().all(|it| Comparison::of(it, &own).is_some_and(|key| has_one_type(&key)))
            && self.parts.iter().all(has_one_type)
            && self.is_over_own_rows(outer, inner)
            && !(outer.is_volatile() || outer.has_at_most_one_row() || writes(outer) || contains(outer, &names_rows))
    }

    /// Whether the bound compares rows of one table. If the outer side has that table only to join it, as for
    /// `r.at = (SELECT max(at) FROM r ...)`, the total is a key of that join, and a window above it would get every pair.
    fn is_over_own_rows(&self, outer: &Logical, inner: &Logical) -> bool {
        let mut tables = HashSet::new();
        inner.visit(&mut |node| tables.extend(if let Logical::Scan(scan) = node { Some(scan.table.id) } else { None }));
        let mut scans = Vec::new();
        outer.visit(&mut |node| {
            if matches!(node, Logical::Scan(scan) if tables.contains(&scan.table.id)) {
                scans.push(ids(&node.outputs()));
            }
        });
        if contains(outer, &|node| matches!(node, Logical::Join { .. })) {
            matches!(&scans[..], [only] if self.parts[0].outer.columns().is_subset(only))
        } else {
            !scans.is_empty()
        }
    }

    /// The outer rows, each with these aggregates over the inner rows that it admits.
    pub fn merged_totals(
        self,
        outer: &Logical,
        inner: Logical,
        totals: Vec<(Column, Aggregate)>,
        columns: &mut Columns,
    ) -> Logical {
        let functions = totals.into_iter().map(|(column, total)| (column, WindowFunction::Aggregate(total)));
        self.merged(outer, inner, &[], functions.collect(), columns)
    }

    /// Whether [`Self::merged_nearest`] can find the wanted row.
    pub fn finds_by_merging(&self, wanted: &Nearest, inner: &Logical) -> bool {
        // As timestamps, all the dates beyond the last one are equal, and would lose their order.
        let keeps_order = self.parts.iter().all(|part| expr::as_join_key(&part.inner) == part.inner);
        (wanted.offset, wanted.count, wanted.with_ties) == (0, 1, false) && keeps_order && self.finds(wanted, inner)
    }

    /// The outer rows, each with these columns of its nearest inner row, or with NULLs.
    pub fn merged_nearest(
        self,
        outer: &Logical,
        inner: Logical,
        wanted: &Nearest,
        results: &[Column],
        columns: &mut Columns,
    ) -> Logical {
        let inner =
            if self.has_misplaced_nulls(wanted, &inner) { self.without_losing_nulls(inner, columns) } else { inner };
        let (inner, renamed) = inner.duplicate(columns);
        let mut functions = Vec::new();
        let mut last = |value: Expr| {
            let column = columns.add("nearest", value.ty());
            functions.push((column, WindowFunction::OfValues(OfValues::Nth { n: 1, from_end: true }, value)));
            Expr::from(column)
        };
        // A NULL in the nearest row must not be passed over for an earlier row's value.
        let of_nearest = |result: &Column| {
            let value = Expr::from(renamed[&result.id]);
            let has_value = last(Expr::Not(Box::new(Expr::IsNull(Box::new(value.clone())))));
            (*result, only_if(&has_value, last(value)))
        };
        let mut exprs: Vec<_> = results.iter().map(of_nearest).collect();
        exprs.extend(outer.outputs().into_iter().map(|column| (column, column.into())));
        let mut ties = wanted.order[self.parts.len()..].to_vec();
        let mut correlation = self;
        let of_bound = correlation.parts.iter_mut().map(|part| &mut part.inner);
        let of_ties = ties.iter_mut().map(|key| &mut key.expr);
        of_bound.chain(&mut correlation.others).chain(of_ties).for_each(|expr| rename(expr, &renamed));
        correlation.merged(outer, inner, &ties, functions, columns).project(exprs)
    }

    /// A row whose tie-break is NULL would come nearest among its ties, but is wanted only if they all have NULL.
    fn without_losing_nulls(&self, inner: Logical, columns: &mut Columns) -> Logical {
        let values = self.values();
        let known = columns.add("known_ties", model::Type::Int8);
        let count = Aggregate::new(expr::AggregateFunction::Count, vec![values[1].clone()], known.ty);
        let calls = vec![(known, WindowCall { function: WindowFunction::Aggregate(count), frame: Frame::default() })];
        let partition_by = self.keys.iter().chain(&values[..1]).map(expr::as_join_key).collect();
        let has_value = Expr::Not(Box::new(Expr::IsNull(Box::new(values[1].clone()))));
        let has_no_rival = Expr::Compare(CompareOp::Eq, Box::new(known.into()), Box::new(Expr::bigint(0)));
        let window = Window { partition_by, calls, ..Window::default() };
        Logical::Window { input: Box::new(inner), window }.filter(Expr::Or(vec![has_value, has_no_rival]))
    }

    /// Inner rows that the bound does not tell apart come in the reverse of the order `ties`.
    fn merged(
        self,
        outer: &Logical,
        inner: Logical,
        ties: &[SortKey],
        mut functions: Vec<(Column, WindowFunction)>,
        columns: &mut Columns,
    ) -> Logical {
        let own = ids(&inner.outputs());
        let keys: Vec<_> = self.others.iter().filter_map(|it| Comparison::of(it, &own)).collect();
        let is_null = |value: &Expr| Expr::IsNull(Box::new(value.clone()));
        // Each column of the union, with its value for an outer row and for an inner one.
        let mut united: Vec<(Column, [Expr; 2])> = Vec::new();
        let mut add = |name: &str, values: [Expr; 2]| {
            united.push((columns.add(name, values[0].ty()), values));
            Expr::from(united[united.len() - 1].0)
        };
        let operands = |it: &Comparison| [&it.outer, &it.inner].map(expr::as_join_key);
        let ascending = |expr| SortKey { expr, descending: false, nulls_first: true };

        let partition_by = keys.iter().map(|key| add("correlation", operands(key))).collect();
        let mut order_by = Vec::new();
        for (position, part) in self.parts.iter().enumerate() {
            // An outer NULL admits none of its ties, and no outer value admits an inner NULL.
            if position > 0 {
                order_by.push(ascending(add("is_last", [Expr::FALSE, is_null(&operands(part)[1])])));
            }
            order_by.push(SortKey { descending: !part.is_upper_bound(), ..ascending(add("bound", operands(part))) });
        }
        let is_inner = add("is_inner", [Expr::FALSE, Expr::TRUE]);
        let admits_ties = self.parts.last().is_some_and(|part| !part.is_strict());
        order_by.push(SortKey { descending: admits_ties, ..ascending(is_inner.clone()) });
        for key in ties {
            let expr = add("tie", [Expr::null(key.expr.ty()), key.expr.clone()]);
            order_by.push(SortKey { expr, descending: !key.descending, nulls_first: !key.nulls_first });
        }
        for (_, function) in &mut functions {
            match function {
                WindowFunction::Aggregate(total) => {
                    let filter = total.filter.take().unwrap_or(Expr::TRUE);
                    for argument in &mut total.args {
                        *argument = add("argument", [Expr::null(argument.ty()), only_if(&filter, argument.clone())]);
                    }
                    total.filter = total.args.is_empty().then(|| add("is_counted", [Expr::FALSE, filter]));
                }
                WindowFunction::OfValues(_, value) => *value = add("argument", [Expr::null(value.ty()), value.clone()]),
                _ => unreachable!("no other function passes over the outer rows"),
            }
        }
        let must_be_known = keys.iter().filter(|key| key.op == CompareOp::Eq).chain(&self.parts[..1]);
        let is_known = must_be_known.map(|it| Expr::Not(Box::new(is_null(&operands(it)[1]))));
        let inner = inner.filter(Expr::all(is_known.collect()));

        let outputs = outer.outputs();
        united.extend(outputs.iter().map(|column| (*column, [(*column).into(), Expr::null(column.ty)])));
        let (outer, renamed) = outer.duplicate(columns);
        united.iter_mut().for_each(|(_, values)| rename(&mut values[0], &renamed));
        let inputs = [(0, outer), (1, inner)].map(|(side, plan)| {
            let value = |(column, values): &(Column, [Expr; 2])| (columns.add_like(*column), values[side].clone());
            let plan = plan.project(united.iter().map(value).collect());
            let outputs = plan.outputs();
            (plan, outputs)
        });
        let input =
            Logical::UnionAll { columns: united.iter().map(|(column, _)| *column).collect(), inputs: inputs.into() };
        let kept = outputs.into_iter().chain(functions.iter().map(|(column, _)| *column)).collect::<Vec<_>>();
        let frame = Frame { units: FrameUnits::Rows, ..Frame::default() };
        let call = |(column, function)| (column, WindowCall { function, frame: frame.clone() });
        let window =
            Window { partition_by, order_by, calls: functions.into_iter().map(call).collect(), ..Window::default() };
        Logical::Window { input: Box::new(input), window }.filter(Expr::Not(Box::new(is_inner))).keep(kept)
    }
}
