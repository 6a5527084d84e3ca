//! The window functions. Each works out positions on the tape for a stretch of rows, and then makes one column.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::Int32Type;
use expr::{AggregateFunction, Expr, SortKey};
use memory::Account;
use model::{Layout, Result, SqlError, SqlState, Value};
use plan::{OfValues, WindowCall, WindowFunction};

use super::concatenation::FrameConcatenation;
use super::frame::{FrameFinder, FrameRule, Spans, Stretch};
use super::slider::{FrameAggregate, Inputs};
use crate::operators::aggregate::fold::Signature;
use crate::operators::aggregate::{Accumulators, GroupIds, Membership, guarded};
use crate::rowset::key::Order;
use crate::rowset::projection::Projection;
use crate::rowset::tape::{NOWHERE, Tape};

/// What a tape lacks of its one partition, when that is [cut into pieces](super::pieces). A whole partition lacks nothing.
#[derive(Default)]
pub struct Omitted {
    /// How many of the rows before those that are computed are not on the tape, and how many of those after.
    pub rows_before: usize,
    pub rows_after: usize,
    /// All the groups of peers before the rows that are computed, on the tape or not.
    pub peer_groups_before: usize,
    /// For each call, one value: its aggregate over the rows that are in every frame and not on the tape.
    pub totals: Vec<Option<ArrayRef>>,
}

/// A call, with its arguments as columns of the tape.
#[derive(Clone)]
pub struct Call {
    function: Function,
    /// Only if the function looks at its frame.
    frame: Option<FrameRule>,
    result: Layout,
}

#[derive(Clone)]
enum Function {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile(Count),
    /// `default` is `None` for NULL.
    Neighbour {
        value: usize,
        direction: isize,
        offset: Count,
        default: Option<usize>,
    },
    Nth {
        value: usize,
        n: Count,
    },
    Last {
        value: usize,
    },
    Fold(Signature, Inputs),
    OfValues(OfValues, usize),
    Concatenation {
        inputs: Inputs,
        value: usize,
        delimiter: usize,
    },
}

/// An `integer` argument. It is nearly always a constant, which need not be on the tape.
#[derive(Clone, Copy)]
enum Count {
    Constant(i32),
    Column(usize),
}

impl Count {
    fn new(expr: &Expr, tape: &mut Projection) -> Result<Self> {
        match expr {
            Expr::Literal(Value::Int(count), _) => Ok(Self::Constant(*count as i32)),
            _ => tape.add(expr).map(Self::Column),
        }
    }

    fn of_rows(self, stretch: &Stretch) -> Result<Int32Array> {
        Ok(match self {
            Self::Constant(count) => Int32Array::from_value(count, stretch.positions.len()),
            Self::Column(position) => stretch.rows.column(position).as_primitive::<Int32Type>().clone(),
        })
    }
}

