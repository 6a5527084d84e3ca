//! Compares two operands of one type. Every operator is "equal" or "less", perhaps swapped and perhaps negated.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::IntervalMonthDayNano;
use model::{Interval, Layout, Numeric, Type};

use super::Datum;
use super::cell::View;
use super::loops::{Native, either_null, test_pairs, values};
use crate::CompareOp;
use crate::numeric::mantissa_at;

#[derive(Clone, Copy, PartialEq)]
enum Test {
    Equal,
    Less,
}

pub fn compare(op: CompareOp, a: &Datum, b: &Datum) -> Datum {
    let scalar = a.is_scalar() && b.is_scalar();
    let rows = a.array().len().max(b.array().len());
    if op == CompareOp::NotDistinct {
        let both_null = !&(&a.valid_rows(rows) | &b.valid_rows(rows));
        let same = &compare(CompareOp::Eq, a, b).rows_that_are(true, rows) | &both_null;
        return Datum::new(Arc::new(BooleanArray::new(same, None)), scalar);
    }
    if a.is_null_scalar() || b.is_null_scalar() {
        return Datum::null(Type::Bool);
    }
    let passed = match op {
        CompareOp::Eq | CompareOp::NotDistinct | CompareOp::NotEq => run(Test::Equal, a, b, rows),
        CompareOp::Lt | CompareOp::GtEq => run(Test::Less, a, b, rows),
        CompareOp::Gt | CompareOp::LtEq => run(Test::Less, b, a, rows),
    };
    let holds = if matches!(op, CompareOp::NotEq | CompareOp::GtEq | CompareOp::LtEq) { !&passed } else { passed };
    Datum::new(Arc::new(BooleanArray::new(holds, either_null(a, b))), scalar)
}

fn run(test: Test, a: &Datum, b: &Datum, rows: usize) -> BooleanBuffer {
    match Layout::of(a.array()) {
        Layout::I16 => ordered::<i16>(test, a, b),
        Layout::I32 => ordered::<i32>(test, a, b),
        Layout::I64 => ordered::<i64>(test, a, b),
        Layout::I128 => ordered::<i128>(test, a, b),
        Layout::F32 => floats(test, a, b, f32::is_nan),
        Layout::F64 => floats(test, a, b, f64::is_nan),
        Layout::Numeric => {
            let [left, right] = [a, b].map(|side| View::new(side.array(), Type::Numeric, side.is_scalar()));
            let wanted = if test == Test::Equal { Ordering::Equal } else { Ordering::Less };
            valid_rows_where(a, b, rows, |row| order_of(&left.numeric(row), &right.numeric(row)) == wanted)
        }
        Layout::Interval => by_row(test, a, b, rows, |a: IntervalMonthDayNano, b| {
            Interval::unpack(a).comparable().cmp(&Interval::unpack(b).comparable())
        }),
        Layout::Bool if test == Test::Equal => !&(&a.rows_that_are(true, rows) ^ &b.rows_that_are(true, rows)),
        Layout::Bool => &a.rows_that_are(false, rows) & &b.rows_that_are(true, rows),
        Layout::Text | Layout::Bytes => strings(test, a, b, rows),
    }
}

/// Numerics can nearly always be brought to one scale within 128 bits.
#[inline(always)]
fn order_of(a: &Numeric, b: &Numeric) -> Ordering {
    let scale = u8::try_from(a.scale().max(b.scale())).ok();
    let aligned = scale.and_then(|scale| mantissa_at(a, scale).zip(mantissa_at(b, scale)));
    aligned.map_or_else(|| a.compare(b), |(a, b)| a.cmp(&b))
}

fn ordered<T: Native + Ord>(test: Test, a: &Datum, b: &Datum) -> BooleanBuffer {
    match test {
        Test::Equal => test_pairs(values::<T>(a), values(b), |a, b| a == b),
        Test::Less => test_pairs(values::<T>(a), values(b), |a, b| a < b),
    }
}

/// NaN equals itself and is above every number.
fn floats<T: Native>(test: Test, a: &Datum, b: &Datum, is_nan: impl Fn(T) -> bool) -> BooleanBuffer {
    match test {
        Test::Equal => test_pairs(values(a), values(b), |a, b| (a == b) | (is_nan(a) & is_nan(b))),
        Test::Less => test_pairs(values(a), values(b), |a, b| (a < b) | (!is_nan(a) & is_nan(b))),
    }
}

/// Tests only the rows that are not NULL.
fn valid_rows_where(a: &Datum, b: &Datum, rows: usize, test: impl Fn(usize) -> bool) -> BooleanBuffer {
    let nulls = either_null(a, b);
    BooleanBuffer::collect_bool(rows, |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) && test(row))
}

fn by_row<T: Native>(test: Test, a: &Datum, b: &Datum, rows: usize, order: impl Fn(T, T) -> Ordering) -> BooleanBuffer {
    let left = values::<T>(a);
    let right = values::<T>(b);
    valid_rows_where(a, b, rows, |row| {
        let order = order(left[row.min(left.len() - 1)], right[row.min(right.len() - 1)]);
        if test == Test::Equal { order.is_eq() } else { order.is_lt() }
    })
}

fn strings(test: Test, a: &Datum, b: &Datum, rows: usize) -> BooleanBuffer {
    let left = View::new(a.array(), Type::Text, a.is_scalar());
    let right = View::new(b.array(), Type::Text, b.is_scalar());
    match (test, a.array().as_string_opt::<i32>()) {
        (Test::Equal, Some(texts)) if b.is_scalar() => {
            let wanted = right.text(0);
            BooleanBuffer::collect_bool(texts.len(), |row| texts.value(row) == wanted)
        }
        (Test::Equal, _) => valid_rows_where(a, b, rows, |row| left.bytes(row) == right.bytes(row)),
        (Test::Less, _) => valid_rows_where(a, b, rows, |row| left.bytes(row) < right.bytes(row)),
    }
}
