//! The functions behind rows as values. Only the binder calls them, and it says which type the first two give.

use model::Type::{Bool, Bytea, Int4};

use super::Meaning;
use super::overload::{ANY, Overload, WRITTEN, function, ok, writer};
use crate::array;
use crate::record::{ANY_RECORD, fields};
use crate::vector::cell::{Cell, append};

pub const FUNCTIONS: &[Overload] = &[
    // Takes a heading, and the fields.
    writer("(row)", &[Bytea, ANY], ANY_RECORD, |r, out| {
        append(out, r.bytes(0))?;
        (1..r.count()).try_for_each(|at| array::push(r.cell(at), r.ty(at), out)).and(WRITTEN)
    })
    .variadic()
    .optional(1)
    .sees_nulls()
    .means(Meaning::Row),
    // Takes a field's position, from 0.
    function("(field)", &[ANY_RECORD, Int4], ANY, |r| {
        Ok(fields(r.bytes(0)).nth(r.int(1) as usize).map_or(Cell::Null, |field| field.cell()))
    })
    .infallible()
    .means(Meaning::Field),
    // IS NULL if it is given true, and IS NOT NULL if false.
    function("(all_fields_null)", &[ANY_RECORD, Bool], Bool, |r| {
        let is_null = r.int(1) != 0;
        ok(if r.is_null(0) { is_null } else { fields(r.bytes(0)).all(|field| field.is_null() == is_null) })
    })
    .sees_nulls()
    .infallible(),
];
