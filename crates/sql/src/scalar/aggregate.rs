//! SQL's aggregates, spelled with the few that the executor has.
//!
//! `avg(x)` becomes `sum(x) / count(x)`. Each of those is requested through a [`Request`], which adds it to the
//! query's grouping or window unless an equal one is there already, and answers with the column that will hold it.

use std::ops::Range;

use expr::{
    Aggregate, AggregateFunction, Coercion, CompareOp, Derivation, Expr, SortKey, behind_key, key_with_padding,
    text_of_key,
};
use model::{Result, SqlError, SqlState, Type, Value};
use plan::WindowFunction;

use super::array::array_agg;
use super::function::{no_such_function, wrong_use};
use super::window::Over;
use super::{check_comparable, coerce_or, comparable, is_null, json, not, resolve_unknown, statistics};
use crate::binder::Binder;
use crate::refusal::refuse;
use crate::scope::{Clause, unqualified_fields};
use crate::syntax::ast::{self, Call};

const PLAIN: [&str; 19] = [
    "count",
    "sum",
    "avg",
    "min",
    "max",
    "bool_and",
    "bool_or",
    "every",
    "bit_and",
    "bit_or",
    "string_agg",
    "array_agg",
    "median",
    "listagg",
    "any_value",
    "max_by",
    "min_by",
    "approx_count_distinct",
    "approx_percentile",
];
const ORDERED_SET: [&str; 3] = ["percentile_cont", "percentile_disc", "mode"];
const MISSING: [&str; 3] = ["xmlagg", "bit_xor", "range_agg"];
const MAX_GROUPING_ARGUMENTS: usize = 31;
const MAX_FRACTIONS: usize = 1001;

pub(crate) fn is_aggregate(name: &str) -> bool {
    [&PLAIN[..], &ORDERED_SET, &MISSING, &json::AGGREGATES, &statistics::OF_ONE, &statistics::OF_TWO]
        .iter()
        .any(|names| names.contains(&name))
}

/// One call of an SQL aggregate, while it is being spelled out.
pub(super) struct Request<'b, 'a> {
    pub binder: &'b mut Binder<'a>,
    pub distinct: bool,
    pub filter: Option<Expr>,
    /// The call's ORDER BY, which decides how a sum of floats is rounded.
    float_order: Vec<SortKey>,
    place: AggregateScope,
}

enum AggregateScope {
    /// In the grouping of this level.
    Group(usize),
    Window(Over),
}

impl Request<'_, '_> {
    pub fn add(&mut self, function: AggregateFunction, args: Vec<Expr>, order_by: Vec<SortKey>, ty: Type) -> Expr {
        let aggregate =
            Aggregate { function, args, distinct: self.distinct, filter: self.filter.clone(), order_by, ty };
        let name = format!("{function:?}").to_lowercase();
        if let Some(filter) = &self.filter {
            aggregate.exprs().for_each(|argument| self.binder.deferred.guard_by_filter(argument, filter));
        }
        let may_be_shared = self.binder.may_share_call(aggregate.exprs());
        match &self.place {
            AggregateScope::Window(over) => {
                self.binder.add_window_call(over, &name, WindowFunction::Aggregate(aggregate), ty)
            }
            AggregateScope::Group(level) => {
                let aggregates = &mut self.binder.levels[*level].aggregates;
                let existing = aggregates.iter().find(|(_, other)| *other == aggregate).map(|(column, _)| *column);
                Expr::Column(existing.filter(|_| may_be_shared).unwrap_or_else(|| {
                    let column = self.binder.columns.add(name, ty);
                    let gives_key = matches!(function, AggregateFunction::Mode | AggregateFunction::PercentileDisc);
                    let keys = aggregate.order_by.iter().filter(|_| gives_key).map(|key| &key.expr);
                    self.binder.collations.note_all(column, aggregate.args.iter().chain(keys));
                    aggregates.push((column, aggregate));
                    column
                }))
            }
        }
    }

