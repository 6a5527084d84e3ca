//! What `status` says of where things are: the racks, what is still moving, and which single losses would stop the cluster.

use std::collections::{BTreeMap, BTreeSet};

use coordinator::{ClusterStatus, CopyStatus};
use itertools::Itertools;
use model::config::ClusterConfig;
use model::{HostId, SegmentId};
use protocol::{Availability, BackfillProgress, ClusterLayout, FatalLoss, Place, name_segments};
use serde::{Serialize, Serializer};

use super::{ProcessStatus, State};
use crate::folder::Process;

const MAX_LOSSES_SHOWN: usize = 12;

#[derive(Default, Serialize)]
pub struct Placement {
    /// The hosts of each rack.
    racks: BTreeMap<String, Vec<String>>,
    /// `None` if there is no leader to say which copies are whole.
    #[serde(serialize_with = "as_objects")]
    would_not_survive: Option<Vec<FatalLoss>>,
    /// The segments that were left over when hosts retired. They hold no table's present rows for long.
    spare_segments: Vec<u16>,
    rebuilding: Vec<Rebuild>,
    /// The segments that their mirrors lead for as long as a disk is short. No command waits for that to end.
    #[serde(skip)]
    led_for_history: Vec<SegmentId>,
    /// All that is not yet where it belongs.
    pub moving: Vec<String>,
    /// The part of that which concerns coordinators.
    #[serde(skip)]
    pub moving_coordinators: Vec<String>,
    /// Whether all that is left is for stand-ins, which are whole, to be relieved by hosts that are down.
    #[serde(skip)]
    pub awaits_only_absent_hosts: bool,
    #[serde(skip)]
    pub has_rows_to_move: bool,
}

/// A copy that is fetching the files that it lacks.
#[derive(Serialize)]
struct Rebuild {
    segment: u16,
    host: String,
    bytes_left: u64,
    bytes_per_second: u64,
    /// `None` until a file has come.
    seconds_left: Option<u64>,
}

fn as_objects<S: Serializer>(losses: &Option<Vec<FatalLoss>>, serializer: S) -> Result<S::Ok, S::Error> {
    let object = |loss: &FatalLoss| serde_json::json!({"kind": loss.kind, "name": loss.name, "reasons": loss.reasons});
    losses.as_ref().map(|losses| losses.iter().map(object).collect_vec()).serialize(serializer)
}

impl Placement {
    pub(super) fn of(
        config: &ClusterConfig,
        layout: &ClusterLayout,
        cluster: Option<&ClusterStatus>,
        processes: &[ProcessStatus],
    ) -> Placement {
        let names = |hosts: BTreeSet<HostId>| hosts.into_iter().map(|host| layout.host(host).name.clone()).collect();
        let racks = layout.racks().into_iter().map(|(rack, hosts)| (rack.to_owned(), names(hosts))).collect();
        let spare_segments = (layout.width()..layout.segment_count()).collect();
        let Some(cluster) = cluster else { return Placement { racks, spare_segments, ..Placement::default() } };
        let availability = availability(cluster, processes);
        let moving_coordinators = moving_coordinators(config, cluster);
        let mut moving = moving_copies(cluster, &availability);
        let lines_on_copies = moving.len();
        let rebuilding = rebuilds(cluster);
        moving.extend(summary_of(&rebuilding));
        moving.extend(unfillable_copies(cluster));
        moving.extend(moving_rows(cluster));
        moving.extend(moving_coordinators.clone());
        moving.extend(layout.retiring().map(|host| format!("{} is being retired", layout.host(host).name)));
        moving.extend(obstruction(cluster));
        Placement {
            racks,
            spare_segments,
            rebuilding,
            led_for_history: led_for_history(cluster).to_vec(),
            would_not_survive: Some(layout.fatal_losses(&availability)),
            awaits_only_absent_hosts: moving.len() == lines_on_copies && can_no_copy_move(cluster, &availability),
            moving,
            moving_coordinators,
            has_rows_to_move: cluster.spreading.is_some(),
        }
    }

