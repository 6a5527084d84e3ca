//! Arrays, each held as one string of bytes, so that no operator, file or message needs to know of them.
//!
//! An array is its elements end to end, with no header. So two arrays are joined by joining their bytes, and
//! `array_agg` is `string_agg`. An element is a tag, and then its value in a form that sorts as the value does.
//!
//! Invariant: arrays of one type compare, as bytes, as PostgreSQL compares them. The exception is elements that can be
//! equal and look different, like `1.0` and `1.00`. Arrays of those are compared by their [`key`].

use std::borrow::Cow;

use model::{Interval, Layout, Numeric, Result, SqlError, Type, Value};

use crate::byte_search::find_byte;
use crate::json::{self, Node};
use crate::padding::{missing_blanks, without_padding};
use crate::record;
use crate::vector::cell::{Cell, MAX_BATCH_BYTES, check_size};

pub const MAX_ARRAY_BYTES: usize = MAX_BATCH_BYTES;
/// The most by which an array grows as text: a NULL takes one byte, and `NULL,` five.
pub(crate) const TEXT_GROWTH: usize = 5;

/// The tags are in this order so that a NULL sorts after any value.
const PRESENT: u8 = 1;
const ABSENT: u8 = 2;
/// In place of `PRESENT`, for a long numeric: the length of its entry, in four bytes, and the entry. No key has it.
const LONG_NUMERIC: u8 = 3;
/// A zero ends a string, unless this follows it.
const ESCAPE: u8 = 0xff;

/// An array of this type, or an `int2vector` or `oidvector`.
pub fn array_value(ty: Type, elements: &[Value]) -> Value {
    let element = element_of(ty);
    let mut bytes = Vec::new();
    elements.iter().for_each(|value| push_value(value, element.layout(), &mut bytes));
    Value::Bytes(bytes)
}

/// The elements of an array of this type.
pub fn array_elements(array: &[u8], ty: Type) -> impl Iterator<Item = Value> {
    Elements::of(array, ty).values()
}

/// Where every so many elements of one array start, as far as it has been walked. With it, a loop reaches any element
/// in a few steps.
#[derive(Default)]
pub struct ArrayDirectory {
    starts: Vec<usize>,
}

impl ArrayDirectory {
    const STRIDE: usize = 64;

    /// The elements from a position on, counted from 0, and by how many the array is too short to reach it.
    fn walk_to<'a>(&mut self, array: &'a [u8], ty: Type, position: usize) -> (Elements<'a>, usize) {
        let known = &self.starts[..self.starts.len().min(position / Self::STRIDE)];
        let mut reached = known.len() * Self::STRIDE;
        let mut rest = Elements::of(&array[known.last().copied().unwrap_or(0)..], ty);
        while reached < position && rest.next().is_some() {
            reached += 1;
            if reached.is_multiple_of(Self::STRIDE) {
                self.starts.push(array.len() - rest.bytes().len());
            }
        }
        (rest, position - reached)
    }

    /// The array of just the element at a position, which is empty if there is none.
    pub fn element<'a>(&mut self, array: &'a [u8], ty: Type, position: usize) -> &'a [u8] {
        self.walk_to(array, ty, position).0.next().unwrap_or_default()
    }

    pub fn length(&mut self, array: &[u8], ty: Type) -> usize {
        usize::MAX - self.walk_to(array, ty, usize::MAX).1
    }

    /// Replaces an element, or adds it after as many NULLs as it takes. `account` is told the new size before anything changes.
    pub fn assign(
        &mut self,
        array: &mut Vec<u8>,
        ty: Type,
        position: usize,
        value: &Value,
        account: impl FnOnce(usize) -> Result<()>,
    ) -> Result<()> {
        let (mut rest, gap) = self.walk_to(array, ty, position);
        let start = array.len() - rest.bytes().len();
        let replaced = rest.next().map_or(0, <[u8]>::len);
        let mut element = Vec::new();
        push_value(value, element_of(ty).layout(), &mut element);
        let size = array.len() - replaced + gap + element.len();
        check_size(size)?;
        // It grows by an eighth, since its spare room is not accounted for.
        if size > array.capacity() {
            array.reserve_exact(size + size / 8 - array.len());
        }
        account(size)?;
        if size != array.len() {
            self.starts.truncate(position / Self::STRIDE);
        }
        array.splice(start..start + replaced, std::iter::repeat_n(ABSENT, gap).chain(element));
        Ok(())
    }
}

pub(crate) fn element_of(ty: Type) -> Type {
    ty.element().unwrap_or(Type::Unknown)
}

pub(crate) fn too_many_dimensions() -> SqlError {
    SqlError::unsupported("an array of more than one dimension")
}

pub(crate) fn other_lower_bound() -> SqlError {
    SqlError::unsupported("an array whose subscripts do not start at 1")
        .hint("A slice, as in indkey[:], has the same elements and starts at 1.")
}

