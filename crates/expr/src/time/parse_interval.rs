//! Reads intervals: `1 year 2.5 days ago`, SQL's `1-2 3 04:05:06`, and ISO 8601's `P1Y2M3DT4H` and `P0001-02-03T04:05`.

use model::{Interval, Result};

use super::interval::{self, DAYS_PER_MONTH};
use super::tokens::{self, Flaw, Token, take, tokens};
use super::unit::Unit;
use super::{DAY, HOUR};

const SECONDS_AND_BELOW: [Unit; 3] = [Unit::Second, Unit::Millisecond, Unit::Microsecond];
const ISO_DATE_UNITS: [(char, Unit); 4] = [('Y', Unit::Year), ('M', Unit::Month), ('D', Unit::Day), ('W', Unit::Week)];
const ISO_TIME_UNITS: [(char, Unit); 3] = [('H', Unit::Hour), ('M', Unit::Minute), ('S', Unit::Second)];

pub fn parse(text: &str) -> Result<Interval> {
    let total = match text.strip_prefix('P') {
        Some(designators) => Total::of_iso(designators),
        None => Total::of_words(&text.to_ascii_lowercase()),
    };
    match total {
        Ok(Total { years, months, days, micros }) => {
            interval::checked(i64::from(years) * 12 + i64::from(months), days.into(), micros.into())
        }
        Err(Flaw::Syntax) => fail!(INVALID_DATETIME_FORMAT, "invalid input syntax for type interval: \"{text}\""),
        Err(_) => fail!(INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"{text}\""),
    }
}

/// A number of some unit. Both parts have its sign.
#[derive(Clone, Copy)]
struct Amount {
    whole: i64,
    fraction: f64,
}

#[derive(Default)]
struct Total {
    years: i32,
    months: i32,
    days: i32,
    micros: i64,
}

fn accumulate<T: TryFrom<i128> + Into<i128> + Copy>(total: &mut T, count: i64, length: i64) -> Result<(), Flaw> {
    let fit = |value: i128| T::try_from(value).map_err(|_| Flaw::Range);
    let term: i128 = fit(i128::from(count) * i128::from(length))?.into();
    *total = fit((*total).into() + term)?;
    Ok(())
}

impl Total {
    /// Reads from the right, where a number's unit is known before the number.
    fn of_words(text: &str) -> Result<Self, Flaw> {
        let mut total = Total::default();
        let mut unit = Some(Unit::Second);
        let mut is_ago = false;
        let mut seen = Vec::new();
        for &token in tokens(text)?.iter().rev() {
            let (is_negative, digits) = match token {
                Token::Word(word) => {
                    is_ago |= word == "ago";
                    unit = if word == "ago" { None } else { Some(Unit::named(word).ok_or(Flaw::Syntax)?) };
                    continue;
                }
                Token::Signed { is_negative, digits } => (is_negative, digits),
                Token::Number(digits) | Token::Clock(digits) | Token::Compound(digits) => (false, digits),
            };
            let given = if digits.contains(':') {
                let read = total.read_clock(is_negative, digits);
                read.map_err(|flaw| if matches!(token, Token::Clock(_)) { flaw } else { Flaw::Syntax })?;
                unit = Some(Unit::Day);
                [&[Unit::Hour, Unit::Minute][..], &SECONDS_AND_BELOW].concat()
            } else {
                let amount = read_amount(is_negative, digits, &mut unit)?;
                let given = unit.ok_or(Flaw::Syntax)?;
                total.add(amount, given)?;
                if given == Unit::Hour {
                    unit = Some(Unit::Day);
                }
                if given == Unit::Second && amount.fraction != 0.0 { SECONDS_AND_BELOW.to_vec() } else { vec![given] }
            };
            if given.iter().any(|unit| seen.contains(unit)) {
                return Err(Flaw::Syntax);
            }
            seen.extend(given);
        }
        match (seen.is_empty(), is_ago) {
            (true, _) => Err(Flaw::Syntax),
            (_, true) => total.negated().ok_or(Flaw::Range),
            _ => Ok(total),
        }
    }

    fn negated(self) -> Option<Self> {
        Some(Total {
            years: self.years.checked_neg()?,
            months: self.months.checked_neg()?,
            days: self.days.checked_neg()?,
            micros: self.micros.checked_neg()?,
        })
    }

    /// As in PostgreSQL, a clock replaces the time that fractions of days to its right had made.
    fn read_clock(&mut self, is_negative: bool, text: &str) -> Result<(), Flaw> {
        let (hours, micros) = tokens::clock(text)?;
        // The least time has no positive counterpart, so each part takes the sign before they are added.
        let sign = if is_negative { -1 } else { 1 };
        self.micros = sign * micros;
        accumulate(&mut self.micros, sign * hours, HOUR)
    }

    fn of_iso(text: &str) -> Result<Self, Flaw> {
        if text.is_empty() {
            return Err(Flaw::Syntax);
        }
        let mut total = Total::default();
        let mut parts = text.split('T');
        total.read_iso_part(parts.next().unwrap_or_default(), &ISO_DATE_UNITS, '-')?;
        parts.try_for_each(|time| total.read_iso_part(time, &ISO_TIME_UNITS, ':'))?;
        Ok(total)
    }

