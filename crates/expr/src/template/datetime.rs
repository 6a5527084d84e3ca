//! Templates such as `YYYY-MM-DD HH24:MI`, and writing timestamps and intervals by them.

use std::borrow::Cow;

use model::{Interval, Result, SqlError};

use super::{check_length, ordinal_suffix, roman, take_keyword, take_literal};
use crate::time::calendar::{self, Civil, DAY_NAMES, MONTH_NAMES, historical_year};
use crate::time::interval::DAYS_PER_MONTH;
use crate::time::zone::{Zone, format_offset};
use crate::time::{DAY, HOUR, JULIAN_1970, MINUTE, SECOND};
use crate::value_formats::text::write_padded;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Field {
    Year,
    YearWithComma,
    IsoYear,
    Century,
    Quarter,
    Month,
    MonthName,
    RomanMonth,
    Day,
    DayName,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoDayOfYear,
    WeekOfMonth,
    Week,
    IsoWeek,
    Julian,
    Hour,
    Hour12,
    Minute,
    Second,
    SecondOfDay,
    Millisecond,
    Fraction,
    Meridiem,
    Era,
    ZoneName,
    ZoneHour,
    ZoneMinute,
    Offset,
    /// `FX`: when reading, take separators exactly as they are given.
    Exact,
}

/// Each with its width. A keyword comes before any that it begins with.
#[rustfmt::skip]
const KEYWORDS: &[(&str, Field, usize)] = {
    use Field::*;
    &[
        ("A.D.", Era, 4), ("A.M.", Meridiem, 4), ("AD", Era, 2), ("AM", Meridiem, 2), ("B.C.", Era, 4), ("BC", Era, 2),
        ("CC", Century, 2), ("DAY", DayName, 9), ("DDD", DayOfYear, 3), ("DD", Day, 2), ("DY", DayName, 3),
        ("D", DayOfWeek, 1), ("FF1", Fraction, 1), ("FF2", Fraction, 2), ("FF3", Fraction, 3), ("FF4", Fraction, 4),
        ("FF5", Fraction, 5), ("FF6", Fraction, 6), ("FX", Exact, 0), ("HH24", Hour, 2), ("HH12", Hour12, 2),
        ("HH", Hour12, 2), ("IDDD", IsoDayOfYear, 3), ("ID", IsoDayOfWeek, 1), ("IW", IsoWeek, 2),
        ("IYYY", IsoYear, 4), ("IYY", IsoYear, 3), ("IY", IsoYear, 2), ("I", IsoYear, 1), ("J", Julian, 0),
        ("MI", Minute, 2), ("MM", Month, 2), ("MONTH", MonthName, 9), ("MON", MonthName, 3), ("MS", Millisecond, 3),
        ("OF", Offset, 0), ("P.M.", Meridiem, 4), ("PM", Meridiem, 2), ("Q", Quarter, 1), ("RM", RomanMonth, 4),
        ("SSSSS", SecondOfDay, 0), ("SSSS", SecondOfDay, 0), ("SS", Second, 2), ("TZH", ZoneHour, 2),
        ("TZM", ZoneMinute, 2), ("TZ", ZoneName, 0), ("US", Fraction, 6), ("WW", Week, 2), ("W", WeekOfMonth, 1),
        ("Y,YYY", YearWithComma, 5), ("YYYY", Year, 4), ("YYY", Year, 3), ("YY", Year, 2), ("Y", Year, 1),
    ]
};

#[derive(Clone, Copy, PartialEq)]
enum Case {
    Upper,
    Lower,
    Title,
}

pub struct Slot {
    pub keyword: &'static str,
    pub field: Field,
    pub width: usize,
    /// `FM` turns padding off.
    pub is_padded: bool,
    /// `TH`, and whether it was in capitals.
    pub ordinal: Option<bool>,
    case: Case,
}

pub enum Item {
    Slot(Slot),
    /// With whether it was quoted.
    Literal(char, bool),
}

pub struct Template {
    pub items: Vec<Item>,
}

/// A timestamp or an interval, taken apart.
pub struct Fields<'a> {
    date: Civil,
    time: i64,
    /// Since 1970. An interval has none.
    days: Option<i64>,
    zone: Option<(&'a Zone, i64)>,
}

impl<'a> Fields<'a> {
    pub fn of_timestamp(instant: i64, zone: Option<&'a Zone>) -> Self {
        let local = zone.map_or(instant, |zone| zone.to_local(instant));
        let days = local.div_euclid(DAY);
        Self {
            date: Civil::of(days),
            time: local.rem_euclid(DAY),
            days: Some(days),
            zone: zone.map(|zone| (zone, instant)),
        }
    }

