//! Calls: which kind of function a name is, and the functions that SQL gives syntax of their own.

use expr::{Coercion, Expr};
use itertools::Itertools;
use model::{Registry, Result, SqlError, SqlState, Type, Value};
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments};

use super::literal::{digits, quoted, round_time};
use super::{aggregate, unify, window};
use crate::binder::Binder;
use crate::query::returns_set;
use crate::scope::{name_parts, refuse};
use crate::type_name;

/// A call, with everything that may hang on it.
pub(super) struct Call<'a> {
    pub name: String,
    pub args: Vec<&'a ast::Expr>,
    pub star: bool,
    pub distinct: bool,
    pub order_by: &'a [ast::OrderByExpr],
    pub within_group: &'a [ast::OrderByExpr],
    pub filter: Option<&'a ast::Expr>,
    pub over: Option<&'a ast::WindowType>,
}

impl<'a> Call<'a> {
    fn of(function: &'a ast::Function) -> Result<Self> {
        let ast::Function { name, uses_odbc_syntax, parameters, args, within_group, filter, null_treatment, over } =
            function;
        refuse(
            *uses_odbc_syntax || *parameters != FunctionArguments::None || null_treatment.is_some(),
            "this form of call",
        )?;
        let (name, filter, over) = (function_name(name)?, filter.as_deref(), over.as_ref());
        let mut call =
            Call { name, args: Vec::new(), star: false, distinct: false, order_by: &[], within_group, filter, over };
        match args {
            FunctionArguments::None => {}
            FunctionArguments::Subquery(_) => return Err(SqlError::unsupported("this form of call")),
            FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment, args, clauses }) => {
                call.distinct = *duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
                call.star = matches!(args.as_slice(), [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]);
                call.args = if call.star { Vec::new() } else { positional(args)? };
                match clauses.as_slice() {
                    [] => {}
                    [FunctionArgumentClause::OrderBy(keys)] => call.order_by = keys,
                    _ => return Err(SqlError::unsupported("this form of call")),
                }
            }
        }
        Ok(call)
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

pub(crate) fn function_name(name: &ast::ObjectName) -> Result<String> {
    let parts = name_parts(name)?;
    Ok(parts.strip_prefix(&["pg_catalog".to_owned()]).filter(|rest| !rest.is_empty()).unwrap_or(&parts).join("."))
}

pub(crate) fn positional(args: &[FunctionArg]) -> Result<Vec<&ast::Expr>> {
    args.iter()
        .map(|arg| match arg {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(expr),
            FunctionArg::Unnamed(_) => Err(SqlError::unsupported("a whole row as an argument")),
            FunctionArg::Named { .. } | FunctionArg::ExprNamed { .. } => Err(SqlError::unsupported("a named argument")),
        })
        .collect()
}

/// The arguments, if this is a call of `name` with nothing else attached.
pub(crate) fn plain_call<'a>(expr: &'a ast::Expr, name: &str) -> Option<Vec<&'a ast::Expr>> {
    let ast::Expr::Function(function) = expr else { return None };
    let call = Call::of(function).ok()?;
    (call.name == name && call.aggregate_syntax().is_none() && call.over.is_none()).then_some(call.args)
}

pub(crate) fn no_such_function(name: &str, args: &[Expr]) -> SqlError {
    let types: Vec<_> = args.iter().map(|arg| arg.ty().to_string()).collect();
    SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("function {name}({}) does not exist", types.join(", ")))
        .hint("No function matches the given name and argument types. You might need to add explicit type casts.")
}

pub(super) fn wrong_use(message: String) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
}

pub(super) fn trim_function(side: Option<ast::TrimWhereField>) -> &'static str {
    match side {
        None | Some(ast::TrimWhereField::Both) => "btrim",
        Some(ast::TrimWhereField::Leading) => "ltrim",
        Some(ast::TrimWhereField::Trailing) => "rtrim",
    }
}

