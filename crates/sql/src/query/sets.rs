//! Functions that return sets, in FROM or in a select list: `generate_series`, `unnest` and their kin.
//!
//! Each is a series or the elements of an array, or is made of those. Several together advance in step until the
//! longest has ended. That is one series of places, 1, 2, 3 and so on, from which each set's value follows.

use std::collections::BTreeSet;

use expr::{Coercion, Column, CompareOp, Expr};
use model::{Result, SqlError, SqlState, Type, Value};
use plan::logical::{Logical, Series};
use plan::{RowOrder, WindowFunction};

use crate::binder::Binder;
use crate::deferred::Deferred;
use crate::keywords::keyword_columns;
use crate::refusal::refuse;
use crate::scalar::{coerce_or, is_null, no_such_function};
use crate::scope::Clause;
use crate::set_functions::{EXPAND_ARRAY, Set, column_names, json_function};

impl Binder<'_> {
    /// The sets that a call stands for, and the columns that it has in FROM, which are made of their values.
    pub fn set_call(&mut self, name: &str, args: Vec<Expr>) -> Result<(Vec<Set>, Vec<Expr>)> {
        let sets = if json_function(name).is_some() { self.json_sets(name, args)? } else { self.sets(name, args)? };
        let mut values: Vec<Expr> = sets.iter().map(|set| set.column().into()).collect();
        if name == "regexp_matches" {
            values = vec![expr::call("(as_text_array)", values)?];
        }
        Ok((sets, values))
    }

    /// The elements of the array that one of the binder's own functions makes for the function `name`.
    pub fn elements_from(&mut self, function: &str, name: &str, args: Vec<Expr>) -> Result<Set> {
        let missing = no_such_function(name, &args);
        let array = self.collations.call(&format!("({function})"), args);
        Ok(self.elements(array.map_err(|error| if error.state == missing.state { missing } else { error })?)?.1)
    }

    fn sets(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Vec<Set>> {
        let is_array = |arg: &Expr| arg.ty().element().is_some();
        let one = || expr::number_literal("1");
        match (name, args.as_slice()) {
            ("generate_series", _) => Ok(vec![Set::Series(self.series(args)?)]),
            ("generate_subscripts", [array, _] | [array, _, _]) if is_array(array) => {
                let is_reversed = if args.len() > 2 { args.remove(2) } else { Expr::FALSE };
                let is_reversed = expr::coerce(is_reversed, Type::Bool, Coercion::Implicit)?;
                let choose = |reversed, forward| {
                    let branches =
                        vec![(is_reversed.clone(), reversed), (Expr::Not(Box::new(is_reversed.clone())), forward)];
                    Expr::Case { branches, otherwise: Box::new(Expr::null(Type::Int4)) }
                };
                let lower = expr::call("array_lower", args.clone())?;
                let upper = expr::call("array_upper", args)?;
                let step = choose(expr::number_literal("-1")?, one()?);
                Ok(vec![Set::Series(self.series(vec![
                    choose(upper.clone(), lower.clone()),
                    choose(lower, upper),
                    step,
                ])?)])
            }
            ("unnest", [_, ..]) if args.iter().all(is_array) => {
                args.into_iter().map(|array| Ok(self.elements(expr::ignoring_subscripts(array)?)?.1)).collect()
            }
            ("unnest", [only]) if only.ty() == Type::Unknown => {
                Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, "function unnest(unknown) is not unique"))
            }
            ("string_to_table" | "regexp_split_to_table", _) => {
                Ok(vec![self.elements(self.collations.call(&name.replace("table", "array"), args)?)?.1])
            }
            ("regexp_matches", _) => Ok(vec![self.elements_from(name, name, args)?]),
            (EXPAND_ARRAY, [array]) if is_array(array) => {
                let array = self.evaluated_once(expr::ignoring_subscripts(args.remove(0))?);
                let places = self.series(vec![one()?, expr::call("cardinality", vec![array.clone()])?])?;
                Ok(vec![self.elements(array)?.1, Set::Series(places)])
            }
            ("pg_partition_ancestors", [_]) => {
                Ok(vec![self.elements(self.any_function("(partition ancestors)", args)?)?.1])
            }
            ("pg_partition_tree", [_]) => {
                let column = |name: &str| self.any_function(name, args.clone());
                let is_leaf = expr::array_type(Type::Bool)?;
                let is_leaf = expr::coerce(column("(partition is leaf)")?, is_leaf, Coercion::Explicit)?;
                let columns = [
                    column("(partition tree)")?,
                    column("(partition parents)")?,
                    is_leaf,
                    column("(partition levels)")?,
                ];
                columns.into_iter().map(|array| Ok(self.elements(expr::ignoring_subscripts(array)?)?.1)).collect()
            }
            ("aclexplode", [_]) => {
                let column = |(position, ty)| {
                    let texts = self.any_function("(acl column)", vec![args[0].clone(), Expr::bigint(position)])?;
                    Ok(self.elements(expr::coerce(texts, expr::array_type(ty)?, Coercion::Explicit)?)?.1)
                };
                (0..).zip([Type::Oid, Type::Oid, Type::Text, Type::Bool]).map(column).collect()
            }
            ("pg_options_to_table", [_]) => ["option_names", "option_values"]
                .map(|part| self.elements_from(part, name, args.clone()))
                .into_iter()
                .collect(),
            ("pg_get_keywords", []) => {
                let set = |(ty, values): (Type, Vec<Value>)| {
                    Ok(self.elements(Expr::Literal(expr::array_value(ty, &values), ty))?.1)
                };
                keyword_columns().into_iter().map(set).collect()
            }
            _ => Err(no_such_function(name, &args)),
        }
    }

    pub fn elements(&mut self, array: Expr) -> Result<(Column, Set)> {
        let ty = array.ty().element().ok_or_else(|| SqlError::internal("only an array has elements"))?;
        let column = self.columns.add("unnest", ty);
        self.collations.note(column, &array);
        Ok((column, Set::Elements(column, self.evaluated_once(array))))
    }

    fn series(&mut self, mut args: Vec<Expr>) -> Result<Series> {
        let missing = no_such_function("generate_series", &args);
        let is_moment = |ty: &Type| matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz);
        let types: Vec<_> = args.iter().map(Expr::ty).collect();
        let (ty, step_type) = match *types.as_slice() {
            [start, stop, step] if step == Type::Interval || [start, stop].iter().any(is_moment) => {
                let is_local = types.contains(&Type::Timestamp) && !types.contains(&Type::TimestampTz);
                (if is_local { Type::Timestamp } else { Type::TimestampTz }, Type::Interval)
            }
            [_, _] | [_, _, _] => match expr::common_type("generate_series", &types) {
                Ok(Type::Int2) => (Type::Int4, Type::Int4),
                Ok(ty) if ty.is_exact_number() => (ty, ty),
                _ => return Err(missing),
            },
            _ => return Err(missing),
        };
        if args.len() == 2 {
            args.push(expr::number_literal("1")?);
        }
        let mut args = args.into_iter().zip([ty, ty, step_type]);
        let mut next = || {
            let (arg, ty) = args.next().expect("there are three arguments");
            coerce_or(arg, ty, Coercion::Implicit, |_| missing.clone())
        };
        let start = next()?;
        let stop = next()?;
        let step = next()?;
        Ok(Series { start, stop, step, column: self.columns.add("generate_series", ty), elements: Vec::new() })
    }

    /// Notes the call in the level, unless an equal one is there, and answers with its value.
    pub fn set_in_select_list(&mut self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        if name == "unnest" && args.len() > 1 {
            return Err(no_such_function(name, &args));
        }
        let (sets, mut values) = self.set_call(name, args)?;
        let level = self.level();
        if !matches!(level.clause, Clause::Select | Clause::GroupBy) {
            let message = format!("set-returning functions are not allowed in {}", level.clause.name());
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        for mut set in sets {
            let own = Some(set.column());
            match level.sets.iter_mut().find_map(|other| (other.exprs_mut() == set.exprs_mut()).then(|| other.column()))
            {
                Some(existing) => {
                    values.iter_mut().for_each(|value| {
                        value.replace(&mut |part| (part.as_column() == own).then_some(existing.into()))
                    });
                }
                None => level.sets.push(set),
            }
        }
        match (name, column_names(name)) {
            (EXPAND_ARRAY, _) => {
                let place = values.remove(1);
                expr::call("(numbered)", vec![expr::call("array", values)?, place])
            }
            (_, Some(names @ [_, _, ..])) => {
                // The first field is NULL only once the set has ended, beside a longer one.
                let has_ended = is_null(values[0].clone());
                let record = self.record_of(names.iter().map(|name| name.to_string()).zip(values).collect(), None)?;
                Ok(Expr::Case { branches: vec![(has_ended, Expr::null(record.ty()))], otherwise: Box::new(record) })
            }
            _ => Ok(values.remove(0)),
        }
    }

    /// Takes out the sets that these expressions need, with those that their arguments need in turn.
    pub(super) fn take_sets_of<'e>(&self, exprs: impl Iterator<Item = &'e Expr>, sets: &mut Vec<Set>) -> Vec<Set> {
        let mut needed: BTreeSet<_> = exprs.flat_map(|expr| self.deferred.columns_needed_by(expr)).collect();
        for set in sets.iter_mut().rev() {
            if needed.contains(&set.column().id) {
                needed.extend(set.exprs_mut().into_iter().flat_map(|expr| self.deferred.columns_needed_by(expr)));
            }
        }
        sets.extract_if(.., |set| needed.contains(&set.column().id)).collect()
    }

    /// Expands a select list's sets, innermost first. Those that are nested equally deep advance in step.
    pub(super) fn plan_nested_sets(&mut self, mut plan: Logical, mut sets: Vec<Set>) -> Result<Logical> {
        while !sets.is_empty() {
            let pending: BTreeSet<_> = sets.iter().map(|set| set.column().id).collect();
            let is_ready = |set: &mut Set| {
                set.exprs_mut().into_iter().all(|expr| self.deferred.columns_needed_by(expr).is_disjoint(&pending))
            };
            let ready = sets.extract_if(.., is_ready).collect();
            self.size.count_join()?;
            (plan, _) = self.plan_sets(plan, ready, false)?;
        }
        Ok(plan)
    }

    /// A set is expanded for every row, so it cannot be one branch of a choice.
    pub fn without_sets(&mut self, construct: &str, choice: Expr) -> Result<Expr> {
        let sets = self.levels.last().map_or(&[][..], |level| &level.sets);
        if !sets.is_empty() {
            let used = self.deferred.columns_needed_by(&choice);
            if sets.iter().any(|set| used.contains(&set.column().id)) {
                let message = format!("set-returning functions are not allowed in {construct}");
                return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
            }
        }
        Ok(self.guard_branches(choice))
    }

    /// Repeats each row for each value of the sets. If `is_numbered`, also gives a column that counts those from 1.
    pub fn plan_sets(
        &mut self,
        input: Logical,
        mut sets: Vec<Set>,
        is_numbered: bool,
    ) -> Result<(Logical, Option<Column>)> {
        if let [Set::Series(series)] = sets.as_slice() {
            let plan = self.plan_series(input, series.clone())?;
            if !is_numbered {
                return Ok((plan, None));
            }
            let order = vec![series.distance_from_start()?];
            let (plan, number) = self.number_rows(plan, WindowFunction::RowNumber, Vec::new(), order);
            return Ok((plan, number.as_column()));
        }
        let is_sorted = sets.iter().any(|set| matches!(set, Set::Elements(_, array) if self.is_sorted_array(array)));
        for expr in sets.iter_mut().flat_map(Set::exprs_mut) {
            *expr = self.evaluated_once(std::mem::replace(expr, Expr::TRUE));
        }
        let place = self.columns.add("ordinality", Type::Int8);
        let mut lengths = Vec::new();
        let mut elements = Vec::new();
        let mut computed = Vec::new();
        for set in sets {
            match set {
                Set::Elements(column, array) => {
                    lengths.push(expr::call("cardinality", vec![self.copy_of(&array)?])?);
                    elements.push((column, array));
                }
                Set::Series(series) => {
                    let (length, value) = at_place(&series, place)?;
                    lengths.push(length);
                    computed.push((series.column, value));
                }
            }
        }
        let stop = if lengths.len() > 1 { expr::call("greatest", lengths)? } else { lengths.remove(0) };
        let stop = expr::coerce(stop, Type::Int8, Coercion::Assignment)?;
        let places = Series { elements, ..Series::counting(place, stop) };
        let plan = self.plan_series(input, places)?.extend(computed);
        Ok((if is_sorted { plan.keeping_order() } else { plan }, is_numbered.then_some(place)))
    }

    /// Whether it comes from a subquery that collects its rows in an order that was written.
    fn is_sorted_array(&self, array: &Expr) -> bool {
        self.deferred
            .columns_needed_by(array)
            .iter()
            .any(|id| matches!(self.deferred.get(id), Some(Deferred::Subquery { plan, .. }) if collects_in_order(plan)))
    }

    pub(super) fn plan_series(&mut self, input: Logical, series: Series) -> Result<Logical> {
        let input = Box::new(self.attach(input, series.exprs())?);
        Ok(Logical::Series { input, series })
    }
}

