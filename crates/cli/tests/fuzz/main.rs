//! A differential fuzzer: random statements over random tables must give PostgreSQL's answers.
//!
//! A seed decides a [round](round): its cluster, tables, switches and statements. Each statement has exactly one
//! right answer, which for some is [an error](errors). One on which the systems differ is shrunk, and printed with its
//! seed and a script. Rules are disabled at random, and a long run fails unless it sees every rule fire.
//! A round ends with statements that read [a subquery's order and count their calls](ordered) or that test
//! [the rules of volatile calls](volatile), and with [a dump](dump).
//!
//! ```text
//! FUZZ_SEED=1000 FUZZ_ROUNDS=220 cargo test --workspace --test fuzz -- --nocapture
//! ```
//!
//! To share a run between machines, copy this test's executable and `ledgerline` to each, and give each its own seeds.
//! They need only PostgreSQL 15. Each prints a line that begins with `FUZZ seeds`, and exits with 0 if it passed.
//! With `FUZZ_MINUTES`, no round is begun after so many minutes.
//!
//! ```text
//! cargo test --workspace --test fuzz --no-run     # prints where the executable is
//! LEDGERLINE_BIN=$PWD/ledgerline PG_BIN=/usr/lib/postgresql/15/bin FUZZ_SCRIPTS=findings \
//!     FUZZ_SEED=1220 FUZZ_ROUNDS=220 FUZZ_CLIENTS=8 ./fuzz --nocapture
//! ```

mod aggregate;
mod constraints;
mod dialect;
mod dice;
mod dump;
mod errors;
mod fallible;
mod from;
mod kind;
mod ordered;
mod overflow;
mod partitions;
mod patterns;
mod policies;
mod programs;
mod query;
mod related;
mod round;
mod scalar;
mod scope;
mod syntax;
mod tables;
mod tally;
mod undo;
mod user_types;
mod volatile;
mod window;
mod write;

use std::any::Any;
use std::panic::AssertUnwindSafe;
use std::time::Instant;

use futures::{FutureExt, StreamExt};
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
    let program = program();
    let start = |(hosts, segments)| Cluster::start(&program, hosts, segments);
    let (clusters, postgres) = tokio::join!(futures::future::join_all(SHAPES.map(start)), Postgres::start());
    let run = |seed: usize| {
        let round = Round::run(seed as u64, &clusters[seed % clusters.len()], postgres.port());
        // A round that panics, as when a server hangs up, must not keep the clusters from being checked.
        AssertUnwindSafe(round).catch_unwind().map(move |outcome| {
            outcome.unwrap_or_else(|panic| Tally::of_finding(format!("FUZZ_SEED={seed}: {}", message_of(&*panic))))
        })
    };
    let (started, minutes) = (Instant::now(), variable("FUZZ_MINUTES", usize::MAX) as u64);
    let seeds = (first..first + rounds).take_while(|_| started.elapsed().as_secs() / 60 < minutes);
    let mut tallies = futures::stream::iter(seeds).map(run).buffer_unordered(variable("FUZZ_CLIENTS", 4));
    let (mut tally, mut rounds) = (Tally::default(), 0);
    while let Some(round) = tallies.next().await {
        tally.add(round);
        rounds += 1;
        println!("{} statements agreed, {} did not", tally.total("agreed"), tally.findings.len());
    }
    for cluster in &clusters {
        tally.findings.extend(faults(cluster).await);
    }
    println!("{tally}");
    println!("FUZZ seeds {first}..{}: {}", first + rounds, tally.summary());
    assert!(tally.findings.is_empty(), "{}", tally.findings.join("\n\n"));
    let (unordered, ordered) = round::statements();
    let statements = rounds * (unordered + ordered);
    let answers = tally.total("agreed: queries") + tally.total("agreed: writes");
    assert!(answers >= statements * 8 / 10, "too few answers were compared");
    // Each of these went away when every rule was enabled, or PostgreSQL was shown to fail in the same way.
    assert!(tally.total("tolerated") <= statements / 100, "too many statements failed on Ledgerline alone");
    if rounds >= ROUNDS_TO_REACH_EVERY_RULE && unordered > 0 {
        assert_eq!(tally.unreached_rules(), model::RuleSet::default(), "these rules never fired");
    }
}

/// Whether a process has panicked, died or passed its memory cap. Both checks run, whatever else has been found.
async fn faults(cluster: &Cluster) -> Vec<String> {
    let panics = std::panic::catch_unwind(AssertUnwindSafe(|| cluster.assert_nothing_panicked()));
    let caps = AssertUnwindSafe(async { cluster.status().await.assert_within_memory_caps() }).catch_unwind().await;
    [panics, caps].into_iter().filter_map(Result::err).map(|panic| message_of(&*panic).to_owned()).collect()
}

fn message_of(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("a panic without a message")
}

fn program() -> String {
    std::env::var("LEDGERLINE_BIN").unwrap_or_else(|_| env!("CARGO_BIN_EXE_ledgerline").to_owned())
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
