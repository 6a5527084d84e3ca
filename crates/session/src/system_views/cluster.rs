//! The cluster's processes and its failovers, under Greenplum's names and with its columns first.

use std::collections::HashMap;
use std::sync::Arc;

use leader::{Change, Event};
use model::config::COORDINATORS;
use model::{Claim, CommitNumber, DiskSpace, HostId, Result, SegmentId};
use monitor::{Process, ProcessKind};
use protocol::{ArchiveState, ClusterLayout};
use system::{Module, NULL, relation};

use super::{Live, Watcher, timestamp, two_places};

/// The `content` of a coordinator.
const NO_SEGMENT: i32 = -1;

pub(crate) const CLUSTER: Module<Live> = Module {
    relations: &[
        relation!(pg_catalog.gp_segment_configuration(12220), |live|
            for process in live.watcher.monitor.processes(&live.watcher.view.leader).await? => {
                dbid: Int4 = dbid(&process.kind, &live.watcher.layout()),
                content: Int4 = match &process.kind {
                    ProcessKind::Coordinator { .. } => NO_SEGMENT,
                    ProcessKind::Copy(copy) => copy.segment.0.into(),
                },
                role: InternalChar = role(match &process.kind {
                    ProcessKind::Coordinator { leads, .. } => *leads,
                    ProcessKind::Copy(copy) => copy.is_primary,
                }),
                preferred_role: InternalChar = role(match &process.kind {
                    ProcessKind::Coordinator { leads, .. } => *leads,
                    ProcessKind::Copy(copy) => copy.is_preferred,
                }),
                mode: InternalChar = match &process.kind {
                    ProcessKind::Copy(copy) if !copy.is_in_sync => 'n',
                    _ => if is_up(process) { 's' } else { 'n' },
                },
                status: InternalChar = if is_up(process) { 'u' } else { 'd' },
                port: Int4 = process.address.rsplit(':').next().and_then(|port| port.parse::<u16>().ok()),
                hostname: Text = live.watcher.layout().host(process.host).name.clone(),
                address: Text = process.address.rsplit_once(':').map(|(host, _)| host.trim_matches(['[', ']'])),
                datadir: Text = NULL,
                memory_bytes: Int8 = process.health.map(|health| health.resident_bytes),
                peak_memory_bytes: Int8 = process.health.map(|health| health.peak_resident_bytes),
                memory_cap_bytes: Int8 = process.memory_cap.0,
                spill_bytes: Int8 = process.health.map(|health| health.spill_bytes),
                backfill_progress: Float8 = process.health.and_then(|health| Some(two_places(health.backfill?.done()))),
                backfill_bytes_left: Int8 = process.health.map(|health| health.backfill.map_or(0, |it| it.missing_bytes)),
                last_scrub: TimestampTz = process.health.and_then(|health| health.integrity?.last_scrub).map(timestamp),
                damaged_files: Int8 = process.health.and_then(|health| Some(health.integrity?.damaged_files)),
                history_bytes: Int8 = process.health.and_then(|health| health.history_bytes),
            }
        ),
        relation!(pg_catalog.gp_disk_free(12623), |live| for (segment, host, disk) in live.watcher.disks().await? => {
            dfsegment: Int4 = segment.0,
            dfhostname: Text = live.watcher.layout().host(*host).name.clone(),
            dfdevice: Text = disk.device.to_string(),
            dfspace: Int8 = disk.free_bytes >> 10,
            free_bytes: Int8 = disk.free_bytes,
            total_bytes: Int8 = disk.total_bytes,
            loadable_bytes: Int8 = disk.room_for(Claim::Load),
        }),
        relation!(pg_catalog.gp_configuration_history(12221), |live| for (number, event, dbid) in live.watcher.events().await? => {
            time: TimestampTz = timestamp(event.at),
            dbid: Int4 = *dbid,
            desc: Text = event.change.describe(&live.watcher.layout()),
            number: Int8 = *number,
            term: Int8 = event.term.0,
            content: Int4 = match event.change {
                Change::Elected(_) => NO_SEGMENT,
                Change::Copy { segment, .. } => segment.0.into(),
            },
            hostname: Text = live.watcher.layout().host(event.change.host(&live.watcher.layout())).name.clone(),
            event: Text = event.change.kind(),
        }),
        relation!(pg_catalog.gp_stat_archive(12245), |live| for (archive, latest) in live.watcher.archive() => {
            lag_seconds: Float8 = two_places(archive.lag(model::clock::now()).as_secs_f64()),
            commits_behind: Int8 = archive.commits_behind(*latest),
            archived_until: TimestampTz = archive.last.map(|last| timestamp(last.until)),
            gaps: Int8 = archive.last.map_or(0, |last| last.gaps),
            is_failing: Bool = archive.error.is_some(),
        }),
        relation!(pg_catalog.gp_stat_follower(12480), |live| for source in Vec::from_iter(live.watcher.view.leader.followed()) => {
            lag_seconds: Float8 = two_places(model::clock::now().duration_since(source.moment).unwrap_or_default().as_secs_f64()),
            shows: TimestampTz = timestamp(source.moment),
            last_commit: Int8 = source.commit.0,
        }),
    ],
    functions: &[],
};

