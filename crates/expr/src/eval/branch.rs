//! AND, OR, CASE and COALESCE, whose later parts apply only to the rows that earlier parts left undecided.
//!
//! Picking those rows out costs more than most parts do, so a part is first tried on all rows and its surplus results
//! are ignored. If that fails, the error may belong to a row that never reaches the part, as in `x <> 0 AND 1/x > 2`,
//! so it is run again on exactly its own rows. Nothing beneath a second run speculates, so nesting cannot make the
//! work exponential.

use std::sync::Arc;

use arrow::array::{BooleanArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::FilterBuilder;
use model::copying::take;
use model::{Result, Rule};

use super::{Input, Kind, Node};
use crate::vector::Datum;
use crate::vector::merge::merge;

type Run = fn(&Node, &Input) -> Result<Datum>;

/// Rows other than the wanted ones get any value.
fn run_on(node: &Node, run: Run, wanted: &BooleanBuffer, input: &Input) -> Result<Datum> {
    let count = wanted.count_set_bits();
    if count == 0 {
        return Ok(Datum::null(node.ty));
    }
    if count == input.rows || matches!(node.kind, Kind::Column(_) | Kind::Literal(_)) {
        return run(node, input);
    }
    let is_tabulated = matches!(&node.kind, Kind::PerValue(per_value) if per_value.dictionary(input).is_some());
    let worth_from = if node.is_cheap || is_tabulated { input.rows / 64 } else { input.rows / 4 * 3 };
    let speculates = input.may_speculate && count >= worth_from && input.rules.try_fire(Rule::SpeculativeEvaluation);
    if speculates && let Ok(datum) = run(node, input) {
        return Ok(datum);
    }

    let filter = FilterBuilder::new(&BooleanArray::new(wanted.clone(), None)).optimize().build();
    let mut columns = input.columns.to_vec();
    for &position in &node.columns {
        columns[position] = filter.filter(&columns[position])?;
    }
    let known = &input.known.picked_by(&filter);
    let may_speculate = input.may_speculate && !speculates;
    let datum = run(node, &Input { columns: &columns, rows: count, known, may_speculate, ..*input })?;
    if datum.is_scalar() {
        return Ok(datum);
    }
    let mut ranks = vec![0; input.rows];
    (0..).zip(wanted.set_indices()).for_each(|(rank, row)| ranks[row] = rank);
    let ranks = UInt32Array::new(ranks.into(), Some(NullBuffer::new(wanted.clone())));
    Ok(Datum::rows(take(datum.array(), &ranks)?))
}

fn booleans(values: BooleanBuffer, valid: Option<BooleanBuffer>) -> Datum {
    let nulls = valid.map(NullBuffer::new).filter(|nulls| nulls.null_count() > 0);
    Datum::rows(Arc::new(BooleanArray::new(values, nulls)))
}

/// OR if true is the value that decides, AND if false is.
pub(super) fn connect(parts: &[Node], decisive: bool, input: &Input) -> Result<Datum> {
    let mut open = BooleanBuffer::new_set(input.rows);
    let mut known = BooleanBuffer::new_set(input.rows);
    for part in parts {
        let datum = run_on(part, Node::evaluate, &open, input)?;
        open = &open & &!&datum.rows_that_are(decisive, input.rows);
        known = &known & &datum.valid_rows(input.rows);
    }
    let decided = !&open;
    let valid = &known | &decided;
    Ok(booleans(if decisive { decided } else { open }, Some(valid)))
}

/// As [`connect`], but with false in place of NULL.
pub(super) fn find(parts: &[Node], decisive: bool, input: &Input) -> Result<Datum> {
    let mut open = BooleanBuffer::new_set(input.rows);
    for part in parts {
        let passed = run_on(part, Node::test, &open, input)?.rows_that_are(true, input.rows);
        open = if decisive { &open & &!&passed } else { &open & &passed };
    }
    Ok(booleans(if decisive { !&open } else { open }, None))
}

pub(super) fn case(branches: &[(Node, Node)], otherwise: &Node, input: &Input) -> Result<Datum> {
    let mut open = BooleanBuffer::new_set(input.rows);
    let mut pieces = Vec::new();
    let input = &mut { *input };
    for (when, then) in branches {
        let taken = &open & &run_on(when, Node::test, &open, input)?.rows_that_are(true, input.rows);
        open = &open ^ &taken;
        if taken.count_set_bits() > 0 {
            let datum = run_on(then, Node::evaluate, &taken, input)?;
            pieces.push((input.hold(then, datum)?, taken));
        }
    }
    pieces.push((run_on(otherwise, Node::evaluate, &open, input)?, open));
    merge(pieces, otherwise.ty)
}

pub(super) fn coalesce(args: &[Node], input: &Input) -> Result<Datum> {
    let mut open = BooleanBuffer::new_set(input.rows);
    let mut pieces = Vec::new();
    let input = &mut { *input };
    for (position, arg) in args.iter().enumerate() {
        let datum = run_on(arg, Node::evaluate, &open, input)?;
        let taken = if position + 1 == args.len() { open.clone() } else { &open & &datum.valid_rows(input.rows) };
        open = &open ^ &taken;
        pieces.push((input.hold(arg, datum)?, taken));
    }
    merge(pieces, args[0].ty)
}
