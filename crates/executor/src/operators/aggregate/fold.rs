//! The aggregates whose state has a fixed form and whose steps associate: counts, sums, extremes and bit masks.
//!
//! Each is defined once, as a [`Fold`], and compiled into the loops of both grouping and window frames.
//! No step can fail. A sum is kept wider than its type, or sticks at a mark when it overflows, and is checked
//! when it is finished; so whether it overflows does not depend on the order in which rows happen to arrive.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::marker::PhantomData;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use expr::{Aggregate, AggregateFunction, Expr};
use model::dictionary::TextDictionary;
use model::{Interval, Layout, Numeric, Result, SqlError, SqlState, Type, numeric};

use super::narrow_sums::ExactSum;
use super::sum::{
    DecimalSum, FloatSum, IntegerSum, IntervalSum, MomentsSum, NumericSum, OrderedRealSum, PowerSumsSum, WideningSum,
};
use crate::rowset::key::as_bytes;

pub trait Fold: Send + 'static {
    type State: Clone + Send;
    /// The argument's column, made ready to be read.
    type Values: Send;

    /// Whether the result over no values is NULL.
    const NULL_IF_EMPTY: bool = true;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values;
    fn empty(&self) -> Self::State;
    /// Adds the value at `row` to `state`. The caller must skip NULL values.
    fn add(&self, state: &mut Self::State, values: &Self::Values, row: usize);
    /// Merges `later`, the state of later rows, into `state`. Each must already have had a value added.
    fn merge(&self, state: &mut Self::State, later: &Self::State);
    fn finish(&self, states: Vec<Self::State>, nulls: Option<NullBuffer>) -> Result<ArrayRef>;

    /// What a state owns besides itself.
    fn heap_bytes(_state: &Self::State) -> usize {
        0
    }
}

/// Something that is built around a fold, whichever that is.
pub trait FoldUser: Sized {
    type Output;
    fn build<F: Fold>(self, fold: F) -> Self::Output;

    fn build_sum<F: ExactSum>(self, fold: F) -> Self::Output {
        self.build(fold)
    }
}

/// What decides how an aggregate is computed.
#[derive(Clone, Copy, Debug)]
pub struct Signature {
    pub function: AggregateFunction,
    pub argument: Option<Layout>,
    /// The argument's scale, if it is a decimal.
    pub scale: u8,
    pub result: Layout,
    /// Whether the query says in which order the values come.
    pub is_ordered: bool,
}

/// Takes the cast out of a sum of wide decimals that are cast to `Numeric`, as an average's are. [`WideningSum`] casts only the total.
pub fn without_widening(aggregate: &Aggregate) -> Cow<'_, Aggregate> {
    match (aggregate.function, &aggregate.args[..]) {
        (AggregateFunction::Sum, [Expr::Cast { input, to: Type::Numeric, .. }])
            if !aggregate.distinct
                && matches!(input.ty(), ty @ Type::Decimal { .. } if ty.layout() == Layout::I128) =>
        {
            Cow::Owned(Aggregate { args: vec![Expr::clone(input)], ..aggregate.clone() })
        }
        _ => Cow::Borrowed(aggregate),
    }
}

impl Signature {
    pub fn of(aggregate: &Aggregate) -> Self {
        let argument = aggregate.args.first().map(Expr::ty);
        Self {
            function: aggregate.function,
            argument: argument.map(|ty| ty.layout()),
            scale: if let Some(Type::Decimal { scale, .. }) = argument { scale } else { 0 },
            result: aggregate.ty.layout(),
            is_ordered: !aggregate.order_by.is_empty(),
        }
    }

    pub fn any_value(layout: Layout) -> Self {
        Self {
            function: AggregateFunction::AnyValue,
            argument: Some(layout),
            scale: 0,
            result: layout,
            is_ordered: false,
        }
    }

    /// The fold of this one's results over the parts of a group.
    pub fn combining(self) -> Self {
        let function = if self.function == AggregateFunction::Count { AggregateFunction::Sum } else { self.function };
        Self { function, argument: Some(self.result), ..self }
    }

