//! Functions with which tools take names and options apart, or make a lock's number of a name.

use model::Type::{self, Bool, Int4, Text};
use model::{Result, Value};

use super::overload::{Overload, function, ok};
use crate::{MAX_NAME_BYTES, array_elements, array_value};

pub const FUNCTIONS: &[Overload] = &[
    function("hashtext", &[Text], Int4, |r| ok(i64::from(hash(r.bytes(0)) as i32))).infallible(),
    function("parse_ident", &[Text, Bool], Type::TEXT_ARRAY, |r| {
        ok(text_array(&parse_identifier(r.text(0), r.int_or(1, 1) != 0)?))
    })
    .optional(1),
    function("(option_names)", &[Type::TEXT_ARRAY], Type::TEXT_ARRAY, |r| {
        ok(options(r.bytes(0), |option| option.split('=').next()))
    }),
    function("(option_values)", &[Type::TEXT_ARRAY], Type::TEXT_ARRAY, |r| {
        ok(options(r.bytes(0), |option| Some(option.split_once('=')?.1)))
    }),
];

/// The names in a setting such as `search_path`. A comma within quotes is part of its name, and only ASCII is folded.
pub fn split_identifiers(list: &str) -> Vec<String> {
    let mut is_quoted = false;
    let items = list.split(|c| {
        is_quoted ^= c == '"';
        c == ',' && !is_quoted
    });
    let name = |item: &str| {
        let item = item.trim_ascii();
        let mut name = match item.strip_prefix('"').and_then(|quoted| quoted.strip_suffix('"')) {
            Some(quoted) => quoted.replace("\"\"", "\""),
            None => item.to_ascii_lowercase(),
        };
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        name
    };
    items.map(name).collect()
}

fn text_array(elements: &[Value]) -> Vec<u8> {
    let Value::Bytes(array) = array_value(Type::TEXT_ARRAY, elements) else { unreachable!("an array is bytes") };
    array
}

/// A part of each `name=value` in an array.
fn options(array: &[u8], part: fn(&str) -> Option<&str>) -> Vec<u8> {
    let part_of = |option| match option {
        Value::Text(option) => part(&option).map_or(Value::Null, |part| Value::Text(part.to_owned())),
        _ => Value::Null,
    };
    text_array(&array_elements(array, Type::TEXT_ARRAY).map(part_of).collect::<Vec<_>>())
}

/// The dotted parts of a name. Unless `is_strict`, anything may follow it.
pub fn parse_identifier(text: &str, is_strict: bool) -> Result<Vec<Value>> {
    let invalid = || fail!(INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"{text}\"");
    let starts_word = |c: char| c == '_' || c.is_ascii_alphabetic() || !c.is_ascii();
    let is_blank = |c: char| c.is_ascii_whitespace();
    let mut parts = Vec::new();
    let mut rest = text.trim_start_matches(is_blank);
    loop {
        let mut part = String::new();
        if rest.starts_with(starts_word) {
            let end = rest.find(|c: char| !starts_word(c) && !c.is_ascii_digit() && c != '$').unwrap_or(rest.len());
            (part, rest) = (rest[..end].to_ascii_lowercase(), &rest[end..]);
        } else {
            while let Some(inside) = rest.strip_prefix('"') {
                let Some((quoted, after)) = inside.split_once('"') else { return invalid() };
                part.extend([quoted, if after.starts_with('"') { "\"" } else { "" }]);
                rest = after;
            }
        }
        if part.is_empty() {
            return invalid();
        }
        parts.push(Value::Text(part));
        rest = rest.trim_start_matches(is_blank);
        match rest.strip_prefix('.') {
            Some(after) => rest = after.trim_start_matches(is_blank),
            None if is_strict && !rest.is_empty() => return invalid(),
            None => return Ok(parts),
        }
    }
}

/// Bob Jenkins's `lookup3`, as PostgreSQL has it on a little-endian machine.
fn hash(bytes: &[u8]) -> u32 {
    const SEED: u32 = 0x9e37_79b9 + 3_923_095;
    let mut state = [SEED.wrapping_add(bytes.len() as u32); 3];
    let absorb = |state: &mut [u32; 3], block: &[u8; 12]| {
        for (word, bytes) in state.iter_mut().zip(block.as_chunks().0) {
            *word = word.wrapping_add(u32::from_le_bytes(*bytes));
        }
    };
    let (blocks, tail) = bytes.as_chunks();
    for block in blocks {
        absorb(&mut state, block);
        for (step, rotation) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
            let [a, b, c] = [step, step + 1, step + 2].map(|position| position % 3);
            state[a] = state[a].wrapping_sub(state[c]) ^ state[c].rotate_left(rotation);
            state[c] = state[c].wrapping_add(state[b]);
        }
    }
    // The lowest byte of the last word is left empty.
    let mut last = [0; 12];
    tail.iter().enumerate().for_each(|(position, byte)| last[position + position / 8] = *byte);
    absorb(&mut state, &last);
    for (step, rotation) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (changed, other) = ((step + 2) % 3, state[(step + 1) % 3]);
        state[changed] = (state[changed] ^ other).wrapping_sub(other.rotate_left(rotation));
    }
    state[2]
}