    pub fn count(&mut self, args: Vec<Expr>) -> Expr {
        self.add(AggregateFunction::Count, args, Vec::new(), Type::Int8)
    }

    /// The sum of a number or an interval, in PostgreSQL's type for it.
    pub fn sum(&mut self, value: Expr) -> Expr {
        let ty = match value.ty() {
            Type::Int2 | Type::Int4 => Type::Int8,
            Type::Int8 => Type::Decimal { precision: Type::MAX_PRECISION, scale: 0 },
            Type::Decimal { scale, .. } => Type::Decimal { precision: Type::MAX_PRECISION, scale },
            other => other,
        };
        let order_by = if matches!(ty, Type::Float4 | Type::Float8) { self.float_order.clone() } else { Vec::new() };
        self.add(AggregateFunction::Sum, vec![value], order_by, ty)
    }

    /// A sum that nobody sees, and that so must not overflow where its terms fit.
    pub fn unbounded_sum(&mut self, value: Expr) -> Result<Expr> {
        Ok(match value.ty() {
            Type::Int4 => {
                let wide = Type::Decimal { precision: Type::MAX_PRECISION, scale: 0 };
                self.add(AggregateFunction::Sum, vec![value], Vec::new(), wide)
            }
            Type::Decimal { precision, .. } if precision > expr::MAX_SAFE_TERM_DIGITS => {
                self.sum(expr::coerce(value, Type::Numeric, Coercion::Explicit)?)
            }
            _ => self.sum(value),
        })
    }

    /// The [`expr::Moments`] of pairs of floats.
    pub fn moments(&mut self, x: Expr, y: Expr) -> Result<Expr> {
        let pair = expr::call("(moments)", vec![x, y])?;
        Ok(self.add(AggregateFunction::Moments, vec![pair], self.float_order.clone(), Type::Bytea))
    }

