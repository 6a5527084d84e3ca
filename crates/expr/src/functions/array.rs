//! Functions of arrays. Where one has an [`ANY_ARRAY`], its [`ANY`]s are elements, and `typing` has made all agree.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryArray};
use arrow::buffer::OffsetBuffer;
use hashbrown::HashSet;
use model::Type::{Bool, Bytea, Int4, Int8, Text};
use model::{Layout, Result, Type};

use super::Meaning;
use super::call::{Call, Row};
use super::overload::{ANY, ANY_ARRAY, Overload, WRITTEN, function, ok, writer};
use super::string::Needle;
use super::value_index::{ValueIndex, offset_in};
use crate::array::{self, Elements, element_of, is_null};
use crate::value_formats::array::numbered_fields;
use crate::value_formats::text;
use crate::vector::Datum;
use crate::vector::cell::{Cell, Written, append, check_size};
use crate::{CompareOp, Expr};

pub const FUNCTIONS: &[Overload] = &[
    making(writer("array", &[ANY], ANY, |r, out| {
        (0..r.count()).try_for_each(|at| array::push(r.cell(at), r.ty(0), out)).and(WRITTEN)
    }))
    .kernel(arrays_of_integers)
    .means(Meaning::ArrayOfArguments)
    .variadic()
    .sees_nulls(),
    function("subscript", &[ANY_ARRAY, Int4], ANY, subscript)
        .refined(|args| args[0].ty().element())
        .infallible()
        .means(Meaning::Subscript),
    making(function("slice", &[ANY_ARRAY, Int4, Int4], ANY, slice)).infallible(),
    function("array_key", &[ANY_ARRAY], Bytea, |r| ok(array::key(r.bytes(0), r.ty(0))?)),
    function("(key)", &[ANY], Bytea, |r| ok(array::key(r.bytes(0), r.ty(0))?))
        .infallible_if(|args, _| args[0].ty() == Type::Jsonb),
    function("cardinality", &[ANY_ARRAY], Int4, |r| ok(length(r))).infallible().ignores_subscripts(),
    function("array_ndims", &[ANY_ARRAY], Int4, |r| ok(bounds(r).map(|_| 1))).infallible(),
    function("array_dims", &[ANY_ARRAY], Text, |r| ok(bounds(r).map(|(lower, upper)| format!("[{lower}:{upper}]")))),
    function("array_lower", &[ANY_ARRAY, Int4], Int4, |r| ok(bounds(r).map(|(lower, _)| lower))).infallible(),
    function("array_upper", &[ANY_ARRAY, Int4], Int4, |r| ok(bounds(r).map(|(_, upper)| upper))).infallible(),
    function("array_length", &[ANY_ARRAY, Int4], Int4, |r| ok(bounds(r).map(|(lower, upper)| upper - lower + 1)))
        .ignores_subscripts()
        .infallible(),
    making(function("array_cat", &[ANY_ARRAY, ANY_ARRAY], ANY, |r| match (r.cell(0), r.cell(1)) {
        (Cell::Null, other) | (other, Cell::Null) => Ok(other),
        _ => joined([r.bytes(0), r.bytes(1)]),
    }))
    .keeps_lower_bound()
    .sees_nulls(),
    making(function("array_append", &[ANY_ARRAY, ANY], ANY, |r| joined([or_empty(r, 0), &single(r, 1)?])))
        .keeps_lower_bound()
        .sees_nulls(),
    making(function("array_prepend", &[ANY, ANY_ARRAY], ANY, |r| joined([&single(r, 0)?, or_empty(r, 1)])))
        .keeps_lower_bound()
        .sees_nulls(),
    making(function("array_remove", &[ANY_ARRAY, ANY], ANY, |r| replace(r, &[]))).keeps_lower_bound().sees_nulls(),
    making(function("array_replace", &[ANY_ARRAY, ANY, ANY], ANY, |r| replace(r, &single(r, 2)?)))
        .keeps_lower_bound()
        .sees_nulls(),
    making(function("(distinct_elements)", &[ANY_ARRAY], ANY, distinct_elements)).ignores_subscripts(),
    // The same for two rows just when their fields are equal.
    writer("(row_key)", &[ANY], Bytea, |r, out| {
        (0..r.count()).try_for_each(|at| append(out, &key_of(r, at)?)).and(WRITTEN)
    })
    .variadic()
    .infallible(),
    making(function("trim_array", &[ANY_ARRAY, Int4], ANY, trim)),
    function("array_position", &[ANY_ARRAY, ANY, Int4], Int4, position).optional(1).sees_nulls(),
    function("array_positions", &[ANY_ARRAY, ANY], Type::INT4_ARRAY, |r| match r.cell(0) {
        Cell::Null => Ok(Cell::Null),
        _ => array::collect(positions(r)?.map(ok), Int4),
    })
    .sees_nulls(),
    function("@>", &[ANY_ARRAY, ANY_ARRAY], Bool, |r| ok(found_in(r, 0)?.all(|found| found)))
        .ignores_subscripts()
        .means(Meaning::Contains),
    function("<@", &[ANY_ARRAY, ANY_ARRAY], Bool, |r| ok(found_in(r, 1)?.all(|found| found)))
        .ignores_subscripts()
        .means(Meaning::ContainedIn),
    function("&&", &[ANY_ARRAY, ANY_ARRAY], Bool, |r| {
        ok(found_in(r, usize::from(r.call.are_literals(&[1])))?.any(|found| found))
    })
    .ignores_subscripts()
    .means(Meaning::Overlaps),
    function("=any", &[ANY, ANY_ARRAY], Bool, |r| any(r, CompareOp::Eq))
        .sees_nulls()
        .ignores_subscripts()
        .means(Meaning::EqualsAny),
    function("<>any", &[ANY, ANY_ARRAY], Bool, |r| any(r, CompareOp::NotEq)).sees_nulls().ignores_subscripts(),
    function("<any", &[ANY, ANY_ARRAY], Bool, |r| any(r, CompareOp::Lt)).sees_nulls().ignores_subscripts(),
    function("<=any", &[ANY, ANY_ARRAY], Bool, |r| any(r, CompareOp::LtEq)).sees_nulls().ignores_subscripts(),
    function(">any", &[ANY, ANY_ARRAY], Bool, |r| any(r, CompareOp::Gt)).sees_nulls().ignores_subscripts(),
    function(">=any", &[ANY, ANY_ARRAY], Bool, |r| any(r, CompareOp::GtEq)).sees_nulls().ignores_subscripts(),
    writer("array_to_string", &[ANY_ARRAY, Text, Text], Text, to_string)
        .ignores_subscripts()
        .stable()
        .optional(1)
        .sees_nulls(),
    writer("string_to_array", &[Text, Text, Text], Type::TEXT_ARRAY, from_string).optional(1).sees_nulls(),
    // A record's fields are held as arrays of one element, end to end.
    function("(numbered)", &[ANY_ARRAY, Int8], ANY, |r| {
        let mut record = r.bytes(0).to_vec();
        array::push(r.cell(1), Int4, &mut record)?;
        ok(record)
    })
    .refined(|args| {
        if let Type::Array(element) | Type::ZeroBasedArray(element) = args[0].ty() {
            Some(Type::Numbered(element))
        } else {
            None
        }
    }),
    function("(x)", &[ANY], ANY, |r| field(r, 0))
        .refined(|args| if let Type::Numbered(element) = args[0].ty() { Some(element.ty()) } else { None }),
    function("(n)", &[ANY], Int4, |r| field(r, 1)),
];

