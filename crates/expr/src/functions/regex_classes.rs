//! What the classes of a regular expression hold under each collation.
//!
//! A class of all Unicode's letters makes an automaton a hundred times larger than one of ASCII's. So a pattern is
//! compiled for a [`Repertoire`], and a text is matched by the narrowest that has all its characters.

use memory::Global;
use model::{Collation, Result, SqlError};
use regex_syntax::hir::{Class, ClassUnicodeRange, Hir, HirKind};

use super::unicode::is_alphanumeric;

/// The characters that take at most one byte, two, or any number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Repertoire {
    Ascii,
    TwoBytes,
    All,
}

impl Repertoire {
    pub fn of(text: &str) -> Self {
        match text.bytes().max().unwrap_or(0) {
            0..0x80 => Self::Ascii,
            0x80..0xe0 => Self::TwoBytes,
            _ => Self::All,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Letters {
    pub collation: Collation,
    pub repertoire: Repertoire,
}

/// The C library's blanks leave out those at which a line may not break.
const SPACE: &str = r"\t-\r\x20\x{1680}\x{2000}-\x{2006}\x{2008}-\x{200a}\x{2028}\x{2029}\x{205f}\x{3000}";
const PRINT: &str = r"[^\p{Cc}\p{Cn}\x{2028}\x{2029}]";
const ALNUM: &str = r"\p{Alphabetic}\p{Nd}";

impl Letters {
    /// A class in the engine's dialect, in brackets. `None` if there is none of this name.
    pub fn class(self, name: &str) -> Option<String> {
        const NAMES: &str = "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit";
        let name = NAMES.split(' ').find(|known| *known == name)?;
        let members = match self.collation {
            // PostgreSQL has these classes built in.
            _ if name == "cntrl" => return Some(r"[\x00-\x1f\x7f-\x9f]".to_owned()),
            _ if matches!(name, "ascii" | "blank" | "xdigit") => None,
            Collation::Icu(_) => Some(icu_members(name).to_owned()),
            Collation::CUtf8 if self.repertoire != Repertoire::Ascii => libc_members(name),
            _ => None,
        };
        Some(match (members, self.repertoire) {
            (None, _) => format!("[[:{name}:]]"),
            (Some(members), Repertoire::Ascii) => format!(r"[[{members}]&&[\x00-\x7f]]"),
            (Some(members), Repertoire::TwoBytes) => format!(r"[[{members}]&&[\x00-\x{{7ff}}]]"),
            (Some(members), Repertoire::All) => format!("[{members}]"),
        })
    }

    /// One of the engine's tests for the edge of a word.
    pub fn word_edge(self, test: &str) -> String {
        let is_wide = self.collation.knows_unicode() && self.repertoire != Repertoire::Ascii;
        if is_wide { format!("(?u:{test})") } else { format!("(?-u:{test})") }
    }

    /// For a pattern with such a test. The engine takes all combining marks and connectors for parts of words.
    pub fn check_word_edges(self, text: &str) -> Result<()> {
        let is_in_word = |c: char| match self.collation {
            Collation::Icu(_) => is_icu_alphanumeric(c),
            _ => is_alphanumeric(c),
        };
        match text.chars().find(|&c| !c.is_ascii() && is_in_word(c) != regex_syntax::is_word_character(c)) {
            Some(c) => Err(SqlError::unsupported(format!("finding the edges of words beside U+{:04X}", u32::from(c)))
                .hint("Write (^|\\W) or (\\W|$) in the pattern, or add COLLATE \"C\" to the text.")),
            None => Ok(()),
        }
    }
}

fn libc_members(name: &str) -> Option<String> {
    Some(match name {
        "alnum" => ALNUM.to_owned(),
        "word" => format!("{ALNUM}_"),
        "alpha" => format!("[{ALNUM}]--[0-9]"),
        "lower" => r"\p{Lowercase}\x{1c5}\x{1c8}\x{1cb}\x{1f2}".to_owned(),
        "upper" => r"\p{Uppercase}\p{Lt}".to_owned(),
        "space" => SPACE.to_owned(),
        "print" => PRINT.to_owned(),
        "graph" => format!("{PRINT}--[{SPACE}]"),
        "punct" => format!("{PRINT}--[{SPACE}{ALNUM}]"),
        _ => return None,
    })
}

fn icu_members(name: &str) -> &'static str {
    match name {
        "alnum" => r"\p{L}\p{Nd}",
        "word" => r"\p{L}\p{Nd}_",
        "alpha" => r"\p{L}",
        "digit" => r"\p{Nd}",
        "lower" => r"\p{Ll}",
        "upper" => r"\p{Lu}",
        "space" => r"\p{Z}\t-\r\x1c-\x1f\x85",
        "print" => r"\P{C}",
        "graph" => r"[^\p{Cc}\p{Cf}\p{Cn}\p{Z}]",
        _ => r"\p{P}",
    }
}

fn is_icu_alphanumeric(c: char) -> bool {
    static RANGES: Global<Vec<ClassUnicodeRange>> =
        Global::new(|| match regex_syntax::parse(&format!("[{}]", icu_members("alnum"))).map(Hir::into_kind) {
            Ok(HirKind::Class(Class::Unicode(class))) => class.ranges().to_vec(),
            _ => unreachable!("it is a class"),
        });
    RANGES.get(RANGES.partition_point(|range| range.end() < c)).is_some_and(|range| range.start() <= c)
}
