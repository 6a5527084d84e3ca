//! One fault at a time, and what the cluster must do about it. Times are the simulation's own, not a real clock's.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_protocol::{ClusterLayout, Command, CommitRecord, Member, Place};
use model::{Epoch, HostId, SegmentId, StorageId, Term, TxnId, codec};

use crate::copy::Disk;
use crate::world::{Bug, World};

const SEGMENT: SegmentId = SegmentId(2);
const SEEDS: std::ops::Range<u64> = 0..20;

pub fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A cluster that has been committing for a while, and the homes of [`SEGMENT`].
pub fn busy_cluster(seed: u64, hosts: u16, segments_per_host: u16) -> (World, [Place; 2]) {
    let layout = ClusterLayout::regular(hosts, segments_per_host, 4 * segments_per_host);
    let mut world = World::new(seed, layout.clone(), None);
    wait(&mut world, 20);
    assert!(world.is_balanced());
    (world, layout.homes(SEGMENT))
}

pub fn wait(world: &mut World, time: u64) {
    world.run_until(seconds(time), |_| false).unwrap();
}

#[track_caller]
pub fn within(world: &mut World, limit: u64, done: impl Fn(&World) -> bool) {
    assert!(
        world.run_until(seconds(limit), done).unwrap().is_some(),
        "not in {limit} s: {:#?}",
        world.state.membership(SEGMENT)
    );
}

/// Whether every segment has two members, and none of them is at a place that fails the test.
pub fn has_members(world: &World, is_good: impl Fn(SegmentId, Place) -> bool) -> bool {
    world.state.layout().segment_ids().all(|segment| {
        let membership = world.state.membership(segment);
        [membership.primary, membership.mirror].iter().all(|it| it.is_some_and(|member| is_good(segment, member.place)))
    })
}

pub fn commits_again(world: &mut World, limit: u64) {
    let before = world.state.last_commit(SEGMENT);
    within(world, limit, |world| world.state.last_commit(SEGMENT) > before);
}

#[test]
fn any_one_host_is_replaced_within_ten_seconds_and_takes_its_roles_back() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 4, 2);
        let host = HostId(seed as u16 % 4);
        world.cut_power(host);
        within(&mut world, 8, |world| has_members(world, |_, place| place.host != host));
        commits_again(&mut world, 5);
        world.dead_hosts.clear();
        within(&mut world, 60, World::is_balanced);
    }
}

/// The transactions that are lost between a dead host's return and the cluster's being balanced again.
fn writes_lost_as_roles_go_home(seed: u64, bug: Option<Bug>) -> u64 {
    let mut world = World::new(seed, ClusterLayout::regular(4, 2, 8), bug);
    wait(&mut world, 20);
    world.cut_power(HostId(1 + seed as u16 % 3));
    wait(&mut world, 20);
    let before = world.leader().writes_lost;
    world.dead_hosts.clear();
    within(&mut world, 60, World::is_balanced);
    wait(&mut world, 2);
    world.leader().writes_lost - before
}

#[test]
fn no_write_is_lost_as_roles_go_home() {
    let lost = |bug| SEEDS.map(|seed| writes_lost_as_roles_go_home(seed, bug)).sum::<u64>();
    assert_eq!(lost(None), 0);
    assert!(lost(Some(Bug::WalkPastTheGate)) > 0, "the scenario never reaches the race");
}

#[test]
fn each_host_in_turn_is_drained_and_restarted_without_losing_a_write() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 3 + seed as u16 % 2, 2);
        let lost = world.leader().writes_lost;
        let leaders_host = world.leader().host;
        for host in (0..world.state.layout().host_count()).map(HostId).filter(|host| *host != leaders_host) {
            world.append(&Command::Drain(host));
            within(&mut world, 30, |world| has_members(world, |_, place| place.host != host));
            let epoch = world.state.epoch();
            world.cut_power(host);
            let before = world.state.last_commit(SEGMENT);
            let stall = world.run_until(seconds(10), |world| world.leader().longest_wait(world.now) > seconds(2));
            assert_eq!(stall.unwrap(), None, "a commit stalled");
            assert!(world.state.last_commit(SEGMENT) > before);
            world.dead_hosts.clear();
            wait(&mut world, 6);
            assert_eq!(world.state.epoch(), epoch, "the drained host was missed, or was given work");
            world.append(&Command::Undrain(host));
            within(&mut world, 60, World::is_balanced);
        }
        assert_eq!(world.leader().writes_lost, lost);
    }
}

