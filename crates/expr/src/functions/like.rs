//! LIKE and ILIKE.
//!
//! A pattern is cut at each `%` into parts of fixed length. The first is held to the start of the text and the last to
//! its end, and each part between is matched as early as it can be. That is always right, so nothing backtracks.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StringArray};
use arrow::buffer::BooleanBuffer;
use hashbrown::hash_map::{Entry, HashMap};
use memchr::memmem::{self, Finder};
use model::Type::{Bool, Char, Text};
use model::{Result, Type};

use super::call::{Call, Row};
use super::overload::{Overload, function, ok};
use super::string::{check_work, short_constant, subject};
use super::unicode::{all_in_case, lowered};
use super::{Case, Meaning};
use crate::Expr;
use crate::vector::Datum;
use crate::vector::cell::Cell;
use crate::vector::loops::either_null;

pub const FUNCTIONS: &[Overload] = &[
    function("~~ like", &[Text, Text], Bool, |r| ok(like(r, false)?))
        .sees_padding()
        .kernel(|c, a| like_all(c, a, false))
        .infallible()
        .leakproof_if(has_sound_pattern)
        .means(Meaning::Like),
    function("!~~", &[Text, Text], Bool, |r| ok(!like(r, false)?))
        .sees_padding()
        .kernel(|c, a| negated(like_all(c, a, false)))
        .infallible()
        .leakproof_if(has_sound_pattern)
        .means(Meaning::Mismatch),
    function("~~*", &[Text, Text], Bool, |r| ok(like(r, true)?))
        .sees_padding()
        .kernel(|c, a| like_all(c, a, true))
        .infallible()
        .leakproof_if(has_sound_pattern)
        .means(Meaning::ILike),
    function("!~~*", &[Text, Text], Bool, |r| ok(!like(r, true)?))
        .sees_padding()
        .kernel(|c, a| negated(like_all(c, a, true)))
        .infallible()
        .leakproof_if(has_sound_pattern)
        .means(Meaning::NotILike),
    function("like_escape", &[Text, Text], Text, with_backslashes),
    // What every match of a pattern starts with.
    function("(fixed_prefix)", &[Text], Text, |r| ok(r.text(0).split(['%', '_', '\\']).next())).infallible(),
    function("(successor)", &[Text], Text, |r| ok(successor(r.text(0)))).infallible(),
];

fn has_sound_pattern(args: &[Expr], _: Type) -> bool {
    short_constant(&args[1]).is_some_and(|pattern| !pattern.ends_with('\\'))
}

/// A text that is after all those that start with this one, if there is any.
fn successor(prefix: &str) -> Option<String> {
    let mut text = prefix.trim_end_matches(char::MAX).to_owned();
    let last = text.pop()?;
    text.extend((last..=char::MAX).nth(1));
    Some(text)
}

const MAX_PLAIN_PATTERN: usize = 256;

struct Pattern {
    /// One more than there are `%`s.
    parts: Vec<Part>,
    /// Such a pattern matches nothing. As in PostgreSQL, it is an error only if matching reaches the escape, and
    /// `parts` match the texts for which it would.
    ends_in_escape: bool,
    /// The longest run of plain characters in a part that may be anywhere.
    required: Option<Finder<'static>>,
}

enum Part {
    Exact(Box<Finder<'static>>),
    /// `None` matches any character.
    Wild(Vec<Option<char>>),
}

impl Part {
    fn new(chars: Vec<Option<char>>) -> Self {
        match chars.iter().copied().collect::<Option<String>>() {
            Some(exact) => Part::Exact(Box::new(Finder::new(&exact).into_owned())),
            None => Part::Wild(chars),
        }
    }

    fn longest_literal(&self) -> Vec<u8> {
        match self {
            Part::Exact(exact) => exact.needle().to_vec(),
            Part::Wild(chars) => {
                let longest = chars.split(Option::is_none).max_by_key(|run| run.len()).unwrap_or_default();
                longest.iter().flatten().collect::<String>().into_bytes()
            }
        }
    }

    #[inline]
    fn strip_from_start<'t>(&self, text: &'t str) -> Option<&'t str> {
        match self {
            Part::Exact(exact) => {
                let prefix = exact.needle();
                (prefix.is_empty() || text.as_bytes().starts_with(prefix)).then(|| &text[prefix.len()..])
            }
            Part::Wild(wanted) => {
                memory::checkpoint();
                let mut chars = text.chars();
                wanted
                    .iter()
                    .all(|wanted| chars.next().is_some_and(|c| wanted.unwrap_or(c) == c))
                    .then_some(chars.as_str())
            }
        }
    }

    #[inline]
    fn strip_from_end<'t>(&self, text: &'t str) -> Option<&'t str> {
        let start = match self {
            Part::Exact(exact) => text.len().checked_sub(exact.needle().len())?,
            Part::Wild(wanted) => text.char_indices().nth_back(wanted.len() - 1)?.0,
        };
        let (rest, end) = text.split_at_checked(start)?;
        self.strip_from_start(end).map(|_| rest)
    }

    /// What follows the first occurrence.
    #[inline]
    fn skip_past<'t>(&self, text: &'t str) -> Option<&'t str> {
        match self {
            Part::Exact(exact) => Some(&text[exact.find(text.as_bytes())? + exact.needle().len()..]),
            Part::Wild(wanted) if let Some(first) = wanted[0] => {
                text.match_indices(first).find_map(|(start, _)| self.strip_from_start(&text[start..]))
            }
            Part::Wild(_) => text.char_indices().find_map(|(start, _)| self.strip_from_start(&text[start..])),
        }
    }
}

