//! Window functions, their windows and their frames. Calls with the same partitioning and order share a node.

use expr::{Coercion, CompareOp, Expr, SortKey};
use model::{Interval, Result, SqlError, SqlState, Type, Value};
use plan::{Frame, FrameBound, FrameUnits, OfValues, Window, WindowCall, WindowFunction};

use super::function::{no_such_function, wrong_use};
use super::{coerce_or, comparable, unify};
use crate::binder::Binder;
use crate::blame::blame;
use crate::refusal::refuse;
use crate::scope::Clause;
use crate::syntax::ast::{self, Call};

const FUNCTIONS: [&str; 11] = [
    "row_number",
    "rank",
    "dense_rank",
    "percent_rank",
    "cume_dist",
    "ntile",
    "lag",
    "lead",
    "first_value",
    "last_value",
    "nth_value",
];

pub(super) fn is_window_function(name: &str) -> bool {
    FUNCTIONS.contains(&name)
}

/// What follows OVER.
#[derive(Clone, Default)]
pub(super) struct Over {
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortKey>,
    pub frame: Frame,
}

fn windowing_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::WINDOWING_ERROR, message)
}

fn offsets(frame: &ast::Frame) -> impl Iterator<Item = &ast::Expr> {
    [&frame.start, &frame.end].into_iter().filter_map(|bound| match bound {
        ast::FrameBound::Preceding(offset) | ast::FrameBound::Following(offset) => Some(offset),
        ast::FrameBound::CurrentRow | ast::FrameBound::Unbounded => None,
    })
}

fn check_sort_keys(frame: &ast::Frame, count: usize) -> Result<()> {
    match frame.units {
        FrameUnits::Groups if count == 0 => Err(windowing_error("GROUPS mode requires an ORDER BY clause")),
        FrameUnits::Range if count != 1 && offsets(frame).next().is_some() => {
            Err(windowing_error("RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"))
        }
        _ => Ok(()),
    }
}

