//! The blanks that pad a `char(n)`. A value is held without them.

use std::borrow::Cow;

/// How many blanks make this text as long as a `char(length)`.
pub(crate) fn missing_blanks(text: &str, length: usize) -> usize {
    length.saturating_sub(text.chars().count())
}

pub(crate) fn without_padding(text: Cow<str>) -> Cow<str> {
    let length = text.trim_end_matches(' ').len();
    prefix(text, length)
}

pub(crate) fn prefix(text: Cow<str>, length: usize) -> Cow<str> {
    match text {
        Cow::Borrowed(text) => Cow::Borrowed(&text[..length]),
        Cow::Owned(mut text) => {
            text.truncate(length);
            Cow::Owned(text)
        }
    }
}
