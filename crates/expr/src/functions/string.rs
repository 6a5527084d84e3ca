//! Functions of text. Positions count characters from 1.

use std::borrow::Cow;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::buffer::NullBuffer;
use memchr::memmem::{self, Finder};
use model::Type::{Bool, Char, Int4, Text};
use model::dictionary::TextDictionary;
use model::{Result, Value};

use super::Meaning;
use super::call::{Call, Compiled, Row};
use super::overload::{ANY, Overload, WRITTEN, function, ok, writer};
use crate::Expr;
use crate::byte_search::find_byte;
use crate::value_formats::text;
use crate::vector::Datum;
use crate::vector::cell::{Builder, Cell, View, Written, append, check_size, text_of, text_of_parts};
use crate::vector::loops::{array_of, either_null};

pub const FUNCTIONS: &[Overload] =
    &[
        writer("|| textcat", &[Text, Text], Text, |r, out| write_all([r.text(0), r.text(1)], out))
            .kernel(concatenate_all)
            .infallible()
            .not_leakproof(),
        writer("concat", &[ANY], Text, |r, out| join(r, 0, "", out))
            .stable()
            .variadic()
            .sees_nulls()
            .infallible()
            .not_leakproof()
            .means(Meaning::Concat),
        writer("concat_ws", &[Text, ANY], Text, |r, out| {
            if r.is_null(0) { Ok(Written::Null) } else { join(r, 1, r.text(0), out) }
        })
        .stable()
        .variadic()
        .sees_nulls(),
        function("length char_length character_length", &[Text], Int4, |r| ok(r.text(0).chars().count()))
            .kernel(|_, args| ascii_lengths(&args[0]))
            .infallible(),
        function("octet_length", &[Text], Int4, |r| ok(subject(r).len()))
            .kernel(byte_lengths)
            .sees_padding()
            .infallible()
            .means(Meaning::ByteLength),
        // No text has a NUL, and it sorts first. So `min` and `max` can carry padding along without being swayed by it.
        function("(hide_padding)", &[Text], Text, |r| {
            let unpadded = r.text(0).trim_end_matches(' ');
            ok(unpadded.to_owned() + &"\0".repeat(r.text(0).len() - unpadded.len()))
        })
        .sees_padding()
        .infallible(),
        function("(show_padding)", &[Text], model::Type::Char(None), |r| ok(r.text(0).replace('\0', " "))).infallible(),
        function("bit_length", &[Text], Int4, |r| ok(r.text(0).len() * 8)),
        function("substring substr", &[Text, Int4, Int4], Text, |r| {
            let (skip, take) = span(r.int(1), (r.count() > 2).then(|| r.int(2)))?;
            ok(split(split(r.text(0), skip).1, take).0)
        })
        .optional(1)
        .kernel(substring_all)
        .infallible_if(|args, ty| args.len() == 2 || has_valid_span(args, ty))
        .means(Meaning::Substring),
        function("overlay", &[Text, Text, Int4, Int4], Text, overlay).optional(1),
        function("left", &[Text, Int4], Text, |r| ok(left(r.text(0), r.int(1))))
            .kernel(|call, args| counted_excerpts(call, args, left))
            .infallible()
            .means(Meaning::Left),
        function("right", &[Text, Int4], Text, |r| ok(right(r.text(0), r.int(1))))
            .kernel(|call, args| counted_excerpts(call, args, right))
            .means(Meaning::Excerpt)
            .infallible(),
        function("position strpos", &[Text, Text], Int4, |r| {
            ok(Needle::of(r)?.find(r.text(0)).map_or(0, |found| r.text(0)[..found.start].chars().count() + 1))
        })
        .infallible(),
        function("starts_with ^@", &[Text, Text], Bool, |r| ok(r.text(0).starts_with(r.text(1))))
            .infallible()
            .means(Meaning::StartsWith),
        function("btrim", &[Text, Text], Text, |r| ok(r.text(0).trim_matches(trimmed(r)?)))
            .optional(1)
            .kernel(|call, args| {
                (args.len() == 1).then(|| excerpts(&call.views(args), args, |text| text.trim_matches(' ')))?
            })
            .infallible()
            .leakproof_if(has_short_set),
        function("ltrim", &[Text, Text], Text, |r| ok(r.text(0).trim_start_matches(trimmed(r)?)))
            .optional(1)
            .infallible()
            .leakproof_if(has_short_set),
        function("rtrim", &[Text, Text], Text, |r| ok(r.text(0).trim_end_matches(trimmed(r)?)))
            .optional(1)
            .infallible()
            .leakproof_if(has_short_set),
        function("lpad", &[Text, Int4, Text], Text, |r| padding(r).and_then(|(text, fill)| ok(fill + text)))
            .optional(1),
        function("rpad", &[Text, Int4, Text], Text, |r| padding(r).and_then(|(text, fill)| ok([text, &fill].concat())))
            .optional(1),
        function("repeat", &[Text, Int4], Text, |r| {
            let times = r.int(1).max(0) as usize;
            check_size(r.text(0).len() * times)?;
            ok(r.text(0).repeat(times))
        }),
        writer("replace", &[Text, Text, Text], Text, replace),
        function("translate", &[Text, Text, Text], Text, translate),
        writer("reverse", &[Text], Text, |r, out| match r.text(0) {
            text if text.is_ascii() => write_changed(text, <[u8]>::reverse, out),
            text => write_all(text.split_inclusive(|_| true).rev(), out),
        })
        .infallible(),
        function("split_part", &[Text, Text, Int4], Text, split_part)
            .kernel(split_part_all)
            .means(Meaning::Excerpt)
            .infallible_if(|args, _| matches!(args[2], Expr::Literal(Value::Int(..=-1 | 1..), _))),
        function("ascii", &[Text], Int4, |r| ok(r.text(0).chars().next().map_or(0, u32::from))).infallible(),
        function("chr", &[Int4], Text, |r| match r.int(0) {
            ..0 => fail!(INVALID_PARAMETER_VALUE, "character number must be positive"),
            0 => fail!(PROGRAM_LIMIT_EXCEEDED, "null character not permitted"),
            code => match char::from_u32(code as u32) {
                Some(c) => ok(c.to_string()),
                None => fail!(PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding: {code}"),
            },
        }),
    ];

/// An argument of any type as it would be sent to a client; `None` if it is NULL.
pub fn spelled(r: Row<'_>, position: usize) -> Option<Cow<'_, str>> {
    match r.cell(position) {
        Cell::Null => None,
        Cell::Text(text) if r.ty(position) == Text => Some(text),
        other => Some(text::to_string(&other, r.ty(position), r.style()).into()),
    }
}

#[inline]
fn write_all<'a>(parts: impl IntoIterator<Item = &'a str>, out: &mut Vec<u8>) -> Result<Written> {
    parts.into_iter().try_for_each(|part| append(out, part))?;
    WRITTEN
}

/// Writes a copy of the text, and changes that in place.
#[inline]
fn write_changed(text: &str, change: impl FnOnce(&mut [u8]), out: &mut Vec<u8>) -> Result<Written> {
    let start = out.len();
    append(out, text)?;
    change(&mut out[start..]);
    WRITTEN
}

/// The second argument, made ready to be searched for. In UTF-8, a match starts and ends at the boundaries of characters.
pub enum Needle<'a> {
    Byte(u8),
    Constant(Compiled<'a, Finder<'static>>),
    /// It changes from row to row, so preparing it would cost more than it saves.
    Varying(&'a [u8]),
}

impl<'a> Needle<'a> {
    #[inline]
    pub fn of(r: Row<'a>) -> Result<Self> {
        match r.bytes(1) {
            &[byte] => Ok(Self::Byte(byte)),
            bytes if !r.call.are_literals(&[1]) => Ok(Self::Varying(bytes)),
            bytes => r.call.compiled(&[1], || Ok(Finder::new(bytes).into_owned())).map(Self::Constant),
        }
    }

    #[inline]
    fn find(&self, text: &str) -> Option<Range<usize>> {
        let text = text.as_bytes();
        match self {
            Self::Byte(byte) => find_byte(*byte, text).map(|start| start..start + 1),
            Self::Constant(finder) => finder.find(text).map(|start| start..start + finder.needle().len()),
            Self::Varying(bytes) => memmem::find(text, bytes).map(|start| start..start + bytes.len()),
        }
    }

    /// What lies between its occurrences. It must not be empty.
    #[inline]
    pub fn split<'t>(&self, text: &'t str) -> impl Iterator<Item = &'t str> {
        let mut rest = Some(text);
        std::iter::from_fn(move || {
            let text = rest.take()?;
            let Some(found) = self.find(text) else { return Some(text) };
            rest = Some(&text[found.end..]);
            Some(&text[..found.start])
        })
    }
}

