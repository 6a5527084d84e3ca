//! The end of a query: its outputs, DISTINCT, ORDER BY and LIMIT.

use expr::system::FunctionId;
use expr::{Column, CompareOp, Expr, SortKey};
use model::{Result, SqlError, SqlState, Type, Value};
use plan::logical::{JoinKind, Logical};
use plan::{Frame, Window, WindowCall, WindowFunction};

use super::Rows;
use crate::binder::Binder;
use crate::blame::blame_output;
use crate::calls::makes_volatile_call;
use crate::deferred::Deferred;
use crate::scalar::{comparable, is_null, not};
use crate::scope::Clause;
use crate::set_functions::Set;
use crate::syntax::ast::{self, Ordering};
use crate::syntax::syntax_error;

/// All that a query computes for each row: its outputs, then what it only sorts by.
/// Other clauses name these by position, so that `SELECT random() ... ORDER BY 1` makes one call.
pub(super) struct Targets {
    pub exprs: Vec<Expr>,
    /// Of the outputs.
    pub names: Vec<String>,
    order_by: Vec<TargetKey>,
    distinct: Distinct,
}

struct TargetKey {
    target: usize,
    descending: bool,
    nulls_first: bool,
    /// Set if its collation orders it otherwise than by its bytes.
    locale: Option<model::IcuLocale>,
}

impl TargetKey {
    fn sort_key(&self, targets: &[Expr]) -> SortKey {
        let value = targets[self.target].clone();
        let expr = match self.locale {
            Some(locale) => expr::key_of_text(value, locale).expect("a key was made of it when it was bound"),
            None => expr::key_of(value),
        };
        SortKey { expr, descending: self.descending, nulls_first: self.nulls_first }
    }
}

enum Distinct {
    No,
    Rows,
    On(Vec<usize>),
}

impl Targets {
    /// The output that an item of `clause` names by its number or its name, if it does.
    pub fn output(&self, item: &ast::Expr, clause: &str) -> Result<Option<usize>> {
        match &item.kind {
            ast::ExprKind::Column(name) if let [name] = name.as_slice() => {
                let mut matches = (0..self.names.len()).filter(|n| self.names[*n] == *name);
                let first = matches.next();
                if first.is_some_and(|first| matches.any(|other| self.exprs[other] != self.exprs[first])) {
                    let message = format!("{clause} \"{name}\" is ambiguous");
                    return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message));
                }
                Ok(first)
            }
            ast::ExprKind::Literal(ast::Literal::Number(digits)) if let Ok(number) = digits.parse::<i32>() => {
                if !(1..=self.names.len() as i32).contains(&number) {
                    let message = format!("{clause} position {number} is not in select list");
                    return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
                }
                Ok(Some(number as usize - 1))
            }
            ast::ExprKind::Literal(_) => Err(syntax_error(format!("non-integer constant in {clause}"))),
            _ => Ok(None),
        }
    }

    pub fn sort_keys(&self) -> Vec<Expr> {
        self.order_by.iter().map(|key| key.sort_key(&self.exprs).expr).collect()
    }

    fn is_key(&self, target: usize) -> bool {
        let is_distinguished = match &self.distinct {
            Distinct::No => false,
            Distinct::Rows => true,
            Distinct::On(on) => on.contains(&target),
        };
        is_distinguished || self.order_by.iter().any(|key| key.target == target)
    }

    /// Values cannot be compared until they have a type.
    pub fn settle_type(&mut self, target: usize) -> Result<()> {
        self.exprs[target] = comparable(std::mem::replace(&mut self.exprs[target], Expr::TRUE))?;
        Ok(())
    }
}

/// The rows that an OFFSET has yet to drop. They are kept for a while, since PostgreSQL computes their outputs too.
#[derive(Clone, Copy)]
enum Skipped {
    First(u64),
    /// Those for which this column is false.
    Unless(Column),
}

fn calls_users_function(output: &Expr) -> bool {
    let mut found = output.has_program();
    output.visit(&mut |part| {
        found |= matches!(part, Expr::SystemFunctionCall { function, .. } if function.id == FunctionId::ROUTINE)
    });
    found
}

