//! A differential fuzzer: random statements over random tables must give PostgreSQL's answers.
//!
//! A seed decides a [round](round): its cluster, tables, switches and statements. Statements are well typed and have
//! exactly one right answer. One on which the systems differ is shrunk, and printed with its seed and a script.
//!
//! ```text
//! FUZZ_SEED=1000 FUZZ_ROUNDS=220 cargo test --workspace --test fuzz -- --nocapture
//! ```

mod aggregate;
mod dice;
mod fallible;
mod from;
mod kind;
mod query;
mod round;
mod scalar;
mod scope;
mod tables;
mod tally;
mod window;
mod write;

use futures::StreamExt;
use testbed::{Cluster, Postgres};

use round::Round;
use tally::Tally;

/// Hosts, and segments on each.
const SHAPES: [(u16, u16); 4] = [(2, 1), (3, 1), (5, 1), (4, 2)];

#[tokio::test]
async fn random_statements_give_postgresqls_answers() {
    let (first, rounds) = (variable("FUZZ_SEED", 0), variable("FUZZ_ROUNDS", SHAPES.len()));
    let start = |(hosts, segments)| Cluster::start(env!("CARGO_BIN_EXE_ledgerline"), hosts, segments);
    let (clusters, postgres) = tokio::join!(futures::future::join_all(SHAPES.map(start)), Postgres::start());
    let run = |seed: usize| Round::run(seed as u64, clusters[seed % clusters.len()].port(), postgres.port());
    let mut tallies =
        futures::stream::iter(first..first + rounds).map(run).buffer_unordered(variable("FUZZ_CLIENTS", 4));
    let mut tally = Tally::default();
    while let Some(round) = tallies.next().await {
        tally.add(round);
        println!("{} statements agreed, {} did not", tally.total("agreed"), tally.findings.len());
    }
    println!("{tally}");
    assert!(tally.findings.is_empty(), "{}", tally.findings.join("\n\n"));
    let statements = rounds * round::STATEMENTS;
    assert!(tally.total("agreed") >= statements * 8 / 10, "too few statements were compared");
    for cluster in &clusters {
        cluster.assert_nothing_panicked();
        cluster.status().await.assert_within_memory_caps();
    }
}

fn variable(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}
