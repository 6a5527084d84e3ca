//! Reads dates, times and timestamps in the spellings that PostgreSQL accepts with `DateStyle` at `ISO, MDY`.
//!
//! The text is cut into fields, each of which shows by its shape what it is. Only the date's numbers depend on their
//! order, so those are collected and assigned last.

use model::{Result, Type};

use super::calendar::{Civil, DAY_NAMES, MONTH_NAMES, days_from_civil};
use super::zone::{Zone, parse_offset};
use super::*;
use crate::context::Clock;

pub enum Flaw {
    Syntax,
    Range,
    Offset,
    Zone(String),
}

/// Reads a value of one of the four types.
pub fn parse(text: &str, ty: Type, clock: &Clock) -> Result<i64> {
    let lower = text.trim_ascii().to_ascii_lowercase();
    match (lower.as_str(), ty) {
        ("infinity", Type::Date) => return Ok(DATE_INFINITY),
        ("-infinity", Type::Date) => return Ok(DATE_MINUS_INFINITY),
        ("infinity", Type::Timestamp | Type::TimestampTz) => return Ok(i64::MAX),
        ("-infinity", Type::Timestamp | Type::TimestampTz) => return Ok(i64::MIN),
        _ => {}
    }
    let mut fields = Fields { wants_time: ty == Type::Time, ..Fields::default() };
    let (days, time) = match fields.read(&lower, clock).and_then(|()| Ok((fields.date()?, fields.time()?))) {
        Ok(parts) => parts,
        Err(Flaw::Syntax) => {
            let name = ty.to_string().replace(" without time zone", "");
            return fail!(INVALID_DATETIME_FORMAT, "invalid input syntax for type {name}: \"{text}\"");
        }
        Err(Flaw::Range) => return fail!(DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"{text}\""),
        Err(Flaw::Offset) => {
            return fail!(INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range: \"{text}\"");
        }
        Err(Flaw::Zone(name)) => return fail!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" not recognized"),
    };
    let value = match ty {
        Type::Time => Ok(time),
        Type::Date => checked_date(days),
        Type::Timestamp => timestamp_at(days, time),
        _ => timestamp_at(days, time).and_then(|local| fields.zone.as_ref().unwrap_or(&clock.zone).to_instant(local)),
    };
    value.map_err(|error| error!(DATETIME_FIELD_OVERFLOW, "{}: \"{text}\"", error.message))
}

/// Whether the text's meaning may depend on when it is read.
pub fn mentions_present(text: &str) -> bool {
    let lower = text.to_ascii_lowercase();
    ["now", "today", "tomorrow", "yesterday"].iter().any(|word| lower.contains(word))
}

/// The digits after a second's point, rounded to microseconds.
pub fn fraction_micros(digits: &str) -> Result<i64, Flaw> {
    if !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Flaw::Syntax);
    }
    let fraction: f64 = format!("0.{digits}").parse().map_err(|_| Flaw::Syntax)?;
    Ok((fraction * SECOND as f64).round_ties_even() as i64)
}

#[derive(Default)]
struct Fields<'a> {
    wants_time: bool,
    /// The date's numbers as they were written, since the length of one tells whether it is the year.
    numbers: Vec<&'a str>,
    named_month: Option<i64>,
    /// A date that was given whole, such as `today`.
    days: Option<i64>,
    time: Option<i64>,
    is_afternoon: Option<bool>,
    is_before_christ: bool,
    zone: Option<Zone>,
}

fn set<T>(field: &mut Option<T>, value: T) -> Result<(), Flaw> {
    if field.replace(value).is_some() { Err(Flaw::Syntax) } else { Ok(()) }
}

fn number(digits: &str) -> Result<i64, Flaw> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Flaw::Syntax);
    }
    digits.parse::<i32>().map(i64::from).map_err(|_| Flaw::Range)
}