    pub(super) fn paragraphs(&self) -> Vec<String> {
        let mut paragraphs = Vec::new();
        if !self.racks.is_empty() {
            let racks = self.racks.iter().map(|(rack, hosts)| format!("{rack}: {}", hosts.join(" ")));
            paragraphs.push(super::table::list("Racks:", racks));
        }
        if !self.spare_segments.is_empty() {
            let spare = self.spare_segments.iter().copied().map(SegmentId).collect_vec();
            paragraphs.push(format!("Spare until hosts are added: {}.", name_segments(&spare)));
        }
        if !self.led_for_history.is_empty() {
            let segments = name_segments(&self.led_for_history);
            paragraphs.push(format!("Led by the copy that has more history, until the other has room: {segments}."));
        }
        if !self.moving.is_empty() {
            paragraphs.push(super::table::list("Not yet in place:", self.moving.iter().cloned()));
        }
        paragraphs.extend(self.would_not_survive.as_deref().map(|losses| match losses {
            [] if self.racks.is_empty() => {
                "It would survive the loss of any one host. It knows of no racks.".to_owned()
            }
            [] => "It would survive the loss of any one host or rack.".to_owned(),
            _ => {
                let shown = losses.iter().take(MAX_LOSSES_SHOWN).map(FatalLoss::to_string);
                let more = losses.len().saturating_sub(MAX_LOSSES_SHOWN);
                let more = (more > 0).then(|| format!("and {more} more"));
                super::table::list("It would not survive the loss of:", shown.chain(more))
            }
        }));
        paragraphs
    }
}

fn by_segment(cluster: &ClusterStatus) -> impl Iterator<Item = &[CopyStatus]> {
    cluster.roster.copies.chunk_by(|a, b| a.segment == b.segment)
}

fn availability(cluster: &ClusterStatus, processes: &[ProcessStatus]) -> Availability {
    let layout = &cluster.layout;
    let host_processes = processes.iter().filter(|process| process.process == Process::Host);
    let up = layout.host_ids().zip(host_processes).filter(|(_, process)| process.state == State::Up);
    let is_whole = |copy: &&CopyStatus| copy.is_up && (is_settled(copy) || (copy.is_primary && copy.is_member));
    let host_of = |copy: &CopyStatus| copy.place.host;
    let coordinators = cluster.standbys.iter().chain([&cluster.leader]);
    Availability {
        hosts: up.map(|(host, _)| host).collect(),
        coordinators: Some(coordinators.map(|id| layout.coordinator_host(*id)).collect()),
        whole_copies: by_segment(cluster).map(|copies| copies.iter().filter(is_whole).map(host_of).collect()).collect(),
        copies: by_segment(cluster).map(|copies| copies.iter().map(host_of).collect()).collect(),
        space: cluster.space.clone().unwrap_or_default(),
    }
}

fn is_settled(copy: &CopyStatus) -> bool {
    copy.is_in_sync || copy.shares_damage
}

fn led_for_history(cluster: &ClusterStatus) -> &[SegmentId] {
    cluster.space.as_ref().map_or(&[], |space| &space.led_for_history)
}

/// Whether a segment's copies are whole, and have the roles that the leader means them to keep.
fn are_in_place(cluster: &ClusterStatus, copies: &[CopyStatus]) -> bool {
    let may_be_swapped = led_for_history(cluster).contains(&copies[0].segment);
    copies.iter().all(|copy| is_settled(copy) && (may_be_swapped || copy.is_primary == copy.is_preferred))
}

fn can_no_copy_move(cluster: &ClusterStatus, availability: &Availability) -> bool {
    let has_whole_stand_in = |copies: &[CopyStatus]| {
        copies.iter().filter(|copy| is_settled(copy)).count() == 2
            && cluster.layout.homes(copies[0].segment).iter().any(|home| !availability.hosts.contains(&home.host))
    };
    cluster.layout.planned_moves().is_empty()
        && by_segment(cluster).all(|copies| are_in_place(cluster, copies) || has_whole_stand_in(copies))
}

fn moving_copies(cluster: &ClusterStatus, availability: &Availability) -> Vec<String> {
    let layout = &cluster.layout;
    let unsettled: Vec<_> = by_segment(cluster).filter(|copies| !are_in_place(cluster, copies)).collect();
    let segments: Vec<_> = unsettled.iter().map(|copies| copies[0].segment).collect();
    let mut lines = Vec::new();
    if !segments.is_empty() {
        lines.push(format!("copies of {} are on their way home", name_segments(&segments)));
    }
    match layout.planned_moves().len() {
        0 => {}
        1 => lines.push("1 move has yet to begin".to_owned()),
        count => lines.push(format!("{count} moves have yet to begin")),
    }
    if layout.has_grown() {
        lines.push("the added hosts have yet to be given their share of mirrors".to_owned());
    }
    let homes = segments.iter().flat_map(|segment| layout.homes(*segment)).map(|home| home.host);
    let needed: BTreeSet<_> = homes.chain(layout.planned_moves().iter().map(|planned| planned.to)).collect();
    let absent = needed.difference(&availability.hosts).map(|host| &layout.host(*host).name).join(", ");
    // A retiring host gives its copies to stand-ins by itself, once their moves have begun.
    let can_retire = layout.retiring().is_some_and(|host| availability.hosts.contains(&host))
        && layout.planned_moves().iter().all(|planned| availability.hosts.contains(&planned.to));
    if !absent.is_empty() && !can_retire {
        // Only one host retires at a time. A drain empties it onto stand-ins, without waiting for the copies' new homes.
        let alternative = match layout.retiring().filter(|host| availability.hosts.contains(host)) {
            Some(host) => format!(", or {} to be drained", layout.host(host).name),
            None => " or retired".to_owned(),
        };
        lines.push(format!("that needs {absent} to be started{alternative}"));
    }
    lines
}

