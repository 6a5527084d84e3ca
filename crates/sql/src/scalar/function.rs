//! Calls: which kind of function a name is, and the functions that SQL gives syntax of their own.

use expr::{Coercion, CompareOp, Expr};
use itertools::Itertools;
use model::catalog::no_such_schema;
use model::{Registry, Result, SqlError, SqlState, Type, Value};

use super::json::path_operator;
use super::literal::round_time;
use super::{aggregate, unify, window};
use crate::binder::{Binder, is_reserved};
use crate::blame::blame_mismatch;
use crate::refusal::refuse;
use crate::sequence_uses::uses_sequence;
use crate::set_functions::{has_defined_columns, returns_set};
use crate::syntax::ast::{self, Call};
use crate::type_name;

impl Call {
    /// How it is spelled, if it was written in SQL's own syntax: each argument's position, after the words that precede it.
    /// A closing parenthesis follows the last.
    pub fn sql_syntax(&self) -> Option<&'static [(&'static str, usize)]> {
        let parts: &[_] = match (self.name.as_str(), self.args.len()) {
            ("timezone", 2) => &[("(", 1), (" AT TIME ZONE ", 0)],
            ("btrim", 1) => &[("TRIM(BOTH FROM ", 0)],
            ("btrim", 2) => &[("TRIM(BOTH ", 1), (" FROM ", 0)],
            ("ltrim", 1) => &[("TRIM(LEADING FROM ", 0)],
            ("ltrim", 2) => &[("TRIM(LEADING ", 1), (" FROM ", 0)],
            ("rtrim", 1) => &[("TRIM(TRAILING FROM ", 0)],
            ("rtrim", 2) => &[("TRIM(TRAILING ", 1), (" FROM ", 0)],
            ("substring", 2) => &[("SUBSTRING(", 0), (" FROM ", 1)],
            ("substring", 3) => &[("SUBSTRING(", 0), (" FROM ", 1), (" FOR ", 2)],
            ("position", 2) => &[("POSITION(", 1), (" IN ", 0)],
            ("overlay", 3) => &[("OVERLAY(", 0), (" PLACING ", 1), (" FROM ", 2)],
            ("overlay", 4) => &[("OVERLAY(", 0), (" PLACING ", 1), (" FROM ", 2), (" FOR ", 3)],
            _ => return None,
        };
        self.is_sql_syntax.then_some(parts)
    }

    /// The first of its parts that only an aggregate may have.
    pub fn aggregate_syntax(&self) -> Option<&'static str> {
        let parts = [
            (self.star, "*"),
            (self.distinct, "DISTINCT"),
            (!self.order_by.is_empty(), "ORDER BY"),
            (!self.within_group.is_empty(), "WITHIN GROUP"),
            (self.filter.is_some(), "FILTER"),
        ];
        parts.into_iter().find_map(|(present, part)| present.then_some(part))
    }
}

pub(crate) fn no_such_function(name: &str, args: &[Expr]) -> SqlError {
    let types: Vec<_> = args.iter().map(|arg| arg.ty().to_string()).collect();
    SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("function {name}({}) does not exist", types.join(", ")))
        .hint("No function matches the given name and argument types. You might need to add explicit type casts.")
}

pub(super) fn wrong_use(message: String) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
}