/// For a function whose result is an array of its first argument, or of that one's elements.
const fn making(overload: Overload) -> Overload {
    overload.refined(|args| args.first().map(Expr::ty).and_then(|ty| ty.element().unwrap_or(ty).array()))
}

fn or_empty(r: Row<'_>, position: usize) -> &[u8] {
    if r.is_null(position) { &[] } else { r.bytes(position) }
}

fn elements(r: Row<'_>, position: usize) -> Elements<'_> {
    Elements::of(or_empty(r, position), r.ty(position))
}

/// An argument as an array of one element.
fn single(r: Row, position: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    array::push(r.cell(position), r.ty(position), &mut bytes).map(|()| bytes)
}

fn key_of(r: Row, position: usize) -> Result<Vec<u8>> {
    Ok(array::element_key(&single(r, position)?, r.ty(position)).into_owned())
}

fn joined<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Result<Cell<'static>> {
    let mut array = Vec::new();
    for part in parts {
        check_size(array.len() + part.len())?;
        array.extend_from_slice(part);
    }
    ok(array)
}

/// Those of the dimension that the second argument names. An empty array has no dimensions, but an empty vector has.
fn bounds(r: Row) -> Option<(i64, i64)> {
    let lower = r.ty(0).lower_bound();
    let length = length(r) as i64;
    (r.int_or(1, 1) == 1 && (length > 0 || lower == 0)).then_some((lower, lower + length - 1))
}

