//! Sums, which are exact or fail, as PostgreSQL's are.

use std::marker::PhantomData;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use expr::numeric::Total;
use expr::{Moments, PowerSums};
use model::{Interval, Layout, Numeric, Result, SqlError, SqlState, numeric};

use super::fold::{Fold, out_of_range, primitives};
use super::narrow_sums::ExactSum;

/// The least magnitude that 38 digits cannot hold.
const TOO_LARGE: u128 = 10u128.pow(38);
/// Where a 128-bit sum sticks once it has overflowed.
const OVERFLOWED: i128 = i128::MIN;

fn add_or_stick(sum: i128, value: i128) -> i128 {
    sum.checked_add(value).filter(|_| sum != OVERFLOWED && value != OVERFLOWED).unwrap_or(OVERFLOWED)
}

fn check_digits(mut sums: impl Iterator<Item = i128>) -> Result<()> {
    let too_large = || out_of_range("numeric field overflow").hint(expr::numeric::LIMIT_HINT);
    if sums.all(|sum| sum.unsigned_abs() < TOO_LARGE) { Ok(()) } else { Err(too_large()) }
}

fn finish_exact(sums: Vec<i128>, layout: Layout, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    if layout == Layout::I128 {
        // This test of the top halves is vectorised, and nearly always enough.
        let large_bits = sums.iter().fold(0, |bits, sum| bits | ((sum >> 64) as u64).wrapping_add(1 << 61) >> 62);
        if large_bits != 0 {
            check_digits(sums.iter().copied())?;
        }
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

impl<T: ArrowPrimitiveType<Native: Into<i128>>> ExactSum for IntegerSum<T> {
    type Units = T::Native;
}

impl ExactSum for DecimalSum {
    type Units = i128;
}

impl ExactSum for WideningSum {
    type Units = i128;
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

/// Adds decimals of this scale in 256 bits, which no number of rows can overflow, and gives a `Numeric`.
pub struct WideningSum(pub u8);

impl Fold for WideningSum {
    type State = i256;
    type Values = ScalarBuffer<i128>;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        primitives::<Decimal128Type>(array)
    }

    fn empty(&self) -> i256 {
        i256::ZERO
    }

    #[inline(always)]
    fn add(&self, state: &mut i256, values: &Self::Values, row: usize) {
        self.merge(state, &i256::from_i128(values[row]));
    }

    #[inline(always)]
    fn merge(&self, state: &mut i256, later: &i256) {
        *state = state.wrapping_add(*later);
    }

    fn finish(&self, states: Vec<i256>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let total = |sum: i256| match sum.to_i128() {
            Some(units) if units.unsigned_abs() < TOO_LARGE => Numeric::new(units, self.0),
            _ => Total::new(sum, self.0).finish().expect("a numeric holds 256 bits"),
        };
        let is_valid = |group| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(group));
        Ok(numeric::column::of_values((0..states.len()).map(|group| is_valid(group).then(|| total(states[group])))))
    }
}

pub struct NumericSum;

impl Fold for NumericSum {
    type State = Total;
    type Values = BinaryArray;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        numeric::column::entries(array.expect("only a count has no argument"))
    }

    fn empty(&self) -> Total {
        Total::default()
    }

    #[inline(always)]
    fn add(&self, state: &mut Total, entries: &Self::Values, row: usize) {
        state.add(&Numeric::read(entries.value(row)));
    }

    fn merge(&self, state: &mut Total, later: &Total) {
        state.merge(later);
    }

    fn finish(&self, states: Vec<Total>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let is_valid = |group| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(group));
        let sums = states.into_iter().enumerate().map(|(group, sum)| is_valid(group).then(|| sum.finish()).transpose());
        Ok(numeric::column::of_values(sums.collect::<Result<Vec<_>>>()?))
    }

    fn heap_bytes(state: &Total) -> usize {
        state.heap_bytes()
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

/// Rounds to a `real` after each term, as PostgreSQL does. Where the order is open, [`FloatSum`] is more accurate.
pub struct OrderedRealSum;

impl Fold for OrderedRealSum {
    /// The sum, and whether it has overflowed.
    type State = (f32, bool);
    type Values = ScalarBuffer<f32>;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        primitives::<arrow::datatypes::Float32Type>(array)
    }

    fn empty(&self) -> Self::State {
        (-0.0, false)
    }

    fn add(&self, state: &mut Self::State, values: &Self::Values, row: usize) {
        self.merge(state, &(values[row], false));
    }

    fn merge(&self, state: &mut Self::State, later: &Self::State) {
        let sum = state.0 + later.0;
        let overflows = sum.is_infinite() && state.0.is_finite() && later.0.is_finite();
        *state = (sum, state.1 || later.1 || overflows);
    }

    fn finish(&self, states: Vec<Self::State>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        if states.iter().any(|state| state.1) {
            return Err(out_of_range("value out of range: overflow"));
        }
        Ok(Arc::new(Float32Array::new(states.iter().map(|state| state.0).collect(), nulls)))
    }
}

pub struct MomentsSum;

impl Fold for MomentsSum {
    type State = Moments;
    type Values = BinaryArray;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        array.expect("only a count has no argument").as_binary().clone()
    }

    fn empty(&self) -> Moments {
        Moments::default()
    }

    #[inline(always)]
    fn add(&self, state: &mut Moments, values: &Self::Values, row: usize) {
        state.merge(&Moments::from_bytes(values.value(row)).expect("only the binder asks for this fold"));
    }

    fn merge(&self, state: &mut Moments, later: &Moments) {
        state.merge(later);
    }

    fn finish(&self, states: Vec<Moments>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let (offsets, bytes, _) = BinaryArray::from_iter_values(states.into_iter().map(Moments::to_bytes)).into_parts();
        Ok(Arc::new(BinaryArray::new(offsets, bytes, nulls)))
    }
}

pub struct PowerSumsSum;

impl Fold for PowerSumsSum {
    type State = PowerSums;
    type Values = BinaryArray;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        array.expect("only a count has no argument").as_binary().clone()
    }

    fn empty(&self) -> PowerSums {
        PowerSums::default()
    }

    fn add(&self, state: &mut PowerSums, values: &Self::Values, row: usize) {
        state.add_bytes(values.value(row)).expect("only the binder asks for this fold");
    }

    fn merge(&self, state: &mut PowerSums, later: &PowerSums) {
        state.merge(later);
    }

    fn finish(&self, states: Vec<PowerSums>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let (offsets, bytes, _) = BinaryArray::from_iter_values(states.iter().map(PowerSums::to_bytes)).into_parts();
        Ok(Arc::new(BinaryArray::new(offsets, bytes, nulls)))
    }

    fn heap_bytes(state: &PowerSums) -> usize {
        state.heap_bytes()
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
            let months = months.try_into().ok()?;
            let days = days.try_into().ok()?;
            let micros = micros.try_into().ok()?;
            Some(Interval { months, days, micros }.pack())
        };
        let sums = states.into_iter().map(narrow).collect::<Option<Vec<_>>>().ok_or_else(interval_out_of_range)?;
        Ok(Arc::new(IntervalMonthDayNanoArray::new(sums.into(), nulls)))
    }
}

pub(super) fn interval_out_of_range() -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "interval out of range")
}