impl Pattern {
    fn new(pattern: &str) -> Result<Self> {
        const MAX_PARTS: usize = 10_000;
        const MAX_BYTES: usize = 1 << 20;
        if pattern.len() > MAX_BYTES || pattern.matches('%').count() > MAX_PARTS {
            return fail!(STATEMENT_TOO_COMPLEX, "LIKE pattern is too complex");
        }
        let mut parts = Vec::new();
        let mut part = Vec::new();
        let mut chars = pattern.chars();
        let mut ends_in_escape = false;
        while let Some(c) = chars.next() {
            match c {
                '%' => parts.push(Part::new(std::mem::take(&mut part))),
                '_' => part.push(None),
                '\\' if chars.as_str().is_empty() => ends_in_escape = true,
                '\\' => part.push(chars.next()),
                _ => part.push(Some(c)),
            }
        }
        if ends_in_escape {
            // Matching stops when the text ends, unless the escape ends a run of wildcards that has a `_` after a `%`.
            if !last_wildcards(&pattern[..pattern.len() - 1]).contains("%_") {
                part.push(None);
            }
            parts.push(Part::new(std::mem::take(&mut part)));
        }
        parts.push(Part::new(part));
        let middle = parts.get(1..parts.len() - 1).unwrap_or_default();
        let longest = middle.iter().map(Part::longest_literal).max_by_key(Vec::len);
        let required = longest.filter(|literal| !literal.is_empty()).map(|literal| Finder::new(&literal).into_owned());
        Ok(Self { parts, ends_in_escape, required })
    }

    #[inline]
    fn matches(&self, text: &str) -> bool {
        let Some(rest) = self.parts[0].strip_from_start(text) else { return false };
        let Some((last, middle)) = self.parts[1..].split_last() else { return rest.is_empty() };
        last.strip_from_end(rest)
            .and_then(|rest| middle.iter().try_fold(rest, |rest, part| part.skip_past(rest)))
            .is_some()
    }

    /// One search through all the rows' bytes is far quicker than one for each row, and rules most of them out.
    fn match_all(&self, texts: &StringArray) -> BooleanBuffer {
        let Some(longest) = &self.required else {
            return BooleanBuffer::collect_bool(texts.len(), |row| self.matches(texts.value(row)));
        };
        let offsets = texts.value_offsets();
        let bytes = &texts.value_data()[..offsets[texts.len()] as usize];
        let find_from = |start: usize| longest.find(&bytes[start..]).map_or(usize::MAX, |found| start + found);
        let mut next = find_from(offsets[0] as usize);
        BooleanBuffer::collect_bool(texts.len(), |row| {
            let end = offsets[row + 1] as usize;
            if next > end {
                return false;
            }
            next = find_from(end);
            self.matches(texts.value(row))
        })
    }
}

/// A text that every match of a LIKE pattern has within it.
pub struct RequiredSubstring {
    pub bytes: Vec<u8>,
    /// Whether having it is all that the pattern asks.
    pub is_sufficient: bool,
}

impl RequiredSubstring {
    /// The longest of those that need not be at either end of the text.
    pub fn of_pattern(source: &str) -> Option<Self> {
        let pattern = Pattern::new(source).ok().filter(|pattern| !pattern.ends_in_escape)?;
        let is_empty = |part: &Part| matches!(part, Part::Exact(exact) if exact.needle().is_empty());
        let is_sufficient =
            matches!(&pattern.parts[..], [first, Part::Exact(_), last] if is_empty(first) && is_empty(last));
        Some(Self { bytes: pattern.required?.needle().to_vec(), is_sufficient })
    }
}

/// The `%`s and `_`s that a well-formed pattern ends in, without any that is escaped.
fn last_wildcards(pattern: &str) -> &str {
    let before = pattern.trim_end_matches(['%', '_']);
    let backslashes = before.len() - before.trim_end_matches('\\').len();
    &pattern[before.len() + backslashes % 2..]
}

fn fold<'t>(text: Cow<'t, str>, ignores_case: bool, call: &Call) -> Cow<'t, str> {
    if ignores_case { lowered(&text, call.collation) } else { text }
}

