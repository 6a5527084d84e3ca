//! Reads JSON where it lies, as text. No tree is ever built.
//!
//! A `json` is the text that was given. A `jsonb` is the text that PostgreSQL would show for it, its [normal form](normal).
//! So both are compressed, sent and shown as any text is, and one reader serves both.
//!
//! Invariant: every value was checked when it was made. The reader relies on that for its answers, but not to stay in bounds.

mod children;
pub mod containment;
pub mod edit;
pub mod key;
pub mod normal;
pub mod strings;

use std::borrow::Cow;

use model::Result;

use self::children::Children;

/// How deep the functions go that call themselves for each level of a value.
const MAX_DEPTH: usize = 1000;

/// The depth of a value's children, if it is allowed.
pub fn deeper(depth: usize) -> Result<usize> {
    if depth >= MAX_DEPTH {
        return fail!(STATEMENT_TOO_COMPLEX, "a JSON value is nested more than {MAX_DEPTH} levels deep");
    }
    Ok(depth + 1)
}

pub fn check(text: &str) -> Result<()> {
    serde_json::from_str::<serde::de::IgnoredAny>(text).map(drop).map_err(|error| {
        error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json").detail(format!("{error}."))
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Null,
    String,
    Number,
    Boolean,
    Array,
    Object,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Kind::Null => "null",
            Kind::String => "string",
            Kind::Number => "number",
            Kind::Boolean => "boolean",
            Kind::Array => "array",
            Kind::Object => "object",
        }
    }

    pub fn is_scalar(self) -> bool {
        !matches!(self, Kind::Array | Kind::Object)
    }
}

/// The text of one value, without the blanks around it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Node<'a>(&'a [u8]);

impl<'a> Node<'a> {
    pub const NULL: Node<'static> = Node(b"null");

    #[inline]
    pub fn new(text: &'a [u8]) -> Self {
        Self(text.trim_ascii())
    }

    #[inline]
    pub fn source(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn kind(self) -> Kind {
        match self.0.first() {
            Some(b'{') => Kind::Object,
            Some(b'[') => Kind::Array,
            Some(b'"') => Kind::String,
            Some(b't' | b'f') => Kind::Boolean,
            Some(b'n') | None => Kind::Null,
            Some(_) => Kind::Number,
        }
    }

    /// Nothing unless it is an array.
    pub fn elements(self) -> impl Iterator<Item = Node<'a>> + Clone {
        self.children_if(Kind::Array).map(Node)
    }

    /// Nothing unless it is an object.
    #[inline]
    pub fn members(self) -> impl Iterator<Item = Member<'a>> + Clone {
        self.children_if(Kind::Object).map(Member)
    }

    #[inline]
    fn children_if(self, kind: Kind) -> Children<'a> {
        Children::of(if self.kind() == kind { self.0 } else { &[] })
    }

    /// A `jsonb` is stored by PostgreSQL as an array even if it is a scalar, and some of its operators show that.
    pub fn elements_or_scalar(self) -> impl Iterator<Item = Node<'a>> + Clone {
        self.elements().chain(self.kind().is_scalar().then_some(self))
    }

    /// A negative index counts from the end.
    pub fn element(self, index: i64) -> Option<Node<'a>> {
        let index = if index < 0 { index + self.elements().count() as i64 } else { index };
        self.elements().nth(index.try_into().ok()?)
    }

    /// The values of the members that have this key. A `jsonb` has at most one.
    #[inline]
    pub fn values_of(self, key: &[u8]) -> impl Iterator<Item = Node<'a>> {
        self.members().filter(move |member| strings::starts_with_string(member.0, key)).map(Member::value)
    }

    pub fn is_string(self, text: &[u8]) -> bool {
        self.kind() == Kind::String && strings::starts_with_string(self.0, text)
    }

    /// What `->>` gives: nothing for null, a string's contents, and anything else as it is written.
    #[inline]
    pub fn text(self) -> Result<Option<Cow<'a, [u8]>>> {
        match self.kind() {
            Kind::Null => Ok(None),
            Kind::String => strings::unquote(self.0).map(Some),
            _ => Ok(Some(self.0.into())),
        }
    }

    /// Its brackets, commas, colons and scalars, for those who go through all levels in one pass.
    pub fn tokens(self) -> impl Iterator<Item = &'a [u8]> + Clone {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            rest = rest.trim_ascii_start();
            let length = match rest.first()? {
                b'"' => strings::quoted_length(rest),
                b'{' | b'}' | b'[' | b']' | b',' | b':' => 1,
                _ => rest.iter().position(|byte| b",]} \t\r\n".contains(byte)).unwrap_or(rest.len()),
            };
            rest.split_off(..length)
        })
    }
}