#[test]
fn a_drained_host_is_called_back_when_another_fails() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 3, 1);
        let [drained, failed] = [1, 2].map(|step| HostId((world.leader().host.0 + step) % 3));
        world.append(&Command::Drain(drained));
        within(&mut world, 30, |world| has_members(world, |_, place| place.host != drained));
        world.cut_power(failed);
        within(&mut world, 15, |world| has_members(world, |_, place| place.host != failed));
        commits_again(&mut world, 5);
    }
}

#[test]
fn a_paused_mirror_is_replaced_within_five_seconds_and_its_primary_keeps_its_tenure() {
    for seed in SEEDS {
        let (mut world, [_, mirror]) = busy_cluster(seed, 4, 1);
        let tenure = world.state.membership(SEGMENT).tenure;
        world.folders.get_mut(&(SEGMENT, mirror)).unwrap().is_paused = true;
        within(&mut world, 5, |world| has_members(world, |_, place| place != mirror));
        commits_again(&mut world, 5);
        assert!(world.state.membership(SEGMENT).still_serves(tenure));
    }
}

#[test]
fn a_mirror_that_answers_but_cannot_flush_is_replaced() {
    for seed in SEEDS {
        let (mut world, [_, mirror]) = busy_cluster(seed, 4, 1);
        world.folders.get_mut(&(SEGMENT, mirror)).unwrap().disk_is_stuck = true;
        within(&mut world, 10, |world| has_members(world, |_, place| place != mirror));
        commits_again(&mut world, 5);
    }
}

#[test]
fn commits_go_on_after_a_failover_though_every_mirror_is_slow() {
    for seed in SEEDS {
        let (mut world, [_, mirror]) = busy_cluster(seed, 4, 1);
        world.cut_power(mirror.host);
        world.network.mirroring_delay = seconds(4);
        wait(&mut world, 1);
        commits_again(&mut world, 50);
    }
}

#[test]
fn on_a_full_network_a_mirror_that_is_receiving_is_kept() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 4, 1);
        let epoch = world.state.epoch();
        world.network.mirroring_delay = seconds(15);
        wait(&mut world, 40);
        assert_eq!(world.state.epoch(), epoch);
    }
}

#[test]
fn a_primary_whose_disk_is_stuck_is_replaced_and_stays_out_until_it_works() {
    for seed in SEEDS {
        let (mut world, [primary, _]) = busy_cluster(seed, 4, 1);
        world.folders.get_mut(&(SEGMENT, primary)).unwrap().disk_is_stuck = true;
        within(&mut world, 10, |world| has_members(world, |_, place| place != primary));
        let returned =
            world.run_until(seconds(60), |world| world.state.membership(SEGMENT).primary.unwrap().place == primary);
        assert_eq!(returned.unwrap(), None);
        world.folders.get_mut(&(SEGMENT, primary)).unwrap().disk_is_stuck = false;
        within(&mut world, 60, World::is_balanced);
    }
}

#[test]
fn a_host_whose_disk_is_slow_but_never_stuck_loses_its_roles_until_it_is_quick() {
    for seed in SEEDS {
        let (mut world, [primary, _]) = busy_cluster(seed, 4, 2);
        world.slow_disks.insert(primary.host);
        within(&mut world, 8, |world| has_members(world, |_, place| place.host != primary.host));
        wait(&mut world, 30);
        assert!(has_members(&world, |_, place| place.host != primary.host));
        world.slow_disks.clear();
        within(&mut world, 60, World::is_balanced);
    }
}

#[test]
fn a_degraded_host_gives_up_its_roles_and_the_leadership_until_it_is_better() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 3 + seed as u16 % 5, 2);
        // The first leader is on host 0.
        let host = HostId(seed as u16 / 2 % 2);
        if seed % 2 == 0 { &mut world.network.slow_hosts } else { &mut world.slow_disks }.insert(host);
        within(&mut world, 6, |world| world.leader().host != host && has_members(world, |_, at| at.host != host));
        commits_again(&mut world, 4);
        // A deposed leader goes on proposing for a while.
        wait(&mut world, 10);
        let settled = (world.leader().term, world.state.epoch());
        wait(&mut world, 120);
        assert_eq!((world.leader().term, world.state.epoch()), settled, "it is not tried with a role meanwhile");
        world.network.slow_hosts.clear();
        world.slow_disks.clear();
        within(&mut world, 60, World::is_balanced);
    }
}