fn rebuilds(cluster: &ClusterStatus) -> Vec<Rebuild> {
    let is_up =
        |segment, place| cluster.roster.copies.iter().any(|it| (it.segment, it.place) == (segment, place) && it.is_up);
    let backfills = cluster.backfills.iter().filter(|(segment, place, _)| is_up(*segment, *place));
    let rebuild = |(segment, place, progress): &(SegmentId, Place, BackfillProgress)| Rebuild {
        segment: segment.0,
        host: cluster.layout.host(place.host).name.clone(),
        bytes_left: progress.bytes_left,
        bytes_per_second: progress.bytes_per_second,
        seconds_left: progress.bytes_left.checked_div(progress.bytes_per_second),
    };
    backfills.map(rebuild).collect()
}

fn unfillable_copies(cluster: &ClusterStatus) -> Option<String> {
    let unfillable = &cluster.space.as_ref()?.unfillable;
    let segments = unfillable.iter().map(|(segment, _)| *segment).dedup().collect_vec();
    let hosts =
        unfillable.iter().map(|(_, host)| &cluster.layout.host(*host).name).unique().take(MAX_LOSSES_SHOWN).join(", ");
    (!segments.is_empty())
        .then(|| format!("there is no room on {hosts} for the older rows of {}", name_segments(&segments)))
}

/// They run side by side, so the slowest decides.
fn summary_of(rebuilds: &[Rebuild]) -> Option<String> {
    let slowest = rebuilds.iter().map(|it| it.seconds_left.unwrap_or(u64::MAX)).max()?;
    let mebibytes = |bytes: fn(&Rebuild) -> u64| rebuilds.iter().map(bytes).sum::<u64>().div_ceil(1 << 20);
    let left = format!("{} MiB are still to be copied", mebibytes(|it| it.bytes_left));
    let time = match slowest {
        u64::MAX => return Some(left),
        ..120 => format!("{} s", slowest + 1),
        _ => format!("{} minutes", slowest.div_ceil(60)),
    };
    Some(format!("{left}, which at {} MiB/s takes about {time}", mebibytes(|it| it.bytes_per_second)))
}

fn moving_rows(cluster: &ClusterStatus) -> Vec<String> {
    let Some(spreading) = &cluster.spreading else { return Vec::new() };
    let tables = |count| if count == 1 { "1 table has".to_owned() } else { format!("{count} tables have") };
    let mut lines = Vec::new();
    if spreading.to_move > 0 {
        lines.push(format!("{} yet to be spread over {} segments", tables(spreading.to_move), cluster.layout.width()));
    }
    if spreading.to_compact > 0 {
        lines.push(format!("{} yet to give back the space of rows that left", tables(spreading.to_compact)));
    }
    lines.extend(spreading.current.iter().map(|(table, percent)| format!("{table} is {percent}% done")));
    lines.extend(spreading.obstacles.iter().map(|(table, reason)| format!("{table} will be tried again: {reason}")));
    lines
}

fn obstruction(cluster: &ClusterStatus) -> Option<String> {
    let layout = &cluster.layout;
    let has_data_to_move = !layout.planned_moves().is_empty() || cluster.spreading.is_some();
    if layout.throttle().is_paused && has_data_to_move {
        return Some("moves are paused until `ledgerline rebalance --resume`".to_owned());
    }
    let drained = cluster.draining.filter(|host| layout.retiring() != Some(*host))?;
    let has_moves = has_data_to_move || !layout.misplaced_coordinators().is_empty();
    has_moves.then(|| format!("no move begins until {} is undrained", layout.host(drained).name))
}

fn moving_coordinators(config: &ClusterConfig, cluster: &ClusterStatus) -> Vec<String> {
    let layout = &cluster.layout;
    let misplaced = layout.misplaced_coordinators();
    let describe = |id| {
        let host = layout.coordinator_host(id);
        let name = &layout.host(host).name;
        let takes_part = cluster.leader == id || cluster.standbys.contains(&id);
        let has_moved = layout.generations().of(id) > 0;
        if layout.retiring() == Some(host) {
            Some(format!("the coordinator on {name} moves last, once its clients' transactions have ended"))
        } else if misplaced.contains(&id) {
            Some(format!("the coordinator on {name} shares its rack with another"))
        } else if has_moved && (!takes_part || config.coordinator_host(id) != host) {
            Some(format!("the coordinator that moved to {name} does not answer yet"))
        } else {
            None
        }
    };
    config.coordinator_ids().filter_map(describe).collect()
}
