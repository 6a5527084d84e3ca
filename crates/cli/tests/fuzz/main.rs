//! A differential fuzzer: random statements over random tables must give PostgreSQL's answers.
//!
//! A seed decides a [round](round): its cluster, tables, switches and statements. Each statement has exactly one
//! right answer, which for some is [an error](errors). One on which the systems differ is shrunk, and printed with its
//! seed and a script. Rules are disabled at random, and a long run fails unless it sees every rule fire.
//!
//! ```text
//! FUZZ_SEED=1000 FUZZ_ROUNDS=220 cargo test --workspace --test fuzz -- --nocapture
//! ```
//!
//! To share a run between machines, copy this test's executable and `ledgerline` to each, and give each its own seeds.
//! They need only PostgreSQL 15. Each prints a line that begins with `FUZZ seeds`, and exits with 0 if it passed.
//!
//! ```text
//! cargo test --workspace --test fuzz --no-run     # prints where the executable is
//! LEDGERLINE_BIN=$PWD/ledgerline PG_BIN=/usr/lib/postgresql/15/bin FUZZ_SCRIPTS=findings \
//!     FUZZ_SEED=1220 FUZZ_ROUNDS=220 FUZZ_CLIENTS=8 ./fuzz --nocapture
//! ```

mod aggregate;
mod dice;
mod errors;
mod fallible;
mod from;
mod kind;
mod patterns;
mod query;
mod round;
mod scalar;
mod scope;
mod syntax;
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
/// In so many rounds, the rarest rule is expected to fire in about a dozen sampled statements.
const ROUNDS_TO_REACH_EVERY_RULE: usize = 100;

#[tokio::test]
async fn random_statements_give_postgresqls_answers() {
    let (first, rounds) = (variable("FUZZ_SEED", 0), variable("FUZZ_ROUNDS", SHAPES.len()));
    let program = std::env::var("LEDGERLINE_BIN").unwrap_or_else(|_| env!("CARGO_BIN_EXE_ledgerline").to_owned());
    let start = |(hosts, segments)| Cluster::start(&program, hosts, segments);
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
    println!("FUZZ seeds {first}..{}: {}", first + rounds, tally.summary());
    assert!(tally.findings.is_empty(), "{}", tally.findings.join("\n\n"));
    let statements = rounds * round::STATEMENTS;
    let answers = tally.total("agreed: queries") + tally.total("agreed: writes");
    assert!(answers >= statements * 8 / 10, "too few answers were compared");
    // Only a failure that goes away when every rule is enabled is ever tolerated.
    assert!(tally.total("tolerated") <= statements / 100, "too many statements failed on Ledgerline alone");
    if rounds >= ROUNDS_TO_REACH_EVERY_RULE {
        assert_eq!(tally.unreached_rules(), model::RuleSet::default(), "these rules never fired");
    }
    for cluster in &clusters {
        cluster.assert_nothing_panicked();
        cluster.status().await.assert_within_memory_caps();
    }
}

/// Where to write the scripts that repeat findings.
fn scripts_folder() -> String {
    let folder = std::env::var("FUZZ_SCRIPTS").unwrap_or_else(|_| env!("CARGO_TARGET_TMPDIR").to_owned());
    std::fs::create_dir_all(&folder).expect("a folder for scripts");
    folder
}

fn variable(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}
