//! Time zones. The rules are compiled in, so every host of a cluster agrees on them whatever its system has.

use std::sync::Arc;

use jiff::Timestamp;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use memory::Global;
use model::Result;

use super::calendar::{DAYS_IN_400_YEARS, days_from_civil};
use super::{DAY, HOUR, MINUTE, SECOND, TIMESTAMPS, is_finite, timestamp_at};

static DATABASE: Global<TimeZoneDatabase> = Global::new(TimeZoneDatabase::bundled);

/// The abbreviations that PostgreSQL knows by default, in minutes east of Greenwich.
#[rustfmt::skip]
const ABBREVIATIONS: &[(&str, i64)] = &[
    ("azost", 0), ("egst", 0), ("gmt", 0), ("uct", 0), ("ut", 0), ("utc", 0), ("wet", 0), ("z", 0), ("zulu", 0),
    ("azot", -60), ("egt", -60), ("fnst", -60), ("bst", 60), ("cet", 60), ("met", 60), ("mez", 60), ("wat", 60),
    ("wetdst", 60), ("brst", -120), ("fnt", -120), ("pmdt", -120), ("uyst", -120), ("wgst", -120), ("bdst", 120),
    ("cest", 120), ("cetdst", 120), ("eet", 120), ("ist", 120), ("mest", 120), ("mesz", 120), ("metdst", 120),
    ("sast", 120), ("ndt", -150), ("adt", -180), ("bra", -180), ("brt", -180), ("clst", -180), ("gft", -180),
    ("pmst", -180), ("pyst", -180), ("uyt", -180), ("wgt", -180), ("eat", 180), ("eest", 180), ("eetdst", 180),
    ("fet", 180), ("idt", 180), ("nft", -210), ("nst", -210), ("irt", 210), ("amt", -240), ("ast", -240),
    ("bot", -240), ("edt", -240), ("msd", 240), ("mut", 240), ("ret", 240), ("sct", 240), ("aft", 270), ("act", -300),
    ("cdt", -300), ("cot", -300), ("est", -300), ("pet", -300), ("must", 300), ("mvt", 300), ("pkt", 300),
    ("tft", 300), ("tjt", 300), ("uzt", 300), ("npt", 345), ("cst", -360), ("galt", -360), ("mdt", -360),
    ("almt", 360), ("bdt", 360), ("btt", 360), ("kgst", 360), ("pkst", 360), ("uzst", 360), ("xjt", 360),
    ("yekst", 360), ("mmt", 390), ("mst", -420), ("pdt", -420), ("almst", 420), ("cxt", 420), ("ict", 420),
    ("wast", 420), ("akdt", -480), ("pst", -480), ("awst", 480), ("bnt", 480), ("bort", 480), ("cct", 480),
    ("hkt", 480), ("myt", 480), ("pht", 480), ("wadt", 480), ("acwst", 525), ("akst", -540), ("gamt", -540),
    ("awsst", 540), ("jayt", 540), ("jst", 540), ("kst", 540), ("pwt", 540), ("ulast", 540), ("wdt", 540),
    ("mart", -570), ("acst", 570), ("cast", 570), ("hst", -600), ("taht", -600), ("aest", 600), ("chut", 600),
    ("ddut", 600), ("kdt", 600), ("ligt", 600), ("mpt", 600), ("pgt", 600), ("trut", 600), ("yapt", 600),
    ("acdt", 630), ("acsst", 630), ("cadt", 630), ("lhst", 630), ("sadt", 630), ("aedt", 660), ("aesst", 660),
    ("pont", 660), ("vut", 660), ("fjt", 720), ("gilt", 720), ("mht", 720), ("nzst", 720), ("nzt", 720), ("tvt", 720),
    ("wakt", 720), ("wft", 720), ("chast", 765), ("fjst", 780), ("nzdt", 780), ("tot", 780), ("chadt", 825),
];

