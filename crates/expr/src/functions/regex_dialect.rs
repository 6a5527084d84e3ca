//! Spells PostgreSQL's regular expressions in the dialect of the engine.
//!
//! Invariant: the engine is never asked to ignore case, because it would do so by Unicode's rules, under which the
//! Kelvin sign is a `k`. The cases that a letter has under the call's collation are written out here.

use std::ops::RangeInclusive;

use model::{Result, SqlError, SqlState};

use super::like::escape_character;
use super::regex_classes::Letters;
use super::unicode::{lower, upper};

#[derive(Clone, Copy)]
pub struct Dialect {
    pub ignores_case: bool,
    pub stops_at_newline: bool,
    pub letters: Letters,
}

/// What an escape, or a member of brackets, stands for.
enum Item {
    Character(char),
    /// In the engine's dialect.
    Class(String),
    Assertion(String),
}

pub fn invalid(reason: impl std::fmt::Display) -> SqlError {
    SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {reason}"))
}

pub fn pop(rest: &mut &str) -> Option<char> {
    let first = rest.chars().next()?;
    *rest = &rest[first.len_utf8()..];
    Some(first)
}

/// The engine has set operators and may ignore blanks, so all but letters and digits are escaped.
fn literal(c: char) -> String {
    if c.is_alphanumeric() { c.to_string() } else { format!("\\x{{{:x}}}", u32::from(c)) }
}

impl Dialect {
    /// A pattern that matches just this text.
    pub fn quote(self, text: &str) -> String {
        text.chars().map(|c| self.atom(c)).collect()
    }

    pub fn translate(self, mut rest: &str) -> Result<String> {
        let mut source = String::new();
        let mut after_quantifier = false;
        while let Some(c) = pop(&mut rest) {
            let is_bound = c == '{' && rest.starts_with(|c: char| c.is_ascii_digit());
            match c {
                '\\' => match escape(&mut rest, self.letters)? {
                    Item::Character(c) => source += &self.atom(c),
                    Item::Class(class) => source += &class,
                    Item::Assertion(assertion) => source += &assertion,
                },
                '[' => source += &self.bracket(&mut rest)?,
                '(' if ["?=", "?!", "?<=", "?<!"].iter().any(|look| rest.starts_with(look)) => {
                    return Err(SqlError::unsupported("look-around in a regular expression"));
                }
                '(' if rest.starts_with('?') => {
                    rest = rest.strip_prefix("?:").ok_or_else(|| invalid("quantifier operand invalid"))?;
                    source += "(?:";
                }
                '*' | '+' if after_quantifier => return Err(invalid("quantifier operand invalid")),
                '{' if !is_bound => source += "\\{",
                _ if c.is_alphabetic() => source += &self.atom(c),
                _ => source.push(c),
            }
            after_quantifier = matches!(c, '*' | '+' | '?') || c == '}' && rest.starts_with('?');
        }
        Ok(source)
    }

    /// A character outside brackets.
    fn atom(self, c: char) -> String {
        match self.cases_of(c) {
            Some([lower, upper]) => format!("[{}{}]", literal(lower), literal(upper)),
            None => literal(c),
        }
    }

    /// What a character matches, if that is not just itself. As in PostgreSQL, one in title case does not match itself.
    fn cases_of(self, c: char) -> Option<[char; 2]> {
        let has_cases = self.ignores_case && (c.is_ascii() || self.letters.collation.knows_unicode());
        has_cases.then(|| [lower(c), upper(c)]).filter(|cases| *cases != [c, c])
    }

    /// A range inside brackets.
    fn range(self, range: RangeInclusive<char>) -> String {
        const LAST_WITH_CASES: char = '\u{1e943}';
        let last = match (self.ignores_case, self.letters.collation.knows_unicode()) {
            (false, _) => '\0',
            (true, false) => 'z',
            (true, true) => LAST_WITH_CASES,
        };
        let cases = (*range.start()..=last.min(*range.end())).filter_map(|c| self.cases_of(c)).flatten();
        let others: String =
            cases.inspect(|_| memory::checkpoint()).filter(|c| !range.contains(c)).map(literal).collect();
        format!("{}-{}{others}", literal(*range.start()), literal(*range.end()))
    }

    /// What follows a `[`.
    fn bracket(self, rest: &mut &str) -> Result<String> {
        let is_negated = rest.starts_with('^');
        *rest = &rest[usize::from(is_negated)..];
        let mut members = String::new();
        while members.is_empty() || !rest.starts_with(']') {
            let first = self.member(rest)?;
            let is_range = rest.starts_with('-') && !rest.starts_with("-]");
            *rest = &rest[usize::from(is_range)..];
            members += &match (first, is_range.then(|| self.member(rest)).transpose()?) {
                (Item::Character(only), None) => self.atom(only),
                (Item::Character(low), Some(Item::Character(high))) if low <= high => self.range(low..=high),
                (Item::Class(class), None) => class,
                (Item::Assertion(_), _) => return Err(invalid("invalid escape \\ sequence")),
                _ => return Err(invalid("invalid character range")),
            };
        }
        *rest = &rest[1..];
        Ok(match (is_negated, self.stops_at_newline) {
            (false, _) => format!("[{members}]"),
            (true, false) => format!("[^{members}]"),
            (true, true) => format!("[^{members}\\n]"),
        })
    }

