//! Window functions that share a partitioning and an order.

use expr::{Aggregate, Column, Expr, SortKey};

/// Adds one column to each row for each call.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Window {
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortKey>,
    pub calls: Vec<(Column, WindowCall)>,
    /// The order of peers among themselves. They stay peers.
    pub tie_breakers: Vec<SortKey>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub frame: Frame,
}

/// Counts and offsets are `Int4` expressions.
#[derive(Clone, Debug, PartialEq)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile(Expr),
    Lag {
        value: Expr,
        offset: Expr,
        default: Expr,
    },
    Lead {
        value: Expr,
        offset: Expr,
        default: Expr,
    },
    FirstValue(Expr),
    LastValue(Expr),
    NthValue(Expr, Expr),
    /// Neither DISTINCT nor ordered.
    Aggregate(Aggregate),
    OfValues(OfValues, Expr),
}

/// A function of those values in a frame that are not NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OfValues {
    /// `n` is at least 1.
    Nth {
        n: u32,
        from_end: bool,
    },
    CountDistinct,
    /// Of `float8`s.
    Median,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub units: FrameUnits,
    pub start: FrameBound,
    pub end: FrameBound,
    pub exclusion: FrameExclusion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameUnits {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FrameBound {
    /// The partition's first row as a start, and its last as an end.
    Unbounded,
    CurrentRow,
    /// For ROWS and GROUPS: this many after the current one, or before it if negative.
    Offset(i64),
    /// For RANGE: the value at which the one sort key meets the bound, such as `day - 7`. It has the key's type.
    Value(Expr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameExclusion {
    NoOthers,
    CurrentRow,
    Group,
    Ties,
}

impl Frame {
    /// Whether an edge is found by comparing the sort key with a value.
    pub fn has_value_bound(&self) -> bool {
        [&self.start, &self.end].iter().any(|bound| matches!(bound, FrameBound::Value(_)))
    }
}

impl Default for Frame {
    fn default() -> Self {
        let start = FrameBound::Unbounded;
        let end = FrameBound::CurrentRow;
        Self { units: FrameUnits::Range, start, end, exclusion: FrameExclusion::NoOthers }
    }
}

/// Defines `exprs` and `exprs_mut`, which differ only in their borrows.
macro_rules! exprs {
    ($exprs:ident, $iter:ident $(, $mut:tt)?) => {
        pub fn $exprs(&$($mut)? self) -> Vec<&$($mut)? Expr> {
            let mut exprs: Vec<_> = self.partition_by.$iter().collect();
            exprs.extend(self.order_by.$iter().map(|key| &$($mut)? key.expr));
            exprs.extend(self.tie_breakers.$iter().map(|key| &$($mut)? key.expr));
            for (_, WindowCall { function, frame }) in &$($mut)? self.calls {
                use WindowFunction::*;
                match function {
                    RowNumber | Rank | DenseRank | PercentRank | CumeDist => {}
                    Ntile(arg) | FirstValue(arg) | LastValue(arg) | OfValues(_, arg) => exprs.push(arg),
                    NthValue(value, n) => exprs.extend([value, n]),
                    Lag { value, offset, default } | Lead { value, offset, default } => {
                        exprs.extend([value, offset, default]);
                    }
                    Aggregate(aggregate) => exprs.extend(aggregate.$exprs()),
                }
                for bound in [&$($mut)? frame.start, &$($mut)? frame.end] {
                    if let FrameBound::Value(value) = bound {
                        exprs.push(value);
                    }
                }
            }
            exprs
        }
    };
}

impl Window {
    exprs!(exprs, iter);
    exprs!(exprs_mut, iter_mut, mut);

    /// The results of the calls that must be made even if nothing uses them.
    pub fn unconditional_results(&self) -> Vec<Column> {
        let alone = |call: &(Column, WindowCall)| Window { calls: vec![call.clone()], ..Window::default() };
        let calls = self.calls.iter().filter(|call| alone(call).exprs().into_iter().any(Expr::runs_even_if_unused));
        calls.map(|(column, _)| *column).collect()
    }

    /// If a partition can be cut along its order and computed in pieces: how many rows from each end of every other
    /// piece that takes, besides counts and totals of the rows between. It is at least 1.
    pub fn edge_rows(&self) -> Option<u32> {
        let reach = self.calls.iter().try_fold(1, |most, (_, call)| Some(call.reach()?.max(most)))?;
        u32::try_from(reach).ok().filter(|_| self.tie_breakers.is_empty())
    }

    /// The call's aggregate, if it is the same for all the rows of a partition and can be computed in parts.
    pub fn total_of<'a>(&self, call: &'a WindowCall) -> Option<&'a Aggregate> {
        let (WindowFunction::Aggregate(aggregate), Frame { units, start, end, exclusion }) =
            (&call.function, &call.frame)
        else {
            return None;
        };
        let all_are_peers = self.order_by.is_empty() && *units != FrameUnits::Rows;
        let is_open =
            |bound: &FrameBound| *bound == FrameBound::Unbounded || *bound == FrameBound::CurrentRow && all_are_peers;
        let is_whole = is_open(start) && is_open(end) && *exclusion == FrameExclusion::NoOthers;
        (is_whole && aggregate.is_decomposable()).then_some(aggregate)
    }

    /// Whether any result depends on which rows have equal sort keys.
    pub fn looks_at_peers(&self) -> bool {
        self.calls.iter().any(|(_, call)| call.looks_at_peers())
    }

    pub fn has_volatile_keys(&self) -> bool {
        self.partition_by.iter().chain(self.order_by.iter().map(|key| &key.expr)).any(Expr::is_volatile)
    }
}

impl WindowFunction {
    pub fn is_rank(&self) -> bool {
        matches!(self, Self::RowNumber | Self::Rank | Self::DenseRank)
    }
}

impl WindowCall {
    pub fn looks_at_peers(&self) -> bool {
        use WindowFunction::*;
        let WindowCall { function, frame } = self;
        match function {
            RowNumber | Ntile(_) | Lag { .. } | Lead { .. } => false,
            Rank | DenseRank | PercentRank | CumeDist => true,
            FirstValue(_) | LastValue(_) | NthValue(..) | Aggregate(_) | OfValues(..) => {
                let is_whole = frame.start == FrameBound::Unbounded && frame.end == FrameBound::Unbounded;
                frame.units != FrameUnits::Rows && !is_whole
                    || matches!(frame.exclusion, FrameExclusion::Group | FrameExclusion::Ties)
            }
        }
    }

    /// How far into a neighbouring piece it may need single rows, if there is a limit to that.
    fn reach(&self) -> Option<u64> {
        use WindowFunction::*;
        let constant = |count: &Expr| match count {
            Expr::Literal(count, _) => u64::try_from(count.as_int()?.unsigned_abs()).ok(),
            _ => None,
        };
        let Frame { units, start, end, .. } = &self.frame;
        let of_bound = |bound: &FrameBound| match bound {
            FrameBound::Unbounded | FrameBound::CurrentRow => Some(0),
            FrameBound::Offset(rows) if *units == FrameUnits::Rows => Some(rows.unsigned_abs()),
            FrameBound::Offset(_) | FrameBound::Value(_) => None,
        };
        let of_frame = || Some(of_bound(start)?.max(of_bound(end)?));
        match &self.function {
            RowNumber | Rank | DenseRank | PercentRank | CumeDist => Some(1),
            Ntile(tiles) => constant(tiles).map(|_| 1),
            Lag { offset, .. } | Lead { offset, .. } => constant(offset),
            FirstValue(_) | LastValue(_) => of_frame()?.checked_add(1),
            NthValue(_, n) => of_frame()?.checked_add(constant(n)?),
            Aggregate(aggregate) if [start, end].contains(&&FrameBound::Unbounded) => {
                of_frame().filter(|_| aggregate.combines_exactly())
            }
            Aggregate(_) => of_frame(),
            OfValues(..) => None,
        }
    }
}