    /// Whether the result for one value is that value.
    pub fn keeps_single_value(self) -> bool {
        use AggregateFunction::*;
        matches!(self.function, Sum | Min | Max | AnyValue | BitAnd | BitOr) && self.argument == Some(self.result)
    }

    pub fn is_fold(self) -> bool {
        use AggregateFunction::*;
        !matches!(self.function, StringAgg | ArrayAgg | PercentileCont | PercentileDisc | Mode)
    }

    pub fn build<U: FoldUser>(self, user: U) -> Result<U::Output> {
        use AggregateFunction::*;
        let Self { function, argument, scale, result, is_ordered } = self;
        macro_rules! extreme {
            ($type:ty, $least:expr, $greatest:expr, $is_less:expr) => {
                match function {
                    Min => user.build(pick::<$type, _>(result, $greatest, |a, b| if $is_less(a, b) { a } else { b })),
                    Max => user.build(pick::<$type, _>(result, $least, |a, b| if $is_less(b, a) { a } else { b })),
                    _ => user.build(pick::<$type, _>(result, $least, |_, b| b)),
                }
            };
        }
        macro_rules! bits {
            ($type:ty) => {
                match function {
                    BitAnd => user.build(pick::<$type, _>(result, !0, |a, b| a & b)),
                    _ => user.build(pick::<$type, _>(result, 0, |a, b| a | b)),
                }
            };
        }
        Ok(match (function, argument) {
            (Count, _) => user.build(Counter),
            (Sum, Some(Layout::I16)) => user.build_sum(IntegerSum::<Int16Type>::into(result)),
            (Sum, Some(Layout::I32)) => user.build_sum(IntegerSum::<Int32Type>::into(result)),
            (Sum, Some(Layout::I64)) => user.build_sum(IntegerSum::<Int64Type>::into(result)),
            (Sum, Some(Layout::I128)) if result == Layout::Numeric => user.build_sum(WideningSum(scale)),
            (Sum, Some(Layout::I128)) => user.build_sum(DecimalSum(result)),
            (Sum, Some(Layout::F32)) if is_ordered && result == Layout::F32 => user.build(OrderedRealSum),
            (Sum, Some(Layout::F32)) => user.build(FloatSum::<Float32Type>::into(result)),
            (Sum, Some(Layout::F64)) => user.build(FloatSum::<Float64Type>::into(result)),
            (Sum, Some(Layout::Numeric)) => user.build(NumericSum),
            (Sum, Some(Layout::Interval)) => user.build(IntervalSum),
            (Moments, _) => user.build(MomentsSum),
            (PowerSums, _) => user.build(PowerSumsSum),
            (BitAnd | BitOr, Some(Layout::I16)) => bits!(Int16Type),
            (BitAnd | BitOr, Some(Layout::I32)) => bits!(Int32Type),
            (BitAnd | BitOr, Some(Layout::I64)) => bits!(Int64Type),
            (Min | Max | AnyValue, Some(layout)) => match layout {
                Layout::Bool | Layout::I16 => extreme!(Int16Type, i16::MIN, i16::MAX, |a, b| a < b),
                Layout::I32 => extreme!(Int32Type, i32::MIN, i32::MAX, |a, b| a < b),
                Layout::I64 => extreme!(Int64Type, i64::MIN, i64::MAX, |a, b| a < b),
                Layout::I128 => extreme!(Decimal128Type, i128::MIN, i128::MAX, |a, b| a < b),
                Layout::F32 => extreme!(Float32Type, f32::NEG_INFINITY, f32::NAN, float_is_less),
                Layout::F64 => extreme!(Float64Type, f64::NEG_INFINITY, f64::NAN, float_is_less),
                Layout::Numeric => user.build(PickNumeric {
                    kept_if: (function != AnyValue).then_some(if function == Min {
                        Ordering::Less
                    } else {
                        Ordering::Greater
                    }),
                }),
                Layout::Interval => {
                    let least = IntervalMonthDayNano::MIN;
                    let greatest = IntervalMonthDayNano::MAX;
                    extreme!(IntervalMonthDayNanoType, least, greatest, interval_is_less)
                }
                Layout::Text | Layout::Bytes => {
                    let replaced_by = (function != AnyValue).then_some(match function {
                        Min => Ordering::Less,
                        _ => Ordering::Greater,
                    });
                    user.build(PickString { replaced_by, layout })
                }
            },
            _ => return Err(SqlError::internal(format!("there is no fold for {self:?}"))),
        })
    }
}