#[test]
fn a_mirror_that_was_blamed_for_its_degraded_primary_may_take_over_at_once() {
    let mut staged = 0;
    for seed in SEEDS {
        let (mut world, [primary, mirror]) = busy_cluster(seed, 4, 1);
        world.folders.get_mut(&(SEGMENT, mirror)).unwrap().disk_is_stuck = true;
        // Any later, and it is shunned on its own word that its disk is stuck.
        if world.run_until(seconds(4), |world| world.state.membership(SEGMENT).mirror.is_none()).unwrap().is_none() {
            continue;
        }
        staged += 1;
        world.folders.get_mut(&(SEGMENT, mirror)).unwrap().disk_is_stuck = false;
        world.network.slow_hosts.insert(primary.host);
        within(&mut world, 7, |world| {
            let membership = world.state.membership(SEGMENT);
            let places = [membership.primary, membership.mirror].map(|member| member.map(|it| it.place));
            places.contains(&Some(mirror)) && !places.contains(&Some(primary))
        });
    }
    assert!(staged >= SEEDS.end / 2);
}

#[test]
fn no_host_is_degraded_when_all_are_slow_or_a_link_is_merely_full() {
    let afflictions: [fn(&mut World); 3] = [
        |world| world.network.slow_hosts.extend((0..4).map(HostId)),
        |world| world.slow_disks.extend((0..4).map(HostId)),
        |world| (world.network.slow_hosts, world.busy_networks) = ([HostId(0)].into(), [HostId(0)].into()),
    ];
    for afflict in afflictions {
        let (mut world, _) = busy_cluster(0, 4, 2);
        afflict(&mut world);
        let degraded = |world: &World| (0..4).any(|host| world.leader().finds_degraded(HostId(host)));
        assert_eq!(world.run_until(seconds(60), degraded).unwrap(), None);
        assert_eq!(world.leader().term, Term(1));
    }
}

#[test]
fn a_degraded_mirror_is_kept_while_there_is_no_room_for_another() {
    let mut world = World::new(0, ClusterLayout::regular(4, 1, 2), None);
    wait(&mut world, 20);
    world.network.slow_hosts.insert(HostId(3));
    wait(&mut world, 30);
    assert!(world.leader().finds_degraded(HostId(3)) && has_members(&world, |_, _| true));
    commits_again(&mut world, 10);
}

#[test]
fn a_cut_between_two_hosts_takes_the_primaries_off_one_until_it_heals() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 4 + seed as u16 % 3, 2);
        // The first leader is on host 0, and still hears both.
        let (a, b) = (HostId(1 + seed as u16 % 3), HostId(1 + (seed as u16 + 1) % 3));
        world.network.cuts.insert((a, b));
        let avoids_the_cut = |world: &World| {
            let hosts_of = |segment| {
                let membership = world.state.membership(segment);
                Some([membership.primary?.place.host, membership.mirror?.place.host])
            };
            let pairs: Option<Vec<_>> = world.state.layout().segment_ids().map(hosts_of).collect();
            pairs.is_some_and(|pairs| {
                let has_primary = |host| pairs.iter().any(|pair| pair[0] == host);
                !(has_primary(a) && has_primary(b) || pairs.contains(&[a, b]) || pairs.contains(&[b, a]))
            })
        };
        within(&mut world, 5, avoids_the_cut);
        commits_again(&mut world, 5);
        let epoch = world.state.epoch();
        wait(&mut world, 60);
        assert_eq!(world.state.epoch(), epoch, "roles stay put while the cut lasts");
        world.network.cuts.clear();
        within(&mut world, 60, World::is_balanced);
    }
}

pub fn has_primaries(world: &World, host: HostId) -> bool {
    let mut primaries = world.state.layout().segment_ids().filter_map(|it| world.state.membership(it).primary);
    primaries.any(|primary| primary.place.host == host)
}