fn join(r: Row, first: usize, separator: &str, out: &mut Vec<u8>) -> Result<Written> {
    for (index, position) in (first..r.count()).filter(|&position| !r.is_null(position)).enumerate() {
        if index > 0 && !separator.is_empty() {
            append(out, separator)?;
        }
        match r.ty(position) {
            Text => append(out, r.text(position))?,
            ty => text::append(&r.cell(position), ty, r.style(), out)?,
        }
    }
    WRITTEN
}

/// The loop of a kernel that makes text. `push` is called for the rows that have no NULL argument.
#[inline]
pub fn build_text(args: &[Datum], mut push: impl FnMut(usize, &mut Builder) -> Result<()>) -> Option<ArrayRef> {
    let rows = args.iter().map(|arg| arg.array().len()).max()?;
    let nulls = args.iter().fold(None, |nulls: Option<NullBuffer>, arg| {
        NullBuffer::union(nulls.as_ref(), arg.array().nulls().filter(|_| !arg.is_scalar()))
    });
    let mut results = Builder::new(Text, rows);
    for row in 0..rows {
        let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        if is_null { results.push_null() } else { push(row, &mut results) }.ok()?;
    }
    Some(results.finish())
}

fn concatenate_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let [a, b] = &call.views(args)[..] else { return None };
    let rows = args.iter().map(|arg| arg.array().len()).max()?;
    let nulls = either_null(&args[0], &args[1]);
    let mut parts: Vec<[&str; 2]> = (0..rows).map(|row| [a.text(row), b.text(row)]).collect();
    model::masks::fill_nulls(&mut parts, nulls.as_ref(), [""; 2]);
    text_of_parts(&parts, nulls).ok()
}

