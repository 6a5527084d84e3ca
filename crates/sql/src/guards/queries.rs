//! Follows origins through the clauses of a query.

use model::Result;

use super::origin::{Origin, Rows, Span};
use super::{Tracer, WithQuery};
use crate::syntax::ast::{
    Body, Distinct, Expr, ExprKind, FromItem, FromSource, GroupingItem, JoinConstraint, OrderKey, Query, Select,
    SetOperation, SetOperator, With,
};

fn grouping_keys(item: &GroupingItem) -> Vec<&Expr> {
    match item {
        GroupingItem::Keys(key) => vec![key],
        GroupingItem::Rollup(keys) | GroupingItem::Cube(keys) => keys.iter().collect(),
        GroupingItem::Sets(sets) => sets.iter().flat_map(grouping_keys).collect(),
    }
}

impl Tracer<'_> {
    pub(super) fn query(&mut self, query: &Query) -> Result<Rows> {
        let Query { identity: _, with, body, ordering } = query;
        let outer_queries = self.frame.with_queries.len();
        with.iter().try_for_each(|with| self.deeper(|tracer| tracer.with(with)))?;
        let mut rows = self.deeper(|tracer| match body {
            Body::Select(select) => tracer.select(select, &ordering.order_by),
            Body::Values(rows) => tracer.computed_rows(|tracer| tracer.exprs(rows.iter().flatten())),
            Body::SetOperations(first, others) => tracer.set_operations(first, others),
            Body::Write(_) => Ok(tracer.cannot_follow()),
        })?;
        if !matches!(body, Body::Select(_)) {
            self.exprs(ordering.order_by.iter().map(|key| &key.expr))?;
        }
        let counts = self.conditions(ordering.offset.iter().chain(&ordering.limit))?;
        rows.together = rows.together.max(Rows::uniform(counts).together);
        self.frame.with_queries.truncate(outer_queries);
        let has_distinct_on = matches!(body, Body::Select(select) if matches!(select.distinct, Some(Distinct::On(_))));
        let is_cut = ordering.offset.is_some() || ordering.limit.is_some();
        self.has_sorted |= !ordering.order_by.is_empty();
        Ok(match has_distinct_on || is_cut {
            true if self.has_sorted => self.pick(rows),
            // Any rows may be kept, so an old one is shown for what it says itself.
            true => rows.picked(),
            false => rows,
        })
    }

    /// Rows that are computed from one outer row are no more than that, even together.
    fn computed_rows(&mut self, follow: impl FnOnce(&mut Self) -> Result<Origin>) -> Result<Rows> {
        let earlier_reads = self.found.reads;
        let rows = Rows::uniform(follow(self)?);
        Ok(Rows { together: if self.found.reads > earlier_reads { Span::AnyRows } else { Span::NoRow }, ..rows })
    }

    fn with(&mut self, with: &With) -> Result<()> {
        for cte in with.ctes.iter().filter(|_| with.recursive) {
            let in_sight = self.frame.sources.iter().map(|rows| rows.whole);
            let origin = in_sight.chain(self.frame.variables.values().copied()).collect();
            let rows = Rows { together: Span::NoRow, ..Rows::uniform(origin) }.renamed(&cte.alias);
            self.frame.with_queries.push(WithQuery { rows, is_read: None });
        }
        let earlier_recursions = self.frame.recursions;
        for cte in &with.ctes {
            let rows = self.query(&cte.query)?.renamed(&cte.alias);
            if self.frame.recursions > earlier_recursions {
                self.read_again(&rows);
            }
            self.frame.with_queries.push(WithQuery { rows, is_read: Some(false) });
        }
        Ok(())
    }

    fn set_operations(&mut self, first: &Query, others: &[SetOperation]) -> Result<Rows> {
        let Rows { mut whole, mut together, .. } = self.query(first)?;
        for other in others {
            let right = self.query(&other.right)?;
            whole = whole.and(right.whole);
            together = together.max(right.together);
            if other.operator != SetOperator::Union {
                self.choose_by(whole);
            }
        }
        Ok(Rows { together, ..Rows::uniform(whole) })
    }

    fn select(&mut self, select: &Select, order_by: &[OrderKey]) -> Result<Rows> {
        let outer_sources = self.frame.sources.len();
        select.from.iter().try_for_each(|item| self.add_source(item))?;
        let together = self.frame.sources[outer_sources..].iter().map(|rows| rows.together).max().unwrap_or_default();
        let reads_no_table = together == Span::NoRow;
        let (together, condition) = self.filter(select.condition.as_ref(), together)?;
        let earlier_reads = self.found.reads;
        let outer_together = std::mem::replace(&mut self.frame.together, together);
        let windows = select.windows.iter().map(|(_, window)| self.window(window)).collect::<Result<Origin>>()?;
        let outer_windows = std::mem::replace(&mut self.frame.windows, windows);

        self.exprs(select.group_by.iter().flat_map(grouping_keys))?;
        let mut rows = self.outputs(select, outer_sources)?;
        if reads_no_table && condition.is_stored() {
            // It shows an outer row's values or does not, as a CASE would.
            rows = Rows::uniform(Origin { is_masked: true, ..rows.whole.and(condition) });
        }
        self.conditions(select.having.iter().chain(&select.qualify))?;
        self.exprs(order_by.iter().map(|key| &key.expr))?;
        if let Some(Distinct::On(keys)) = &select.distinct {
            self.conditions(keys)?;
        }

        self.frame.sources.truncate(outer_sources);
        self.frame.together = outer_together;
        self.frame.windows = outer_windows;
        // A subquery or a call may read another stored row for each row.
        Ok(Rows { together: if self.found.reads > earlier_reads { Span::AnyRows } else { together }, ..rows })
    }

    /// Takes the span of all the rows before a WHERE clause, and returns that of those which pass it, and the clause's origin.
    fn filter(&mut self, condition: Option<&Expr>, mut together: Span) -> Result<(Span, Origin)> {
        let mut pending = Vec::from_iter(condition);
        let mut whole = Origin::default();
        let mut names_asker = false;
        let mut asks_otherwise = false;
        let earlier_reads = self.found.reads;
        while let Some(condition) = pending.pop() {
            match &condition.kind {
                ExprKind::And(conditions) => pending.extend(conditions),
                ExprKind::Infix(left, operator, right) if operator == "=" => {
                    let sides = [self.expr(left)?, self.expr(right)?];
                    let is_of_row = |side: &Origin| side.span == Span::OneRow && !side.asks;
                    let is_own = sides.contains(&Origin::ASKER) && sides.iter().any(is_of_row);
                    let origin = self.checked(sides.into_iter().collect());
                    self.choose_by(origin);
                    names_asker |= is_own;
                    asks_otherwise |= origin.asks && !is_own;
                    whole = whole.and(origin);
                }
                _ => {
                    let origin = self.conditions([condition])?;
                    asks_otherwise |= origin.asks;
                    whole = whole.and(origin);
                }
            }
        }
        if self.found.reads > earlier_reads {
            together = Span::AnyRows;
        }
        let together = match together {
            Span::NoRow => Span::NoRow,
            _ if asks_otherwise => Span::AnyRows,
            _ if names_asker => Span::OwnRows,
            _ => together,
        };
        Ok((together, whole))
    }

    /// Each output that has an alias is in sight from then on.
    fn outputs(&mut self, select: &Select, outer_sources: usize) -> Result<Rows> {
        let own_sources = self.frame.sources[outer_sources..].to_vec();
        let mut columns = Vec::new();
        let mut is_order_known = true;
        for output in select.outputs.iter() {
            if let ExprKind::Star(path) = &output.expr.kind
                && let [Rows { columns: Some(all), alias, .. }] = &own_sources[..]
                && (path.is_empty() || path.last() == alias.as_ref())
                && output.excluded.is_empty()
            {
                columns.extend(all.iter().cloned());
                continue;
            }
            is_order_known &= !matches!(output.expr.kind, ExprKind::Star(_) | ExprKind::Access(..));
            let origin = self.expr(&output.expr)?;
            let own_name = match &output.expr.kind {
                ExprKind::Column(path) => path.last().cloned(),
                ExprKind::Call(call) if !call.is_sql_syntax => call.name.rsplit('.').next().map(str::to_owned),
                _ => None,
            };
            if let Some(alias) = &output.alias {
                // A column of a FROM item keeps its name.
                let has_name = |rows: &Rows| rows.columns.iter().flatten().any(|it| it.0.as_ref() == Some(alias));
                if !own_sources.iter().any(has_name) {
                    self.frame.sources.push(Rows::new(vec![(Some(alias.clone()), origin)], Span::NoRow));
                }
            }
            columns.push((output.alias.clone().or(own_name), origin));
        }
        let rows = Rows::new(columns, Span::NoRow);
        Ok(if is_order_known { rows } else { Rows::uniform(rows.whole) })
    }

    fn add_source(&mut self, item: &FromItem) -> Result<()> {
        let rows = match &item.source {
            FromSource::Named { name, .. } => match self.with_query_named(name) {
                Some(rows) => rows,
                None => self.relations_named(name)?,
            },
            FromSource::Past(read) => {
                self.conditions([&read.moment])?;
                self.add_reads(1);
                Rows::uniform(Origin::ANY_COLUMN)
            }
            FromSource::Function(function) => self.computed_rows(|tracer| {
                let arguments = tracer.conditions(&function.args)?;
                tracer.function(&function.name, function.is_built_in, function.args.len(), arguments)
            })?,
            FromSource::Subquery { query, .. } => self.query(query)?,
            FromSource::Sample(sample) => {
                self.conditions(sample.seed.iter().chain([&sample.percentage]))?;
                return self.add_sources(item, |tracer| tracer.add_source(&sample.table));
            }
            FromSource::Join(join) => {
                return self.add_sources(item, |tracer| {
                    let earlier = tracer.frame.sources.len();
                    tracer.add_source(&join.left)?;
                    tracer.add_source(&join.right)?;
                    let sides = tracer.frame.sources[earlier..].iter();
                    let keys = match &join.constraint {
                        JoinConstraint::Cross => Origin::default(),
                        JoinConstraint::On(condition) => tracer.expr(condition)?,
                        JoinConstraint::Using { columns, .. } => sides.map(|rows| rows.origin_of(columns)).collect(),
                        JoinConstraint::Natural => sides.map(|rows| rows.whole).collect(),
                    };
                    tracer.choose_by(keys);
                    Ok(())
                });
            }
        };
        self.frame.sources.push(item.alias.iter().fold(rows, Rows::renamed));
        Ok(())
    }

    /// For a FROM item that is made of others. An alias makes them one.
    fn add_sources(&mut self, item: &FromItem, add: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let earlier = self.frame.sources.len();
        self.deeper(add)?;
        if let Some(alias) = &item.alias {
            let parts = self.frame.sources.split_off(earlier);
            let together = parts.iter().map(|rows| rows.together).max().unwrap_or_default();
            let rows = Rows::uniform(parts.iter().map(|rows| rows.whole).collect());
            self.frame.sources.push(Rows { together, ..rows }.renamed(alias));
        }
        Ok(())
    }

    fn with_query_named(&mut self, path: &[String]) -> Option<Rows> {
        let [name] = path else { return None };
        let query = self.frame.with_queries.iter_mut().rev().find(|it| it.rows.alias.as_ref() == Some(name))?;
        let rows = query.rows.clone();
        match query.is_read.as_mut().map(|is_read| std::mem::replace(is_read, true)) {
            None => self.frame.recursions += 1,
            Some(true) => self.read_again(&rows),
            Some(false) => {}
        }
        Some(rows)
    }

    fn read_again(&mut self, rows: &Rows) {
        self.add_reads(usize::from(rows.together != Span::NoRow));
    }
}
