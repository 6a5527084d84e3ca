//! The coordinators' log goes back in time. That it raises no alarm otherwise is checked at every step of every run.

use std::time::Duration;

use ledgerline_protocol::{
    ClusterLayout, ClusterState, Declined, FailureDetector, OpenTransactions, Watermark, WriteGate,
};
use model::HostId;

use crate::world::{Backup, World};

const SEEDS: std::ops::Range<u64> = 0..20;
/// The host whose disks are not restored.
const WITNESS: HostId = HostId(3);

fn run(world: &mut World, seconds: u64) {
    world.run_until(Duration::from_secs(seconds), |_| false).unwrap();
}

/// A cluster that has committed in the term of a backup, and in the one that a restored log will use again.
fn cluster_with_backup(seed: u64) -> (World, Backup) {
    let mut world = World::new(seed, ClusterLayout::regular(4, 1, 4), None);
    run(&mut world, 10);
    let backup = world.back_up();
    run(&mut world, 10 * (seed % 2));
    world.elect();
    run(&mut world, 10);
    (world, backup)
}

fn assert_refuses_and_leaves_the_witness_alone(world: &mut World, latest: &Backup) {
    run(world, 20);
    assert_eq!(world.leader().copy_ahead().map(|unknown| unknown.host), Some(WITNESS));
    let kept = latest.disks.iter().filter(|((_, place), _)| place.host == WITNESS);
    for (copy, disk) in kept {
        assert_eq!(world.folders[copy].disk, *disk);
    }
}

fn assert_recovers(world: &mut World) {
    world.log_is_rewound = false;
    let before = world.state.commit().0;
    let is_well = |world: &World| world.is_balanced() && world.state.commit().0 > before + 10;
    assert!(world.run_until(Duration::from_secs(60), is_well).unwrap().is_some());
}

#[test]
fn a_copy_that_is_ahead_stops_the_cluster_until_the_right_log_is_back() {
    for seed in SEEDS {
        let (mut world, old) = cluster_with_backup(seed);
        let latest = world.back_up();
        world.log_is_rewound = true;
        world.restore(&old, |host| host != WITNESS);
        assert_refuses_and_leaves_the_witness_alone(&mut world, &latest);
        world.restore(&latest, |host| host != WITNESS);
        assert_recovers(&mut world);
    }
}

#[test]
fn a_copy_is_noticed_after_the_restored_log_has_reused_its_term_and_its_commit_numbers() {
    for seed in SEEDS {
        let (mut world, old) = cluster_with_backup(seed);
        let latest = world.back_up();
        let lost = world.state.commit();
        world.log_is_rewound = true;
        world.restore(&old, |host| host != WITNESS);
        world.cut_power(WITNESS);
        assert!(
            world.run_until(Duration::from_secs(120), |world| world.state.commit().0 > 2 * lost.0).unwrap().is_some()
        );
        world.dead_hosts.clear();
        assert_refuses_and_leaves_the_witness_alone(&mut world, &latest);
    }
}

#[test]
fn a_commit_that_every_copy_has_only_prepared_is_not_discarded() {
    for seed in SEEDS {
        let (mut world, _) = cluster_with_backup(seed);
        let old = world.back_up();
        world.restore(&old, |_| true);
        let last_commits = |state: &ClusterState| state.layout().segment_ids().map(|it| state.last_commit(it)).max();
        let before = last_commits(&world.state);
        world.run_until(Duration::from_secs(20), |world| last_commits(&world.state) > before).unwrap().unwrap();
        let latest = world.back_up();
        world.log_is_rewound = true;
        world.restore(&old, |_| false);
        run(&mut world, 10);
        assert!(world.leader().copy_ahead().is_some());
        world.restore(&latest, |_| false);
        assert_recovers(&mut world);
    }
}

#[test]
fn a_cluster_that_is_restored_whole_starts() {
    for seed in SEEDS {
        let (mut world, old) = cluster_with_backup(seed);
        world.restore(&old, |_| true);
        assert_recovers(&mut world);
    }
}

#[test]
fn a_copy_that_declines_a_relayed_heartbeat_is_not_taken_for_silent() {
    let (mut world, _) = cluster_with_backup(0);
    let (segment, place) = world.state.copies().next().unwrap();
    let report = world.leader().last_report(segment, place).unwrap().clone();
    let &(applied, txn) = world.folders[&(segment, place)].disk.log.chain.back().unwrap();
    let watermark = Watermark { applied, txn };
    let answers = || std::iter::once(((segment, place), Err(Declined(watermark))));
    world.elect();
    let open = OpenTransactions { term: world.leader().term, ..OpenTransactions::default() };

    let mut detector = FailureDetector::default();
    assert!(detector.relayed_reports(&world.state, answers()).is_empty());
    assert!(detector.heartbeat(&world.state, segment, place, open).terms.iter().any(|term| term.covers(watermark)));

    detector.decide(Duration::ZERO, &world.state, None, &mut WriteGate::default());
    detector.heard(Duration::ZERO, segment, place, report.clone());
    assert_eq!(detector.relayed_reports(&world.state, answers())[&(segment, place)], report);
    assert_eq!(detector.copy_ahead(), None);
}
