//! Bytes that are equal and in order as `jsonb`s are. The text will not do, since `1.0` equals `1` and `9` is below `10`.
//!
//! Each value is a tag for its kind and then its contents. An array or an object gives the number of its children first,
//! because in PostgreSQL the longer one is the greater.

use super::{Kind, Node, normal, strings};

/// No key is more than this many times as long as its value.
pub const MAX_GROWTH: usize = 8;

#[derive(Clone, Copy)]
enum Tag {
    /// By an accident that PostgreSQL keeps, `[]` is below every scalar, unless it is inside another value.
    EmptyArray,
    Null,
    String,
    Negative,
    NotNegative,
    False,
    True,
    Array,
    Object,
}

pub fn write(jsonb: Node, out: &mut Vec<u8>) {
    if jsonb.source() == b"[]" {
        return out.push(Tag::EmptyArray as u8);
    }
    // For each bracket that is open, where its count goes, and how many commas it has had.
    let mut open: Vec<(usize, u32)> = Vec::new();
    for token in jsonb.tokens() {
        match token {
            b"[" | b"{" => {
                out.push(if token == b"[" { Tag::Array } else { Tag::Object } as u8);
                open.push((out.len(), 0));
                out.extend([0; 4]);
            }
            b"," => open.last_mut().into_iter().for_each(|(_, commas)| *commas += 1),
            b"]" | b"}" => {
                let Some((at, commas)) = open.pop() else { return };
                let children = commas + u32::from(out.len() > at + 4);
                out[at..at + 4].copy_from_slice(&children.to_be_bytes());
            }
            b":" => {}
            scalar => write_scalar(scalar, out),
        }
    }
}

fn write_scalar(scalar: &[u8], out: &mut Vec<u8>) {
    match Node::new(scalar).kind() {
        Kind::String => {
            out.push(Tag::String as u8);
            out.extend_from_slice(&strings::unquote(scalar).unwrap_or(scalar.into()));
            out.push(0);
        }
        Kind::Number => write_number(normal::without_places(scalar), out),
        Kind::Boolean => out.push(if scalar == b"true" { Tag::True } else { Tag::False } as u8),
        _ => out.push(Tag::Null as u8),
    }
}

/// Of two numbers with as many digits before the point, the greater has the greater text.
fn write_number(number: &[u8], out: &mut Vec<u8>) {
    let unsigned = number.strip_prefix(b"-");
    out.push(if unsigned.is_some() { Tag::Negative } else { Tag::NotNegative } as u8);
    let flip = if unsigned.is_some() { u8::MAX } else { 0 };
    let digits = unsigned.unwrap_or(number);
    let whole_digits = digits.iter().position(|&byte| byte == b'.').unwrap_or(digits.len()) as u32;
    out.extend(whole_digits.to_be_bytes()[1..].iter().chain(digits).chain(&[0]).map(|byte| byte ^ flip));
}