/// Those whose offset has changed, with the zone whose history says when.
#[rustfmt::skip]
const CHANGING_ABBREVIATIONS: &[(&str, &str)] = &[
    ("AMST", "Asia/Yerevan"), ("ANAST", "Asia/Anadyr"), ("ANAT", "Asia/Anadyr"),
    ("ARST", "America/Argentina/Buenos_Aires"), ("ART", "America/Argentina/Buenos_Aires"), ("AZST", "Asia/Baku"),
    ("AZT", "Asia/Baku"), ("CKT", "Pacific/Rarotonga"), ("CLT", "America/Santiago"), ("DAVT", "Antarctica/Davis"),
    ("EASST", "Pacific/Easter"), ("EAST", "Pacific/Easter"), ("FKST", "Atlantic/Stanley"),
    ("FKT", "Atlantic/Stanley"), ("GEST", "Asia/Tbilisi"), ("GET", "Asia/Tbilisi"), ("GYT", "America/Guyana"),
    ("IOT", "Indian/Chagos"), ("IRKST", "Asia/Irkutsk"), ("IRKT", "Asia/Irkutsk"), ("KGT", "Asia/Bishkek"),
    ("KOST", "Pacific/Kosrae"), ("KRAST", "Asia/Krasnoyarsk"), ("KRAT", "Asia/Krasnoyarsk"),
    ("LHDT", "Australia/Lord_Howe"), ("LINT", "Pacific/Kiritimati"), ("LKT", "Asia/Colombo"),
    ("MAGST", "Asia/Magadan"), ("MAGT", "Asia/Magadan"), ("MAWT", "Antarctica/Mawson"), ("MSK", "Europe/Moscow"),
    ("NOVST", "Asia/Novosibirsk"), ("NOVT", "Asia/Novosibirsk"), ("NUT", "Pacific/Niue"), ("OMSST", "Asia/Omsk"),
    ("OMST", "Asia/Omsk"), ("PETST", "Asia/Kamchatka"), ("PETT", "Asia/Kamchatka"), ("PYT", "America/Asuncion"),
    ("SGT", "Asia/Singapore"), ("TKT", "Pacific/Fakaofo"), ("TMT", "Asia/Ashgabat"), ("ULAT", "Asia/Ulaanbaatar"),
    ("VET", "America/Caracas"), ("VLAST", "Asia/Vladivostok"), ("VLAT", "Asia/Vladivostok"),
    ("VOLT", "Europe/Volgograd"), ("YAKST", "Asia/Yakutsk"), ("YAKT", "Asia/Yakutsk"), ("YEKT", "Asia/Yekaterinburg"),
];
/// Summer time goes on changing for ever, but no abbreviation first appears after this many changes.
const MAX_CHANGES_SEARCHED: usize = 400;
/// When summer time begins and ends, for a POSIX rule that does not say.
const DEFAULT_SUMMER: &str = ",M3.2.0,M11.1.0";

#[derive(Clone, Debug, Default)]
pub enum Zone {
    #[default]
    Utc,
    /// Microseconds east of Greenwich.
    Fixed(i64),
    /// The same, with the name that a POSIX rule gave it.
    FixedWithName(i64, Arc<str>),
    Ruled(TimeZone),
    /// Whatever the abbreviation last meant in the zone.
    Abbreviation(&'static str, TimeZone),
}

/// A row of `pg_timezone_names`.
pub struct NamedZone {
    pub name: String,
    pub abbreviation: String,
    /// Microseconds east of Greenwich.
    pub offset: i64,
    pub is_summer: bool,
}

/// Every zone that has a name, as it is at an instant.
pub fn named_zones(instant: i64) -> Vec<NamedZone> {
    let describe = |name: String| {
        let rules = memory::charge_to_process(|| DATABASE.get(&name)).ok()?;
        let now = rules.to_offset_info(within_rules(instant));
        let (abbreviation, offset) = (now.abbreviation().to_owned(), i64::from(now.offset().seconds()) * SECOND);
        Some(NamedZone { name, abbreviation, offset, is_summer: now.dst().is_dst() })
    };
    DATABASE.available().map(|name| name.to_string()).filter_map(describe).collect()
}

impl Zone {
    /// A name such as `Europe/Paris`, or a POSIX rule such as `UTC+3`, whose sign says west.
    pub fn named(name: &str) -> Result<Self> {
        if name.eq_ignore_ascii_case("utc") {
            return Ok(Zone::Utc);
        }
        let rules = memory::charge_to_process(|| DATABASE.get(name)).or_else(|_| TimeZone::posix(name));
        match rules.or_else(|_| TimeZone::posix(&[name, DEFAULT_SUMMER].concat())) {
            Ok(rules) if !rules.is_unknown() => Ok(Zone::Ruled(rules)),
            _ => match posix_offset(name) {
                Some((label, west)) => Ok(Zone::FixedWithName(-west, label.to_ascii_uppercase().into())),
                None => fail!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" not recognized"),
            },
        }
    }

