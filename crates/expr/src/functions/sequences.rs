//! `nextval` and its kin. The binder calls them by these names, once it has turned the sequence's name into its oid.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use model::Type::{Bool, Int8, Oid};
use model::catalog::{Position, Run, SequenceOperation};
use model::{ObjectId, Result, SqlError, SqlState};

use super::Meaning;
use super::call::{Call, Row};
use super::overload::{Definition, Overload, function, ok, overload};
use crate::vector::cell::View;

pub const FUNCTIONS: &[Overload] = &[
    overload("(nextval)", &[Oid], Int8, Definition::Batch(|call, args, rows| next(call, &args[0], rows, false)))
        .volatile()
        .means(Meaning::NextValue),
    overload("(identity)", &[Oid], Int8, Definition::Batch(|call, args, rows| next(call, &args[0], rows, true)))
        .volatile()
        .means(Meaning::NextIdentity),
    overload("(nextval)", &[Oid, Int8], Int8, Definition::Batch(|call, args, rows| nth(call, args, rows, false)))
        .volatile()
        .means(Meaning::NextValue),
    overload("(identity)", &[Oid, Int8], Int8, Definition::Batch(|call, args, rows| nth(call, args, rows, true)))
        .volatile()
        .means(Meaning::NextIdentity),
    overload("(setval)", &[Oid, Int8, Bool], Int8, Definition::Batch(set))
        .optional(1)
        .volatile()
        .means(Meaning::SetValue),
    function("(currval)", &[Oid], Int8, |r| ok(one_value(r, SequenceOperation::Current)?))
        .volatile()
        .means(Meaning::CurrentValue),
    function("(lastval)", &[], Int8, |r| ok(one_value(r, SequenceOperation::Latest)?))
        .volatile()
        .means(Meaning::CurrentValue),
    function("(last_value)", &[Oid], Int8, |r| ok(one_value(r, SequenceOperation::LastValue)?)).volatile(),
    function("(is_called)", &[Oid], Bool, |r| ok(one_value(r, SequenceOperation::IsCalled)? == Some(1))).volatile(),
];

fn ask(call: &Call, sequence: i64, operation: SequenceOperation) -> Result<impl Iterator<Item = i64> + use<>> {
    Ok(ask_for_runs(call, sequence, operation)?.into_iter().flat_map(Run::values))
}

fn ask_for_runs(call: &Call, sequence: i64, operation: SequenceOperation) -> Result<Vec<Run>> {
    let while_binding =
        || SqlError::unsupported("using a sequence in a value that is needed before the statement runs");
    let sequences = call.clock.sequences.as_ref().ok_or_else(while_binding)?;
    sequences.ask(ObjectId(sequence as u32), operation)
}

fn one_value(r: Row, operation: SequenceOperation) -> Result<Option<i64>> {
    Ok(ask(r.call, r.int_or(0, 0), operation)?.next())
}

/// Asks once for each run of rows that name the same sequence.
fn next(call: &Call, sequences: &View, rows: usize, is_for_identity: bool) -> Result<ArrayRef> {
    let sequence_at = |row| (!sequences.is_null(row)).then(|| sequences.int(row));
    let mut values = Int64Array::builder(rows);
    let mut row = 0;
    while row < rows {
        let sequence = sequence_at(row);
        let count = (row..rows).take_while(|later| sequence_at(*later) == sequence).count();
        match sequence {
            None => values.append_nulls(count),
            Some(sequence) => ask(call, sequence, SequenceOperation::Next { count: count as u64, is_for_identity })?
                .for_each(|value| values.append_value(value)),
        }
        row += count;
    }
    Ok(Arc::new(values.finish()))
}

/// Each call replaces the one before, and costs a round trip. So of a run of rows that differ only in their values, it
/// makes the calls of the first, the last, and the extremes, which show whether any value is out of bounds.
fn set(call: &Call, args: &[View], rows: usize) -> Result<ArrayRef> {
    let is_made = |row: &usize| args.iter().all(|arg| !arg.is_null(*row));
    let value = |row: &usize| args[1].int(*row);
    let is_called = |row: usize| args.get(2).is_none_or(|arg| arg.cell(row) == true.into());
    let make = |row: &usize| {
        let position = Position { last_value: value(row), is_called: is_called(*row) };
        ask_for_runs(call, args[0].int(*row), SequenceOperation::Set(position)).map(drop)
    };
    let made: Vec<_> = (0..rows).filter(is_made).collect();
    for run in made.chunk_by(|a, b| args[0].int(*a) == args[0].int(*b) && is_called(*a) == is_called(*b)) {
        let extremes = [run.iter().min_by_key(|row| value(row)), run.iter().max_by_key(|row| value(row))];
        let telling: BTreeSet<_> = [run.first(), run.last()].into_iter().chain(extremes).flatten().collect();
        match telling.into_iter().try_for_each(make) {
            // The sequence must be left as the call before the first bad one sets it.
            Err(error) if error.state == SqlState::NUMERIC_VALUE_OUT_OF_RANGE => run.iter().try_for_each(make)?,
            outcome => outcome?,
        }
    }
    Ok(Arc::new(Int64Array::from_iter((0..rows).map(|row| is_made(&row).then(|| value(&row))))))
}

/// The calls of a COPY. Every row names the same sequence, and has the number of its call in the whole load.
fn nth(call: &Call, args: &[View], rows: usize, is_for_identity: bool) -> Result<ArrayRef> {
    let numbers = || (0..rows).map(|row| args[1].int(row) as u64);
    let Some((first, last)) = numbers().min().zip(numbers().max()) else {
        return Ok(Arc::new(Int64Array::from_iter_values([])));
    };
    let operation = SequenceOperation::Nth { first, count: last - first + 1, is_for_identity };
    let runs = ask_for_runs(call, args[0].int(0), operation)?;
    let starts: Vec<_> =
        runs.iter().scan(first, |next, run| Some(std::mem::replace(next, *next + run.count))).collect();
    let value = |number: u64| {
        let run = starts.partition_point(|start| *start <= number) - 1;
        let position = number - starts[run];
        runs[run].slice(position, position + 1).first
    };
    Ok(Arc::new(Int64Array::from_iter_values(numbers().map(value))))
}