    fn member(self, rest: &mut &str) -> Result<Item> {
        let unbalanced = || invalid("brackets [] not balanced");
        match pop(rest).ok_or_else(unbalanced)? {
            '\\' => escape(rest, self.letters),
            '[' if rest.starts_with(['.', '=']) => Err(SqlError::unsupported("a collating element")),
            '[' if rest.starts_with(':') => {
                let (class, after) = rest[1..].split_once(":]").ok_or_else(unbalanced)?;
                *rest = after;
                let class = if self.ignores_case && matches!(class, "lower" | "upper") { "alpha" } else { class };
                self.letters.class(class).map(Item::Class).ok_or_else(|| invalid("invalid character class"))
            }
            c => Ok(Item::Character(c)),
        }
    }
}

/// What follows a backslash.
fn escape(rest: &mut &str, letters: Letters) -> Result<Item> {
    let class = |name: &str| letters.class(name).expect("it is one of POSIX's");
    let all_but = |name: &str| Item::Class(format!("[^{}]", class(name)));
    Ok(match pop(rest).ok_or_else(|| invalid("invalid escape \\ sequence"))? {
        'd' => Item::Class(class("digit")),
        'D' => all_but("digit"),
        'w' => Item::Class(class("word")),
        'W' => all_but("word"),
        's' => Item::Class(class("space")),
        'S' => all_but("space"),
        'y' => Item::Assertion(letters.word_edge(r"\b")),
        'Y' => Item::Assertion(letters.word_edge(r"\B")),
        'm' => Item::Assertion(letters.word_edge(r"\b{start}")),
        'M' => Item::Assertion(letters.word_edge(r"\b{end}")),
        'A' => Item::Assertion(r"\A".to_owned()),
        'Z' => Item::Assertion(r"\z".to_owned()),
        'a' => Item::Character('\x07'),
        'b' => Item::Character('\x08'),
        'B' => Item::Character('\\'),
        'e' => Item::Character('\x1b'),
        'f' => Item::Character('\x0c'),
        'n' => Item::Character('\n'),
        'r' => Item::Character('\r'),
        't' => Item::Character('\t'),
        'v' => Item::Character('\x0b'),
        'u' => code_point(rest, 4..=4)?,
        'U' => code_point(rest, 8..=8)?,
        'x' => code_point(rest, 1..=255)?,
        '0'..='9' => return Err(SqlError::unsupported("a back-reference or octal escape in a regular expression")),
        c if c.is_ascii_alphabetic() => return Err(invalid("invalid escape \\ sequence")),
        c => Item::Character(c),
    })
}

/// Takes as many hexadecimal digits as there are, within these limits.
fn code_point(rest: &mut &str, count: RangeInclusive<usize>) -> Result<Item> {
    let digits;
    (digits, *rest) = rest.split_at(rest.bytes().take(*count.end()).take_while(u8::is_ascii_hexdigit).count());
    let code = u32::from_str_radix(digits, 16).ok().filter(|_| count.contains(&digits.len()));
    code.and_then(char::from_u32).map(Item::Character).ok_or_else(|| invalid("invalid escape \\ sequence"))
}

/// Spells a SIMILAR TO pattern as a regular expression. What lies between two escaped `"` becomes its one group.
pub fn from_similar(mut rest: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    let mut regex = "^(?:".to_owned();
    let mut separators = 0;
    let mut is_in_brackets = false;
    while let Some(c) = pop(&mut rest) {
        match c {
            _ if Some(c) == escape => match pop(&mut rest) {
                Some('"') if !is_in_brackets => {
                    let Some(separator) = ["){1,1}?(", "){1,1}(?:"].get(separators) else {
                        return fail!(
                            INVALID_USE_OF_ESCAPE_CHARACTER,
                            "SQL regular expression has too many separators"
                        );
                    };
                    regex += separator;
                    separators += 1;
                }
                Some(escaped) => regex.extend(['\\', escaped]),
                None => {}
            },
            '\\' => regex += "\\\\",
            _ if is_in_brackets || c == '[' => {
                is_in_brackets = c != ']' || regex.ends_with(':');
                regex.push(c);
            }
            '%' => regex += ".*",
            '_' => regex.push('.'),
            '(' => regex += "(?:",
            '.' | '^' | '$' => regex.extend(['\\', c]),
            _ => regex.push(c),
        }
    }
    Ok(regex + ")$")
}
