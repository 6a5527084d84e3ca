//! Arrays as clients see them: `{1,NULL,"a b"}` in text, and in binary a header and then each element with its length.

use std::iter::Peekable;
use std::str::Chars;

use model::{Result, SqlError, SqlState, Type};

use super::{binary, text};
use crate::array::{self, Elements, element_of, other_lower_bound, too_many_dimensions};
use crate::context::Clock;
use crate::context::Style;
use crate::vector::cell::Cell;

const NULL_LENGTH: i32 = -1;

fn is_space(c: char) -> bool {
    matches!(c, ' ' | '\t'..='\r')
}

fn is_vector(ty: Type) -> bool {
    matches!(ty, Type::Int2Vector | Type::OidVector)
}

pub fn read_text(text: &str, ty: Type, clock: &Clock) -> Result<Cell<'static>> {
    let element = element_of(ty);
    if let Type::ZeroBasedArray(_) = ty {
        return Err(other_lower_bound());
    }
    if is_vector(ty) {
        return array::collect(text.split_ascii_whitespace().map(|item| text::read(item, element, clock)), element);
    }
    let malformed =
        || SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, format!("malformed array literal: \"{text}\""));
    let (declared_length, rest) = match text.trim_start_matches(is_space).strip_prefix('[') {
        None => (None, text),
        Some(rest) => {
            let (bounds, rest) = rest.split_once('=').ok_or_else(malformed)?;
            (Some(declared_length(bounds).ok_or_else(malformed)??), rest)
        }
    };
    let inside = rest.trim_matches(is_space).strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
    let inside = inside.ok_or_else(malformed)?.trim_start_matches(is_space);
    if inside.starts_with('{') {
        return Err(too_many_dimensions());
    }
    let mut characters = inside.chars().peekable();
    let mut array = Vec::new();
    let mut length = 0;
    let mut has_more = !inside.is_empty();
    while has_more {
        let item = read_item(&mut characters).ok_or_else(malformed)?;
        let cell = item.as_deref().map_or(Ok(Cell::Null), |item| text::read(item, element, clock))?;
        array::push(cell, element, &mut array)?;
        (has_more, length) = (characters.next().is_some(), length + 1);
    }
    if declared_length.is_some_and(|declared| declared != length) { Err(malformed()) } else { Ok(array.into()) }
}

/// Reads `1:3]`.
fn declared_length(bounds: &str) -> Option<Result<i32>> {
    let bounds = bounds.trim_end_matches(is_space).strip_suffix(']')?;
    if bounds.contains('[') {
        return Some(Err(too_many_dimensions()));
    }
    let (lower, upper) = bounds.split_once(':').unwrap_or(("1", bounds));
    Some(if lower.parse::<i32>().ok()? == 1 { Ok(upper.parse().ok()?) } else { Err(other_lower_bound()) })
}

/// Reads up to a comma or the end. The outer option is for a malformed item, and the inner for NULL.
fn read_item(characters: &mut Peekable<Chars>) -> Option<Option<String>> {
    let skip_spaces = |characters: &mut Peekable<Chars>| while characters.next_if(|&c| is_space(c)).is_some() {};
    skip_spaces(characters);
    let mut item = String::new();
    if characters.next_if_eq(&'"').is_some() {
        loop {
            match characters.next()? {
                '"' => break,
                '\\' => item.push(characters.next()?),
                other => item.push(other),
            }
        }
        skip_spaces(characters);
        return matches!(characters.peek(), None | Some(',')).then_some(Some(item));
    }
    let mut kept = 0;
    let mut has_escape = false;
    while let Some(next) = characters.next_if(|&c| c != ',') {
        match next {
            '{' | '}' | '"' => return None,
            '\\' => item.push(characters.next()?),
            other => item.push(other),
        }
        has_escape |= next == '\\';
        kept = if is_space(next) { kept } else { item.len() };
    }
    item.truncate(kept);
    (kept > 0).then(|| Some(item).filter(|item| has_escape || !item.eq_ignore_ascii_case("null")))
}

pub fn write_text(array: &[u8], ty: Type, style: Style, out: &mut Vec<u8>) {
    let elements = Elements::of(array, ty);
    let is_vector = is_vector(ty);
    let element = elements.ty;
    let mut item = Vec::new();
    if matches!(ty, Type::ZeroBasedArray(_)) && !array.is_empty() {
        out.extend(format!("[0:{}]=", elements.clone().count() - 1).bytes());
    }
    out.extend((!is_vector).then_some(b'{'));
    for (position, cell) in elements.cells().enumerate() {
        out.extend((position > 0).then_some(if is_vector { b' ' } else { b',' }));
        item.clear();
        text::write(&cell, element, style, &mut item);
        match cell {
            Cell::Null => out.extend_from_slice(b"NULL"),
            _ if !needs_quotes(&item, b"{}") && !item.eq_ignore_ascii_case(b"null") => out.extend_from_slice(&item),
            _ => write_quoted(&item, |_| b'\\', out),
        }
    }
    out.extend((!is_vector).then_some(b'}'));
}

