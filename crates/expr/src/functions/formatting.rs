//! `to_char` and its inverses, `format`, and quoting.

use model::Result;
use model::Type::{Date, Float4, Float8, Int4, Int8, Interval, Numeric, Text, Timestamp, TimestampTz};

use super::Meaning;
use super::call::{Compiled, Row};
use super::overload::{ANY, Overload, WRITTEN, function, ok, writer};
use super::string::spelled;
use crate::numeric::{Rounding, divide_rounding, overflow, round, to_integer};
use crate::template::datetime::{Fields, Template};
use crate::template::{number, read_datetime};
use crate::time::zone::Zone;
use crate::time::{self, checked_date};
use crate::vector::cell::{Cell, Written, check_size};

pub const FUNCTIONS: &[Overload] = &[
    writer("to_char", &[Timestamp, Text], Text, |r, out| timestamp_to_char(r, None, out))
        .stable()
        .means(Meaning::TimestampText),
    writer("to_char", &[TimestampTz, Text], Text, |r, out| timestamp_to_char(r, Some(r.zone()), out)).stable(),
    writer("to_char", &[Interval, Text], Text, |r, out| match r.text(1) {
        "" => Ok(Written::Null),
        _ => template(r)?.write(&Fields::of_interval(r.interval(0)), out).and(WRITTEN),
    })
    .stable(),
    function("to_date", &[Text, Text], Date, |r| {
        ok(checked_date(read_datetime::read(r.text(0), &*template(r)?)?.days)?)
    })
    .stable()
    .means(Meaning::DateFromText),
    function("to_timestamp", &[Text, Text], TimestampTz, |r| {
        let datetime = read_datetime::read(r.text(0), &*template(r)?)?;
        let zone = datetime.offset.map_or_else(|| r.zone().clone(), Zone::Fixed);
        ok(time::round_to_places(zone.instant_on(datetime.days, datetime.time)?, datetime.places, time::POSTGRES_EPOCH))
    })
    .stable()
    .means(Meaning::Instant),
    function("to_char", &[Int4, Text], Text, |r| ok(picture(r)?.write_integer(r.int(0), Int4)?)).stable(),
    function("to_char", &[Int8, Text], Text, |r| ok(picture(r)?.write_integer(r.int(0), Int8)?)).stable(),
    function("to_char", &[Numeric, Text], Text, |r| ok(picture(r)?.write_exact(&r.numeric(0))?)).stable(),
    function("to_char", &[Float4, Text], Text, |r| ok(picture(r)?.write_float(r.float(0), 6)?)).stable(),
    function("to_char", &[Float8, Text], Text, |r| ok(picture(r)?.write_float(r.float(0), 15)?)).stable(),
    function("to_number", &[Text, Text], Numeric, |r| match r.text(1) {
        "" => Ok(Cell::Null),
        _ => ok(picture(r)?.read(r.text(0))?),
    })
    .stable(),
    function("format", &[Text], Text, format).stable().means(Meaning::Format),
    function("format", &[Text, ANY], Text, format).stable().variadic().sees_nulls().means(Meaning::Format),
    function("pg_size_pretty", &[Int8], Text, |r| ok(pretty_size(r.int(0).into()))),
    function("pg_size_pretty", &[Numeric], Text, |r| {
        match to_integer(&round(&r.numeric(0), 0, Rounding::TowardsZero)?).ok_or_else(overflow)? {
            -10_239..=10_239 => ok(format!("{} bytes", spelled(r, 0).unwrap_or_default())),
            bytes => ok(pretty_size(bytes)),
        }
    }),
    function("quote_ident", &[Text], Text, |r| ok(quote_as_set(r.call, r.text(0)))).means(Meaning::QuotedIdentifier),
    function("quote_literal", &[ANY], Text, |r| ok(quote_literal(as_text(r).as_deref()))),
    function("quote_nullable", &[ANY], Text, |r| ok(quote_literal(as_text(r).as_deref()))).sees_nulls(),
];

/// The keywords that cannot be a bare column or function name.
const KEYWORDS: &str = "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently constraint create \
    cross current_catalog current_date current_role current_schema current_time current_timestamp current_user dec \
    decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign freeze \
    from full grant greatest group grouping having ilike in initially inner inout int integer intersect interval \
    into is isnull join lateral leading least left like limit localtime localtimestamp national natural nchar none \
    normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay placing position \
    precision primary real references returning right row select session_user setof similar smallint some substring \
    symmetric table tablesample then time timestamp to trailing treat trim true union unique user using values \
    varchar variadic verbose when where window with";

