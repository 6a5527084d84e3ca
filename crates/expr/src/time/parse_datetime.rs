//! Reads dates, times and timestamps in the spellings that PostgreSQL accepts with `DateStyle` at `ISO, MDY`
//! or `ISO, DMY`.
//!
//! Tokens are read from left to right. What a bare number means depends on which fields are known by then, and no
//! field may be given twice. Ranges are checked last, when it is known whether the year is BC.

use model::{Result, SqlError, Type};

use super::calendar::{Civil, DAY_NAMES, MONTH_NAMES, days_from_civil};
use super::tokens::{self, Flaw, Token, fraction_micros, take, tokens};
use super::zone::Zone;
use super::*;

/// As in `y2001m02d04`, which PostgreSQL 16 no longer reads either.
const FIELD_LABELS: [&str; 10] = ["y", "m", "d", "h", "mm", "s", "dow", "doy", "isodow", "isoyear"];
const OTHER_KEYWORDS: &str =
    "ad allballs am at bc dst epoch infinity -infinity j jd julian now on pm t today tomorrow yesterday";

/// What `now` and `today` mean, and the zone of a text that names none.
#[derive(Clone, Copy)]
pub struct Now<'a> {
    pub zone: &'a Zone,
    pub instant: i64,
    pub is_day_first: bool,
}

impl Now<'_> {
    pub fn local(self) -> i64 {
        self.zone.to_local(self.instant)
    }
}

/// Reads a value of one of the four types.
pub fn parse(text: &str, ty: Type, now: Now) -> Result<i64> {
    let lower = text.to_ascii_lowercase();
    let fields = Fields { is_time_only: ty == Type::Time, is_day_first: now.is_day_first, ..Fields::default() };
    match tokens(&lower).and_then(|tokens| fields.read(&tokens, now)?.value(ty, now)) {
        Ok(value) => Ok(value),
        Err(Flaw::Syntax) => {
            let name = ty.to_string().replace(" without time zone", "");
            fail!(INVALID_DATETIME_FORMAT, "invalid input syntax for type {name}: \"{text}\"")
        }
        Err(Flaw::Range) => fail!(DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"{text}\""),
        Err(Flaw::Offset) => {
            fail!(INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range: \"{text}\"")
        }
        Err(Flaw::Other(error)) => Err(SqlError::new(error.state, format!("{}: \"{text}\"", error.message))),
    }
}

/// Whether the text's meaning may depend on when it is read.
pub fn mentions_present(text: &str) -> bool {
    let lower = text.to_ascii_lowercase();
    ["now", "today", "tomorrow", "yesterday"].iter().any(|word| lower.contains(word))
}

pub(super) fn is_keyword(word: &str) -> bool {
    FIELD_LABELS.into_iter().chain(OTHER_KEYWORDS.split(' ')).any(|keyword| keyword == word)
        || position_of(word, &MONTH_NAMES).or(position_of(word, &DAY_NAMES)).is_some()
}

fn position_of(word: &str, names: &[&str]) -> Option<i64> {
    let is_short = word.len() == 3 || ["sept", "tues", "weds", "thur", "thurs"].contains(&word);
    let matches =
        |name: &&str| name.eq_ignore_ascii_case(word) || is_short && name[..3].eq_ignore_ascii_case(&word[..3]);
    names.iter().position(matches).map(|position| position as i64)
}

/// A word that says what the next number is.
#[derive(Clone, Copy, PartialEq)]
enum Label {
    JulianDay,
    Time,
}

/// A word that stands for the whole value, whatever else the text says.
#[derive(Clone, Copy)]
enum Special {
    Epoch,
    Infinity,
    MinusInfinity,
}

#[derive(Default)]
struct Fields {
    is_time_only: bool,
    is_day_first: bool,
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    /// Whether the year had at most two digits, and so means one between 1970 and 2069.
    is_year_short: bool,
    /// Whether the year came from a Julian day, and so counts 1 BC as 0.
    is_year_astronomical: bool,
    is_month_named: bool,
    /// Whether `day` counts from the start of the year.
    is_day_of_year: bool,
    weekday: Option<i64>,
    is_before_christ: Option<bool>,
    /// The hours, and the microseconds beyond them.
    time: Option<(i64, i64)>,
    is_afternoon: Option<bool>,
    zone: Option<Zone>,
    /// Whether the zone was given by its full name.
    is_zone_named: bool,
    label: Option<Label>,
    special: Option<Special>,
}

fn set<T>(field: &mut Option<T>, value: T) -> Result<(), Flaw> {
    if field.replace(value).is_some() { Err(Flaw::Syntax) } else { Ok(()) }
}