/// Adds an element, rounding it to its type and checking its range.
pub(crate) fn push(cell: Cell, element: Type, array: &mut Vec<u8>) -> Result<()> {
    // With its blanks, or a short array could take gigabytes as text.
    let cell = if let (Cell::Text(text), Type::Char(Some(length))) = (&cell, element) {
        format!("{text}{}", " ".repeat(missing_blanks(text, length as usize))).into()
    } else {
        cell
    };
    match cell {
        Cell::Text(text) => return push_text(&text, array),
        cell => push_value(&cell.into_value(element)?, element.layout(), array),
    }
    check_size(array.len())
}

/// Adds an element to an array of integers, dates, times or narrow decimals, as [`push`] would. It must be in range.
#[inline]
pub(crate) fn push_units(units: Option<i64>, layout: Layout, array: &mut Vec<u8>) {
    let Some(units) = units else { return array.push(ABSENT) };
    let width = integer_width(layout);
    let mut element = [PRESENT; 9];
    element[1..].copy_from_slice(&(units << (64 - 8 * width) ^ i64::MIN).to_be_bytes());
    array.extend_from_slice(&element);
    array.truncate(array.len() - (8 - width));
}

/// Adds an element to an array of text. No text has a zero to escape.
#[inline]
pub(crate) fn push_text(text: &str, array: &mut Vec<u8>) -> Result<()> {
    push_utf8(text.as_bytes(), array)
}

#[inline]
pub(crate) fn push_utf8(text: &[u8], array: &mut Vec<u8>) -> Result<()> {
    check_size(array.len() + text.len() + 2)?;
    array.push(PRESENT);
    debug_assert!(!text.contains(&0), "text has a NUL");
    array.extend_from_slice(text);
    array.push(0);
    Ok(())
}

pub(crate) fn collect<'a>(cells: impl IntoIterator<Item = Result<Cell<'a>>>, element: Type) -> Result<Cell<'static>> {
    let mut array = Vec::new();
    cells.into_iter().try_for_each(|cell| push(cell?, element, &mut array))?;
    Ok(array.into())
}

fn push_value(value: &Value, layout: Layout, out: &mut Vec<u8>) {
    out.push(match value {
        Value::Null => ABSENT,
        Value::Numeric(value) if value.short().is_none() => LONG_NUMERIC,
        _ => PRESENT,
    });
    match value {
        Value::Null => {}
        &Value::Bool(value) => out.push(value.into()),
        &Value::Int(value) => push_integer(value, integer_width(layout), out),
        &Value::Float(value) => {
            let bits = if value.is_nan() { f64::NAN } else { value }.to_bits() as i64;
            push_integer(in_float_order(bits).into(), 8, out);
        }
        Value::Numeric(value) if let Some((mantissa, _)) = value.short() => {
            push_integer(mantissa, 16, out);
            out.push(value.header());
        }
        Value::Numeric(value) => {
            let mut entry = Vec::new();
            value.write(&mut entry);
            push_integer(entry.len() as i128, 4, out);
            out.extend(entry);
        }
        Value::Interval(value) => {
            push_integer(value.months.into(), 4, out);
            push_integer(value.days.into(), 4, out);
            push_integer(value.micros.into(), 8, out);
        }
        Value::Text(text) => push_string(text.as_bytes(), out),
        Value::Bytes(bytes) => push_string(bytes, out),
    }
}

fn integer_width(layout: Layout) -> usize {
    match layout {
        Layout::I16 => 2,
        Layout::I32 => 4,
        Layout::I64 => 8,
        _ => 16,
    }
}

/// Big-endian, with the sign turned over.
fn push_integer(value: i128, width: usize, out: &mut Vec<u8>) {
    // Writing all 16 bytes and dropping some is quicker than a copy of varying length.
    out.extend_from_slice(&(value << (128 - 8 * width) ^ i128::MIN).to_be_bytes());
    out.truncate(out.len() - (16 - width));
}

/// Turns a float's bits into an integer of the same order, and back.
fn in_float_order(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

fn push_string(bytes: &[u8], out: &mut Vec<u8>) {
    for part in bytes.split_inclusive(|&byte| byte == 0) {
        out.extend_from_slice(part);
        out.extend(part.ends_with(&[0]).then_some(ESCAPE));
    }
    out.push(0);
}

/// Walks an array, giving the bytes of each element. Each is itself an array, of that one element.
#[derive(Clone)]
pub(crate) struct Elements<'a> {
    rest: &'a [u8],
    pub ty: Type,
    /// That of a value, if all have the same.
    width: Option<usize>,
}

impl<'a> Elements<'a> {
    pub fn of(array: &'a [u8], array_type: Type) -> Self {
        Self::like(array, element_of(array_type))
    }