/// NaN is above every number.
fn float_is_less(a: impl Into<f64>, b: impl Into<f64>) -> bool {
    let a = a.into();
    let b = b.into();
    a < b || b.is_nan() && !a.is_nan()
}

fn interval_is_less(a: IntervalMonthDayNano, b: IntervalMonthDayNano) -> bool {
    Interval::unpack(a).comparable() < Interval::unpack(b).comparable()
}

pub(super) fn primitives<T: ArrowPrimitiveType>(array: Option<&ArrayRef>) -> ScalarBuffer<T::Native> {
    array.expect("only a count has no argument").as_primitive::<T>().values().clone()
}

pub(super) fn out_of_range(message: &str) -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
}

struct Counter;

impl Fold for Counter {
    type State = i64;
    type Values = ();
    const NULL_IF_EMPTY: bool = false;

    fn values(&self, _: Option<&ArrayRef>) {}

    fn empty(&self) -> i64 {
        0
    }

    #[inline(always)]
    fn add(&self, state: &mut i64, (): &(), _: usize) {
        *state += 1;
    }

    fn merge(&self, state: &mut i64, later: &i64) {
        *state += later;
    }

    fn finish(&self, states: Vec<i64>, _: Option<NullBuffer>) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(states)))
    }
}

/// A fold whose state is a value of its argument's type. Booleans are picked as small integers.
struct Pick<T: ArrowPrimitiveType, C> {
    layout: Layout,
    identity: T::Native,
    combine: C,
    _type: PhantomData<fn() -> T>,
}

fn pick<T: ArrowPrimitiveType, C: Fn(T::Native, T::Native) -> T::Native>(
    layout: Layout,
    identity: T::Native,
    combine: C,
) -> Pick<T, C> {
    Pick { layout, identity, combine, _type: PhantomData }
}

impl<T: ArrowPrimitiveType, C: Fn(T::Native, T::Native) -> T::Native + Send + 'static> Fold for Pick<T, C> {
    type State = T::Native;
    type Values = ScalarBuffer<T::Native>;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        match array.and_then(|array| array.as_boolean_opt()) {
            Some(booleans) => booleans.values().iter().map(|value| T::Native::usize_as(value.into())).collect(),
            None => primitives::<T>(array),
        }
    }

    fn empty(&self) -> T::Native {
        self.identity
    }

    #[inline(always)]
    fn add(&self, state: &mut T::Native, values: &Self::Values, row: usize) {
        *state = (self.combine)(*state, values[row]);
    }

    fn merge(&self, state: &mut T::Native, later: &T::Native) {
        *state = (self.combine)(*state, *later);
    }

    fn finish(&self, mut states: Vec<T::Native>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        if self.layout == Layout::Bool {
            let values = BooleanBuffer::collect_bool(states.len(), |group| !states[group].is_zero());
            return Ok(Arc::new(BooleanArray::new(values, nulls)));
        }
        // An identity under a NULL would widen the column's range, which packing and grouping go by.
        if let Some(nulls) = &nulls {
            model::masks::fill_unless(&mut states, nulls.inner(), T::Native::ZERO);
        }
        Ok(Arc::new(PrimitiveArray::<T>::new(states.into(), nulls)))
    }
}