fn integer(digits: &str) -> Result<i64, Flaw> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Flaw::Syntax);
    }
    digits.parse::<i32>().map(i64::from).map_err(|_| Flaw::Range)
}

fn split_fraction(number: &str) -> (&str, &str) {
    number.split_at(number.find('.').unwrap_or(number.len()))
}

fn unsupported(what: &str) -> Flaw {
    Flaw::Other(SqlError::unsupported(what))
}

impl Fields {
    fn read(mut self, tokens: &[Token], now: Now) -> Result<Self, Flaw> {
        let ends_with_compound = matches!(tokens, [_, .., Token::Compound(_)]);
        for (position, &token) in tokens.iter().enumerate() {
            let next = tokens.get(position + 1);
            // A time may have a date before it, to settle its zone's offset.
            let may_be_date = self.is_time_only && position == 0;
            match token {
                Token::Compound(text)
                    if may_be_date && (ends_with_compound || matches!(next, Some(Token::Clock(_)))) =>
                {
                    self.read_date(text)?;
                }
                Token::Number(text) if may_be_date && ends_with_compound && text.contains('.') => {
                    self.read_date(text)?
                }
                Token::Compound(text) => self.read_compound(text)?,
                Token::Number(text) => self.read_number(text)?,
                Token::Clock(text) => self.read_clock(text)?,
                Token::Signed { is_negative, digits } => self.read_offset(is_negative, digits)?,
                Token::Word("t") => {
                    let is_before_time = matches!(next, Some(Token::Number(_) | Token::Clock(_) | Token::Compound(_)));
                    if !is_before_time || !self.is_past_date() {
                        return Err(Flaw::Syntax);
                    }
                    self.label = Some(Label::Time);
                }
                Token::Word(word) => self.read_word(word, now)?,
            }
        }
        Ok(self)
    }

    fn has_date(&self) -> bool {
        self.year.is_some() && self.month.is_some() && self.day.is_some()
    }

    /// Whether a number can no longer be a part of the date.
    fn is_past_date(&self) -> bool {
        self.is_time_only || self.has_date()
    }

    fn set_date(&mut self, days: i64) -> Result<(), Flaw> {
        let Civil { year, month, day } = Civil::of(days);
        set(&mut self.year, year)?;
        set(&mut self.month, month)?;
        set(&mut self.day, day)
    }

    fn set_time(&mut self, micros: i64) -> Result<(), Flaw> {
        set(&mut self.time, (micros / HOUR, micros % HOUR))
    }

    fn read_offset(&mut self, is_negative: bool, digits: &str) -> Result<(), Flaw> {
        set(&mut self.zone, Zone::Fixed(tokens::utc_offset(is_negative, digits)?))
    }

    fn read_clock(&mut self, text: &str) -> Result<(), Flaw> {
        if self.label.take() == Some(Label::JulianDay) {
            return Err(Flaw::Syntax);
        }
        let (hours, micros) = tokens::clock(text)?;
        if hours > 24 || hours * HOUR + micros > DAY {
            return Err(Flaw::Range);
        }
        set(&mut self.time, (hours, micros))
    }

    /// A date; or once that is known a zone's name, or a number with a negative offset, such as `040506-08`.
    fn read_compound(&mut self, text: &str) -> Result<(), Flaw> {
        let label = self.label.take();
        if label.is_none() && !self.is_time_only && (self.month.is_none() || self.day.is_none()) {
            return self.read_date(text);
        }
        if label.is_none() && !text.starts_with(|c: char| c.is_ascii_digit()) {
            self.is_zone_named = true;
            return set(&mut self.zone, Zone::named(text).map_err(Flaw::Other)?);
        }
        let (number, offset) = text.split_once('-').filter(|_| self.time.is_none()).ok_or(Flaw::Syntax)?;
        self.read_offset(true, offset)?;
        if label == Some(Label::JulianDay) {
            self.read_julian_day(number)?;
            return self.set_time(0);
        }
        self.read_packed(number)
    }

