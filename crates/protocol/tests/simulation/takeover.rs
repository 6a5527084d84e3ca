//! Transactions of several statements, which mirrors follow and take over.

use std::time::Duration;

use ledgerline_protocol::{ClusterLayout, Command};
use model::HostId;
use model::version::FormatVersion;

use crate::checker::Violation;
use crate::world::{Bug, World};
use crate::{endure_faults, run_seeds, world_for};

fn simulate(seed: u64, bug: Option<Bug>) -> Result<World, Violation> {
    let mut world = world_for(seed, bug);
    world.runs_scripts = true;
    // Some clusters are upgraded in mid-run, with transactions open.
    world.raise_version_at = Some(Duration::from_secs(if seed % 7 == 6 { 20 } else { 0 }));
    endure_faults(world, seed)
}

#[test]
fn the_promises_hold_when_transactions_are_taken_over() {
    let totals = run_seeds(|seed| simulate(seed, None));
    assert!(totals.takeovers > totals.seeds && totals.commits > 15 * totals.seeds, "too little happened to prove much");
}

fn simulate_with_inheritance(seed: u64, bug: Option<Bug>) -> Result<World, Violation> {
    let mut world = world_for(seed, bug);
    world.runs_scripts = true;
    world.append(&Command::RaiseVersion(FormatVersion::V6));
    endure_faults(world, seed)
}

#[test]
fn the_promises_hold_when_leaders_inherit_transactions() {
    let totals = run_seeds(|seed| simulate_with_inheritance(seed, None));
    assert!(2 * totals.inherited_commits > totals.seeds, "too little happened to prove much");
}

#[test]
fn a_leader_that_does_not_tell_the_copies_what_it_has_inherited_is_caught() {
    let bug = Some(Bug::LeaveTheInheritedOutOfHeartbeats);
    let is_caught =
        |seed| simulate_with_inheritance(seed, bug).is_err_and(|it| it.0.contains("after it was discarded"));
    assert!((0..1000).any(is_caught));
}

/// The number of transactions that are lost, and that are taken over, when one host without the leader fails.
fn after_one_fault(seed: u64, bug: Option<Bug>) -> (u64, u64) {
    let mut world = World::new(seed, ClusterLayout::regular(4, 2, 8), bug);
    world.append(&Command::RaiseVersion(FormatVersion::V2));
    world.runs_scripts = true;
    world.run_until(Duration::from_millis(10_000 + 20 * seed), |_| false).unwrap();
    let host = HostId(1 + seed as u16 % 3);
    match seed % 4 {
        0 => world.cut_power(host),
        1 => drop(world.paused_hosts.insert(host)),
        2 => world
            .network
            .cuts
            .extend((0..4).map(HostId).filter(|it| *it != host).flat_map(|it| [(host, it), (it, host)])),
        _ => {
            // Its processes start again at once.
            world.cut_power(host);
            world.dead_hosts.clear();
        }
    }
    world.run_until(Duration::from_secs(7), |_| false).unwrap();
    world.dead_hosts.clear();
    world.paused_hosts.clear();
    world.network.cuts.clear();
    world.run_until(Duration::from_secs(30), |_| false).unwrap();
    (world.leader().writes_lost + world.leader().scripts_timed_out, world.checker.takeovers)
}

#[test]
fn one_fault_costs_no_transaction() {
    let outcomes: Vec<_> = (0..100).map(|seed| after_one_fault(seed, None)).collect();
    assert_eq!(outcomes.iter().position(|(lost, _)| *lost > 0), None);
    assert!(outcomes.iter().map(|(_, taken_over)| taken_over).sum::<u64>() > 100);
}

#[test]
fn ending_a_statement_before_the_mirror_has_it_is_caught() {
    assert!((0..100).any(|seed| after_one_fault(seed, Some(Bug::EndStatementBeforeTheMirror)).0 > 0));
}

fn assert_caught(bug: Bug, symptom: &str) {
    let is_caught = |seed: &u64| simulate(*seed, Some(bug)).is_err_and(|violation| violation.0.contains(symptom));
    let seed = (0..5000).find(is_caught).unwrap_or_else(|| panic!("{bug:?} was not caught"));
    println!("{bug:?}: first caught in seed {seed}");
}

#[test]
fn applying_an_earlier_primarys_write_set_is_caught() {
    assert_caught(Bug::ApplyAnOutdatedWriteSet, "applied a write set that did not commit");
}

#[test]
fn a_digest_that_does_not_tell_two_write_sets_apart_is_caught() {
    assert_caught(Bug::LeaveBundlesOutOfTheDigest, "the digest of another write set");
}

#[test]
fn keeping_an_earlier_primarys_write_set_is_caught() {
    assert_caught(Bug::KeepTheFirstWriteSet, "different write sets");
}

#[test]
fn letting_a_late_call_replace_a_write_set_is_caught() {
    assert_caught(Bug::AcceptALateWriteSet, "went back to an earlier primary's");
}

#[test]
fn letting_a_late_call_bring_back_an_ended_transaction_is_caught() {
    assert_caught(Bug::AcceptAnEndedTransaction, "went back to an earlier primary's");
}

#[test]
fn preparing_again_under_the_old_label_is_caught() {
    assert_caught(Bug::KeepTheOldLabel, "which its members would not apply");
}

#[test]
fn taking_over_without_every_statement_is_caught() {
    assert_caught(Bug::OverlookLostStatements, "other statements than its client");
}

#[test]
fn counting_a_failed_attempt_is_caught() {
    assert_caught(Bug::CountAFailedAttempt, "other statements than its client");
}

#[test]
fn mixing_the_changes_of_two_primaries_is_caught() {
    assert_caught(Bug::MixTwoPrimaries, "mixed the changes");
}