impl Call {
    pub fn new(call: &WindowCall, result: Layout, order_by: &[SortKey], tape: &mut Projection) -> Result<Self> {
        use WindowFunction as Sql;
        let function = match &call.function {
            Sql::RowNumber => Function::RowNumber,
            Sql::Rank => Function::Rank,
            Sql::DenseRank => Function::DenseRank,
            Sql::PercentRank => Function::PercentRank,
            Sql::CumeDist => Function::CumeDist,
            Sql::Ntile(tiles) => Function::Ntile(Count::new(tiles, tape)?),
            Sql::Lag { value, offset, default } | Sql::Lead { value, offset, default } => Function::Neighbour {
                value: tape.add(value)?,
                direction: if matches!(call.function, Sql::Lag { .. }) { -1 } else { 1 },
                offset: Count::new(offset, tape)?,
                default: (!matches!(default, Expr::Literal(Value::Null, _))).then(|| tape.add(default)).transpose()?,
            },
            Sql::FirstValue(value) => Function::Nth { value: tape.add(value)?, n: Count::Constant(1) },
            Sql::NthValue(value, n) => Function::Nth { value: tape.add(value)?, n: Count::new(n, tape)? },
            Sql::LastValue(value) => Function::Last { value: tape.add(value)? },
            Sql::OfValues(function, value) => Function::OfValues(*function, tape.add(value)?),
            Sql::Aggregate(aggregate) => {
                let aggregate = &*crate::operators::aggregate::fold::without_widening(aggregate);
                let filter = aggregate.filter.as_ref();
                let arguments = aggregate.args.iter().map(|argument| tape.add(&guarded(argument, filter)));
                let arguments = arguments.collect::<Result<Vec<_>>>()?;
                let filter = filter.map(|filter| tape.add(filter)).transpose()?;
                let inputs = Inputs { argument: arguments.first().copied(), filter };
                match (aggregate.function, &arguments[..]) {
                    (AggregateFunction::StringAgg | AggregateFunction::ArrayAgg, &[value, delimiter]) => {
                        Function::Concatenation { inputs, value, delimiter }
                    }
                    _ => Function::Fold(
                        Signature { is_ordered: !order_by.is_empty(), ..Signature::of(aggregate) },
                        inputs,
                    ),
                }
            }
        };
        let sort_key = |tape: &mut Projection| {
            let key = Order::of_keys(order_by, tape)?.first().copied();
            key.ok_or_else(|| SqlError::internal("a RANGE frame with an offset has no sort key"))
        };
        let has_frame = matches!(
            call.function,
            Sql::FirstValue(_) | Sql::NthValue(..) | Sql::LastValue(_) | Sql::Aggregate(_) | Sql::OfValues(..)
        );
        let frame = has_frame.then(|| FrameRule::new(&call.frame, tape, sort_key)).transpose()?;
        Ok(Self { function, frame, result })
    }

    pub fn needs_peers(&self) -> bool {
        matches!(self.function, Function::Rank | Function::DenseRank | Function::PercentRank | Function::CumeDist)
            || self.frame.is_some_and(|frame| frame.needs_peers())
    }

    /// About how many blocks, other than the current one, it holds at a time.
    pub fn cursors(&self) -> usize {
        if self.frame.is_some() { 2 } else { 0 }
    }

    /// The most that one row's result can take.
    pub fn widest_result(&self, tape: &Tape) -> usize {
        let Function::Concatenation { .. } = self.function else {
            return match self.result.usual_width() {
                // A sum may have the whole digits of one term, and the places of another.
                Some(short) if self.result == Layout::Numeric => short.max(2 * tape.longest_string()),
                width => width.unwrap_or(tape.longest_string()),
            };
        };
        let largest_partition = tape.partitions().windows(2).map(|at| at[1] - at[0]).max().unwrap_or(0);
        let frame_rows = self.frame.and_then(|frame| frame.most_rows()).unwrap_or(usize::MAX);
        2 * tape.longest_string() * largest_partition.min(frame_rows)
    }

    /// The fold of a call whose frames may take in whole pieces, and whether they take those before and those after.
    fn open_fold(&self) -> Option<(Signature, Inputs, [bool; 2])> {
        let Function::Fold(signature, inputs) = self.function else { return None };
        let open_edges = self.frame?.open_edges();
        open_edges.contains(&true).then_some((signature, inputs, open_edges))
    }

    /// Whether each piece must report this call's aggregate over its interior.
    pub fn has_total(&self) -> bool {
        self.open_fold().is_some()
    }

    pub fn start_total(&self) -> Option<Result<Box<dyn FrameAggregate>>> {
        self.open_fold().map(|(signature, inputs, _)| signature.build(inputs))
    }

    /// Combines the totals that the pieces before and after one have reported, as far as its frames take them in.
    pub fn omitted_total(&self, before: &ArrayRef, after: &ArrayRef) -> Result<Option<ArrayRef>> {
        let Some((signature, _, open_edges)) = self.open_fold() else { return Ok(None) };
        let sides = [before, after].into_iter().zip(open_edges);
        let taken: Vec<_> = sides.filter(|(totals, is_open)| *is_open && !totals.is_empty()).collect();
        if taken.is_empty() {
            return Ok(None);
        }
        let mut combined = Accumulators::new(&[signature.combining()])?;
        for (totals, _) in taken {
            combined.update(0, GroupIds { ids: Membership::One(0), rows: totals.len(), groups: 1 }, Some(totals), None);
        }
        Ok(combined.finish(1)?.pop())
    }