    pub fn of_interval(interval: Interval) -> Self {
        let months = i64::from(interval.months);
        let date = Civil { year: months / 12, month: months % 12, day: interval.days.into() };
        Self { date, time: interval.micros, days: None, zone: None }
    }

    fn days(&self) -> Result<i64> {
        self.days
            .map_or_else(|| fail!(INVALID_DATETIME_FORMAT, "invalid format specification for an interval value"), Ok)
    }

    fn offset(&self) -> i64 {
        self.zone.map_or(0, |(zone, instant)| zone.offset_at(instant))
    }

    #[inline]
    fn number(&self, slot: &Slot) -> Result<i64> {
        let Civil { year, month, day } = self.date;
        let shown = |year: i64| if self.days.is_some() { historical_year(year).abs() } else { year };
        let last_digits = |year: i64| if slot.width < 4 { year % 10_i64.pow(slot.width as u32) } else { year };
        let day_of_year = || self.days.map_or((year * 12 + month) * DAYS_PER_MONTH + day, calendar::day_of_year);
        Ok(match slot.field {
            Field::Year | Field::YearWithComma => last_digits(shown(year)),
            Field::IsoYear | Field::IsoWeek | Field::IsoDayOfYear | Field::Julian if self.days.is_none() => {
                return Err(SqlError::unsupported(format_args!("the field \"{}\" of an interval", slot.keyword)));
            }
            Field::IsoYear => last_digits(shown(calendar::iso_week(self.days()?).0)),
            Field::Century if self.days.is_none() => year / 100,
            Field::Century => historical_year(year).signum() * ((shown(year) + 99) / 100),
            Field::Quarter => (month - 1) / 3 + 1,
            Field::Month => month,
            Field::Day => day,
            Field::DayOfWeek => calendar::weekday(self.days()?) + 1,
            Field::IsoDayOfWeek => calendar::iso_weekday(self.days()?),
            Field::DayOfYear => day_of_year(),
            Field::IsoDayOfYear => self.days()? - calendar::iso_year_start(calendar::iso_week(self.days()?).0) + 1,
            Field::WeekOfMonth => (day - 1) / 7 + 1,
            Field::Week => (day_of_year() - 1) / 7 + 1,
            Field::IsoWeek => calendar::iso_week(self.days()?).1,
            Field::Julian => self.days()? + JULIAN_1970,
            Field::Hour => self.time / HOUR,
            Field::Hour12 => Some(self.time / HOUR % 12).filter(|&hour| hour != 0).unwrap_or(12),
            Field::Minute => self.time / MINUTE % 60,
            Field::Second => self.time / SECOND % 60,
            Field::SecondOfDay => self.time / SECOND,
            Field::Millisecond | Field::Fraction => self.time % SECOND / 10_i64.pow(6 - slot.width as u32),
            _ => self.offset().abs() / MINUTE % 60,
        })
    }

    /// `None` if the field is a plain number.
    #[inline]
    fn word(&self, slot: &Slot) -> Result<Option<Cow<'static, str>>> {
        let abbreviated = |name: &'static str| Some(name[..name.len().min(slot.width)].into());
        let dotted = |word: &str| word.chars().filter(|&c| slot.width == 4 || c != '.').collect();
        let word: String = match slot.field {
            Field::MonthName => return self.days().map(|_| abbreviated(MONTH_NAMES[self.date.month as usize - 1])),
            Field::DayName => return Ok(abbreviated(DAY_NAMES[calendar::weekday(self.days()?) as usize])),
            // An interval of whole years ends in December, or in January if it is negative.
            Field::RomanMonth => match (self.date.month, self.date.year) {
                (0, 1..) => roman(12),
                (0, ..=-1) => roman(1),
                (month, _) => roman(month.rem_euclid(13)),
            },
            Field::Meridiem => dotted(if self.time / HOUR % 24 >= 12 { "P.M." } else { "A.M." }),
            Field::Era => self.days().map(|_| dotted(if self.date.year <= 0 { "B.C." } else { "A.D." }))?,
            Field::ZoneName | Field::ZoneHour | Field::ZoneMinute | Field::Offset if self.days.is_none() => {
                return self.days().map(|_| None);
            }
            Field::ZoneName => self.zone.map(|(zone, instant)| zone.abbreviation_at(instant)).unwrap_or_default(),
            Field::ZoneHour => format_offset(self.offset())[..3].to_owned(),
            Field::Offset => format_offset(self.offset() / MINUTE * MINUTE),
            Field::YearWithComma => self.number(slot).map(|year| format!("{},{:03}", year / 1000, year % 1000))?,
            Field::Exact => String::new(),
            _ => return Ok(None),
        };
        Ok(Some(word.into()))
    }
}