fn arrays_of_integers(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let element = call.argument_types[0];
    let layout = Some(element.layout()).filter(|layout| matches!(layout, Layout::I16 | Layout::I32 | Layout::I64))?;
    let views = call.argument_types.iter().all(|ty| *ty == element).then(|| call.views(args))?;
    let rows = args.iter().map(|arg| arg.array().len()).max()?;
    let max_bytes = rows * args.len() * (1 + layout.width()?);
    check_size(max_bytes).ok()?;
    let mut bytes = Vec::with_capacity(max_bytes + size_of::<i64>());
    let mut ends = Vec::with_capacity(rows + 1);
    ends.push(0);
    for row in 0..rows {
        views
            .iter()
            .for_each(|view| array::push_units((!view.is_null(row)).then(|| view.int(row)), layout, &mut bytes));
        ends.push(bytes.len() as i32);
    }
    Some(Arc::new(BinaryArray::new(OffsetBuffer::new(ends.into()), bytes.into(), None)))
}

/// Where each element of the first argument starts, if it has an index.
#[inline]
fn starts(r: Row) -> Option<Arc<ValueIndex>> {
    r.index(
        || elements(r, 0).count(),
        |starts| starts.extend(elements(r, 0).map(|element| offset_in(r.bytes(0), element))),
    )
}

fn length(r: Row) -> usize {
    starts(r).map_or_else(|| elements(r, 0).count(), |index| index.offsets.len())
}

