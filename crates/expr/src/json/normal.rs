//! The normal form of a `jsonb`, which is how PostgreSQL shows one.
//!
//! A blank follows each comma and colon. Keys are in order of length and then of bytes, and of equal ones the last is
//! kept. Strings have the fewest escapes. Numbers have no exponent, but keep their places, and any number of digits.

use std::borrow::Cow;

use model::Result;

use super::{Kind, List, Member, Node, deeper, strings};
use crate::vector::cell::{append, check_size};

/// The limits of PostgreSQL's `numeric`.
const MAX_WHOLE_DIGITS: i64 = 131_072;
const MAX_PLACES: i64 = 16_383;

/// `json` has passed [`super::check`].
pub fn to_string(json: &str) -> Result<String> {
    let mut out = Vec::with_capacity(json.len() + json.len() / 4);
    write(json.as_bytes(), &mut out)?;
    Ok(String::from_utf8(out).expect("only whole characters were copied"))
}

pub fn write(json: &[u8], out: &mut Vec<u8>) -> Result<()> {
    write_node(Node::new(json), 0, out)
}

fn write_node(node: Node, depth: usize, out: &mut Vec<u8>) -> Result<()> {
    match node.kind() {
        Kind::Null | Kind::Boolean => append(out, node.source()),
        Kind::String => strings::respell(node.source(), out),
        Kind::Number => write_number(node.source(), out),
        Kind::Array => {
            let mut list = List::open("[", ", ", out);
            node.elements().try_for_each(|element| write_node(element, deeper(depth)?, list.item()))?;
            list.close("]")
        }
        Kind::Object => write_object(node.members(), out, |member, out| {
            strings::respell(member.quoted_key(), out)?;
            out.extend_from_slice(b": ");
            write_node(member.value(), deeper(depth)?, out)
        }),
    }
}

/// Appends an object of these members in their normal order. `write` appends one.
pub fn write_object<'a>(
    members: impl Iterator<Item = Member<'a>>,
    out: &mut Vec<u8>,
    write: impl Fn(Member, &mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    let mut keyed: Vec<(Cow<[u8]>, Member)> = Vec::with_capacity(16);
    for member in members {
        keyed.push((member.key()?, member));
        memory::make_room(size_of_val(keyed.as_slice()))?;
    }
    keyed.sort_by(|(a, _), (b, _)| (a.len(), a).cmp(&(b.len(), b)));
    let mut list = List::open("{", ", ", out);
    for equal in keyed.chunk_by(|(a, _), (b, _)| a == b) {
        let out = list.item();
        let start = out.len();
        // A member that is replaced must be free of mistakes all the same.
        for &(_, member) in equal {
            out.truncate(start);
            write(member, out)?;
        }
    }
    list.close("}")
}

fn write_number(number: &[u8], out: &mut Vec<u8>) -> Result<()> {
    let unsigned = number.strip_prefix(b"-").unwrap_or(number);
    let (mantissa, exponent) = split(unsigned, b"eE");
    if exponent.is_empty() && number.len() as i64 <= MAX_PLACES && !number.starts_with(b"-0") {
        return append(out, number);
    }
    let overflow = || error!(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    let exponent = if exponent.is_empty() { Ok(0) } else { String::from_utf8_lossy(exponent).parse::<i32>() };
    let exponent =
        exponent.ok().filter(|exponent| exponent.unsigned_abs() < i32::MAX as u32 / 2).ok_or_else(overflow)?;
    let (whole, fraction) = split(mantissa, b".");
    let digits = [whole, fraction].concat();
    // These are positions among the digits, which go on as zeros at both ends.
    let point = whole.len() as i64 + i64::from(exponent);
    let first = digits.iter().position(|&digit| digit != b'0').map(|first| first as i64);
    let whole = first.unwrap_or(point).min(point - 1)..point;
    let fraction = point..point.max(digits.len() as i64);
    if whole.end - whole.start > MAX_WHOLE_DIGITS || fraction.end - fraction.start > MAX_PLACES {
        return Err(overflow());
    }
    let digit = |at: i64| usize::try_from(at).ok().and_then(|at| digits.get(at).copied()).unwrap_or(b'0');
    out.extend((first.is_some() && number.starts_with(b"-")).then_some(b'-'));
    out.extend(whole.map(digit));
    out.extend((!fraction.is_empty()).then_some(b'.'));
    out.extend(fraction.map(digit));
    check_size(out.len())
}

/// What is before the first of these marks, and what is after it.
fn split<'a>(number: &'a [u8], marks: &[u8]) -> (&'a [u8], &'a [u8]) {
    number.iter().position(|byte| marks.contains(byte)).map_or((number, &[]), |at| (&number[..at], &number[at + 1..]))
}

/// A number in normal form, less the zeros that only give it places.
pub fn without_places(number: &[u8]) -> &[u8] {
    if !number.contains(&b'.') {
        return number;
    }
    let kept = &number[..number.iter().rposition(|&byte| byte != b'0').map_or(0, |last| last + 1)];
    kept.strip_suffix(b".").unwrap_or(kept)
}