    /// An abbreviation such as `PST`.
    pub fn abbreviated(name: &str) -> Option<Self> {
        if let Some((_, minutes)) = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)) {
            return Some(Zone::Fixed(minutes * MINUTE));
        }
        let (abbreviation, zone) = CHANGING_ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name))?;
        Some(Zone::Abbreviation(abbreviation, memory::charge_to_process(|| DATABASE.get(zone)).ok()?))
    }

    pub fn named_or_abbreviated(name: &str) -> Result<Self> {
        Self::abbreviated(name).map_or_else(|| Self::named(name), Ok)
    }

    pub fn has_ever_changed(&self) -> bool {
        matches!(self, Zone::Ruled(rules) if rules.following(Timestamp::MIN).next().is_some())
    }

    pub fn fixed_offset(&self) -> Option<i64> {
        match self {
            Zone::Utc => Some(0),
            Zone::Fixed(offset) | Zone::FixedWithName(offset, _) => Some(*offset),
            Zone::Ruled(_) | Zone::Abbreviation(..) => None,
        }
    }

    pub fn offset_at(&self, instant: i64) -> i64 {
        match self {
            Zone::Ruled(rules) => i64::from(rules.to_offset(within_rules(instant)).seconds()) * SECOND,
            Zone::Abbreviation(abbreviation, rules) => {
                let at = within_rules(instant.saturating_add(SECOND));
                let uses = rules.preceding(at).chain(rules.following(at).take(MAX_CHANGES_SEARCHED));
                let offset =
                    uses.filter(|change| change.abbreviation() == *abbreviation).map(|change| change.offset()).next();
                i64::from(offset.unwrap_or_else(|| rules.to_offset(within_rules(instant))).seconds()) * SECOND
            }
            _ => self.fixed_offset().unwrap_or(0),
        }
    }

    pub fn abbreviation_at(&self, instant: i64) -> String {
        match self {
            Zone::Utc => "UTC".to_owned(),
            Zone::Fixed(_) => String::new(),
            Zone::FixedWithName(_, name) => name.to_string(),
            Zone::Abbreviation(abbreviation, _) => (*abbreviation).to_owned(),
            Zone::Ruled(rules) => rules.to_offset_info(within_rules(instant)).abbreviation().to_owned(),
        }
    }

    pub fn to_local(&self, instant: i64) -> i64 {
        if is_finite(instant) { instant + self.offset_at(instant) } else { instant }
    }

    /// A time that the clocks skipped or repeated is taken as the later of its two possible instants.
    pub fn to_instant(&self, local: i64) -> Result<i64> {
        if is_finite(local) { self.instant_on(local.div_euclid(DAY), local.rem_euclid(DAY)) } else { Ok(local) }
    }

    /// The instant at which the clocks show `micros` on a day. Only the instant has to be in range.
    pub fn instant_on(&self, days: i64, micros: i64) -> Result<i64> {
        let local = days.saturating_mul(DAY).saturating_add(micros).clamp(TIMESTAMPS.start, TIMESTAMPS.end);
        timestamp_at(days, micros - self.offset_of_local(local))
    }

    fn offset_of_local(&self, local: i64) -> i64 {
        if let Zone::Abbreviation(_, rules) = self {
            return self.offset_at(local - Zone::Ruled(rules.clone()).offset_of_local(local));
        }
        let before = self.offset_at(local - DAY);
        let after = self.offset_at(local + DAY);
        if before == after || self.offset_at(local - after) == after { after } else { before }
    }
}

/// The rules reach to the year 9999. Later years repeat earlier ones, as the calendar does.
fn within_rules(instant: i64) -> Timestamp {
    const LAST_CYCLE: i64 = days_from_civil(9000, 1, 1) * DAY;
    let instant =
        if instant > LAST_CYCLE { LAST_CYCLE + (instant - LAST_CYCLE) % (DAYS_IN_400_YEARS * DAY) } else { instant };
    Timestamp::from_second(instant.div_euclid(SECOND)).unwrap_or(Timestamp::MIN)
}

/// The name and offset of a POSIX rule without summer time, such as `+5`, `X-05:30` or `<+3>-3`. The offset counts westwards.
fn posix_offset(rule: &str) -> Option<(&str, i64)> {
    let (name, signed) = match rule.strip_prefix('<') {
        Some(quoted) => quoted.split_once('>')?,
        None => rule.split_at(rule.find(|c: char| !c.is_ascii_alphabetic())?),
    };
    let mut parts = signed.strip_prefix(['+', '-']).unwrap_or(signed).split(':');
    let mut offset = 0;
    for ((most, unit), part) in [(167, HOUR), (59, MINUTE), (60, SECOND)].into_iter().zip(&mut parts) {
        let count = part.parse::<u8>().ok().filter(|&count| count <= most && !part.starts_with('+'))?;
        offset += i64::from(count) * unit;
    }
    parts.next().is_none().then_some((name, if signed.starts_with('-') { -offset } else { offset }))
}

/// `+05`, `-03:30`, or with seconds if it has any.
pub fn format_offset(offset: i64) -> String {
    let sign = if offset < 0 { '-' } else { '+' };
    let seconds = offset.abs() / SECOND;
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
            if east == 0 { "<+00>-00".to_owned() } else { format!("<{}>{}", format_offset(east), format_offset(-east)) }
        }
        _ => name.to_ascii_uppercase(),
    };
    match Zone::named(&spelling) {
        Ok(Zone::Ruled(rules)) => Ok(rules.iana_name().map_or(spelling, str::to_owned)),
        Ok(_) => Ok(spelling),
        Err(_) => fail!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"TimeZone\": \"{name}\""),
    }
}
