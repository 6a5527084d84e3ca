//! A seeded, deterministic simulation of the real protocol code: [`protocol::ClusterState`],
//! [`protocol::FailureDetector`], [`protocol::Replica`] and [`protocol::Preparation`].
//!
//! Around them it models a network that delays, reorders, repeats and drops; hosts that lose power, pause, slow down,
//! starve and are cut off; disks that forget unflushed writes, go back in time and are emptied; and leaders that carry on
//! after they are deposed. Raft is modelled as one log with terms, and a transaction's writes as one file on each
//! segment.
//!
//! `LEDGERLINE_SEEDS=10000 cargo test --release -p ledgerline-protocol` runs the long version, from the seed
//! `LEDGERLINE_FIRST_SEED` if that is set.

mod checker;
mod coordinator_moves;
mod copy;
mod dials;
mod disk_space;
mod faults;
mod layout;
mod leader;
mod lost_disks;
mod network;
mod racks;
mod rewind;
mod scenarios;
mod script;
mod succession;
mod takeover;
mod wide;
mod witnesses;
mod work;
mod world;

use std::time::Duration;

use ledgerline_protocol::{ClusterLayout, Command};
use model::HostId;

use crate::checker::Violation;
use crate::faults::Chaos;
use crate::world::{Bug, World};

fn simulate(seed: u64, bug: Option<Bug>) -> Result<World, Violation> {
    endure_faults(world_for(seed, bug), seed)
}

fn world_for(seed: u64, bug: Option<Bug>) -> World {
    let (hosts, segments_per_host) = [(4, 1), (3, 1), (4, 2), (5, 1), (2, 1)][seed as usize % 5];
    World::new(seed, ClusterLayout::regular(hosts, segments_per_host, 4 * segments_per_host), bug)
}

/// A minute of faults, and then calm until the cluster has put itself right.
fn endure_faults(mut world: World, seed: u64) -> Result<World, Violation> {
    // A reckless run may destroy a segment's last copy. The cluster must then refuse, but never be wrong.
    let mut chaos = Chaos::new(seed % 4 == 3);
    while world.now < Duration::from_secs(60) {
        chaos.step(&mut world);
        world.step()?;
    }
    chaos.calm(&mut world);
    let recovery =
        world.run_until(Duration::from_secs(if chaos.has_lost_data { 30 } else { 900 }), World::is_balanced)?;
    if recovery.is_none() && !chaos.has_lost_data {
        return Err(Violation(format!("no data was lost, yet the cluster never recovered: {:#?}", world.state)));
    }
    Ok(world)
}

#[derive(Debug, Default)]
struct Totals {
    seeds: u64,
    commits: u64,
    reads: u64,
    changes_of_membership: u64,
    takeovers: u64,
    inherited_commits: u64,
}

fn run_seeds(simulate: impl Fn(u64) -> Result<World, Violation> + Sync) -> Totals {
    let mut totals = Totals::default();
    let add = |world: World| {
        totals.commits += world.state.commit().0;
        totals.reads += world.checker.reads;
        totals.changes_of_membership += world.state.epoch().0;
        totals.inherited_commits += world.checker.inherited_commits;
        totals.takeovers += world.checker.takeovers;
    };
    let simulate = |seed| simulate(seed).unwrap_or_else(|violation| panic!("{}", violation.0));
    totals.seeds = testbed::run_seeds(300, simulate, add);
    println!("{totals:?}");
    totals
}

#[test]
fn the_promises_hold_under_random_faults() {
    let Totals { seeds, commits, reads, .. } = run_seeds(|seed| simulate(seed, None));
    assert!(commits > 50 * seeds && reads > 50 * seeds, "too little happened to prove much");
}

#[test]
fn the_promises_hold_when_hosts_are_drained_amid_random_faults() {
    for seed in 0..60 {
        let hosts = 3 + seed as u16 % 2;
        let mut world = World::new(seed, ClusterLayout::regular(hosts, 1, 4), None);
        let mut chaos = Chaos::new(false);
        for host in (0..hosts).map(HostId) {
            for command in [Command::Drain(host), Command::Undrain(host)] {
                world.append(&command);
                let until = world.now + Duration::from_secs(8);
                while world.now < until {
                    chaos.step(&mut world);
                    world.step().unwrap_or_else(|violation| panic!("seed {seed}: {}", violation.0));
                }
            }
        }
        chaos.calm(&mut world);
        let recovery = world.run_until(Duration::from_secs(900), World::is_balanced).unwrap();
        assert!(recovery.is_some(), "seed {seed} never recovered: {:#?}", world.state);
    }
}

#[test]
fn a_seed_always_plays_out_the_same() {
    assert_eq!(simulate(1, None).unwrap().state, simulate(1, None).unwrap().state);
}

fn assert_caught(bug: Bug, symptom: &str) {
    let violations: Vec<_> = (0..100).filter_map(|seed| simulate(seed, Some(bug)).err()).collect();
    println!("{bug:?}: caught in {} of 100 seeds", violations.len());
    assert!(violations.iter().any(|violation| violation.0.contains(symptom)), "{bug:?} gave only {violations:?}");
}

#[test]
fn acknowledging_before_the_mirror_is_caught() {
    assert_caught(Bug::AcknowledgeBeforeTheMirror, "committed without being flushed");
}

#[test]
fn letting_a_tail_answer_is_caught() {
    assert_caught(Bug::LetATailAnswer, "saw the wrong rows");
}

#[test]
fn promoting_a_stale_copy_is_caught() {
    assert_caught(Bug::PromoteAStaleCopy, "promoted without");
}

#[test]
fn skipping_the_epoch_check_is_caught() {
    assert_caught(Bug::SkipTheEpochCheck, "committed without being flushed");
}

#[test]
fn taking_no_record_yet_for_an_abort_is_caught() {
    assert_caught(Bug::TakeNoRecordForAbort, "committed after it was discarded");
}