    /// Makes it ready for the first row of a tape. `total` is its [`Self::omitted_total`].
    pub fn start(&self, total: Option<ArrayRef>, memory: &Account) -> Result<Evaluation> {
        let aggregate: Option<Box<dyn FrameAggregate>> = match self.function {
            Function::Fold(signature, inputs) => Some(signature.build(inputs)?),
            Function::Concatenation { inputs, value, delimiter } => {
                Some(Box::new(FrameConcatenation::new(inputs, [value, delimiter], self.result, memory)))
            }
            Function::OfValues(function, column) => Some(super::values::start(function, column, memory)),
            _ => None,
        };
        Ok(Evaluation {
            call: self.clone(),
            frames: self.frame.map(FrameRule::finder),
            aggregate,
            total,
            first_tile: None,
        })
    }
}

/// The state of one window function call while it is evaluated over the rows of one tape.
pub struct Evaluation {
    call: Call,
    frames: Option<FrameFinder>,
    aggregate: Option<Box<dyn FrameAggregate>>,
    total: Option<ArrayRef>,
    first_tile: Option<FirstTile>,
}

impl Evaluation {
    /// Each stretch must follow the last.
    pub fn compute(&mut self, stretch: &Stretch, omitted: &Omitted) -> Result<ArrayRef> {
        let Stretch { tape, positions, partitions, peers, .. } = stretch;
        let frames = self.frames.as_mut().map_or(Ok(Vec::new()), |frames| frames.find(stretch))?;
        let place = |(row, start): (usize, &usize)| (omitted.rows_before + row - start + 1) as i64;
        let fraction = |part: usize, whole: usize| {
            (omitted.rows_before + part) as f64 / (omitted.rows_before + whole + omitted.rows_after).max(1) as f64
        };
        let both = || peers.iter().zip(partitions.iter());
        match self.call.function {
            Function::RowNumber => Ok(self.integers(positions.clone().zip(&partitions.starts).map(place).collect())),
            Function::Rank => {
                Ok(self.integers(peers.starts.iter().copied().zip(&partitions.starts).map(place).collect()))
            }
            Function::DenseRank => Ok(self
                .integers(stretch.dense_ranks.iter().map(|rank| rank + omitted.peer_groups_before as i64).collect())),
            Function::PercentRank => {
                Ok(floats(both().map(|(peers, all)| fraction(peers.start - all.start, all.len() - 1))))
            }
            Function::CumeDist => Ok(floats(both().map(|(peers, all)| fraction(peers.end - all.start, all.len())))),
            Function::Ntile(tiles) => ntile(tiles, &mut self.first_tile, stretch, omitted),
            Function::Neighbour { value, direction, offset, default } => {
                neighbour(value, direction, &offset.of_rows(stretch)?, default, stretch)
            }
            Function::Nth { value, n } => tape.gather(value, &nth_positions(&n.of_rows(stretch)?, &frames)?),
            Function::Last { value } => {
                let last = |row| frames.iter().rev().find_map(|piece| piece.at(row).next_back()).unwrap_or(NOWHERE);
                tape.gather(value, &(0..positions.len()).map(last).collect::<Vec<_>>())
            }
            Function::Fold(..) | Function::OfValues(..) | Function::Concatenation { .. } => {
                let results = self.aggregate.as_mut().expect("an aggregate was started").compute(tape, &frames)?;
                match (&self.total, &self.call.function) {
                    (Some(total), Function::Fold(signature, _)) => add_total(*signature, &results, total),
                    _ => Ok(results),
                }
            }
        }
    }

    fn integers(&self, values: Vec<i64>) -> ArrayRef {
        debug_assert_eq!(self.call.result, Layout::I64);
        Arc::new(Int64Array::from(values))
    }
}

