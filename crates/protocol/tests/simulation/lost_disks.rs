//! Both of a segment's home disks are lost or go back in time, and yet some disk has every commit.

use std::time::Duration;

use ledgerline_protocol::{ClusterLayout, Command, Place, TxnStatus};
use model::SegmentId;
use model::version::FormatVersion;

use crate::copy::Disk;
use crate::work::WriteSet;
use crate::world::World;

const SEGMENT: SegmentId = SegmentId(2);
const SEEDS: std::ops::Range<u64> = 0..20;
const TIMEOUT: Duration = Duration::from_secs(60);

/// A cluster that has been committing for a while, and the homes of [`SEGMENT`].
fn busy_cluster(seed: u64) -> (World, [Place; 2]) {
    let layout = ClusterLayout::regular(4, 1, 4);
    let mut world = World::new(seed, layout.clone(), None);
    world.append(&Command::RaiseVersion(FormatVersion::V2));
    world.runs_scripts = true;
    world.run_until(Duration::from_secs(20), |_| false).unwrap();
    (world, layout.homes(SEGMENT))
}

#[track_caller]
fn run_until(world: &mut World, done: impl Fn(&World) -> bool) {
    assert!(world.run_until(TIMEOUT, done).unwrap().is_some(), "{:#?}", world.state.membership(SEGMENT));
}

/// The open transactions finish, and no other begins.
fn stop_clients(world: &mut World) {
    world.leader_mut().depose();
}

fn replace_disk(world: &mut World, place: Place, disk: Disk) {
    let folder = world.folders.get_mut(&(SEGMENT, place)).unwrap();
    folder.disk = disk;
    folder.process = None;
}

#[test]
fn a_stand_in_is_not_dropped_on_reports_from_before_it_was_replaced() {
    for seed in SEEDS {
        let (mut world, homes @ [_, home]) = busy_cluster(seed);
        let mirror = |world: &World| world.state.membership(SEGMENT).mirror.map(|mirror| mirror.place);
        // With no commit while it is away, the home copy's last report says that it has everything.
        stop_clients(&mut world);
        world.run_until(Duration::from_secs(10), |_| false).unwrap();
        world.cut_power(home.host);
        run_until(&mut world, |world| mirror(world) != Some(home) && world.has_two_whole_members(SEGMENT));
        world.dead_hosts.clear();
        run_until(&mut world, |world| mirror(world) == Some(home));
        for place in homes {
            replace_disk(&mut world, place, Disk::default());
        }
        run_until(&mut world, World::is_balanced);
    }
}

/// Lets the open transactions finish. Returns the first state of a copy's disk that has every commit, some of which it
/// may only have prepared.
fn earliest_whole_disk(world: &mut World, place: Place) -> Disk {
    stop_clients(world);
    let mut disks = Vec::new();
    let until = world.now + Duration::from_secs(30);
    while world.now < until {
        disks.push(world.folders[&(SEGMENT, place)].disk.clone());
        world.step().unwrap();
    }
    disks.into_iter().find(|disk| world.checker.is_whole(SEGMENT, &disk.log, disk)).unwrap()
}

#[test]
fn a_restored_disk_applies_the_last_commits_though_both_members_had_flushed_them() {
    let mut staged = 0;
    for seed in SEEDS {
        let (mut world, [primary, mirror]) = busy_cluster(seed);
        let backup = earliest_whole_disk(&mut world, mirror);
        staged += u64::from(backup.log.applied() < world.state.last_commit(SEGMENT));
        replace_disk(&mut world, primary, Disk::default());
        replace_disk(&mut world, mirror, backup);
        run_until(&mut world, World::is_balanced);
    }
    assert!(staged >= SEEDS.end / 2);
}

#[test]
fn a_restored_disk_applies_an_earlier_primarys_write_set_if_that_is_what_committed() {
    let mut staged = 0;
    for seed in SEEDS {
        let (mut world, [primary, mirror]) = busy_cluster(seed);
        let first_tenure = Some(world.state.membership(SEGMENT).tenure);
        let has_prepared = |world: &World| {
            let prepared = &world.folders[&(SEGMENT, mirror)].disk.log.prepared;
            prepared.keys().any(|txn| world.state.status(*txn, &Default::default()) == TxnStatus::InProgress)
        };
        run_until(&mut world, has_prepared);
        world.cut_power(primary.host);
        world.dead_hosts.clear();
        let backup = earliest_whole_disk(&mut world, mirror);
        let is_outdated = |writes: &WriteSet| writes.label == first_tenure;
        staged += u64::from(backup.log.prepared.values().any(is_outdated));
        replace_disk(&mut world, primary, Disk::default());
        replace_disk(&mut world, mirror, backup);
        run_until(&mut world, World::is_balanced);
    }
    assert!(staged >= SEEDS.end / 4);
}