fn needs_quotes(item: &[u8], brackets: &[u8]) -> bool {
    item.is_empty()
        || item.iter().any(|byte| b"\",\\".contains(byte) || brackets.contains(byte) || is_space((*byte).into()))
}

fn write_quoted(item: &[u8], escape: impl Fn(u8) -> u8, out: &mut Vec<u8>) {
    out.push(b'"');
    for &byte in item {
        out.extend(matches!(byte, b'"' | b'\\').then(|| escape(byte)));
        out.push(byte);
    }
    out.push(b'"');
}

/// The header is the number of dimensions, whether there are NULLs, the elements' type, and each dimension's length
/// and lower bound.
pub fn read_binary(mut bytes: &[u8], ty: Type) -> Result<Cell<'static>> {
    let word = |bytes: &mut &[u8]| {
        let word = bytes.split_off(..4).and_then(|word| word.try_into().ok());
        word.map(i32::from_be_bytes).ok_or_else(|| binary::malformed(ty))
    };
    let (dimensions, _, oid) = (word(&mut bytes)?, word(&mut bytes)?, word(&mut bytes)? as u32);
    let element = element_of(ty);
    if oid != element.oid() {
        let expected = element.oid();
        return fail!(DATATYPE_MISMATCH, "binary data has array element type {oid} instead of expected {expected}");
    }
    let (length, lower_bound) = match dimensions {
        0 => (0, 0),
        1 => (word(&mut bytes)?, word(&mut bytes)?),
        2.. => return Err(too_many_dimensions()),
        _ => return Err(binary::malformed(ty)),
    };
    if length > 0 && i64::from(lower_bound) != ty.lower_bound() {
        return Err(other_lower_bound());
    }
    let read = |_| match word(&mut bytes)? {
        NULL_LENGTH => Ok(Cell::Null),
        size => binary::read(bytes.split_off(..size as usize).ok_or_else(|| binary::malformed(ty))?, element),
    };
    let array = array::collect((0..length).map(read), element)?;
    if length >= 0 && bytes.is_empty() { Ok(array) } else { Err(binary::malformed(ty)) }
}

pub fn write_binary(array: &[u8], ty: Type, out: &mut Vec<u8>) {
    let elements = Elements::of(array, ty);
    let element = elements.ty;
    let length = elements.clone().count();
    let has_nulls = elements.clone().any(array::is_null);
    let has_dimension = length > 0 || ty.lower_bound() == 0;
    let header = [has_dimension.into(), has_nulls.into(), element.oid(), length as u32, ty.lower_bound() as u32];
    out.extend(header[..if has_dimension { 5 } else { 3 }].iter().flat_map(|word| word.to_be_bytes()));
    elements.cells().for_each(|cell| write_with_length(&cell, element, out));
}

fn write_with_length(cell: &Cell, ty: Type, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend(NULL_LENGTH.to_be_bytes());
    if *cell != Cell::Null {
        binary::write(cell, ty, out);
        let length = (out.len() - start - 4) as u32;
        out[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }
}

/// The fields of a [`Type::Numbered`], which is held as an array of one element and then one of one `integer`.
pub fn numbered_fields(record: &[u8], ty: Type) -> [(Cell<'_>, Type); 2] {
    let Type::Numbered(element) = ty else { unreachable!("{ty} has no fields") };
    let first = Elements::of(record, Type::Array(element)).next().unwrap_or_default();
    let fields = [(first, element.ty()), (&record[first.len()..], Type::Int4)];
    fields.map(|(bytes, ty)| (array::cell(bytes, ty), ty))
}

fn fields_of(record: &[u8], ty: Type) -> Vec<(Cell<'_>, Type)> {
    match ty {
        Type::Numbered(_) => numbered_fields(record, ty).into(),
        _ => crate::record::fields(record).map(|field| (field.cell(), field.ty)).collect(),
    }
}

pub fn write_record_text(record: &[u8], ty: Type, style: Style, out: &mut Vec<u8>) {
    out.push(b'(');
    for (position, (cell, ty)) in fields_of(record, ty).into_iter().enumerate() {
        out.extend((position > 0).then_some(b','));
        match text::to_string(&cell, ty, style).as_bytes() {
            item if cell != Cell::Null && needs_quotes(item, b"()") => write_quoted(item, |byte| byte, out),
            item => out.extend_from_slice(item),
        }
    }
    out.push(b')');
}

pub fn write_record_binary(record: &[u8], ty: Type, out: &mut Vec<u8>) {
    let fields = fields_of(record, ty);
    out.extend((fields.len() as u32).to_be_bytes());
    let mut declared = matches!(ty, Type::Record(_)).then(|| crate::record::fields(record)).into_iter().flatten();
    for (cell, ty) in fields {
        out.extend(declared.next().map_or(ty.oid(), |field| field.oid).to_be_bytes());
        write_with_length(&cell, ty, out);
    }
}
