//! Rows in transit, with each integer held in as few whole bytes as its column's range needs.
//!
//! Rows that are being partitioned, sent or spilled are only copied, and most of their bytes are leading zeros. So they
//! are narrowed once, as they enter a buffer, and widened once, a batch at a time, when an operator reads them.
//! In between, a buffer holds two or three times as many, and packing and unpacking have no values to convert.
//!
//! Invariant: widening gives back exactly the values that were narrowed, including the integers beneath NULLs.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{Buffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use model::batch::{BATCH_BYTES, BATCH_ROWS, concat, flat_bytes};
use model::copying::{self, prefetch_start};
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Layout, Result, simd};

use crate::identifiers::Identifiers;
use crate::{Integer, malformed};

const RUNS_AHEAD: usize = 4;

/// Some consecutive rows of a batch.
pub type NarrowRun<'a> = (&'a NarrowBatch, Range<usize>);

#[derive(Clone)]
pub struct NarrowBatch {
    pub(super) columns: Vec<NarrowColumn>,
    rows: usize,
    /// If the rows are sorted by partition, where each partition's rows end. Otherwise it is empty.
    pub(super) partition_ends: Vec<u32>,
    /// The bytes of a message that the columns keep alive without using them.
    pub(super) unused_bytes: usize,
}

#[derive(Clone)]
pub struct NarrowColumn(pub(super) Form);

#[derive(Clone)]
pub(super) enum Form {
    Narrow(Narrow),
    Identifiers(Identifiers),
    /// Any column may be left as it is.
    Array(ArrayRef),
}

#[derive(Clone)]
pub(super) struct Narrow {
    pub meaning: Meaning,
    pub nulls: Option<NullBuffer>,
    pub distances: Distances,
}

#[derive(Clone)]
pub(super) enum Meaning {
    Integers(Layout),
    Keys(DictionaryValues),
}

/// Integers as their distances from a base, in little-endian order and not necessarily aligned.
#[derive(Clone)]
pub(super) struct Distances {
    pub span: Span,
    pub bytes: Buffer,
}

#[derive(Clone, Copy)]
pub(super) struct Span {
    pub base: i128,
    /// No distance is greater.
    pub limit: u64,
    /// The bytes of one distance: 0, 1, 2 or 4. It is 8 only in [`Span::WHOLE`].
    pub width: usize,
}

impl Span {
    /// For 64-bit integers that are kept as they are.
    pub const WHOLE: Span = Span { base: 0, limit: u64::MAX, width: 8 };

    /// Chooses how to hold integers in this range. `None` if no width will do.
    fn of(least: i128, greatest: i128, meaning: &Meaning) -> Option<Self> {
        let Ok(limit) = u32::try_from(greatest.abs_diff(least)) else {
            return matches!(meaning, Meaning::Integers(Layout::I64)).then_some(Self::WHOLE);
        };
        let width = limit.checked_ilog2().map_or(0, |top_bit| (top_bit as usize / 8 + 1).next_power_of_two());
        Some(Span { base: least, limit: limit.into(), width })
    }
}

/// Evaluates `$body` with `$T` as the unsigned type of this width, which is not 0.
macro_rules! with_unsigned {
    ($width:expr, $T:ident => $body:expr) => {
        match $width {
            1 => with_unsigned!(@ u8, $T, $body),
            2 => with_unsigned!(@ u16, $T, $body),
            4 => with_unsigned!(@ u32, $T, $body),
            _ => with_unsigned!(@ u64, $T, $body),
        }
    };
    (@ $unsigned:ty, $T:ident, $body:expr) => {{
        type $T = $unsigned;
        $body
    }};
}
pub(super) use with_unsigned;