fn like(r: Row, ignores_case: bool) -> Result<bool> {
    check_work(r.text(0), r.text(1))?;
    if !r.call.are_literals(&[1]) && r.text(1).len() <= MAX_PLAIN_PATTERN && !r.text(1).contains(['_', '\\']) {
        return Ok(matches_plain(
            &fold(subject(r), ignores_case, r.call),
            &fold(r.text(1).into(), ignores_case, r.call),
        ));
    }
    let pattern = r.call.compiled(&[1], || Pattern::new(&fold(r.text(1).into(), ignores_case, r.call)))?;
    let matches = pattern.matches(&fold(subject(r), ignores_case, r.call));
    if matches && pattern.ends_in_escape {
        return fail!(INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
    }
    Ok(matches)
}

/// Matches a pattern that has no wildcard but `%`, and is used too seldom to be worth compiling.
fn matches_plain(text: &str, pattern: &str) -> bool {
    let mut parts = pattern.split('%');
    let Some(rest) = text.strip_prefix(parts.next().unwrap_or("")) else { return false };
    let Some(last) = parts.next_back() else { return rest.is_empty() };
    rest.strip_suffix(last)
        .and_then(|rest| {
            parts.try_fold(rest, |rest, part| {
                Some(&rest[memmem::find(rest.as_bytes(), part.as_bytes())? + part.len()..])
            })
        })
        .is_some()
}

pub(super) fn negated(matches: Option<ArrayRef>) -> Option<ArrayRef> {
    Some(Arc::new(arrow::compute::not(matches?.as_boolean()).ok()?))
}

fn like_all(call: &Call, args: &[Datum], ignores_case: bool) -> Option<ArrayRef> {
    if !args[1].is_scalar() {
        return like_each(call, args, ignores_case);
    }
    let texts = args[0].array().as_string_opt::<i32>()?;
    let views = call.views(args);
    // A long pattern is left to the definition, which bounds the work.
    let source = Some(views[1].text(0)).filter(|source| source.len() <= 256)?;
    let could_match_padding = !source.ends_with('%') || source.contains([' ', '_', '\\']);
    if could_match_padding && matches!(call.argument_types[0], Char(Some(_))) {
        return None;
    }
    let pattern = call.compiled(&[1], || Pattern::new(&fold(source.into(), ignores_case, call))).ok()?;
    if pattern.ends_in_escape {
        return None;
    }
    let matches = if ignores_case { pattern.match_all(&in_lower_case(texts, call)?) } else { pattern.match_all(texts) };
    Some(Arc::new(BooleanArray::new(matches, texts.nulls().cloned())))
}

/// Nothing if the copy would be large.
fn in_lower_case(texts: &StringArray, call: &Call) -> Option<StringArray> {
    all_in_case(Some(texts).filter(|it| it.value_data().len() <= 1 << 20)?, Case::Lower, call.collation)
}

/// For patterns from a column. In a join they are a few short ones, over and over, and each is compiled once a batch.
fn like_each(call: &Call, args: &[Datum], ignores_case: bool) -> Option<ArrayRef> {
    const MAX_PATTERNS: usize = 128;
    const MAX_PATTERN: usize = 64;
    if matches!(call.argument_types[0], Char(Some(_))) {
        return None;
    }
    let views = call.views(args);
    let nulls = either_null(&args[0], &args[1]);
    let rows = args[1].array().len();
    let mut patterns = HashMap::new();
    let mut matches = vec![false; rows];
    for row in (0..rows).filter(|&row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))) {
        let source = views[1].text(row);
        let is_full = patterns.len() == MAX_PATTERNS;
        let pattern = match patterns.entry(source) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(_) if is_full || source.len() > MAX_PATTERN => return None,
            Entry::Vacant(new) => new.insert(Pattern::new(&fold(source.into(), ignores_case, call)).ok()?),
        };
        if pattern.ends_in_escape {
            return None;
        }
        matches[row] = pattern.matches(&fold(views[0].text(row).into(), ignores_case, call));
    }
    Some(Arc::new(BooleanArray::new(matches.into(), nulls)))
}

/// The one character of an ESCAPE clause, or none.
pub fn escape_character(text: &str) -> Result<Option<char>> {
    if text.chars().count() > 1 {
        return fail!(INVALID_ESCAPE_SEQUENCE, "invalid escape string")
            .map_err(|error| error.hint("Escape string must be empty or one character."));
    }
    Ok(text.chars().next())
}

/// Rewrites a pattern that has its own escape character to use the backslash.
fn with_backslashes(r: Row) -> Result<Cell> {
    let escape = escape_character(r.text(1))?;
    let mut rewritten = String::new();
    let mut is_escaped = false;
    for c in r.text(0).chars() {
        let escapes = !is_escaped && Some(c) == escape;
        match c {
            _ if escapes => rewritten.push('\\'),
            '\\' if !is_escaped => rewritten.push_str("\\\\"),
            _ => rewritten.push(c),
        }
        is_escaped = escapes;
    }
    ok(rewritten)
}
