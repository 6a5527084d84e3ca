//! Sums, which are exact or fail, as PostgreSQL's are.

use std::marker::PhantomData;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use model::{Interval, Layout, Numeric, Result, SqlError, SqlState};

use super::fold::{Fold, out_of_range, primitives};

/// The least magnitude that 38 digits cannot hold.
const TOO_LARGE: u128 = 10u128.pow(38);
/// Where a 128-bit sum sticks once it has overflowed.
const OVERFLOWED: i128 = i128::MIN;

fn add_or_stick(sum: i128, value: i128) -> i128 {
    sum.checked_add(value).filter(|_| sum != OVERFLOWED && value != OVERFLOWED).unwrap_or(OVERFLOWED)
}

fn check_digits(mut sums: impl Iterator<Item = i128>) -> Result<()> {
    if sums.all(|sum| sum.unsigned_abs() < TOO_LARGE) { Ok(()) } else { Err(out_of_range("numeric field overflow")) }
}

fn finish_exact(sums: Vec<i128>, layout: Layout, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    if layout == Layout::I128 {
        check_digits(sums.iter().copied())?;
        return Ok(Arc::new(Decimal128Array::new(sums.into(), nulls)));
    }
    if sums.iter().any(|&sum| i64::try_from(sum).is_err()) {
        return Err(out_of_range("bigint out of range"));
    }
    Ok(Arc::new(Int64Array::new(sums.iter().map(|&sum| sum as i64).collect(), nulls)))
}

/// Adds up to 64 bits into 128, which no number of rows can overflow: an add and an add-with-carry for each.
pub struct IntegerSum<T>(Layout, PhantomData<fn() -> T>);

impl<T> IntegerSum<T> {
    pub fn into(result: Layout) -> Self {
        Self(result, PhantomData)
    }
}

impl<T: ArrowPrimitiveType<Native: Into<i128>>> Fold for IntegerSum<T> {
    type State = i128;
    type Values = ScalarBuffer<T::Native>;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        primitives::<T>(array)
    }

    fn empty(&self) -> i128 {
        0
    }

    #[inline(always)]
    fn add(&self, state: &mut i128, values: &Self::Values, row: usize) {
        *state += values[row].into();
    }

    fn merge(&self, state: &mut i128, later: &i128) {
        *state += later;
    }

    fn finish(&self, states: Vec<i128>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        finish_exact(states, self.0, nulls)
    }
}

pub struct DecimalSum(pub Layout);

impl Fold for DecimalSum {
    type State = i128;
    type Values = ScalarBuffer<i128>;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        primitives::<Decimal128Type>(array)
    }

    fn empty(&self) -> i128 {
        0
    }

    #[inline(always)]
    fn add(&self, state: &mut i128, values: &Self::Values, row: usize) {
        // Two numbers that are within 127 bits cannot overflow 128, and the top half tells.
        let is_modest = |number: i128| ((number >> 64) as i64).wrapping_add(1 << 62) >= 0;
        let value = values[row];
        if is_modest(*state) && is_modest(value) {
            *state += value;
        } else {
            std::hint::cold_path();
            *state = add_or_stick(*state, value);
        }
    }

    fn merge(&self, state: &mut i128, later: &i128) {
        *state = add_or_stick(*state, *later);
    }

    fn finish(&self, states: Vec<i128>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        finish_exact(states, self.0, nulls)
    }
}

/// The sum has the greatest scale of its terms, or as much of it as 38 digits leave room for.
pub struct NumericSum;

impl NumericSum {
    /// Terms are added in 256 bits: quotients with 16 to 38 places would soon overflow 128.
    fn add_scaled(state: &mut (i256, u8), mantissa: i256, scale: u8) {
        let widen = |mantissa: i256, by: u8| mantissa.checked_mul(i256::from_i128(10i128.pow(by.into())));
        let sum = match scale.cmp(&state.1) {
            _ if state.0 == i256::MIN || mantissa == i256::MIN => None,
            std::cmp::Ordering::Equal => state.0.checked_add(mantissa),
            std::cmp::Ordering::Less => widen(mantissa, state.1 - scale).and_then(|term| term.checked_add(state.0)),
            std::cmp::Ordering::Greater => widen(state.0, scale - state.1).and_then(|sum| sum.checked_add(mantissa)),
        };
        *state = (sum.unwrap_or(i256::MIN), state.1.max(scale));
    }

