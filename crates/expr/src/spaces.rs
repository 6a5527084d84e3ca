//! The white space that may surround a number, a boolean or the parts of a date.

/// What C's `isspace` takes for a space. Rust's own test leaves out the vertical tab.
pub fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

pub fn trim_spaces(text: &str) -> &str {
    let rest = &text[text.bytes().take_while(|&byte| is_space(byte)).count()..];
    &rest[..rest.len() - rest.bytes().rev().take_while(|&byte| is_space(byte)).count()]
}