fn template(r: Row<'_>) -> Result<Compiled<'_, Template>> {
    r.call.compiled(&[1], || Template::new(r.text(1)))
}

fn picture(r: Row<'_>) -> Result<Compiled<'_, number::Picture>> {
    r.call.compiled(&[1], || number::Picture::new(r.text(1)))
}

fn timestamp_to_char(r: Row, zone: Option<&Zone>, out: &mut Vec<u8>) -> Result<Written> {
    if r.text(1).is_empty() || !time::is_finite(r.int(0)) {
        return Ok(Written::Null);
    }
    template(r)?.write(&Fields::of_timestamp(r.int(0), zone), out)?;
    WRITTEN
}

/// The first argument, cast to text.
fn as_text(r: Row) -> Option<String> {
    match r.cell(0) {
        Cell::Bool(value) => Some(value.to_string()),
        Cell::Text(text) if r.ty(0) == model::Type::Char(None) => Some(text.trim_end_matches(' ').to_owned()),
        Cell::Text(text) => Some(text.into_owned()),
        _ => spelled(r, 0).map(Into::into),
    }
}

/// In the smallest unit of which there are fewer than 10,240.
fn pretty_size(bytes: i128) -> String {
    let units = ["bytes", "kB", "MB", "GB", "TB", "PB"];
    let count = |power: usize| divide_rounding(bytes, 1 << (10 * power));
    let power = (0..units.len()).find(|&power| count(power).abs() < 10_240).unwrap_or(units.len() - 1);
    format!("{} {}", count(power), units[power])
}

/// Spells a name so that it is not folded, split or taken for a keyword when read back.
pub fn quote_identifier(name: &str) -> String {
    let is_plain = name.starts_with(|c: char| !c.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !KEYWORDS.split(' ').any(|keyword| keyword == name);
    if is_plain { name.to_owned() } else { in_quotes(name) }
}

fn quote_as_set(call: &super::call::Call, name: &str) -> String {
    if call.clock.quotes_all_identifiers { in_quotes(name) } else { quote_identifier(name) }
}

fn in_quotes(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn quote_literal(text: Option<&str>) -> String {
    let Some(text) = text else { return "NULL".to_owned() };
    format!("{}'{}'", if text.contains('\\') { "E" } else { "" }, text.replace('\\', "\\\\").replace('\'', "''"))
}

/// Specifiers are `%[position$][-][width]type`, where the width may be `*[position$]`.
fn format(r: Row) -> Result<Cell> {
    fn number(rest: &mut &str) -> Option<usize> {
        let (digits, after) = rest.split_at(rest.find(|c: char| !c.is_ascii_digit())?);
        *rest = after;
        (!digits.is_empty()).then(|| digits.parse::<u32>().unwrap_or(u32::MAX) as usize)
    }
    fn position(rest: &mut &str) -> Option<usize> {
        let mut after = *rest;
        let position = number(&mut after)?;
        *rest = after.strip_prefix('$')?;
        Some(position)
    }
    if r.cell(0) == Cell::Null {
        return Ok(Cell::Null);
    }
    let mut last = 0;
    let mut argument = |position: Option<usize>| {
        last = position.unwrap_or(last + 1);
        match last {
            0 => fail!(INVALID_PARAMETER_VALUE, "format specifies argument 0, but arguments are numbered from 1"),
            _ if last >= r.count() => fail!(INVALID_PARAMETER_VALUE, "too few arguments for format()"),
            _ => Ok(spelled(r, last)),
        }
    };
    let mut result = String::new();
    let mut rest = r.text(0);
    while let Some((before, after)) = rest.split_once('%') {
        result += before;
        if let Some(after) = after.strip_prefix('%') {
            result.push('%');
            rest = after;
            continue;
        }
        rest = after;
        let value_position = position(&mut rest);
        let is_flagged_left = rest.starts_with('-');
        rest = rest.trim_start_matches('-');
        let width = match rest.strip_prefix('*') {
            Some(after) => {
                rest = after;
                let width = argument(position(&mut rest))?.unwrap_or("0".into());
                width.parse().map_err(|_| error!(INVALID_TEXT_REPRESENTATION, "invalid width: \"{width}\""))?
            }
            None => number(&mut rest).unwrap_or(0) as i64,
        };
        let text = match rest.chars().next() {
            Some('s') => argument(value_position)?.unwrap_or_default(),
            Some('L') => quote_literal(argument(value_position)?.as_deref()).into(),
            Some('I') => match argument(value_position)? {
                Some(name) => quote_as_set(r.call, &name).into(),
                None => return fail!(NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier"),
            },
            Some(other) => return fail!(INVALID_PARAMETER_VALUE, "unrecognized format() type specifier \"{other}\""),
            None => return fail!(INVALID_PARAMETER_VALUE, "unterminated format() type specifier"),
        };
        rest = &rest[1..];
        let missing = (width.unsigned_abs() as usize).saturating_sub(text.chars().count());
        check_size(result.len() + text.len() + missing)?;
        let padding = " ".repeat(missing);
        result.extend(if is_flagged_left || width < 0 { [&*text, &padding] } else { [&padding, &*text] });
    }
    ok(result + rest)
}
