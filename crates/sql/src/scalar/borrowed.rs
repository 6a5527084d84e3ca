//! The scalar functions of Snowflake, Redshift and DuckDB that PostgreSQL lacks.

use expr::{Coercion, Expr};
use model::{Interval, Result, SqlError, SqlState, Type, Value};

use super::literal::{quoted, round_time};
use super::{no_such_function, resolve_unknown};
use crate::binder::Binder;
use crate::refusal::refuse;
use crate::scope::unqualified_fields;
use crate::syntax::ast;

/// Those abbreviations of Snowflake's that PostgreSQL lacks.
const ABBREVIATIONS: [(&str, &str); 8] = [
    ("yy", "year"),
    ("yyyy", "year"),
    ("q", "quarter"),
    ("mm", "month"),
    ("wk", "week"),
    ("dd", "day"),
    ("hh", "hour"),
    ("mi", "minute"),
];

impl Binder<'_> {
    pub(super) fn try_cast(&mut self, operand: &ast::Expr, written: &ast::TypeName) -> Result<Expr> {
        let target = self.type_of_cast(written)?;
        refuse(target.domain.is_some(), "TRY_CAST to a domain")?;
        let value = resolve_unknown(self.scalar(operand)?)?;
        let is_plain = |ty: Type| !ty.has_records() && !matches!(ty.element().unwrap_or(ty), Type::Reg(_));
        refuse(!is_plain(value.ty()) || !is_plain(target.ty), "TRY_CAST of a row or of an object's name")?;
        round_time(expr::call("(try_cast)", vec![value, Expr::null(target.ty)])?, target.second_digits)
    }

    /// `dateadd(unit, count, moment)` and `datediff(unit, start, end)`.
    pub(super) fn date_arithmetic(&mut self, name: &str, [unit, first, second]: [&ast::Expr; 3]) -> Result<Expr> {
        let (unit, length) = self.time_unit(name, unit)?;
        let args = self.scalars([first, second])?;
        let missing = no_such_function(name, &[&[quoted(&unit)], &args[..]].concat());
        let moment = |value: &Expr| match value.ty() {
            Type::Timestamp | Type::TimestampTz => Ok(value.clone()),
            Type::Date | Type::Unknown => expr::coerce(value.clone(), Type::Timestamp, Coercion::Implicit),
            _ => Err(missing.clone()),
        };
        let is_within_day = length.micros != 0;
        if name == "dateadd" {
            let span = expr::call("*", vec![Expr::Literal(Value::Interval(length), Type::Interval), args[0].clone()])?;
            let sum = expr::call("+", vec![moment(&args[1])?, span])?;
            let stays_date = args[1].ty() == Type::Date && !is_within_day;
            return if stays_date { expr::coerce(sum, Type::Date, Coercion::Explicit) } else { Ok(sum) };
        }
        let mut ends = expr::unify(name, vec![moment(&args[0])?, moment(&args[1])?])?;
        for end in ends.iter_mut().filter(|end| end.ty() == Type::TimestampTz) {
            *end = match is_within_day {
                // An hour that the clocks skip is not counted.
                true => {
                    let start = expr::call("date_trunc", vec![quoted(&unit), end.clone()])?;
                    expr::call("timezone", vec![quoted("UTC"), start])?
                }
                false => expr::coerce(end.clone(), Type::Timestamp, Coercion::Explicit)?,
            };
        }
        expr::call("(datediff)", [vec![Expr::Literal(Value::Interval(length), Type::Interval)], ends].concat())
    }

    /// The unit's name and length. It is a constant text, or a bare word that names no text.
    fn time_unit(&mut self, function: &str, unit: &ast::Expr) -> Result<(String, Interval)> {
        let word = match &unit.kind {
            ast::ExprKind::Column(name) if name.len() == 1 && !self.names_text(name) => {
                if let Some(recorded) = self.recorder.recorded_if_on() {
                    recorded.constants.insert(unit.id(), (Value::Text(name[0].clone()), Type::Text));
                }
                name[0].clone()
            }
            _ => match self.scalar(unit).and_then(|unit| self.value_now(&unit))? {
                Some(Value::Text(word)) => word.to_lowercase(),
                _ => return Err(SqlError::unsupported(format!("{function} with a unit that is not a constant"))),
            },
        };
        let word = ABBREVIATIONS.iter().find(|(short, _)| *short == word).map_or(&*word, |(_, unit)| unit);
        let unknown = || SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unit \"{word}\" not recognized"));
        Ok((word.to_owned(), expr::unit_length(word).ok_or_else(unknown)?))
    }

    fn names_text(&self, name: &[String]) -> bool {
        let variables = &self.calls.variables;
        let variable = variables.find(name).and_then(|(position, rest)| variables.value(position, rest).ok());
        let mut fields = self.levels.iter().flat_map(|level| unqualified_fields(&level.sources));
        variable.is_some_and(|value| value.ty().is_string())
            || fields.any(|field| field.name == name[0] && field.column.ty.is_string())
    }
}