fn position_of(word: &str, names: &[&str]) -> Option<i64> {
    let is_short = word.len() == 3 || ["sept", "tues", "weds", "thur", "thurs"].contains(&word);
    let matches =
        |name: &&str| name.eq_ignore_ascii_case(word) || is_short && name[..3].eq_ignore_ascii_case(&word[..3]);
    names.iter().position(matches).map(|position| position as i64)
}

fn span(text: &str, belongs: impl Fn(char) -> bool) -> usize {
    text.find(|c| !belongs(c)).unwrap_or(text.len())
}

impl<'a> Fields<'a> {
    fn read(&mut self, mut rest: &'a str, clock: &Clock) -> Result<(), Flaw> {
        if !rest.is_ascii() || rest.len() > 256 {
            return Err(Flaw::Syntax);
        }
        while let Some(first) = rest.chars().next() {
            let length = match first {
                '0'..='9' => self.read_digits(rest)?,
                'a'..='z' => self.read_word(rest, clock)?,
                '+' | '-' if self.time.is_some() || self.has_date() => {
                    let length = 1 + span(&rest[1..], |c| c.is_ascii_digit() || c == ':');
                    let offset = parse_offset(&rest[..length]).filter(|offset| offset.abs() < 16 * HOUR);
                    let flaw = if length == 1 { Flaw::Syntax } else { Flaw::Offset };
                    set(&mut self.zone, Zone::Fixed(offset.ok_or(flaw)?))?;
                    length
                }
                '-' if self.numbers.is_empty() && self.named_month.is_none() => return Err(Flaw::Syntax),
                _ => 1,
            };
            rest = &rest[length..];
        }
        Ok(())
    }

    fn has_date(&self) -> bool {
        self.days.is_some() || self.numbers.len() + usize::from(self.named_month.is_some()) >= 3
    }

    fn read_digits(&mut self, rest: &'a str) -> Result<usize, Flaw> {
        let (digits, after) = rest.split_at(span(rest, |c| c.is_ascii_digit()));
        let is_packed_time =
            (self.has_date() || self.wants_time && self.numbers.is_empty()) && matches!(digits.len(), 4 | 6);
        if after.starts_with(':') || is_packed_time && (self.has_date() || !after.starts_with(['-', '/'])) {
            let length = span(rest, |c| c.is_ascii_digit() || c == ':' || c == '.');
            self.read_time(&rest[..length])?;
            return Ok(length);
        }
        if self.numbers.is_empty() && self.named_month.is_none() && digits.len() >= 6 && !after.starts_with('-') {
            let (year, month_and_day) = digits.split_at(digits.len() - 4);
            let (month, day) = month_and_day.split_at(2);
            self.numbers = vec![year, month, day];
            // A two-digit year would otherwise be taken for the month.
            self.days = Some(self.assemble(year, number(month)?, day)?).filter(|_| year.len() == 2);
            return Ok(digits.len());
        }
        self.numbers.push(digits);
        // Within a date a hyphen is a separator, even if the time came first.
        Ok(digits.len() + usize::from(!self.has_date() && after.starts_with('-')))
    }

    fn read_time(&mut self, text: &str) -> Result<(), Flaw> {
        let (clock, fraction) = text.split_once('.').unwrap_or((text, ""));
        let parts: Vec<&str> = match clock.len() {
            _ if clock.contains(':') => clock.split(':').collect(),
            4 => vec![&clock[..2], &clock[2..], "0"],
            _ => vec![&clock[..2], &clock[2..4], &clock[4..]],
        };
        let (hours, minutes, seconds) = match parts[..] {
            [minutes, seconds] if text.contains('.') => (0, number(minutes)?, number(seconds)?),
            [hours, minutes] => (number(hours)?, number(minutes)?, 0),
            [hours, minutes, seconds] => (number(hours)?, number(minutes)?, number(seconds)?),
            _ => return Err(Flaw::Syntax),
        };
        if hours > 24 || minutes > 59 || seconds > 60 {
            return Err(Flaw::Range);
        }
        set(&mut self.time, hours * HOUR + minutes * MINUTE + seconds * SECOND + fraction_micros(fraction)?)
    }