impl Slot {
    fn take(rest: &mut &str, is_padded: bool) -> Option<Self> {
        KEYWORDS.iter().find_map(|&(keyword, field, width)| {
            let is_name = matches!(field, Field::MonthName | Field::DayName);
            let title = is_name.then(|| keyword[..1].to_owned() + &keyword[1..].to_ascii_lowercase());
            let case = match title.and_then(|title| rest.strip_prefix(&title)) {
                Some(after) => {
                    *rest = after;
                    Case::Title
                }
                None if take_keyword(rest, keyword)? => Case::Upper,
                None => Case::Lower,
            };
            Some(Slot { keyword, field, width, is_padded, case, ordinal: take_keyword(rest, "TH") })
        })
    }
}

impl Template {
    pub fn new(mut rest: &str) -> Result<Self> {
        check_length(rest)?;
        let mut items = Vec::new();
        while !rest.is_empty() {
            let is_padded = take_keyword(&mut rest, "FM").or_else(|| take_keyword(&mut rest, "TM")).is_none();
            let is_quoted = rest.starts_with('"');
            match Slot::take(&mut rest, is_padded) {
                Some(slot) => items.push(Item::Slot(slot)),
                None => items.extend(take_literal(&mut rest).chars().map(|c| Item::Literal(c, is_quoted))),
            }
        }
        Ok(Self { items })
    }

    /// Whether all the timestamps of a day are written alike.
    pub fn ignores_the_time(&self) -> bool {
        use Field::*;
        self.items.iter().all(|item| match item {
            Item::Literal(..) => true,
            Item::Slot(slot) => match slot.field {
                Year | YearWithComma | IsoYear | Century | Era | Quarter | Month | MonthName | RomanMonth => true,
                Day | DayName | DayOfWeek | IsoDayOfWeek | DayOfYear | IsoDayOfYear | Julian => true,
                WeekOfMonth | Week | IsoWeek | Exact => true,
                Hour | Hour12 | Minute | Second | SecondOfDay | Millisecond | Fraction | Meridiem => false,
                ZoneName | ZoneHour | ZoneMinute | Offset => false,
            },
        })
    }

    pub fn write(&self, fields: &Fields, out: &mut Vec<u8>) -> Result<()> {
        for item in &self.items {
            let slot = match item {
                Item::Slot(slot) => slot,
                &Item::Literal(c, _) if c.is_ascii() => {
                    out.push(c as u8);
                    continue;
                }
                Item::Literal(c, _) => {
                    out.extend_from_slice(c.encode_utf8(&mut [0; 4]).as_bytes());
                    continue;
                }
            };
            let is_fraction = matches!(slot.field, Field::Millisecond | Field::Fraction);
            let is_zone = matches!(slot.field, Field::ZoneName | Field::ZoneHour | Field::ZoneMinute | Field::Offset);
            let width = if slot.is_padded || is_fraction || is_zone { slot.width } else { 0 };
            let start = out.len();
            match fields.word(slot)? {
                Some(word) if word.is_empty() => continue,
                None if slot.field == Field::Quarter && fields.date.month == 0 => continue,
                Some(word) => {
                    out.extend_from_slice(word.as_bytes());
                    out.resize(out.len().max(start + width), b' ');
                    match slot.case {
                        Case::Upper => out[start..].make_ascii_uppercase(),
                        Case::Lower => out[start..].make_ascii_lowercase(),
                        Case::Title => {}
                    }
                }
                None => {
                    let number = fields.number(slot)?;
                    let sign_takes_a_place = number < 0 && (is_fraction || slot.field == Field::Day);
                    out.extend((number < 0).then_some(b'-'));
                    write_padded(number.unsigned_abs(), width.saturating_sub(sign_takes_a_place.into()), out);
                }
            }
            if let Some(is_upper) = slot.ordinal.filter(|_| !is_zone && out.last().is_some_and(u8::is_ascii_digit)) {
                let suffix = ordinal_suffix(&String::from_utf8_lossy(&out[start..]), is_upper);
                out.extend_from_slice(suffix.as_bytes());
            }
        }
        Ok(())
    }
}
