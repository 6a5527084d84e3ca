//! Where plans put the homes, and which changes racks refuse.

use std::collections::BTreeSet;

use model::{CoordinatorId, HostId, Result, SegmentId, Term};

use crate::{Availability, ClusterLayout, ClusterState, Command, Host, LayoutChange, Plan, Rejection};

fn apply(state: &mut ClusterState, change: LayoutChange) -> Result<()> {
    match state.apply(Term(1), &Command::ChangeLayout(change)) {
        Ok(_) => Ok(()),
        Err(Rejection::Failed(error)) => Err(error),
        Err(Rejection::Superseded) => unreachable!("a change of layout assumes no membership"),
    }
}

/// Makes the plan and begins all of its moves. Returns how many there were.
fn carry_out(state: &mut ClusterState, racks: Vec<(HostId, String)>, retiring: Option<HostId>) -> Result<usize> {
    let mut plan = Plan { layout_version: state.layout_version(), racks, retiring, ..Plan::default() };
    state.layout().complete_plan(&mut plan, &state.layout().host_ids().collect())?;
    follow(state, plan)
}

fn follow(state: &mut ClusterState, plan: Plan) -> Result<usize> {
    apply(state, LayoutChange::Plan(plan.clone()))?;
    for planned in &plan.moves {
        apply(state, LayoutChange::BeginMove(planned.segment))?;
        state.segments[usize::from(planned.segment.0)].membership.copies.truncate(2);
    }
    Ok(plan.moves.len())
}

/// A cluster that had no racks, and has been told of racks of these sizes.
fn in_racks(sizes: &[u16], segments_per_host: u16) -> Result<ClusterState> {
    let layout = ClusterLayout::regular(sizes.iter().sum(), segments_per_host, 4 * segments_per_host);
    let mut state = ClusterState::new(layout);
    let names = sizes.iter().enumerate().flat_map(|(rack, size)| vec![format!("r{rack}"); usize::from(*size)]);
    let moves = carry_out(&mut state, (0..).map(HostId).zip(names).collect(), None)?;
    println!("racks of {sizes:?} with {segments_per_host} segments a host: {moves} moves");
    Ok(state)
}

#[test]
fn every_host_has_as_many_homes_and_a_lost_racks_primaries_spread_evenly() {
    for (sizes, segments) in [(&[8; 6][..], 4), (&[12; 4], 4), (&[2; 3], 2), (&[3; 3], 1), (&[5, 4, 4, 3], 4)] {
        let state = in_racks(sizes, segments).unwrap();
        let layout = state.layout();
        assert!(layout.homes.iter().all(|[primary, mirror]| !layout.share_a_rack(primary.host, mirror.host)));
        assert!(layout.home_counts().iter().all(|homes| *homes == 2 * segments), "{sizes:?}");
        for rack in layout.racks().values() {
            let promoted: Vec<_> = layout.homes.iter().filter(|[primary, _]| rack.contains(&primary.host)).collect();
            let gain = |host| promoted.iter().filter(|[_, mirror]| mirror.host == host).count();
            let fair_share = promoted.len().div_ceil(layout.hosts.len() - rack.len());
            assert_eq!(layout.host_ids().map(gain).max(), Some(fair_share), "{sizes:?}");
        }
    }
}

#[test]
fn a_host_needs_room_for_its_share_of_a_lost_rack() {
    for (sizes, peak) in [(&[8; 6][..], 11), (&[16; 3], 13)] {
        assert_eq!(in_racks(sizes, 4).unwrap().layout().peak_copies(), [peak; 48]);
    }
}

#[test]
fn uneven_racks_work_or_are_refused_with_a_reason() {
    for sizes in [&[2, 1, 1][..], &[3, 2, 2], &[2, 1, 1, 1], &[8, 8, 6, 1], &[6, 5, 4]] {
        in_racks(sizes, 2).unwrap();
    }
    for (sizes, reason) in [
        (&[3, 3][..], "at least three racks"),
        (&[2, 2, 1], "run out of slots"),
        (&[6, 1, 1, 1, 1], "would not survive the loss of rack r0"),
    ] {
        let error = in_racks(sizes, 2).unwrap_err();
        assert!(error.message.contains(reason), "{sizes:?}: {error}");
    }
}

