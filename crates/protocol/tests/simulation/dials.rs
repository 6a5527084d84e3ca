//! Hosts that keep their connections, but cannot open or accept new ones.

use ledgerline_protocol::{CoordinatorReport, FailedDial, Peer};
use model::{CoordinatorId, HostId};

use crate::scenarios::{busy_cluster, commits_again, has_members, has_primaries, seconds, wait, within};
use crate::world::World;

const HOSTS: u16 = 6;

/// Fails the dials between the copies of each two hosts that `is_broken` names, from the first to the second.
pub fn fail_dials(world: &mut World, is_broken: impl Fn(HostId, HostId) -> bool) {
    for (_, to) in world.state.copies() {
        for from in world.state.layout().host_ids().filter(|from| *from != to.host && is_broken(*from, to.host)) {
            world.network.failed_dials.entry((from, Peer::Copy(to))).or_insert(world.now);
        }
    }
}

/// All three answer the leader. Coordinator 1 has long failed to dial `unreached`.
fn hear_coordinators(world: &mut World, unreached: &[Peer]) {
    let report = |id| {
        let failures = unreached.iter().filter(|_| id == 1);
        let failed_dials = failures.map(|peer| FailedDial { peer: *peer, failing_for: seconds(60) }).collect();
        CoordinatorReport { coordinator: CoordinatorId(id), steady_for: seconds(60), failed_dials }
    };
    world.leader_mut().note_coordinators((0..3).map(report).collect());
}

fn unfit_coordinators(world: &World) -> Vec<u16> {
    (0..3).filter(|host| world.leader().is_unfit_for_sessions(world.now, HostId(*host))).collect()
}

#[test]
fn a_host_that_opens_or_accepts_no_connections_loses_every_role_until_it_does_again() {
    for seed in 0..18 {
        let (mut world, _) = busy_cluster(seed, HOSTS, 2);
        let victim = HostId(seed as u16 % HOSTS);
        let (dials, accepts) = [(true, false), (false, true), (true, true)][seed as usize / 6];
        fail_dials(&mut world, |from, to| (dials && from == victim) || (accepts && to == victim));
        within(&mut world, 20, |world| has_members(world, |_, place| place.host != victim));
        commits_again(&mut world, 5);
        wait(&mut world, 20);
        let epoch = world.state.epoch();
        wait(&mut world, 60);
        assert_eq!(world.state.epoch(), epoch, "roles stay put while the fault lasts");
        world.elect();
        assert_eq!(world.run_until(seconds(40), |world| has_primaries(world, victim)).unwrap(), None, "seed {seed}");
        world.network.failed_dials.clear();
        within(&mut world, 60, World::is_balanced);
    }
}

#[test]
fn the_first_link_to_be_confirmed_is_blamed_on_the_host_whose_other_links_fail_too() {
    let (mut world, _) = busy_cluster(0, HOSTS, 2);
    let (victim, first_peer) = (HostId(1), HostId(4));
    fail_dials(&mut world, |from, to| (from, to) == (victim, first_peer));
    wait(&mut world, 5);
    fail_dials(&mut world, |from, _| from == victim);
    assert_eq!(world.run_until(seconds(30), |world| !has_primaries(world, first_peer)).unwrap(), None);
    assert!(!has_primaries(&world, victim));
    assert_eq!(unfit_coordinators(&world), [1]);
}

#[test]
fn dials_that_fail_everywhere_are_blamed_on_nobody() {
    let (mut world, _) = busy_cluster(0, HOSTS, 2);
    let epoch = world.state.epoch();
    fail_dials(&mut world, |_, _| true);
    assert_eq!(world.run_until(seconds(40), |world| !unfit_coordinators(world).is_empty()).unwrap(), None);
    assert_eq!(world.state.epoch(), epoch);
}

#[test]
fn a_dial_that_fails_for_a_moment_does_not_acquit_a_host_that_has_been_blamed() {
    for hosts in [3, 4] {
        let (mut world, _) = busy_cluster(0, hosts, 2);
        fail_dials(&mut world, |from, _| from == HostId(1));
        wait(&mut world, 30);
        fail_dials(&mut world, |from, to| (from, to) == (HostId(0), HostId(2)));
        assert_eq!(world.run_until(seconds(3), |world| unfit_coordinators(world) != [1]).unwrap(), None);
    }
}