#[test]
fn a_cut_that_one_end_reports_is_believed_late_and_outlasts_a_pause_of_either() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 6, 2);
        let ends = [HostId(3), HostId(4 + seed as u16 % 2)];
        let is_avoided = |world: &World| !ends.iter().all(|host| has_primaries(world, *host));
        let epoch = world.state.epoch();
        world.network.complaints.insert(ends.into());
        wait(&mut world, 14);
        assert_eq!(world.state.epoch(), epoch);
        within(&mut world, 5, is_avoided);
        let before = world.state.commit();
        within(&mut world, 5, |world| world.state.commit() > before);
        for host in ends {
            wait(&mut world, 20);
            world.paused_hosts.insert(host);
            wait(&mut world, 2);
            world.paused_hosts.clear();
            let relapse = world.run_until(seconds(40), |world| !is_avoided(world)).unwrap();
            assert_eq!(relapse, None, "seed {seed}");
        }
        world.network.complaints.clear();
        within(&mut world, 60, World::is_balanced);
    }
}

#[test]
fn a_late_leader_believes_one_ends_cut_within_the_minute_and_through_a_pause() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 6, 2);
        let ends = [HostId(3), HostId(4 + seed as u16 % 2)];
        let is_avoided = |world: &World| !ends.iter().all(|host| has_primaries(world, *host));
        let run_late = |world: &mut World, duration| {
            let second = |_| {
                world.leader_mut().note_own_lateness(seconds(3));
                wait(world, 1);
                is_avoided(world)
            };
            Vec::from_iter((0..duration).map(second))
        };
        world.network.complaints.insert(ends.into());
        assert!(run_late(&mut world, 45).ends_with(&[true]), "seed {seed}");
        world.paused_hosts.insert(ends[1]);
        run_late(&mut world, 2);
        world.paused_hosts.clear();
        assert!(!run_late(&mut world, 40).contains(&false), "seed {seed}");
    }
}

#[test]
fn a_late_leader_remembers_a_cut_whose_reports_lapse_for_a_moment() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 6, 2);
        let ends = [HostId(3), HostId(4 + seed as u16 % 2)];
        let run_late = |world: &mut World, duration| {
            let second = |_| {
                world.leader_mut().note_own_lateness(seconds(3));
                wait(world, 1);
                !ends.iter().all(|host| has_primaries(world, *host))
            };
            Vec::from_iter((0..duration).map(second))
        };
        world.blocked_links.insert(ends.into());
        assert!(run_late(&mut world, 30).ends_with(&[true]), "seed {seed}");
        world.blocked_links.clear();
        let mut is_avoided = run_late(&mut world, 7);
        world.blocked_links.insert(ends.into());
        is_avoided.extend(run_late(&mut world, 40));
        assert!(!is_avoided.contains(&false), "seed {seed}");
        world.blocked_links.clear();
        assert!(run_late(&mut world, 45).ends_with(&[false]), "seed {seed}");
    }
}

#[test]
fn a_host_that_accuses_all_others_loses_only_its_own_roles() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 4 + seed as u16 % 3, 2);
        let accuser = HostId(1 + seed as u16 / 3 % 3);
        let others: Vec<_> = world.state.layout().host_ids().filter(|host| *host != accuser).collect();
        world.network.complaints.extend(others.iter().map(|other| (accuser, *other)));
        within(&mut world, 25, |world| has_members(world, |_, place| place.host != accuser));
        commits_again(&mut world, 5);
        wait(&mut world, 60);
        assert!(others.iter().all(|host| has_primaries(&world, *host)));
        assert!(has_members(&world, |_, place| place.host != accuser));
    }
}

#[test]
fn a_complaint_about_a_host_with_a_paused_copy_costs_only_that_copy_its_role() {
    for seed in SEEDS {
        let (mut world, [_, mirror]) = busy_cluster(seed, 6, 2);
        let accuser = HostId((mirror.host.0 + 2) % 6);
        world.folders.get_mut(&(SEGMENT, mirror)).unwrap().is_paused = true;
        world.network.complaints.insert((accuser, mirror.host));
        let is_benched = |world: &World| !has_primaries(world, accuser) || !has_primaries(world, mirror.host);
        assert_eq!(world.run_until(seconds(60), is_benched).unwrap(), None);
    }
}

