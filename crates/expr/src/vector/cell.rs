//! One value at a time: how functions that are written for one row read arrays and build them.
//!
//! A [`View`] and a [`Builder`] choose by layout at run time. The branch is the same for a whole batch and so costs
//! little, and it lets hundreds of functions share one loop instead of each being compiled for every shape of input.

use std::borrow::Cow;
use std::mem::take;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::*;
use model::dictionary::TextDictionary;
use model::numeric::column;
use model::{Interval, Layout, Numeric, Result, SqlError, SqlState, Type, Value};

use super::loops::array_of;
use crate::errors::out_of_range;
use crate::numeric;

/// The most text that an expression may produce for one batch, and the most that it may hold of its own operands.
pub const MAX_BATCH_BYTES: usize = 16 << 20;

/// Call before making a value, or a batch of values, of this many bytes.
#[inline]
pub fn check_size(bytes: usize) -> Result<()> {
    if bytes <= MAX_BATCH_BYTES { memory::make_room(bytes) } else { Err(too_large(bytes)) }
}

#[cold]
fn too_large(bytes: usize) -> SqlError {
    SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .detail(format!("An expression would produce {bytes} bytes at once; the limit is {MAX_BATCH_BYTES}."))
        .hint("Build shorter strings, or spread the text over more rows.")
}

/// Appends to the bytes of a batch, if there is room.
#[inline]
pub fn append(out: &mut Vec<u8>, bytes: impl AsRef<[u8]>) -> Result<()> {
    let bytes = bytes.as_ref();
    check_size(out.len() + bytes.len())?;
    out.extend_from_slice(bytes);
    Ok(())
}

/// Copies these strings into an array.
pub fn text_of(strings: &[&str], nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    text_of_parts(strings.as_chunks::<1>().0, nulls)
}

/// The same for strings that are each some parts end to end.
pub fn text_of_parts<const PARTS: usize>(rows: &[[&str; PARTS]], nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    let total = rows.as_flattened().iter().map(|part| part.len()).sum();
    check_size(total)?;
    let mut bytes = vec![0; total];
    let mut offsets = vec![0; rows.len() + 1];
    let mut end = 0;
    for (parts, offset) in rows.iter().zip(&mut offsets[1..]) {
        for part in parts {
            copy_short(part.as_bytes(), &mut bytes[end..][..part.len()]);
            end += part.len();
        }
        *offset = end as i32;
    }
    assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == rows.len()), "each string is NULL or is not");
    // SAFETY: the offsets ascend from zero, and each pair of them marks off whole `str`s.
    Ok(Arc::new(unsafe {
        StringArray::new_unchecked(OffsetBuffer::new_unchecked(offsets.into()), bytes.into(), nulls)
    }))
}

/// Copies between slices of one length. Up to 32 bytes that takes no call, but two moves that may overlap.
#[inline(always)]
fn copy_short(from: &[u8], to: &mut [u8]) {
    #[inline(always)]
    fn both_ends<const N: usize>(from: &[u8], to: &mut [u8]) {
        let rest = from.len() - N;
        to[..N].copy_from_slice(&from[..N]);
        to[rest..][..N].copy_from_slice(&from[rest..][..N]);
    }
    match from.len() {
        0 => {}
        length @ 1..4 => [0, length / 2, length - 1].into_iter().for_each(|at| to[at] = from[at]),
        4..8 => both_ends::<4>(from, to),
        8..16 => both_ends::<8>(from, to),
        16..=32 => both_ends::<16>(from, to),
        _ => to.copy_from_slice(from),
    }
}

/// What became of a row whose text or array is written in place.
#[derive(Clone, Copy, PartialEq)]
pub enum Written {
    Value,
    Null,
}

