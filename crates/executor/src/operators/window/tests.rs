//! Window functions against their definitions, in ample memory and in the least.

use std::ops::Range;

use expr::{Aggregate, AggregateFunction, Expr, SortKey};
use model::{SqlState, Type, Value};
use plan::{Frame, FrameBound, FrameExclusion, FrameUnits, WindowCall, WindowFunction};
use rand::prelude::*;

use super::*;
use crate::operators::aggregate::reference::{self, evaluate};
use crate::rowset::samples::*;

/// The columns of a random sample.
const PARTITION: usize = 0;
const KEY: usize = 1;
const VALUE: usize = 2;
const DEFAULT: usize = 3;
const COUNT: usize = 4;
const FLAG: usize = 5;
/// The key less and plus a distance.
const BELOW: usize = 6;
const ABOVE: usize = 7;

fn integer(value: i128) -> Expr {
    Expr::Literal(Value::Int(value), Type::Int4)
}

/// Outputs the input's columns and then the calls', in the window's order. One worker keeps peers in their order.
fn windowed(sample: &Sample, order_by: &[SortKey], calls: &[(Type, WindowCall)], setup: &Setup) -> Result<Vec<Row>> {
    let calls: Vec<_> = calls.iter().enumerate().map(|(n, (ty, call))| (sample.result(n, *ty), call.clone())).collect();
    let columns = sample.columns.iter().copied().chain(calls.iter().map(|(column, _)| *column)).collect();
    let spec = plan::Window {
        partition_by: vec![sample.columns[PARTITION].into()],
        order_by: order_by.to_vec(),
        calls,
        tie_breakers: Vec::new(),
    };
    let mut rows = sample.run(window(&sample.node(Operator::Window(spec), columns), setup)?, setup.workers)?;
    rows.sort_by(|a, b| compare(a, b, &[ascending(sample.columns[PARTITION])]));
    Ok(rows)
}

/// One partition's rows in order, and each one's group of peers.
struct Partition<'a> {
    rows: &'a [Row],
    groups: Vec<i64>,
    order_by: &'a [SortKey],
}

impl Partition<'_> {
    fn peers(&self, row: usize) -> Range<usize> {
        let group = self.groups[row];
        self.groups.partition_point(|&other| other < group)..self.groups.partition_point(|&other| other <= group)
    }

    fn frame(&self, frame: &Frame, row: usize) -> Vec<&Row> {
        let number = |row: usize| if frame.units == FrameUnits::Rows { row as i64 } else { self.groups[row] };
        let against = |bound: &FrameBound, other: usize| match bound {
            FrameBound::Unbounded => std::cmp::Ordering::Equal,
            FrameBound::CurrentRow => number(other).cmp(&number(row)),
            FrameBound::Offset(offset) => number(other).cmp(&number(row).saturating_add(*offset)),
            FrameBound::Value(bound) => {
                compare_values(&self.rows[other][KEY], &evaluate(bound, &self.rows[row]), &self.order_by[0])
            }
        };
        let is_excluded = |other: usize| match frame.exclusion {
            FrameExclusion::NoOthers => false,
            FrameExclusion::CurrentRow => other == row,
            FrameExclusion::Group => self.groups[other] == self.groups[row],
            FrameExclusion::Ties => self.groups[other] == self.groups[row] && other != row,
        };
        let is_in = |&other: &usize| {
            against(&frame.start, other).is_ge() && against(&frame.end, other).is_le() && !is_excluded(other)
        };
        (0..self.rows.len()).filter(is_in).map(|other| &self.rows[other]).collect()
    }

    fn result(&self, WindowCall { function, frame }: &WindowCall, row: usize) -> Value {
        use WindowFunction::*;
        let rows = self.rows.len();
        let this = &self.rows[row];
        let of = |value: &Expr, row: Option<&&Row>| row.map_or(Value::Null, |row| evaluate(value, row));
        match function {
            RowNumber => Value::Int(row as i128 + 1),
            Rank => Value::Int(self.peers(row).start as i128 + 1),
            DenseRank => Value::Int(i128::from(self.groups[row]) + 1),
            PercentRank => Value::Float(self.peers(row).start as f64 / (rows - 1).max(1) as f64),
            CumeDist => Value::Float(self.peers(row).end as f64 / rows as f64),
            Ntile(tiles) => {
                let tiles = evaluate(tiles, this).as_int().unwrap() as usize;
                let mut distributed: Vec<_> = (0..rows).map(|row| row % tiles + 1).collect();
                Value::Int(*distributed.select_nth_unstable(row).1 as i128)
            }
            Lag { value, offset, default } | Lead { value, offset, default } => {
                let Some(offset) = evaluate(offset, this).as_int() else { return Value::Null };
                let target = row as i128 + if matches!(function, Lag { .. }) { -offset } else { offset };
                self.rows.get(target as usize).map_or_else(|| evaluate(default, this), |row| evaluate(value, row))
            }
            FirstValue(value) => of(value, self.frame(frame, row).first()),
            OfValues(..) => unreachable!("the fuzzer compares it with PostgreSQL"),
            LastValue(value) => of(value, self.frame(frame, row).last()),
            NthValue(value, n) => {
                of(value, self.frame(frame, row).get(evaluate(n, this).as_int().unwrap() as usize - 1))
            }
            Aggregate(aggregate) => reference::aggregate(aggregate, &self.frame(frame, row)),
        }
    }
}