/// Handles positions that are the same for all rows.
fn substring_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let views = args[1..].iter().all(|arg| arg.is_scalar()).then(|| call.views(args))?;
    let (skip, take) = span(views[1].int(0), views.get(2).map(|length| length.int(0))).ok()?;
    excerpts(&views, args, |text| split(split(text, skip).1, take).0)
}

/// The loop of a kernel that gives a part of its first argument. The others must be scalars.
#[inline]
fn excerpts(views: &[View], args: &[Datum], part: impl Fn(&str) -> &str) -> Option<ArrayRef> {
    let texts = args[0].array();
    let text = |row| if texts.is_null(row) { "" } else { views[0].text(row) };
    let parts: Vec<&str> = match texts.null_count() {
        0 => (0..texts.len()).map(|row| part(views[0].text(row))).collect(),
        _ => (0..texts.len()).map(|row| part(text(row))).collect(),
    };
    text_of(&parts, texts.nulls().cloned()).ok()
}

fn counted_excerpts(call: &Call, args: &[Datum], part: impl Fn(&str, i64) -> &str) -> Option<ArrayRef> {
    let views = args[1].is_scalar().then(|| call.views(args))?;
    let count = views[1].int(0);
    excerpts(&views, args, |text| part(text, count))
}

fn split_part_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let views = args[1..].iter().all(|arg| arg.is_scalar()).then(|| call.views(args))?;
    let index = usize::try_from(views[2].int(0) - 1).ok()?;
    let needle = match views[1].bytes(0) {
        [] => return None,
        &[byte] => Needle::Byte(byte),
        bytes => Needle::Constant(Compiled::ForThisRow(Box::new(Finder::new(bytes).into_owned()))),
    };
    excerpts(&views, args, |text| needle.split(text).nth(index).unwrap_or(""))
}