/// Combines each result with the one value of `total`.
fn add_total(signature: Signature, results: &ArrayRef, total: &ArrayRef) -> Result<ArrayRef> {
    let rows = results.len();
    let ids: Vec<u32> = (0..rows as u32).collect();
    let mut combined = Accumulators::new(&[signature.combining()])?;
    for values in [&model::copying::take(total, &UInt32Array::from_value(0, rows))?, results] {
        combined.update(0, GroupIds { ids: Membership::Each(&ids), rows, groups: rows }, Some(values), None);
    }
    Ok(combined.finish(rows)?.remove(0))
}

fn floats(values: impl Iterator<Item = f64>) -> ArrayRef {
    Arc::new(Float64Array::from_iter_values(values))
}

fn not_positive(state: SqlState, function: &str) -> SqlError {
    SqlError::new(state, format!("argument of {function} must be greater than zero"))
}

/// The first row of a partition whose argument of `ntile` is not NULL.
#[derive(Clone, Copy)]
struct FirstTile {
    position: usize,
    tiles: usize,
}

/// As in PostgreSQL, the tiles begin at that row, and are sized as if they began at the partition's first. Rows left over
/// go one each to the first tiles.
fn ntile(tiles: Count, first: &mut Option<FirstTile>, stretch: &Stretch, omitted: &Omitted) -> Result<ArrayRef> {
    let is_constant = matches!(tiles, Count::Constant(_));
    let tile = |((position, partition), tiles): ((usize, Range<usize>), Option<i32>)| {
        if first.is_none_or(|first| first.position < partition.start) {
            let Some(tiles) = tiles else { return Ok(None) };
            if tiles <= 0 {
                return Err(not_positive(SqlState::INVALID_ARGUMENT_FOR_NTILE, "ntile"));
            }
            // Of a partition that is cut into pieces, the first rows on the tape are not computed.
            let position = if is_constant { partition.start } else { position };
            *first = Some(FirstTile { position, tiles: tiles as usize });
        }
        let first = first.expect("it has just been found");
        let row = omitted.rows_before + position - first.position;
        let rows = omitted.rows_before + partition.len() + omitted.rows_after;
        let size = rows / first.tiles;
        let larger = rows % first.tiles;
        Ok(Some(1 + if row < larger * (size + 1) { row / (size + 1) } else { (row - larger) / size } as i32))
    };
    let tiles = tiles.of_rows(stretch)?;
    let rows = stretch.positions.clone().zip(stretch.partitions.iter());
    Ok(Arc::new(rows.zip(&tiles).map(tile).collect::<Result<Int32Array>>()?))
}

fn neighbour(
    value: usize,
    direction: isize,
    offsets: &Int32Array,
    default: Option<usize>,
    stretch: &Stretch,
) -> Result<ArrayRef> {
    let target = |((position, partition), &offset): ((usize, Range<usize>), &i32)| {
        let target = position.wrapping_add_signed(direction * offset as isize);
        if target.wrapping_sub(partition.start) < partition.len() { target } else { NOWHERE }
    };
    let rows = stretch.positions.clone().zip(stretch.partitions.iter());
    let mut targets: Vec<usize> = rows.zip(offsets.values()).map(target).collect();
    if let Some(nulls) = offsets.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| targets[row] = NOWHERE);
    }
    let values = stretch.tape.gather(value, &targets)?;
    let Some(default) = default else { return Ok(values) };
    let is_outside = BooleanBuffer::collect_bool(targets.len(), |row| targets[row] == NOWHERE && offsets.is_valid(row));
    Ok(zip(&BooleanArray::from(is_outside), stretch.rows.column(default), &values)?)
}

fn nth_positions(n: &Int32Array, frames: &[Spans]) -> Result<Vec<usize>> {
    let position = |(row, n): (usize, Option<i32>)| match n {
        None => Ok(NOWHERE),
        Some(..=0) => Err(not_positive(SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE, "nth_value")),
        Some(n) => Ok(frames.iter().flat_map(|piece| piece.at(row)).nth(n as usize - 1).unwrap_or(NOWHERE)),
    };
    n.iter().enumerate().map(position).collect()
}
