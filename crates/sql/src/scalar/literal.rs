//! Literals and casts.

use expr::{Coercion, Expr};
use model::{Result, SqlError, SqlState, Type, Value};
use sqlparser::ast::{self, DateTimeField};

use crate::binder::Binder;
use crate::scope::refuse;
use crate::type_name;

pub(super) fn digits(expr: &ast::Expr) -> Option<&str> {
    match expr {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, false), .. }) => Some(digits),
        _ => None,
    }
}

/// A quoted literal, whose type its context decides.
pub(super) fn quoted(text: impl Into<String>) -> Expr {
    Expr::Literal(Value::Text(text.into()), Type::Unknown)
}

impl Binder<'_> {
    pub(super) fn literal(&mut self, value: &ast::Value) -> Result<Expr> {
        match value {
            ast::Value::Number(digits, false) => expr::number_literal(digits),
            ast::Value::SingleQuotedString(text)
            | ast::Value::EscapedStringLiteral(text)
            | ast::Value::UnicodeStringLiteral(text)
            | ast::Value::DollarQuotedString(ast::DollarQuotedString { value: text, tag: _ }) => Ok(quoted(text)),
            ast::Value::NationalStringLiteral(text) => expr::coerce(quoted(text), Type::Char(None), Coercion::Explicit),
            ast::Value::Boolean(value) => Ok(Expr::Literal(Value::Bool(*value), Type::Bool)),
            ast::Value::Null => Ok(Expr::null(Type::Unknown)),
            ast::Value::Placeholder(spelling) => self.parameter(spelling),
            _ => Err(SqlError::unsupported(format!("the literal {value}"))),
        }
    }

    /// `type 'text'`. Unlike in a cast, `char` here has no length.
    pub(super) fn typed_literal(&mut self, text: Expr, data_type: &ast::DataType) -> Result<Expr> {
        match data_type {
            _ if text.ty() != Type::Unknown => {
                Err(crate::syntax::syntax_error("syntax error: a type must be followed by a quoted literal"))
            }
            ast::DataType::Char(None) | ast::DataType::Character(None) => {
                expr::coerce(text, Type::Char(None), Coercion::Explicit)
            }
            _ => self.cast(text, data_type),
        }
    }

    pub(super) fn cast(&mut self, input: Expr, data_type: &ast::DataType) -> Result<Expr> {
        let target = type_name::resolve(data_type)?;
        let cast = round_time(expr::coerce(input, target.ty, Coercion::Explicit)?, target.second_digits)?;
        // A name that means nothing is an error even if no row comes to need it.
        if matches!(target.ty, Type::Reg(_))
            && !cast.is_volatile()
            && let Some(value) = self.constant(&cast)?
        {
            return Ok(Expr::Literal(value, target.ty));
        }
        self.note_declared(&cast, target.second_digits);
        Ok(cast)
    }

    /// `INTERVAL 'text' [field [TO field]]`. The last field is the unit of a bare number, and all finer ones are cut.
    pub(super) fn interval(&mut self, interval: &ast::Interval) -> Result<Expr> {
        let ast::Interval { value, leading_field, leading_precision, last_field, fractional_seconds_precision } =
            interval;
        refuse(leading_precision.is_some() || fractional_seconds_precision.is_some(), "an interval's precision")?;
        let Expr::Literal(Value::Text(text), Type::Unknown) = self.scalar(value)? else {
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, "syntax error: INTERVAL needs a quoted literal"));
        };
        let read = |text: String| expr::coerce(quoted(text), Type::Interval, Coercion::Explicit);
        let Some(finest) = last_field.as_ref().or(leading_field.as_ref()) else { return read(text) };
        let (text, unit) = (text.trim(), finest.to_string().to_lowercase());
        let value = match text.rsplit(' ').next().is_some_and(|last| last.parse::<f64>().is_ok()) {
            true if *finest == DateTimeField::Hour && text.split(' ').count() == 2 => read(format!("{text}:00"))?,
            true => read(format!("{text} {unit}"))?,
            false
                if *leading_field == Some(DateTimeField::Minute)
                    && last_field.is_some()
                    && text.matches(':').count() == 1 =>
            {
                read(text.strip_prefix('-').map_or_else(|| format!("0:{text}"), |rest| format!("-0:{rest}")))?
            }
            false => read(text.to_owned())?,
        };
        let is_exact = *finest == DateTimeField::Second || text.parse::<i64>().is_ok();
        if is_exact { Ok(value) } else { expr::call("date_trunc", vec![quoted(unit), value]) }
    }
}

pub(crate) fn round_time(time: Expr, digits: Option<u8>) -> Result<Expr> {
    let Some(digits) = digits else { return Ok(time) };
    expr::call("(round_seconds)", vec![time, Expr::Literal(Value::Int(digits.into()), Type::Int4)])
}
