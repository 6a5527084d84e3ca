//! Times aggregation, sorting and windows on one thread, under several memory budgets.
//!
//! `cargo bench --bench operators [part of a case's name]`

use std::sync::Arc;
use std::time::Duration;

use arrow::array::*;
use criterion::{BenchmarkId, Criterion, SamplingMode, Throughput, criterion_group, criterion_main};
use expr::{Aggregate, AggregateFunction, Column, ColumnId, Expr, SortKey};
use ledgerline_executor::operator::Setup;
use ledgerline_executor::{aggregate, sort, window};
use memory::Account;
use model::batch::BATCH_ROWS;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Result, Type, Value};
use plan::physical::{Node, NodeId, Operator};
use plan::{Frame, FrameBound, FrameUnits, Window, WindowCall, WindowFunction};
use xxhash_rust::xxh3::xxh3_64;

const ROWS: u64 = 4 << 20;
const BUDGETS_MIB: [usize; 3] = [128, 8, 2];

struct Input {
    columns: Vec<Column>,
    arrays: Vec<ArrayRef>,
}

impl Input {
    fn add(&mut self, ty: Type, array: impl Array + 'static) -> Column {
        self.columns.push(Column { id: ColumnId(self.columns.len() as u32), ty });
        self.arrays.push(Arc::new(array));
        self.columns[self.columns.len() - 1]
    }

    fn bigints(&mut self, value: impl Fn(u64) -> u64) -> Column {
        self.add(Type::Int8, Int64Array::from_iter_values((0..ROWS).map(|row| value(row) as i64)))
    }

    fn integers(&mut self, value: impl Fn(u64) -> u64) -> Column {
        self.add(Type::Int4, Int32Array::from_iter_values((0..ROWS).map(|row| value(row) as i32)))
    }

    /// Positions in a column of `values` strings, `distinct` of them different, as a join outputs.
    fn dictionary(&mut self, values: u64, distinct: u64, position: impl Fn(u64) -> u64) -> Column {
        let strings = StringArray::from_iter_values((0..values).map(|value| format!("category {}", value % distinct)));
        let keys = UInt32Array::from_iter_values((0..ROWS).map(|row| (position(row) % values) as u32));
        self.add(Type::Text, TextDictionary::new(keys, &DictionaryValues::new(&strings)).unwrap().into_array())
    }
}

fn random(salt: u64, below: u64) -> impl Fn(u64) -> u64 {
    move |row| xxh3_64(&(row ^ salt << 40).to_le_bytes()) % below
}

fn result(n: usize, ty: Type) -> Column {
    Column { id: ColumnId(1000 + n as u32), ty }
}

fn ascending(columns: &[Column]) -> Vec<SortKey> {
    columns.iter().map(|&column| SortKey { expr: column.into(), descending: false, nulls_first: false }).collect()
}

fn sum(value: Column) -> Aggregate {
    Aggregate::new(AggregateFunction::Sum, vec![value.into()], Type::Decimal { precision: 38, scale: 0 })
}

fn grouping(keys: &[Column], aggregates: &[Aggregate]) -> (Operator, Vec<Column>) {
    let aggregates: Vec<_> =
        aggregates.iter().enumerate().map(|(n, call)| (result(n, call.ty), call.clone())).collect();
    let columns = keys.iter().copied().chain(aggregates.iter().map(|(column, _)| *column)).collect();
    (Operator::Aggregate { keys: keys.to_vec(), aggregates, partial: false }, columns)
}

fn over(
    partition: Column,
    order: &[Column],
    function: WindowFunction,
    frame: Frame,
    ty: Type,
) -> (Operator, Vec<Column>) {
    let calls = vec![(result(0, ty), WindowCall { function, frame })];
    let window =
        Window { partition_by: vec![partition.into()], order_by: ascending(order), calls, ..Window::default() };
    (Operator::Window(window), vec![partition, result(0, ty)])
}