#[test]
fn dials_that_fail_for_a_moment_do_not_move_the_blame_to_a_cuts_other_end() {
    let (mut world, _) = busy_cluster(0, HOSTS, 2);
    let (innocent, blamed) = (HostId(1), HostId(4));
    world.network.cuts.extend([(innocent, blamed), (blamed, innocent)]);
    within(&mut world, 20, |world| !has_primaries(world, blamed));
    wait(&mut world, 20);
    let epoch = world.state.epoch();
    fail_dials(&mut world, |from, to| from == innocent && [HostId(0), HostId(2)].contains(&to));
    wait(&mut world, 5);
    assert_eq!(world.state.epoch(), epoch);
    // Once they have lasted, they do.
    within(&mut world, 20, |world| !has_primaries(world, innocent));
}

#[test]
fn dials_that_fail_for_a_few_seconds_at_a_time_move_nothing() {
    let (mut world, _) = busy_cluster(0, HOSTS, 2);
    let epoch = world.state.epoch();
    for _ in 0..10 {
        fail_dials(&mut world, |from, _| from == HostId(1));
        wait(&mut world, 7);
        assert_eq!(unfit_coordinators(&world), [0_u16; 0]);
        world.network.failed_dials.clear();
    }
    assert_eq!(world.state.epoch(), epoch);
}

#[test]
fn dials_that_failed_while_a_host_was_paused_are_not_held_against_it() {
    let (mut world, _) = busy_cluster(0, HOSTS, 2);
    world.paused_hosts.insert(HostId(1));
    fail_dials(&mut world, |_, to| to == HostId(1));
    wait(&mut world, 60);
    world.paused_hosts.clear();
    assert_eq!(world.run_until(seconds(6), |world| !unfit_coordinators(world).is_empty()).unwrap(), None);
}

#[test]
fn dials_that_hosts_failed_to_make_while_they_were_away_are_held_against_nobody() {
    for is_paused in [false, true] {
        let (mut world, _) = busy_cluster(0, HOSTS, 2);
        let away = [HostId(3), HostId(5)];
        let dialled = HostId(1);
        if is_paused {
            world.paused_hosts.extend(away);
        } else {
            let links = away.into_iter().flat_map(|host| (0..HOSTS).map(move |other| (host, HostId(other))));
            world.network.cuts.extend(links.filter(|(a, b)| a != b).flat_map(|(a, b)| [(a, b), (b, a)]));
        }
        fail_dials(&mut world, |from, to| away.contains(&from) && to == dialled);
        wait(&mut world, 30);
        world.paused_hosts.clear();
        world.network.cuts.clear();
        let is_blamed = |world: &World| !unfit_coordinators(world).is_empty() || !has_primaries(world, dialled);
        assert_eq!(world.run_until(seconds(7), is_blamed).unwrap(), None, "paused: {is_paused}");
        // Dials that go on failing after the return do count.
        within(&mut world, 20, is_blamed);
    }
}

#[test]
fn dials_that_a_coordinator_failed_to_make_while_it_was_away_are_held_against_nobody() {
    for unreached in [1, 2] {
        let (mut world, homes) = busy_cluster(0, HOSTS, 1);
        let epoch = world.state.epoch();
        let failures = homes.map(|home| FailedDial { peer: Peer::Copy(home), failing_for: seconds(60) });
        let failed_dials = failures[..unreached].to_vec();
        let report = CoordinatorReport { coordinator: CoordinatorId(1), steady_for: seconds(7), failed_dials };
        world.leader_mut().note_coordinators(vec![report]);
        assert_eq!(world.run_until(seconds(15), |world| !unfit_coordinators(world).is_empty()).unwrap(), None);
        assert_eq!(world.state.epoch(), epoch);
    }
}

#[test]
fn a_coordinator_that_one_host_cannot_reach_costs_that_host_its_primaries() {
    let (mut world, _) = busy_cluster(0, HOSTS, 2);
    hear_coordinators(&mut world, &[]);
    world.network.failed_dials.insert((HostId(4), Peer::Coordinator(CoordinatorId(0))), world.now);
    within(&mut world, 15, |world| !has_primaries(world, HostId(4)));
    assert_eq!(unfit_coordinators(&world), [0_u16; 0]);
}

#[test]
fn a_coordinator_that_is_cut_from_several_hosts_is_unfit_and_no_role_moves() {
    for is_the_dialler in [false, true] {
        let (mut world, homes) = busy_cluster(0, HOSTS, 1);
        let epoch = world.state.epoch();
        if is_the_dialler {
            hear_coordinators(&mut world, &homes.map(Peer::Copy));
        } else {
            hear_coordinators(&mut world, &[]);
            let dials = homes.map(|home| ((home.host, Peer::Coordinator(CoordinatorId(1))), world.now));
            world.network.failed_dials.extend(dials);
        }
        wait(&mut world, 15);
        assert_eq!(unfit_coordinators(&world), [1]);
        assert_eq!(world.state.epoch(), epoch);
    }
}
