//! The functions that make `json`, spaced as PostgreSQL spaces it. Those that make `jsonb` put the same in normal form.

use model::Type::{Bool, Json, Jsonb};
use model::{Result, SqlError, Type};

use super::call::Row;
use super::json_arguments::texts;
use super::overload::{ANY, ANY_ARRAY, Overload, WRITTEN, writer};
use crate::array::Elements;
use crate::context::Style;
use crate::json::strings::quote;
use crate::json::{List, normal};
use crate::record::{self, ANY_RECORD};
use crate::value_formats::text;
use crate::vector::cell::{Cell, Written, append};

const TEXTS: Type = Type::TEXT_ARRAY;

pub const FUNCTIONS: &[Overload] = &[
    writer("to_json", &[ANY], Json, whole).stable(),
    writer("to_jsonb", &[ANY], Jsonb, |r, out| normalized(r, whole, out)).stable(),
    writer("row_to_json", &[ANY_RECORD, Bool], Json, whole).stable().optional(1),
    writer("array_to_json", &[ANY_ARRAY, Bool], Json, whole).stable().optional(1),
    of_any(writer("json_build_array", &[ANY], Json, build_array).stable()),
    of_any(writer("jsonb_build_array", &[ANY], Jsonb, |r, out| normalized(r, build_array, out)).stable()),
    of_any(writer("json_build_object", &[ANY], Json, build_object).stable()),
    of_any(writer("jsonb_build_object", &[ANY], Jsonb, |r, out| normalized(r, build_object, out)).stable()),
    writer("json_object", &[TEXTS, TEXTS], Json, object_of_texts).optional(1),
    writer("jsonb_object", &[TEXTS, TEXTS], Jsonb, |r, out| normalized(r, object_of_texts, out)).optional(1),
    // The aggregates collect an array of these members or of values, and the functions below join its elements.
    writer("(json_member)", &[ANY, ANY], Type::Text, |r, out| member(r, 0, out).and(WRITTEN)).sees_nulls(),
    writer("(json_object_agg)", &[TEXTS], Json, join_members),
    writer("(jsonb_object_agg)", &[TEXTS], Jsonb, |r, out| normalized(r, join_members, out)),
    // It is told whether the values were arrays or rows, which each get a line.
    writer("(json_agg)", &[Type::JSON_ARRAY, Bool], Json, join_values),
    writer("(jsonb_agg)", &[Type::JSONB_ARRAY], Jsonb, join_values),
];

const fn of_any(overload: Overload) -> Overload {
    overload.variadic().optional(1).sees_nulls()
}

fn normalized(r: Row, write: fn(Row, &mut Vec<u8>) -> Result<Written>, out: &mut Vec<u8>) -> Result<Written> {
    let mut json = Vec::with_capacity(256);
    write(r, &mut json)?;
    normal::write(&json, out).and(WRITTEN)
}

/// A second argument asks for a line for each element or field.
fn whole(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let separator = if r.int_or(1, 0) == 0 { "," } else { ",\n " };
    write_value(r.cell(0), r.ty(0), r.style(), separator, out).and(WRITTEN)
}

fn argument(r: Row, position: usize, out: &mut Vec<u8>) -> Result<()> {
    write_value(r.cell(position), r.ty(position), r.style(), ",", out)
}

fn build_array(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let mut list = List::open("[", ", ", out);
    (0..r.count()).try_for_each(|position| argument(r, position, list.item()))?;
    list.close("]").and(WRITTEN)
}

