//! A seeded, deterministic simulation of one segment on real stores, whose disks lose and tear what was not flushed.
//!
//! Three hosts each run a real [`Store`](ledgerline_storage::Store) and a real [`Replica`](protocol::Replica), and the
//! log is the real [`ClusterState`](protocol::ClusterState). Transactions insert, delete, patch, compact and bundle, and
//! they conflict. Their statements are given up half done, or finish unheard. Calls come late and twice. A process dies
//! between any two steps or at any flush, with its host's power or without, and a flush may find the disk full.
//!
//! The leader has no failure detector: it proposes any change of members that some report, however old, would allow.
//! The protocol's own simulation covers the detector, time and many segments, on a model of the store.
//!
//! `LEDGERLINE_SEEDS=10000 cargo test --release --workspace --test power_cuts` runs the long version.

mod clients;
mod copy;
mod disk;
mod history;
mod locks;
mod rows;
mod staged;
mod world;

use testbed::{assert_some_seed_fails, run_seeds};

use crate::world::{Tally, World};

/// Planted in the disks and the drivers, to show that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    SkipFlushOfLog,
    SkipFlushOfCheckpoint,
    SkipFlushOfLogsName,
    SkipFlushOfDataFile,
    SkipFlushOfDataFilesName,
    SkipFlushesAtStart,
    SkipFlushOfHistory,
    SkipFlushOfHistorysNames,
    AnswerBeforeTheFlush,
    DiscardBeforeApplying,
    DiscardWhileBehind,
    CountAnUnheardAttempt,
    PrepareWithoutTheLock,
    CompactBesideACommit,
    CommitUnlockedRowsBesideOthers,
}

fn simulate(seed: u64, bug: Option<Bug>) -> Tally {
    World::new(seed, bug).run()
}

/// Runs the seeds, and checks that each of `wanted` has happened, besides the usual.
fn assert_promises_hold(usual_seeds: u64, simulate: impl Fn(u64) -> Tally + Sync, wanted: &[&str]) {
    let mut total = Tally::new();
    let add = |tally: Tally| tally.into_iter().for_each(|(what, count)| *total.entry(what).or_default() += count);
    let seeds = run_seeds(usual_seeds, simulate, add);
    println!("{seeds} seeds: {total:#?}");
    assert!(total["commits"] > 5 * seeds && total["reads"] > 10 * seeds, "too little happened to prove much");
    let usual = ["conflicts", "takeovers", "patches", "compactions", "manifests", "torn files", "damaged logs"];
    for what in usual.iter().chain(wanted) {
        assert!(total[what] > seeds / 20, "there were too few {what}");
    }
}

#[test]
fn the_promises_hold_on_disks_that_lose_and_tear_writes() {
    assert_promises_hold(300, |seed| simulate(seed, None), &[]);
}

#[test]
fn the_promises_hold_when_mirrors_long_lack_a_manifest() {
    let simulate = |seed| {
        let mut world = World::new(seed, None);
        world.has_slow_manifests = true;
        world.run()
    };
    assert_promises_hold(300, simulate, &["commits ahead of a manifest", "manifests from before the base"]);
}

#[test]
fn the_promises_hold_when_write_sets_go_in_parts() {
    let simulate = |seed| {
        let mut world = World::new(seed, None);
        world.part_bytes = 1 << (seed % 5);
        world.run()
    };
    assert_promises_hold(100, simulate, &["commits in parts"]);
}

fn simulate_with_row_locks(seed: u64, bug: Option<Bug>) -> Tally {
    let mut world = World::new(seed, bug);
    world.locks_rows = true;
    world.history_floor = seed.is_multiple_of(4).then_some(model::CommitNumber(0));
    world.run()
}

#[test]
fn the_promises_hold_when_writers_lock_rows() {
    let wanted = [
        "deletes beside row locks",
        "compactions beside row locks",
        "unlocked deletes beside row locks",
        "statements run again",
    ];
    assert_promises_hold(300, |seed| simulate_with_row_locks(seed, None), &wanted);
}

#[test]
fn leaving_out_a_row_lock_or_the_turn_to_commit_is_caught() {
    for (bug, symptom) in [
        (Bug::PrepareWithoutTheLock, "deleted one row"),
        (Bug::CommitUnlockedRowsBesideOthers, "deleted one row"),
        (Bug::CompactBesideACommit, "wrong rows"),
    ] {
        assert_some_seed_fails(3000, symptom, |seed| simulate_with_row_locks(seed, Some(bug)));
    }
}

fn simulate_with_history(seed: u64, bug: Option<Bug>) -> Tally {
    let mut world = World::new(seed, bug);
    world.history_floor = Some(model::CommitNumber(0));
    world.expires_history = seed % 2 == 1;
    world.run()
}

#[test]
fn every_old_snapshot_reads_right_or_is_known_to_be_lacking() {
    let wanted = ["reads of the undo log", "merges of history", "chunks fetched"];
    assert_promises_hold(200, |seed| simulate_with_history(seed, None), &wanted);
}

#[test]
fn leaving_out_a_flush_of_history_is_caught() {
    for bug in [Bug::SkipFlushOfHistory, Bug::SkipFlushOfHistorysNames] {
        assert_some_seed_fails(3000, "lost history", |seed| simulate_with_history(seed, Some(bug)));
    }
}

#[test]
fn a_seed_always_plays_out_the_same() {
    (0..10).for_each(|seed| assert_eq!(simulate(seed, None), simulate(seed, None)));
}

#[track_caller]
fn assert_caught(bug: Bug, symptom: &str) {
    assert_some_seed_fails(3000, symptom, |seed| simulate(seed, Some(bug)));
}

#[test]
fn leaving_out_any_kind_of_flush_is_caught() {
    assert_caught(Bug::SkipFlushOfLog, "lost a write set");
    assert_caught(Bug::SkipFlushOfCheckpoint, "went back");
    assert_caught(Bug::SkipFlushOfLogsName, "lost a write set");
    assert_caught(Bug::SkipFlushOfDataFile, "lost a file");
    assert_caught(Bug::SkipFlushOfDataFilesName, "lost a file");
    assert_caught(Bug::SkipFlushesAtStart, "went back");
}

#[test]
fn answering_before_the_flush_is_caught() {
    assert_caught(Bug::AnswerBeforeTheFlush, "lost a write set");
}

#[test]
fn discarding_before_the_chain_is_applied_is_caught() {
    assert_caught(Bug::DiscardBeforeApplying, "never recovered");
}

#[test]
fn counting_an_attempt_that_was_not_heard_of_is_caught() {
    assert_caught(Bug::CountAnUnheardAttempt, "wrong rows");
}

#[test]
fn letting_two_writers_delete_one_row_is_caught() {
    assert_caught(Bug::PrepareWithoutTheLock, "deleted one row");
}