#[test]
fn a_host_whose_reads_are_stuck_gives_up_its_roles_and_the_leadership_until_they_work() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 3 + seed as u16 % 4, 1 + seed as u16 / 10);
        let host = HostId(seed as u16 % 3);
        world.failing_disks.insert(host, world.now);
        within(&mut world, 16, |world| world.leader().host != host && has_members(world, |_, at| at.host != host));
        commits_again(&mut world, 5);
        wait(&mut world, 10);
        let settled = (world.leader().term, world.state.epoch());
        wait(&mut world, 60);
        assert_eq!((world.leader().term, world.state.epoch()), settled);
        world.failing_disks.clear();
        within(&mut world, 30, World::is_balanced);
    }
}

#[test]
fn nothing_moves_when_every_disk_is_stuck_though_one_was_first() {
    for seed in SEEDS {
        let (mut world, [primary, _]) = busy_cluster(seed, 4, 2);
        let before = (world.leader().term, world.state.epoch());
        world.failing_disks.insert(primary.host, world.now);
        wait(&mut world, 5);
        for host in (0..4).map(HostId) {
            world.failing_disks.entry(host).or_insert(world.now);
        }
        wait(&mut world, 60);
        assert_eq!((world.leader().term, world.state.epoch()), before);
    }
}

#[test]
fn a_primary_whose_disk_fails_keeps_its_role_while_it_is_the_only_whole_copy() {
    for seed in SEEDS {
        let (mut world, [primary, mirror]) = busy_cluster(seed, 2, 1 + SEGMENT.0);
        world.cut_power(mirror.host);
        world.failing_disks.insert(primary.host, world.now);
        let has_lost_it = |world: &World| world.state.membership(SEGMENT).primary.is_none_or(|it| it.place != primary);
        assert_eq!(world.run_until(seconds(60), has_lost_it).unwrap(), None);
    }
}

#[test]
fn a_link_that_drops_large_packets_takes_the_primaries_off_one_end_on_the_word_of_either() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 6, 1);
        let ends = [HostId(3), HostId(5)];
        world.blocked_links.insert(if seed % 2 == 0 { (ends[0], ends[1]) } else { (ends[1], ends[0]) });
        let has_primary = |world: &World, host| {
            let mut primaries = world.state.layout().segment_ids().flat_map(|it| world.state.membership(it).primary);
            primaries.any(|primary| primary.place.host == host)
        };
        within(&mut world, 5, |world| !ends.iter().all(|host| has_primary(world, *host)));
        world.blocked_links.clear();
        within(&mut world, 30, World::is_balanced);
    }
}

#[test]
fn only_the_hosts_that_drop_large_packets_are_blamed_for_their_links() {
    for (hosts, faulty) in [(3, vec![0]), (4, vec![0, 3]), (6, vec![4, 5]), (8, vec![1, 6, 7])] {
        let (mut world, _) = busy_cluster(0, hosts, 1);
        let links = faulty.iter().flat_map(|to| (0..hosts).map(|from| (HostId(from), HostId(*to))));
        world.blocked_links.extend(links);
        wait(&mut world, 5);
        let blamed = (0..hosts).filter(|host| world.leader().has_blocked_links(world.now, HostId(*host)));
        assert_eq!(blamed.collect::<Vec<_>>(), faulty);
    }
}

#[test]
fn a_host_that_keeps_crashing_gets_no_role_back_until_it_stays_up() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 4, 2);
        let host = HostId(3);
        let crash_and_wait = |world: &mut World| {
            world.folders.iter_mut().filter(|((_, at), _)| at.host == host).for_each(|(_, it)| it.process = None);
            wait(world, 4 + seed);
        };
        (0..4).for_each(|_| crash_and_wait(&mut world));
        assert!(has_members(&world, |_, place| place.host != host));
        let epoch = world.state.epoch();
        (0..10).for_each(|_| crash_and_wait(&mut world));
        assert_eq!(world.state.epoch(), epoch, "seed {seed}");
        within(&mut world, 40, World::is_balanced);
    }
}

