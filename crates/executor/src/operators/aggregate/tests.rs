//! Aggregation against a plain reference, in ample memory and in the least.

use expr::AggregateFunction::{self, *};
use model::numeric::{Long, ten_to};
use model::{Numeric, SqlState, Type, Value};
use rand::prelude::*;

use super::*;
use crate::rowset::samples::*;

fn node(sample: &Sample, keys: usize, aggregates: &[Aggregate], partial: bool) -> Node {
    let keys = sample.columns[..keys].to_vec();
    let aggregates: Vec<_> = aggregates.iter().enumerate().map(|(n, a)| (sample.result(n, a.ty), a.clone())).collect();
    let columns = keys.iter().copied().chain(aggregates.iter().map(|(column, _)| *column)).collect();
    sample.node(Operator::Aggregate { keys, aggregates, partial }, columns)
}

/// Groups by the sample's first so many columns.
fn aggregated(sample: &Sample, keys: usize, aggregates: &[Aggregate], setup: &Setup) -> Result<Vec<Row>> {
    let mut rows = sample.run(complete(&node(sample, keys, aggregates, false), setup)?, setup.workers)?;
    let keys: Vec<_> = sample.columns[..keys].iter().copied().map(ascending).collect();
    rows.sort_by(|a, b| compare(a, b, &keys));
    Ok(rows)
}

fn expected(sample: &Sample, keys: usize, aggregates: &[Aggregate]) -> Vec<Row> {
    let order: Vec<_> = sample.columns[..keys].iter().copied().map(ascending).collect();
    let mut rows: Vec<&Row> = sample.rows.iter().collect();
    rows.sort_by(|a, b| compare(a, b, &order));
    let groups: Vec<&[&Row]> =
        if keys == 0 { vec![&rows] } else { rows.chunk_by(|a, b| compare(a, b, &order).is_eq()).collect() };
    let row = |group: &[&Row]| {
        let results = aggregates.iter().map(|aggregate| reference::aggregate(aggregate, group));
        (0..keys).map(|key| group[0][key].clone()).chain(results).collect()
    };
    groups.into_iter().map(row).collect()
}

fn call(function: AggregateFunction, column: Column) -> Option<Aggregate> {
    Some(Aggregate::new(function, vec![column.into()], reference::result_type(function, column.ty)?))
}

/// Up to three keys; then two values of one type, and a boolean.
fn random_sample(seed: u64, random: &mut StdRng) -> (Sample, usize) {
    let keys = seed as usize % 4;
    let mut columns: Vec<_> =
        (0..keys).map(|_| (*TYPES.choose(random).unwrap(), *[3, 40, 30_000].choose(random).unwrap())).collect();
    let value = TYPES[seed as usize % 11];
    columns.extend([(value, *[5, 5000].choose(random).unwrap()), (value, 3), (Type::Bool, 2)]);
    (Sample::random(&columns, [0, 1, 900, 50_000, 50_000][seed as usize % 5], random), keys)
}

#[test]
fn folds_agree_with_the_reference_for_every_layout_in_any_memory() {
    for seed in 0..110 {
        let (sample, keys) = random_sample(seed, &mut StdRng::seed_from_u64(seed));
        let functions = [Count, Sum, Min, Max, BitAnd, BitOr];
        let mut aggregates: Vec<_> = functions.iter().filter_map(|&f| call(f, sample.columns[keys])).collect();
        aggregates.push(Aggregate::count_rows());
        let filter = Some(Expr::from(sample.columns[keys + 2]));
        aggregates.extend(aggregates.clone().into_iter().map(|plain| Aggregate { filter: filter.clone(), ..plain }));
        let expected = expected(&sample, keys, &aggregates);
        for budget in BUDGETS {
            assert_same(&aggregated(&sample, keys, &aggregates, &setup(budget, 3)).unwrap(), &expected, &seed);
        }
    }
}

