//! Reads a date and time by a template, as leniently as PostgreSQL does: blanks are free, any separator matches any
//! other, and a number may be longer or shorter than its slot unless another number follows at once.

use model::{Result, SqlError};

use super::datetime::{Field, Item, Slot, Template};
use super::roman;
use crate::time::calendar::{Civil, DAY_NAMES, MONTH_NAMES, days_from_civil, iso_year_start};
use crate::time::{HOUR, JULIAN_1970, MINUTE, SECOND};

pub struct Datetime {
    pub days: i64,
    pub time: i64,
    pub offset: Option<i64>,
    /// How many places of a second are to be kept.
    pub places: u32,
}

#[derive(Default)]
struct Reader<'a> {
    text: &'a str,
    rest: &'a str,
    /// Blanks that were skipped stand in for as many of the template's other characters.
    spare_blanks: i64,
    /// A field that was read as zero counts as not given, as in PostgreSQL.
    values: Vec<(Field, i64)>,
    /// Whether the date is given by ISO weeks, once a field has shown that.
    is_iso: Option<bool>,
    is_twelve_hour: bool,
    year_width: usize,
    places: u32,
    zone_sign: Option<i64>,
}

fn is_separator(c: char) -> bool {
    c.is_ascii_punctuation() || c.is_ascii_whitespace()
}

fn starts_with_digit(field: Field) -> bool {
    use Field::*;
    !matches!(field, MonthName | RomanMonth | DayName | Meridiem | Era | ZoneName | ZoneHour | Offset | Exact)
}

/// Whether the field belongs to an ISO week date or to a Gregorian one. Some suit both.
fn is_iso(field: Field) -> Option<bool> {
    use Field::*;
    match field {
        IsoYear | IsoWeek | IsoDayOfWeek | IsoDayOfYear => Some(true),
        Year | YearWithComma | Month | MonthName | RomanMonth | Day | DayOfYear | DayOfWeek => Some(false),
        Week | WeekOfMonth => Some(false),
        _ => None,
    }
}

pub fn read(text: &str, template: &Template) -> Result<Datetime> {
    let mut reader = Reader { text, rest: text, places: 6, ..Reader::default() };
    let mut is_exact = false;
    for (position, item) in template.items.iter().enumerate() {
        if reader.rest.is_empty() {
            break;
        }
        is_exact |= matches!(item, Item::Slot(Slot { field: Field::Exact, .. }));
        if !is_exact && (position == 0 || matches!(item, Item::Slot(_))) {
            reader.skip_blanks();
        }
        match *item {
            Item::Slot(Slot { field: Field::Exact, .. }) => {}
            Item::Literal(..) if is_exact => reader.skip(1),
            Item::Literal(c, false) if is_separator(c) => match reader.rest.strip_prefix(is_separator) {
                Some(rest) => reader.rest = rest,
                None => reader.spare_blanks -= 1,
            },
            Item::Literal(..) if reader.spare_blanks > 0 => reader.spare_blanks -= 1,
            Item::Literal(..) => reader.skip(1),
            Item::Slot(ref slot) => {
                let is_followed_by_digits = match template.items.get(position + 1) {
                    Some(Item::Slot(next)) => starts_with_digit(next.field),
                    Some(Item::Literal(c, _)) => c.is_ascii_digit(),
                    None => false,
                };
                reader.read_slot(slot, is_followed_by_digits && slot.is_padded && slot.ordinal.is_none())?;
                reader.spare_blanks = 0;
                if !is_exact {
                    reader.skip_blanks();
                }
            }
        }
    }
    reader.assemble()
}

