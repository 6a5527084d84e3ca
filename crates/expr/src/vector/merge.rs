//! Puts one array together from pieces, each of which supplies some of its rows.

use std::cmp::Reverse;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::IntervalMonthDayNano;
use model::masks::{blend, fill_unless};
use model::{Layout, Result, Type};

use super::Datum;
use super::cell::{Builder, View, text_of};
use super::loops::{Native, array_of, values};

/// Visiting one row takes as long as blending this many bytes.
const BLENDED_BYTES_PER_VISIT: usize = 48;

/// Values for all rows, and the rows at which they count.
pub type Piece = (Datum, BooleanBuffer);

/// Each row must belong to exactly one piece.
pub fn merge(mut pieces: Vec<Piece>, ty: Type) -> Result<Datum> {
    let rows = pieces[0].1.len();
    pieces.sort_by_cached_key(|(_, taken)| Reverse(taken.count_set_bits()));
    if pieces[0].1.count_set_bits() == rows {
        return Ok(pieces.swap_remove(0).0);
    }
    let union = |bits_of: &dyn Fn(&Datum) -> BooleanBuffer| {
        pieces.iter().fold(BooleanBuffer::new_unset(rows), |all, (datum, taken)| &all | &(taken & &bits_of(datum)))
    };
    let has_nulls = pieces.iter().any(|(datum, _)| datum.array().null_count() > 0);
    let nulls = has_nulls.then(|| NullBuffer::new(union(&|datum| datum.valid_rows(rows))));
    let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
    Ok(Datum::rows(match ty.layout() {
        Layout::Bool => Arc::new(BooleanArray::new(union(&|datum| datum.rows_that_are(true, rows)), nulls)),
        Layout::I16 => overlay::<i16>(&pieces, rows, nulls),
        Layout::I32 => overlay::<i32>(&pieces, rows, nulls),
        Layout::I64 => overlay::<i64>(&pieces, rows, nulls),
        Layout::I128 => overlay::<i128>(&pieces, rows, nulls),
        Layout::F32 => overlay::<f32>(&pieces, rows, nulls),
        Layout::F64 => overlay::<f64>(&pieces, rows, nulls),
        Layout::Interval => overlay::<IntervalMonthDayNano>(&pieces, rows, nulls),
        Layout::Numeric | Layout::Text | Layout::Bytes => interleave(&pieces, rows, ty, nulls)?,
    }))
}

/// Copies the first piece, which is the largest, whole.
fn overlay<T: Native>(pieces: &[Piece], rows: usize, nulls: Option<NullBuffer>) -> ArrayRef {
    let mut merged = match values::<T>(&pieces[0].0) {
        &[value] => vec![value; rows],
        values => values.to_vec(),
    };
    for (datum, taken) in &pieces[1..] {
        // What lies beneath a NULL does not matter, and a few rows are quicker visited than all are blended.
        match values::<T>(datum) {
            _ if datum.is_null_scalar() => {}
            values if taken.count_set_bits() * BLENDED_BYTES_PER_VISIT < rows * size_of::<T>() => {
                taken.set_indices().for_each(|row| merged[row] = values[row.min(values.len() - 1)]);
            }
            &[value] => fill_unless(&mut merged, &!taken, value),
            values => blend(&mut merged, taken, values),
        }
    }
    array_of(merged, nulls)
}

fn interleave(pieces: &[Piece], rows: usize, ty: Type, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    let views: Vec<View> = pieces.iter().map(|(datum, _)| View::new(datum.array(), ty, datum.is_scalar())).collect();
    let mut sources = vec![&views[0]; rows];
    for (view, (_, taken)) in views.iter().zip(pieces).skip(1) {
        taken.set_indices().for_each(|row| sources[row] = view);
    }
    let sources = sources.into_iter().enumerate();
    if ty.layout() == Layout::Text {
        let texts: Vec<_> =
            sources.map(|(row, source)| if source.is_null(row) { "" } else { source.text(row) }).collect();
        return text_of(&texts, nulls);
    }
    let mut merged = Builder::new(ty, rows);
    for (row, source) in sources {
        merged.push(&source.cell(row))?;
    }
    Ok(merged.finish())
}