fn cases(input: &mut Input) -> Vec<(&'static str, (Operator, Vec<Column>))> {
    let value = input.bigints(random(1, 100_000));
    let year = input.integers(|row| 2025 + 2 * row / ROWS);
    let day = input.integers(|row| 365 * row / ROWS);
    let (industry, tier) =
        (input.dictionary(100_000, 8, random(2, 100_000)), input.dictionary(100_000, 3, random(2, 100_000)));
    let sparse = input.bigints(|row| random(3, 1000)(row) << 30);
    let (medium, unique) = (input.bigints(random(4, 200_000)), input.bigints(random(5, u64::MAX)));
    // Three batches in a row have the same keys.
    let near = |row: u64| row / (3 * 4096) * 4096 + row % 4096;
    let (clustered, owner) = (input.bigints(|row| 24 * near(row)), input.integers(|row| random(6, 100_000)(near(row))));
    let currency = input.dictionary(5, 5, near);
    let (tens, serial) = (input.bigints(|row| (row + random(7, 20_000)(row)) / 10), input.bigints(|row| row));
    let only = input.integers(|_| 1);
    let names = StringArray::from_iter_values((0..ROWS).map(|row| format!("Customer#{:09}", random(8, 1 << 20)(row))));
    let name = input.add(Type::Text, names);
    let float = input
        .add(Type::Float8, Float64Array::from_iter_values((0..ROWS).map(|row| random(9, 100_000)(row) as f64 / 100.0)));

    let totals = [Aggregate::count_rows(), sum(value)];
    let half = vec![Expr::Literal(Value::Float(0.5), Type::Float8)];
    let median = Aggregate {
        order_by: ascending(&[float]),
        ..Aggregate::new(AggregateFunction::PercentileCont, half, Type::Float8)
    };
    let sorting = |keys: &[Column], limit| (Operator::Sort { keys: ascending(keys), limit }, vec![keys[0], value]);
    let offset = Expr::Literal(Value::Int(1), Type::Int4);
    let lag = WindowFunction::Lag { value: value.into(), offset, default: Expr::null(Type::Int8) };
    let least = WindowFunction::Aggregate(Aggregate::new(AggregateFunction::Min, vec![value.into()], Type::Int8));
    let sliding = Frame { units: FrameUnits::Rows, start: FrameBound::Offset(-1000), ..Frame::default() };
    let total = WindowFunction::Aggregate(sum(value));
    vec![
        ("group: no keys", grouping(&[], &totals)),
        ("group: 48 by two texts and a year", grouping(&[industry, tier, year], &totals)),
        ("group: 1,000 sparse", grouping(&[sparse], &totals)),
        ("group: 200,000 random", grouping(&[medium], &totals)),
        ("group: 1.4M clustered, 3 keys", grouping(&[clustered, owner, currency], &totals)),
        ("group: 1M names", grouping(&[name], &totals)),
        ("group: all unique", grouping(&[unique], &totals)),
        ("group: medians of 3", grouping(&[tier], &[median])),
        ("sort: random bigint", sorting(&[unique], None)),
        ("sort: already in order", sorting(&[serial], None)),
        ("sort: names", sorting(&[name], None)),
        ("sort: top 100", sorting(&[unique], Some(100))),
        ("window: lag in tens", over(tens, &[serial], lag, Frame::default(), Type::Int8)),
        ("window: one running sum", over(only, &[day, medium, value], total, Frame::default(), totals[1].ty)),
        ("window: sliding min of 1,000", over(year, &[serial], least, sliding, Type::Int8)),
    ]
}

fn run(node: &Node, rows: &Batch, setup: &Setup) -> Result<()> {
    let breaker = match node.operator {
        Operator::Sort { .. } => sort::sort(node, setup)?,
        Operator::Window(_) => window::window(node, setup)?,
        _ => aggregate::complete(node, setup)?,
    };
    let mut writer = breaker.clone().writer()?;
    (0..rows.rows()).step_by(BATCH_ROWS).try_for_each(|start| writer.push(rows.slice(start, BATCH_ROWS)))?;
    writer.finish()?;
    let mut reader = breaker.reader()?;
    while reader.next()?.is_some() {}
    Ok(())
}

fn operators(criterion: &mut Criterion) {
    let mut input = Input { columns: Vec::new(), arrays: Vec::new() };
    let cases = cases(&mut input);
    let rows = Batch::new(input.arrays, ROWS as usize);
    let mut group = criterion.benchmark_group("operators");
    group.throughput(Throughput::Elements(ROWS)).sampling_mode(SamplingMode::Flat).sample_size(10);
    group.warm_up_time(Duration::from_millis(200)).measurement_time(Duration::from_secs(2));
    for (name, (operator, columns)) in cases {
        let node = |operator, inputs, columns| Node { id: NodeId(0), operator, inputs, columns, estimated_rows: 1.0 };
        let node = node(operator, vec![node(Operator::ClientData, Vec::new(), input.columns.clone())], columns);
        for budget in BUDGETS_MIB {
            let setup =
                || Setup { context: Arc::default(), memory: Account::standalone(budget << 20), workers: 1, sites: 1 };
            group.bench_function(BenchmarkId::new(name, format!("{budget} MiB")), |bencher| {
                bencher.iter(|| run(&node, &rows, &setup()).unwrap())
            });
        }
    }
    group.finish();
}

criterion_group!(benches, operators);
criterion_main!(benches);