    fn narrow((sum, scale): (i256, u8)) -> Result<i256> {
        let without = |places: u8| {
            let unit = i256::from_i128(10i128.pow(places.into()));
            let rounded = if places == 0 { sum } else { sum.checked_add((unit >> 1u8) * sum.signum())? / unit };
            let mantissa = rounded.to_i128().filter(|mantissa| mantissa.unsigned_abs() < TOO_LARGE)?;
            Some(Numeric { mantissa, scale: scale - places }.pack())
        };
        (0..=scale).find_map(without).ok_or_else(|| out_of_range("numeric field overflow"))
    }
}

impl Fold for NumericSum {
    type State = (i256, u8);
    type Values = ScalarBuffer<i256>;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        primitives::<Decimal256Type>(array)
    }

    fn empty(&self) -> Self::State {
        (i256::ZERO, 0)
    }

    fn add(&self, state: &mut Self::State, values: &Self::Values, row: usize) {
        let Numeric { mantissa, scale } = Numeric::unpack(values[row]);
        Self::add_scaled(state, i256::from_i128(mantissa), scale);
    }

    fn merge(&self, state: &mut Self::State, later: &Self::State) {
        Self::add_scaled(state, later.0, later.1);
    }

    fn finish(&self, states: Vec<Self::State>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let sums = states.into_iter().map(Self::narrow).collect::<Result<Vec<_>>>()?;
        Ok(Arc::new(Decimal256Array::new(sums.into(), nulls)))
    }
}

pub struct FloatSum<T>(Layout, PhantomData<fn() -> T>);

impl<T> FloatSum<T> {
    pub fn into(result: Layout) -> Self {
        Self(result, PhantomData)
    }
}

impl<T: ArrowPrimitiveType<Native: Into<f64>>> Fold for FloatSum<T> {
    /// The sum, and whether any term was infinite: if none was, an infinite sum has overflowed.
    type State = (f64, bool);
    type Values = ScalarBuffer<T::Native>;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        primitives::<T>(array)
    }

    fn empty(&self) -> Self::State {
        (-0.0, false)
    }

    #[inline(always)]
    fn add(&self, state: &mut Self::State, values: &Self::Values, row: usize) {
        let value: f64 = values[row].into();
        state.0 += value;
        if value.is_infinite() {
            std::hint::cold_path();
            state.1 = true;
        }
    }

    fn merge(&self, state: &mut Self::State, later: &Self::State) {
        *state = (state.0 + later.0, state.1 || later.1);
    }

    fn finish(&self, states: Vec<Self::State>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let is_infinite = |sum: f64| if self.0 == Layout::F32 { (sum as f32).is_infinite() } else { sum.is_infinite() };
        if states.iter().any(|&(sum, had_infinity)| is_infinite(sum) && !had_infinity) {
            return Err(out_of_range("value out of range: overflow"));
        }
        Ok(match self.0 {
            Layout::F32 => Arc::new(Float32Array::new(states.iter().map(|state| state.0 as f32).collect(), nulls)),
            _ => Arc::new(Float64Array::new(states.iter().map(|state| state.0).collect(), nulls)),
        })
    }
}

pub struct IntervalSum;

impl Fold for IntervalSum {
    /// Months, days and microseconds.
    type State = [i128; 3];
    type Values = ScalarBuffer<IntervalMonthDayNano>;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        primitives::<IntervalMonthDayNanoType>(array)
    }

    fn empty(&self) -> Self::State {
        [0; 3]
    }

    fn add(&self, state: &mut Self::State, values: &Self::Values, row: usize) {
        let Interval { months, days, micros } = Interval::unpack(values[row]);
        self.merge(state, &[months.into(), days.into(), micros.into()]);
    }

    fn merge(&self, state: &mut Self::State, later: &Self::State) {
        state.iter_mut().zip(later).for_each(|(sum, term)| *sum += term);
    }

    fn finish(&self, states: Vec<Self::State>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let narrow = |[months, days, micros]: Self::State| {
            let (months, days, micros) = (months.try_into().ok()?, days.try_into().ok()?, micros.try_into().ok()?);
            Some(Interval { months, days, micros }.pack())
        };
        let sums = states.into_iter().map(narrow).collect::<Option<Vec<_>>>().ok_or_else(interval_out_of_range)?;
        Ok(Arc::new(IntervalMonthDayNanoArray::new(sums.into(), nulls)))
    }
}

pub(super) fn interval_out_of_range() -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "interval out of range")
}
