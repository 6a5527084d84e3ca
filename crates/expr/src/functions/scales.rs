//! The functions of a `Numeric` that is held as a `Decimal` and the scale to show it with. See [`crate::Scaled`].

use arrow::array::{Array, ArrayRef};
use model::Result;
use model::Type::{Int2, Numeric};

use super::Meaning;
use super::call::{Call, Row};
use super::cast::fixed_scale_of;
use super::overload::{Overload, function, ok};
use crate::numeric::{self, Rounding, pow10};
use crate::vector::Datum;
use crate::vector::cell::{Cell, View};
use crate::vector::loops::{array_of, either_null, zip};

/// Takes a value and a scale, and shows the one with the other. The places that this drops are all zeros.
pub const WITH_SCALE: &str = "(with_scale)";
pub const SCALE: &str = "(scale)";
pub const SCALE_OF_SUM: &str = "(scale_of_sum)";
pub const SCALE_OF_PRODUCT: &str = "(scale_of_product)";

pub const FUNCTIONS: &[Overload] = &[
    function(WITH_SCALE, &[Numeric, Int2], Numeric, with_scale)
        .kernel(with_scales)
        .infallible()
        .means(Meaning::WithScale),
    function(SCALE, &[Numeric], Int2, |r| ok(r.numeric(0).scale())).kernel(scales).infallible(),
    function(SCALE_OF_SUM, &[Int2, Int2], Int2, |r| ok(r.int(0).max(r.int(1))))
        .kernel(|_, args| zip(&args[0], &args[1], |a: i16, b: i16| (a.max(b), false)))
        .infallible(),
    function(SCALE_OF_PRODUCT, &[Int2, Int2], Int2, |r| ok(i64::from((r.int(0) as i16).wrapping_add(r.int(1) as i16))))
        .kernel(|_, args| zip(&args[0], &args[1], |a: i16, b: i16| (a.wrapping_add(b), false)))
        .infallible(),
];

fn with_scale(r: Row) -> Result<Cell> {
    let value = r.numeric(0);
    ok(numeric::round(&value, r.int(1).clamp(0, value.scale().into()), Rounding::TowardsZero)?)
}

fn with_scales(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let held = fixed_scale_of(call.argument_types[0])?;
    let [values, scales]: [View; 2] = call.views(args).try_into().ok()?;
    let nulls = either_null(&args[0], &args[1]);
    let shown = |row: usize| {
        let (units, _) = values.numeric(row).short().expect("a decimal is short");
        match scales.int(row).clamp(0, held.into()) as u8 {
            scale if scale == held || units == 0 => model::Numeric::new(units, scale),
            scale => model::Numeric::new(units / pow10(held - scale), scale),
        }
    };
    let rows = args[0].array().len().max(args[1].array().len());
    let is_valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
    Some(model::numeric::column::of_values((0..rows).map(|row| is_valid(row).then(|| shown(row)))))
}

fn scales(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let scale = fixed_scale_of(call.argument_types[0])?;
    let values = args[0].array();
    Some(array_of(vec![i16::from(scale); values.len()], values.nulls().cloned()))
}