    fn plain(&mut self, name: &str, args: Vec<Expr>, order_by: Vec<SortKey>) -> Result<Expr> {
        use AggregateFunction::{BitAnd, BitOr, Max, Min, StringAgg};
        let missing = no_such_function(name, &args);
        let to = |arg: &Expr, ty| coerce_or(arg.clone(), ty, Coercion::Implicit, |_| missing.clone());
        let is_summable = |ty: Type| ty.is_exact_number() || matches!(ty, Type::Float4 | Type::Float8 | Type::Interval);
        let (function, arg) = match (name, args.as_slice()) {
            ("count", []) => return Ok(self.count(Vec::new())),
            ("count", [arg]) if !self.distinct => return Ok(self.count(vec![resolve_unknown(arg.clone())?])),
            ("count", [arg]) => return Ok(self.count(vec![expr::key_of(resolve_unknown(arg.clone())?)])),
            ("sum" | "avg", [arg]) if arg.ty() == Type::Unknown => {
                return Err(SqlError::new(
                    SqlState::AMBIGUOUS_FUNCTION,
                    format!("function {name}(unknown) is not unique"),
                ));
            }
            ("sum", [arg]) if is_summable(arg.ty()) => return Ok(self.sum(arg.clone())),
            ("avg", [arg]) if is_summable(arg.ty()) => return self.average(arg.clone()),
            ("string_agg", [text, delimiter]) => {
                let ty = if [text.ty(), delimiter.ty()].contains(&Type::Bytea) { Type::Bytea } else { Type::Text };
                let args = vec![to(text, ty)?, to(delimiter, ty)?];
                let order_by = order_by.into_iter().map(SortKey::by_key).collect();
                return Ok(self.add(StringAgg, args, order_by, ty));
            }
            ("array_agg", [arg]) if arg.ty() == Type::Unknown => {
                return Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, "function array_agg(unknown) is not unique"));
            }
            ("array_agg", [arg]) => {
                let Aggregate { function, args, order_by, ty, .. } = array_agg(arg.clone(), self.distinct, order_by)?;
                return Ok(self.add(function, args, order_by, ty));
            }
            ("any_value", [arg]) => {
                let arg = resolve_unknown(arg.clone())?;
                self.distinct = false;
                return Ok(self.add(AggregateFunction::AnyValue, vec![arg.clone()], Vec::new(), arg.ty()));
            }
            ("max_by" | "min_by", [value, key]) => {
                return self.extreme_by(value.clone(), key.clone(), name == "max_by");
            }
            ("approx_percentile", [value, fraction]) => {
                refuse(
                    self.distinct || !fraction.columns().is_empty(),
                    "approx_percentile with DISTINCT or a varying fraction",
                )?;
                let key = SortKey { expr: value.clone(), descending: false, nulls_first: false };
                return self.ordered_set("percentile_cont", vec![fraction.clone()], key);
            }
            ("min" | "max", [arg]) if let Some(locale) = self.binder.collations.order_of([arg])? => {
                let key = key_with_padding(self.binder.evaluated_once(arg.clone()), locale)?;
                let extreme = self.add(if name == "min" { Min } else { Max }, vec![key], Vec::new(), Type::Bytea);
                let ty = if let Type::Varchar(_) = arg.ty() { Type::Text } else { arg.ty() };
                return Ok(expr::collate(
                    text_of_key(extreme, ty, locale)?,
                    Derivation::implicit(self.binder.collations.of(arg)),
                ));
            }
            ("median", [arg]) => return self.median(arg.clone(), missing),
            _ if json::AGGREGATES.contains(&name) => return self.json_aggregate(name, args, order_by),
            ("min" | "max", [arg])
                if !matches!(
                    arg.ty(),
                    Type::Bool | Type::Uuid | Type::Bytea | Type::Json | Type::Jsonb | Type::Record(_)
                ) =>
            {
                let arg = if matches!(arg.ty(), Type::Unknown | Type::Varchar(_)) {
                    to(arg, Type::Text)?
                } else {
                    arg.clone()
                };
                (if name == "min" { Min } else { Max }, arg)
            }
            ("bool_and" | "every", [arg]) => (Min, to(arg, Type::Bool)?),
            ("bool_or", [arg]) => (Max, to(arg, Type::Bool)?),
            ("bit_and", [arg]) if arg.ty().is_integer() => (BitAnd, arg.clone()),
            ("bit_or", [arg]) if arg.ty().is_integer() => (BitOr, arg.clone()),
            (_, [arg]) if statistics::OF_ONE.contains(&name) && is_number(arg) => {
                return self.spread(name, arg.clone());
            }
            (_, [y, x]) if statistics::OF_TWO.contains(&name) && is_number(y) && is_number(x) => {
                return self.regression(name, y.clone(), x.clone());
            }
            _ => return Err(missing),
        };
        // Repeats change none of these.
        self.distinct = false;
        ignoring_padding(arg, |arg| {
            let ty = arg.ty();
            self.add(function, vec![arg], Vec::new(), ty)
        })
    }

    /// It takes values of any type. As in DuckDB, the delimiter is a comma unless one is given.
    fn listagg(&mut self, args: &[Expr], order_by: Vec<SortKey>) -> Result<Expr> {
        let ([value] | [value, _]) = args else { return Err(no_such_function("listagg", args)) };
        let delimiter = args.get(1).cloned().unwrap_or_else(|| super::literal::quoted(","));
        let has_spellings = !expr::equal_means_same(value.ty()) || expr::needs_key(value.ty());
        let as_text = |value: &Expr| expr::coerce(value.clone(), Type::Text, Coercion::Explicit);
        if !(self.distinct && has_spellings) {
            return self.plain("string_agg", vec![as_text(value)?, delimiter], order_by);
        }
        let value = self.binder.evaluated_once(value.clone());
        let text = as_text(&value)?;
        // `1.0` and `1.00` are one value. So each text is collected with its delimiter, and the keys tell the pairs apart.
        let delimiter = coerce_or(delimiter, Type::Text, Coercion::Implicit, |_| no_such_function("listagg", args))?;
        let delimiter = self.binder.evaluated_once(delimiter);
        let keys = [value, delimiter.clone()].map(|expr| SortKey { expr, descending: false, nulls_first: false });
        let order_by = order_by.into_iter().chain(keys).map(SortKey::by_key).collect();
        let nothing = expr::empty_array(Type::TEXT_ARRAY);
        let branches = vec![(is_null(text.clone()), nothing.clone())];
        let pair = Expr::Case { branches, otherwise: Box::new(expr::call("array", vec![delimiter, text])?) };
        let parts = self.add(AggregateFunction::ArrayAgg, vec![pair, nothing], order_by, Type::TEXT_ARRAY);
        let [second, last] = [2, i32::MAX].map(|place| Expr::Literal(Value::Int(place.into()), Type::Int4));
        let has_no_value = is_null(expr::call("subscript", vec![parts.clone(), second.clone()])?);
        let parts = expr::call("slice", vec![parts, second, last])?;
        let list = expr::call("array_to_string", vec![parts, Expr::Literal(Value::Text(String::new()), Type::Text)])?;
        Ok(Expr::Case { branches: vec![(has_no_value, Expr::null(Type::Text))], otherwise: Box::new(list) })
    }

    fn average(&mut self, value: Expr) -> Result<Expr> {
        let value = self.binder.evaluated_once(value);
        let value =
            if value.ty() == Type::Float4 { expr::coerce(value, Type::Float8, Coercion::Implicit)? } else { value };
        let count = self.binder.copy_of(&value).map(|value| self.count(vec![value]))?;
        let mut sum = self.unbounded_sum(value)?;
        if sum.ty().is_integer() {
            sum = statistics::as_decimal(sum)?;
        }
        // With no rows the sum is NULL, and so is the quotient.
        expr::call(if sum.ty().is_exact_number() { expr::MEAN } else { "/" }, vec![sum, count])
    }

    /// The value of the row with the greatest key, or the least. As in DuckDB, a row in which either is NULL does not count.
    fn extreme_by(&mut self, value: Expr, key: Expr, descending: bool) -> Result<Expr> {
        let value = self.binder.evaluated_once(resolve_unknown(value)?);
        let key = self.binder.collations.order_key(comparable(key)?)?;
        let key = self.binder.evaluated_once(key);
        let are_known = Expr::all([&value, &key].map(|it| not(is_null(it.clone()))).to_vec());
        self.filter = Some(match self.filter.take() {
            Some(filter) => Expr::Case { branches: vec![(filter, are_known)], otherwise: Box::new(Expr::FALSE) },
            None => are_known,
        });
        self.distinct = false;
        let all = self.plain("array_agg", vec![value], vec![SortKey { expr: key, descending, nulls_first: false }])?;
        expr::call("subscript", vec![all, Expr::Literal(Value::Int(1), Type::Int4)])
    }

    /// DISTINCT over a window. Returns the result if it has computed that, and otherwise leaves a plain call to be made.
    fn distinct_over_window(&mut self, name: &str, args: &mut [Expr]) -> Result<Option<Expr>> {
        let AggregateScope::Window(over) = &mut self.place else { return Ok(None) };
        if !std::mem::take(&mut self.distinct) || matches!(name, "min" | "max") {
            return Ok(None);
        }
        let ("count" | "sum" | "avg", [value]) = (name, args) else {
            return Err(SqlError::unsupported(format!("{name} with DISTINCT over a window")));
        };
        *value = self.binder.evaluated_once(resolve_unknown(value.clone())?);
        match self.binder.first_of_each(over, value, self.filter.as_ref())? {
            Some(filter) => self.filter = Some(filter),
            None if name == "count" => {
                return Ok(Some(self.binder.moving_count_distinct(over, value.clone(), self.filter.as_ref())));
            }
            None => return Err(SqlError::unsupported(format!("{name} with DISTINCT over a frame whose start moves"))),
        }
        Ok(None)
    }

    /// Greenplum's `percentile_cont(0.5)`, which takes timestamps too. Those go by their distance from one instant.
    fn median(&mut self, value: Expr, missing: SqlError) -> Result<Expr> {
        refuse(self.distinct, "median with DISTINCT")?;
        let in_utc = |moment| expr::call("timezone", vec![super::literal::quoted("UTC"), moment]);
        let epoch = Expr::Literal(Value::Int(0), Type::Timestamp);
        match value.ty() {
            Type::TimestampTz => in_utc(self.median(in_utc(value)?, missing)?),
            Type::Date => self.median(expr::coerce(value, Type::TimestampTz, Coercion::Implicit)?, missing),
            Type::Timestamp => {
                let distance = self.median(expr::call("-", vec![value, epoch.clone()])?, missing)?;
                expr::call("+", vec![epoch, distance])
            }
            ty if ty == Type::Interval || is_number(&value) => {
                if let AggregateScope::Window(over) = &self.place {
                    let value = if ty == Type::Interval {
                        value
                    } else {
                        expr::coerce(value, Type::Float8, Coercion::Implicit)?
                    };
                    return self.binder.median_over(over, value, self.filter.as_ref());
                }
                let key = SortKey { expr: value, descending: false, nulls_first: false };
                self.ordered_set("percentile_cont", vec![Expr::Literal(Value::Float(0.5), Type::Float8)], key)
            }
            _ => Err(missing),
        }
    }

    fn ordered_set(&mut self, name: &str, mut args: Vec<Expr>, mut key: SortKey) -> Result<Expr> {
        let missing = no_such_function(name, &[args.as_slice(), &[key.expr.clone()]].concat());
        let to = |arg, ty| coerce_or(arg, ty, Coercion::Implicit, |_| missing.clone());
        let function = match (name, args.len()) {
            ("mode", 0) => AggregateFunction::Mode,
            ("percentile_disc", 1) => AggregateFunction::PercentileDisc,
            ("percentile_cont", 1) => AggregateFunction::PercentileCont,
            _ => return Err(missing),
        };
        if let Some(fractions) = args.first().filter(|fractions| fractions.ty().element().is_some()) {
            return self.percentiles(name, to(fractions.clone(), expr::array_type(Type::Float8)?)?, key);
        }
        if function == AggregateFunction::PercentileCont && key.expr.ty() != Type::Interval {
            key.expr = to(key.expr, Type::Float8)?;
        }
        args = args.into_iter().map(|fraction| to(fraction, Type::Float8)).collect::<Result<_>>()?;
        let is_padded = key.expr.ty() == Type::Char(None);
        refuse(is_padded && function == AggregateFunction::Mode, "mode of character values of several lengths")?;
        let text_type = behind_key(&key.expr);
        // A sort key has no trailing blanks, and only a length could bring them back.
        let loses_blanks = matches!(text_type, Some((Type::Char(None), _)));
        refuse(loses_blanks, &format!("{name} of character values of several lengths under an ICU collation"))?;
        let chosen = ignoring_padding(key.expr.clone(), |expr| {
            let ty = expr.ty();
            self.add(function, args, vec![SortKey { expr, ..key }], ty)
        })?;
        let Some((ty, locale)) = text_type else { return Ok(chosen) };
        expr::coerce(text_of_key(chosen, ty, locale)?, ty, Coercion::Explicit)
    }

    /// An array of percentiles, one for each fraction. They share one sort.
    fn percentiles(&mut self, name: &str, fractions: Expr, mut key: SortKey) -> Result<Expr> {
        let constant = if fractions.is_volatile() { None } else { self.binder.constant(&fractions)? };
        // Only the type matters in a plan that will not run, and there no user's function is called for the fractions.
        let has_no_value = constant.as_ref().is_none_or(|value| value.is_null() && self.binder.calls.has_any);
        let is_unknown = has_no_value && fractions.columns().is_empty() && !fractions.is_volatile();
        let stand_in = || expr::array_value(fractions.ty(), &[Value::Null]);
        let constant = if is_unknown && !self.binder.will_run() { Some(stand_in()) } else { constant };
        let Some(Value::Bytes(bytes)) = constant else {
            return Err(SqlError::unsupported("an array of fractions that is NULL or not constant"));
        };
        let count = expr::array_elements(&bytes, fractions.ty()).count();
        refuse(!(1..=MAX_FRACTIONS).contains(&count), "an array of no fractions, or of more than 1,001,")?;
        key.expr = self.binder.evaluated_once(key.expr);
        let mut percentiles = Vec::new();
        for fraction in expr::array_elements(&bytes, fractions.ty()) {
            let key = SortKey { expr: self.binder.copy_of(&key.expr)?, ..key };
            percentiles.push(self.ordered_set(name, vec![Expr::Literal(fraction, Type::Float8)], key)?);
        }
        let array = expr::call("array", percentiles)?;
        let has_values = expr::compare(CompareOp::Gt, self.count(vec![key.expr]), Expr::bigint(0))?;
        Ok(Expr::Case { otherwise: Box::new(Expr::null(array.ty())), branches: vec![(has_values, array)] })
    }
}

