//! The layout changes while clients read and write. The checker holds every step to the promises, as in any run.

use std::time::Duration;

use ledgerline_protocol::{ClusterLayout, Command, Host, LayoutChange};
use model::{CoordinatorId, HostId, SegmentId};
use rand::Rng;

use crate::faults::Chaos;
use crate::world::World;

const SEEDS: std::ops::Range<u64> = 0..20;

fn busy_cluster(seed: u64) -> World {
    let mut world = World::new(seed, ClusterLayout::regular(4, 1, 4), None);
    world.run_until(Duration::from_secs(20), |_| false).unwrap();
    assert!(world.is_balanced());
    world
}

#[track_caller]
fn change(world: &mut World, change: LayoutChange) {
    let before = world.state.layout_version();
    world.append(&Command::ChangeLayout(change));
    assert_eq!(world.state.layout_version(), before + 1, "it was refused");
}

#[track_caller]
fn settle(world: &mut World, seconds: u64) {
    let took = world.run_until(Duration::from_secs(seconds), World::is_balanced).unwrap();
    assert!(took.is_some(), "the data did not follow: {:#?}", world.state);
}

fn add_host(mirrors: Vec<HostId>) -> LayoutChange {
    let host =
        Host { name: "new".to_owned(), address: String::new(), port: 0, slots: 4, is_retired: false, rack: None };
    LayoutChange::AddHost { host, mirrors }
}

#[test]
fn data_follows_a_moved_home_and_no_write_is_lost() {
    let mut moves_that_met_a_commit = 0;
    for seed in SEEDS {
        let mut world = busy_cluster(seed);
        let segment = SegmentId(0);
        let from = world.state.layout().homes(segment)[seed as usize % 2].host;
        let commit = world.state.last_commit(segment);
        change(&mut world, LayoutChange::MoveHome { segment, from, to: HostId(3) });
        assert!(!world.is_balanced());
        settle(&mut world, 60);
        assert!(world.state.copies().all(|(other, place)| other != segment || place.host != from));
        assert_eq!(world.leader().writes_lost, 0);

        // A move takes a few seconds, in which the random clients do not always write to this segment.
        let moved_at = world.state.last_commit(segment);
        moves_that_met_a_commit += u64::from(moved_at > commit);
        let commits_again = |world: &World| world.state.last_commit(segment) > moved_at;
        assert!(world.run_until(Duration::from_secs(10), commits_again).unwrap().is_some());
    }
    assert!(moves_that_met_a_commit > SEEDS.end / 2);
}

/// With a client that always has something to write, a move without a commit can only be the cluster's fault.
#[test]
fn a_segment_goes_on_committing_throughout_every_move() {
    for seed in SEEDS {
        let mut world = busy_cluster(seed);
        let segment = SegmentId(0);
        let from = world.state.layout().homes(segment)[seed as usize % 2].host;
        world.leader_mut().steady_writer = Some(segment);
        change(&mut world, LayoutChange::MoveHome { segment, from, to: HostId(3) });
        let deadline = world.now + Duration::from_secs(60);
        let mut commits = 0;
        while !world.is_balanced() {
            assert!(world.now < deadline, "seed {seed}: the data did not follow");
            let last = world.state.last_commit(segment);
            let commits_or_settles = |world: &World| world.state.last_commit(segment) > last || world.is_balanced();
            let waited = world.run_until(Duration::from_secs(1), commits_or_settles).unwrap();
            assert!(waited.is_some(), "seed {seed}: the move held up commits for a second");
            commits += u32::from(world.state.last_commit(segment) > last);
        }
        assert!(commits > 0, "seed {seed}: nothing committed during the move");
        assert_eq!(world.leader().writes_lost, 0);
    }
}

#[test]
fn a_whole_mirror_that_answers_late_is_not_replaced_by_a_new_home_that_lacks_the_history() {
    for seed in SEEDS {
        let mut world = busy_cluster(seed);
        let segment = SegmentId(0);
        let old = world.state.layout().homes(segment)[1];
        let history = world.state.last_commit(segment);
        let lacks_history = |world: &World| {
            let mirror = world.state.membership(segment).mirror.expect("it always has a mirror");
            world.folders[&(segment, mirror.place)].disk.log.applied() < history && mirror.place != old
        };
        change(&mut world, LayoutChange::MoveHome { segment, from: old.host, to: HostId(3) });
        for (millis, is_paused) in [(seed * 100, false), (1900, true), (20_000, false)] {
            // The old copy is gone if the move has ended already.
            if let Some(folder) = world.folders.get_mut(&(segment, old)) {
                folder.is_paused = is_paused;
            }
            assert_eq!(world.run_until(Duration::from_millis(millis), lacks_history).unwrap(), None, "seed {seed}");
        }
        assert!(world.is_balanced());
    }
}

#[test]
fn a_new_host_takes_commits_and_an_old_one_is_emptied_and_retired() {
    for seed in SEEDS {
        let mut world = busy_cluster(seed);
        let old = HostId(2);
        let new = HostId(4);
        change(&mut world, add_host(vec![HostId(0)]));
        for (segment, _) in world.state.copies_on(old) {
            change(&mut world, LayoutChange::MoveHome { segment, from: old, to: new });
        }
        change(&mut world, LayoutChange::MoveCoordinator { coordinator: CoordinatorId(2), from: old, to: new });
        settle(&mut world, 60);
        change(&mut world, LayoutChange::RetireHost(old));

        let commit = world.state.commit();
        world.run_until(Duration::from_secs(5), |_| false).unwrap();
        assert!(world.is_balanced() && world.state.last_commit(SegmentId(4)) > commit);
        assert!(world.folders.keys().all(|(_, place)| place.host != old));
    }
}

#[test]
fn a_cut_between_a_new_host_and_an_old_one_is_found() {
    let mut world = busy_cluster(0);
    change(&mut world, add_host(vec![HostId(0)]));
    settle(&mut world, 60);
    world.network.cuts.extend([(HostId(2), HostId(4)), (HostId(4), HostId(2))]);
    let one_is_benched = |world: &World| {
        let primaries = || world.state.layout().segment_ids().map(|segment| world.state.membership(segment).primary);
        let has_primary = |host| primaries().flatten().any(|primary| primary.place.host == HostId(host));
        primaries().all(|primary| primary.is_some()) && has_primary(2) != has_primary(4)
    };
    assert!(world.run_until(Duration::from_secs(15), one_is_benched).unwrap().is_some());
}

#[test]
fn homes_may_move_in_the_middle_of_any_fault() {
    let mut moves = 0;
    for seed in 0..60 {
        let mut world = busy_cluster(seed);
        let mut chaos = Chaos::new(false);
        while world.now < Duration::from_secs(80) {
            chaos.step(&mut world);
            if world.random.random_bool(0.004) {
                let [segment, to] = [4, 4].map(|count| world.random.random_range(0..count));
                let from = world.state.layout().homes(SegmentId(segment))[world.random.random_range(0..2)].host;
                let change = LayoutChange::MoveHome { segment: SegmentId(segment), from, to: HostId(to) };
                world.append(&Command::ChangeLayout(change));
            }
            world.step().unwrap_or_else(|violation| panic!("seed {seed}: {}", violation.0));
        }
        chaos.calm(&mut world);
        if !chaos.has_lost_data {
            settle(&mut world, 900);
        }
        moves += world.state.layout_version() - 1;
    }
    assert!(moves > 300, "only {moves} moves were accepted");
}