impl Distances {
    fn of<T: Integer>(values: &[T], (least, greatest): (T, T), meaning: &Meaning) -> Option<Self> {
        let span = Span::of(least.into(), greatest.into(), meaning)?;
        let base = T::wrap(span.base);
        let bytes = match span.width {
            0 => Buffer::default(),
            width => with_unsigned!(width, U => {
                simd::map(values, move |value| value.distance(base) as U).into()
            }),
        };
        Some(Self { span, bytes })
    }

    /// Finds the true limit. A packed column has only its width for one, and joining runs by that would double their width.
    pub fn measured(mut self) -> Self {
        let bytes = &self.bytes;
        self.span.limit = match self.span.width {
            1 => bytes.iter().fold(0, |greatest, &distance| greatest.max(distance)).into(),
            2 => bytes.as_chunks().0.iter().fold(0, |greatest, &bytes| greatest.max(u16::from_le_bytes(bytes))).into(),
            4 => bytes.as_chunks().0.iter().fold(0, |greatest, &bytes| greatest.max(u32::from_le_bytes(bytes))).into(),
            _ => self.span.limit,
        };
        self
    }

    fn widen_runs<T: Integer>(runs: &[(&Narrow, Range<usize>)], rows: usize) -> ScalarBuffer<T> {
        runs.iter().take(RUNS_AHEAD).for_each(prefetch_run);
        let mut values = Vec::with_capacity(rows);
        for (position, (Narrow { distances, .. }, run)) in runs.iter().enumerate() {
            runs.get(position + RUNS_AHEAD).into_iter().for_each(prefetch_run);
            let base = T::wrap(distances.span.base);
            distances.append(run.clone(), &mut values, move |distance| base.plus(distance));
        }
        values.into()
    }

    fn join(runs: &[(&Narrow, Range<usize>)], rows: usize, span: Span) -> Self {
        if span.width == 0 {
            return Self { span, bytes: Buffer::default() };
        }
        runs.iter().take(RUNS_AHEAD).for_each(prefetch_run);
        with_unsigned!(span.width, U => {
            let mut joined = Vec::<U>::with_capacity(rows);
            for (position, (Narrow { distances, .. }, run)) in runs.iter().enumerate() {
                runs.get(position + RUNS_AHEAD).into_iter().for_each(prefetch_run);
                let shift = (distances.span.base - span.base) as U;
                distances.append(run.clone(), &mut joined, move |distance| shift.wrapping_add(distance as U));
            }
            Self { span, bytes: joined.into() }
        })
    }

    pub fn widen<T: Integer>(&self, run: Range<usize>) -> ScalarBuffer<T> {
        let base = T::wrap(self.span.base);
        let mut values = Vec::with_capacity(run.len());
        self.append(run, &mut values, move |distance| base.plus(distance));
        values.into()
    }

    /// Appends what `convert` makes of each distance in `run`.
    #[inline]
    pub fn append<U>(&self, run: Range<usize>, out: &mut Vec<U>, convert: impl Fn(u64) -> U) {
        let width = self.span.width;
        let bytes = &self.bytes[run.start * width..run.end * width];
        match width {
            0 => out.extend(run.map(|_| convert(0))),
            1 => simd::extend(out, bytes, move |byte| convert(byte.into())),
            2 => simd::extend(out, bytes.as_chunks().0, move |bytes| convert(u16::from_le_bytes(bytes).into())),
            4 => simd::extend(out, bytes.as_chunks().0, move |bytes| convert(u32::from_le_bytes(bytes).into())),
            _ => simd::extend(out, bytes.as_chunks().0, move |bytes| convert(u64::from_le_bytes(bytes))),
        }
    }
}

/// Runs are short, far apart and no longer in the cache, so the processor would otherwise wait for each in turn.
#[inline]
fn prefetch_run((column, run): &(&Narrow, Range<usize>)) {
    let Distances { span: Span { width, .. }, bytes } = &column.distances;
    prefetch_start(&bytes[run.start * width..run.end * width]);
}

impl From<ArrayRef> for NarrowColumn {
    fn from(array: ArrayRef) -> Self {
        Self(Form::Array(array))
    }
}