/// For an aggregate that chooses one of its values by their order.
fn ignoring_padding(value: Expr, choose: impl FnOnce(Expr) -> Expr) -> Result<Expr> {
    match value.ty() {
        Type::Char(None) => expr::call("(show_padding)", vec![choose(expr::call("(hide_padding)", vec![value])?)]),
        ty if expr::needs_key(ty) => {
            Err(SqlError::unsupported(format!("choosing among values of {ty} by their order")))
        }
        _ => Ok(choose(value)),
    }
}

fn is_number(arg: &Expr) -> bool {
    arg.ty().is_exact_number() || matches!(arg.ty(), Type::Float4 | Type::Float8 | Type::Unknown)
}

impl Binder<'_> {
    pub(super) fn aggregate(&mut self, call: &Call) -> Result<Expr> {
        if lacks_sorted_argument(call) {
            return Err(no_such_function(&call.name, &self.scalars(&call.args)?));
        }
        check_syntax(call)?;
        let cte_reads: Vec<_> = self.ctes.iter().map(|cte| cte.reads).collect();
        let first_reference = self.referenced_levels.len();
        let clause = if call.over.is_some() { Clause::WindowArgument } else { Clause::AggregateArgument };
        let keys = if call.within_group.is_empty() { &call.order_by } else { &call.within_group };
        let around = self.level().clause;
        self.level().around_aggregate = Some(around);
        let args = self.in_clause(clause, |binder| binder.scalars(&call.args));
        self.level().around_aggregate = None;
        let args = args?;
        if !call.is_built_in && call.aggregate_syntax().is_none() && call.over.is_none() {
            let is_replaced = self.is_built_in_replaced(&call.name, &args)?;
            refuse(is_replaced, "calling a function that replaces a built-in aggregate, without its schema,")?;
        }
        let mut args: Vec<_> = args.into_iter().map(expr::fixed_scale).collect();
        let after_arguments = self.referenced_levels.len();
        let filter = call.filter.as_ref().map(|filter| self.condition(Clause::Filter, filter)).transpose()?;
        let mut order_by = self.in_clause(clause, |binder| binder.sort_keys(keys))?;
        if call.distinct {
            args.iter().try_for_each(|arg| check_comparable(arg.ty()))?;
            self.sort_by_arguments(call, &args, &mut order_by);
        }
        if call.distinct && order_by.iter().any(|key| !args.contains(&expr::fixed_scale(key.expr.clone()))) {
            let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        let filter = filter.map(|filter| self.evaluated_once(filter));
        self.compute_keys_apart(&mut args, &mut order_by, call.distinct);
        // Without an ORDER BY, these give their values in the order of the values' own collation.
        let shows_order = call.distinct && call.name.ends_with("agg");
        refuse(
            shows_order && self.collations.order_of(args.first())?.is_some(),
            "collecting DISTINCT values under an ICU collation",
        )?;
        for key in &mut order_by {
            key.expr = self.collations.order_key(key.expr.clone())?;
        }
        let place = match &call.over {
            Some(over) => AggregateScope::Window(self.over(over)?),
            None if call.within_group.is_empty() => {
                AggregateScope::Group(self.aggregate_level(first_reference, "aggregate functions")?)
            }
            None => {
                let level = self.aggregate_level(after_arguments, "aggregate functions")?;
                self.note_direct_arguments(level, first_reference..after_arguments, &args)?;
                AggregateScope::Group(level)
            }
        };
        if let AggregateScope::Group(level) = place {
            // The aggregate is computed in its own query, where such a CTE is not in scope.
            let reads_nested_cte =
                self.ctes.iter().zip(cte_reads).any(|(cte, before)| cte.level > level && cte.reads > before);
            refuse(reads_nested_cte, "an outer-level aggregate that uses a nested CTE")?;
            self.check_not_nested(level, args.iter().chain(&filter).chain(order_by.iter().map(|key| &key.expr)))?;
        }
        let float_order = order_by.iter().cloned().map(SortKey::by_key).collect();
        let (name, distinct) = match call.name.as_str() {
            "approx_count_distinct" if args.len() == 1 => check_comparable(args[0].ty()).map(|()| ("count", true))?,
            name => (name, call.distinct),
        };
        let mut request = Request { binder: self, distinct, filter, float_order, place };
        if let Some(result) = request.distinct_over_window(name, &mut args)? {
            return Ok(result);
        }
        match call.within_group.as_slice() {
            [] if name == "listagg" => request.listagg(&args, order_by),
            [] => request.plain(name, args, order_by),
            [_] => request.ordered_set(&call.name, args, order_by.remove(0)),
            _ => Err(no_such_function(&call.name, &args)),
        }
    }

    /// Each copy of a subquery is bound to a column of its own, so a key that repeats such an argument is told by its syntax.
    fn sort_by_arguments(&mut self, call: &Call, args: &[Expr], order_by: &mut [SortKey]) {
        for (written, key) in call.order_by.iter().zip(order_by) {
            if let Some((argument, value)) = call.args.iter().zip(args).find(|(argument, _)| **argument == written.expr)
                && !args.contains(&expr::fixed_scale(key.expr.clone()))
            {
                key.expr = value.clone();
                [argument, &written.expr]
                    .into_iter()
                    .for_each(|copy| self.recorder.note_shared_key(copy, argument.id()));
            }
        }
    }

    pub(super) fn grouping_call(&mut self, args: &[ast::Expr]) -> Result<Expr> {
        refuse(args.len() > MAX_GROUPING_ARGUMENTS, "GROUPING with more than 31 arguments")?;
        let first_reference = self.referenced_levels.len();
        let bind = |arg| self.in_clause(Clause::AggregateArgument, |binder| binder.with_mentions(|it| it.scalar(arg)));
        let (args, mentions): (Vec<_>, Vec<_>) = args.iter().map(bind).collect::<Result<_>>()?;
        let level = self.aggregate_level(first_reference, "grouping operations")?;
        self.check_not_nested(level, &args)?;
        let level = &mut self.levels[level];
        let mentioned = &mut level.mentions.of_groupings;
        let existing =
            level.groupings.iter().find(|(column, other)| *other == args && mentioned[&column.id] == mentions);
        Ok(Expr::Column(existing.map(|(column, _)| *column).unwrap_or_else(|| {
            let column = self.columns.add("grouping", Type::Int4);
            level.groupings.push((column, args));
            mentioned.insert(column.id, mentions);
            column
        })))
    }

    /// Finds what the clause alone does not show: an aggregate of an outer query within another of the same query.
    fn check_not_nested<'e>(&self, level: usize, inputs: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        let used = inputs.into_iter().flat_map(|input| self.deferred.columns_needed_by(input)).collect();
        if self.levels[level].aggregates_any(&used) {
            return Err(SqlError::new(SqlState::GROUPING_ERROR, "aggregate function calls cannot be nested"));
        }
        Ok(())
    }

    fn note_direct_arguments(&mut self, level: usize, references: Range<usize>, args: &[Expr]) -> Result<()> {
        let lower_levels = level + 1..self.levels.len();
        if self.referenced_levels[references].iter().any(|referenced| lower_levels.contains(referenced)) {
            let message = "outer-level aggregate cannot contain a lower-level variable in its direct arguments";
            return Err(SqlError::new(SqlState::GROUPING_ERROR, message));
        }
        for arg in args {
            // A subquery's own column is made beneath the grouping, so what counts is the columns that it reads.
            if self.deferred.any_in(arg) {
                let needed = self.deferred.columns_needed_by(arg);
                let read = unqualified_fields(&self.levels[level].sources).map(|field| field.column);
                let read: Vec<_> = read.filter(|column| needed.contains(&column.id)).map(Expr::Column).collect();
                self.levels[level].direct_arguments.extend(read);
            } else {
                self.levels[level].direct_arguments.push(arg.clone());
            }
        }
        Ok(())
    }

    /// An aggregate belongs to the innermost query whose columns it uses, which need not be the one that it is in.
    fn aggregate_level(&self, first_reference: usize, what: &str) -> Result<usize> {
        let current = self.levels.len() - 1;
        let referenced = self.referenced_levels[first_reference..].iter().copied();
        let level = referenced.filter(|level| *level <= current).max().unwrap_or(current);
        let message = match self.levels[level].clause {
            Clause::Select | Clause::Having | Clause::WindowArgument | Clause::WindowDefinition => return Ok(level),
            Clause::AggregateArgument => "aggregate function calls cannot be nested".to_owned(),
            clause => format!("{what} are not allowed in {}", clause.name()),
        };
        Err(SqlError::new(SqlState::GROUPING_ERROR, message))
    }
}

