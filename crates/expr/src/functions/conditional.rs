//! `nullif`, `greatest` and `least`, which take any type. `typing` gives all their arguments the same one.

use std::cmp::Ordering;

use arrow::array::{ArrayRef, BooleanArray};
use model::{Result, SqlError, SqlState, Type, Value};

use super::Meaning;
use super::call::{Call, Row};
use super::overload::{ANY, Overload, function, ok};
use crate::array;
use crate::padding::without_padding;
use crate::vector::Datum;
use crate::vector::cell::Cell;
use crate::vector::comparison::compare;
use crate::vector::merge::merge;
use crate::{CompareOp, Expr, needs_key};

pub const FUNCTIONS: &[Overload] = &[
    choosing(function("nullif", &[ANY, ANY], ANY, |r| {
        ok((order(r, 0, 1)? != Some(Ordering::Equal)).then(|| r.cell(0)))
    }))
    .kernel(null_if)
    .means(Meaning::FirstOrNull),
    choosing(function("greatest", &[ANY], ANY, |r| extreme(r, Ordering::Greater)))
        .variadic()
        .kernel(|call, args| extremes(call, args, CompareOp::Gt))
        .means(Meaning::Greatest),
    choosing(function("least", &[ANY], ANY, |r| extreme(r, Ordering::Less)))
        .variadic()
        .kernel(|call, args| extremes(call, args, CompareOp::Lt))
        .means(Meaning::Least),
    function("num_nulls", &[ANY], Type::Int4, |r| ok(null_count(r))).variadic().sees_nulls(),
    function("num_nonnulls", &[ANY], Type::Int4, |r| ok(r.count() - null_count(r))).variadic().sees_nulls(),
    function("(limit)", &[Type::Int8], Type::Int8, |r| not_negative(r, "LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT))
        .means(Meaning::Limit),
    function("(offset)", &[Type::Int8], Type::Int8, |r| {
        not_negative(r, "OFFSET", SqlState::INVALID_ROW_COUNT_IN_OFFSET)
    })
    .means(Meaning::Offset),
    // It takes a SQLSTATE and a message. It is volatile so that the planner leaves it where the binder put it.
    function("(fail)", &[Type::Text, Type::Text], Type::Bool, raise).volatile().means(Meaning::Fail),
    // The same, for a constant that is not valid. It keeps no subquery from being decorrelated.
    function("(failure)", &[Type::Text, Type::Text], Type::Bool, raise),
];

fn raise(r: Row) -> Result<Cell> {
    Err(SqlError::new(SqlState::parse(r.text(0)).unwrap_or(SqlState::CHECK_VIOLATION), r.text(1)))
}

/// Checks a count of rows that was not known when the statement was bound.
fn not_negative<'a>(r: Row<'a>, clause: &str, state: SqlState) -> Result<Cell<'a>> {
    if r.int(0) < 0 { Err(SqlError::new(state, format!("{clause} must not be negative"))) } else { ok(r.int(0)) }
}

const fn choosing(overload: Overload) -> Overload {
    overload.sees_nulls().infallible().refined(|args| args.first().map(Expr::ty))
}

fn null_count(r: Row) -> usize {
    (0..r.count()).filter(|&position| r.cell(position) == Cell::Null).count()
}

fn order(r: Row, a: usize, b: usize) -> Result<Option<Ordering>> {
    let value = |position| match r.cell(position) {
        Cell::Text(text) if r.ty(position) == Type::Char(None) => {
            Cell::Text(without_padding(text)).into_value(Type::Text)
        }
        Cell::Text(_) | Cell::Bytes(_) if needs_key(r.ty(position)) => {
            array::key(r.bytes(position), r.ty(position)).map(Value::Bytes)
        }
        cell => cell.into_value(r.ty(position)),
    };
    Ok(value(a)?.compare(&value(b)?))
}

/// NULLs are passed over.
fn extreme(r: Row, better: Ordering) -> Result<Cell> {
    let mut best = 0;
    for position in 1..r.count() {
        if r.cell(best) == Cell::Null || order(r, position, best)? == Some(better) {
            best = position;
        }
    }
    Ok(r.cell(best))
}

/// Nothing if the arguments do not compare as their bits do.
fn row_count(call: &Call, args: &[Datum]) -> Option<usize> {
    args.iter().map(|arg| arg.array().len()).max().filter(|_| !needs_key(call.ty))
}

fn extremes(call: &Call, args: &[Datum], better: CompareOp) -> Option<ArrayRef> {
    let rows = row_count(call, args)?;
    let best = args[1..].iter().try_fold(args[0].clone(), |best, next| {
        let replaced = &compare(better, next, &best).rows_that_are(true, rows) | &!&best.valid_rows(rows);
        merge(vec![(best, !&replaced), (next.clone(), replaced)], call.ty).ok()
    });
    best?.into_array(rows).ok()
}

fn null_if(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let rows = row_count(call, args)?;
    let equal = compare(CompareOp::Eq, &args[0], &args[1]).rows_that_are(true, rows);
    arrow::compute::nullif(&args[0].clone().into_array(rows).ok()?, &BooleanArray::new(equal, None)).ok()
}
