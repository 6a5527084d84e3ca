//! The templates of `to_char`, `to_date`, `to_timestamp` and `to_number`, in the C locale.

pub mod datetime;
pub mod number;
pub mod read_datetime;

use model::Result;

/// A parsed template is many times the size of its text.
fn check_length(template: &str) -> Result<()> {
    const MAX_BYTES: usize = 16 << 10;
    if template.len() > MAX_BYTES { fail!(PROGRAM_LIMIT_EXCEEDED, "format template is too long") } else { Ok(()) }
}

/// Takes what stands for itself from the start of a template: a quoted string, or one character.
fn take_literal(rest: &mut &str) -> String {
    let mut text = String::new();
    let mut chars = rest.chars();
    match chars.next() {
        Some('"') => {
            while let Some(c) = chars.next().filter(|&c| c != '"') {
                text.push(if c == '\\' { chars.next().unwrap_or(c) } else { c });
            }
        }
        Some('\\') if chars.as_str().starts_with('"') => text.extend(chars.next()),
        other => text.extend(other),
    }
    *rest = chars.as_str();
    text
}

/// Takes a keyword, which may be all in capitals or all in small letters. Returns whether it was in capitals.
fn take_keyword(rest: &mut &str, keyword: &str) -> Option<bool> {
    let (start, after) = rest.split_at_checked(keyword.len())?;
    let is_upper = start == keyword;
    let is_lower = start.bytes().eq(keyword.bytes().map(|byte| byte.to_ascii_lowercase()));
    (is_upper || is_lower).then(|| *rest = after).map(|()| is_upper)
}

fn ordinal_suffix(digits: &str, is_upper: bool) -> String {
    let suffix = match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    };
    if is_upper { suffix.to_ascii_uppercase() } else { suffix.to_owned() }
}

fn roman(mut value: i64) -> String {
    #[rustfmt::skip]
    const NUMERALS: [(i64, &str); 13] = [
        (1000, "M"), (900, "CM"), (500, "D"), (400, "CD"), (100, "C"), (90, "XC"), (50, "L"), (40, "XL"), (10, "X"),
        (9, "IX"), (5, "V"), (4, "IV"), (1, "I"),
    ];
    let mut numeral = String::new();
    for (worth, letters) in NUMERALS {
        numeral += &letters.repeat((value / worth) as usize);
        value %= worth;
    }
    numeral
}