fn subscript(r: Row<'_>) -> Result<Cell<'_>> {
    let element = usize::try_from(r.int(1) - r.ty(0).lower_bound()).ok().and_then(|skip| match starts(r) {
        Some(index) => Elements::of(&r.bytes(0)[*index.offsets.get(skip)? as usize..], r.ty(0)).next(),
        None => elements(r, 0).nth(skip),
    });
    Ok(element.map_or(Cell::Null, |element| array::cell(element, r.call.ty)))
}

fn slice(r: Row<'_>) -> Result<Cell<'_>> {
    let offset = |subscript: i64| (subscript - r.ty(0).lower_bound()).max(0) as usize;
    joined(elements(r, 0).take(offset(r.int(2) + 1)).skip(offset(r.int(1))))
}

fn trim(r: Row<'_>) -> Result<Cell<'_>> {
    let length = elements(r, 0).count();
    match usize::try_from(r.int(1)).ok().and_then(|trimmed| length.checked_sub(trimmed)) {
        Some(kept) => joined(elements(r, 0).take(kept)),
        None => fail!(ARRAY_SUBSCRIPT_ERROR, "number of elements to trim must be between 0 and {length}"),
    }
}

/// Puts something in the place of each element that is not distinct from the second argument.
fn replace(r: Row, replacement: &[u8]) -> Result<Cell<'static>> {
    if r.cell(0) == Cell::Null {
        return Ok(Cell::Null);
    }
    let sought = key_of(r, 1)?;
    let pairs = elements(r, 0).zip(elements(r, 0).keys());
    joined(pairs.map(|(element, key)| if *key == sought { replacement } else { element }))
}

fn distinct_elements(r: Row) -> Result<Cell<'static>> {
    memory::make_room(r.bytes(0).len() + size_of::<(Cow<[u8]>, &[u8])>() * elements(r, 0).count())?;
    let mut keyed: Vec<_> = elements(r, 0).keys().zip(elements(r, 0)).collect();
    keyed.sort_unstable();
    keyed.dedup_by(|a, b| a.0 == b.0);
    joined(keyed.into_iter().map(|(_, element)| element))
}

fn positions(r: Row) -> Result<impl Iterator<Item = i64>> {
    let sought = key_of(r, 1)?;
    Ok((r.ty(0).lower_bound()..).zip(elements(r, 0).keys()).filter(move |(_, key)| **key == sought).map(|(at, _)| at))
}

fn position(r: Row<'_>) -> Result<Cell<'_>> {
    if r.count() > 2 && r.cell(2) == Cell::Null && !or_empty(r, 0).is_empty() {
        return fail!(NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
    }
    ok(positions(r)?.find(|&at| at >= r.int_or(2, i64::MIN)))
}

/// For each element of the other argument, whether this one has it. Nothing has a NULL.
fn found_in(r: Row, haystack: usize) -> Result<impl Iterator<Item = bool>> {
    /// Up to this many bytes of elements, looking through them is quicker than hashing them.
    const MAX_SEARCHED_BYTES: usize = 256;
    /// What a set spends on an element besides its bytes.
    const ENTRY_BYTES: usize = 64;
    let keys = move || elements(r, haystack).keys();
    let hash = || {
        memory::make_room(r.bytes(haystack).len() + ENTRY_BYTES * keys().count())?;
        Ok(keys().map(Cow::into_owned).collect::<HashSet<_>>())
    };
    let set = (r.bytes(haystack).len() > MAX_SEARCHED_BYTES).then(|| r.call.compiled(&[haystack], hash)).transpose()?;
    Ok(elements(r, 1 - haystack).keys().map(move |needle| {
        !is_null(&needle) && set.as_ref().map_or_else(|| keys().any(|key| key == needle), |set| set.contains(&*needle))
    }))
}

/// True if the comparison with any element is; otherwise NULL if any was.
fn any(r: Row, op: CompareOp) -> Result<Cell> {
    let value = key_of(r, 0)?;
    let mut is_known = r.cell(1) != Cell::Null;
    for key in elements(r, 1).keys() {
        let order = value[..].cmp(&key);
        let holds = match op {
            CompareOp::Eq | CompareOp::NotDistinct => order.is_eq(),
            CompareOp::NotEq => order.is_ne(),
            CompareOp::Lt => order.is_lt(),
            CompareOp::LtEq => order.is_le(),
            CompareOp::Gt => order.is_gt(),
            CompareOp::GtEq => order.is_ge(),
        };
        if is_null(&value) || is_null(&key) {
            is_known = false;
        } else if holds {
            return ok(true);
        }
    }
    ok(is_known.then_some(false))
}

fn optional_text(r: Row<'_>, position: usize) -> Option<&str> {
    (position < r.count() && !r.is_null(position)).then(|| r.text(position))
}

fn to_string(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let Some(delimiter) = optional_text(r, 1).filter(|_| !r.is_null(0)) else { return Ok(Written::Null) };
    let ty = element_of(r.ty(0));
    let null = optional_text(r, 2);
    for (position, element) in elements(r, 0).filter(|element| null.is_some() || !is_null(element)).enumerate() {
        if position > 0 {
            append(out, delimiter)?;
        }
        match null.filter(|_| is_null(element)) {
            Some(null) => append(out, null)?,
            None if ty == Text => append(out, array::text_bytes(element))?,
            None => text::append(&array::cell(element, ty), ty, r.style(), out)?,
        }
    }
    WRITTEN
}

fn from_string(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let Some(text) = optional_text(r, 0) else { return Ok(Written::Null) };
    let null = optional_text(r, 2);
    let mut push =
        |item| if Some(item) == null { array::push(Cell::Null, Text, out) } else { array::push_text(item, out) };
    match optional_text(r, 1) {
        _ if text.is_empty() => {}
        None => text.split_inclusive(|_| true).try_for_each(push)?,
        Some("") => push(text)?,
        Some(_) => Needle::of(r)?.split(text).try_for_each(push)?,
    }
    WRITTEN
}

fn field(r: Row<'_>, position: usize) -> Result<Cell<'_>> {
    match r.ty(0) {
        ty @ Type::Numbered(_) => Ok(numbered_fields(r.bytes(0), ty)[position].0.clone()),
        ty => fail!(WRONG_OBJECT_TYPE, "type {ty} is not a composite type"),
    }
}
