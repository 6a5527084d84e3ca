//! Time zones. The rules are compiled in, so every host of a cluster agrees on them whatever its system has.

use jiff::Timestamp;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use memory::Global;
use model::Result;

use super::calendar::{DAYS_IN_400_YEARS, days_from_civil};
use super::{DAY, HOUR, MINUTE, SECOND, is_finite, timestamp_at};

static DATABASE: Global<TimeZoneDatabase> = Global::new(TimeZoneDatabase::bundled);

/// The commoner of PostgreSQL's default abbreviations, in minutes east of Greenwich.
#[rustfmt::skip]
const ABBREVIATIONS: &[(&str, i64)] = &[
    ("z", 0), ("zulu", 0), ("ut", 0), ("utc", 0), ("gmt", 0), ("wet", 0), ("bst", 60), ("cet", 60), ("met", 60),
    ("cest", 120), ("mest", 120), ("eet", 120), ("ist", 120), ("sast", 120), ("eest", 180), ("msk", 180),
    ("hkt", 480), ("sgt", 480), ("awst", 480), ("jst", 540), ("kst", 540), ("acst", 570), ("aest", 600),
    ("acdt", 630), ("aedt", 660), ("nzst", 720), ("nzdt", 780), ("ndt", -150), ("adt", -180), ("brt", -180),
    ("nst", -210), ("ast", -240), ("edt", -240), ("est", -300), ("cdt", -300), ("cst", -360), ("mdt", -360),
    ("mst", -420), ("pdt", -420), ("pst", -480), ("akdt", -480), ("akst", -540), ("hst", -600),
];

#[derive(Clone, Debug, Default)]
pub enum Zone {
    #[default]
    Utc,
    /// Microseconds east of Greenwich.
    Fixed(i64),
    Ruled(TimeZone),
}

impl Zone {
    /// A name such as `Europe/Paris`, or a POSIX rule such as `UTC+3`, whose sign says west.
    pub fn named(name: &str) -> Result<Self> {
        if name.eq_ignore_ascii_case("utc") {
            return Ok(Zone::Utc);
        }
        if let Some(west) = parse_offset(name) {
            return Ok(Zone::Fixed(-west));
        }
        match memory::on_the_house(|| DATABASE.get(name)).or_else(|_| TimeZone::posix(name)) {
            Ok(rules) if !rules.is_unknown() => Ok(Zone::Ruled(rules)),
            _ => fail!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" not recognized"),
        }
    }

    /// As [`Zone::named`], but an abbreviation such as `PST` will do too.
    pub fn named_or_abbreviated(name: &str) -> Result<Self> {
        match ABBREVIATIONS.iter().find(|(abbreviation, _)| abbreviation.eq_ignore_ascii_case(name)) {
            Some((_, minutes)) => Ok(Zone::Fixed(minutes * MINUTE)),
            None => Self::named(name),
        }
    }

    pub fn fixed_offset(&self) -> Option<i64> {
        match self {
            Zone::Utc => Some(0),
            Zone::Fixed(offset) => Some(*offset),
            Zone::Ruled(_) => None,
        }
    }

    pub fn offset_at(&self, instant: i64) -> i64 {
        match self {
            Zone::Ruled(rules) => i64::from(rules.to_offset(within_rules(instant)).seconds()) * SECOND,
            _ => self.fixed_offset().unwrap_or(0),
        }
    }

    pub fn abbreviation_at(&self, instant: i64) -> String {
        match self {
            Zone::Utc => "UTC".to_owned(),
            Zone::Fixed(_) => String::new(),
            Zone::Ruled(rules) => rules.to_offset_info(within_rules(instant)).abbreviation().to_owned(),
        }
    }

    pub fn to_local(&self, instant: i64) -> i64 {
        if is_finite(instant) { instant + self.offset_at(instant) } else { instant }
    }

    /// A time that the clocks skipped or repeated is taken as the later of its two possible instants.
    pub fn to_instant(&self, local: i64) -> Result<i64> {
        if !is_finite(local) {
            return Ok(local);
        }
        let (before, after) = (self.offset_at(local - DAY), self.offset_at(local + DAY));
        let is_after = before == after || self.offset_at(local - after) == after;
        timestamp_at(0, local - if is_after { after } else { before })
    }
}

/// The rules reach to the year 9999. Later years repeat earlier ones, as the calendar does.
fn within_rules(instant: i64) -> Timestamp {
    const LAST_CYCLE: i64 = days_from_civil(9000, 1, 1) * DAY;
    let instant =
        if instant > LAST_CYCLE { LAST_CYCLE + (instant - LAST_CYCLE) % (DAYS_IN_400_YEARS * DAY) } else { instant };
    Timestamp::from_second(instant.div_euclid(SECOND)).unwrap_or(Timestamp::MIN)
}

/// Reads `+5`, `-05:30`, `+0530` or `5:30:15`.
pub fn parse_offset(text: &str) -> Option<i64> {
    let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
    let mut parts = digits.split(':').map(|part| part.parse::<u16>().ok().map(i64::from));
    let (hours, minutes) = match parts.next()?? {
        packed if digits.len() > 2 && !digits.contains(':') => (packed / 100, packed % 100),
        hours => (hours, parts.next().unwrap_or(Some(0))?),
    };
    let seconds = parts.next().unwrap_or(Some(0))?;
    let offset = hours * HOUR + minutes * MINUTE + seconds * SECOND;
    let is_valid = hours <= 24 && minutes < 60 && seconds < 60 && parts.next().is_none();
    is_valid.then_some(if text.starts_with('-') { -offset } else { offset })
}

/// `+05`, `-03:30`, or with seconds if it has any.
pub fn spell_offset(offset: i64) -> String {
    let (sign, seconds) = (if offset < 0 { '-' } else { '+' }, offset.abs() / SECOND);
    match (seconds / 3600, seconds / 60 % 60, seconds % 60) {
        (hours, 0, 0) => format!("{sign}{hours:02}"),
        (hours, minutes, 0) => format!("{sign}{hours:02}:{minutes:02}"),
        (hours, minutes, seconds) => format!("{sign}{hours:02}:{minutes:02}:{seconds:02}"),
    }
}

/// Checks a value for the `TimeZone` setting, and returns its proper spelling. A bare number is hours east.
pub fn check_time_zone(name: &str) -> Result<String> {
    let spelling = match name.parse::<f64>() {
        Ok(hours) if hours.abs() <= 24.0 => {
            let east = (hours * 3600.0) as i64 * SECOND;
            format!("<{}>{}", spell_offset(east), spell_offset(-east))
        }
        _ => name.to_ascii_uppercase(),
    };
    match Zone::named(&spelling) {
        Ok(Zone::Ruled(rules)) => Ok(rules.iana_name().map_or(spelling, str::to_owned)),
        Ok(_) => Ok(spelling),
        Err(_) => fail!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"TimeZone\": \"{name}\""),
    }
}
