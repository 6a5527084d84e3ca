//! Racks are lost, and a running cluster is told its racks or retires a host, while clients read and write.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_protocol::{ClusterLayout, Command, LayoutChange, Plan};
use model::config::ClusterConfig;
use model::{ClusterId, HostId, SegmentId};
use rand::Rng;

use crate::dials::fail_dials;
use crate::faults::{Chaos, cut_off_rack, kill_rack};
use crate::scenarios::has_primaries;
use crate::world::World;

/// Hosts, racks and segments on each host.
type Shape = (u16, u16, u16);

fn config((hosts, racks, segments_per_host): Shape) -> ClusterConfig {
    let mut config = ClusterConfig::loopback(ClusterId(1), hosts, segments_per_host, 5432).unwrap();
    config.divide_into_racks(racks).unwrap();
    config
}

fn start(seed: u64, layout: ClusterLayout) -> World {
    let mut world = World::new(seed, layout, None);
    world.run_until(Duration::from_secs(10), |_| false).unwrap();
    assert!(world.is_balanced());
    world
}

fn start_in_racks(seed: u64, shape: Shape) -> World {
    let mut world = start(seed, ClusterLayout::from(&config(shape)));
    tell_racks(&mut world, shape);
    assert!(world.state.layout().planned_moves().is_empty(), "a new cluster's copies are in place");
    world
}

fn tell_racks(world: &mut World, shape: Shape) {
    let racks = (0..).map(HostId).zip(config(shape).racks()).map(|(host, (_, rack))| (host, rack));
    plan(world, racks.collect(), None);
}

fn plan(world: &mut World, racks: Vec<(HostId, String)>, retiring: Option<HostId>) {
    let layout_version = world.state.layout_version();
    let mut plan = Plan { layout_version, racks, retiring, ..Plan::default() };
    let layout = world.state.layout();
    let available = layout.host_ids().filter(|host| !world.dead_hosts.contains(host)).collect();
    layout.complete_plan(&mut plan, &available).unwrap();
    world.append(&Command::ChangeLayout(LayoutChange::Plan(plan)));
    assert_eq!(world.state.layout_version(), layout_version + 1, "it was refused");
}

fn segments_within_one_rack(world: &World) -> BTreeSet<SegmentId> {
    let layout = world.state.layout();
    let is_within_one = |segment: &SegmentId| {
        let membership = world.state.membership(*segment);
        let members = membership.primary.zip(membership.mirror);
        members.is_some_and(|(primary, mirror)| layout.share_a_rack(primary.place.host, mirror.place.host))
    };
    layout.segment_ids().filter(is_within_one).collect()
}

fn is_in_place(world: &World) -> bool {
    world.state.layout().planned_moves().is_empty() && world.is_balanced()
}

/// Checks `invariant` at every step.
#[track_caller]
fn run_until(world: &mut World, seconds: u64, invariant: impl Fn(&World), done: impl Fn(&World) -> bool) {
    let checked = |world: &World| {
        invariant(world);
        done(world)
    };
    let took = world.run_until(Duration::from_secs(seconds), checked).unwrap();
    assert!(took.is_some(), "it took over {seconds} s: {:?}", world.state);
}

fn endure_faults(world: &mut World, seed: u64, invariant: impl Fn(&World)) {
    let mut chaos = Chaos::new(false);
    let until = world.now + Duration::from_secs(40);
    while world.now < until {
        chaos.step(world);
        world.step().unwrap_or_else(|violation| panic!("seed {seed}: {}", violation.0));
        invariant(world);
    }
    chaos.calm(world);
    run_until(world, 900, invariant, is_in_place);
}

fn assert_members_apart(world: &World) {
    assert_eq!(segments_within_one_rack(world), BTreeSet::new());
}

#[test]
fn each_rack_can_be_lost_in_turn_within_the_memory_of_the_others() {
    for (seed, shape) in (0..).zip([(4, 3, 2), (7, 3, 1), (12, 4, 2), (18, 6, 1)]) {
        let mut world = start_in_racks(seed, shape);
        let layout = world.state.layout().clone();
        let peaks = layout.peak_copies();
        for (rack, lose) in layout.racks().values().flat_map(|rack| [kill_rack, cut_off_rack].map(|how| (rack, how))) {
            let undo = lose(&mut world, *rack.first().unwrap());
            let is_whole_without_it = |world: &World| {
                layout.segment_ids().all(|segment| {
                    let membership = world.state.membership(segment);
                    let mut members = membership.primary.iter().chain(&membership.mirror);
                    members.all(|member| !rack.contains(&member.place.host)) && world.has_two_whole_members(segment)
                })
            };
            run_until(&mut world, 8, assert_members_apart, is_whole_without_it);
            let commit = world.state.commit();
            run_until(&mut world, 7, assert_members_apart, |world| world.state.commit() > commit);
            for (host, peak) in layout.host_ids().zip(&peaks) {
                assert!(world.state.copies_on(host).len() <= usize::from(*peak), "{shape:?}: host {host} is too full");
            }
            undo(&mut world);
            run_until(&mut world, 120, assert_members_apart, is_in_place);
        }
    }
}