impl Watcher {
    /// The archive, if there is one, with the cluster's latest commit.
    fn archive(&self) -> Vec<(ArchiveState, CommitNumber)> {
        Vec::from_iter(self.view.leader.archive())
    }

    /// The disk of each copy that answers.
    async fn disks(&self) -> Result<Vec<(SegmentId, HostId, DiskSpace)>> {
        let of_copy = |process: Process| match process.kind {
            ProcessKind::Copy(copy) => Some((copy.segment, process.host, process.health?.disk?)),
            ProcessKind::Coordinator { .. } => None,
        };
        Ok(self.monitor.processes(&self.view.leader).await?.into_iter().filter_map(of_copy).collect())
    }

    fn layout(&self) -> Arc<ClusterLayout> {
        self.view.leader.layout()
    }

    /// Each with its number and its process's `dbid`. An event does not record a slot, so a copy's is looked up as of now.
    async fn events(&self) -> Result<Vec<(u64, Event, Option<u32>)>> {
        let copies = self.view.leader.roster().await?.copies.into_iter();
        let layout = self.layout();
        let copies: HashMap<_, _> =
            copies.map(|copy| ((copy.segment, copy.place.host), dbid(&ProcessKind::Copy(copy), &layout))).collect();
        let dbid_of = |change| match change {
            Change::Elected(id) => Some(dbid(&ProcessKind::Coordinator { id, leads: true }, &layout)),
            Change::Copy { segment, host, .. } => copies.get(&(segment, host)).copied(),
        };
        Ok(self.view.leader.history().events().map(|(number, event)| (number, event, dbid_of(event.change))).collect())
    }
}

/// From 1: the coordinators, and then every host's slots.
fn dbid(process: &ProcessKind, layout: &ClusterLayout) -> u32 {
    1 + match process {
        ProcessKind::Coordinator { id, .. } => id.0.into(),
        ProcessKind::Copy(copy) => {
            let earlier_slots: u32 =
                (0..copy.place.host.0).map(|host| u32::from(layout.host(HostId(host)).slots)).sum();
            COORDINATORS as u32 + earlier_slots + u32::from(copy.place.slot.0)
        }
    }
}

fn role(is_primary: bool) -> char {
    if is_primary { 'p' } else { 'm' }
}

/// A copy is what the heartbeats say, since those decide a failover.
fn is_up(process: &Process) -> bool {
    match &process.kind {
        ProcessKind::Coordinator { .. } => process.health.is_some(),
        ProcessKind::Copy(copy) => copy.is_up,
    }
}
