//! Disks that have too little room for a rebuild. Commits are small, and always fit.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::Place;
use model::{Claim, DiskSpace, HostId, SegmentId, TxnId};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::faults::Chaos;
use crate::scenarios::{busy_cluster, commits_again, has_members, seconds, wait, within};
use crate::world::{Folder, World};

pub const FILE_BYTES: u64 = 1 << 20;
const EMPTY: DiskSpace = DiskSpace { device: 0, free_bytes: 1 << 40, total_bytes: 1 << 40 };
const SEEDS: std::ops::Range<u64> = 0..10;

/// The bytes that each host's copies have between them. A host that is not listed reports no disk, as an older build does not.
#[derive(Default)]
pub struct DiskSizes(BTreeMap<HostId, u64>);

impl DiskSizes {
    pub fn measure(&self, folders: &BTreeMap<(SegmentId, Place), Folder>) -> BTreeMap<HostId, DiskSpace> {
        let of_host = |(&host, size): (&HostId, &u64)| {
            let own = folders.iter().filter(|((_, place), _)| place.host == host);
            let files: usize = own.map(|(_, folder)| folder.disk.files.len()).sum();
            (host, DiskSpace { free_bytes: size.saturating_sub(files as u64 * FILE_BYTES), ..EMPTY })
        };
        self.0.iter().map(of_host).collect()
    }
}

#[derive(Clone, Copy)]
enum Room {
    Ample,
    /// Enough for loads, but not for a stand-in's old files.
    ForLoads,
    /// Enough for a copy to catch up with some hundreds of commits, but not for a load.
    None,
}

fn leave(world: &mut World, room: Room, hosts: impl IntoIterator<Item = u16>) {
    let bytes = match room {
        Room::Ample => EMPTY.free_bytes,
        Room::ForLoads => EMPTY.floor(Claim::StandIn),
        Room::None => EMPTY.floor(Claim::Load) + EMPTY.reserve_bytes() / 2,
    };
    world.disk_sizes.0.extend(hosts.into_iter().map(|host| (HostId(host), bytes)));
}

fn full_cluster(seed: u64, hosts: u16) -> World {
    let (mut world, _) = busy_cluster(seed, hosts, 1);
    leave(&mut world, Room::ForLoads, 0..hosts);
    wait(&mut world, 2);
    world
}

fn lose(world: &mut World, host: HostId) {
    world.cut_power(host);
    within(world, 8, |world| has_members(world, |_, place| place.host != host));
}

fn stand_ins(world: &World) -> impl Iterator<Item = (Place, &Folder)> {
    let is_stand_in = |(segment, place): &(SegmentId, Place)| world.state.membership(*segment).rank(*place) == 2;
    world.folders.iter().filter(move |(copy, _)| is_stand_in(copy)).map(|((_, place), folder)| (*place, folder))
}

#[test]
fn a_stand_in_that_does_not_fit_takes_only_new_writes_and_goes_when_the_host_is_back() {
    for seed in SEEDS {
        let mut world = full_cluster(seed, 5);
        let committed = world.folders.values().flat_map(|folder| &folder.disk.log.chain);
        let old_files: BTreeSet<TxnId> = committed.map(|(_, txn)| *txn).collect();
        let host = HostId(seed as u16 % 5);
        lose(&mut world, host);
        wait(&mut world, 30);
        commits_again(&mut world, 5);
        assert_eq!(stand_ins(&world).count(), 2);
        assert!(stand_ins(&world).all(|(_, folder)| folder.disk.files.is_disjoint(&old_files)), "seed {seed}");
        world.dead_hosts.clear();
        within(&mut world, 60, World::is_balanced);
    }
}

#[test]
fn a_stand_in_goes_where_it_fits_even_if_that_room_comes_later() {
    for seed in SEEDS {
        let mut world = full_cluster(seed, 6);
        let roomy = 5;
        if seed % 2 == 0 {
            leave(&mut world, Room::Ample, [roomy]);
            wait(&mut world, 2);
        }
        lose(&mut world, HostId(1));
        wait(&mut world, 10);
        leave(&mut world, Room::Ample, [roomy]);
        within(&mut world, 60, |world| {
            world.state.layout().segment_ids().all(|segment| world.has_two_whole_members(segment))
                && stand_ins(world).all(|(place, _)| place.host == HostId(roomy))
        });
    }
}

#[test]
fn new_writes_on_a_stand_in_and_the_old_copy_outlive_the_primarys_disk() {
    for seed in SEEDS {
        let mut world = full_cluster(seed, 5);
        let segment = SegmentId(2);
        let [primary, mirror] = world.state.layout().homes(segment);
        lose(&mut world, mirror.host);
        commits_again(&mut world, 10);
        world.folders.insert((segment, primary), Folder::default());
        wait(&mut world, 10);
        world.dead_hosts.clear();
        within(&mut world, 90, World::is_balanced);
    }
}

#[test]
fn one_full_disk_gives_up_its_roles_but_a_full_cluster_moves_nothing() {
    for seed in SEEDS {
        let mut world = full_cluster(seed, 5);
        let epoch = world.state.epoch();
        leave(&mut world, Room::None, 0..5);
        wait(&mut world, 30);
        assert_eq!(world.state.epoch(), epoch);
        leave(&mut world, Room::Ample, 0..4);
        within(&mut world, 40, |world| has_members(world, |_, place| place.host != HostId(4)));
        leave(&mut world, Room::Ample, [4]);
        within(&mut world, 90, World::is_balanced);
    }
}

#[test]
fn the_promises_hold_under_random_faults_while_disks_fill_and_empty() {
    for seed in 0..60 {
        let mut world = full_cluster(seed, 4);
        let mut chaos = Chaos::new(false);
        let until = world.now + seconds(60);
        while world.now < until {
            if world.random.random_bool(0.005) {
                let room = *[Room::Ample, Room::ForLoads, Room::None].choose(&mut world.random).unwrap();
                let host = world.random.random_range(0..4);
                leave(&mut world, room, [host]);
            }
            chaos.step(&mut world);
            world.step().unwrap_or_else(|violation| panic!("seed {seed}: {}", violation.0));
        }
        chaos.calm(&mut world);
        leave(&mut world, Room::ForLoads, 0..4);
        let recovery = world.run_until(seconds(900), World::is_balanced).unwrap();
        assert!(recovery.is_some(), "seed {seed} never recovered: {:#?}", world.state);
    }
}
