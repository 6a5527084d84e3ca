//! The function by which rows are found that do not lie on their own segment.

use std::sync::Arc;

use arrow::array::{AsArray, Int32Array};
use arrow::datatypes::Int32Type;
use model::Type::Int4;
use model::distribution::{hash_rows, segment_of, segments_of};

use super::call::Call;
use super::overload::{ANY, Overload, function, ok};
use crate::vector::Datum;
use crate::vector::cell::Builder;

/// Takes a number of segments and the values of a distribution key, and gives the segment that they hash to.
pub const SEGMENT_OF: &str = "(segment_of)";

pub const FUNCTIONS: &[Overload] = &[function(SEGMENT_OF, &[Int4, ANY], Int4, |r| {
    let mut keys = Vec::new();
    for position in 1..r.count() {
        let mut key = Builder::new(r.ty(position), 1);
        key.push(&r.cell(position))?;
        keys.push((key.finish(), r.ty(position)));
    }
    ok(i64::from(segment_of(hash_rows(&keys, 1)?[0], r.int(0) as u16).0))
})
.variadic()
.sees_nulls()
.infallible()
.kernel(segments_of_batch)];

fn segments_of_batch(call: &Call, args: &[Datum]) -> Option<arrow::array::ArrayRef> {
    let (segments, keys) = args.split_first().filter(|(segments, _)| segments.is_scalar())?;
    let segments = segments.array().as_primitive_opt::<Int32Type>()?.value(0) as u16;
    let rows = keys.iter().find(|key| !key.is_scalar())?.array().len();
    let column = |(key, ty): (&Datum, &_)| Some((key.clone().into_array(rows).ok()?, *ty));
    let keys = keys.iter().zip(&call.argument_types[1..]).map(column).collect::<Option<Vec<_>>>()?;
    let homes = segments_of(&hash_rows(&keys, rows).ok()?, segments);
    Some(Arc::new(Int32Array::from_iter_values(homes.into_iter().map(i32::from))))
}
