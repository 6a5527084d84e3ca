//! The fields that may follow an interval's literal, as in `INTERVAL '4:30' HOUR TO MINUTE`.

use expr::{Coercion, Expr};
use model::{Result, Type, Value};

/// The bit that stands for each field in an interval's first type modifier, finest first.
pub(crate) const INTERVAL_FIELDS: [(&str, i32); 6] =
    [("second", 1 << 12), ("minute", 1 << 11), ("hour", 1 << 10), ("day", 1 << 3), ("month", 1 << 1), ("year", 1 << 2)];

/// `INTERVAL 'text' field [TO field]`. The last field is the unit of a bare number, and all finer ones are cut.
pub(crate) fn interval_with_fields(text: &str, mask: i32) -> Result<Expr> {
    let quoted = |text: String| Expr::Literal(Value::Text(text), Type::Unknown);
    let read = |text: String| expr::coerce(quoted(text), Type::Interval, Coercion::Explicit);
    let fields: Vec<_> = INTERVAL_FIELDS.iter().filter(|(_, bit)| mask & bit != 0).map(|(name, _)| *name).collect();
    let Some(&unit) = fields.first().filter(|_| fields.len() < INTERVAL_FIELDS.len()) else {
        return read(text.to_owned());
    };
    let text = text.trim();
    let value = match text.rsplit(' ').next().is_some_and(|last| last.parse::<f64>().is_ok()) {
        true if unit == "hour" && text.split(' ').count() == 2 => read(format!("{text}:00"))?,
        true => read(format!("{text} {unit}"))?,
        false if fields == ["second", "minute"] && text.matches(':').count() == 1 => {
            let with_hours = |word: &str| match word.find(|digit: char| digit.is_ascii_digit()) {
                Some(start) if word.contains(':') => format!("{}0:{}", &word[..start], &word[start..]),
                _ => word.to_owned(),
            };
            read(text.split(' ').map(with_hours).collect::<Vec<_>>().join(" "))?
        }
        false => read(text.to_owned())?,
    };
    let is_exact = unit == "second" || text.parse::<i64>().is_ok();
    if is_exact { Ok(value) } else { expr::call("date_trunc", vec![quoted(unit.to_owned()), value]) }
}