fn build_object(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    if r.count() % 2 == 1 {
        return fail!(INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
    }
    let mut list = List::open("{", ", ", out);
    (0..r.count()).step_by(2).try_for_each(|position| member(r, position, list.item()))?;
    list.close("}").and(WRITTEN)
}

/// Of the key at this position, and the value after it.
fn member(r: Row, position: usize, out: &mut Vec<u8>) -> Result<()> {
    if r.is_null(position) {
        return fail!(INVALID_PARAMETER_VALUE, "an object's key must not be null");
    }
    if matches!(r.ty(position), Json | Jsonb | Type::Record(_)) || r.ty(position).element().is_some() {
        return fail!(INVALID_PARAMETER_VALUE, "key value must be scalar, not array, composite, or json");
    }
    let start = out.len();
    argument(r, position, out)?;
    if out[start] != b'"' {
        out.insert(start, b'"');
        out.push(b'"');
    }
    out.extend_from_slice(b" : ");
    argument(r, position + 1, out)
}

/// Of keys and values in turn, or of an array of each.
fn object_of_texts(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let stride = 3 - r.count();
    let keys = texts(r, 0).step_by(stride);
    let values = texts(r, r.count() - 1).skip(stride - 1).step_by(stride);
    if keys.clone().count() != values.clone().count() {
        return fail!(ARRAY_SUBSCRIPT_ERROR, "there must be as many keys as values");
    }
    let mut list = List::open("{", ", ", out);
    for (key, value) in keys.zip(values) {
        let out = list.item();
        quote(key.ok_or_else(|| error!(NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key"))?, out)?;
        out.extend_from_slice(b" : ");
        match value {
            Some(value) => quote(value, out)?,
            None => append(out, "null")?,
        }
    }
    list.close("}").and(WRITTEN)
}

fn join_members(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let mut list = List::open("{ ", ", ", out);
    texts(r, 0).flatten().try_for_each(|member| list.push(member))?;
    list.close(" }").and(WRITTEN)
}

fn join_values(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let mut list = List::open("[", ", ", out);
    for (position, value) in texts(r, 0).enumerate() {
        let out = list.item();
        if position > 0 && value.is_some() && r.int_or(1, 0) != 0 {
            out.extend_from_slice(b"\n ");
        }
        append(out, value.unwrap_or(b"null"))?;
    }
    list.close("]").and(WRITTEN)
}

/// `separator` goes between the value's own elements or fields.
fn write_value(cell: Cell, ty: Type, style: Style, separator: &'static str, out: &mut Vec<u8>) -> Result<()> {
    match (&cell, ty) {
        (Cell::Null, _) => append(out, "null"),
        (&Cell::Bool(value), _) => append(out, if value { "true" } else { "false" }),
        (Cell::Text(text), Type::Text | Type::Varchar(_)) => quote(text.as_bytes(), out),
        (Cell::Float(value), _) if value.is_finite() => text::append(&cell, ty, style, out),
        _ if matches!(ty, Json | Jsonb) || ty.is_exact_number() => text::append(&cell, ty, style, out),
        (Cell::Bytes(array), _) if let Some(element) = ty.element() => {
            let mut list = List::open("[", separator, out);
            Elements::of(array, ty).cells().try_for_each(|cell| write_value(cell, element, style, ",", list.item()))?;
            list.close("]")
        }
        (Cell::Bytes(record), Type::Record(_)) => {
            let mut list = List::open("{", separator, out);
            for field in record::fields(record) {
                let out = list.item();
                quote(field.name, out)?;
                out.push(b':');
                write_value(field.cell(), field.ty, style, ",", out)?;
            }
            list.close("}")
        }
        (_, Type::Timestamp | Type::TimestampTz) => {
            quote(as_iso_8601(&text::to_string(&cell, ty, style)).as_bytes(), out)
        }
        (_, Type::Numbered(_)) => Err(SqlError::unsupported("a row of _pg_expandarray as JSON")),
        _ => quote(text::to_string(&cell, ty, style).as_bytes(), out),
    }
}

/// A `T` parts the date from the time, and an offset always has its minutes.
fn as_iso_8601(timestamp: &str) -> String {
    let (timestamp, era) = timestamp.split_at(timestamp.find(" BC").unwrap_or(timestamp.len()));
    let has_bare_offset = timestamp.bytes().nth_back(2).is_some_and(|byte| b"+-".contains(&byte));
    [timestamp.replace(' ', "T").as_str(), if has_bare_offset { ":00" } else { "" }, era].concat()
}