fn byte_lengths(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let texts = Some(args[0].array()).filter(|_| !matches!(call.argument_types[0], model::Type::Char(_)))?;
    let lengths = match TextDictionary::of(texts) {
        Some(dictionary) => dictionary.lengths().into_iter().map(|length| length as i32).collect(),
        None => lengths_of(texts.as_string_opt()?),
    };
    Some(array_of(lengths, texts.nulls().cloned()))
}

/// Declines unless every character is one byte.
fn ascii_lengths(texts: &Datum) -> Option<ArrayRef> {
    let texts = texts.array().as_string_opt::<i32>().filter(|texts| texts.is_ascii())?;
    Some(array_of(lengths_of(texts), texts.nulls().cloned()))
}

fn lengths_of(texts: &StringArray) -> Vec<i32> {
    let offsets = texts.value_offsets();
    offsets.iter().zip(&offsets[1..]).map(|(start, end)| end - start).collect()
}

#[inline]
fn left(text: &str, count: i64) -> &str {
    if count >= 0 { split(text, count as usize).0 } else { split_from_end(text, -count as usize).0 }
}

#[inline]
fn right(text: &str, count: i64) -> &str {
    if count >= 0 { split_from_end(text, count as usize).1 } else { split(text, -count as usize).1 }
}

/// Cuts after this many characters.
#[inline]
pub fn split(text: &str, count: usize) -> (&str, &str) {
    let bytes = count.min(text.len());
    if text.as_bytes()[..bytes].is_ascii() {
        return text.split_at(bytes);
    }
    text.split_at(text.char_indices().nth(count).map_or(text.len(), |(start, _)| start))
}

#[inline]
fn split_from_end(text: &str, count: usize) -> (&str, &str) {
    let start = text.len().saturating_sub(count);
    if text.as_bytes()[start..].is_ascii() {
        return text.split_at(start);
    }
    text.split_at(text.char_indices().rev().take(count).last().map_or(text.len(), |(start, _)| start))
}

/// How many to skip and how many to take. Positions before the first use up the length.
pub fn span(start: i64, length: Option<i64>) -> Result<(usize, usize)> {
    let take = match length {
        Some(..0) => return fail!(SUBSTRING_ERROR, "negative substring length not allowed"),
        Some(length) => (start + length - start.max(1)).max(0) as usize,
        None => usize::MAX,
    };
    Ok((start.max(1) as usize - 1, take))
}

fn overlay(r: Row) -> Result<Cell> {
    let text = r.text(0);
    let new = r.text(1);
    let start = r.int(2);
    let (_, before) = span(1, Some(start - 1))?;
    let (after, _) = span(start + r.int_or(3, new.chars().count() as i64), None)?;
    check_size(text.len() + new.len())?;
    ok([split(text, before).0, new, split(text, after).1].concat())
}

/// Call before comparing each character of one text with each of another.
pub fn check_work(a: &str, b: &str) -> Result<()> {
    const MAX_STEPS: usize = 1 << 30;
    if a.len() * b.len() > MAX_STEPS {
        fail!(STATEMENT_TOO_COMPLEX, "pattern is too long for this text")
    } else {
        Ok(())
    }
}

