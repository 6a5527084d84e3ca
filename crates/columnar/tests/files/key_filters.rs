//! A filter made of a join's keys passes every row that could match, and few others.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Int32Array, Int64Array};
use expr::ColumnId;
use ledgerline_columnar::{KeyFilter, KeyFilterBuilder, LargeFilterBuilder};
use model::{Layout, Numeric, Type, Value, codec};
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;

use crate::generate::{self, TYPES};
use crate::table::*;

fn filter_of(keys: impl IntoIterator<Item = i64>, shares: usize) -> KeyFilter {
    let mut builder = KeyFilterBuilder::new(Layout::I64, KeyFilterBuilder::DEFAULT_BYTES);
    Int64Array::from_iter_values(keys)
        .values()
        .chunks(4096)
        .for_each(|keys| builder.insert(&Int64Array::from(keys.to_vec())));
    builder.finish(shares)
}

/// As sites do it: each merges its workers' builders, and sends the others what it finished with.
fn build_on_sites(rng: &mut StdRng, layout: Layout, keys: &[Value]) -> KeyFilter {
    let max_bytes = *[8, 4096, KeyFilterBuilder::DEFAULT_BYTES].choose(rng).unwrap();
    let mut builders: Vec<_> = (0..6).map(|_| KeyFilterBuilder::new(layout, max_bytes)).collect();
    for keys in keys.chunks(rng.random_range(1..3000)) {
        builders.choose_mut(rng).unwrap().insert(&Value::to_array(layout, keys));
    }
    let mut union = KeyFilterBuilder::new(layout, max_bytes).finish(3);
    while let Some((mut first, second)) = builders.pop().zip(builders.pop()) {
        first.merge(second);
        union.merge(&codec::from_bytes(&codec::to_bytes(&first.finish(3)).unwrap()).unwrap());
    }
    assert!(union.held_bytes() <= max_bytes + 8192);
    union
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn no_row_that_equals_a_key_is_dropped(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let ty = *[Type::Int4, Type::Int8, *TYPES.choose(rng).unwrap()].choose(rng).unwrap();
        let values = generate::values(rng, ty, 15_000);
        let (start, chance) = (rng.random_range(0..15_000), *[0.0, 0.001, 0.1, 1.0].choose(rng).unwrap());
        let keys: Vec<Value> = values[start..].iter().filter(|_| rng.random_bool(chance)).cloned().collect();
        let mut query = Query::of(&[ty]);
        query.key_filters.push((vec![ColumnId(0)], Arc::new(build_on_sites(rng, ty.layout(), &keys))));

        let rows: Vec<Row> = values.into_iter().map(|value| vec![value]).collect();
        let mut keys: Vec<Value> = keys.into_iter().filter(|key| !key.is_null()).collect();
        keys.sort_by(|a, b| a.compare(b).unwrap());
        let matches = |row: &&Row| !row[0].is_null() && keys.binary_search_by(|key| key.compare(&row[0]).unwrap()).is_ok();
        let scanned = query.rows(&[write(&[ty], &rows).0]).unwrap();
        assert!(scanned.iter().filter(matches).eq(rows.iter().filter(matches)));
    }
}

#[test]
fn dense_keys_filter_exactly_even_a_narrower_column() {
    let filter = filter_of((-50_000..50_000).map(|key| key * 3), 1);
    let passed = filter.select(&Int32Array::from_iter_values(-200_000..200_000));
    assert!(passed.set_indices().map(|row| row as i64 - 200_000).eq((-50_000..50_000).map(|key| key * 3)));
}

#[test]
fn sparse_keys_from_many_sites_let_few_strangers_through() {
    for keys in [100, 5000, 30_000] {
        let mut union = filter_of([], 8);
        (0..8).for_each(|site| union.merge(&filter_of((0..keys).map(|key| (key * 8 + site) * 1_000_000), 8)));
        let strangers = Int64Array::from_iter_values((0..100_000).map(|row| row * 7000 + 1));
        assert!(union.select(&strangers).count_set_bits() < 2000, "{keys} keys a site");
    }
}

#[test]
fn values_that_are_equal_but_spelled_differently_pass() {
    let numeric = |mantissa, scale| Value::Numeric(Numeric::new(mantissa, scale));
    let pairs =
        [(Layout::F64, Value::Float(0.0), Value::Float(-0.0)), (Layout::Numeric, numeric(15, 1), numeric(1500, 3))];
    for (layout, key, value) in pairs {
        let mut builder = KeyFilterBuilder::new(layout, 4096);
        builder.insert(&key.repeat(layout, 1));
        assert!(builder.finish(1).select(&value.repeat(layout, 1)).value(0));
    }
}

#[test]
fn a_saturated_filter_is_made_again_with_every_key_and_few_others() {
    // The second set of keys fits a small bitmap at first, and then only a large one.
    for (spacing, max_false_positives) in [(1_000_003, 4000), (3, 0)] {
        let keys = |offset: i64| Int64Array::from_iter_values((0..50_000).map(|key| key * spacing + offset));
        let mut builder = KeyFilterBuilder::new(Layout::I64, 4096).keeping_members(1);
        let mut overflow = Vec::new();
        let all = keys(0);
        for first in (0..all.len()).step_by(500) {
            builder.insert(&all.slice(first, 500));
            overflow.extend(builder.take_overflow());
        }
        let kept = builder.take_kept().unwrap();
        let small = builder.finish(1);
        assert!(small.is_saturated());
        assert_eq!(overflow.len() as u64 + kept.count(), 50_000);
        assert!(LargeFilterBuilder::new(&small, 50_000, 4096).is_none());
        let mut large = LargeFilterBuilder::new(&small, 50_000, 1 << 20).unwrap();
        large.insert(&overflow);
        large.insert_kept(&kept);
        let large = large.finish();
        assert_eq!(large.select(&all).count_set_bits(), 50_000);
        assert!(large.select(&keys(1)).count_set_bits() <= max_false_positives);
    }
}

#[test]
fn blocks_between_the_keys_are_not_read() {
    let (file, bytes) = write(&[Type::Int8], &ints(0..400_000));
    let mut query = Query::of(&[Type::Int8]);
    query.key_filters.push((vec![ColumnId(0)], Arc::new(filter_of([5, 399_000], 1))));
    assert!(query.rows(&[file]).unwrap().starts_with(&ints([5])));
    assert!(bytes.bytes_read.load(Relaxed) < 16_000);
}

#[test]
fn what_a_site_sends_does_not_grow_with_the_number_of_sites() {
    let sent =
        |keys: i64, spacing: i64| codec::to_bytes(&filter_of((0..keys).map(|key| key * spacing), 192)).unwrap().len();
    assert!((1000..20_000).contains(&sent(1000, 1 << 30)), "a sparse Bloom filter is sent");
    assert!(sent(100_000, 1 << 30) < 100, "the union would be full");
}
