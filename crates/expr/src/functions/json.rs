//! The functions that make `json`, spaced as PostgreSQL spaces it. There are none that take it apart.

use model::Type::Json;
use model::{Result, Type};

use super::call::Row;
use super::{ANY, Overload, function, ok};
use crate::array::Elements;
use crate::time::zone::Zone;
use crate::value_formats::text;
use crate::vector::cell::{Cell, check_size};

pub const FUNCTIONS: &[Overload] = &[
    function("to_json", &[ANY], Json, |r| ok(value(r.cell(0), r.ty(0), r.zone())?)),
    function("json_build_array", &[ANY], Json, |r| {
        ok(list("[", ", ", "]", (0..r.count()).map(|at| value(r.cell(at), r.ty(at), r.zone())))?)
    })
    .variadic()
    .optional(1)
    .sees_nulls(),
    function("json_build_object", &[ANY], Json, |r| {
        if r.count() % 2 == 1 {
            return fail!(INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
        }
        ok(list("{", ", ", "}", (0..r.count()).step_by(2).map(|at| member(r, at)))?)
    })
    .variadic()
    .optional(1)
    .sees_nulls(),
];

fn list(open: &str, separator: &str, close: &str, items: impl Iterator<Item = Result<String>>) -> Result<String> {
    let mut list = open.to_owned();
    for (position, item) in items.enumerate() {
        list.extend([if position > 0 { separator } else { "" }, &item?]);
        check_size(list.len())?;
    }
    Ok(list + close)
}

fn member(r: Row, at: usize) -> Result<String> {
    if r.cell(at) == Cell::Null {
        return fail!(INVALID_PARAMETER_VALUE, "argument {} cannot be null", at + 1);
    }
    if r.ty(at) == Json || r.ty(at).element().is_some() {
        return fail!(INVALID_PARAMETER_VALUE, "key value must be scalar, not array, composite, or json");
    }
    let key = value(r.cell(at), r.ty(at), r.zone())?;
    let key = if key.starts_with('"') { key } else { quoted(&key)? };
    Ok(format!("{key} : {}", value(r.cell(at + 1), r.ty(at + 1), r.zone())?))
}

fn value(cell: Cell, ty: Type, zone: &Zone) -> Result<String> {
    let spelled = || text::to_string(&cell, ty, zone);
    match (&cell, ty) {
        (Cell::Null, _) => Ok("null".to_owned()),
        (Cell::Bool(value), _) => Ok(value.to_string()),
        (Cell::Float(value), _) if value.is_finite() => Ok(spelled()),
        _ if ty == Json || ty.is_exact_number() => Ok(spelled()),
        (Cell::Bytes(array), _) if let Some(element) = ty.element() => {
            list("[", ",", "]", Elements::of(array, ty).cells().map(|cell| value(cell, element, zone)))
        }
        (_, Type::Timestamp | Type::TimestampTz) => quoted(&as_iso_8601(&spelled())),
        (_, Type::Numbered(_)) => Err(model::SqlError::unsupported("a record as JSON")),
        _ => quoted(&spelled()),
    }
}

fn quoted(text: &str) -> Result<String> {
    const MOST_BYTES_PER_BYTE: usize = "\\u001f".len();
    memory::make_room(MOST_BYTES_PER_BYTE * text.len())?;
    Ok(serde_json::Value::from(text).to_string())
}

/// A `T` parts the date from the time, and an offset always has its minutes.
fn as_iso_8601(timestamp: &str) -> String {
    let (timestamp, era) = timestamp.split_at(timestamp.find(" BC").unwrap_or(timestamp.len()));
    let has_bare_offset = timestamp.bytes().nth_back(2).is_some_and(|byte| b"+-".contains(&byte));
    [timestamp.replace(' ', "T").as_str(), if has_bare_offset { ":00" } else { "" }, era].concat()
}
