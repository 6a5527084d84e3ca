//! Begins the moves of a [`Plan`](crate::Plan), a few at a time.
//!
//! To begin one is only to change a home. [`Roles`](super::roles::Roles) gives the new copy its role once it has caught
//! up, and drops the old one once both members are whole.
//!
//! Invariant: a move begins only for a segment with two whole members, between hosts that are filling no other copy,
//! and if the segment fits on its new disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use model::catalog::Table;
use model::{Epoch, HostId};

use super::degraded::DegradedHosts;
use super::disk_budget::DiskBudget;
use super::sightings::{Sightings, has_failing_disk, is_caught_up};
use crate::{ClusterState, Command, LayoutChange, PlannedMove};

/// A copy that caught up within this time lacks only the commits of that time.
const SHORT_ROUND: Duration = Duration::from_secs(5);
/// Under a heavy load, the rounds may never get that short.
const MAX_ROUNDS: u32 = 8;

/// Keeps a whole mirror in its role until the copy that is to replace it lacks next to nothing.
///
/// A copy without a role fetches only what was committed before the epoch began, which may be months ago. So the leader
/// begins a new epoch with the same members, and lets the copy catch up with that. It repeats this until a round is short.
#[derive(Debug, Default)]
pub(super) struct CatchUp {
    /// The epoch that the last round ended, and when.
    last_round: Option<(Epoch, Duration)>,
    rounds: u32,
}

impl CatchUp {
    /// For a copy that has everything from before `epoch`, and lacks some later commit.
    pub fn needs_another_round(&mut self, now: Duration, epoch: Epoch) -> bool {
        match self.last_round {
            Some((ended, _)) if ended == epoch => {}
            Some((_, began)) if now < began + SHORT_ROUND || self.rounds == MAX_ROUNDS => return false,
            _ => self.rounds += 1,
        }
        self.last_round = Some((epoch, now));
        true
    }
}

pub(super) fn due(
    now: Duration,
    state: &ClusterState,
    sightings: &Sightings,
    degraded: &DegradedHosts,
    budget: &DiskBudget,
) -> Vec<Command> {
    let layout = state.layout();
    if layout.planned_moves().is_empty() || state.are_moves_paused() {
        return Vec::new();
    }
    let fit = sightings.fit_hosts(now);
    // The spare segments' rows leave first, to make room for the copies of a retiring host that is still at work.
    let is_too_wide = |table: &Arc<Table>| table.segments > layout.proper_segments(table);
    if layout.retiring().is_some_and(|host| fit.contains(&host) && state.draining() != Some(host))
        && state.restore().is_none()
        && layout.tables_to_spread(state.catalog()).any(is_too_wide)
    {
        return Vec::new();
    }
    let mut busy = busy_hosts(now, state, sightings, degraded, budget);
    // How many more homes each host has than it will have. One that has more gives first, which bounds its memory.
    let mut surplus = BTreeMap::<HostId, i32>::new();
    for planned in layout.planned_moves() {
        *surplus.entry(planned.from).or_default() += 1;
        *surplus.entry(planned.to).or_default() -= 1;
    }
    let mut commands = Vec::new();
    for &PlannedMove { segment, to, .. } in layout.planned_moves() {
        let membership = state.membership(segment);
        let Some(source) = membership.primary.map(|primary| primary.place.host) else { continue };
        let has_slot =
            || membership.copies.iter().any(|copy| copy.host == to) || state.free_places(to).next().is_some();
        let is_due = !busy.contains(&source)
            && !busy.contains(&to)
            && surplus[&to] <= 0
            && fit.contains(&to)
            && !degraded.has(to)
            && sightings.equal_members(now, segment, membership).is_some()
            && budget.may_be_home(state, segment, to)
            && has_slot();
        if is_due {
            busy.extend([source, to]);
            commands.push(Command::ChangeLayout(LayoutChange::BeginMove(segment)));
        }
    }
    commands
}

/// The hosts of the copies that answer and have no role or are catching up, and the hosts of those copies' primaries.
///
/// A copy that is kept out of its role, that has no room, or whose host is leaving, is not being filled. Waiting for it might never end.
fn busy_hosts(
    now: Duration,
    state: &ClusterState,
    sightings: &Sightings,
    degraded: &DegradedHosts,
    budget: &DiskBudget,
) -> BTreeSet<HostId> {
    let mut busy = BTreeSet::new();
    for (segment, place) in state.copies() {
        let membership = state.membership(segment);
        let answer = sightings.answer_at(now, segment, place);
        let has_role = membership.primary.into_iter().chain(membership.mirror).any(|member| member.place == place);
        let is_unwanted = [state.draining(), state.layout().retiring()].contains(&Some(place.host))
            || degraded.has(place.host)
            || sightings.keeps_dying(now, segment, place)
            || answer.is_some_and(|(_, report)| has_failing_disk(report));
        if budget.is_unfillable(segment, place) || ((is_unwanted || budget.is_evicted(segment, place)) && !has_role) {
            continue;
        }
        let is_settled = || sightings.equal_members(now, segment, membership).is_some();
        let is_busy = match answer {
            Some((process, report)) => !membership.has(process) || !(is_caught_up(report, membership) || is_settled()),
            // It may be starting, unless it has been silent for so long that its host is probably down.
            None => !sightings.is_silent_for(now, segment, place, super::roles::PRIMARY_SILENCE),
        };
        if is_busy {
            busy.insert(place.host);
            busy.extend(membership.primary.map(|primary| primary.place.host));
        }
    }
    busy
}