#[test]
fn a_host_that_keeps_freezing_gets_no_role_back_until_it_stays_up() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 4, 2);
        let host = HostId(3);
        let freeze_and_thaw = |world: &mut World| {
            world.paused_hosts.insert(host);
            wait(world, 6);
            world.paused_hosts.clear();
            wait(world, 8 + seed / 2);
        };
        (0..4).for_each(|_| freeze_and_thaw(&mut world));
        assert!(has_members(&world, |_, place| place.host != host), "seed {seed}");
        let epoch = world.state.epoch();
        (0..4).for_each(|_| freeze_and_thaw(&mut world));
        assert_eq!(world.state.epoch(), epoch, "seed {seed}");
        within(&mut world, 40, World::is_balanced);
    }
}

#[test]
fn a_mirror_whose_reads_are_stuck_goes_on_taking_commits_while_there_is_no_other() {
    for seed in SEEDS {
        let (mut world, [primary, _]) = busy_cluster(seed, 2, 1 + SEGMENT.0);
        world.failing_disks.insert(primary.host, world.now);
        wait(&mut world, 40);
        assert_ne!(world.state.membership(SEGMENT).primary.unwrap().place, primary);
        let epoch = world.state.epoch();
        wait(&mut world, 40);
        assert_eq!(world.state.epoch(), epoch);
        commits_again(&mut world, 10);
    }
}

#[test]
fn a_dead_hosts_copies_are_rebuilt_on_many_hosts() {
    let (mut world, _) = busy_cluster(0, 12, 4);
    world.cut_power(HostId(5));
    within(&mut world, 8, |world| has_members(world, |_, place| place.host != HostId(5)));
    let tails = world.state.copies().filter(|(segment, place)| world.state.membership(*segment).rank(*place) == 2);
    assert_eq!(tails.map(|(_, place)| place.host).collect::<BTreeSet<_>>().len(), 8);
}

#[test]
fn hosts_that_vanish_together_are_waited_for_rather_than_copied() {
    let (mut world, _) = busy_cluster(0, 12, 1);
    [2, 5, 8].into_iter().for_each(|host| world.cut_power(HostId(host)));
    wait(&mut world, 25);
    assert_eq!(world.state.copies().count(), 24);
    assert!(world.state.membership(SEGMENT).primary.is_some(), "reads go on meanwhile");
    commits_again(&mut world, 20);
}

#[test]
fn a_leader_that_was_itself_paused_blames_nobody() {
    let (mut world, _) = busy_cluster(0, 4, 2);
    let epoch = world.state.epoch();
    world.paused_hosts.extend((0..4).map(HostId));
    wait(&mut world, 20);
    world.paused_hosts.clear();
    wait(&mut world, 20);
    assert_eq!(world.state.epoch(), epoch);
}

#[test]
fn a_whole_host_is_given_up_sooner_than_one_of_its_processes() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 4, 2);
        let host = HostId((world.leader().host.0 + 1) % 4);
        let primary_there = |world: &World| {
            let mut primaries = world.state.layout().segment_ids().map(|it| (it, world.state.membership(it).primary));
            primaries.find_map(|(segment, primary)| Some((segment, primary?.place)).filter(|it| it.1.host == host))
        };
        let process = primary_there(&world).unwrap();
        let epoch = world.state.epoch();
        world.folders.get_mut(&process).unwrap().is_paused = true;
        wait(&mut world, 3);
        assert_eq!(world.state.epoch(), epoch);
        world.folders.get_mut(&process).unwrap().is_paused = false;
        wait(&mut world, 20);
        world.cut_power(host);
        within(&mut world, 3, |world| has_members(world, |_, place| place.host != host));
    }
}

#[test]
fn a_starved_cluster_keeps_its_members_and_still_replaces_a_dead_host() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 8, 2);
        let epoch = world.state.epoch();
        // In the end a call and its reply may take five seconds between them.
        for milliseconds in [500, 1000, 2500] {
            world.network.starvation = Duration::from_millis(milliseconds);
            wait(&mut world, 10);
        }
        wait(&mut world, 60);
        assert_eq!(world.state.epoch(), epoch, "seed {seed}");
        let host = HostId((world.leader().host.0 + 1) % 8);
        world.cut_power(host);
        let is_elsewhere = |primary: Member| primary.place.host != host;
        within(&mut world, 30, |world| {
            world.state.layout().segment_ids().all(|it| world.state.membership(it).primary.is_some_and(is_elsewhere))
        });
    }
}