impl NarrowColumn {
    /// Returns a narrow copy of an array, or `None` if it has no narrow form. A dictionary stays one.
    pub fn of(array: &ArrayRef) -> Option<Self> {
        fn integers<T: ArrowPrimitiveType<Native: Integer>>(array: &ArrayRef, meaning: &Meaning) -> Option<Distances> {
            let values = array.as_primitive::<T>().values();
            Distances::of(values, crate::range_of(values), meaning)
        }
        let text = TextDictionary::of(array);
        let layout = Layout::of(array);
        let meaning = text.map_or(Meaning::Integers(layout), |text| Meaning::Keys(text.share_values()));
        let distances = match (layout, text) {
            (_, Some(text)) => Distances::of(text.keys().values(), (0, text.values().len() as u32 - 1), &meaning),
            (Layout::I16, _) => integers::<Int16Type>(array, &meaning),
            (Layout::I32, _) => integers::<Int32Type>(array, &meaning),
            (Layout::I64, _) => integers::<Int64Type>(array, &meaning),
            (Layout::I128, _) => {
                let values = array.as_primitive::<Decimal128Type>().values();
                Distances::of(values, range_of_wide(values), &meaning)
            }
            _ => None,
        }?;
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        Some(Self(Form::Narrow(Narrow { meaning, nulls, distances })))
    }

    /// Returns a copy with sixteen bytes for each value, or `None` unless all are uuids or spell an md5 or a uuid.
    pub fn of_identifiers(array: &ArrayRef) -> Option<Self> {
        Identifiers::of(array).map(|identifiers| Self(Form::Identifiers(identifiers)))
    }

    /// A copy that keeps no message alive. Returns `None` unless these are narrow integers.
    pub fn copy_integers(&self) -> Option<Self> {
        let Form::Narrow(narrow @ Narrow { meaning: Meaning::Integers(_), distances, .. }) = &self.0 else {
            return None;
        };
        let distances = Distances { span: distances.span, bytes: distances.bytes.to_vec().into() }.measured();
        Some(Self(Form::Narrow(Narrow { distances, ..narrow.clone() })))
    }

    /// The same as [`Self::join`] and then [`Self::widen`], but it copies integers only once.
    fn widen_runs(runs: &[(&Self, Range<usize>)], rows: usize) -> Result<ArrayRef> {
        if let Some(runs) = identifier_runs(runs) {
            return Ok(Identifiers::widen(&runs, rows));
        }
        let narrow = narrow_runs(runs);
        let Some(runs @ [(Narrow { meaning: Meaning::Integers(layout), .. }, _), ..]) = narrow.as_deref() else {
            return Self::join(runs, rows)?.widen(0..rows);
        };
        let nulls = Narrow::join_nulls(runs, rows);
        Ok(match layout {
            Layout::I16 => Arc::new(Int16Array::new(Distances::widen_runs(runs, rows), nulls)),
            Layout::I32 => Arc::new(Int32Array::new(Distances::widen_runs(runs, rows), nulls)),
            Layout::I64 => Arc::new(Int64Array::new(Distances::widen_runs(runs, rows), nulls)),
            Layout::I128 => Arc::new(Decimal128Array::new(Distances::widen_runs(runs, rows), nulls)),
            layout => unreachable!("{layout:?} is never narrowed"),
        })
    }

    /// Copies one or more runs of values, `rows` in all, end to end.
    pub fn join(runs: &[(&Self, Range<usize>)], rows: usize) -> Result<Self> {
        if let Some(joined) = narrow_runs(runs).and_then(|runs| Narrow::join(&runs, rows)) {
            return Ok(Self(Form::Narrow(joined)));
        }
        if let Some(runs) = identifier_runs(runs) {
            return Ok(Self(Form::Identifiers(Identifiers::join(&runs, rows))));
        }
        let arrays = runs.iter().map(|(column, run)| match &column.0 {
            Form::Narrow(_) | Form::Identifiers(_) => None,
            Form::Array(array) => Some((array, run.clone())),
        });
        if let Some(arrays) = arrays.collect::<Option<Vec<_>>>() {
            return copying::join_runs(&arrays).map(Self::from);
        }
        let widened = runs.iter().map(|(column, run)| column.widen(run.clone()));
        concat(&widened.collect::<Result<Vec<_>>>()?).map(Self::from)
    }