struct PickNumeric {
    /// How the numeric that was picked so far must compare with the next to stay. With `None`, the last one is picked.
    kept_if: Option<Ordering>,
}

impl PickNumeric {
    fn offer(&self, state: &mut Option<Numeric>, value: Numeric) {
        if state.as_ref().zip(self.kept_if).is_none_or(|(picked, ordering)| picked.compare(&value) != ordering) {
            *state = Some(value);
        }
    }
}

impl Fold for PickNumeric {
    type State = Option<Numeric>;
    type Values = BinaryArray;

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        numeric::column::entries(array.expect("only a count has no argument"))
    }

    fn empty(&self) -> Self::State {
        None
    }

    fn add(&self, state: &mut Self::State, entries: &Self::Values, row: usize) {
        self.offer(state, Numeric::read(entries.value(row)));
    }

    fn merge(&self, state: &mut Self::State, later: &Self::State) {
        later.iter().for_each(|value| self.offer(state, value.clone()));
    }

    fn finish(&self, states: Vec<Self::State>, _: Option<NullBuffer>) -> Result<ArrayRef> {
        Ok(numeric::column::of_values(states))
    }

    fn heap_bytes(state: &Self::State) -> usize {
        state.as_ref().map_or(0, Numeric::heap_bytes)
    }
}

struct PickString {
    /// How a string must compare with the one picked so far to take its place. With `None`, the first one stays.
    replaced_by: Option<Ordering>,
    layout: Layout,
}

impl PickString {
    fn prefers(&self, value: &[u8], state: &Option<Arc<[u8]>>) -> bool {
        state.as_ref().is_none_or(|picked| self.replaced_by.is_some_and(|ordering| value.cmp(picked) == ordering))
    }
}

impl Fold for PickString {
    /// Shared, because a window copies a state for every row.
    type State = Option<Arc<[u8]>>;
    /// The strings; and, for a dictionary, each row's position among them.
    type Values = (BinaryArray, Option<ScalarBuffer<u32>>);

    fn values(&self, array: Option<&ArrayRef>) -> Self::Values {
        let array = array.expect("only a count has no argument");
        match TextDictionary::of(array) {
            Some(dictionary) => (as_bytes(dictionary.values()), Some(dictionary.keys().values().clone())),
            None => (as_bytes(array), None),
        }
    }

    fn empty(&self) -> Self::State {
        None
    }

    #[inline(always)]
    fn add(&self, state: &mut Self::State, (strings, keys): &Self::Values, row: usize) {
        if state.is_none() || self.replaced_by.is_some() {
            let value = strings.value(keys.as_ref().map_or(row, |keys| keys[row] as usize));
            if self.prefers(value, state) {
                *state = Some(value.into());
            }
        }
    }

    fn merge(&self, state: &mut Self::State, later: &Self::State) {
        if later.as_ref().is_some_and(|value| self.prefers(value, state)) {
            state.clone_from(later);
        }
    }

    fn finish(&self, states: Vec<Self::State>, _: Option<NullBuffer>) -> Result<ArrayRef> {
        let bytes = states.iter().flatten().map(|value| value.len()).sum();
        let mut builder = BinaryBuilder::with_capacity(states.len(), bytes);
        states.into_iter().for_each(|state| builder.append_option(state));
        strings_as(self.layout, builder.finish())
    }

    fn heap_bytes(state: &Self::State) -> usize {
        state.as_ref().map_or(0, |value| value.len() + 24)
    }
}

pub fn strings_as(layout: Layout, strings: BinaryArray) -> Result<ArrayRef> {
    if layout != Layout::Text {
        return Ok(Arc::new(strings));
    }
    let (offsets, bytes, nulls) = strings.into_parts();
    let bytes = bytes.slice_with_length(0, offsets[offsets.len() - 1] as usize);
    let text = model::strings::from_parts::<Utf8Type>(offsets, bytes, nulls);
    Ok(Arc::new(text.ok_or_else(|| SqlError::internal("an aggregate made text that is not UTF-8"))?))
}