#[test]
fn distinct_and_ordered_aggregates_agree_with_the_reference_several_at_once() {
    for seed in 0..66 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (sample, keys) = random_sample(seed, random);
        let [value, other, flag] = sample.columns[keys..] else { unreachable!() };
        let distinct = |aggregate| Aggregate { distinct: true, ..aggregate };
        let mut aggregates = vec![Aggregate::count_rows()];
        aggregates
            .extend([call(Count, value), call(Sum, value), call(Count, other)].into_iter().flatten().map(distinct));
        let fraction = Expr::Literal(Value::Float(*[0.0, 0.37, 0.5, 1.0].choose(random).unwrap()), Type::Float8);
        let order_by = vec![random_key(value, random)];
        for function in [PercentileCont, PercentileDisc, Mode] {
            let args = if function == Mode { Vec::new() } else { vec![fraction.clone()] };
            aggregates.extend(call(function, value).map(|call| Aggregate { args, order_by: order_by.clone(), ..call }));
        }
        if let Some(call) = call(StringAgg, value) {
            let args = vec![value.into(), other.into()];
            let ordered = [order_by.clone(), vec![ascending(other)]].concat();
            aggregates.push(Aggregate { args, order_by: ordered, ..call.clone() });
            aggregates.push(distinct(Aggregate { args: vec![value.into(), value.into()], order_by, ..call }));
        }
        aggregates.iter_mut().for_each(|aggregate| aggregate.filter = random.random_bool(0.3).then(|| flag.into()));
        aggregates.shuffle(random);
        aggregates.truncate(4);
        let expected = expected(&sample, keys, &aggregates);
        for budget in BUDGETS {
            assert_same(&aggregated(&sample, keys, &aggregates, &setup(budget, 2)).unwrap(), &expected, &seed);
        }
    }
}

#[test]
fn distinct_counts_and_sums_agree_with_the_reference_whether_their_buckets_are_hashed_divided_or_sorted() {
    let distinct = |aggregate| Aggregate { distinct: true, ..aggregate };
    let check = |sample: &Sample, keys: usize, aggregates: &[Aggregate], seed: u64| {
        let node = Node { estimated_rows: 1e6, ..node(sample, keys, aggregates, false) };
        let order: Vec<_> = sample.columns[..keys].iter().copied().map(ascending).collect();
        let expected = expected(sample, keys, aggregates);
        for budget in BUDGETS {
            let setup = setup(budget, 2);
            let mut rows = sample.run(complete(&node, &setup).unwrap(), setup.workers).unwrap();
            rows.sort_by(|a, b| compare(a, b, &order));
            assert_same(&rows, &expected, &seed);
            assert!(setup.context.rules.fired().contains(Rule::HashDistinctAggregation));
        }
    };
    for seed in (0..44).filter(|seed| seed % 4 > 0) {
        let (sample, keys) = random_sample(seed, &mut StdRng::seed_from_u64(seed));
        let [value, other, flag] = sample.columns[keys..] else { unreachable!() };
        let flagged = call(Count, value).map(|count| Aggregate { filter: Some(flag.into()), ..count });
        let calls = [call(Count, value), call(Sum, value), call(Count, other), flagged];
        let mut aggregates: Vec<_> = calls.into_iter().flatten().map(distinct).collect();
        aggregates.extend(call(Count, value));
        check(&sample, keys, &aggregates, seed);
    }
    // In the least memory, the first group's bucket is divided because of its neighbours, and then sorted.
    let row = |n: i128| vec![Value::Int(if n % 2 == 0 { 0 } else { n / 4 }), Value::Int(n / 3)];
    let sample = Sample::of_rows(&[Type::Int4, Type::Int8], (0..300_000).map(row));
    check(&sample, 1, &[distinct(call(Count, sample.columns[1]).unwrap())], 0);
}