    pub fn like(array: &'a [u8], ty: Type) -> Self {
        let width = match ty.layout() {
            Layout::Bool => Some(1),
            Layout::F32 | Layout::F64 => Some(8),
            Layout::Numeric => Some(17),
            Layout::Text | Layout::Bytes => None,
            layout => Some(integer_width(layout)),
        };
        Self { rest: array, ty, width }
    }

    /// The elements of another array of the same type.
    #[inline]
    pub fn with_bytes<'b>(&self, array: &'b [u8]) -> Elements<'b> {
        Elements { rest: array, ty: self.ty, width: self.width }
    }

    /// Those that are left.
    pub fn bytes(&self) -> &'a [u8] {
        self.rest
    }

    pub fn cells(self) -> impl Iterator<Item = Cell<'a>> {
        let ty = self.ty;
        self.map(move |element| cell(element, ty))
    }

    fn values(self) -> impl Iterator<Item = Value> {
        let ty = self.ty;
        self.cells().map(move |cell| cell.into_value(ty).expect("an element was fitted to its type when it was added"))
    }

    pub fn keys(self) -> impl Iterator<Item = Cow<'a, [u8]>> {
        let ty = self.ty;
        self.map(move |element| element_key(element, ty))
    }
}

impl<'a> Iterator for Elements<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let length = match (*self.rest.first()?, self.width) {
            (ABSENT, _) => 1,
            (LONG_NUMERIC, Some(_)) => 5 + usize::try_from(integer(self.rest.get(1..5)?)).ok()?,
            (_, Some(width)) => 1 + width,
            (_, None) => {
                let mut length = 1 + find_byte(0, self.rest)?;
                while self.rest.get(length) == Some(&ESCAPE) {
                    length += 1 + find_byte(0, &self.rest[length..])?;
                }
                length
            }
        };
        self.rest.split_off(..length)
    }

    /// Without NULLs and escapes there is a zero for each string, and those can be counted many at a time.
    fn count(self) -> usize {
        let is_plain = self.width.is_none() && memchr::memchr2(ABSENT, ESCAPE, self.rest).is_none();
        if is_plain { memchr::memchr_iter(0, self.rest).count() } else { self.fold(0, |count, _| count + 1) }
    }
}

/// The UTF-8 of an element of text that is not NULL.
pub(crate) fn text_bytes(element: &[u8]) -> &[u8] {
    &element[1..element.len() - 1]
}

#[inline]
pub(crate) fn is_null(element: &[u8]) -> bool {
    element == [ABSENT]
}

/// The value of one of [`Elements`].
pub(crate) fn cell(element: &[u8], ty: Type) -> Cell<'_> {
    let bytes = &element[1..];
    match ty.layout() {
        _ if is_null(element) => Cell::Null,
        Layout::Bool => Cell::Bool(bytes != [0]),
        _ if let Type::Decimal { scale, .. } = ty => Numeric::new(integer(bytes), scale).into(),
        Layout::I16 | Layout::I32 | Layout::I64 | Layout::I128 => Cell::Int(integer(bytes) as i64),
        Layout::F32 | Layout::F64 => f64::from_bits(in_float_order(integer(bytes) as i64) as u64).into(),
        Layout::Numeric if element[0] == LONG_NUMERIC => Numeric::read(&bytes[4..]).into(),
        Layout::Numeric => Numeric::with_header(integer(&bytes[..16]), bytes[16]).into(),
        Layout::Interval => {
            let months = integer(&bytes[..4]) as i32;
            let days = integer(&bytes[4..8]) as i32;
            Interval { months, days, micros: integer(&bytes[8..]) as i64 }.into()
        }
        _ if let Type::Char(Some(_)) = ty => without_padding(String::from_utf8_lossy(&bytes[..bytes.len() - 1])).into(),
        Layout::Text => match str::from_utf8(text_bytes(element)) {
            Ok(text) => text.into(),
            Err(_) => String::from_utf8_lossy(text_bytes(element)).into(),
        },
        Layout::Bytes => {
            let is_escape = |at: usize| at > 0 && bytes[at - 1] == 0;
            (0..bytes.len() - 1).filter(|&at| !is_escape(at)).map(|at| bytes[at]).collect::<Vec<u8>>().into()
        }
    }
}

fn integer(bytes: &[u8]) -> i128 {
    let first = i128::from((bytes[0] ^ 0x80) as i8);
    bytes[1..].iter().fold(first, |value, &byte| value << 8 | i128::from(byte))
}

/// Whether two elements of this type may be equal though their bytes differ.
pub(crate) fn is_loose(element: Type) -> bool {
    matches!(element, Type::Float4 | Type::Float8 | Type::Numeric | Type::Interval | Type::Char(_))
        || matches!(element, Type::Jsonb | Type::Record(_))
}

