//! Upper and lower case, by the letters that a call's collation knows.
//!
//! Under "C.utf8" each character maps to one other, whatever is around it, and nearly always to one of the same length.
//! So a batch is changed as if it were ASCII, and the few characters beyond that are then mended where they lie.
//! Under ICU a character may become several, and a sigma depends on its place.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::buffer::OffsetBuffer;
use model::Result;
use model::Type::{Bool, Text};

use super::call::{Call, Row};
use super::overload::{ANY, Overload, WRITTEN, function, writer};
use super::{Case, Meaning};
use crate::vector::Datum;
use crate::vector::cell::{Written, append, check_size};
use crate::{Collation, Expr};

pub const FUNCTIONS: &[Overload] = &[
    change_of_case("lower", Case::Lower),
    change_of_case("upper", Case::Upper),
    change_of_case("initcap", Case::Title),
    // It marks a value for the binder. The second argument is true if its collation knows Unicode.
    function("(collate)", &[ANY, Bool], ANY, |r| Ok(r.cell(0)))
        .refined(|args| args.first().map(Expr::ty))
        .infallible()
        .means(Meaning::Collate),
];

const fn change_of_case(name: &'static str, case: Case) -> Overload {
    let overload = match case {
        Case::Lower => writer(name, &[Text], Text, |r, out| write_in_case(r, Case::Lower, out))
            .kernel(|call, args| kernel(call, args, Case::Lower)),
        Case::Upper => writer(name, &[Text], Text, |r, out| write_in_case(r, Case::Upper, out))
            .kernel(|call, args| kernel(call, args, Case::Upper)),
        Case::Title => writer(name, &[Text], Text, |r, out| write_in_case(r, Case::Title, out))
            .kernel(|call, args| kernel(call, args, Case::Title)),
    };
    overload.infallible().means(Meaning::ChangeOfCase(case))
}

fn write_in_case(r: Row, case: Case, out: &mut Vec<u8>) -> Result<Written> {
    let text = r.text(0);
    if r.call.collation.knows_unicode() && !text.is_ascii() {
        append(out, beyond_ascii(text, case, r.call.collation))?;
        return WRITTEN;
    }
    let start = out.len();
    append(out, text)?;
    match case {
        Case::Lower => out[start..].make_ascii_lowercase(),
        Case::Upper => out[start..].make_ascii_uppercase(),
        Case::Title => capitalise(&mut out[start..]),
    }
    WRITTEN
}

fn capitalise(bytes: &mut [u8]) {
    let mut is_in_word = false;
    for byte in bytes {
        *byte = if is_in_word { byte.to_ascii_lowercase() } else { byte.to_ascii_uppercase() };
        is_in_word = byte.is_ascii_alphanumeric();
    }
}

pub(super) fn lowered(text: &str, collation: Collation) -> Cow<'static, str> {
    match collation.knows_unicode() && !text.is_ascii() {
        true => beyond_ascii(text, Case::Lower, collation).into(),
        false => text.to_ascii_lowercase().into(),
    }
}

fn beyond_ascii(text: &str, case: Case, collation: Collation) -> String {
    match (case, collation) {
        (Case::Lower, Collation::Icu(_)) => text.to_lowercase(),
        (Case::Upper, Collation::Icu(_)) => text.to_uppercase(),
        (Case::Lower, _) => text.chars().map(lower).collect(),
        (Case::Upper, _) => text.chars().map(upper).collect(),
        (Case::Title, _) => {
            let mut is_in_word = false;
            let change = |c| if std::mem::replace(&mut is_in_word, is_alphanumeric(c)) { lower(c) } else { upper(c) };
            text.chars().map(change).collect()
        }
    }
}

fn kernel(call: &Call, args: &[Datum], case: Case) -> Option<ArrayRef> {
    Some(Arc::new(all_in_case(args[0].array().as_string_opt()?, case, call.collation)?))
}

/// Changes the case of all rows in one pass. `None` if one might change its length.
pub(super) fn all_in_case(texts: &StringArray, case: Case, collation: Collation) -> Option<StringArray> {
    let offsets = texts.offsets();
    let start = offsets[0];
    let bytes = &texts.value_data()[start as usize..offsets[texts.len()] as usize];
    check_size(bytes.len()).ok()?;
    let mut changed = if case == Case::Upper { bytes.to_ascii_uppercase() } else { bytes.to_ascii_lowercase() };
    match collation {
        _ if case == Case::Title => {
            let needs_unicode = collation.knows_unicode() && !bytes.is_ascii();
            for ends in offsets.windows(2) {
                let row = &mut changed[(ends[0] - start) as usize..(ends[1] - start) as usize];
                if needs_unicode && !row.is_ascii() {
                    let titled = beyond_ascii(
                        str::from_utf8(&bytes[(ends[0] - start) as usize..][..row.len()]).ok()?,
                        case,
                        collation,
                    );
                    (titled.len() == row.len()).then(|| row.copy_from_slice(titled.as_bytes()))?;
                } else {
                    capitalise(row);
                }
            }
        }
        Collation::CUtf8 => mend_beyond_ascii(&mut changed, if case == Case::Lower { lower } else { upper })?,
        Collation::Icu(_) if !changed.is_ascii() => return None,
        _ => {}
    }
    let offsets = match start {
        0 => offsets.clone(),
        _ => OffsetBuffer::new(offsets.iter().map(|offset| offset - start).collect()),
    };
    model::strings::from_parts(offsets, changed.into(), texts.nulls().cloned())
}

fn mend_beyond_ascii(mut bytes: &mut [u8], change: fn(char) -> char) -> Option<()> {
    const STRIDE: usize = 64;
    loop {
        let is_plain = |stride: &&[u8; STRIDE]| stride.iter().fold(0, |all, byte| all | byte) < 0x80;
        let skipped = STRIDE * bytes.as_chunks().0.iter().take_while(is_plain).count();
        let Some(within) = bytes[skipped..].iter().position(|byte| !byte.is_ascii()) else { return Some(()) };
        bytes = &mut bytes[skipped + within..];
        while let Some(length @ 2..) = bytes.first().map(|lead| lead.leading_ones() as usize) {
            let character;
            (character, bytes) = bytes.split_at_mut_checked(length)?;
            let changed = change(str::from_utf8(character).ok()?.chars().next()?);
            (changed.len_utf8() == length).then(|| changed.encode_utf8(character))?;
        }
        // A batch is valid UTF-8, so no character begins with a continuation byte.
        bytes.first().is_none_or(u8::is_ascii).then_some(())?;
    }
}

/// As the C library has it: a letter, or a decimal digit of any script.
pub(super) fn is_alphanumeric(c: char) -> bool {
    c.is_alphabetic() || c.is_numeric() && regex_syntax::is_word_character(c)
}

/// Only a dotted capital I becomes two characters, of which the second is the dot.
pub(super) fn lower(c: char) -> char {
    c.to_lowercase().next().unwrap_or(c)
}

/// A character that would become several stays as it is, unless it is a Greek vowel over an iota, which has a capital of its own.
pub(super) fn upper(c: char) -> char {
    let shifted = |distance| char::from_u32(u32::from(c) + distance).unwrap_or(c);
    match c {
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => shifted(8),
        'ᾳ' | 'ῃ' | 'ῳ' => shifted(9),
        _ if c.to_uppercase().len() > 1 => c,
        _ => c.to_uppercase().next().unwrap_or(c),
    }
}