impl Binder<'_> {
    pub(super) fn function(&mut self, call: &Call) -> Result<Expr> {
        if let Some(interval) = self.interval_from_named_parts(call)? {
            return Ok(interval);
        }
        let name = call.name.as_str();
        if self.overrides_borrowed_name(call)? {
            // Unlike `decode`, a function evaluates all of its arguments.
            if self.is_made_once(call) {
                call.args.iter().for_each(|arg| self.note_computed_once(arg));
            }
            return self
                .user_function(call.id(), name, &call.args)?
                .ok_or_else(|| SqlError::internal("a function has vanished"));
        }
        if aggregate::is_aggregate(name) {
            return self.aggregate(call);
        }
        if window::is_window_function(name) {
            return self.window_function(call);
        }
        if let Some(part) = call.aggregate_syntax().or(call.over.as_ref().map(|_| "OVER")) {
            let args = self.scalars(&call.args)?;
            self.scalar_function(name, args)?;
            return Err(wrong_use(format!("{part} specified, but {name} is not an aggregate function")));
        }
        match (name, call.args.as_slice()) {
            ("overlaps", [start1, end1, start2, end2]) => self.overlaps([start1, end1], [start2, end2]),
            // They look through domains, of which there are none.
            ("information_schema._pg_truetypid" | "information_schema._pg_truetypmod", [attribute, ty]) => {
                let (attribute, _) = (self.scalar(attribute)?, self.scalar(ty)?);
                self.field_of(attribute, if name.ends_with("id") { "atttypid" } else { "atttypmod" })
            }
            ("nvl", [_, _]) => self.scalars(&call.args).and_then(|args| self.scalar_function("coalesce", args)),
            ("dateadd" | "datediff", [unit, first, second]) => self.date_arithmetic(name, [unit, first, second]),
            ("decode", [value, cases @ ..]) if cases.len() >= 2 => self.decode(value, cases, self.is_made_once(call)),
            _ if has_defined_columns(name) => Err(SqlError::unsupported(format!("{name} outside FROM"))),
            (_, [json, ast::Expr { kind: ast::ExprKind::Variadic(path), .. }])
                if let Some(operator) = path_operator(name) =>
            {
                self.path_of_array(name, operator, json, path)
            }
            _ if returns_set(name) => {
                let args = self.scalars(&call.args)?;
                let replaced = if call.is_built_in { None } else { self.replacing_function(call.id(), name, &args)? };
                replaced.map_or_else(|| self.set_in_select_list(name, args), Ok)
            }
            (
                "current_timestamp" | "localtimestamp" | "localtime",
                [ast::Expr { kind: ast::ExprKind::Literal(ast::Literal::Number(digits)), .. }],
            ) if let Ok(digits) = digits.parse::<u8>() => {
                round_time(self.scalar_function(name, Vec::new())?, Some(digits))
            }
            _ if !call.is_built_in
                && let Some(value) = self.user_function(call.id(), name, &call.args)? =>
            {
                Ok(value)
            }
            _ if let Some(bound) = self.bound_of_long_array(name, &call.args) => Ok(bound),
            _ => {
                let follows_call = self.calls.has_any && !self.calls.sets_path;
                let args = self.arguments(name, &call.args)?;
                let shares_type = matches!(name, "coalesce" | "greatest" | "least");
                let types: Vec<_> = args.iter().filter(|_| shares_type).map(Expr::ty).collect();
                let value = self.scalar_function(name, args);
                let value = value.map_err(|error| blame_mismatch(call.args.iter().zip(types), error))?;
                self.calls.sets_path_after_call |= follows_call && self.calls.sets_path && !self.is_made_once(call);
                self.in_order_of_calls(call, value)
            }
        }
    }

    /// Of a function that takes any number of them, `VARIADIC ARRAY[a, b]` is `a, b` in their common type.
    pub fn arguments(&mut self, name: &str, args: &[ast::Expr]) -> Result<Vec<Expr>> {
        const VARIADIC: [&str; 9] = [
            "concat",
            "concat_ws",
            "format",
            "json_build_array",
            "json_build_object",
            "jsonb_build_array",
            "jsonb_build_object",
            "num_nonnulls",
            "num_nulls",
        ];
        match args {
            [first @ .., ast::Expr { kind: ast::ExprKind::Variadic(array), .. }]
                if VARIADIC.contains(&name)
                    && let ast::ExprKind::Array(_) = array.kind =>
            {
                let first = self.scalars(first)?;
                let Expr::Call { args: rest, .. } = self.scalar(array)? else {
                    return Err(SqlError::internal("ARRAY is a call"));
                };
                refuse(
                    first.len() != usize::from(matches!(name, "concat_ws" | "format")),
                    "VARIADIC after such arguments",
                )?;
                Ok([first, rest].concat())
            }
            _ => self.scalars(args.iter().filter(|arg| !self.is_void_parameter(arg)).collect_vec()),
        }
    }

    /// Greenplum's `decode(value, sought, result, ..., default)`, in which NULL finds NULL.
    fn decode(&mut self, value: &ast::Expr, cases: &[ast::Expr], mut is_reached_once: bool) -> Result<Expr> {
        let value = self.scalar(value)?;
        let value = self.evaluated_once(value);
        let (pairs, default) = cases.as_chunks::<2>();
        let mut conditions = Vec::new();
        let mut results = vec![Expr::null(Type::Unknown)];
        for [sought, result] in pairs {
            let condition =
                expr::compare(CompareOp::NotDistinct, self.copy_of(&value)?, self.arm(sought, is_reached_once)?)?;
            let [is_taken, is_passed] = if is_reached_once { self.ways_from(&condition) } else { [false; 2] };
            conditions.push(condition);
            results.push(self.arm(result, is_taken)?);
            is_reached_once = is_passed;
        }
        if let [default] = default {
            results[0] = self.arm(default, is_reached_once)?;
        }
        self.recorder.note_unused([&value]);
        let mut results = unify("DECODE", results)?;
        let otherwise = Box::new(results.remove(0));
        self.without_sets("DECODE", Expr::Case { branches: conditions.into_iter().zip(results).collect(), otherwise })
    }

    fn arm(&mut self, arm: &ast::Expr, is_reached_once: bool) -> Result<Expr> {
        if is_reached_once {
            self.note_computed_once(arm);
        }
        self.scalar(arm)
    }

    /// Whether a condition is known to be true, and whether it is known to be false. A binding that makes no further
    /// call goes both ways, and leaves the choice to the next.
    fn ways_from(&mut self, condition: &Expr) -> [bool; 2] {
        if self.is_describing() || self.calls.pending.is_some() {
            return [true; 2];
        }
        // If it fails, it does so again when the statement runs.
        let known = if condition.is_volatile() { None } else { self.constant(condition).ok().flatten() };
        [true, false].map(|truth| known == Some(Value::Bool(truth)))
    }

    /// `make_interval(days => 3)`: the one function that is usually called with names.
    fn interval_from_named_parts(&mut self, call: &Call) -> Result<Option<Expr>> {
        const PARTS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        if call.name != "make_interval" || call.aggregate_syntax().is_some() || call.over.is_some() {
            return Ok(None);
        }
        let named = call.args.iter().map(|arg| match &arg.kind {
            ast::ExprKind::NamedArgument(name, value) => Some((PARTS.iter().position(|part| part == name)?, value)),
            _ => None,
        });
        let given = named.collect::<Option<Vec<_>>>().unwrap_or_default();
        if given.is_empty() || !given.iter().map(|(part, _)| part).all_unique() {
            return Ok(None);
        }
        let mut args = vec![expr::number_literal("0")?; PARTS.len()];
        for (part, value) in given {
            args[part] = self.scalar(value)?;
        }
        expr::call("make_interval", args).map(Some)
    }

    /// That of a relation's row, of an enum, or of a table's column that is of a domain.
    fn oid_of_users_type(&self, value: &Expr) -> Option<u32> {
        let domain = || {
            let (relation, number) = self.columns.origins.get(&value.as_column()?.id)?;
            self.catalog.get(*relation)?.attributes().iter().find(|column| column.number == *number)?.domain
        };
        let of_enum = value.ty().enum_id().map(|_| value.ty().oid());
        self.shapes.row_type_oid(value.ty()).or_else(|| Some(domain()?.0)).or(of_enum)
    }

    pub fn scalar_function(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Expr> {
        self.modifiers.note_call(name, &args);
        self.modifiers.stable_values += usize::from(name == "pg_typeof");
        match (name, args.as_slice()) {
            ("coalesce", [_, ..]) => return self.without_sets("COALESCE", Expr::Coalesce(unify("COALESCE", args)?)),
            _ if name.starts_with("enum_")
                && let Some(value) = self.enum_function(name, &args)? =>
            {
                return Ok(value);
            }
            ("pg_typeof", [arg]) if let Some(oid) = self.oid_of_users_type(arg) => {
                return expr::coerce(
                    Expr::Literal(Value::Int(oid.into()), Type::Oid),
                    Type::Reg(Registry::Type),
                    Coercion::Explicit,
                );
            }
            ("pg_typeof", [arg]) => {
                let ty = arg.ty();
                return Ok(Expr::Literal(expr::reg_value(ty.oid(), &ty.to_string()), Type::Reg(Registry::Type)));
            }
            // Such functions are the binder's own, and trust their arguments.
            _ if name.starts_with('(') => return Err(no_such_function(name, &args)),
            ("user" | "current_role", []) => return self.scalar_function("current_user", args),
            ("current_catalog", []) => return self.scalar_function("current_database", args),
            (
                "bool" | "int2" | "int4" | "int8" | "float4" | "float8" | "text" | "bpchar" | "date" | "timestamptz",
                [arg],
            ) if !matches!(arg.ty(), Type::Record(_)) => {
                let ty = type_name::by_name(name, &[])?.ty;
                self.modifiers.note_cast(arg.ty(), ty);
                let missing = no_such_function(name, &args);
                let cast = expr::coerce(args.remove(0), ty, Coercion::Explicit);
                return cast.map_err(|error| if error.state == SqlState::CANNOT_COERCE { missing } else { error });
            }
            ("set_config", [setting, ..]) => {
                let is_path =
                    matches!(setting, Expr::Literal(Value::Text(name), _) if name.eq_ignore_ascii_case("search_path"));
                self.calls.sets_any = true;
                self.calls.sets_path |= is_path;
                self.calls.sets_time_style |= matches!(setting, Expr::Literal(Value::Text(name), _)
                    if crate::calls::TIME_SETTINGS.contains(&name.to_lowercase().as_str()));
                self.calls.may_set_path |= is_path || !matches!(setting, Expr::Literal(Value::Text(_), _));
            }
            // It is otherwise a constant, which would miss the change.
            ("current_schema", []) if self.calls.may_set_path && !self.recorder.is_on() => {
                let schemas = self.any_function("current_schemas", vec![Expr::FALSE])?;
                return expr::call("subscript", vec![schemas, Expr::Literal(Value::Int(1), Type::Int4)]);
            }
            ("nextval" | "currval" | "setval" | "lastval", _) => return self.sequence_function(name, args),
            ("nullif", [a, b])
                if (a.ty(), b.ty()) == (Type::Numeric, Type::Float4) && self.row_reading.is_earlier() =>
            {
                return expr::coerce(self.any_function(name, args)?, Type::Float4, Coercion::Explicit);
            }
            _ => {}
        }
        if !expr::has_function(name)
            && args.iter().all(|arg| arg.columns().is_empty() && !uses_sequence(arg))
            && let Some(value) = self.session_function(name, &args)?
        {
            return Ok(value);
        }
        if let Some((schema, own_name)) = name.split_once('.')
            && !own_name.contains('.')
            && !expr::has_function(name)
            && self.environment.context().system.as_ref().is_none_or(|system| system.overloads(name).is_empty())
            && self.lacks_schema(schema)
        {
            return Err(no_such_schema(schema));
        }
        self.any_function(name, args)
    }

    pub(super) fn lacks_schema(&self, schema: &str) -> bool {
        !is_reserved(schema) && !self.catalog.has_schema(schema)
    }

    /// Also finds the functions that statements cannot name.
    pub fn any_function(&self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        if self.other_moment.is_some() && self.asks_statements_catalog(name) {
            self.refuse_at_other_moment(&format!("calls {name}"))?;
        }
        let system = self.environment.context().system.as_ref().filter(|_| !expr::has_function(name));
        match system.map(|system| system.overloads(name)).unwrap_or_default().as_slice() {
            [] => self.collations.call(name, args),
            overloads => self.amid_defining_calls(expr::call_system_function(name, overloads, args)?),
        }
    }

    fn session_function(&mut self, name: &str, args: &[Expr]) -> Result<Option<Expr>> {
        // The arguments of any other function are the running query's to compute.
        let nulls: Vec<_> = args.iter().map(|arg| (Value::Null, arg.ty())).collect();
        if self.environment.session_function(name, &nulls).is_none() {
            return Ok(None);
        }
        self.modifiers.stable_values += 1;
        self.calls.tables_read.push(crate::SESSION_SETTINGS);
        if let Some(answer) = self.session_function_in_frame(name)? {
            return Ok(Some(answer));
        }
        let mut values = Vec::new();
        for arg in args {
            values.push((self.value_now(arg)?.unwrap_or(Value::Null), arg.ty()));
        }
        let result = self.environment.session_function(name, &values).transpose()?;
        Ok(result.map(|(value, ty)| Expr::Literal(value, ty)))
    }
}
