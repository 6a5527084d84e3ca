//! Literals and casts.

use expr::{Coercion, Expr};
use model::{Registry, Result, SqlError, Type, Value};

use crate::binder::Binder;
use crate::interval_fields::interval_with_fields;
use crate::refusal::refuse;
use crate::syntax::ast;
use crate::type_name;

/// A quoted literal, whose type its context decides.
pub(super) fn quoted(text: impl Into<String>) -> Expr {
    Expr::Literal(Value::Text(text.into()), Type::Unknown)
}

pub(super) fn literal(value: &ast::Literal) -> Result<Expr> {
    match value {
        ast::Literal::Number(digits) => expr::number_literal(digits),
        ast::Literal::Text(text) => Ok(quoted(text)),
        ast::Literal::Bool(value) => Ok(Expr::Literal(Value::Bool(*value), Type::Bool)),
        ast::Literal::Null => Ok(Expr::null(Type::Unknown)),
    }
}

impl Binder<'_> {
    pub(super) fn cast(&mut self, operand: &ast::Expr, written: &ast::TypeName) -> Result<Expr> {
        if let ast::ExprKind::Literal(ast::Literal::Text(text)) = &operand.kind
            && let [fields, precision @ ..] = written.modifiers.as_slice()
            && written.name == "interval"
            && !written.is_array
        {
            let interval = interval_with_fields(text, *fields)?;
            return self.round_interval(interval, precision.first().copied());
        }
        if written.name == "record" && !written.is_array {
            let row = self.scalar(operand)?;
            refuse(!matches!(row.ty(), Type::Record(_)), &format!("a cast of {} to record", row.ty()))?;
            return Ok(row);
        }
        let target = self.type_of_cast(written).map_err(|error| match self.row_type(written) {
            Some(_) => SqlError::unsupported("a cast to a table's row type"),
            None => error,
        })?;
        let input = match &operand.kind {
            ast::ExprKind::Array(_) if matches!(written.name.as_str(), "oidvector" | "int2vector") => {
                return Err(SqlError::unsupported(format!("making an {} with ARRAY", written.name)));
            }
            ast::ExprKind::Array(items) => self.array(items, target.ty.element())?,
            // A stored constant names a built-in function, whatever users have defined since.
            ast::ExprKind::Literal(ast::Literal::Text(text))
                if matches!(target.ty, Type::Reg(Registry::Proc | Registry::Procedure))
                    && self.is_in_stored_text()
                    && self.has_users_namesake(text)
                    && text.split('(').next().is_some_and(|name| !name.contains('.')) =>
            {
                self.scalar(
                    &ast::ExprKind::Literal(ast::Literal::Text(format!("pg_catalog.{}", text.trim_start()))).into(),
                )?
            }
            _ => self.scalar(operand)?,
        };
        self.modifiers.note_cast(input.ty(), target.ty);
        let is_computed = input.ty() != Type::Unknown && self.will_run();
        let of_name = self.collations.of_name_among(std::slice::from_ref(&input));
        let cast = round_time(expr::coerce(input, target.ty, Coercion::Explicit)?, target.second_digits)?;
        // A quoted name that means nothing is an error even if no row comes to need it. A computed one waits for a row.
        if matches!(target.ty, Type::Reg(_))
            && !cast.is_volatile()
            && let Some(value) =
                self.constant(&cast).or_else(|error| if is_computed { Ok(None) } else { Err(error) })?
        {
            return Ok(Expr::Literal(value, target.ty));
        }
        let cast = self.within_domain(cast, target.domain)?;
        Ok(self.collations.keeping(of_name, cast))
    }

    /// Rounds a constant to so many digits of a second. Halves go away from zero.
    fn round_interval(&mut self, interval: Expr, digits: Option<i32>) -> Result<Expr> {
        let Some(digits @ 0..6) = digits else { return Ok(interval) };
        let Some(Value::Interval(mut value)) = self.constant(&interval)? else { return Ok(interval) };
        let unit = 10_i64.pow(6 - digits as u32);
        value.micros = value.micros.saturating_add(value.micros.signum() * unit / 2) / unit * unit;
        Ok(Expr::Literal(Value::Interval(value), Type::Interval))
    }
}

pub(crate) fn round_time(time: Expr, digits: Option<u8>) -> Result<Expr> {
    let Some(digits) = type_name::rounded_digits(digits) else { return Ok(time) };
    expr::call("(round_seconds)", vec![time, Expr::Literal(Value::Int(digits.into()), Type::Int4)])
}