/// A text that [`check_work`] allows beside any value.
pub fn short_constant(expr: &Expr) -> Option<&str> {
    const MAX_BYTES: usize = 64;
    match expr {
        Expr::Literal(Value::Text(text), _) if text.len() <= MAX_BYTES => Some(text.as_str()),
        _ => None,
    }
}

fn has_short_set(args: &[Expr], _: model::Type) -> bool {
    args.get(1).is_none_or(|set| short_constant(set).is_some())
}

/// It is called for each character of another text.
#[inline]
fn position_in(set: &str, sought: char) -> Option<usize> {
    const LONG_BYTES: usize = 16;
    if set.len() > LONG_BYTES {
        memory::checkpoint();
    }
    set.chars().position(|member| member == sought)
}

fn trimmed(r: Row<'_>) -> Result<impl Fn(char) -> bool> {
    let set = r.text_or(1, " ");
    check_work(r.text(0), set)?;
    Ok(move |c| position_in(set, c).is_some())
}

/// The text, cut to the wanted length, and what makes up the difference.
fn padding(r: Row<'_>) -> Result<(&str, String)> {
    let length = r.int(1).max(0) as usize;
    let fill = r.text_or(2, " ");
    let text = split(r.text(0), length).0;
    let missing = length - text.chars().count();
    check_size(text.len() + missing * fill.chars().map(char::len_utf8).max().unwrap_or(0))?;
    let each = fill.chars().count().max(1);
    Ok((text, fill.repeat(missing / each) + split(fill, missing % each).0))
}

fn replace(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    if r.text(1).is_empty() {
        return write_all([r.text(0)], out);
    }
    if let (&[old], &[new]) = (r.bytes(1), r.bytes(2)) {
        let replace =
            |bytes: &mut [u8]| bytes.iter_mut().for_each(|byte| *byte = if *byte == old { new } else { *byte });
        return write_changed(r.text(0), replace, out);
    }
    let replacement = r.text(2);
    for (index, field) in Needle::of(r)?.split(r.text(0)).enumerate() {
        if index > 0 {
            append(out, replacement)?;
        }
        append(out, field)?;
    }
    WRITTEN
}

fn translate(r: Row) -> Result<Cell> {
    let text = r.text(0);
    let from = r.text(1);
    let to = r.text(2);
    check_size(text.len() * to.chars().map(char::len_utf8).max().unwrap_or(1))?;
    check_work(text, from)?;
    let translated = |c| position_in(from, c).map_or(Some(c), |position| to.chars().nth(position));
    ok(text.chars().filter_map(translated).collect::<String>())
}

fn split_part(r: Row) -> Result<Cell> {
    let text = r.text(0);
    let delimiter = r.text(1);
    let position = r.int(2);
    let needle = Needle::of(r)?;
    let index = match position {
        0 => return fail!(INVALID_PARAMETER_VALUE, "field position must not be zero"),
        _ if delimiter.is_empty() => return ok(if position.abs() == 1 { text } else { "" }),
        1.. => Some(position as usize - 1),
        _ => needle.split(text).count().checked_sub(-position as usize),
    };
    ok(index.and_then(|index| needle.split(text).nth(index)).unwrap_or(""))
}

/// Whether a substring's bounds are constants, and its length is not negative.
pub(super) fn has_valid_span(args: &[Expr], _: model::Type) -> bool {
    matches!(args, [_, Expr::Literal(Value::Int(_), _), Expr::Literal(Value::Int(0..), _)])
}

/// The first argument. Patterns, unlike most functions, see the blanks that pad a `char(n)`.
pub fn subject(r: Row<'_>) -> Cow<'_, str> {
    let text = r.text(0);
    match r.ty(0) {
        Char(Some(length)) => {
            (text.to_owned() + &" ".repeat((length as usize).saturating_sub(text.chars().count()))).into()
        }
        _ => text.into(),
    }
}
