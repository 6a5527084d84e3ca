//! The text of an interval, under each `IntervalStyle`.

use model::{Interval, Result};

use super::text::write_clock;
use crate::context::IntervalStyle;
use crate::time::{SECOND, interval, parse_interval};

/// What follows a leading minus sign, if that is the only sign. The SQL standard applies it to every field.
fn after_only_sign(text: &str) -> Option<&str> {
    let rest = text.trim_start().strip_prefix('-')?;
    (!rest.contains('+') && !rest.contains(" -") && !rest.starts_with(['-', 'P'])).then_some(rest)
}

/// Such as `1-2`, `3` or `4:05:06.7`.
fn is_standard_field(field: &str) -> bool {
    field.starts_with(|first: char| first.is_ascii_digit())
        && field.bytes().all(|byte| byte.is_ascii_digit() || b"-:.".contains(&byte))
}

pub(super) fn read(text: &str, style: Option<IntervalStyle>) -> Result<Interval> {
    let as_written = parse_interval::parse(text)?;
    match after_only_sign(text).filter(|_| style == Some(IntervalStyle::SqlStandard)) {
        // The standard's own form. Its least values have no positive counterpart, so each field takes the sign.
        Some(unsigned) if unsigned.split_whitespace().all(is_standard_field) => {
            parse_interval::parse(&unsigned.split_whitespace().flat_map(|field| [" -", field]).collect::<String>())
        }
        Some(unsigned) => {
            let Interval { months, days, micros } = parse_interval::parse(unsigned)?;
            interval::checked(-i64::from(months), -i64::from(days), -i128::from(micros))
        }
        None => Ok(as_written),
    }
}

pub(super) fn write(interval: Interval, style: Option<IntervalStyle>, out: &mut Vec<u8>) {
    let text = match style {
        None => return write_postgres(interval, out),
        Some(IntervalStyle::Iso8601) => iso_8601(fields(interval)),
        Some(IntervalStyle::SqlStandard) => sql_standard(fields(interval)),
        Some(IntervalStyle::PostgresVerbose) => verbose(fields(interval)),
    };
    out.extend_from_slice(text.as_bytes());
}

/// A positive field shows its sign only after a negative one.
fn write_postgres(interval: Interval, out: &mut Vec<u8>) {
    let mut previous = 0;
    for (count, unit) in [(interval.months / 12, "year"), (interval.months % 12, "mon"), (interval.days, "day")] {
        if count != 0 {
            let space = if previous == 0 { "" } else { " " };
            let sign = if previous < 0 && count > 0 { "+" } else { "" };
            let plural = if count == 1 { "" } else { "s" };
            out.extend_from_slice(format!("{space}{sign}{count} {unit}{plural}").as_bytes());
            previous = count;
        }
    }
    if interval.micros != 0 || previous == 0 {
        out.extend((previous != 0).then_some(b' '));
        out.extend(if interval.micros < 0 { Some(b'-') } else { (previous < 0).then_some(b'+') });
        write_clock(interval.micros.unsigned_abs(), out);
    }
}

/// Years, months, days, hours, minutes and microseconds.
type Fields = [i64; 6];

fn fields(Interval { months, days, micros }: Interval) -> Fields {
    let minutes = micros / (60 * SECOND);
    [(months / 12).into(), (months % 12).into(), days.into(), minutes / 60, minutes % 60, micros % (60 * SECOND)]
}

/// With at least `width` whole digits, and no zero at the end of a fraction.
fn seconds(micros: i64, width: usize) -> String {
    let sign = if micros < 0 { "-" } else { "" };
    let fraction = format!(".{:06}", micros.abs() % SECOND);
    format!("{sign}{:0width$}{}", micros.abs() / SECOND, fraction.trim_end_matches(['0', '.']))
}

fn iso_8601(fields: Fields) -> String {
    let designated = |counts: &[i64], letters: &str| -> String {
        let given = counts.iter().zip(letters.chars()).filter(|(count, _)| **count != 0);
        given.map(|(count, letter)| format!("{count}{letter}")).collect()
    };
    let mut time = designated(&fields[3..], "HM");
    if fields[5] != 0 || fields == [0; 6] {
        time += &format!("{}S", seconds(fields[5], 1));
    }
    format!("P{}{}{time}", designated(&fields, "YMD"), if time.is_empty() { "" } else { "T" })
}

/// The standard has one sign, and either years and months or days and a time. Any other interval shows three signs.
fn sql_standard(fields: Fields) -> String {
    let [years, months, days, hours, minutes, micros] = fields.map(i64::abs);
    let time = format!("{hours}:{minutes:02}:{}", seconds(micros, 2));
    let sign_of = |part: &[i64]| if part.iter().any(|count| *count < 0) { "-" } else { "+" };
    let sign = sign_of(&fields).trim_matches('+');
    let has_both_signs = sign == "-" && fields.iter().any(|count| *count > 0);
    match (fields[..2] != [0; 2], fields[2..] != [0; 4]) {
        (false, false) => "0".to_owned(),
        (true, false) => format!("{sign}{years}-{months}"),
        (false, true) if days == 0 => format!("{sign}{time}"),
        (false, true) if !has_both_signs => format!("{sign}{days} {time}"),
        _ => {
            let [of_months, of_days, of_time] = [&fields[..2], &fields[2..3], &fields[3..]].map(sign_of);
            format!("{of_months}{years}-{months} {of_days}{days} {of_time}{time}")
        }
    }
}

/// The first field is made positive, by "ago" if need be.
fn verbose(fields: Fields) -> String {
    let Some(sign) = fields.iter().map(|count| count.signum()).find(|sign| *sign != 0) else { return "@ 0".to_owned() };
    let [counts @ .., micros] = fields.map(|count| count * sign);
    let mut text = "@".to_owned();
    for (count, unit) in counts.into_iter().zip(["year", "mon", "day", "hour", "min"]).filter(|(count, _)| *count != 0)
    {
        text += &format!(" {count} {unit}{}", if count == 1 { "" } else { "s" });
    }
    if micros != 0 {
        text += &format!(" {} sec{}", seconds(micros, 1), if micros.abs() == SECOND { "" } else { "s" });
    }
    text + if sign < 0 { " ago" } else { "" }
}