fn random_frame(sample: &Sample, reach: i64, random: &mut StdRng) -> Frame {
    let units = *[FrameUnits::Rows, FrameUnits::Range, FrameUnits::Groups].choose(random).unwrap();
    let mut bound = || match random.random_range(0..5) {
        0 => FrameBound::Unbounded,
        1 => FrameBound::CurrentRow,
        _ if units == FrameUnits::Range => {
            FrameBound::Value(sample.columns[*[BELOW, ABOVE].choose(random).unwrap()].into())
        }
        2 => FrameBound::Offset(*[-i64::MAX, -1, 0, 2, i64::MAX].choose(random).unwrap()),
        _ => FrameBound::Offset(random.random_range(-reach..=reach)),
    };
    let start = bound();
    let end = bound();
    use FrameExclusion::*;
    Frame { units, start, end, exclusion: *[NoOthers, NoOthers, CurrentRow, Group, Ties].choose(random).unwrap() }
}

fn random_call(sample: &Sample, reach: i64, with_strings: bool, random: &mut StdRng) -> (Type, WindowCall) {
    use WindowFunction::*;
    let column = |position: usize| Expr::from(sample.columns[position]);
    let value = column(VALUE);
    let ty = sample.columns[VALUE].ty;
    let n = integer(random.random_range(1..=reach).into());
    let offset = if random.random() { column(COUNT) } else { n.clone() };
    let default = if random.random() { column(DEFAULT) } else { Expr::null(ty) };
    let (ty, function) = match random.random_range(0..22) {
        0 => (Type::Int8, RowNumber),
        1 => (Type::Int8, Rank),
        2 => (Type::Int8, DenseRank),
        3 => (Type::Float8, PercentRank),
        4 => (Type::Float8, CumeDist),
        5 => (Type::Int4, Ntile(n)),
        6 => (ty, Lag { value, offset, default }),
        7 => (ty, Lead { value, offset, default }),
        8 => (ty, FirstValue(value)),
        9 => (ty, LastValue(value)),
        10 => (ty, NthValue(value, n)),
        _ => {
            use AggregateFunction::*;
            let functions = &[Count, Sum, Min, Max, BitOr, StringAgg][..5 + usize::from(with_strings)];
            let typed =
                functions.iter().filter_map(|&function| Some((function, reference::result_type(function, ty)?)));
            let (function, ty) = typed.choose(random).unwrap();
            let args = if function == StringAgg { vec![value, column(DEFAULT)] } else { vec![value] };
            let filter = random.random_bool(0.3).then(|| column(FLAG));
            (ty, Aggregate(expr::Aggregate { filter, ..expr::Aggregate::new(function, args, ty) }))
        }
    };
    (ty, WindowCall { function, frame: random_frame(sample, reach, random) })
}