    /// Numbers with their units' letters; or up to three without, which are separated or else run together.
    fn read_iso_part(&mut self, text: &str, units: &[(char, Unit)], separator: char) -> Result<(), Flaw> {
        let mut rest = text;
        let mut is_first = true;
        while !rest.is_empty() {
            let amount = take_iso_amount(&mut rest)?;
            match units.iter().find(|(letter, _)| rest.starts_with(*letter)) {
                Some(&(_, unit)) => self.add(amount, unit)?,
                None if is_first => return self.read_iso_positions(text, units, separator),
                None => return Err(Flaw::Syntax),
            }
            rest = &rest[1..];
            is_first = false;
        }
        Ok(())
    }

    fn read_iso_positions(&mut self, text: &str, units: &[(char, Unit)], separator: char) -> Result<(), Flaw> {
        let is_date = separator == '-';
        let width = text.trim_start_matches('-').bytes().take_while(u8::is_ascii_digit).count();
        let mut rest = text;
        for (position, &(_, unit)) in units[..3].iter().enumerate() {
            let amount = take_iso_amount(&mut rest)?;
            if position == 0 && rest.is_empty() && width == if is_date { 8 } else { 6 } {
                let wholes = [amount.whole / 10_000, amount.whole / 100 % 100, amount.whole % 100];
                for (whole, &(_, unit)) in wholes.into_iter().zip(units) {
                    self.add(Amount { whole, fraction: 0.0 }, unit)?;
                }
                // PostgreSQL takes the fraction of `T040506.7` for one of a microsecond.
                return self.add(Amount { whole: 0, ..amount }, if is_date { Unit::Day } else { Unit::Microsecond });
            }
            if !rest.is_empty() && !rest.starts_with(separator) {
                break;
            }
            self.add(amount, unit)?;
            match rest.get(1..) {
                Some(after) => rest = after,
                None => return Ok(()),
            }
        }
        Err(Flaw::Syntax)
    }

    /// The fraction of a year becomes whole months, and that of a month, week or day becomes days and time.
    fn add(&mut self, Amount { whole, fraction }: Amount, unit: Unit) -> Result<(), Flaw> {
        match (unit, unit.micros(), unit.months()) {
            (_, Some(length), _) => {
                accumulate(&mut self.micros, whole, length)?;
                self.add_micros(fraction * length as f64)
            }
            // A fraction that rounds to a whole day stays time, as 24 hours.
            (Unit::Day, ..) => {
                accumulate(&mut self.days, whole, 1)?;
                self.add_micros(fraction * DAY as f64)
            }
            (Unit::Week, ..) => {
                accumulate(&mut self.days, whole, 7)?;
                self.add_days(fraction * 7.0)
            }
            (Unit::Month, ..) => {
                accumulate(&mut self.months, whole, 1)?;
                self.add_days(fraction * DAYS_PER_MONTH as f64)
            }
            (_, _, Some(months @ 12..)) => {
                let years = months / 12;
                accumulate(&mut self.years, whole, years)?;
                accumulate(&mut self.months, (fraction * years as f64 * 12.0).round_ties_even() as i64, 1)
            }
            _ => Err(Flaw::Syntax),
        }
    }

    fn add_days(&mut self, days: f64) -> Result<(), Flaw> {
        accumulate(&mut self.days, days as i64, 1)?;
        self.add_micros(days.fract() * DAY as f64)
    }

    /// Halves go towards zero.
    fn add_micros(&mut self, micros: f64) -> Result<(), Flaw> {
        let rounded = if micros.fract().abs() > 0.5 { micros.round() } else { micros.trunc() };
        accumulate(&mut self.micros, rounded as i64, 1)
    }
}

/// Reads `5`, `2.5` or SQL's years and months, `1-2`, which sets the unit.
fn read_amount(is_negative: bool, mut text: &str, unit: &mut Option<Unit>) -> Result<Amount, Flaw> {
    let mut whole = match take(&mut text, 0, |byte| byte.is_ascii_digit()) {
        "" => 0,
        digits => digits.parse::<u64>().map(i128::from).map_err(|_| Flaw::Range)?,
    };
    if let Some(after) = text.strip_prefix('-') {
        text = after;
        match tokens::take_integer(&mut text)? {
            12.. => return Err(Flaw::Range),
            months if text.is_empty() => whole = whole * 12 + i128::from(months),
            _ => return Err(Flaw::Syntax),
        }
        *unit = Some(Unit::Month);
    }
    let sign = if is_negative { -1 } else { 1 };
    let whole = i64::try_from(whole * sign).map_err(|_| Flaw::Range)?;
    Ok(Amount { whole, fraction: tokens::fraction(text)? * sign as f64 })
}

/// Takes a number that may have a minus, a point and an exponent.
fn take_iso_amount(rest: &mut &str) -> Result<Amount, Flaw> {
    const MAX_MAGNITUDE: f64 = 1e15;
    let text = *rest;
    take(rest, usize::from(text.starts_with('-')), |byte| byte.is_ascii_digit() || byte == b'.');
    if let [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] = rest.as_bytes() {
        take(rest, 2, |byte| byte.is_ascii_digit());
    }
    match text[..text.len() - rest.len()].parse::<f64>() {
        Ok(value) if value.abs() <= MAX_MAGNITUDE => Ok(Amount { whole: value as i64, fraction: value.fract() }),
        Ok(value) if value.is_finite() => Err(Flaw::Range),
        _ => Err(Flaw::Syntax),
    }
}