/// Whether an ordered-set aggregate has no WITHIN GROUP, and its arguments do not make up for that.
fn lacks_sorted_argument(call: &Call) -> bool {
    let arguments = if call.name == "mode" { 1 } else { 2 };
    ORDERED_SET.contains(&call.name.as_str()) && call.within_group.is_empty() && call.args.len() != arguments
}

fn check_syntax(call: &Call) -> Result<()> {
    let name = call.name.as_str();
    refuse(MISSING.contains(&name), &format!("aggregate function {name}"))?;
    let is_ordered_set = ORDERED_SET.contains(&name);
    if is_ordered_set && call.within_group.is_empty() {
        return Err(wrong_use(format!("WITHIN GROUP is required for ordered-set aggregate {name}")));
    }
    if !is_ordered_set && !call.within_group.is_empty() {
        return Err(wrong_use(format!("{name} is not an ordered-set aggregate, so it cannot have WITHIN GROUP")));
    }
    if name == "count" && call.args.is_empty() && !call.star {
        return Err(wrong_use("count(*) must be used to call a parameterless aggregate function".to_owned()));
    }
    let is_ordered = !call.within_group.is_empty() || !call.order_by.is_empty();
    refuse(call.over.is_some() && is_ordered, "a window function with ORDER BY or WITHIN GROUP")?;
    let needs_groups = matches!(name, "max_by" | "min_by" | "approx_percentile");
    refuse(call.over.is_some() && needs_groups, &format!("{name} over a window"))
}