/// Unlike a [`Value`], it borrows its text, and a `Decimal` knows its scale.
#[derive(Clone, Debug, PartialEq)]
pub enum Cell<'a> {
    Null,
    Bool(bool),
    Int(i64),
    Float(f64),
    Numeric(Numeric),
    Interval(Interval),
    Text(Cow<'a, str>),
    Bytes(Cow<'a, [u8]>),
}

macro_rules! cell_from {
    ($($source:ty => $variant:ident),*) => {$(
        impl<'a> From<$source> for Cell<'a> {
            fn from(value: $source) -> Self {
                Cell::$variant(value.into())
            }
        }
    )*};
}
cell_from!(bool => Bool, i32 => Int, u32 => Int, i64 => Int, f64 => Float, Numeric => Numeric, Interval => Interval);
cell_from!(&'a str => Text, String => Text, Cow<'a, str> => Text, &'a [u8] => Bytes, Vec<u8> => Bytes);

impl From<usize> for Cell<'_> {
    fn from(count: usize) -> Self {
        Cell::Int(count as i64)
    }
}

impl<'a, T: Into<Cell<'a>>> From<Option<T>> for Cell<'a> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Cell::Null, Into::into)
    }
}

impl<'a> Cell<'a> {
    pub fn of(value: &'a Value, ty: Type) -> Self {
        match (value, ty) {
            (Value::Null, _) => Cell::Null,
            (&Value::Int(mantissa), Type::Decimal { scale, .. }) => Cell::Numeric(Numeric::new(mantissa, scale)),
            (&Value::Int(value), _) => Cell::Int(value as i64),
            (&Value::Bool(value), _) => value.into(),
            (&Value::Float(value), _) => value.into(),
            (Value::Numeric(value), _) => value.clone().into(),
            (&Value::Interval(value), _) => value.into(),
            (Value::Text(value), _) => value.as_str().into(),
            (Value::Bytes(value), _) => value.as_slice().into(),
        }
    }

    pub fn into_owned(self) -> Cell<'static> {
        match self {
            Cell::Null => Cell::Null,
            Cell::Bool(value) => value.into(),
            Cell::Int(value) => value.into(),
            Cell::Float(value) => value.into(),
            Cell::Numeric(value) => value.into(),
            Cell::Interval(value) => value.into(),
            Cell::Text(text) => text.into_owned().into(),
            Cell::Bytes(bytes) => bytes.into_owned().into(),
        }
    }

    /// Rounds to the type and checks its range, as [`Builder::push`] does.
    pub fn into_value(self, ty: Type) -> Result<Value> {
        Ok(match (self, ty) {
            (Cell::Null, _) => Value::Null,
            (Cell::Bool(value), _) => Value::Bool(value),
            (Cell::Int(value), Type::Int2) => Value::Int(narrow::<i16>(value, ty)?.into()),
            (Cell::Int(value), Type::Int4) => Value::Int(narrow::<i32>(value, ty)?.into()),
            (Cell::Int(value), _) => Value::Int(value.into()),
            (Cell::Float(value), Type::Float4) => Value::Float(narrow_float(value)?.into()),
            (Cell::Float(value), _) => Value::Float(value),
            (Cell::Numeric(value), Type::Decimal { precision, scale }) => {
                Value::Int(numeric::to_units(&value, precision, scale)?)
            }
            (Cell::Numeric(value), _) => Value::Numeric(value),
            (Cell::Interval(value), _) => Value::Interval(value),
            (Cell::Text(value), _) => Value::Text(value.into_owned()),
            (Cell::Bytes(value), _) => Value::Bytes(value.into_owned()),
        })
    }
}

#[inline]
fn narrow<T: TryFrom<i64>>(value: i64, ty: Type) -> Result<T> {
    T::try_from(value).map_err(|_| out_of_range(ty))
}

fn narrow_float(value: f64) -> Result<f32> {
    match value as f32 {
        narrow if narrow.is_infinite() && value.is_finite() => {
            fail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow")
        }
        0.0 if value != 0.0 => fail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow"),
        narrow => Ok(narrow),
    }
}

/// Reads the rows of an array. Asking for a kind of value that the array does not hold is a bug, and panics.
pub struct View {
    source: CellValues,
    nulls: Option<NullBuffer>,
    /// Zero for a scalar, whose one value then stands for every row; otherwise all ones.
    row_mask: usize,
    pub ty: Type,
}

enum CellValues {
    Bool(BooleanBuffer),
    I16(ScalarBuffer<i16>),
    I32(ScalarBuffer<i32>),
    I64(ScalarBuffer<i64>),
    I128(ScalarBuffer<i128>),
    F32(ScalarBuffer<f32>),
    F64(ScalarBuffer<f64>),
    Numeric(BinaryArray),
    Interval(ScalarBuffer<IntervalMonthDayNano>),
    Text(StringArray),
    Dictionary(ScalarBuffer<u32>, StringArray),
    Bytes(BinaryArray),
}

