//! Histories that the seeds meet too seldom, played a step at a time.

use testbed::assert_some_seed_fails;

use crate::Bug;
use crate::world::{Tally, World};

/// Hosts 0 and 1 are the members, and hold some commits that the log no longer lists. Host 2 has an empty copy.
fn with_settled_commits(seed: u64, bug: Option<Bug>) -> World {
    let mut world = World::new(seed, bug);
    (0..3).for_each(|host| world.start(host));
    converse(&mut world, &[0, 1, 2]);
    world.appoint(0, 1);
    // The log keeps its last eight commits in any case.
    (0..10).for_each(|_| commit_something(&mut world, &[0, 1]));
    converse(&mut world, &[0, 1]);
    world.tidy_the_log();
    world
}

/// These copies hear all that the leader has to say, flush it, and report that.
fn converse(world: &mut World, hosts: &[usize]) {
    for &host in &hosts.repeat(3) {
        world.send_heartbeat(host, 0.0);
        world.write_log(host, usize::MAX);
    }
}

/// Returns before either member has heard of the commit. No transaction is left open.
fn commit_something(world: &mut World, members: &[usize]) {
    let before = world.state.commit();
    while world.state.commit() == before {
        converse(world, members);
        world.advance_a_client();
    }
    world.transactions.clear();
}

/// The new mirror's write set is all that is left of the last commit, and it can apply that only on host 1's manifest.
fn lose_the_primary_before_its_mirror_has_a_manifest(seed: u64, bug: Option<Bug>) -> Tally {
    let mut world = with_settled_commits(seed, bug);
    world.appoint(0, 2);
    commit_something(&mut world, &[0, 2]);
    world.hosts[0].process = None;
    world.hosts[0].is_lost = true;
    converse(&mut world, &[2]);
    world.finish()
}

#[test]
fn a_mirror_without_a_manifest_keeps_the_commit_that_only_it_has() {
    (0..20).for_each(|seed| drop(lose_the_primary_before_its_mirror_has_a_manifest(seed, None)));
}

#[test]
fn discarding_while_behind_is_caught() {
    let simulate = |seed| lose_the_primary_before_its_mirror_has_a_manifest(seed, Some(Bug::DiscardWhileBehind));
    assert_some_seed_fails(1, "never recovered", simulate);
}

#[test]
fn a_segment_is_refused_once_both_disks_have_gone_back_in_turn() {
    for seed in 0..20 {
        let mut world = with_settled_commits(seed, None);
        world.appoint(0, 2);
        world.put_back_an_old_disk(1);
        world.appoint(1, 2);
        world.put_back_an_old_disk(0);
        assert_eq!(world.finish().get("refused segments"), Some(&1));
    }
}