#[test]
fn a_rack_that_cannot_dial_loses_its_primaries_however_large_it_is_and_however_few_hosts_it_has_tried() {
    let cases: [(u16, &[u16]); 4] = [(4, &[2, 3]), (7, &[3, 4, 5, 6]), (7, &[0, 1, 2, 3, 4, 5, 6]), (12, &[4, 8, 9])];
    for (hosts, tried) in cases {
        let mut world = start_in_racks(0, (hosts, 3, 2));
        let rack = world.state.layout().racks()["r0"].clone();
        fail_dials(&mut world, |from, to| rack.contains(&from) && tried.contains(&to.0));
        let spares_the_others = |world: &World| {
            let mut others = (0..hosts).map(HostId).filter(|host| !rack.contains(host));
            assert!(others.all(|host| has_primaries(world, host)), "{hosts} hosts");
        };
        run_until(&mut world, 30, spares_the_others, |world| !rack.iter().any(|host| has_primaries(world, *host)));
    }
}

#[test]
fn members_never_share_a_rack_under_random_faults() {
    for seed in 0..40 {
        let mut world = start_in_racks(seed, [(4, 3, 1), (6, 3, 1), (8, 4, 1)][seed as usize % 3]);
        endure_faults(&mut world, seed, assert_members_apart);
    }
}

#[test]
fn a_cluster_that_is_told_its_racks_keeps_its_history_on_two_members_and_loses_no_write() {
    for seed in 0..6 {
        let mut world = start(seed, ClusterLayout::regular(9, 2, 8));
        let earlier = world.state.clone();
        world.run_until(Duration::from_secs(3), |_| false).unwrap();
        tell_racks(&mut world, (9, 3, 2));
        assert!(!segments_within_one_rack(&world).is_empty());
        let invariant = |world: &World| {
            let layout = world.state.layout();
            for segment in layout.segment_ids() {
                let mirror = world.state.membership(segment).mirror.expect("it always has a mirror");
                let applied = world.folders[&(segment, mirror.place)].disk.log.applied();
                assert!(applied >= earlier.last_commit(segment), "a mirror was appointed that lacks the history");
            }
            assert!(layout.host_ids().all(|host| world.state.copies_on(host).len() <= 5));
        };
        run_until(&mut world, 120, invariant, is_in_place);
        assert_members_apart(&world);
        assert_eq!(world.leader().writes_lost, 0);
    }
}

#[test]
fn the_moves_into_racks_resume_after_any_fault() {
    for seed in 0..40 {
        let mut world = start(seed, ClusterLayout::regular(6, 1, 4));
        tell_racks(&mut world, (6, 3, 1));
        endure_faults(&mut world, seed, |_| ());
        assert_members_apart(&world);
    }
}

#[test]
fn a_retiring_host_is_emptied_amid_faults_with_members_always_apart() {
    for seed in 0..20 {
        let mut world = start_in_racks(seed, (8, 4, 1));
        let host = HostId(world.random.random_range(3..8));
        plan(&mut world, Vec::new(), Some(host));
        endure_faults(&mut world, seed, assert_members_apart);
        world.append(&Command::ChangeLayout(LayoutChange::RetireHost(host)));
        assert_eq!((world.state.layout().host_count(), world.state.layout().retiring()), (7, None));
    }
}

#[test]
fn a_dead_host_can_be_emptied() {
    let mut world = start_in_racks(0, (8, 4, 2));
    world.cut_power(HostId(5));
    plan(&mut world, Vec::new(), Some(HostId(5)));
    run_until(&mut world, 120, assert_members_apart, is_in_place);
    assert_eq!(world.state.copies_on(HostId(5)), []);
}

#[test]
fn a_retiring_host_is_emptied_while_any_other_is_down() {
    for down in [3, 4, 6, 7] {
        let mut world = start_in_racks(0, (8, 4, 2));
        world.cut_power(HostId(down));
        let mut aims =
            Plan { layout_version: world.state.layout_version(), retiring: Some(HostId(5)), ..Plan::default() };
        let answering = world.state.layout().host_ids().filter(|host| *host != HostId(down)).collect();
        world.state.layout().complete_plan(&mut aims, &answering).unwrap();
        world.append(&Command::ChangeLayout(LayoutChange::Plan(aims)));
        run_until(&mut world, 120, assert_members_apart, |world| world.state.copies_on(HostId(5)).is_empty());
    }
}
