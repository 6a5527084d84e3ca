//! Upper and lower case beyond ASCII, as the collation "C.utf8" has them: each character maps to one other, whatever is around it.
//!
//! The binder calls these in place of `lower`, `upper` and `initcap`, where that collation applies.

use model::SqlError;
use model::Type::{Bool, Text};

use super::overload::{ANY, Overload, function, ok};
use super::{Case, Meaning};
use crate::{Collation, Expr};

pub const FUNCTIONS: &[Overload] = &[
    // It marks a value for the binder. The second argument is true under "C.utf8", and only EXPLAIN reads it.
    function("(collate)", &[ANY, Bool], ANY, |r| Ok(r.cell(0)))
        .refined(|args| args.first().map(Expr::ty))
        .infallible()
        .means(Meaning::Collate),
    function("(unicode_lower)", &[Text], Text, |r| ok(r.text(0).chars().map(lower).collect::<String>()))
        .infallible()
        .means(Meaning::ChangeOfCase(Case::Lower))
        .under(Collation::CUtf8),
    function("(unicode_upper)", &[Text], Text, |r| ok(r.text(0).chars().map(upper).collect::<String>()))
        .infallible()
        .means(Meaning::ChangeOfCase(Case::Upper))
        .under(Collation::CUtf8),
    function("(unicode_initcap)", &[Text], Text, |r| {
        let mut is_in_word = false;
        let capitalise = |c: char| {
            // The C library takes some of these for part of a word, and Rust cannot tell which.
            if !c.is_ascii() && c.is_numeric() && !c.is_alphabetic() {
                return Err(SqlError::unsupported(format_args!("initcap of the numeral \"{c}\"")));
            }
            Ok(if std::mem::replace(&mut is_in_word, c.is_alphanumeric()) { lower(c) } else { upper(c) })
        };
        ok(r.text(0).chars().map(capitalise).collect::<Result<String, _>>()?)
    })
    .means(Meaning::ChangeOfCase(Case::Title))
    .under(Collation::CUtf8),
];

/// Only a dotted capital I becomes two characters, of which the second is the dot.
fn lower(c: char) -> char {
    c.to_lowercase().next().unwrap_or(c)
}

/// A character that would become several stays as it is, unless it is a Greek vowel over an iota, which has a capital of its own.
fn upper(c: char) -> char {
    let shifted = |distance| char::from_u32(u32::from(c) + distance).unwrap_or(c);
    match c {
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => shifted(8),
        'ᾳ' | 'ῃ' | 'ῳ' => shifted(9),
        _ if c.to_uppercase().len() > 1 => c,
        _ => c.to_uppercase().next().unwrap_or(c),
    }
}