impl Binder<'_> {
    pub fn define_windows(&mut self, definitions: &[(String, ast::Window)]) -> Result<()> {
        for (name, definition) in definitions {
            if self.named_window(name).is_ok() {
                return Err(windowing_error(format!("window \"{name}\" is already defined")).at(definition.position));
            }
            let window = self.inherit(definition).map_err(|error| error.at(definition.position))?;
            // A mistake in a definition is reported before one in a call, and even if there is no call.
            if let Some(frame) = &window.frame {
                self.check_frame(frame, window.order_by.len()).map_err(|error| blame(window.position, error))?;
            }
            self.level().named_windows.push((name.clone(), window));
        }
        Ok(())
    }

    /// A window that no call uses is not computed. But an aggregate in its keys groups a query.
    pub fn bind_unused_windows(&mut self, definitions: &[(String, ast::Window)]) -> Result<()> {
        let calls = |binder: &Self| -> usize {
            binder.levels.iter().map(|level| level.aggregates.len() + level.groupings.len()).sum()
        };
        let mut bound = self.level().used_windows.clone();
        for (name, window) in definitions.iter().rev() {
            if bound.contains(name) {
                bound.extend(window.base.clone());
                continue;
            }
            let calls_before = calls(self);
            for key in window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.expr)) {
                self.in_clause(Clause::WindowDefinition, |binder| binder.scalar(key).and_then(comparable))?;
            }
            if calls(self) > calls_before {
                self.level().used_windows.push(name.clone());
            }
        }
        Ok(())
    }

    fn check_frame(&mut self, frame: &ast::Frame, sort_keys: usize) -> Result<()> {
        check_sort_keys(frame, sort_keys)?;
        offsets(frame).try_for_each(|offset| self.without_variables(Clause::FrameOffset, offset, Ok).map(drop))
    }

    fn named_window(&mut self, name: &str) -> Result<ast::Window> {
        let found = self.level().named_windows.iter().find(|(defined, _)| defined == name);
        let missing = || SqlError::new(SqlState::UNDEFINED_OBJECT, format!("window \"{name}\" does not exist"));
        found.map(|(_, window)| window.clone()).ok_or_else(missing)
    }

    /// Fills in what a window takes from the one that it names.
    fn inherit(&mut self, window: &ast::Window) -> Result<ast::Window> {
        memory::checkpoint();
        let Some(name) = &window.base else { return Ok(window.clone()) };
        let base = self.named_window(name)?;
        if !window.partition_by.is_empty() {
            Err(windowing_error(format!("cannot override PARTITION BY clause of window \"{name}\"")))
        } else if !window.order_by.is_empty() && !base.order_by.is_empty() {
            Err(windowing_error(format!("cannot override ORDER BY clause of window \"{name}\"")))
        } else if base.frame.is_some() {
            Err(windowing_error(format!("cannot copy window \"{name}\" because it has a frame clause")))
        } else {
            Ok(ast::Window {
                base: None,
                partition_by: base.partition_by,
                order_by: if window.order_by.is_empty() { base.order_by } else { window.order_by.clone() },
                frame: window.frame.clone(),
                position: window.position,
            })
        }
    }

    pub(super) fn window_function(&mut self, call: &Call) -> Result<Expr> {
        let name = call.name.as_str();
        refuse(!call.within_group.is_empty(), &format!("{name} as a hypothetical-set aggregate"))?;
        let over =
            call.over.as_ref().ok_or_else(|| wrong_use(format!("window function {name} requires an OVER clause")))?;
        if let Some(part) = call.aggregate_syntax() {
            return Err(SqlError::unsupported(format!("{part} for a window function that is not an aggregate")));
        }
        let args = self.in_clause(Clause::WindowArgument, |binder| binder.scalars(&call.args))?;
        let missing = no_such_function(name, &args);
        let integer = |arg: &Expr| coerce_or(arg.clone(), Type::Int4, Coercion::Implicit, |_| missing.clone());
        let typed = |arg: &Expr| match arg.ty() {
            Type::Unknown => Err(SqlError::new(
                SqlState::DATATYPE_MISMATCH,
                "could not determine polymorphic type because input has type unknown",
            )),
            ty => Ok((ty, arg.clone())),
        };
        let (ty, function) = match (name, args.as_slice()) {
            ("row_number", []) => (Type::Int8, WindowFunction::RowNumber),
            ("rank", []) => (Type::Int8, WindowFunction::Rank),
            ("dense_rank", []) => (Type::Int8, WindowFunction::DenseRank),
            ("percent_rank", []) => (Type::Float8, WindowFunction::PercentRank),
            ("cume_dist", []) => (Type::Float8, WindowFunction::CumeDist),
            ("ntile", [buckets]) => (Type::Int4, WindowFunction::Ntile(integer(buckets)?)),
            ("first_value", [value]) => typed(value).map(|(ty, value)| (ty, WindowFunction::FirstValue(value)))?,
            ("last_value", [value]) => typed(value).map(|(ty, value)| (ty, WindowFunction::LastValue(value)))?,
            ("nth_value", [value, n]) => {
                let (ty, value) = typed(value)?;
                (ty, WindowFunction::NthValue(value, integer(n)?))
            }
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => {
                let offset = rest.first().map_or_else(|| expr::number_literal("1"), integer)?;
                let default = rest.get(1).cloned().map_or_else(|| typed(value).map(|(ty, _)| Expr::null(ty)), Ok)?;
                let mut both = unify(name, vec![value.clone(), default])?;
                both.iter_mut().try_for_each(|operand| self.record_operand(operand))?;
                let [value, default] = <[Expr; 2]>::try_from(both).map_err(|_| missing.clone())?;
                match name {
                    "lag" => (value.ty(), WindowFunction::Lag { value, offset, default }),
                    _ => (value.ty(), WindowFunction::Lead { value, offset, default }),
                }
            }
            _ => return Err(missing),
        };
        let over = self.over(over)?;
        if call.ignores_nulls {
            return self.ignoring_nulls(over, name, function);
        }
        Ok(self.add_window_call(&over, name, function, ty))
    }

    fn ignoring_nulls(&mut self, mut over: Over, name: &str, function: WindowFunction) -> Result<Expr> {
        let mut constant = |count: &Expr| match self.value_now(count)? {
            Some(Value::Int(count)) => Ok(count as i32),
            _ if !self.will_run() && count.columns().is_empty() => Ok(1),
            _ => Err(SqlError::unsupported("IGNORE NULLS with an offset that is NULL or not a constant")),
        };
        let (value, n, from_end, default) = match function {
            WindowFunction::FirstValue(value) => (value, 1, false, None),
            WindowFunction::LastValue(value) => (value, 1, true, None),
            WindowFunction::NthValue(value, n) => (value, constant(&n)?.max(0) as u32, false, None),
            WindowFunction::Lag { value, offset, default } | WindowFunction::Lead { value, offset, default } => {
                let offset = constant(&offset)?;
                if offset == 0 {
                    return Ok(value);
                }
                let looks_back = (name == "lag") == (offset > 0);
                let (start, end) = match looks_back {
                    true => (FrameBound::Unbounded, FrameBound::Offset(-1)),
                    false => (FrameBound::Offset(1), FrameBound::Unbounded),
                };
                over.frame = Frame { units: FrameUnits::Rows, start, end, ..Frame::default() };
                (value, offset.unsigned_abs(), looks_back, Some(default))
            }
            _ => return Err(SqlError::internal("only a function of values can ignore NULLs")),
        };
        if n == 0 {
            let message = "argument of nth_value must be greater than zero";
            return Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE, message));
        }
        let ty = value.ty();
        let found =
            self.add_window_call(&over, name, WindowFunction::OfValues(OfValues::Nth { n, from_end }, value), ty);
        Ok(match default {
            Some(default) => Expr::Coalesce(vec![found, default]),
            None => found,
        })
    }

    pub(super) fn add_window_call(&mut self, over: &Over, name: &str, function: WindowFunction, ty: Type) -> Expr {
        let call = WindowCall { function, frame: over.frame.clone() };
        let column = self.columns.add(name, ty);
        let alone = Window { calls: vec![(column, call.clone())], ..Window::default() };
        let may_be_shared = self.may_share_call(alone.exprs());
        self.collations.note_all(column, alone.exprs());
        let windows = &mut self.level().windows;
        match windows
            .iter_mut()
            .find(|window| window.partition_by == over.partition_by && window.order_by == over.order_by)
        {
            Some(window) => match window.calls.iter().find(|(_, other)| may_be_shared && *other == call) {
                Some((existing, _)) => return Expr::Column(*existing),
                None => window.calls.push((column, call)),
            },
            None => {
                let partition_by = over.partition_by.clone();
                let order_by = over.order_by.clone();
                windows.push(Window { partition_by, order_by, calls: vec![(column, call)], ..Window::default() });
            }
        }
        column.into()
    }

    pub(super) fn over(&mut self, over: &ast::Over) -> Result<Over> {
        expr::ParameterInference::as_last_part(|| self.bind_over(over))
    }

    fn bind_over(&mut self, over: &ast::Over) -> Result<Over> {
        // PostgreSQL asks whether the clause allows windows before it looks at an aggregate around one.
        let clause = match self.level().around_aggregate {
            Some(
                around @ (Clause::Having
                | Clause::WindowDefinition
                | Clause::FrameOffset
                | Clause::Where
                | Clause::On
                | Clause::Filter),
            ) => around,
            _ => self.level().clause,
        };
        match clause {
            Clause::Select => self.size.count_join()?,
            Clause::WindowArgument => return Err(windowing_error("window function calls cannot be nested")),
            Clause::AggregateArgument => {
                return Err(SqlError::new(
                    SqlState::GROUPING_ERROR,
                    "aggregate function calls cannot contain window function calls",
                ));
            }
            clause => return Err(windowing_error(format!("window functions are not allowed in {}", clause.name()))),
        }
        let window = match over {
            ast::Over::Named(name, position) => Ok(self.named_window(name).map_err(|error| error.at(*position))?),
            // As in Greenplum, `OVER (w)` is `OVER w`. PostgreSQL refuses it if `w` has a frame.
            ast::Over::Defined(ast::Window { base: Some(name), partition_by, order_by, frame: None, position: _ })
                if partition_by.is_empty() && order_by.is_empty() =>
            {
                self.named_window(name)
            }
            ast::Over::Defined(window) => self.inherit(window),
        };
        if let ast::Over::Named(name, _) | ast::Over::Defined(ast::Window { base: Some(name), .. }) = over {
            self.level().used_windows.push(name.clone());
        }
        let defined = self.in_clause(Clause::WindowDefinition, |binder| {
            let window = window?;
            let partition_by = window.partition_by.iter().map(|key| binder.window_key(key)).collect::<Result<_>>()?;
            let sort_key = |&ast::OrderKey { ref expr, descending, nulls_first }| {
                let key = binder.window_key(expr)?;
                Ok(SortKey { expr: binder.collations.order_key(key)?, descending, nulls_first })
            };
            let mut order_by = window.order_by.iter().map(sort_key).collect::<Result<Vec<_>>>()?;
            let frame = window.frame.as_ref().map(|frame| binder.frame(frame, &mut order_by)).transpose()?;
            Ok(Over { partition_by, order_by, frame: frame.unwrap_or_default() })
        });
        if let (ast::Over::Named(name, _), Ok(Over { partition_by, order_by, .. })) = (over, &defined)
            && let Some(position) = self.level().named_windows.iter().position(|(defined, _)| defined == name)
        {
            let keys = order_by.iter().map(|key| &key.expr).chain(partition_by).cloned().collect();
            self.level().keys_of_named_windows.insert(position, keys);
        }
        Ok(defined.unwrap_or_else(|error| {
            let (ast::Over::Named(_, position) | ast::Over::Defined(ast::Window { position, .. })) = over;
            self.level().window_error.get_or_insert(blame(*position, error));
            Over::default()
        }))
    }

    /// A volatile key has one value for each row, in all the windows and frames of its query that spell it alike.
    fn window_key(&mut self, key: &ast::Expr) -> Result<Expr> {
        let (value, mentions) = self.with_mentions(|binder| binder.scalar(key))?;
        let mut value = comparable(value)?;
        if value.is_volatile() || self.deferred.waits_for(&value, Expr::is_volatile) {
            let earlier =
                self.level().volatile_window_keys.iter().find(|(other, _)| other == key).map(|it| it.1.clone());
            value = earlier.unwrap_or_else(|| {
                let value = self.evaluated_once(value);
                self.level().volatile_window_keys.push((key.clone(), value.clone()));
                value
            });
        } else {
            value = self.distinct_window_key(value, mentions);
        }
        Ok(expr::key_of(value))
    }

    fn frame(&mut self, frame: &ast::Frame, order_by: &mut [SortKey]) -> Result<Frame> {
        let &ast::Frame { units, ref start, ref end, exclusion } = frame;
        check_sort_keys(frame, order_by.len())?;
        let mut bind = |bound: &ast::FrameBound, which: &str| match bound {
            ast::FrameBound::CurrentRow => Ok(FrameBound::CurrentRow),
            ast::FrameBound::Unbounded => Ok(FrameBound::Unbounded),
            ast::FrameBound::Preceding(offset) | ast::FrameBound::Following(offset) => {
                let is_before = matches!(bound, ast::FrameBound::Preceding(_));
                match (units, &*order_by) {
                    (FrameUnits::Range, [key]) => {
                        self.range_bound(key, offset, is_before, which).map(FrameBound::Value)
                    }
                    _ => {
                        let count = self.count(Clause::FrameOffset, offset)?;
                        let count = self.frame_offset(&count, which)?.as_int().unwrap_or(0) as i64;
                        if count < 0 {
                            let message = format!("frame {which} offset must not be negative");
                            self.reject_offset(SqlError::new(SqlState::INVALID_PRECEDING_OR_FOLLOWING_SIZE, message))?;
                            return Ok(FrameBound::Offset(0));
                        }
                        Ok(FrameBound::Offset(if is_before { -count } else { count }))
                    }
                }
            }
        };
        let mut start = bind(start, "starting")?;
        let mut end = bind(end, "ending")?;

        // The key and its bounds must have one type, and a date less an interval is a timestamp.
        let mut values: Vec<&mut Expr> = [&mut start, &mut end]
            .into_iter()
            .filter_map(|bound| if let FrameBound::Value(value) = bound { Some(value) } else { None })
            .collect();
        if let ([key], false) = (order_by, values.is_empty()) {
            key.expr = widened(key.expr.clone())?;
            values.push(&mut key.expr);
            super::unify_in_place("RANGE", values)?;
        }
        Ok(Frame { units, start, end, exclusion })
    }

    fn range_bound(&mut self, key: &SortKey, offset: &ast::Expr, is_before: bool, which: &str) -> Result<Expr> {
        let mut offset =
            self.without_variables(Clause::FrameOffset, offset, |offset| range_offset(key.expr.ty(), offset))?;
        let size = self.frame_offset(&offset, which)?;
        if self.level().offset_error.is_some() {
            return widened(key.expr.clone());
        }
        // A time of day ignores an interval's days and months.
        if let (Type::Time, &Value::Interval(Interval { micros, .. })) = (key.expr.ty(), &size) {
            offset = Expr::Literal(Value::Interval(Interval { months: 0, days: 0, micros }), Type::Interval);
        }
        let is_added = is_before == key.descending;
        let value = widened(key.expr.clone())?;
        let is_negative = expr::compare(CompareOp::Lt, offset.clone(), super::literal::quoted("0"))?;
        let is_nan = matches!(size, Value::Float(size) if size.is_nan());
        if is_nan || self.constant(&is_negative)? == Some(Value::Bool(true)) {
            return invalid_bound(value);
        }
        if let Value::Float(size) = size {
            let limit = if (which == "starting") == key.descending { f64::INFINITY } else { f64::NEG_INFINITY };
            let [shift, limit] =
                [if is_added { size } else { -size }, limit].map(|v| Expr::Literal(Value::Float(v), Type::Float8));
            return expr::call("(frame_edge)", vec![value, shift, limit]);
        }
        // An offset so large that it stands for "all" must not overflow.
        if size.as_int().is_some_and(|size| size > i32::MAX.into()) {
            offset = super::statistics::as_decimal(offset)?;
        }
        let shift = |value| expr::call(if is_added { "+" } else { "-" }, vec![value, offset.clone()]);
        let bound = shift(value.clone())?;
        match bound.ty() {
            Type::Decimal { precision: Type::MAX_PRECISION, .. } => shift(super::statistics::unconstrained(value)?),
            _ => Ok(bound),
        }
    }

    /// The value of an offset, which must be a constant. It is NULL if it is not known until the plan is to run.
    fn frame_offset(&mut self, offset: &Expr, which: &str) -> Result<Value> {
        // It would be computed once, however often its query is run.
        crate::refusal::refuse(crate::calls::makes_volatile_call(offset), "a frame offset that is volatile")?;
        let value = match self.value_now(offset) {
            Ok(value) => value,
            Err(error) => return self.reject_offset(self.without_hidden_variables(error)).map(|()| Value::Null),
        };
        match value {
            None if offset.columns().is_empty() => Ok(Value::Null),
            None => Err(SqlError::unsupported("a frame offset that is not a constant")),
            // It may stand for a call of a user's function, which is not made while describing.
            Some(Value::Null) if !self.will_run() && self.calls.has_any => Ok(Value::Null),
            // Or for one that is to be made before the statement is bound again.
            Some(Value::Null) if self.calls.pending.is_some() => Ok(Value::Null),
            Some(Value::Null) => {
                let message = format!("frame {which} offset must not be null");
                self.reject_offset(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message)).map(|()| Value::Null)
            }
            Some(value) => Ok(value),
        }
    }

    /// Fails, now or when a row needs this query.
    fn reject_offset(&mut self, error: SqlError) -> Result<()> {
        if !self.leaves_to_query(&error) {
            return Err(error);
        }
        self.level().offset_error.get_or_insert(error);
        Ok(())
    }
}