#[test]
fn percentiles_with_or_without_folds_agree_with_the_reference_whether_the_groups_are_few_or_many() {
    for seed in 0..48 {
        let random = &mut StdRng::seed_from_u64(seed);
        let keys = seed as usize % 3;
        let mut columns: Vec<_> =
            (0..keys).map(|_| (*TYPES.choose(random).unwrap(), *[3, 10, 30_000].choose(random).unwrap())).collect();
        let value = *[Type::Float8, Type::Int4, Type::Int8].choose(random).unwrap();
        columns.extend([(value, *[5, 50_000].choose(random).unwrap()), (Type::Bool, 2)]);
        let sample = Sample::random(&columns, [0, 1, 90_000, 90_000][seed as usize % 4], random);
        let value = sample.columns[keys];
        let filter = random.random_bool(0.3).then(|| sample.columns[keys + 1].into());
        let order_by = vec![random_key(value, random)];
        let percentile = |(function, fraction)| {
            let args = vec![Expr::Literal(Value::Float(fraction), Type::Float8)];
            Some(Aggregate { args, order_by: order_by.clone(), filter: filter.clone(), ..call(function, value)? })
        };
        let calls = [(PercentileCont, 0.37), (PercentileDisc, 0.0), (PercentileDisc, 0.5), (PercentileCont, 1.0)];
        let mut aggregates: Vec<_> = calls.into_iter().filter_map(percentile).collect();
        if random.random_bool(0.5) {
            let flagged = Aggregate { filter: Some(sample.columns[keys + 1].into()), ..Aggregate::count_rows() };
            aggregates.extend([call(Max, value), call(Count, sample.columns[0]), Some(flagged)].into_iter().flatten());
            aggregates.shuffle(random);
        }
        assert!(Percentiles::new(&node(&sample, keys, &aggregates, false), &setup(0, 1)).unwrap().is_some());
        let expected = expected(&sample, keys, &aggregates);
        for budget in BUDGETS {
            assert_same(&aggregated(&sample, keys, &aggregates, &setup(budget, 2)).unwrap(), &expected, &seed);
        }
    }
}

#[test]
fn groups_far_beyond_memory_are_divided_again_within_the_minimum() {
    let row = |n: i128| vec![Value::Text(format!("{:x<300}", n % 150_000)), Value::Int(n)];
    let sample = Sample::of_rows(&[Type::Text, Type::Int4], (0..200_000).map(row));
    let aggregates = [call(Sum, sample.columns[1]).unwrap()];
    let setup = setup(0, 2);
    assert_eq!(aggregated(&sample, 1, &aggregates, &setup).unwrap(), expected(&sample, 1, &aggregates));
    assert!(setup.memory.peak_bytes() <= minimum_memory(&node(&sample, 1, &aggregates, false)));
}

#[test]
fn a_partial_aggregation_stops_trying_on_unique_keys_and_resumes_when_they_repeat() {
    let key = |n: i128| if n < 100_000 { n } else { n % 10 };
    let sample = Sample::of_rows(&[Type::Int8], (0..1_500_000).map(|n| vec![Value::Int(key(n))]));
    let mut partial = partial(&node(&sample, 1, &[Aggregate::count_rows()], true), &setup(1 << 30, 1)).unwrap();
    let mut output = Vec::new();
    for batch in sample.batches(&mut StdRng::seed_from_u64(0)).into_iter().map(Some).chain([None]) {
        match batch {
            Some(batch) => partial.push(batch).unwrap(),
            None => partial.finish().unwrap(),
        }
        output.extend(std::iter::from_fn(|| partial.pull().unwrap()).flat_map(|batch| rows_of(&batch)));
    }
    assert_eq!(output.iter().map(|row| row[1].as_int().unwrap()).sum::<i128>(), 1_500_000);
    assert!((200_000..600_000).contains(&output.len()), "{} rows", output.len());
}