impl Binder<'_> {
    /// The ORDER BY of an aggregate, in which numbers and names do not mean outputs.
    pub fn sort_keys(&mut self, keys: &[ast::OrderKey]) -> Result<Vec<SortKey>> {
        let bind = |&ast::OrderKey { ref expr, descending, nulls_first }| {
            Ok(SortKey { expr: comparable(self.scalar(expr)?)?, descending, nulls_first })
        };
        keys.iter().map(bind).collect()
    }

    pub(super) fn targets(
        &mut self,
        outputs: Vec<(String, Expr)>,
        ordering: &Ordering,
        distinct: Option<&ast::Distinct>,
    ) -> Result<Targets> {
        let shared = std::mem::replace(&mut self.shares_volatile_calls, distinct.is_some());
        let targets = self.targets_with_keys(outputs, ordering, distinct);
        self.shares_volatile_calls = shared;
        targets
    }

    fn targets_with_keys(
        &mut self,
        outputs: Vec<(String, Expr)>,
        ordering: &Ordering,
        distinct: Option<&ast::Distinct>,
    ) -> Result<Targets> {
        let (names, exprs) = outputs.into_iter().unzip();
        let mut targets = Targets { exprs, names, order_by: Vec::new(), distinct: Distinct::No };
        // Each copy of a subquery, or of a call that becomes one, has a column of its own, so only its syntax tells.
        let mut subqueries = Vec::new();
        let mut first_unlisted = None;
        for &ast::OrderKey { ref expr, descending, nulls_first } in &ordering.order_by {
            let target = self.target(&mut targets, expr, "ORDER BY")?;
            first_unlisted = first_unlisted.or((target >= targets.names.len()).then_some(expr));
            if self.deferred.any_in(&targets.exprs[target]) {
                subqueries.push((expr, target));
            }
            if targets.order_by.iter().all(|earlier| earlier.target != target) {
                let key = self.collations.order_key(targets.exprs[target].clone())?;
                let locale = expr::behind_key(&key).map(|(_, locale)| locale);
                targets.order_by.push(TargetKey { target, descending, nulls_first, locale });
            }
        }
        let invalid = |item: &ast::Expr, message: &str| {
            Err(item.blame_value(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message)))
        };
        targets.distinct = match distinct {
            None => Distinct::No,
            Some(ast::Distinct::Rows) if targets.names.is_empty() => {
                return Err(syntax_error("SELECT DISTINCT must have at least one column"));
            }
            Some(ast::Distinct::Rows) if let Some(item) = first_unlisted => {
                return invalid(item, "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
            }
            Some(ast::Distinct::Rows) => {
                (0..targets.exprs.len()).try_for_each(|target| {
                    targets.settle_type(target).map_err(|error| self.blame_output(target, error))
                })?;
                Distinct::Rows
            }
            Some(ast::Distinct::On(items)) => {
                let on = items.iter().map(|item| match subqueries.iter().find(|(key, _)| *key == item) {
                    Some(&(key, target)) => self.record_copy_of_key(&mut targets, item, key, target).map(|()| target),
                    None => self.target(&mut targets, item, "DISTINCT ON"),
                });
                let on = on.collect::<Result<Vec<_>>>()?;
                let leading: Vec<_> =
                    targets.order_by.iter().map(|key| key.target).take_while(|key| on.contains(key)).collect();
                if leading.len() < targets.order_by.len()
                    && let Some(item) = on.iter().position(|target| !leading.contains(target))
                {
                    return invalid(
                        &items[item],
                        "SELECT DISTINCT ON expressions must match initial ORDER BY expressions",
                    );
                }
                Distinct::On(on)
            }
        };
        Ok(targets)
    }

    /// A definition stores an item of DISTINCT ON exactly as it does the item of ORDER BY that is spelled like it.
    fn record_copy_of_key(
        &mut self,
        targets: &mut Targets,
        item: &ast::Expr,
        key: &ast::Expr,
        target: usize,
    ) -> Result<()> {
        let count = targets.exprs.len();
        if self.recorder.is_on() && self.target(targets, item, "DISTINCT ON")? != target {
            targets.exprs.truncate(count);
            self.recorder.note_shared_key(key, key.id());
            self.recorder.note_shared_key(item, key.id());
        }
        Ok(())
    }

    pub(super) fn blame_output(&mut self, output: usize, error: SqlError) -> SqlError {
        blame_output(self.level().aliases.as_ref().map_or(&[], |(outputs, _)| outputs), output, error)
    }

    fn target(&mut self, targets: &mut Targets, item: &ast::Expr, clause: &str) -> Result<usize> {
        let blame = |error| item.blame_value(error);
        let target = match targets.output(item, clause).map_err(blame)?.or_else(|| self.output_spelled_like(item)) {
            Some(output) => {
                self.recorder.note_output(item, output);
                output
            }
            None => {
                let (expr, mentions) = self.with_mentions(|binder| binder.scalar(item))?;
                let has_subquery = self.deferred.any_in(&expr);
                let as_output = self.with_earlier_values(&expr);
                let is_it = |(target, existing): (usize, &Expr)| match has_subquery {
                    _ if as_output.as_ref() == Some(existing) => true,
                    true => *existing == expr || self.means_the_same(existing, &expr),
                    false => *existing == expr && self.level().mentions.is_of_target(target, &mentions),
                };
                targets.exprs.iter().enumerate().position(is_it).unwrap_or_else(|| {
                    self.level().mentions.of_targets.insert(targets.exprs.len(), mentions);
                    targets.exprs.push(expr);
                    targets.exprs.len() - 1
                })
            }
        };
        targets.settle_type(target).map_err(blame)?;
        Ok(target)
    }

    /// As in PostgreSQL, an output that has an effect is computed last, unless rows are sorted or told apart by it.
    /// Otherwise `SELECT pg_cancel_backend(pid) ... LIMIT 1` would cancel more than one, and `nextval` would not follow the order.
    pub(super) fn deliver(&mut self, plan: Logical, mut targets: Targets, ordering: &Ordering) -> Result<Rows> {
        let mut postponed = Vec::new();
        // The other volatile outputs go along, so that `currval` stays after `nextval`.
        let all_come_last = !ordering.is_empty()
            && targets.exprs.iter().any(|it| self.deferred.any_operand(it, Expr::runs_even_if_unused));
        for target in 0..targets.names.len() {
            let output = &targets.exprs[target];
            // So does a costly output, if there is a limit.
            let is_spared = ordering.limit.is_some() && !targets.order_by.is_empty() && calls_users_function(output);
            // PostgreSQL does not look for calls inside a subquery, but that too may be costly.
            let is_volatile = if ordering.limit.is_some() { Expr::is_volatile } else { makes_volatile_call };
            let goes_along = all_come_last && self.deferred.any_operand(output, is_volatile);
            let comes_last = output.has_effect() || is_spared || goes_along;
            if comes_last && !targets.is_key(target) {
                postponed.push((target, std::mem::replace(&mut targets.exprs[target], Expr::TRUE)));
            }
        }
        if postponed.is_empty() {
            return Ok(self.deliver_at_once(plan, targets, ordering, false)?.0);
        }
        // The columns that they and their subqueries read go along as further outputs.
        let late = self.deferred.late_operands(postponed.iter().map(|(_, expr)| expr), &targets.exprs);
        let mut read = Vec::new();
        for expr in postponed.iter().map(|(_, expr)| expr).chain(late.iter().flat_map(|id| self.deferred[id].exprs())) {
            expr.visit(&mut |part| read.extend(part.as_column()));
        }
        for id in &late {
            if let Deferred::Subquery { plan, .. } = &self.deferred[id] {
                read.extend(plan.free_columns());
            }
        }
        let of_rows = plan.outputs();
        read.retain(|it| of_rows.contains(it) || self.deferred.contains(&it.id) && !late.contains(&it.id));
        let outputs = targets.names.len();
        targets.names.resize(targets.exprs.len() + read.len(), "?column?".to_owned());
        targets.exprs.extend(read.iter().map(|column| Expr::Column(*column)));
        let keeps_skipped = all_come_last && ordering.offset.is_some();
        let (mut rows, skipped) = self.deliver_at_once(plan, targets, ordering, keeps_skipped)?;
        let carried = rows.outputs.split_off(rows.outputs.len() - read.len());
        rows.outputs.truncate(outputs);
        let mut carrier =
            |part: &Expr| Some(carried[read.iter().position(|it| part.as_column() == Some(*it))?].1.clone());
        self.deferred.replace_in(&late, &mut carrier);
        for (target, mut expr) in postponed {
            expr.replace(&mut carrier);
            rows.outputs[target].1 = expr;
        }
        // A literal that has no type yet may still get one from an INSERT or a UNION.
        let typed: Vec<_> = rows.outputs.iter_mut().filter(|(_, output)| output.ty() != Type::Unknown).collect();
        let flag =
            if let Skipped::Unless(is_returned) = skipped { Some(("returned", is_returned.into())) } else { None };
        let computed = typed.iter().map(|(name, output)| (name.as_str(), output.clone())).chain(flag);
        let (plan, columns) = self.project(rows.plan, computed)?;
        typed.into_iter().zip(columns).for_each(|((_, output), column)| *output = column.into());
        // This also keeps an outer filter from taking rows away between the limit and the calls.
        let plan = match skipped {
            Skipped::Unless(is_returned) => plan.fenced().filter(is_returned.into()),
            Skipped::First(0) if !all_come_last || ordering.limit.is_none() && ordering.offset.is_none() => plan,
            Skipped::First(offset) => Logical::Limit { input: Box::new(plan), offset, limit: None },
        };
        Ok(Rows { plan, outputs: rows.outputs })
    }

    fn deliver_at_once(
        &mut self,
        plan: Logical,
        targets: Targets,
        ordering: &Ordering,
        keeps_skipped: bool,
    ) -> Result<(Rows, Skipped)> {
        let Targets { mut exprs, names, order_by, distinct } = targets;
        let typed: Vec<_> = (0..exprs.len()).filter(|target| exprs[*target].ty() != Type::Unknown).collect();
        let name = |target: usize| names.get(target).map_or("?column?", String::as_str);
        let computed = typed
            .iter()
            .map(|target| (name(*target), expr::fixed_scale(std::mem::replace(&mut exprs[*target], Expr::TRUE))));
        let (mut plan, mut columns) = self.project(plan, computed)?;
        if let Distinct::Rows = distinct {
            plan = self.distinct_rows(plan, &mut columns, Vec::new());
        }
        typed.into_iter().zip(&columns).for_each(|(target, column)| exprs[target] = Expr::Column(*column));

        if let Distinct::On(on) = distinct {
            plan = self.distinct_on(plan, &exprs, &on, &order_by)?;
        }
        let keys = order_by.iter().map(|key| key.sort_key(&exprs)).collect();
        let (plan, skipped) = self.sort_and_limit(plan, keys, ordering, keeps_skipped)?;
        Ok((Rows { plan, outputs: names.into_iter().zip(exprs).collect() }, skipped))
    }

    fn distinct_on(&mut self, plan: Logical, exprs: &[Expr], on: &[usize], order_by: &[TargetKey]) -> Result<Logical> {
        let within = order_by.iter().filter(|key| !on.contains(&key.target)).map(|key| key.sort_key(exprs)).collect();
        let partition_by = on.iter().map(|target| expr::key_of(exprs[*target].clone())).collect();
        let (numbered, place) = self.number_rows(plan, WindowFunction::RowNumber, partition_by, within);
        Ok(numbered.filter(expr::compare(CompareOp::LtEq, place, Expr::bigint(1))?))
    }

    /// As in PostgreSQL, a query with ORDER BY expands its sets after DISTINCT ON, unless a key needs their values.
    pub(super) fn distinct_on_before_sets(
        &mut self,
        plan: Logical,
        targets: &mut Targets,
        sets: &[Set],
    ) -> Result<Logical> {
        let Distinct::On(on) = &targets.distinct else { return Ok(plan) };
        let keys: Vec<_> = (0..targets.exprs.len()).filter(|target| targets.is_key(*target)).collect();
        let needed: Vec<_> =
            keys.iter().flat_map(|key| self.deferred.columns_needed_by(&targets.exprs[*key])).collect();
        if targets.order_by.is_empty() || sets.iter().any(|set| needed.contains(&set.column().id)) {
            return Ok(plan);
        }
        let plan = self.attach(plan, keys.iter().map(|key| &targets.exprs[*key]))?;
        let mut computed = Vec::new();
        for key in keys {
            let column = self.column_for("key", &targets.exprs[key]);
            computed.push((column, std::mem::replace(&mut targets.exprs[key], column.into())));
        }
        let plan = self.distinct_on(plan.extend(computed), &targets.exprs, on, &targets.order_by)?;
        targets.distinct = Distinct::No;
        Ok(plan)
    }

    fn sort_and_limit(
        &mut self,
        plan: Logical,
        keys: Vec<SortKey>,
        ordering: &Ordering,
        keeps_skipped: bool,
    ) -> Result<(Logical, Skipped)> {
        let unanswered = self.calls.later.unanswered;
        let mut count = |clause, count: Option<&ast::Expr>| {
            count.map_or(Ok(Expr::null(Type::Int8)), |count| self.count(clause, count))
        };
        let offset = count(Clause::Offset, ordering.offset.as_ref())?;
        let limit = count(Clause::Limit, ordering.limit.as_ref())?;
        if self.calls.later.unanswered > unanswered {
            // The limit may turn out to be 0, so the plan cannot tell whether a function in FROM is read.
            self.calls.pending_from_item = None;
        }
        let offset = self.computed_once(offset, &plan)?;
        let limit = self.computed_once(limit, &plan)?;
        let known_offset = self.row_count(&offset, Clause::Offset, SqlState::INVALID_ROW_COUNT_IN_OFFSET)?;
        let known_limit = self.row_count(&limit, Clause::Limit, SqlState::INVALID_ROW_COUNT_IN_LIMIT)?;
        if ordering.with_ties && ordering.limit == Some(ast::ExprKind::Literal(ast::Literal::Null).into()) {
            let message = "row count cannot be null in FETCH FIRST ... WITH TIES clause";
            return Err(SqlError::new(SqlState::INVALID_ROW_COUNT_IN_LIMIT, message));
        }
        let sorted =
            |plan| if keys.is_empty() { plan } else { Logical::Sort { input: Box::new(plan), keys: keys.clone() } };
        match (known_offset, known_limit) {
            (Some(None), Some(None)) => Ok((sorted(plan), Skipped::First(0))),
            (Some(offset), Some(limit)) if !ordering.with_ties || limit == Some(0) => {
                let offset = offset.unwrap_or(0);
                let kept = if keeps_skipped && limit != Some(0) { offset } else { 0 };
                let limit = limit.map(|limit| limit.saturating_add(kept));
                Ok((
                    Logical::Limit { input: Box::new(sorted(plan)), offset: offset - kept, limit },
                    Skipped::First(kept),
                ))
            }
            // A count from a subquery or an outer row, or WITH TIES: number the rows, and compare.
            _ => {
                let offset = Expr::Coalesce(vec![expr::call("(offset)", vec![offset])?, Expr::bigint(0)]);
                let limit = expr::call("(limit)", vec![limit])?;
                let (plan, number) = self.number_rows(plan, WindowFunction::RowNumber, Vec::new(), keys.clone());
                let (plan, place) = match ordering.with_ties {
                    true => self.number_rows(plan, WindowFunction::Rank, Vec::new(), keys.clone()),
                    false => (plan, number.clone()),
                };
                let is_within =
                    expr::compare(CompareOp::LtEq, expr::call("-", vec![place, offset.clone()])?, limit.clone())?;
                let are_known = known_offset.is_some() && known_limit.is_some();
                let counted =
                    if are_known { number.clone() } else { Expr::Coalesce(vec![number.clone(), Expr::bigint(0)]) };
                let is_past_offset = expr::compare(CompareOp::Gt, counted, offset)?;
                let mut is_computed = is_past_offset.clone();
                if keeps_skipped {
                    let wants_rows = expr::compare(CompareOp::Gt, limit.clone(), Expr::bigint(0))?;
                    let is_read = Expr::And(vec![not(is_null(number)), Expr::Coalesce(vec![wants_rows, Expr::TRUE])]);
                    is_computed = Expr::Or(vec![is_computed, is_read]);
                }
                let plan = if are_known {
                    self.filter(plan, Expr::And(vec![is_computed, Expr::Or(vec![is_null(limit), is_within])]))?
                } else {
                    // A bad count is an error even if there are no rows. So there is always a row without a number,
                    // which is dropped only after both counts have been evaluated for it.
                    let plan = self.with_row_of_nulls(&plan);
                    let branches = vec![(Expr::Coalesce(vec![is_within, Expr::TRUE]), is_computed)];
                    self.filter(plan, Expr::Case { branches, otherwise: Box::new(Expr::FALSE) })?
                };
                if !keeps_skipped {
                    return Ok((sorted(plan), Skipped::First(0)));
                }
                let is_returned = self.columns.add("returned", Type::Bool);
                Ok((sorted(plan.extend(vec![(is_returned, is_past_offset)])), Skipped::Unless(is_returned)))
            }
        }
    }

    /// The same columns, with one more row. An outer join could make it too, but would gather the rows on one site.
    fn with_row_of_nulls(&mut self, plan: &Logical) -> Logical {
        let columns = plan.outputs();
        let (copy, renamed) = plan.duplicate(&mut self.columns);
        let copied = columns.iter().map(|column| renamed[&column.id]).collect();
        let nulls: Vec<_> = columns.iter().map(|column| self.column_like(*column)).collect();
        let row = nulls.iter().map(|column| Expr::null(column.ty)).collect();
        let extra = Logical::Values { columns: nulls.clone(), rows: vec![row] };
        Logical::UnionAll { columns, inputs: vec![(copy, copied), (extra, nulls)] }
    }

    /// Has a volatile count computed once for each run of the query of these rows, by a subquery that mentions the same
    /// outer columns. One that has no effect, and that depends on no row, is left to be computed while binding.
    fn computed_once(&mut self, count: Expr, rows: &Logical) -> Result<Expr> {
        let mut source = Logical::unit();
        if count.has_effect() {
            if !count.columns().is_empty() {
                return Ok(count);
            }
        } else {
            if !makes_volatile_call(&count) {
                return Ok(count);
            }
            let outer_columns = Vec::from_iter(rows.free_columns().into_iter().chain(self.calling_row()));
            if count.columns().is_empty() && outer_columns.is_empty() {
                self.calls.has_count_drawn_once = true;
                return Ok(count);
            }
            source = self.attach(source, [&count])?;
            for outer in outer_columns {
                // Always true.
                let nulls = expr::call("num_nulls", vec![outer.into()])?;
                source = source.filter(expr::compare(CompareOp::GtEq, nulls, Expr::bigint(0))?);
            }
        }
        let is_drawn = !count.has_effect() && (count.columns().is_empty() || self.calling_row().is_some());
        let value = self.columns.add(if is_drawn { crate::calls::DRAWN_COUNT } else { "count" }, count.ty());
        let plan = Box::new(source.project(vec![(value, count)]));
        self.size.count_join()?;
        self.deferred.insert(value.id, Deferred::Subquery { kind: JoinKind::Single, plan });
        Ok(value.into())
    }

    /// Refuses a subquery that is run for each outer row, if a volatile count within it has been drawn once for all of them.
    pub fn check_counts_are_redrawn(&self, subquery: &Logical) -> Result<()> {
        if !self.calls.has_count_drawn_once || subquery.free_columns().is_empty() {
            return Ok(());
        }
        Err(SqlError::unsupported("a volatile LIMIT or OFFSET in an uncorrelated part of a correlated subquery")
            .hint("To draw it for each outer row, mention that row in the query that has the count."))
    }

    /// The value of LIMIT or OFFSET, if it is known now. NULL means that there is none.
    fn row_count(&mut self, count: &Expr, clause: Clause, negative: SqlState) -> Result<Option<Option<u64>>> {
        let unsigned = |count| {
            u64::try_from(count).map_err(|_| SqlError::new(negative, format!("{} must not be negative", clause.name())))
        };
        let known =
            self.constant_if_valid(count)?.map(|value: Value| value.as_int().map(unsigned).transpose()).transpose();
        known.or_else(|error| if self.leaves_to_query(&error) { Ok(None) } else { Err(error) })
    }

    pub fn number_rows(
        &mut self,
        plan: Logical,
        function: WindowFunction,
        partition_by: Vec<Expr>,
        order_by: Vec<SortKey>,
    ) -> (Logical, Expr) {
        let number = self.columns.add("row_number", Type::Int8);
        let calls = vec![(number, WindowCall { function, frame: Frame::default() })];
        (
            Logical::Window {
                input: Box::new(plan),
                window: Window { partition_by, order_by, calls, ..Window::default() },
            },
            number.into(),
        )
    }
}
