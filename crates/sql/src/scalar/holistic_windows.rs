//! DISTINCT aggregates and medians over a window.
//!
//! Where the frame allows, an earlier window picks out the rows that matter, and a plain aggregate is filtered to those.
//! That only sorts, so it spills. Any other frame needs its different values in memory.

use expr::{Aggregate, AggregateFunction, CompareOp, Expr, SortKey};
use model::{Result, SqlError, Type, Value};
use plan::{Frame, FrameBound, FrameExclusion, FrameUnits, OfValues, Window, WindowCall, WindowFunction};

use super::window::Over;
use crate::binder::Binder;

const WHOLE_PARTITION: Frame = Frame {
    units: FrameUnits::Rows,
    start: FrameBound::Unbounded,
    end: FrameBound::Unbounded,
    exclusion: FrameExclusion::NoOthers,
};

fn ascending(expr: Expr) -> SortKey {
    SortKey { expr, descending: false, nulls_first: false }
}

fn null_unless(filter: Option<&Expr>, value: Expr) -> Expr {
    let Some(filter) = filter else { return value };
    Expr::Case { otherwise: Box::new(Expr::null(value.ty())), branches: vec![(filter.clone(), value)] }
}

impl Over {
    /// Whether every frame has all the rows before its last.
    fn only_grows(&self) -> bool {
        self.frame.start == FrameBound::Unbounded && self.frame.exclusion == FrameExclusion::NoOthers
    }

    fn is_whole_partition(&self) -> bool {
        let all_are_peers = self.order_by.is_empty() && self.frame.units != FrameUnits::Rows;
        self.only_grows() && (self.frame.end == FrameBound::Unbounded || all_are_peers)
    }

    fn unordered(&self) -> Over {
        Over { partition_by: self.partition_by.clone(), order_by: Vec::new(), frame: WHOLE_PARTITION }
    }
}

impl Binder<'_> {
    /// For DISTINCT: a filter that passes only the first row that has each value. `None` if the frame's start moves.
    pub(super) fn first_of_each(
        &mut self,
        over: &mut Over,
        value: &Expr,
        filter: Option<&Expr>,
    ) -> Result<Option<Expr>> {
        if !over.only_grows() {
            return Ok(None);
        }
        let mut of_value = over.unordered();
        of_value.partition_by.push(expr::key_of(null_unless(filter, value.clone())));
        let (number, first) = if over.is_whole_partition() {
            (self.earlier_call(&of_value, WindowFunction::RowNumber), Expr::bigint(1))
        } else {
            let number =
                self.earlier_call(&Over { frame: Frame::default(), ..over.clone() }, WindowFunction::RowNumber);
            if over.frame.units == FrameUnits::Rows {
                // Peers must come in the same order again.
                over.order_by = vec![ascending(number.clone())];
            }
            let least = Aggregate::new(AggregateFunction::Min, vec![number.clone()], Type::Int8);
            (number, self.earlier_call(&of_value, WindowFunction::Aggregate(least)))
        };
        let is_first = expr::compare(CompareOp::Eq, number, first)?;
        Ok(Some(Expr::all(filter.cloned().into_iter().chain([is_first]).collect())))
    }

    pub(super) fn moving_count_distinct(&mut self, over: &Over, value: Expr, filter: Option<&Expr>) -> Expr {
        let function = WindowFunction::OfValues(OfValues::CountDistinct, expr::key_of(null_unless(filter, value)));
        self.add_window_call(over, "count", function, Type::Int8)
    }

    /// The value is a `float8` or an interval.
    pub(super) fn median_over(&mut self, over: &Over, value: Expr, filter: Option<&Expr>) -> Result<Expr> {
        let ty = value.ty();
        let value = self.evaluated_once(null_unless(filter, value));
        if !over.is_whole_partition() {
            if ty != Type::Float8 {
                return Err(SqlError::unsupported("the median of times over a frame that is not a whole partition"));
            }
            return Ok(self.add_window_call(over, "median", WindowFunction::OfValues(OfValues::Median, value), ty));
        }
        let by_value = Over { order_by: vec![ascending(value.clone())], ..over.unordered() };
        let number = self.earlier_call(&by_value, WindowFunction::RowNumber);
        let count = Aggregate::new(AggregateFunction::Count, vec![value.clone()], Type::Int8);
        let count = self.earlier_call(&by_value, WindowFunction::Aggregate(count));
        let mut middle = |shift| {
            let place = expr::call("+", vec![count.clone(), Expr::bigint(shift)])?;
            let place = expr::call("/", vec![place, Expr::bigint(2)])?;
            let filter = Some(expr::compare(CompareOp::Eq, number.clone(), place)?);
            let only = Aggregate { filter, ..Aggregate::new(AggregateFunction::Min, vec![value.clone()], ty) };
            Ok::<_, SqlError>(self.add_window_call(&over.unordered(), "middle", WindowFunction::Aggregate(only), ty))
        };
        let low = middle(1)?;
        let high = middle(2)?;
        let gap = expr::call("-", vec![high.clone(), low.clone()])?;
        let half = expr::call("*", vec![gap, Expr::Literal(Value::Float(0.5), Type::Float8)])?;
        let otherwise = Box::new(expr::call("+", vec![low.clone(), half])?);
        Ok(Expr::Case { branches: vec![(expr::compare(CompareOp::Eq, low.clone(), high)?, low)], otherwise })
    }

    /// A `bigint` that is computed before all of the query's own windows, which may therefore use it.
    fn earlier_call(&mut self, over: &Over, function: WindowFunction) -> Expr {
        let column = self.columns.add("position", Type::Int8);
        let Over { partition_by, order_by, frame } = over.clone();
        let call = (column, WindowCall { function, frame });
        let windows = &mut self.level().earlier_windows;
        let alone = Window { partition_by, order_by, calls: vec![call], ..Window::default() };
        let is_read = |result: &expr::Column| alone.exprs().iter().any(|it| it.columns().contains(&result.id));
        let can_join = |last: &&mut Window| {
            (&last.partition_by, &last.order_by) == (&alone.partition_by, &alone.order_by)
                && !last.calls.iter().any(|(result, _)| is_read(result))
        };
        match windows.last_mut().filter(can_join) {
            Some(last) => last.calls.extend(alone.calls),
            None => windows.push(alone),
        }
        column.into()
    }
}