    pub fn widen(&self, run: Range<usize>) -> Result<ArrayRef> {
        let Narrow { meaning, nulls, distances } = match &self.0 {
            Form::Narrow(narrow) => narrow,
            Form::Identifiers(identifiers) => return Ok(Identifiers::widen(&[(identifiers, run.clone())], run.len())),
            Form::Array(array) if run.len() == array.len() => return Ok(array.clone()),
            Form::Array(array) => return Ok(array.slice(run.start, run.len())),
        };
        let nulls = nulls.as_ref().map(|nulls| nulls.slice(run.start, run.len()));
        Ok(match meaning {
            Meaning::Integers(Layout::I16) => Arc::new(Int16Array::new(distances.widen(run), nulls)),
            Meaning::Integers(Layout::I32) => Arc::new(Int32Array::new(distances.widen(run), nulls)),
            Meaning::Integers(Layout::I64) => Arc::new(Int64Array::new(distances.widen(run), nulls)),
            Meaning::Integers(Layout::I128) => Arc::new(Decimal128Array::new(distances.widen(run), nulls)),
            Meaning::Integers(layout) => unreachable!("{layout:?} is never narrowed"),
            Meaning::Keys(values) => {
                let keys = UInt32Array::new(distances.widen(run), nulls);
                TextDictionary::new(keys, values).map_err(|_| malformed())?.into_array()
            }
        })
    }

    pub(super) fn as_narrow(&self) -> Option<&Narrow> {
        if let Form::Narrow(narrow) = &self.0 { Some(narrow) } else { None }
    }

    pub(super) fn as_identifiers(&self) -> Option<&Identifiers> {
        if let Form::Identifiers(identifiers) = &self.0 { Some(identifiers) } else { None }
    }

    /// The offsets of flat text, bytes or numerics.
    fn offsets(&self) -> Option<&[i32]> {
        let Form::Array(array) = &self.0 else { return None };
        let text = array.as_string_opt::<i32>().map(StringArray::value_offsets);
        let bytes = || array.as_binary_opt::<i32>().or_else(|| model::numeric::column::strings(array));
        text.or_else(|| bytes().map(BinaryArray::value_offsets))
    }

    /// The bytes of one value once it is widened. Text other than identifiers counts only as its key or its offset.
    fn fixed_width(&self) -> usize {
        match &self.0 {
            Form::Narrow(Narrow { meaning: Meaning::Integers(layout), .. }) => layout.width().unwrap_or(0),
            Form::Narrow(_) => size_of::<u32>(),
            Form::Identifiers(identifiers) => size_of::<u32>() + identifiers.spelling.length(),
            Form::Array(array) => array.data_type().primitive_width().unwrap_or(size_of::<u32>()),
        }
    }
}

/// Returns `None` unless all of the runs are narrow.
fn narrow_runs<'a>(runs: &[(&'a NarrowColumn, Range<usize>)]) -> Option<Vec<(&'a Narrow, Range<usize>)>> {
    let mut narrow = Vec::with_capacity(runs.len());
    for (column, run) in runs {
        narrow.push((column.as_narrow()?, run.clone()));
    }
    Some(narrow)
}

fn identifier_runs<'a>(runs: &[(&'a NarrowColumn, Range<usize>)]) -> Option<Vec<(&'a Identifiers, Range<usize>)>> {
    Identifiers::alike(runs.iter().map(|(column, run)| (column.as_identifiers(), run.clone())))
}