impl View {
    pub fn new(array: &dyn Array, ty: Type, scalar: bool) -> Self {
        let source = match Layout::of(array) {
            Layout::Bool => CellValues::Bool(array.as_boolean().values().clone()),
            Layout::I16 => CellValues::I16(array.as_primitive::<Int16Type>().values().clone()),
            Layout::I32 => CellValues::I32(array.as_primitive::<Int32Type>().values().clone()),
            Layout::I64 => CellValues::I64(array.as_primitive::<Int64Type>().values().clone()),
            Layout::I128 => CellValues::I128(array.as_primitive::<Decimal128Type>().values().clone()),
            Layout::F32 => CellValues::F32(array.as_primitive::<Float32Type>().values().clone()),
            Layout::F64 => CellValues::F64(array.as_primitive::<Float64Type>().values().clone()),
            Layout::Numeric => CellValues::Numeric(column::entries(array)),
            Layout::Interval => CellValues::Interval(array.as_primitive::<IntervalMonthDayNanoType>().values().clone()),
            Layout::Text => match TextDictionary::of(array) {
                Some(text) => CellValues::Dictionary(text.keys().values().clone(), text.values().as_string().clone()),
                None => CellValues::Text(array.as_string().clone()),
            },
            Layout::Bytes => CellValues::Bytes(array.as_binary().clone()),
        };
        Self { source, nulls: array.nulls().cloned(), row_mask: if scalar { 0 } else { usize::MAX }, ty }
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row & self.row_mask))
    }

    #[inline(always)]
    pub fn int(&self, row: usize) -> i64 {
        let row = row & self.row_mask;
        match &self.source {
            CellValues::I16(values) => values[row].into(),
            CellValues::I32(values) => values[row].into(),
            CellValues::I64(values) => values[row],
            CellValues::Bool(values) => values.value(row).into(),
            _ => self.mismatch(),
        }
    }

    #[inline]
    pub fn float(&self, row: usize) -> f64 {
        match &self.source {
            CellValues::F32(values) => values[row & self.row_mask].into(),
            CellValues::F64(values) => values[row & self.row_mask],
            _ => self.mismatch(),
        }
    }

    /// Any exact number.
    #[inline(always)]
    pub fn numeric(&self, row: usize) -> Numeric {
        let scale = if let Type::Decimal { scale, .. } = self.ty { scale } else { 0 };
        match &self.source {
            CellValues::I64(values) => Numeric::new(values[row & self.row_mask].into(), scale),
            CellValues::I128(values) => Numeric::new(values[row & self.row_mask], scale),
            CellValues::Numeric(values) => Numeric::read(values.value(row & self.row_mask)),
            _ => numeric::from_int(self.int(row)),
        }
    }

    #[inline]
    pub fn interval(&self, row: usize) -> Interval {
        let CellValues::Interval(values) = &self.source else { self.mismatch() };
        Interval::unpack(values[row & self.row_mask])
    }

    #[inline(always)]
    pub fn text(&self, row: usize) -> &str {
        match &self.source {
            CellValues::Text(values) => values.value(row & self.row_mask),
            CellValues::Dictionary(keys, values) => values.value(keys[row & self.row_mask] as usize),
            _ => self.mismatch(),
        }
    }

    /// Bytes, or text as its bytes.
    #[inline]
    pub fn bytes(&self, row: usize) -> &[u8] {
        match &self.source {
            CellValues::Bytes(values) => values.value(row & self.row_mask),
            _ => self.text(row).as_bytes(),
        }
    }

    /// What [`Self::bytes`] gives parts of.
    pub fn buffer(&self) -> &arrow::buffer::Buffer {
        match &self.source {
            CellValues::Bytes(values) => values.values(),
            CellValues::Text(values) | CellValues::Dictionary(_, values) => values.values(),
            _ => self.mismatch(),
        }
    }

    pub fn cell(&self, row: usize) -> Cell<'_> {
        match self.ty {
            _ if self.is_null(row) => Cell::Null,
            Type::Bool => Cell::Bool(self.int(row) != 0),
            Type::Decimal { .. } | Type::Numeric => self.numeric(row).into(),
            Type::Float4 | Type::Float8 => self.float(row).into(),
            Type::Interval => self.interval(row).into(),
            _ => match self.source {
                CellValues::Text(_) | CellValues::Dictionary(..) => self.text(row).into(),
                CellValues::Bytes(_) => self.bytes(row).into(),
                _ => self.int(row).into(),
            },
        }
    }

    #[cold]
    fn mismatch(&self) -> ! {
        unreachable!("an array of {} was read as another type", self.ty)
    }
}