/// A key, a colon and a value.
#[derive(Clone, Copy)]
pub struct Member<'a>(pub &'a [u8]);

impl<'a> Member<'a> {
    pub fn source(self) -> &'a [u8] {
        self.0
    }

    pub fn quoted_key(self) -> &'a [u8] {
        &self.0[..strings::quoted_length(self.0)]
    }

    pub fn key(self) -> Result<Cow<'a, [u8]>> {
        strings::unquote(self.quoted_key())
    }

    #[inline]
    pub fn value(self) -> Node<'a> {
        let colon_and_value = self.0[strings::quoted_length(self.0)..].trim_ascii_start();
        Node(colon_and_value.get(1..).unwrap_or_default().trim_ascii_start())
    }
}

/// A step of a path, read as an index into an array.
pub fn index_in(step: &[u8]) -> Option<i64> {
    str::from_utf8(step.trim_ascii_start()).ok()?.parse::<i32>().ok().map(i64::from)
}

/// Appends brackets around items, and a separator between them.
pub struct List<'o> {
    out: &'o mut Vec<u8>,
    separator: &'static str,
    is_empty: bool,
}

impl<'o> List<'o> {
    pub fn open(bracket: &str, separator: &'static str, out: &'o mut Vec<u8>) -> Self {
        out.extend_from_slice(bracket.as_bytes());
        Self { out, separator, is_empty: true }
    }

    /// Where the next item is to be appended.
    pub fn item(&mut self) -> &mut Vec<u8> {
        if !std::mem::take(&mut self.is_empty) {
            self.out.extend_from_slice(self.separator.as_bytes());
        }
        self.out
    }

    pub fn push(&mut self, item: &[u8]) -> Result<()> {
        crate::vector::cell::append(self.item(), item)
    }

    pub fn close(self, bracket: &str) -> Result<()> {
        crate::vector::cell::append(self.out, bracket)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use serde_json::Value;

    use super::*;

    /// Its strings are full of what would be structure outside one, and long enough to straddle blocks.
    fn random_value(random: &mut StdRng, depth: u32) -> Value {
        let text = |random: &mut StdRng| -> String {
            let scraps = ["\\", "\\\\\\", "\"", ",", "]", "{", ":", "é", "\n", "a", "0123456789"];
            (0..random.random_range(0..12)).map(|_| *scraps.choose(random).unwrap()).collect()
        };
        let children = 0..random.random_range(0..5);
        match random.random_range(0..if depth == 0 { 3 } else { 7 }) {
            0 => Value::Null,
            1 => random.random_range(-999..999).into(),
            2 => text(random).into(),
            3 | 4 => children.map(|_| random_value(random, depth - 1)).collect(),
            _ => children.map(|_| (text(random), random_value(random, depth - 1))).collect(),
        }
    }

    fn tree(node: Node) -> Value {
        let string = |bytes: Cow<[u8]>| String::from_utf8(bytes.into_owned()).unwrap();
        match node.kind() {
            Kind::Array => node.elements().map(tree).collect(),
            Kind::Object => {
                let keys = node.members().map(|member| string(member.key().unwrap()));
                keys.map(|key| (key.clone(), tree(node.values_of(key.as_bytes()).next().unwrap()))).collect()
            }
            Kind::String => string(node.text().unwrap().unwrap()).into(),
            _ => serde_json::from_slice(node.source()).unwrap(),
        }
    }

    #[test]
    fn the_reader_sees_what_a_parser_sees_in_any_spacing_and_in_normal_form() {
        let random = &mut StdRng::seed_from_u64(0);
        for _ in 0..3000 {
            let value = random_value(random, 3);
            let spaced = format!(" {value:#}\n");
            for text in [value.to_string(), normal::to_string(&spaced).unwrap(), spaced] {
                let node = Node::new(text.as_bytes());
                assert_eq!(tree(node), value, "{text}");
                assert_eq!(
                    serde_json::from_slice::<Value>(&node.tokens().collect::<Vec<_>>().concat()).unwrap(),
                    value
                );
            }
        }
    }
}