/// The least and the greatest. Vector registers can compare only the low halves, which are nearly always enough.
fn range_of_wide(values: &[i128]) -> (i128, i128) {
    let (least, greatest, lost_bits) = simd::fold(values, (i64::MAX, i64::MIN, 0), |(least, greatest, lost), value| {
        let low = value as i64;
        (least.min(low), greatest.max(low), lost | ((value >> 64) as i64 ^ low >> 63))
    });
    if lost_bits == 0 && least <= greatest { (least.into(), greatest.into()) } else { crate::range_of(values) }
}

impl Narrow {
    fn join_nulls(runs: &[(&Self, Range<usize>)], rows: usize) -> Option<NullBuffer> {
        copying::join_nulls(runs.iter().map(|(column, run)| (column.nulls.as_ref(), run.clone())), rows)
    }

    fn join(runs: &[(&Self, Range<usize>)], rows: usize) -> Option<Self> {
        let (meaning, span) = Self::common_form(runs.iter().map(|(column, _)| *column))?;
        let distances = Distances::join(runs, rows, span);
        Some(Narrow { meaning: meaning.clone(), nulls: Self::join_nulls(runs, rows), distances })
    }

    /// Returns a form that can hold the values of all of these columns, if there is one.
    pub fn common_form<'a>(columns: impl Iterator<Item = &'a Self> + Clone) -> Option<(&'a Meaning, Span)> {
        let meanings = columns.clone().map(|column| &column.meaning);
        let mut meaning = meanings.clone().next()?;
        for (previous, next) in meanings.clone().zip(meanings.skip(1)) {
            let (Meaning::Keys(longest), Meaning::Keys(previous), Meaning::Keys(values)) = (meaning, previous, next)
            else {
                break;
            };
            if Arc::ptr_eq(values.array(), previous.array()) || begins_with(longest, values) {
                continue;
            }
            meaning = begins_with(values, longest).then_some(next)?;
        }
        let spans = columns.map(|column| column.distances.span);
        let least = spans.clone().map(|span| span.base).min()?;
        let greatest = spans.map(|span| span.base.saturating_add(span.limit.into())).max()?;
        Some((meaning, Span::of(least, greatest, meaning)?))
    }
}

/// Whether each key of `start` means the same in `values`, as it does when a vocabulary has grown.
fn begins_with(values: &DictionaryValues, start: &DictionaryValues) -> bool {
    let values = values.strings();
    let start = start.strings();
    let bytes = start.value_offsets()[0] as usize..start.value_offsets()[start.len()] as usize;
    values.value_offsets().starts_with(start.value_offsets())
        && values.value_data()[bytes.clone()] == start.value_data()[bytes]
}

pub(super) fn are_partition_ends(ends: &[u32], rows: usize) -> bool {
    ends.is_sorted() && ends.last().is_some_and(|&last| last as usize == rows)
}

impl From<Batch> for NarrowBatch {
    /// Leaves the columns as they are.
    fn from(batch: Batch) -> Self {
        let rows = batch.rows();
        Self::new(batch.into_columns().into_iter().map(NarrowColumn::from).collect(), rows)
    }
}