/// Builds an array of one type, rounding each value to that type and checking its range.
pub struct Builder {
    sink: Sink,
    nulls: NullBufferBuilder,
    ty: Type,
}

enum Sink {
    Bool(BooleanBufferBuilder),
    I16(Vec<i16>),
    I32(Vec<i32>),
    I64(Vec<i64>),
    I128(Vec<i128>),
    F32(Vec<f32>),
    F64(Vec<f64>),
    Numeric(Strings),
    Interval(Vec<IntervalMonthDayNano>),
    Text(Strings),
    Bytes(Strings),
}

struct Strings {
    offsets: Vec<i32>,
    data: Vec<u8>,
    /// Whether bytes were written that are not yet known to be UTF-8.
    is_unchecked: bool,
}

impl Strings {
    fn with_capacity(rows: usize) -> Self {
        let mut offsets = Vec::with_capacity(rows + 1);
        offsets.push(0);
        Self { offsets, data: Vec::new(), is_unchecked: false }
    }

    #[inline]
    fn push(&mut self, bytes: &[u8]) -> Result<()> {
        let end = self.data.len() + bytes.len();
        check_size(end)?;
        self.data.extend_from_slice(bytes);
        self.offsets.push(end as i32);
        Ok(())
    }

    fn finish(&mut self) -> (OffsetBuffer<i32>, arrow::buffer::Buffer) {
        self.data.shrink_to_fit();
        (OffsetBuffer::new(take(&mut self.offsets).into()), take(&mut self.data).into())
    }
}

impl Builder {
    pub fn new(ty: Type, rows: usize) -> Self {
        let sink = match ty.layout() {
            Layout::Bool => Sink::Bool(BooleanBufferBuilder::new(rows)),
            Layout::I16 => Sink::I16(Vec::with_capacity(rows)),
            Layout::I32 => Sink::I32(Vec::with_capacity(rows)),
            Layout::I64 => Sink::I64(Vec::with_capacity(rows)),
            Layout::I128 => Sink::I128(Vec::with_capacity(rows)),
            Layout::F32 => Sink::F32(Vec::with_capacity(rows)),
            Layout::F64 => Sink::F64(Vec::with_capacity(rows)),
            Layout::Numeric => Sink::Numeric(Strings::with_capacity(rows)),
            Layout::Interval => Sink::Interval(Vec::with_capacity(rows)),
            Layout::Text => Sink::Text(Strings::with_capacity(rows)),
            Layout::Bytes => Sink::Bytes(Strings::with_capacity(rows)),
        };
        Self { sink, nulls: NullBufferBuilder::new(rows), ty }
    }

    #[inline]
    pub fn push(&mut self, cell: &Cell) -> Result<()> {
        match (&mut self.sink, cell) {
            (_, Cell::Null) => return self.push_null(),
            (_, Cell::Text(text)) => return self.push_text(text),
            (_, Cell::Numeric(value)) => return self.push_numeric(value),
            (Sink::Bool(sink), &Cell::Bool(value)) => sink.append(value),
            (Sink::F32(sink), &Cell::Float(value)) => sink.push(narrow_float(value)?),
            (Sink::F64(sink), &Cell::Float(value)) => sink.push(value),
            (Sink::Interval(sink), Cell::Interval(value)) => sink.push(value.pack()),
            (Sink::Bytes(sink), Cell::Bytes(value)) => sink.push(value)?,
            (_, &Cell::Int(value)) => return self.push_int(value),
            _ => return Err(self.mismatch()),
        }
        self.nulls.append_non_null();
        Ok(())
    }