impl Binder<'_> {
    pub(super) fn function(&mut self, function: &ast::Function) -> Result<Expr> {
        if let Some(interval) = self.interval_from_named_parts(function)? {
            return Ok(interval);
        }
        let call = Call::of(function)?;
        let name = call.name.as_str();
        if aggregate::is_aggregate(name) {
            return self.aggregate(&call);
        }
        if window::is_window_function(name) {
            return self.window_function(&call);
        }
        if let Some(part) = call.aggregate_syntax().or(call.over.map(|_| "OVER")) {
            let args = self.scalars(call.args)?;
            self.scalar_function(name, args)?;
            return Err(wrong_use(format!("{part} specified, but {name} is not an aggregate function")));
        }
        match (name, call.args.as_slice()) {
            ("grouping", [_, ..]) => self.grouping_call(&call.args),
            ("row", _) => Err(SqlError::unsupported("a row as a value")),
            _ if returns_set(name) => {
                let args = self.scalars(call.args)?;
                self.set_in_select_list(name, args)
            }
            ("current_timestamp" | "localtimestamp", [precision])
                if let Some(Ok(digits)) = digits(precision).map(str::parse::<u8>) =>
            {
                round_time(self.scalar_function(name, Vec::new())?, Some(digits))
            }
            _ => {
                let args = self.scalars(call.args)?;
                self.scalar_function(name, args)
            }
        }
    }

    /// `make_interval(days => 3)`: the one function that is usually called with names.
    fn interval_from_named_parts(&mut self, function: &ast::Function) -> Result<Option<Expr>> {
        const PARTS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let ast::Function { name, args: FunctionArguments::List(list), filter: None, over: None, .. } = function else {
            return Ok(None);
        };
        let named = |arg| match arg {
            &FunctionArg::ExprNamed {
                name: ast::Expr::Identifier(ref name),
                arg: FunctionArgExpr::Expr(ref value),
                ..
            }
            | &FunctionArg::Named { ref name, arg: FunctionArgExpr::Expr(ref value), .. } => {
                Some((PARTS.iter().position(|part| *part == name.value)?, value))
            }
            _ => None,
        };
        let given = list.args.iter().map(named).collect::<Option<Vec<_>>>().unwrap_or_default();
        if given.is_empty()
            || !given.iter().map(|(part, _)| part).all_unique()
            || function_name(name)? != "make_interval"
        {
            return Ok(None);
        }
        let mut args = vec![expr::number_literal("0")?; PARTS.len()];
        for (part, value) in given {
            args[part] = self.scalar(value)?;
        }
        expr::call("make_interval", args).map(Some)
    }

    pub fn scalar_function(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Expr> {
        match (name, args.as_slice()) {
            ("coalesce", [_, ..]) => return Ok(Expr::Coalesce(unify("COALESCE", args)?)),
            ("pg_typeof", [arg]) => {
                let ty = arg.ty();
                return Ok(Expr::Literal(expr::reg_value(ty.oid(), &ty.to_string()), Type::Reg(Registry::Type)));
            }
            // Such functions are the binder's own, and trust their arguments.
            _ if name.starts_with('(') => return Err(no_such_function(name, &args)),
            ("user", []) => return self.scalar_function("current_user", args),
            ("current_catalog", []) => return self.scalar_function("current_database", args),
            ("bool" | "int2" | "int4" | "int8" | "float4" | "float8" | "text" | "date" | "timestamptz", [_]) => {
                return expr::coerce(args.remove(0), type_name::by_name(name, &[])?.ty, Coercion::Explicit);
            }
            _ => {}
        }
        if !expr::has_function(name)
            && args.iter().all(|arg| arg.columns().is_empty())
            && let Some(value) = self.session_function(name, &args)?
        {
            return Ok(value);
        }
        let system = self.environment.context().system.as_ref().filter(|_| !expr::has_function(name));
        match system.map(|system| system.overloads(name)).unwrap_or_default().as_slice() {
            [] => expr::call(name, args),
            overloads => expr::inquire(name, overloads, args),
        }
    }

    fn session_function(&mut self, name: &str, args: &[Expr]) -> Result<Option<Expr>> {
        let mut values = Vec::new();
        for arg in args {
            values.push((self.constant(arg)?.unwrap_or(Value::Null), arg.ty()));
        }
        let result = self.environment.session_function(name, &values).transpose()?;
        Ok(result.map(|(value, ty)| Expr::Literal(value, ty)))
    }

    pub(super) fn special_function(&mut self, node: &ast::Expr) -> Result<Expr> {
        use ast::Expr as Node;
        match node {
            Node::Extract { field, syntax: ast::ExtractSyntax::From, expr } => {
                let field = match field {
                    ast::DateTimeField::Custom(name) => name.value.clone(),
                    known => known.to_string(),
                };
                expr::call("extract", vec![quoted(field.to_lowercase()), self.scalar(expr)?])
            }
            Node::AtTimeZone { timestamp, time_zone } => self.call("timezone", [&**time_zone, timestamp]),
            Node::Position { expr, r#in } => self.call("position", [&**r#in, expr]),
            Node::Substring { expr, substring_from, substring_for, special: _, shorthand: _ } => {
                let mut args =
                    self.scalars([expr].into_iter().chain(substring_from).chain(substring_for).map(|arg| &**arg))?;
                if substring_from.is_none() && substring_for.is_some() {
                    args.insert(1, expr::number_literal("1")?);
                }
                expr::call("substring", args)
            }
            Node::Trim { trim_where, trim_what, expr, trim_characters } => {
                let characters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.call(trim_function(*trim_where), [&**expr].into_iter().chain(characters))
            }
            Node::Overlay { expr, overlay_what, overlay_from, overlay_for } => self
                .call("overlay", [expr, overlay_what, overlay_from].into_iter().chain(overlay_for).map(|arg| &**arg)),
            Node::Tuple(_) => Err(SqlError::unsupported("a row as a value")),
            Node::Array(array) => self.array(array, None),
            Node::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            _ => Err(SqlError::unsupported("this kind of expression")),
        }
    }
}