#[test]
fn among_many_segments_a_partial_aggregation_keeps_reducing_a_few_keys_that_have_the_rows_of_ten() {
    const ROWS: usize = 600_000;
    let random = &mut StdRng::seed_from_u64(0);
    let key = |number| if random.random_ratio(1, 20) { random.random_range(-4..0) } else { number as i128 * 7919 };
    let sample = Sample::of_rows(&[Type::Int8], (0..ROWS).map(key).map(|key| vec![Value::Int(key)]));
    let setup = Setup { sites: 192, ..setup(1 << 30, 1) };
    let mut partial = partial(&node(&sample, 1, &[Aggregate::count_rows()], true), &setup).unwrap();
    let mut output = Vec::new();
    for rows in sample.rows.chunks(4096) {
        partial.push(Batch::from_rows(&[Type::Int8.layout()], rows)).unwrap();
        output.extend(std::iter::from_fn(|| partial.pull().unwrap()).flat_map(|batch| rows_of(&batch)));
    }
    let unreduced = output.iter().filter(|row| row[0].as_int().unwrap() < 0).count();
    assert!(unreduced < ROWS / setup.sites, "{unreduced} rows");
}

#[test]
fn a_key_is_output_as_its_own_group_spelled_it() {
    let one = |mantissa, scale| Value::Numeric(Numeric::new(mantissa, scale));
    let rows = [vec![Value::Int(1), one(10, 1)], vec![Value::Int(2), one(100, 2)]];
    let sample = Sample::of_rows(&[Type::Int4, Type::Numeric], rows.clone());
    assert_eq!(aggregated(&sample, 2, &[], &setup(0, 1)).unwrap(), rows);
}

#[test]
fn sums_are_exact_on_either_side_of_what_one_word_holds() {
    let wide = Type::Decimal { precision: 38, scale: 0 };
    let edges = [0, 1, -1, (1 << 61) - 1, (1 << 62) - 1, 1 << 62, -(1 << 62), -(1 << 62) - 1, i64::MAX, i64::MIN];
    for (argument, factor) in [(Type::Int8, 1), (wide, 1), (wide, 3)] {
        let random = &mut StdRng::seed_from_u64(0);
        for groups in [1, 5, 4000] {
            let row = |_| {
                let value = Value::Int(i128::from(*edges.choose(random).unwrap()) * factor);
                vec![Value::Int(random.random_range(0..groups)), if random.random() { value } else { Value::Null }]
            };
            let sample = Sample::of_rows(&[Type::Int4, argument], (0..9000).map(row));
            let sums = [Aggregate::new(Sum, vec![sample.columns[1].into()], wide), Aggregate::count_rows()];
            for sums in [&sums[..1], &sums] {
                assert_eq!(aggregated(&sample, 1, sums, &setup(1 << 30, 2)).unwrap(), expected(&sample, 1, sums));
            }
        }
    }
}

#[test]
fn sums_that_overflow_fail_and_never_wrap() {
    let decimal = Type::Decimal { precision: 38, scale: 0 };
    let largest = 10i128.pow(38) - 1;
    let cases = [
        (Type::Int8, Type::Int8, Value::Int(i64::MAX.into())),
        (decimal, decimal, Value::Int(largest)),
        (decimal, decimal, Value::Int(largest / 3)),
        (Type::Numeric, Type::Numeric, Value::Numeric(Long { units: ten_to(131_072) - 1, scale: 0 }.into())),
        (Type::Float8, Type::Float8, Value::Float(f64::MAX)),
    ];
    for (argument, result, value) in cases {
        let sample = Sample::of_rows(&[argument], vec![vec![value]; 4]);
        let sum = Aggregate::new(Sum, vec![sample.columns[0].into()], result);
        let error = aggregated(&sample, 0, &[sum], &setup(0, 1)).unwrap_err();
        assert_eq!(error.state, SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "{argument}");
    }
}

#[test]
fn a_string_too_long_for_memory_fails_with_a_hint() {
    let sample = Sample::of_rows(&[Type::Text], vec![vec![Value::Text("x".repeat(1000))]; 20_000]);
    let aggregate = Aggregate::new(StringAgg, vec![sample.columns[0].into(); 2], Type::Text);
    let error = aggregated(&sample, 0, &[aggregate], &setup(4 << 20, 1)).unwrap_err();
    assert_eq!(error.state, SqlState::OUT_OF_MEMORY);
    assert!(error.hint.as_ref().unwrap().contains("fewer rows"));
}