/// Gives a RANGE offset the type that goes with the sort key's.
fn range_offset(key_type: Type, offset: Expr) -> Result<Expr> {
    let unsupported = |rest: String| {
        SqlError::unsupported(format!("RANGE with offset PRECEDING/FOLLOWING for column type {key_type}{rest}"))
    };
    let offset_type = match key_type {
        Type::Int2 | Type::Int4 | Type::Int8 => Type::Int8,
        Type::Decimal { .. } if offset.ty().is_exact_number() => offset.ty(),
        Type::Decimal { .. } | Type::Numeric => Type::Numeric,
        Type::Float4 | Type::Float8 => Type::Float8,
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => Type::Interval,
        _ => return Err(unsupported(String::new())),
    };
    coerce_or(offset, offset_type, Coercion::Implicit, |ty| unsupported(format!(" and offset type {ty}")))
}

/// The bound for a RANGE offset that is negative or NaN. As in PostgreSQL, it fails at the first key that is not NULL.
fn invalid_bound(key: Expr) -> Result<Expr> {
    let edge = expr::call("(frame_edge)", vec![Expr::Literal(Value::Float(f64::NAN), Type::Float8); 3])?;
    let failure = expr::compare(CompareOp::Eq, edge, Expr::Literal(Value::Float(0.0), Type::Float8))?;
    let null = Expr::null(key.ty());
    let branches = vec![(super::is_null(key.clone()), null.clone()), (failure, key)];
    Ok(Expr::Case { branches, otherwise: Box::new(null) })
}

/// A key in a type in which an offset neither overflows easily nor wraps round at midnight.
fn widened(key: Expr) -> Result<Expr> {
    match key.ty() {
        Type::Int2 | Type::Int4 => expr::coerce(key, Type::Int8, Coercion::Explicit),
        Type::Int8 => super::statistics::as_decimal(key),
        Type::Time => expr::coerce(key, Type::Interval, Coercion::Explicit),
        _ => Ok(key),
    }
}