impl NarrowBatch {
    /// Each column must have `rows` values.
    pub fn new(columns: Vec<NarrowColumn>, rows: usize) -> Self {
        Self { columns, rows, partition_ends: Vec::new(), unused_bytes: 0 }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn into_columns(self) -> Vec<NarrowColumn> {
        self.columns
    }

    /// Records that the rows are sorted by partition. `ends` says where each partition's rows end.
    #[must_use]
    pub fn partitioned(self, ends: Vec<u32>) -> Self {
        assert!(are_partition_ends(&ends, self.rows), "every row must be in exactly one partition");
        Self { partition_ends: ends, ..self }
    }

    /// Forgets how the rows are sorted.
    #[must_use]
    pub fn unpartitioned(self) -> Self {
        Self { partition_ends: Vec::new(), ..self }
    }

    /// Copies some rows, which stay in their partitions.
    pub fn copy_of(&self, run: Range<usize>) -> Result<Self> {
        let within_run = |&end: &u32| ((end as usize).clamp(run.start, run.end) - run.start) as u32;
        let partition_ends = self.partition_ends.iter().map(within_run).collect();
        Ok(Self { partition_ends, ..Self::join(&[(self, run)])? })
    }

    /// The number of partitions by which the rows are sorted, or 0 if they are not.
    pub fn partitions(&self) -> usize {
        self.partition_ends.len()
    }

    /// The rows of one of its [`Self::partitions`].
    pub fn rows_of(&self, partition: usize) -> Range<usize> {
        let start = partition.checked_sub(1).map_or(0, |previous| self.partition_ends[previous]);
        start as usize..self.partition_ends[partition] as usize
    }

    /// The columns at these positions, with the rows in the same partitions.
    #[must_use]
    pub fn project(&self, positions: &[usize]) -> Self {
        let columns = positions.iter().map(|&position| self.columns[position].clone()).collect();
        let mut projected = Self { columns, partition_ends: self.partition_ends.clone(), ..*self };
        projected.unused_bytes += self.held_bytes().saturating_sub(projected.held_bytes());
        projected
    }

    /// Replaces each dictionary by what `recode` returns for it and its position, which must be the same text.
    pub fn recode(&mut self, mut recode: impl FnMut(usize, &TextDictionary) -> Option<TextDictionary>) -> Result<()> {
        for (position, column) in self.columns.iter_mut().enumerate() {
            if !matches!(column.0, Form::Narrow(Narrow { meaning: Meaning::Keys(_), .. })) {
                continue;
            }
            let array = column.widen(0..self.rows)?;
            let recoded = TextDictionary::of(&array).and_then(|text| recode(position, text));
            if let Some(recoded) = recoded.and_then(|text| NarrowColumn::of(&text.into_array())) {
                *column = recoded;
                // The old keys, of up to two bytes, may be part of a message that other columns keep alive.
                self.unused_bytes += if self.unused_bytes > 0 { 2 * self.rows } else { 0 };
            }
        }
        Ok(())
    }

    pub fn columns(&self) -> &[NarrowColumn] {
        &self.columns
    }

    /// Removes the last column, and returns its values.
    pub fn pop_column(&mut self) -> Result<ArrayRef> {
        self.columns.pop().ok_or_else(malformed)?.widen(0..self.rows)
    }

    /// Adds a last column, which must have a value for each row.
    pub fn push_column(&mut self, column: NarrowColumn) {
        self.columns.push(column);
    }

    /// Copies one or more runs of rows, end to end.
    pub fn join(runs: &[NarrowRun]) -> Result<Self> {
        let (columns, rows) = Self::by_column(runs, NarrowColumn::join)?;
        Ok(Self::new(columns, rows))
    }

    /// Widens one or more runs of rows into one batch, which owns its buffers.
    pub fn widen_runs(runs: &[NarrowRun]) -> Result<Batch> {
        let (columns, rows) = memory::refusable(|| Self::by_column(runs, NarrowColumn::widen_runs))?;
        Ok(Batch::new(columns, rows))
    }

    /// Returns what `join` makes of the runs of each column, and the number of rows.
    fn by_column<T>(
        runs: &[NarrowRun],
        join: impl Fn(&[(&NarrowColumn, Range<usize>)], usize) -> Result<T>,
    ) -> Result<(Vec<T>, usize)> {
        let rows = runs.iter().map(|(_, run)| run.len()).sum();
        let column = |position: usize| {
            let runs: Vec<_> = runs.iter().map(|(batch, run)| (&batch.columns[position], run.clone())).collect();
            join(&runs, rows)
        };
        Ok(((0..runs[0].0.columns.len()).map(column).collect::<Result<_>>()?, rows))
    }

    pub fn widen(&self) -> Result<Batch> {
        self.widen_run(0..self.rows)
    }

    /// Widens the rows a batch of the usual size at a time, so that each is in the processor's cache when it is used.
    pub fn into_batches(self) -> impl Iterator<Item = Result<Batch>> {
        let count = self.rows.div_ceil(BATCH_ROWS).max(self.rows * self.fixed_width() / BATCH_BYTES);
        let size = self.rows.div_ceil(count.max(1)).next_multiple_of(64).max(1);
        (0..self.rows).step_by(size).map(move |start| self.widen_run(start..self.rows.min(start + size)))
    }

    fn widen_run(&self, run: Range<usize>) -> Result<Batch> {
        let columns = memory::refusable(|| self.columns.iter().map(|column| column.widen(run.clone())).collect());
        Result::map(columns, |columns| Batch::new(columns, run.len()))
    }

    /// The bytes of one widened row, without the characters of its strings.
    pub fn fixed_width(&self) -> usize {
        self.columns.iter().map(NarrowColumn::fixed_width).sum()
    }

    /// The bytes of the characters in some rows, not counting dictionaries.
    pub fn string_bytes(&self, run: Range<usize>) -> usize {
        self.string_offsets().map(|offsets| (offsets[run.end] - offsets[run.start]) as usize).sum()
    }

    /// The offsets of each column of flat text or bytes.
    fn string_offsets(&self) -> impl Iterator<Item = &[i32]> {
        self.columns.iter().filter_map(NarrowColumn::offsets)
    }

    /// About the bytes that these rows would take as a flat batch. A key counts as its dictionary's mean string.
    pub fn flat_bytes(&self) -> usize {
        let bytes = |column: &NarrowColumn| match &column.0 {
            Form::Array(array) => flat_bytes(array),
            Form::Narrow(Narrow { meaning: Meaning::Keys(_), .. }) => 0,
            Form::Narrow(_) | Form::Identifiers(_) => column.fixed_width() * self.rows,
        };
        self.columns.iter().map(bytes).sum::<usize>() + self.spelled_out_bytes()
    }

    /// The part of [`Self::flat_bytes`] that is held as keys.
    pub fn spelled_out_bytes(&self) -> usize {
        let bytes = |column: &NarrowColumn| match &column.as_narrow()?.meaning {
            Meaning::Keys(values) => Some(flat_bytes(values.array()) * self.rows / values.array().len()),
            Meaning::Integers(_) => None,
        };
        self.columns.iter().filter_map(bytes).sum()
    }

    /// The memory of a batch that owns its buffers, with their headers. It leaves out [`Self::dictionary_bytes`].
    pub fn held_bytes(&self) -> usize {
        let bytes = |column: &NarrowColumn| match &column.0 {
            Form::Array(array) => TextDictionary::of(array).map_or_else(|| flat_bytes(array), |text| 4 * text.rows()),
            Form::Narrow(narrow) => narrow.distances.bytes.len() + narrow.nulls.as_ref().map_or(0, |_| self.rows / 8),
            Form::Identifiers(it) => it.bytes.len() + it.nulls.as_ref().map_or(0, |_| self.rows / 8),
        };
        let headers = 192 * (1 + self.columns.len()) + size_of_val(self.partition_ends.as_slice());
        self.columns.iter().map(bytes).sum::<usize>() + headers + self.unused_bytes
    }

    /// The memory of the dictionaries' values, which other batches may share.
    pub fn dictionary_bytes(&self) -> usize {
        let values = self.columns.iter().filter_map(|column| match &column.0 {
            Form::Array(array) => TextDictionary::of(array).map(TextDictionary::values),
            Form::Narrow(Narrow { meaning: Meaning::Keys(values), .. }) => Some(values.array()),
            Form::Narrow(_) | Form::Identifiers(_) => None,
        });
        values.map(|values| flat_bytes(values)).sum()
    }
}