/// Checks random calls against their definitions, for about 300 of the rows.
fn check_random_calls(seed: u64, rows: usize, partitions: i64, reach: i64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let value = TYPES[seed as usize % 11];
    let keys = *[3, reach, 8 * reach].choose(random).unwrap();
    let partition = (TYPES[seed as usize / 2 % 11], partitions);
    let columns = [partition, (Type::Int4, keys), (value, 5000), (value, 3), (Type::Int4, 7), (Type::Bool, 2)];
    let Sample { rows: cells, .. } = Sample::random(&columns, rows, random);
    let distance = random.random_range(0..=i128::from(keys) / 3);
    let with_bounds = |mut row: Row| {
        row[COUNT] = row[COUNT].as_int().map_or(Value::Null, |count| Value::Int(count % 4));
        let bounds = [-distance, distance].map(|by| row[KEY].as_int().map_or(Value::Null, |key| Value::Int(key + by)));
        [row, bounds.to_vec()].concat()
    };
    let types: Vec<_> = columns.iter().map(|&(ty, _)| ty).chain([Type::Int8; 2]).collect();
    let sample = Sample::of_rows(&types, cells.into_iter().map(with_bounds));
    let order_by = [random_key(sample.columns[KEY], random)];
    let calls: Vec<_> =
        (0..8).map(|_| random_call(&sample, reach, rows < 1000 * partitions as usize, random)).collect();

    let by_partition = [ascending(sample.columns[PARTITION])];
    let mut sorted = sample.rows.clone();
    sorted.sort_by(|a, b| compare(a, b, &by_partition).then_with(|| compare(a, b, &order_by)));
    let mut checked = Vec::new();
    let mut expected = Vec::new();
    let mut position = 0;
    for members in sorted.chunk_by(|a, b| compare(a, b, &by_partition).is_eq()) {
        let peers = members.chunk_by(|a, b| compare(a, b, &order_by).is_eq());
        let groups = peers.zip(0..).flat_map(|(peers, group)| vec![group; peers.len()]).collect();
        let partition = Partition { rows: members, groups, order_by: &order_by };
        for row in (0..members.len()).filter(|_| random.random_range(0..rows) < 300) {
            checked.push(position + row);
            expected.push(
                [members[row].clone(), calls.iter().map(|(_, call)| partition.result(call, row)).collect()].concat(),
            );
        }
        position += members.len();
    }
    for budget in BUDGETS {
        let actual = windowed(&sample, &order_by, &calls, &setup(budget, 1)).unwrap();
        assert_eq!(actual.len(), rows);
        assert_same(&checked.iter().map(|&row| actual[row].clone()).collect::<Vec<_>>(), &expected, &(seed, &calls));
    }
}

#[test]
fn every_function_and_frame_agrees_with_its_definition() {
    (0..330).for_each(|seed| check_random_calls(seed, [0, 1, 30, 300, 300][seed as usize % 5], 3, 12));
}

#[test]
fn many_small_partitions_are_computed_together() {
    (4..26)
        .filter(|seed| ![0, 5, 6].contains(&(seed / 2 % 11)))
        .for_each(|seed| check_random_calls(seed, 30_000, 3000, 3));
}

#[test]
fn frames_that_span_many_blocks_are_read_from_disk() {
    (0..22).for_each(|seed| check_random_calls(seed, 20_000, 1, 9000));
}

#[test]
fn a_partition_far_beyond_memory_stays_within_the_minimum() {
    let rows = 600_000;
    let sample =
        Sample::of_rows(&[Type::Int4, Type::Int4], (0..rows).map(|n| vec![Value::Int(1), Value::Int(n * 7919 % rows)]));
    let key = sample.columns[KEY];
    let sum = WindowFunction::Aggregate(Aggregate::new(AggregateFunction::Sum, vec![key.into()], Type::Int8));
    let onward = Frame { start: FrameBound::CurrentRow, end: FrameBound::Unbounded, ..Frame::default() };
    let calls = [Frame::default(), onward].map(|frame| (Type::Int8, WindowCall { function: sum.clone(), frame }));
    let setup = setup(0, 2);
    let sums = |n: i128| [1, n, n * (n + 1) / 2, (rows - n) * (rows + n - 1) / 2].map(Value::Int).to_vec();
    assert_same(
        &windowed(&sample, &[ascending(key)], &calls, &setup).unwrap(),
        &(0..rows).map(sums).collect::<Vec<_>>(),
        &"",
    );
    assert!(setup.memory.peak_bytes() <= minimum_memory(&sample.node(Operator::ClientData, Vec::new())));
}

#[test]
fn counts_that_are_not_positive_fail_as_in_postgresql() {
    let sample = Sample::of_rows(&[Type::Int4], [vec![Value::Int(1)]]);
    let cases = [
        (WindowFunction::Ntile(integer(0)), SqlState::INVALID_ARGUMENT_FOR_NTILE),
        (WindowFunction::NthValue(integer(1), integer(-1)), SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE),
    ];
    for (function, state) in cases {
        let calls = [(Type::Int4, WindowCall { function, frame: Frame::default() })];
        assert_eq!(windowed(&sample, &[], &calls, &setup(0, 1)).unwrap_err().state, state);
    }
}
