//! What the failure detector of a wide cluster concludes just after an election. Only the detector runs here.

use std::time::Duration;

use ledgerline_protocol::{ClusterLayout, ClusterState, Command, FailureDetector, HEARTBEAT, Incarnation};
use ledgerline_protocol::{Report, WriteGate};
use model::codec::{Format, Sampler};
use model::{SegmentId, Term};

use crate::scenarios::seconds;

const WIDTHS: [u16; 3] = [48, 192, 1000];
/// How long the new leader takes to reach every copy.
const FIRST_ROUND: Duration = Duration::from_secs(10);

fn sound_report(state: &ClusterState, segment: SegmentId) -> Report {
    Report {
        incarnation: Incarnation(1),
        epoch: state.membership(segment).epoch,
        applied: state.commit(),
        durable: state.commit(),
        missing_files: 0,
        is_suspect: false,
        owes_open_work: false,
        disk_stall: Duration::ZERO,
        slow_streak: Duration::ZERO,
        disk_trouble: None,
        mirror_lag: Duration::ZERO,
        mirror_stall: Duration::ZERO,
        unreachable: Vec::new(),
        blocked: Vec::new(),
        failed_dials: Vec::new(),
        links: Vec::new(),
        space: None,
        shed_floor: None,
        ..Report::sample(&mut Sampler::default())
    }
}

/// Runs a new leader's detector until it wants to change some roles. `first_answer` is given each copy's place in their order.
fn first_changes(state: &ClusterState, first_answer: impl Fn(u32) -> Duration) -> Vec<Command> {
    let mut detector = FailureDetector::default();
    let reports: Vec<_> = state.layout().segment_ids().map(|segment| sound_report(state, segment)).collect();
    for now in (0..).map(|beat| HEARTBEAT * beat).take_while(|now| *now < FIRST_ROUND + seconds(10)) {
        for (_, (segment, place)) in (0..).zip(state.copies()).filter(|(number, _)| first_answer(*number) <= now) {
            detector.heard(now, segment, place, reports[usize::from(segment.0)].clone());
        }
        let mut commands = detector.decide(now, state, None, &mut WriteGate::default());
        commands.retain(|command| !matches!(command, Command::Tidy { .. }));
        if !commands.is_empty() {
            return commands;
        }
    }
    Vec::new()
}

fn healthy_cluster(hosts: u16) -> ClusterState {
    let mut state = ClusterState::new(ClusterLayout::regular(hosts, 1, 4));
    for command in first_changes(&state, |_| Duration::ZERO) {
        state.apply(Term(1), &command).unwrap();
    }
    assert!(state.layout().segment_ids().all(|segment| state.membership(segment).mirror.is_some()));
    state
}

#[test]
fn a_new_leader_that_is_slow_to_reach_every_copy_takes_no_role_away() {
    for hosts in WIDTHS {
        let copies = 2 * u32::from(hosts);
        assert_eq!(first_changes(&healthy_cluster(hosts), |number| FIRST_ROUND * number / copies), [], "{hosts} hosts");
    }
}

#[test]
fn a_copy_that_never_answers_the_new_leader_is_the_only_one_to_lose_its_role() {
    for hosts in WIDTHS {
        let copies = 2 * u32::from(hosts);
        let first_answer = |number| if number == 1 { Duration::MAX } else { FIRST_ROUND * number / copies };
        let changes = first_changes(&healthy_cluster(hosts), first_answer);
        assert!(
            matches!(changes[..], [Command::Reconfigure { segment: SegmentId(0), mirror: None, .. }, ..]),
            "{changes:?}"
        );
        assert_eq!(changes.iter().filter(|it| matches!(it, Command::Reconfigure { .. })).count(), 1, "{hosts} hosts");
    }
}
