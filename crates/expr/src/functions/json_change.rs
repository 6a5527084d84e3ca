//! The functions that give a changed copy of a value.

use hashbrown::HashSet;
use model::Type::{Bool, Int4, Json, Jsonb, Text};
use model::{Result, Type};

use super::call::Row;
use super::json_arguments::{document, node, texts};
use super::overload::{Overload, WRITTEN, writer};
use crate::json::edit::{self, Change};
use crate::json::{Kind, Node};
use crate::vector::cell::{Written, append};

const TEXTS: Type = Type::TEXT_ARRAY;

pub const FUNCTIONS: &[Overload] = &[
    writer("|| jsonb_concat", &[Jsonb, Jsonb], Jsonb, |r, out| {
        edit::concatenate(node(r, 0), node(r, 1), out).and(WRITTEN)
    }),
    writer("- jsonb_delete", &[Jsonb, Text], Jsonb, |r, out| {
        edit::delete_strings(node(r, 0), |key| key == r.bytes(1), out).and(WRITTEN)
    }),
    writer("-", &[Jsonb, TEXTS], Jsonb, |r, out| {
        memory::make_room(2 * size_of::<&[u8]>() * texts(r, 1).count())?;
        let keys: HashSet<_> = texts(r, 1).flatten().collect();
        edit::delete_strings(node(r, 0), |key| keys.contains(key), out).and(WRITTEN)
    }),
    writer("- jsonb_delete", &[Jsonb, Int4], Jsonb, |r, out| {
        if node(r, 0).kind() == Kind::Object {
            return fail!(INVALID_PARAMETER_VALUE, "cannot delete from object using integer index");
        }
        edit::change(node(r, 0), &[Some(r.int(1).to_string().as_bytes())], Change::Delete, out).and(WRITTEN)
    }),
    writer("#- jsonb_delete_path", &[Jsonb, TEXTS], Jsonb, |r, out| change(r, Change::Delete, out)),
    writer("jsonb_set", &[Jsonb, TEXTS, Jsonb, Bool], Jsonb, |r, out| set(r, node(r, 2), out)).optional(1),
    writer("jsonb_set_lax", &[Jsonb, TEXTS, Jsonb, Bool, Text], Jsonb, set_lax).optional(2).sees_nulls(),
    writer("jsonb_insert", &[Jsonb, TEXTS, Jsonb, Bool], Jsonb, |r, out| match r.int_or(3, 0) {
        0 => change(r, Change::InsertBefore(node(r, 2)), out),
        _ => change(r, Change::InsertAfter(node(r, 2)), out),
    })
    .optional(1),
    writer("json_strip_nulls", &[Json], Json, |r, out| edit::strip_nulls(document(r)?, "", out).and(WRITTEN)),
    writer("jsonb_strip_nulls", &[Jsonb], Jsonb, |r, out| edit::strip_nulls(node(r, 0), " ", out).and(WRITTEN)),
    writer("jsonb_pretty", &[Jsonb], Text, |r, out| edit::indent(node(r, 0), out).and(WRITTEN)),
];

fn change(r: Row, change: Change, out: &mut Vec<u8>) -> Result<Written> {
    memory::make_room(size_of::<&[u8]>() * texts(r, 1).count())?;
    edit::change(node(r, 0), &texts(r, 1).collect::<Vec<_>>(), change, out).and(WRITTEN)
}

fn set(r: Row, new: Node, out: &mut Vec<u8>) -> Result<Written> {
    change(r, if r.int_or(3, 1) == 0 { Change::Replace(new) } else { Change::ReplaceOrAdd(new) }, out)
}

/// The last argument says what a new value of NULL means.
fn set_lax(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let is_null = |position| position < r.count() && r.is_null(position);
    if [0, 1, 3].into_iter().any(is_null) {
        return Ok(Written::Null);
    }
    match (!is_null(4)).then(|| r.text_or(4, "use_json_null")) {
        Some(_) if !is_null(2) => set(r, node(r, 2), out),
        Some("use_json_null") => set(r, Node::NULL, out),
        Some("delete_key") => change(r, Change::Delete, out),
        Some("return_target") => append(out, r.bytes(0)).and(WRITTEN),
        Some("raise_exception") => fail!(NULL_VALUE_NOT_ALLOWED, "JSON value must not be null"),
        _ => fail!(
            INVALID_PARAMETER_VALUE,
            "null_value_treatment must be \"delete_key\", \"return_target\", \"use_json_null\", or \"raise_exception\""
        ),
    }
}
