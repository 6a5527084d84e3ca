//! Reads a date and time by a template, as leniently as PostgreSQL does: blanks are free, any separator matches any
//! other, and a number may be longer or shorter than its slot unless another number follows at once.

use model::{Result, SqlError};

use super::moment::{Field, Item, Slot, Template};
use super::roman;
use crate::time::calendar::{Civil, DAY_NAMES, MONTH_NAMES, days_from_civil, iso_year_start};
use crate::time::{HOUR, JULIAN_1970, MINUTE, SECOND};

pub struct Moment {
    pub days: i64,
    pub time: i64,
    pub offset: Option<i64>,
}

struct Reader<'a> {
    rest: &'a str,
    values: Vec<(Field, i64)>,
    year_width: usize,
    is_west: bool,
}

fn is_separator(c: char) -> bool {
    c.is_ascii() && !c.is_ascii_alphanumeric()
}

fn is_word(field: Field) -> bool {
    matches!(field, Field::MonthName | Field::RomanMonth | Field::DayName | Field::Meridiem | Field::Era)
}

pub fn read(text: &str, template: &Template) -> Result<Moment> {
    let mut reader = Reader { rest: text, values: Vec::new(), year_width: 4, is_west: false };
    // Blanks that were skipped stand in for as many of the template's other characters.
    let (mut is_exact, mut skipped) = (false, 0);
    for (position, item) in template.items.iter().enumerate() {
        let next = reader.rest.chars().next();
        match *item {
            Item::Slot(Slot { field: Field::Exact, .. }) => is_exact = true,
            _ if next.is_none() => break,
            Item::Literal(..) if is_exact => reader.skip(1),
            Item::Literal(c, false) if is_separator(c) => {
                let before_sign =
                    matches!(template.items.get(position + 1), Some(Item::Slot(Slot { field: Field::ZoneHour, .. })));
                reader.skip(usize::from(next.is_some_and(is_separator) && !(before_sign && next == Some('-'))));
                skipped -= usize::from(skipped > 0 && !next.is_some_and(is_separator));
            }
            Item::Literal(..) if skipped > 0 => skipped -= 1,
            Item::Literal(..) => reader.skip(1),
            Item::Slot(ref slot) => {
                let is_followed_by_digits = match template.items.get(position + 1) {
                    Some(Item::Slot(next)) => !is_word(next.field),
                    Some(Item::Literal(c, _)) => c.is_ascii_digit(),
                    None => false,
                };
                reader.rest = reader.rest.trim_ascii_start();
                reader.read_slot(slot, is_followed_by_digits && slot.is_padded && slot.ordinal.is_none())?;
                reader.skip(if slot.ordinal.is_some() { 2 } else { 0 });
                if !is_exact {
                    skipped = reader.rest.len() - reader.rest.trim_ascii_start().len();
                    reader.skip(skipped);
                }
            }
        }
    }
    reader
        .assemble()?
        .map_or_else(|| fail!(DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"{text}\""), Ok)
}