impl Reader<'_> {
    fn skip(&mut self, chars: usize) {
        self.rest = &self.rest[self.rest.char_indices().nth(chars).map_or(self.rest.len(), |(start, _)| start)..];
    }

    fn skip_blanks(&mut self) {
        let trimmed = self.rest.trim_ascii_start();
        self.spare_blanks += (self.rest.len() - trimmed.len()) as i64;
        self.rest = trimmed;
    }

    fn out_of_range<T>(&self) -> Result<T> {
        fail!(DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"{}\"", self.text)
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

    /// With the number of characters that it took.
    fn number(&mut self, slot: &Slot, is_fixed: bool) -> Result<(i64, usize)> {
        let blanks = self.rest.len() - self.rest.trim_ascii_start().len();
        self.skip(blanks);
        let sign = usize::from(self.rest.starts_with(['-', '+']));
        let available = sign + self.rest[sign..].bytes().take_while(u8::is_ascii_digit).count();
        let width = if slot.width > 0 { slot.width } else { slot.keyword.len() };
        let length = if is_fixed { width } else { available };
        if length == sign || available < length {
            return self.invalid(slot);
        }
        let Ok(value) = self.rest[..length].parse::<i32>() else {
            return fail!(DATETIME_FIELD_OVERFLOW, "value for \"{}\" in source string is out of range", slot.keyword);
        };
        self.skip(length);
        Ok((value.into(), blanks + length))
    }

    fn read_slot(&mut self, slot: &Slot, is_fixed: bool) -> Result<()> {
        if let Some(is_iso) = is_iso(slot.field)
            && self.is_iso.replace(is_iso) == Some(!is_iso)
        {
            return fail!(INVALID_DATETIME_FORMAT, "invalid combination of date conventions");
        }
        self.is_twelve_hour |= matches!(slot.field, Field::Hour12 | Field::Meridiem);
        let (field, value) = self.read_value(slot, is_fixed)?;
        if slot.ordinal.is_some() && starts_with_digit(slot.field) {
            self.skip(2);
        }
        match self.get(field) {
            Some(earlier) if earlier != value && field != Field::Quarter => {
                fail!(INVALID_DATETIME_FORMAT, "conflicting values for \"{}\" field in formatting string", slot.keyword)
            }
            _ => {
                self.values.extend((value != 0).then_some((field, value)));
                Ok(())
            }
        }
    }

    /// Fields that say the same thing in different ways are given as one.
    fn read_value(&mut self, slot: &Slot, is_fixed: bool) -> Result<(Field, i64)> {
        let dotted = slot.width == 4;
        Ok(match slot.field {
            Field::MonthName => (Field::Month, self.word(slot, &MONTH_NAMES)? + 1),
            Field::RomanMonth => (Field::Month, self.word(slot, &(1..=12).map(roman).collect::<Vec<_>>())? + 1),
            Field::DayName => (Field::DayOfWeek, self.word(slot, &DAY_NAMES)? + 1),
            Field::Meridiem => (slot.field, self.word(slot, if dotted { &["a.m.", "p.m."] } else { &["am", "pm"] })?),
            Field::Era => (slot.field, self.word(slot, if dotted { &["a.d.", "b.c."] } else { &["ad", "bc"] })?),
            Field::ZoneName | Field::Offset => {
                return Err(SqlError::unsupported(format_args!("reading the formatting field \"{}\"", slot.keyword)));
            }
            Field::ZoneHour => {
                // A minus may have been taken for a separator that stood for a blank.
                let follows_minus =
                    self.spare_blanks > 0 && self.text[..self.text.len() - self.rest.len()].ends_with('-');
                let has_sign = self.rest.starts_with(['+', '-', ' ']);
                let is_west = if has_sign { self.rest.starts_with('-') } else { follows_minus };
                self.zone_sign = Some(if is_west { -1 } else { 1 });
                self.skip(has_sign.into());
                (slot.field, self.number(slot, is_fixed)?.0)
            }
            Field::ZoneMinute => {
                self.zone_sign.get_or_insert(1);
                (slot.field, self.number(slot, is_fixed)?.0)
            }
            Field::YearWithComma => {
                let thousands = self.number(slot, false)?.0;
                let after = self.rest.strip_prefix(',').unwrap_or_default();
                let digits = after.bytes().take(3).take_while(u8::is_ascii_digit).count();
                let Ok(years) = after[..digits].parse::<i64>() else { return self.invalid(slot) };
                self.rest = &after[digits..];
                self.year_width = 4;
                (Field::Year, thousands * 1000 + years)
            }
            Field::Millisecond | Field::Fraction => {
                if slot.keyword.starts_with("FF") {
                    self.places = slot.width as u32;
                }
                let (value, digits) = self.number(slot, is_fixed)?;
                let max_digits = if slot.field == Field::Millisecond { 3 } else { 6 };
                (slot.field, value * 10_i64.pow(6 - digits.min(max_digits) as u32))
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
                (Field::Year, base + year)
            }
            Field::IsoDayOfWeek => match self.number(slot, is_fixed)?.0 {
                7.. => (Field::DayOfWeek, 1),
                day => (Field::DayOfWeek, day + 1),
            },
            Field::Hour12 => (Field::Hour, self.number(slot, is_fixed)?.0),
            Field::IsoWeek => (Field::Week, self.number(slot, is_fixed)?.0),
            Field::IsoDayOfYear => (Field::DayOfYear, self.number(slot, is_fixed)?.0),
            field => (field, self.number(slot, is_fixed)?.0),
        })
    }

    fn get(&self, field: Field) -> Option<i64> {
        self.values.iter().find(|(known, _)| *known == field).map(|&(_, value)| value)
    }

    /// With 1 BC as year 0.
    fn year(&self) -> Option<i64> {
        let era = if self.get(Field::Era).is_some() { -1 } else { 1 };
        let century = self.get(Field::Century).map(|century| century * era);
        Some(match (century, self.get(Field::Year)) {
            (Some(century), Some(year)) if self.year_width <= 2 => match (century, year % 100) {
                (0.., 0) => century * 100,
                (0.., year) => (century - 1) * 100 + year,
                (_, 0) => century * 100 + 1,
                (_, year) => (century + 1) * 100 - year + 1,
            },
            (_, Some(year)) => year * era + i64::from(year * era < 0),
            (century, None) => (century? - i64::from(century? >= 0)) * 100 + 1,
        })
    }

    /// A Julian day or an ISO week gives a whole date, whose parts the other fields may then replace.
    fn days(&self) -> Result<i64> {
        let is_iso = self.is_iso == Some(true);
        let first_day_of = |field| self.get(field).map(|week| week * 7 - 6);
        let year = self.year();
        let mut whole = self.get(Field::Julian).map(|julian| julian - JULIAN_1970);
        if let Some(monday) = first_day_of(Field::Week).filter(|_| is_iso) {
            let since_monday = self.get(Field::DayOfWeek).map_or(0, |day| if day > 1 { day - 2 } else { 6 });
            let year = whole.map(|days| Civil::of(days).year).or(year);
            whole = Some(iso_year_start(year.unwrap_or(0)) + monday - 1 + since_monday);
        }
        let mut date = whole.map_or(Civil { year: year.unwrap_or(0), month: 1, day: 1 }, Civil::of);
        date.month = self.get(Field::Month).unwrap_or(date.month);
        date.day = first_day_of(Field::WeekOfMonth).or(self.get(Field::Day)).unwrap_or(date.day);
        let day_of_year = first_day_of(Field::Week).filter(|_| !is_iso).or(self.get(Field::DayOfYear));
        if let Some(day) = day_of_year.filter(|_| date.month <= 1 || date.day <= 1) {
            if date.year == 0 && self.get(Field::Era).is_none() {
                return fail!(INVALID_DATETIME_FORMAT, "cannot calculate day of year without year information");
            }
            if is_iso {
                return Ok(iso_year_start(date.year) + day - 1);
            }
            let counted = Civil::of(days_from_civil(date.year, 1, day));
            if counted.year != date.year {
                return self.out_of_range();
            }
            date.month = if date.month <= 1 { counted.month } else { date.month };
            date.day = if date.day <= 1 { counted.day } else { date.day };
        }
        // Without a year, PostgreSQL lets the 31st of a short month run over into the next.
        let checked = if year.or(whole).is_some() { date } else { Civil { month: 1, ..date } };
        if checked.is_valid() && (1..=12).contains(&date.month) { Ok(date.days()) } else { self.out_of_range() }
    }

    fn assemble(&self) -> Result<Datetime> {
        use Field::*;
        let or_zero = |field| self.get(field).unwrap_or(0);
        let seconds = or_zero(SecondOfDay);
        let mut hour = self.get(Hour).unwrap_or(seconds / 3600);
        if self.is_twelve_hour {
            if !(1..=12).contains(&hour) {
                return fail!(INVALID_DATETIME_FORMAT, "hour \"{hour}\" is invalid for the 12-hour clock");
            }
            hour = hour % 12 + 12 * or_zero(Meridiem);
        }
        let days = self.days()?;
        let clock = [
            (hour, 24, HOUR),
            (self.get(Minute).unwrap_or(seconds / 60 % 60), 60, MINUTE),
            (self.get(Second).unwrap_or(seconds % 60), 60, SECOND),
            (or_zero(Millisecond) + or_zero(Fraction), SECOND, 1),
        ];
        let sum = |parts: &[(i64, i64, i64)]| -> Option<i64> {
            parts.iter().map(|&(value, limit, length)| (0..limit).contains(&value).then(|| value * length)).sum()
        };
        let Some(time) = sum(&clock) else { return self.out_of_range() };
        let Some(offset) = sum(&[(or_zero(ZoneHour), 16, HOUR), (or_zero(ZoneMinute), 60, MINUTE)]) else {
            return fail!(
                INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                "time zone displacement out of range: \"{}\"",
                self.text
            );
        };
        Ok(Datetime { days, time, offset: self.zone_sign.map(|sign| sign * offset), places: self.places })
    }
}
