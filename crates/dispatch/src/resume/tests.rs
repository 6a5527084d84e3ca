use model::{Layout, Value};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

/// A sort key and a text.
type Row = (i32, Option<String>);

fn batch(rows: &[Row]) -> Batch {
    let values = |(key, text): &Row| vec![Value::Int((*key).into()), text.clone().map_or(Value::Null, Value::Text)];
    // The rows are a slice of a longer batch, as they may be in a result.
    let padded: Vec<_> = [(0, None)].iter().chain(rows).map(values).collect();
    Batch::from_rows(&[Layout::I32, Layout::Text], &padded).slice(1, rows.len())
}

fn rows_of(batch: &Batch) -> impl Iterator<Item = Row> {
    (0..batch.rows()).map(|row| match &batch.row(row)[..] {
        [Value::Int(key), Value::Text(text)] => (*key as i32, Some(text.clone())),
        [Value::Int(key), _] => (*key as i32, None),
        other => unreachable!("{other:?}"),
    })
}

/// Adds the rest of `run` to `received`, until that has `most` rows.
async fn resume(sent: &mut SentRows, run: &[Row], chunk: usize, received: &mut Vec<Row>, most: usize) -> Result<()> {
    let batches: Vec<_> = run.chunks(chunk).map(|rows| Ok(batch(rows))).collect();
    let mut rest = sent.rest_of(stream::iter(batches).boxed())?;
    while let Some(batch) = rest.try_next().await? {
        let batch = batch.slice(0, batch.rows().min(most - received.len()));
        sent.add(&batch)?;
        received.extend(rows_of(&batch));
    }
    Ok(())
}

/// The runs have duplicates, order their peers by chance, and sometimes differ in a row. A result must go on exactly if
/// what was received could begin the new run.
#[tokio::test]
async fn a_result_goes_on_if_and_only_if_it_begins_the_new_run() {
    let mut outcomes = [0; 2];
    for seed in 0..400 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let is_sorted = dice.random_bool(0.6);
        let keys = [1, 3, 1000][dice.random_range(0..3)];
        let texts = [3, 10_000][dice.random_range(0..2)];
        let row = |dice: &mut StdRng| {
            (dice.random_range(0..keys), dice.random_bool(0.9).then(|| format!("{}", dice.random_range(0..texts))))
        };
        let size = if seed % 100 == 0 { 12_000 } else { dice.random_range(1..400) };
        let mut run: Vec<Row> = (0..size).map(|_| row(dice)).collect();
        let positions = Vec::from_iter(is_sorted.then_some(0));
        let mut sent = SentRows::new(positions, &Account::standalone(64 << 20), dice.random_bool(0.5));
        let mut received = Vec::new();
        for is_last in [false, false, true] {
            if dice.random_bool(0.3) {
                run[0] = row(dice);
            }
            run.shuffle(dice);
            run.sort_by_key(|row| is_sorted.then_some(row.0));
            let before = received.clone();
            let most = if is_last { size } else { dice.random_range(before.len()..=size) };
            let outcome = resume(&mut sent, &run, dice.random_range(1..200), &mut received, most).await;
            assert_eq!(outcome.is_ok(), could_begin(&before, &run, is_sorted), "seed {seed}");
            outcomes[usize::from(outcome.is_ok())] += 1;
            if let Err(error) = outcome {
                assert!(is_divergence(&error) && received == before, "seed {seed}");
                break;
            }
            assert!(received.len() == most && could_begin(&received, &run, is_sorted), "seed {seed}");
        }
    }
    assert!(outcomes.iter().all(|count| *count > 50), "{outcomes:?}");
}

fn could_begin(received: &[Row], run: &[Row], is_sorted: bool) -> bool {
    let mut counts = std::collections::HashMap::<&Row, i32>::new();
    run.iter().for_each(|row| *counts.entry(row).or_default() += 1);
    received.iter().for_each(|row| *counts.entry(row).or_default() -= 1);
    counts.values().all(|count| *count >= 0) && (!is_sorted || received.iter().zip(run).all(|(a, b)| a.0 == b.0))
}

#[test]
fn values_that_are_equal_but_print_differently_are_peers_and_not_the_same_row() {
    let zeros =
        Batch::from_rows(&[Layout::F64], &[vec![Value::Float(0.0)], vec![Value::Float(-0.0)], vec![Value::Null]]);
    let keys = SortKeys { positions: vec![0], seed: 1 };
    assert_eq!(keys.of_row(&zeros, 0).unwrap(), keys.of_row(&zeros, 1).unwrap());
    let fingerprints = fingerprint::of_rows(&zeros, 1).unwrap();
    assert!(fingerprints[0] != fingerprints[1] && fingerprints[0] != fingerprints[2]);
}

#[test]
fn numerics_that_differ_only_in_their_last_digit_are_different_rows() {
    let long = |last: u8| model::numeric::Long { units: model::numeric::ten_to(60) + last, scale: 60 };
    let rows = [1, 2, 1].map(|last| vec![Value::Numeric(long(last).into())]);
    let fingerprints = fingerprint::of_rows(&Batch::from_rows(&[Layout::Numeric], &rows), 1).unwrap();
    assert!(fingerprints[0] != fingerprints[1] && fingerprints[0] == fingerprints[2]);
}