impl Reader<'_> {
    fn skip(&mut self, chars: usize) {
        self.rest = &self.rest[self.rest.char_indices().nth(chars).map_or(self.rest.len(), |(start, _)| start)..];
    }

    fn invalid<T>(&self, slot: &Slot) -> Result<T> {
        let shown: String = self.rest.chars().take(slot.width.max(1)).collect();
        fail!(INVALID_DATETIME_FORMAT, "invalid value \"{shown}\" for \"{}\"", slot.keyword)
    }

    /// The position of the longest of the words that comes next.
    fn word(&mut self, slot: &Slot, words: &[impl AsRef<str>]) -> Result<i64> {
        let words = words.iter().map(|word| word.as_ref()).map(|word| &word[..word.len().min(slot.width)]);
        let comes_next = |word: &str| self.rest.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
        let found = (0..).zip(words).filter(|(_, word)| comes_next(word)).max_by_key(|(_, word)| word.len());
        let Some((position, word)) = found else { return self.invalid(slot) };
        self.skip(word.len());
        Ok(position)
    }

    /// With the number of digits.
    fn number(&mut self, slot: &Slot, is_fixed: bool) -> Result<(i64, usize)> {
        let sign = usize::from(self.rest.starts_with(['-', '+']));
        let available = sign + self.rest[sign..].bytes().take_while(u8::is_ascii_digit).count();
        let length = if is_fixed && slot.width > 0 { slot.width } else { available };
        if available == sign || available < length {
            return self.invalid(slot);
        }
        let Ok(value) = self.rest[..length].parse::<i32>() else {
            return fail!(DATETIME_FIELD_OVERFLOW, "value for \"{}\" in source string is out of range", slot.keyword);
        };
        self.skip(length);
        Ok((value.into(), length))
    }

    fn read_slot(&mut self, slot: &Slot, is_fixed: bool) -> Result<()> {
        let dotted = slot.width == 4;
        let (field, value) = match slot.field {
            Field::MonthName => (Field::Month, self.word(slot, &MONTH_NAMES)? + 1),
            Field::RomanMonth => (Field::Month, self.word(slot, &(1..=12).map(roman).collect::<Vec<_>>())? + 1),
            Field::DayName => (Field::DayOfWeek, self.word(slot, &DAY_NAMES)? + 1),
            Field::Meridiem => (slot.field, self.word(slot, if dotted { &["a.m.", "p.m."] } else { &["am", "pm"] })?),
            Field::Era => (slot.field, self.word(slot, if dotted { &["a.d.", "b.c."] } else { &["ad", "bc"] })?),
            Field::ZoneName | Field::Offset => {
                return Err(SqlError::unsupported(format_args!("reading the formatting field \"{}\"", slot.keyword)));
            }
            Field::ZoneHour => {
                self.is_west = self.rest.starts_with('-');
                self.rest = self.rest.trim_start_matches(['+', '-']);
                (slot.field, self.number(slot, is_fixed)?.0)
            }
            Field::YearWithComma => {
                let thousands = self.number(slot, false)?.0;
                self.skip(1);
                (Field::Year, thousands * 1000 + self.number(slot, false)?.0)
            }
            Field::Fraction => {
                let (value, digits) = self.number(slot, is_fixed)?;
                let places = if slot.keyword == "MS" { digits.min(3) } else { digits.min(6) };
                (slot.field, value * 10_i64.pow(6 - places as u32))
            }
            Field::Year | Field::IsoYear => {
                let (year, digits) = self.number(slot, is_fixed)?;
                self.year_width = slot.width;
                // A partial year is the one nearest to 2020.
                let base = match year {
                    _ if slot.width == 4 || digits >= 4 => 0,
                    ..70 | 100..520 => 2000,
                    70..100 => 1900,
                    _ => 1000,
                };
                (slot.field, base + year)
            }
            field => (field, self.number(slot, is_fixed)?.0),
        };
        if self.get(field).is_some_and(|earlier| earlier != value) {
            return fail!(
                INVALID_DATETIME_FORMAT,
                "conflicting values for \"{}\" field in formatting string",
                slot.keyword
            );
        }
        self.values.push((field, value));
        Ok(())
    }

    fn get(&self, field: Field) -> Option<i64> {
        self.values.iter().find(|(known, _)| *known == field).map(|&(_, value)| value)
    }

    fn year(&self) -> i64 {
        let year = self.get(Field::Year).or(self.get(Field::IsoYear));
        let year = match (self.get(Field::Century), year) {
            (Some(century), Some(year)) if self.year_width <= 2 => (century - 1) * 100 + (year + 99) % 100 + 1,
            (Some(century), None) => (century - 1) * 100 + 1,
            _ => year.unwrap_or(0),
        };
        let signed = if self.get(Field::Era) == Some(1) { -year } else { year };
        signed + i64::from(signed < 0)
    }

    /// `None` if a field is out of range.
    fn days(&self) -> Result<Option<i64>> {
        use Field::*;
        let has_any = |fields: &[Field]| fields.iter().any(|&field| self.get(field).is_some());
        let is_iso = has_any(&[IsoYear, IsoWeek, IsoDayOfWeek, IsoDayOfYear]);
        if is_iso && has_any(&[Year, Month, Day, DayOfYear, Week, WeekOfMonth]) {
            return fail!(INVALID_DATETIME_FORMAT, "invalid combination of date conventions");
        }
        let (year, nonzero) = (self.year(), |field| self.get(field).filter(|&value| value != 0));
        let first_of_week = |field| nonzero(field).map(|week| week * 7 - 6);
        if let Some(julian) = self.get(Julian) {
            return Ok(Some(julian - JULIAN_1970));
        }
        let weekday = nonzero(IsoDayOfWeek).or(nonzero(DayOfWeek).map(|day| (day + 5) % 7 + 1)).unwrap_or(1);
        if let Some(day) = first_of_week(IsoWeek).map(|monday| monday + weekday - 1).or(nonzero(IsoDayOfYear)) {
            return Ok(Some(iso_year_start(year) + day - 1));
        }
        if let Some(day) = first_of_week(Week).or(nonzero(DayOfYear)).filter(|_| !has_any(&[Day])) {
            return Ok(
                Some(days_from_civil(year, 1, day)).filter(|&days| day > 0 && days < days_from_civil(year + 1, 1, 1))
            );
        }
        let day = first_of_week(WeekOfMonth).or(nonzero(Day)).unwrap_or(1);
        let date = Civil { year, month: nonzero(Month).unwrap_or(1), day };
        Ok(date.is_valid().then(|| date.days()))
    }

    fn assemble(&self) -> Result<Option<Moment>> {
        use Field::*;
        let seconds = self.get(SecondOfDay).unwrap_or(0);
        let mut hour = self.get(Hour12).or(self.get(Hour)).unwrap_or(seconds / 3600);
        if self.get(Hour12).or(self.get(Meridiem)).is_some() {
            if !(1..=12).contains(&hour) {
                return fail!(INVALID_DATETIME_FORMAT, "hour \"{hour}\" is invalid for the 12-hour clock");
            }
            hour = hour % 12 + 12 * self.get(Meridiem).unwrap_or(0);
        }
        let clock = [
            (hour, 24, HOUR),
            (self.get(Minute).unwrap_or(seconds / 60 % 60), 60, MINUTE),
            (self.get(Second).unwrap_or(seconds % 60), 60, SECOND),
            (self.get(Fraction).unwrap_or(0), SECOND, 1),
        ];
        let sum = |parts: &[(i64, i64, i64)]| -> Option<i64> {
            parts.iter().map(|&(value, limit, length)| (0..limit).contains(&value).then(|| value * length)).sum()
        };
        let offset = [(self.get(ZoneHour).unwrap_or(0), 16, HOUR), (self.get(ZoneMinute).unwrap_or(0), 60, MINUTE)];
        let (Some(days), Some(time), Some(offset)) = (self.days()?, sum(&clock), sum(&offset)) else { return Ok(None) };
        let offset = self.get(ZoneHour).map(|_| if self.is_west { -offset } else { offset });
        Ok(Some(Moment { days, time, offset }))
    }
}