#[test]
fn a_starved_cluster_bears_a_slow_disk_or_network_for_longer_but_not_for_good() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed, 8, 2);
        let epoch = world.state.epoch();
        world.leader_mut().note_own_lateness(seconds(3));
        let host = HostId(1 + seed as u16 % 7);
        if seed % 2 == 0 { &mut world.network.slow_hosts } else { &mut world.slow_disks }.insert(host);
        wait(&mut world, 10);
        assert_eq!(world.state.epoch(), epoch, "seed {seed}");
        within(&mut world, 20, |world| has_members(world, |_, place| place.host != host));
    }
}

#[test]
fn a_stale_copy_is_not_promoted_even_when_it_is_the_only_one() {
    let (mut world, [primary, mirror]) = busy_cluster(0, 4, 1);
    let old = world.folders[&(SEGMENT, mirror)].disk.clone();
    wait(&mut world, 10);
    world.cut_power(primary.host);
    let folder = world.folders.get_mut(&(SEGMENT, mirror)).unwrap();
    (folder.disk, folder.process) = (old, None);
    wait(&mut world, 60);
    assert_eq!(world.state.membership(SEGMENT).primary, None);
    world.dead_hosts.clear();
    within(&mut world, 60, World::is_balanced);
}

#[test]
fn a_tail_and_an_old_copy_make_a_whole_one() {
    let (mut world, [primary, mirror]) = busy_cluster(0, 4, 1);
    world.cut_power(mirror.host);
    within(&mut world, 5, |world| has_members(world, |_, place| place.host != mirror.host));
    commits_again(&mut world, 5);

    // The primary is lost for good, before the tail has any of the files that the old mirror has.
    world.cut_power(primary.host);
    world.folders.get_mut(&(SEGMENT, primary)).unwrap().disk = Disk::default();
    let old_files = world.folders[&(SEGMENT, mirror)].disk.files.clone();
    let tail = world.state.membership(SEGMENT).mirror.unwrap().place;
    world.folders.get_mut(&(SEGMENT, tail)).unwrap().disk.files.retain(|file| !old_files.contains(file));
    wait(&mut world, 10);
    assert_eq!(world.state.membership(SEGMENT).primary, None);

    world.dead_hosts.remove(&mirror.host);
    within(&mut world, 20, |world| world.has_two_whole_members(SEGMENT));
}

#[test]
fn late_answers_do_not_restart_the_wait_after_which_a_home_without_a_role_counts_as_up() {
    for seed in SEEDS {
        let (mut world, homes) = busy_cluster(seed, 6, 2);
        for home in homes {
            world.cut_power(home.host);
            wait(&mut world, 60);
        }
        world.leader_mut().hold_off_switchovers(SEGMENT);
        world.dead_hosts.clear();
        let [mirror, spare] = homes;
        let mirror_is_home =
            |world: &World| world.state.membership(SEGMENT).mirror.is_some_and(|it| it.place == mirror);
        within(&mut world, 60, |world| mirror_is_home(world) && world.has_two_whole_members(SEGMENT));
        for _ in 0..4 {
            wait(&mut world, 5);
            world.folders.get_mut(&(SEGMENT, mirror)).unwrap().is_paused = true;
            wait(&mut world, 2);
            world.folders.get_mut(&(SEGMENT, mirror)).unwrap().is_paused = false;
        }
        assert!(mirror_is_home(&world), "seed {seed}");
        within(&mut world, 5, |world| world.leader().awaits_switchover(world.now, SEGMENT, spare));
    }
}

#[test]
fn a_commit_across_four_thousand_segments_is_a_small_record() {
    let txn = TxnId { term: Term(9), sequence: 1 << 30 };
    let (segments, storages) = ((0..4000).collect(), vec![StorageId(1 << 50)]);
    let mut record = CommitRecord {
        txn,
        prepared_in: Epoch(1 << 20),
        segments,
        storages,
        catalog: Vec::new(),
        digests: Vec::new(),
        inherited_in: None,
        marks: None,
    };
    record.segments.remove(17);
    let bytes = codec::to_bytes(&Command::Commit(record)).unwrap().len();
    assert!(bytes < 100, "{bytes} bytes");
}