#[test]
fn retiring_a_host_moves_only_its_homes_and_to_an_empty_host_if_there_is_one() {
    let mut state = in_racks(&[3; 4], 4).unwrap();
    let host = Host { name: "new".to_owned(), ..state.layout().host(HostId(4)).clone() };
    apply(&mut state, LayoutChange::AddHost { host, mirrors: Vec::new() }).unwrap();
    assert_eq!(carry_out(&mut state, Vec::new(), Some(HostId(4))).unwrap(), 8);
    assert_eq!(state.copies_on(HostId(12)).len(), 8);
    let error = carry_out(&mut state, Vec::new(), Some(HostId(5))).unwrap_err();
    assert!(error.message.contains("h4 is being retired"), "{error}");
    apply(&mut state, LayoutChange::RetireHost(HostId(4))).unwrap();

    assert_eq!(carry_out(&mut state, Vec::new(), Some(HostId(5))).unwrap(), 8);
    assert_eq!(state.layout().home_counts().into_iter().max(), Some(9));
    assert!(carry_out(&mut ClusterState::new(ClusterLayout::regular(3, 1, 4)), Vec::new(), Some(HostId(0))).is_err());
}

#[test]
fn no_change_by_hand_puts_two_copies_or_two_coordinators_in_a_rack() {
    let mut state = in_racks(&[1, 1, 2, 2], 1).unwrap();
    let before = state.clone();
    let host = |rack: Option<&str>| Host {
        name: "new".to_owned(),
        rack: rack.map(str::to_owned),
        ..before.layout().host(HostId(0)).clone()
    };
    let segment = SegmentId(2);
    for change in [
        LayoutChange::MoveHome { segment, from: before.layout().homes(segment)[1].host, to: HostId(3) },
        LayoutChange::MoveCoordinator { coordinator: CoordinatorId(0), from: HostId(0), to: HostId(3) },
        LayoutChange::AddHost { host: host(None), mirrors: Vec::new() },
        LayoutChange::AddHost { host: host(Some("r0")), mirrors: vec![HostId(0)] },
        LayoutChange::BeginMove(segment),
        LayoutChange::Plan(Plan { layout_version: 0, racks: Vec::new(), retiring: None, ..Plan::default() }),
    ] {
        assert!(apply(&mut state, change.clone()).is_err(), "{change:?}");
        assert_eq!(state, before);
    }
    let mirrors = before.layout().hosts_for_new_mirrors(1, Some("r0"));
    apply(&mut state, LayoutChange::AddHost { host: host(Some("r0")), mirrors }).unwrap();
}

#[test]
fn a_second_loss_is_fatal_where_it_takes_the_last_whole_copy_or_a_second_coordinator() {
    let layout = ClusterLayout::regular(6, 1, 4);
    let copies: Vec<Vec<_>> = layout.homes.iter().map(|homes| homes.map(|home| home.host).into()).collect();
    let fatal_without = |down: u16| {
        let hosts: BTreeSet<_> = layout.host_ids().filter(|host| host.0 != down).collect();
        let left = |all: &Vec<HostId>| all.iter().copied().filter(|host| hosts.contains(host)).collect();
        let whole_copies = copies.iter().map(left).collect();
        let coordinators = Some(left(&layout.coordinators));
        let losses = layout.fatal_losses(&Availability {
            hosts,
            coordinators,
            whole_copies,
            copies: copies.clone(),
            ..Default::default()
        });
        losses.iter().map(ToString::to_string).collect::<Vec<_>>()
    };
    assert_eq!(fatal_without(9), [""; 0]);
    assert_eq!(
        fatal_without(4),
        ["host h3: segment 3 would have no whole copy", "host h5: segment 4 would have no whole copy"]
    );
    assert_eq!(fatal_without(0)[1], "host h2: fewer than two coordinators would be left");
}

/// Takes seven hosts of two segments down to four, and returns how many plans had to count on a host that was silent.
fn shrink_to_four_hosts(slots: u16) -> Result<usize> {
    let mut state = ClusterState::new(ClusterLayout::regular(7, 2, 8));
    let mut waits = 0;
    for left in [6, 5, 4] {
        let layout = state.layout().clone();
        let retiring = Some(HostId(left));
        let aims =
            Plan { layout_version: state.layout_version(), retiring, width: Some(2 * left), slots, ..Plan::default() };
        for silent in layout.host_ids() {
            let (plan, _) =
                layout.plan_preferring(&aims, &layout.host_ids().filter(|host| *host != silent).collect())?;
            waits += usize::from(plan.moves.iter().any(|planned| planned.to == silent));
        }
        let (plan, _) = layout.plan_preferring(&aims, &BTreeSet::new())?;
        follow(&mut state, plan)?;
        apply(&mut state, LayoutChange::RetireHost(HostId(left)))?;
    }
    Ok(waits)
}

#[test]
fn spare_segments_need_further_slots_and_a_silent_host_stops_no_retirement() {
    assert!(shrink_to_four_hosts(8).unwrap_err().message.contains("could run out of slots"));
    assert_eq!(shrink_to_four_hosts(12).unwrap(), 0);
}
