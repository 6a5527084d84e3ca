//! The aggregates that the executor computes.
//!
//! There are few, because the rest are arithmetic on these: the binder spells `avg` as a sum over a count. A
//! two-stage aggregate is likewise two ordinary aggregates, so no hidden state crosses a motion.

use model::{Layout, Type, Value};

use crate::{Column, Expr};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AggregateFunction {
    /// With no argument, the rows; with one, the rows where it is not NULL.
    Count,
    /// Adds up in the result's type, and fails with 22003 if that overflows. The argument has the result's scale:
    /// any integer into `Int8` or `Decimal(38,0)`; `Decimal(p,s)` into `Decimal(38,s)`; others into their own type.
    Sum,
    /// For booleans this is `bool_and`, and `Max` is `bool_or`.
    Min,
    Max,
    /// Any one of the values that are not NULL: for columns that the grouping keys determine.
    AnyValue,
    BitAnd,
    BitOr,
    /// Merges [`crate::Moments`].
    Moments,
    /// Merges [`crate::PowerSums`].
    PowerSums,
    /// Arguments: the text, and the delimiter that goes before it.
    StringAgg,
    /// `StringAgg` of arrays, with an empty one between them. With DISTINCT, `order_by` alone tells values apart.
    ArrayAgg,
    /// Arguments: the fraction, which is the same throughout a group. The values are the one `order_by` key.
    /// From cluster version 2 there may be a further argument, a positive `Int8`: how many rows this one stands for.
    PercentileCont,
    PercentileDisc,
    /// No arguments, or the same weight as a percentile may have. The values are the one `order_by` key.
    Mode,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Aggregate {
    pub function: AggregateFunction,
    pub args: Vec<Expr>,
    pub distinct: bool,
    pub filter: Option<Expr>,
    pub order_by: Vec<SortKey>,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SortKey {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

impl SortKey {
    #[must_use]
    pub fn by_key(self) -> Self {
        Self { expr: crate::key_of(self.expr), ..self }
    }
}

impl Aggregate {
    pub fn new(function: AggregateFunction, args: Vec<Expr>, ty: Type) -> Self {
        Self { function, args, distinct: false, filter: None, order_by: Vec::new(), ty }
    }

    pub fn count_rows() -> Self {
        Self::new(AggregateFunction::Count, Vec::new(), Type::Int8)
    }

    /// Whether results over parts of a group can be combined into the result over the whole.
    pub fn is_decomposable(&self) -> bool {
        use AggregateFunction::*;
        match self.function {
            Min | Max | AnyValue | BitAnd | BitOr => true,
            _ if self.is_ordered_float_sum() => false,
            Moments | PowerSums => true,
            Count | Sum => !self.distinct,
            StringAgg | ArrayAgg | PercentileCont | PercentileDisc | Mode => false,
        }
    }

    /// Whether combining the results over parts gives the very same value as taking each row in turn. Floats would be
    /// rounded otherwise.
    pub fn combines_exactly(&self) -> bool {
        self.is_decomposable() && !self.is_rounded()
    }

    fn is_rounded(&self) -> bool {
        let is_float_sum = self.function == AggregateFunction::Sum && matches!(self.ty, Type::Float4 | Type::Float8);
        is_float_sum || self.function == AggregateFunction::Moments
    }

    /// Floats are rounded at each step, so a sum that has an ORDER BY must take its terms in that order.
    pub fn is_ordered_float_sum(&self) -> bool {
        self.is_rounded() && !self.order_by.is_empty()
    }

    /// Whether its result shows the order in which the rows happened to come.
    pub fn is_swayed_by_order(&self) -> bool {
        let is_collecting = matches!(self.function, AggregateFunction::StringAgg | AggregateFunction::ArrayAgg);
        is_collecting && !self.distinct && self.order_by.is_empty()
    }

    /// The fraction of a percentile that has no weights, if that is a valid constant.
    pub fn constant_fraction(&self) -> Option<f64> {
        let &[Expr::Literal(Value::Float(fraction @ 0.0..=1.0), _)] = self.args.as_slice() else { return None };
        matches!(self.function, AggregateFunction::PercentileCont | AggregateFunction::PercentileDisc)
            .then_some(fraction)
    }

    /// The same, if the values are numbers of one word. The executor finds such a percentile without sorting.
    pub fn selectable_fraction(&self) -> Option<f64> {
        let fraction = self.constant_fraction()?;
        let is_word = matches!(self.order_by[0].expr.ty().layout(), Layout::I32 | Layout::I64 | Layout::F64);
        (is_word && !self.exprs().any(Expr::is_volatile)).then_some(fraction)
    }

    /// The aggregate that combines partial results. Over no rows at all, a combined `Count` is NULL and not 0.
    pub fn combining(&self, partial: Column) -> Aggregate {
        assert!(self.is_decomposable());
        let function = if self.function == AggregateFunction::Count { AggregateFunction::Sum } else { self.function };
        Aggregate::new(function, vec![partial.into()], self.ty)
    }

    /// The filter comes first, since it guards the others.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.filter.iter().chain(&self.args).chain(self.order_by.iter().map(|key| &key.expr))
    }

    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.filter.iter_mut().chain(&mut self.args).chain(self.order_by.iter_mut().map(|key| &mut key.expr))
    }
}