    /// A month's name is read first, since it decides what the numbers mean. Nothing but a zone may come before.
    fn read_date(&mut self, mut text: &str) -> Result<(), Flaw> {
        let mut numbers = Vec::new();
        let mut is_month_named = false;
        while !text.is_empty() {
            take(&mut text, 0, |byte| !byte.is_ascii_alphanumeric());
            if text.starts_with(|c: char| c.is_ascii_digit()) {
                numbers.push(take(&mut text, 0, |byte| byte.is_ascii_digit()));
            } else {
                let name = take(&mut text, 0, |byte| byte.is_ascii_lowercase());
                set(&mut self.month, position_of(name, &MONTH_NAMES).ok_or(Flaw::Syntax)? + 1)?;
                is_month_named = true;
            }
            text = text.get(1..).unwrap_or_default();
        }
        numbers.into_iter().try_for_each(|digits| self.read_date_part(digits, is_month_named))?;
        let has_more = self.time.is_some() || self.weekday.is_some() || self.special.is_some();
        let has_suffix = self.is_afternoon.is_some() || self.is_before_christ.is_some();
        if self.has_date() && !has_more && !has_suffix { Ok(()) } else { Err(Flaw::Syntax) }
    }

    fn read_number(&mut self, text: &str) -> Result<(), Flaw> {
        let (digits, fraction) = split_fraction(text);
        let has_begun_date = self.year.or(self.month).or(self.day).is_some();
        match self.label.take() {
            Some(Label::JulianDay) => {
                self.read_julian_day(digits)?;
                let time = tokens::fraction(fraction)? * DAY as f64;
                if fraction.is_empty() { Ok(()) } else { self.set_time(time as i64) }
            }
            Some(Label::Time) => integer(digits).and_then(|_| self.read_packed(text)),
            None if self.is_past_date() => self.read_packed(text),
            None if !fraction.is_empty() && !has_begun_date => self.read_date(text),
            None if !fraction.is_empty() => self.read_packed(text),
            None if digits.len() >= 6 && (!has_begun_date || self.time.is_none()) => self.read_packed(text),
            None => self.read_date_part(digits, self.is_month_named),
        }
    }

    fn read_julian_day(&mut self, digits: &str) -> Result<(), Flaw> {
        self.is_year_astronomical = true;
        self.special = None;
        self.set_date(integer(digits)? - JULIAN_1970)
    }

