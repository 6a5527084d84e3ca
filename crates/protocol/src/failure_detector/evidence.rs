//! What the leader knew of a member when it took its role away, so that the log can explain a failover.

use std::fmt;
use std::time::Duration;

use model::SegmentId;

use super::FailureDetector;
use crate::{ClusterState, Command, Member};

pub struct Evidence {
    segment: SegmentId,
    member: Member,
    role: &'static str,
    facts: Vec<String>,
}

impl fmt::Display for Evidence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Evidence { segment, member, role, facts } = self;
        write!(f, "segment {segment}'s {role} on host {} is to lose its role: {}", member.place.host, facts.join("; "))
    }
}

impl FailureDetector {
    /// The evidence on each member that `command` leaves without a role. A switchover has none.
    pub fn evidence(&self, state: &ClusterState, command: &Command) -> Vec<Evidence> {
        let &Command::Reconfigure { segment, primary, mirror, .. } = command else { return Vec::new() };
        let before = state.membership(segment);
        let members = [("primary", before.primary), ("mirror", before.mirror)];
        let removed = members.into_iter().filter(|(_, member)| ![primary, mirror].contains(member));
        let evidence = |role, member| Evidence { segment, member, role, facts: self.facts_about(segment, member) };
        removed.filter_map(|(role, member)| Some(evidence(role, member?))).collect()
    }

    fn facts_about(&self, segment: SegmentId, member: Member) -> Vec<String> {
        let now = self.last_decision;
        let place = member.place;
        let report = self.last_report(segment, place);
        let durations = [
            ("unheard", Some(self.sightings.silence(now, segment, place))),
            ("its disk stalled", report.map(|its| its.disk_stall)),
            ("its flushes slow", report.map(|its| its.slow_streak)),
            ("its disk in trouble", report.and_then(|its| its.disk_trouble)),
            ("its commits waiting for the mirror", report.map(|its| its.mirror_lag)),
        ];
        let conditions = [
            ("it has restarted", report.is_some_and(|its| its.incarnation != member.incarnation)),
            ("its host is taken for lost", self.sightings.is_on_lost_host(now, segment, place)),
            ("its host is far slower than the others", self.degraded.has(place.host)),
            ("its host cannot reach some others", self.cuts.is_benched(place.host)),
            ("it keeps dying", self.sightings.keeps_dying(now, segment, place)),
        ];
        let lasting = durations.into_iter().filter_map(|(what, duration)| {
            duration.filter(|duration| !duration.is_zero()).map(|duration| format!("{what} for {duration:.1?}"))
        });
        let holding = conditions.into_iter().filter(|(_, holds)| *holds).map(|(what, _)| what.to_owned());
        let second = self.timeout_scale().stretch(Duration::from_secs(1));
        lasting.chain(holding).chain([format!("a time limit of 1s is now {second:.1?}")]).collect()
    }
}
