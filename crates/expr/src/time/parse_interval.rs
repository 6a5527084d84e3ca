//! Reads intervals: `1 year 2.5 days ago`, SQL's `1-2 3 04:05:06`, and ISO 8601's `P1Y2M3DT4H`.

use model::{Interval, Result};

use super::interval::{self, DAYS_PER_MONTH};
use super::parse_moment::{Flaw, fraction_micros};
use super::unit::Unit;
use super::{DAY, HOUR, MINUTE, SECOND};

pub fn parse(text: &str) -> Result<Interval> {
    let lower = text.trim_ascii().to_ascii_lowercase();
    let mut total = Total::default();
    let outcome = match lower.strip_prefix('p') {
        Some(designators) => total.read_iso(designators),
        None => total.read_words(&lower),
    };
    match outcome.map(|()| interval::checked(total.months, total.days, total.micros)) {
        Ok(Ok(interval)) => Ok(interval),
        Err(Flaw::Syntax) => fail!(INVALID_DATETIME_FORMAT, "invalid input syntax for type interval: \"{text}\""),
        _ => fail!(INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"{text}\""),
    }
}

#[derive(Default)]
struct Total {
    months: i64,
    days: i64,
    micros: i128,
    /// Each unit may appear once.
    seen: Vec<Unit>,
}

impl Total {
    /// Reads from the right, where a number's unit is known before the number.
    fn read_words(&mut self, text: &str) -> Result<(), Flaw> {
        let (mut unit, mut is_ago) = (Unit::Second, false);
        for token in tokens(text)?.iter().rev() {
            if token == "ago" {
                is_ago = true;
            } else if token.starts_with(|c: char| c.is_ascii_alphabetic()) {
                unit = Unit::named(token).ok_or(Flaw::Syntax)?;
            } else if token.contains(':') {
                self.add_clock(token)?;
                unit = Unit::Day;
            } else if let Some((years, months)) = token.rsplit_once('-').filter(|(years, _)| !years.is_empty()) {
                let months = months.parse::<u8>().ok().filter(|&months| months < 12).ok_or(Flaw::Range)?;
                self.add(years, Unit::Year)?;
                self.months += if years.starts_with('-') { -i64::from(months) } else { months.into() };
            } else {
                self.add(token, unit)?;
                if unit == Unit::Hour {
                    unit = Unit::Day;
                }
            }
        }
        if is_ago {
            (self.months, self.days, self.micros) = (-self.months, -self.days, -self.micros);
        }
        if self.seen.is_empty() { Err(Flaw::Syntax) } else { Ok(()) }
    }

    fn read_iso(&mut self, text: &str) -> Result<(), Flaw> {
        let (date, time) = text.split_once('t').unwrap_or((text, ""));
        let date_units = [('y', Unit::Year), ('m', Unit::Month), ('w', Unit::Week), ('d', Unit::Day)];
        let time_units = [('h', Unit::Hour), ('m', Unit::Minute), ('s', Unit::Second)];
        for (part, units) in [(date, &date_units[..]), (time, &time_units[..])] {
            for field in part.split_inclusive(|c: char| c.is_ascii_alphabetic()) {
                let found = units.iter().find_map(|&(letter, unit)| Some((field.strip_suffix(letter)?, unit)));
                let (number, unit) = found.ok_or(Flaw::Syntax)?;
                self.add(number, unit)?;
            }
        }
        if text.is_empty() { Err(Flaw::Syntax) } else { Ok(()) }
    }

    fn mark(&mut self, unit: Unit) -> Result<(), Flaw> {
        if self.seen.contains(&unit) {
            return Err(Flaw::Syntax);
        }
        self.seen.push(unit);
        Ok(())
    }

    fn add(&mut self, number: &str, unit: Unit) -> Result<(), Flaw> {
        self.mark(unit)?;
        let digits = number.strip_prefix(['+', '-']).unwrap_or(number);
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        if digits.is_empty() || !whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit()) {
            return Err(Flaw::Syntax);
        }
        let sign = if number.starts_with('-') { -1 } else { 1 };
        let whole = sign * if whole.is_empty() { 0 } else { whole.parse::<i64>().map_err(|_| Flaw::Range)? };
        let fraction = sign as f64 * format!("0.{fraction}").parse::<f64>().map_err(|_| Flaw::Syntax)?;
        if let Some(length) = unit.micros() {
            self.micros += i128::from(whole) * i128::from(length) + (fraction * length as f64).round() as i128;
            return Ok(());
        }
        let whole = i64::from(i32::try_from(whole).map_err(|_| Flaw::Range)?);
        let (days, fractional_days) = match (unit, unit.months()) {
            (Unit::Day, _) => (whole, fraction),
            (Unit::Week, _) => (whole * 7, fraction * 7.0),
            (Unit::Month, _) => {
                self.months += whole;
                (0, fraction * DAYS_PER_MONTH as f64)
            }
            (Unit::Quarter, _) | (_, None) => return Err(Flaw::Syntax),
            (_, Some(months)) => {
                self.months += whole * months + (fraction * months as f64).round_ties_even() as i64;
                (0, 0.0)
            }
        };
        self.days += days + fractional_days as i64;
        self.micros += (fractional_days.fract() * DAY as f64).round() as i128;
        Ok(())
    }

    /// `h:m`, `h:m:s.f` or `m:s.f`.
    fn add_clock(&mut self, token: &str) -> Result<(), Flaw> {
        [Unit::Hour, Unit::Minute, Unit::Second].into_iter().try_for_each(|unit| self.mark(unit))?;
        let digits = token.strip_prefix(['+', '-']).unwrap_or(token);
        let (clock, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let fields: Result<Vec<u64>, _> = clock.split(':').map(str::parse).collect();
        let (hours, minutes, seconds) = match fields.map_err(|_| Flaw::Syntax)?[..] {
            [minutes, seconds] if digits.contains('.') => (0, minutes, seconds),
            [hours, minutes] => (hours, minutes, 0),
            [hours, minutes, seconds] => (hours, minutes, seconds),
            _ => return Err(Flaw::Syntax),
        };
        if minutes > 59 || seconds > 60 {
            return Err(Flaw::Range);
        }
        let below_hours = minutes as i64 * MINUTE + seconds as i64 * SECOND + fraction_micros(fraction)?;
        let micros = i128::from(hours) * i128::from(HOUR) + i128::from(below_hours);
        self.micros += if token.starts_with('-') { -micros } else { micros };
        Ok(())
    }
}

/// Words, and numbers with their signs and inner punctuation.
fn tokens(text: &str) -> Result<Vec<String>, Flaw> {
    const MAX_TOKENS: usize = 40;
    let mut tokens = Vec::new();
    let mut rest = text;
    loop {
        rest = rest.trim_start_matches(|c: char| c.is_ascii_whitespace() || c == '@' || c == ',');
        if rest.is_empty() {
            return Ok(tokens);
        }
        let (sign, body) = rest.split_at(usize::from(rest.starts_with(['+', '-'])));
        let body = body.trim_ascii_start();
        let is_word = sign.is_empty() && body.starts_with(|c: char| c.is_ascii_alphabetic());
        let belongs = |c: char| if is_word { c.is_ascii_alphabetic() } else { c.is_ascii_digit() || ".:-".contains(c) };
        let end = body.find(|c| !belongs(c)).unwrap_or(body.len());
        if end == 0 || tokens.len() == MAX_TOKENS {
            return Err(Flaw::Syntax);
        }
        tokens.push([sign, &body[..end]].concat());
        rest = &body[end..];
    }
}