    fn read_word(&mut self, rest: &'a str, clock: &Clock) -> Result<usize, Flaw> {
        let (word, after) = rest.split_at(span(rest, |c| c.is_ascii_lowercase()));
        let today = || clock.local_now().div_euclid(DAY);
        if let Some(month) = position_of(word, &MONTH_NAMES) {
            set(&mut self.named_month, month + 1)?;
            return Ok(word.len());
        }
        match word {
            "t" if self.wants_time && self.has_date() => return Err(Flaw::Syntax),
            "t" | "at" | "on" | "ad" => {}
            "am" | "pm" => set(&mut self.is_afternoon, word == "pm")?,
            "bc" => self.is_before_christ = true,
            "allballs" => set(&mut self.time, 0)?,
            "today" => set(&mut self.days, today())?,
            "tomorrow" => set(&mut self.days, today() + 1)?,
            "yesterday" => set(&mut self.days, today() - 1)?,
            "epoch" => {
                set(&mut self.days, 0)?;
                set(&mut self.zone, Zone::Utc)?;
            }
            "now" => {
                set(&mut self.days, today())?;
                set(&mut self.time, clock.local_now().rem_euclid(DAY))?;
                set(&mut self.zone, Zone::Fixed(clock.zone.offset_at(clock.transaction_start)))?;
            }
            "j" => {
                let digits = &after[..span(after, |c| c.is_ascii_digit())];
                set(&mut self.days, number(digits)? - JULIAN_1970)?;
                return Ok(1 + digits.len());
            }
            _ if !self.wants_time && position_of(word, &DAY_NAMES).is_some() => {}
            _ => {
                let name = &rest[..span(rest, |c| c.is_ascii_alphanumeric() || "/_+-:".contains(c))];
                let flaw = || if name.contains('/') { Flaw::Zone(name.to_owned()) } else { Flaw::Syntax };
                set(&mut self.zone, Zone::named_or_abbreviated(name).map_err(|_| flaw())?)?;
                return Ok(name.len());
            }
        }
        Ok(word.len())
    }

    fn year(&self, digits: &str) -> Result<i64, Flaw> {
        match number(digits)? {
            year if digits.len() <= 2 && !self.is_before_christ => Ok(year + if year < 70 { 2000 } else { 1900 }),
            0 => Err(Flaw::Range),
            year => Ok(if self.is_before_christ { 1 - year } else { year }),
        }
    }

    fn assemble(&self, year: &str, month: i64, day: &str) -> Result<i64, Flaw> {
        let date = Civil { year: self.year(year)?, month, day: number(day)? };
        if date.is_valid() { Ok(date.days()) } else { Err(Flaw::Range) }
    }

    fn date(&self) -> Result<i64, Flaw> {
        match (self.days, self.named_month, &self.numbers[..]) {
            (Some(days), None, [] | [_, _, _]) => Ok(days),
            (None, None, []) if self.wants_time => Ok(0),
            (None, Some(month), [year, day]) if year.len() > 2 => self.assemble(year, month, day),
            (None, Some(month), [day, year]) => self.assemble(year, month, day),
            (None, None, [year, month, day]) if year.len() > 2 => self.assemble(year, number(month)?, day),
            (None, None, [month, day, year]) => self.assemble(year, number(month)?, day),
            (None, None, [year, day]) if year.len() > 2 && day.len() == 3 && (1..=366).contains(&number(day)?) => {
                Ok(days_from_civil(self.year(year)?, 1, number(day)?))
            }
            _ => Err(Flaw::Syntax),
        }
    }

    fn time(&self) -> Result<i64, Flaw> {
        match (self.time, self.is_afternoon) {
            (None, _) if self.wants_time => Err(Flaw::Syntax),
            (None, _) => Ok(0),
            (Some(time), None) if time <= DAY => Ok(time),
            (Some(time), Some(pm)) if time < 13 * HOUR => Ok(time % (12 * HOUR) + i64::from(pm) * 12 * HOUR),
            _ => Err(Flaw::Range),
        }
    }
}