/// Bytes that are equal and in order as the elements are.
pub(crate) fn element_key(element: &[u8], ty: Type) -> Cow<'_, [u8]> {
    // Only a record's field can be an array.
    if !is_loose(ty.element().unwrap_or(ty)) {
        return element.into();
    }
    let mut key = Vec::new();
    match cell(element, ty) {
        Cell::Text(jsonb) if ty == Type::Jsonb => {
            key.push(PRESENT);
            json::key::write(Node::new(jsonb.as_bytes()), &mut key);
        }
        Cell::Bytes(bytes) => {
            push_value(&Value::Bytes(part_keys(&bytes, ty).collect::<Vec<_>>().concat()), Layout::Bytes, &mut key)
        }
        // Adding zero turns -0 into 0.
        Cell::Float(value) => push_value(&Value::Float(value + 0.0), Layout::F64, &mut key),
        Cell::Numeric(value) => {
            let mut exact_key = Vec::new();
            value.write_key(&mut exact_key);
            let (units, is_exact) = Numeric::units_of_key(&exact_key);
            let (low, high) = units.to_parts();
            push_value(&Value::Int(high), Layout::I128, &mut key);
            key.extend(low.to_be_bytes());
            if !is_exact {
                // This byte is above the tag of whatever follows a value that ends here.
                key.push(ESCAPE);
                push_string(&exact_key, &mut key);
            }
        }
        Cell::Interval(value) => push_value(&Value::Int(value.comparable()), Layout::I128, &mut key),
        Cell::Text(text) => push_value(&Value::Text(without_padding(text).into_owned()), Layout::Text, &mut key),
        _ => key.push(ABSENT),
    }
    key.into()
}

/// Those of an array's elements, or of a record's fields.
fn part_keys(value: &[u8], ty: Type) -> Box<dyn Iterator<Item = Cow<'_, [u8]>> + '_> {
    match ty {
        Type::Record(_) => Box::new(record::fields(value).map(|field| element_key(field.element, field.ty))),
        _ => Box::new(Elements::of(value, ty).keys()),
    }
}

/// Bytes that are equal and in order as the arrays, records or `jsonb`s of this type are.
pub(crate) fn key(value: &[u8], ty: Type) -> Result<Vec<u8>> {
    let mut key = Vec::with_capacity(value.len());
    if ty == Type::Jsonb {
        memory::make_room(json::key::MAX_GROWTH * value.len())?;
        json::key::write(Node::new(value), &mut key);
        return Ok(key);
    }
    if let Type::Record(_) = ty {
        record::check_comparable(value)?;
    }
    for part in part_keys(value, ty) {
        key.extend_from_slice(&part);
        check_size(key.len())?;
    }
    Ok(key)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    /// Each list is in ascending order.
    fn samples() -> Vec<(Type, Vec<Value>)> {
        let bytes = [&[][..], &[0], &[0, 0], &[0, 255], &[1], &[255], &[255, 0]];
        vec![
            (Type::Int2, [-32768, -1, 0, 1, 32767].map(Value::Int).to_vec()),
            (Type::Int8, [i64::MIN, -256, 0, 255, i64::MAX].map(|value| Value::Int(value.into())).to_vec()),
            (Type::Decimal { precision: 38, scale: 2 }, [-(10_i128.pow(37)), 0, 5].map(Value::Int).to_vec()),
            (Type::Float8, [f64::NEG_INFINITY, -2.0, -1.0, 0.0, 1.5, f64::NAN].map(Value::Float).to_vec()),
            (
                Type::Numeric,
                [(-3, 0), (-25, 1), (1, 38), (2, 0)].map(|(m, s)| Value::Numeric(Numeric::new(m, s))).to_vec(),
            ),
            (Type::Text, ["", "\u{1}", "a", "ab", "é"].map(|text| Value::Text(text.into())).to_vec()),
            (Type::Bytea, bytes.map(|bytes| Value::Bytes(bytes.into())).to_vec()),
        ]
    }

    #[test]
    fn arrays_give_back_their_elements_and_sort_by_them() {
        for (element, mut values) in samples() {
            values.push(Value::Null);
            let ty = element.array().unwrap();
            let picks = (0..=2).flat_map(|length| vec![0..values.len(); length].into_iter().multi_cartesian_product());
            let sortable = |picks: Vec<usize>| {
                let elements: Vec<Value> = picks.iter().map(|&pick| values[pick].clone()).collect();
                let Value::Bytes(bytes) = array_value(ty, &elements) else { unreachable!() };
                assert_eq!(array_elements(&bytes, ty).collect::<Vec<_>>(), elements);
                if is_loose(element) { key(&bytes, ty).unwrap() } else { bytes }
            };
            assert!(picks.sorted().map(sortable).tuple_windows().all(|(a, b)| a < b), "{ty}");
        }
    }
}