    fn read_date_part(&mut self, digits: &str, is_month_named: bool) -> Result<(), Flaw> {
        let value = integer(digits)?;
        let is_long = digits.len() > 2;
        let is_year = match (self.year, self.month, self.day) {
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&value) => {
                self.is_day_of_year = true;
                self.month = Some(1);
                false
            }
            (None, None, None) => is_long,
            (None, Some(_), None) => is_long && is_month_named,
            (None, Some(_), Some(_)) => true,
            (Some(_), Some(_), Some(_)) => return self.read_packed(digits),
            (Some(_), _, _) | (_, None, Some(_)) => false,
        };
        if is_year {
            self.is_year_short = !is_long;
            set(&mut self.year, value)
        } else if self.month.is_none() && !(self.is_day_first && self.year.or(self.day).is_none()) {
            set(&mut self.month, value)
        } else {
            set(&mut self.day, value)
        }
    }

    /// Digits that run together: `20250102`, `250102`, `0405` or `040506.789`.
    fn read_packed(&mut self, text: &str) -> Result<(), Flaw> {
        let (digits, fraction) = split_fraction(text);
        if fraction.is_empty() && digits.len() >= 6 && !self.is_past_date() {
            let (year, month_and_day) = digits.split_at(digits.len() - 4);
            self.is_year_short = year.len() == 2;
            set(&mut self.year, integer(year)?)?;
            set(&mut self.month, integer(&month_and_day[..2])?)?;
            return set(&mut self.day, integer(&month_and_day[2..])?);
        }
        let seconds = match digits.len() {
            4 => 0,
            6 => integer(&digits[4..])?,
            _ => return Err(Flaw::Syntax),
        };
        let minutes = integer(&digits[2..4])?;
        let micros = minutes * MINUTE + seconds * SECOND + fraction_micros(fraction)?;
        set(&mut self.time, (integer(&digits[..2])?, micros))?;
        // In a timestamp, PostgreSQL lets such fields overflow into the next.
        if self.is_time_only && (minutes > 59 || seconds > 60) { Err(Flaw::Range) } else { Ok(()) }
    }

    fn read_word(&mut self, word: &str, now: Now) -> Result<(), Flaw> {
        match word {
            "at" | "on" => Ok(()),
            "am" | "pm" => set(&mut self.is_afternoon, word == "pm"),
            "ad" | "bc" => set(&mut self.is_before_christ, word == "bc"),
            "j" | "jd" | "julian" => {
                self.label = Some(Label::JulianDay);
                Ok(())
            }
            "allballs" => {
                self.special = None;
                self.set_time(0)?;
                set(&mut self.zone, Zone::Utc)
            }
            "now" if self.is_time_only => self.set_time(now.local().rem_euclid(DAY)),
            "dst" => Err(unsupported("the word DST in a time")),
            _ if FIELD_LABELS.contains(&word) => Err(unsupported("labelling the fields of a date")),
            _ if is_keyword(word) && self.is_time_only => Err(Flaw::Syntax),
            _ if is_keyword(word) => self.read_date_word(word, now),
            _ => {
                let abbreviated = Zone::abbreviated(word);
                self.is_zone_named = abbreviated.is_none();
                set(&mut self.zone, abbreviated.or_else(|| Zone::named(word).ok()).ok_or(Flaw::Syntax)?)
            }
        }
    }

    fn read_date_word(&mut self, word: &str, now: Now) -> Result<(), Flaw> {
        if let Some(position) = position_of(word, &MONTH_NAMES) {
            // In `8 jan 1999`, the 8 had been taken for the month.
            if !self.is_month_named && self.day.is_none() {
                self.day = self.month.take_if(|month| (1..=31).contains(month));
            }
            self.is_month_named = true;
            return set(&mut self.month, position + 1);
        }
        if let Some(weekday) = position_of(word, &DAY_NAMES) {
            return set(&mut self.weekday, weekday);
        }
        let days_ahead = match word {
            "epoch" => return set(&mut self.special, Special::Epoch),
            "infinity" => return set(&mut self.special, Special::Infinity),
            "-infinity" => return set(&mut self.special, Special::MinusInfinity),
            "yesterday" => -1,
            "tomorrow" => 1,
            _ => 0,
        };
        self.special = None;
        if word == "now" {
            self.set_time(now.local().rem_euclid(DAY))?;
            set(&mut self.zone, Zone::Fixed(now.zone.offset_at(now.instant)))?;
        }
        self.set_date(now.local().div_euclid(DAY) + days_ahead)
    }

    /// `None` if a part is missing. Those that were given are checked all the same.
    fn days(&self) -> Result<Option<i64>, Flaw> {
        let year = match self.year {
            Some(year) if self.is_year_astronomical => Some(year),
            Some(year @ 1..) if self.is_before_christ == Some(true) => Some(1 - year),
            Some(year) if self.is_year_short && self.is_before_christ != Some(true) => {
                Some(year + if year < 70 { 2000 } else { 1900 })
            }
            Some(..=0) => return Err(Flaw::Range),
            year => year,
        };
        if let (true, Some(year), Some(day)) = (self.is_day_of_year, year, self.day) {
            return Ok(Some(days_from_civil(year, 1, day)));
        }
        let has_all = self.has_date();
        let date = Civil { year: year.unwrap_or(0), month: self.month.unwrap_or(1), day: self.day.unwrap_or(1) };
        let is_plausible = (1..=12).contains(&date.month) && (1..=31).contains(&date.day);
        if !is_plausible || has_all && !date.is_valid() {
            return Err(Flaw::Range);
        }
        Ok(has_all.then(|| date.days()))
    }

    fn micros(&self) -> Result<i64, Flaw> {
        let (hours, micros) = self.time.unwrap_or_default();
        match self.is_afternoon {
            Some(_) if hours > 12 => Err(Flaw::Range),
            Some(is_afternoon) => Ok((hours % 12 + 12 * i64::from(is_afternoon)) * HOUR + micros),
            None => Ok(hours * HOUR + micros),
        }
    }

    fn value(&self, ty: Type, now: Now) -> Result<i64, Flaw> {
        let days = self.days()?;
        let micros = self.micros()?;
        if self.is_time_only {
            let needs_date = self.is_zone_named && self.zone.as_ref().is_some_and(Zone::has_ever_changed);
            return match self.time {
                _ if micros > DAY => Err(Flaw::Range),
                Some(_) if days.is_some() || !needs_date => Ok(micros),
                _ => Err(Flaw::Syntax),
            };
        }
        let value = match (self.special, days, ty) {
            (Some(Special::Epoch), ..) => Ok(0),
            (Some(Special::Infinity), _, Type::Date) => Ok(DATE_INFINITY),
            (Some(Special::MinusInfinity), _, Type::Date) => Ok(DATE_MINUS_INFINITY),
            (Some(Special::Infinity), ..) => Ok(i64::MAX),
            (Some(Special::MinusInfinity), ..) => Ok(i64::MIN),
            (None, None, _) => return Err(Flaw::Syntax),
            (None, Some(days), Type::Date) => checked_date(days),
            (None, Some(days), Type::Timestamp) => timestamp_at(days, micros),
            (None, Some(days), _) => self.zone.as_ref().unwrap_or(now.zone).instant_on(days, micros),
        };
        value.map_err(Flaw::Other)
    }
}