fn collects_in_order(plan: &Logical) -> bool {
    match plan {
        Logical::Project { input, .. } => collects_in_order(input),
        Logical::Aggregate { input, aggregates, .. } => aggregates.iter().any(|(_, call)| {
            !call.order_by.is_empty() || call.is_swayed_by_order() && input.row_order() == RowOrder::Written
        }),
        _ => false,
    }
}

/// A series' length, and its value at a place, which is NULL after its end.
fn at_place(Series { column, start, stop, step, .. }: &Series, place: Column) -> Result<(Expr, Expr)> {
    refuse(!column.ty.is_integer(), &format!("a series of {} beside another set-returning function", column.ty))?;
    let apply = |operator, left, right| expr::call(operator, vec![left, right]);
    let wide = |bound: &Expr| expr::coerce(bound.clone(), Type::Int8, Coercion::Implicit);
    let length = apply("/", apply("+", apply("-", wide(stop)?, wide(start)?)?, wide(step)?)?, wide(step)?)?;
    let value = apply("+", wide(start)?, apply("*", apply("-", place.into(), Expr::bigint(1))?, wide(step)?)?)?;
    let has_value = expr::compare(CompareOp::LtEq, place.into(), length.clone())?;
    let branches = vec![(has_value, expr::coerce(value, column.ty, Coercion::Assignment)?)];
    Ok((length, Expr::Case { branches, otherwise: Box::new(Expr::null(column.ty)) }))
}
