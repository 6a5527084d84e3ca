//! Has the order of a window's input decide between its peers.
//!
//! The order's keys are added to the window's own, for the calls that can tell peers apart. That would change which rows
//! are peers, so the other calls stay in a window of their own. A call that does both, such as `last_value` over a RANGE,
//! has its frame's ends found first, as row numbers. A frame that excludes peers is not one range of those, so its window
//! is given [`Window::tie_breakers`].

use expr::{Aggregate, AggregateFunction, Column, Expr, SortKey};
use model::Type;
use plan::logical::Logical;
use plan::{Frame, FrameBound, FrameExclusion, FrameUnits, RowOrder, Window, WindowCall, WindowFunction};

use super::{Pass, append, ascending, is_windowed_by};

type Calls = Vec<(Column, WindowCall)>;

impl Pass<'_> {
    /// As in PostgreSQL, the rows leave in the order of their partitions, then of the window, and then as they came.
    pub(super) fn window(&mut self, node: &mut Logical, is_wanted: bool) -> Vec<SortKey> {
        let Logical::Window { input, window } = node else { unreachable!("the caller matched a window") };
        if window.has_volatile_keys() {
            self.visit(input, false);
            if !is_wanted {
                return Vec::new();
            }
            // Its keys cannot be computed again.
            let (number, call) = self.row_number();
            window.calls.push((number, call));
            return window.partition_by.iter().cloned().chain([number.into()]).map(ascending).collect();
        }
        let order = self.orders.of(input);
        let own_keys = window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.expr));
        let follows_input = match order {
            RowOrder::Written => true,
            RowOrder::Windowed => window.order_by.is_empty() || is_windowed_by(input, own_keys.cloned().collect()),
            RowOrder::Positional => window.order_by.is_empty() || is_wanted,
            RowOrder::Unspecified => false,
        };
        // Whoever reads these rows must take peers in the order in which the calls did.
        let is_reader = window.calls.iter().any(|(_, call)| tells_peers_apart(call)) && (follows_input || is_wanted);
        let earlier = self.visit(input, follows_input && (is_reader || is_wanted));
        // Partitions ascend, unless their key is among those of the ORDER BY too.
        let direction = |key: &Expr| window.order_by.iter().find(|it| it.expr == *key).cloned();
        let mut keys: Vec<_> =
            window.partition_by.iter().map(|key| direction(key).unwrap_or(ascending(key.clone()))).collect();
        if is_reader {
            let number;
            (*node, number) = self.with_ties_broken(input.take(), window.clone(), earlier);
            keys.push(ascending(number.into()));
        } else {
            append(&mut keys, window.order_by.clone());
            append(&mut keys, earlier);
        }
        if is_wanted { keys } else { Vec::new() }
    }

    /// Returns the windows that replace this one, and the column that numbers the rows of each partition.
    fn with_ties_broken(&mut self, input: Logical, window: Window, earlier: Vec<SortKey>) -> (Logical, Column) {
        let Window { partition_by, order_by, calls, .. } = window;
        let mut by_rows = Calls::new();
        let mut by_peers = Calls::new();
        let mut by_numbers = Calls::new();
        let mut tie_breakers = Vec::new();
        let existing = calls.iter().find(|(_, call)| call.function == WindowFunction::RowNumber).map(|call| call.0);
        let number = existing.unwrap_or_else(|| {
            by_rows.push(self.row_number());
            by_rows[0].0
        });
        for (result, mut call) in calls {
            let excludes_peers = matches!(call.frame.exclusion, FrameExclusion::Group | FrameExclusion::Ties);
            if !tells_peers_apart(&call) {
                by_peers.push((result, call));
            } else if call.looks_at_peers() && excludes_peers {
                tie_breakers = vec![ascending(number.into())];
                by_peers.push((result, call));
            } else if !call.looks_at_peers() {
                by_rows.push((result, call));
            } else if order_by.is_empty() {
                call.frame = Frame { units: FrameUnits::Rows, end: FrameBound::Unbounded, ..call.frame };
                call.frame.start = FrameBound::Unbounded;
                by_rows.push((result, call));
            } else {
                call.frame = self.frame_of_numbers(call.frame, number, &mut by_peers);
                by_numbers.push((result, call));
            }
        }
        let mut all_keys = order_by.clone();
        append(&mut all_keys, earlier);
        let windows = [
            (all_keys, Vec::new(), by_rows),
            (order_by, tie_breakers, by_peers),
            (vec![ascending(number.into())], Vec::new(), by_numbers),
        ];
        let add = |plan, (order_by, tie_breakers, calls)| {
            let window = Window { partition_by: partition_by.clone(), order_by, calls, tie_breakers };
            Logical::Window { input: Box::new(plan), window }
        };
        (windows.into_iter().filter(|(.., calls)| !calls.is_empty()).fold(input, add), number)
    }

    /// The same frame, for a window that is ordered by `number`. The calls that find its ends are added to `calls`.
    fn frame_of_numbers(&mut self, frame: Frame, number: Column, calls: &mut Calls) -> Frame {
        let open = Frame { units: frame.units, end: FrameBound::Unbounded, ..Frame::default() };
        let mut edge = |function, frame: Frame, if_empty| {
            if frame == open {
                return FrameBound::Unbounded;
            }
            let edge = self.columns.add("frame_edge", Type::Int8);
            let function = WindowFunction::Aggregate(Aggregate::new(function, vec![number.into()], Type::Int8));
            calls.push((edge, WindowCall { function, frame }));
            FrameBound::Value(Expr::Coalesce(vec![edge.into(), Expr::bigint(if_empty)]))
        };
        let start = edge(AggregateFunction::Min, Frame { start: frame.start, ..open.clone() }, i64::MAX);
        let end = edge(AggregateFunction::Max, Frame { end: frame.end, ..open.clone() }, 0);
        Frame { units: FrameUnits::Range, start, end, exclusion: frame.exclusion }
    }

    /// Adds a column that counts all the rows in this order.
    pub(super) fn number_rows(&mut self, node: &mut Logical, order_by: Vec<SortKey>) -> Column {
        self.number_partitions(node, Vec::new(), order_by)
    }

    pub(super) fn number_partitions(
        &mut self,
        node: &mut Logical,
        partition_by: Vec<Expr>,
        order_by: Vec<SortKey>,
    ) -> Column {
        let (number, call) = self.row_number();
        let window = Window { partition_by, order_by, calls: vec![(number, call)], ..Window::default() };
        *node = Logical::Window { input: Box::new(node.take()), window };
        number
    }

    fn row_number(&mut self) -> (Column, WindowCall) {
        let call = WindowCall { function: WindowFunction::RowNumber, frame: Frame::default() };
        (self.columns.add("row_number", Type::Int8), call)
    }
}

/// Whether its result may depend on the order of rows that have equal sort keys.
fn tells_peers_apart(WindowCall { function, frame }: &WindowCall) -> bool {
    use WindowFunction::*;
    match function {
        Rank | DenseRank | PercentRank | CumeDist => false,
        RowNumber
        | Ntile(_)
        | Lag { .. }
        | Lead { .. }
        | FirstValue(_)
        | LastValue(_)
        | NthValue(..)
        | OfValues(..) => true,
        Aggregate(aggregate) => {
            let is_whole = frame.start == FrameBound::Unbounded && frame.end == FrameBound::Unbounded;
            aggregate.is_swayed_by_order() || frame.units == FrameUnits::Rows && !is_whole
        }
    }
}
