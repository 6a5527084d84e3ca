//! Sorting and merging, in ample memory and in the least.

use expr::SortKey;
use model::{Type, Value};
use plan::physical::Operator;
use rand::prelude::*;

use super::*;
use crate::rowset::samples::*;

/// Up to three keys of any layouts, and then the row's number.
fn random_case(seed: u64, rows: usize) -> (Sample, Vec<SortKey>) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut column = |ty| (ty, *[2, 50, 1_000_000].choose(random).unwrap());
    let columns: Vec<_> =
        (0..=seed % 3).map(|key| column(TYPES[(seed + 4 * key * (seed / 11 + 1)) as usize % 11])).collect();
    let keys = Sample::random(&columns, rows, random);
    let types: Vec<_> = columns.iter().map(|&(ty, _)| ty).chain([Type::Int8]).collect();
    let numbered = keys.rows.into_iter().zip(0..).map(|(row, number)| [row, vec![Value::Int(number)]].concat());
    (Sample::of_rows(&types, numbered), keys.columns.iter().map(|&column| random_key(column, random)).collect())
}

fn sorted(sample: &Sample, keys: &[SortKey], limit: Option<u64>, setup: &Setup) -> Vec<Row> {
    let node = sample.node(Operator::Sort { keys: keys.to_vec(), limit }, sample.columns.clone());
    sample.run(sort(&node, setup).unwrap(), setup.workers).unwrap()
}

fn reference(sample: &Sample, keys: &[SortKey]) -> Vec<Row> {
    let mut rows = sample.rows.clone();
    rows.sort_by(|a, b| compare(a, b, keys));
    rows
}

#[test]
fn one_worker_sorts_every_layout_stably_in_any_memory() {
    for seed in 0..44 {
        let (sample, keys) = random_case(seed, [0, 1, 700, 40_000][seed as usize % 4]);
        for budget in BUDGETS {
            assert_eq!(sorted(&sample, &keys, None, &setup(budget, 1)), reference(&sample, &keys), "seed {seed}");
        }
    }
}

#[test]
fn strings_are_told_apart_at_any_depth_and_by_trailing_zero_bytes() {
    let random = &mut StdRng::seed_from_u64(0);
    for longest in [3, 9, 21, 22, 60] {
        let stem =
            |random: &mut StdRng| (0..longest).map(|_| *[0, 1, 255].choose(random).unwrap()).collect::<Vec<u8>>();
        let stems: Vec<_> = (0..2000).map(|_| stem(random)).collect();
        let cut = |stem: &Vec<u8>| vec![Value::Bytes([b"same", &stem[..random.random_range(0..=longest)]].concat())];
        let sample = Sample::of_rows(&[Type::Bytea], stems.iter().cycle().take(10_000).map(cut));
        let keys = [random_key(sample.columns[0], random)];
        assert_eq!(sorted(&sample, &keys, None, &setup(1 << 30, 1)), reference(&sample, &keys), "{longest}");
    }
}

#[test]
fn a_limit_keeps_the_first_rows_however_many_it_asks_for() {
    for seed in 0..22 {
        let (sample, mut keys) = random_case(seed, 30_000);
        keys.push(ascending(*sample.columns.last().unwrap()));
        let all = reference(&sample, &keys);
        for (limit, budget) in [(0, 0), (1, 0), (20, 1 << 30), (3000, 1 << 30), (3000, 0), (20_000, 0), (u64::MAX, 0)] {
            let expected = &all[..all.len().min(limit as usize)];
            assert_eq!(sorted(&sample, &keys, Some(limit), &setup(budget, 3)), expected, "seed {seed}, limit {limit}");
        }
    }
}

#[test]
fn a_small_limit_never_spills() {
    let (sample, keys) = random_case(3, 200_000);
    let setup = setup(0, 2);
    assert_eq!(sorted(&sample, &keys, Some(100), &setup).len(), 100);
    assert_eq!(setup.memory.spilled_bytes(), 0);
}

#[test]
fn long_strings_far_beyond_memory_are_merged_in_several_passes() {
    let row = |number: i128| vec![Value::Text(format!("{:x<20000}", number * 7919 % 2000))];
    let sample = Sample::of_rows(&[Type::Text], (0..2000).map(row));
    let keys = [ascending(sample.columns[0])];
    let setup = setup(0, 3);
    assert_eq!(sorted(&sample, &keys, None, &setup), reference(&sample, &keys));
    assert!(setup.memory.spilled_bytes() > 0);
    assert!(setup.memory.peak_bytes() <= 2 << 20, "{}", setup.memory.peak_bytes());
}

#[test]
fn the_merger_interleaves_inputs_and_breaks_ties_by_input() {
    for seed in 0..22 {
        let (sample, keys) = random_case(seed, 20_000);
        let random = &mut StdRng::seed_from_u64(seed);
        let input = |rows: &[Row]| {
            let part = Sample { columns: sample.columns.clone(), rows: rows.to_vec() };
            Sample { rows: reference(&part, &keys), ..part }.batches(random).into_iter()
        };
        let mut inputs: Vec<_> = sample.rows.chunks([20_000, 7000, 100][seed as usize % 3]).map(input).collect();
        let mut merger = Merger::new(&keys, &sample.columns, inputs.len(), &Default::default()).unwrap();
        let mut merged = Vec::new();
        loop {
            match merger.step().unwrap() {
                MergeStep::Needs(input) => merger.feed(input, inputs[input].next()).unwrap(),
                MergeStep::Rows(rows) => merged.extend(rows_of(&rows)),
                MergeStep::Done => break,
            }
        }
        assert_eq!(merged, reference(&sample, &keys), "seed {seed}");
    }
}