    #[inline(always)]
    pub fn push_numeric(&mut self, value: &Numeric) -> Result<()> {
        match (&mut self.sink, self.ty) {
            (Sink::I64(sink), Type::Decimal { precision, scale }) => {
                sink.push(numeric::to_units(value, precision, scale)? as i64);
            }
            (Sink::I128(sink), Type::Decimal { precision, scale }) => {
                sink.push(numeric::to_units(value, precision, scale)?);
            }
            (Sink::Numeric(sink), _) => {
                if value.short().is_none() {
                    check_size(sink.data.len() + value.heap_bytes())?;
                }
                value.write(&mut sink.data);
                sink.offsets.push(sink.data.len() as i32);
            }
            _ => return Err(self.mismatch()),
        }
        self.nulls.append_non_null();
        Ok(())
    }

    /// An integer, a date or a time; or the units of a narrow decimal, if they are known to be in its range.
    #[inline(always)]
    pub fn push_int(&mut self, value: i64) -> Result<()> {
        match &mut self.sink {
            Sink::I16(sink) => sink.push(narrow(value, self.ty)?),
            Sink::I32(sink) => sink.push(narrow(value, self.ty)?),
            Sink::I64(sink) => sink.push(value),
            _ => return Err(self.mismatch()),
        }
        self.nulls.append_non_null();
        Ok(())
    }

    #[inline]
    pub fn push_text(&mut self, text: &str) -> Result<()> {
        let Sink::Text(sink) = &mut self.sink else { return Err(self.mismatch()) };
        sink.push(text.as_bytes())?;
        self.nulls.append_non_null();
        Ok(())
    }

    /// Lets `write` append a text or an array to those that are there. It must leave them as they are.
    #[inline]
    pub fn write(&mut self, write: impl FnOnce(&mut Vec<u8>) -> Result<Written>) -> Result<()> {
        let (Sink::Text(sink) | Sink::Bytes(sink)) = &mut self.sink else { return Err(self.mismatch()) };
        sink.is_unchecked = true;
        let written = write(&mut sink.data)?;
        check_size(sink.data.len())?;
        sink.offsets.push(sink.data.len() as i32);
        self.nulls.append(written == Written::Value);
        Ok(())
    }

    pub fn push_null(&mut self) -> Result<()> {
        match &mut self.sink {
            Sink::Bool(sink) => sink.append(false),
            Sink::I16(sink) => sink.push(0),
            Sink::I32(sink) => sink.push(0),
            Sink::I64(sink) => sink.push(0),
            Sink::I128(sink) => sink.push(0),
            Sink::F32(sink) => sink.push(0.0),
            Sink::F64(sink) => sink.push(0.0),
            Sink::Numeric(sink) => sink.offsets.push(sink.data.len() as i32),
            Sink::Interval(sink) => sink.push(IntervalMonthDayNano::ZERO),
            Sink::Text(sink) | Sink::Bytes(sink) => sink.push(&[])?,
        }
        self.nulls.append_null();
        Ok(())
    }

    pub fn finish(mut self) -> ArrayRef {
        let nulls = self.nulls.finish();
        match self.sink {
            Sink::Bool(mut values) => Arc::new(BooleanArray::new(values.finish(), nulls)),
            Sink::I16(values) => array_of(values, nulls),
            Sink::I32(values) => array_of(values, nulls),
            Sink::I64(values) => array_of(values, nulls),
            Sink::I128(values) => array_of(values, nulls),
            Sink::F32(values) => array_of(values, nulls),
            Sink::F64(values) => array_of(values, nulls),
            Sink::Numeric(mut entries) => {
                let (offsets, data) = entries.finish();
                column::of_entries(BinaryArray::new(offsets, data, nulls))
            }
            Sink::Interval(values) => array_of(values, nulls),
            Sink::Text(mut strings) => {
                let (offsets, data) = strings.finish();
                if strings.is_unchecked {
                    let text = model::strings::from_parts::<Utf8Type>(offsets, data, nulls);
                    return Arc::new(text.expect("a function writes whole characters"));
                }
                // SAFETY: only `push_text` has added to this sink, a whole `str` and its end offset at a time.
                Arc::new(unsafe { StringArray::new_unchecked(offsets, data, nulls) })
            }
            Sink::Bytes(mut strings) => {
                let (offsets, data) = strings.finish();
                Arc::new(BinaryArray::new(offsets, data, nulls))
            }
        }
    }

    #[cold]
    fn mismatch(&self) -> SqlError {
        SqlError::internal(format!("a function's result is not of its type, {}", self.ty))
    }
}
