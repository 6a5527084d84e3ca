//! What `status` says of the room on each disk, and of the tables that take it.

use std::sync::Arc;
use std::time::Duration;

use coordinator::ClusterStatus;
use indicatif::HumanBytes;
use interconnect::Network;
use itertools::Itertools;
use model::call::Address;
use model::version::{self, FormatVersion};
use model::{Claim, DiskSpace, HostId};
use monitor::ListLargestTables;
use protocol::ClusterLayout;
use serde::Serialize;

use super::table::list;
use crate::folder::{ClusterFolder, HostFolder, Process};

const MAX_DISKS_SHOWN: usize = 12;
/// No table can be measured while a segment is down.
const MEASURE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct Disk {
    host: String,
    free_bytes: u64,
    total_bytes: u64,
    #[serde(skip)]
    loadable_bytes: u64,
}

/// The figures are those that the copies last gave the leader. A host on this machine that gives none is measured here.
pub(super) fn of(cluster: &ClusterFolder, layout: &ClusterLayout, status: Option<&ClusterStatus>) -> Vec<Disk> {
    let reported = status.and_then(|status| status.space.as_ref()).map_or(&[][..], |space| &space.disks);
    let of_host = |host: HostId| {
        let is_down = || status.is_some_and(|it| !it.roster.copies.iter().any(|it| it.place.host == host && it.is_up));
        let mut spaces: Vec<_> = reported.iter().filter(|(of, _)| *of == host).map(|(_, space)| *space).collect();
        if let Some(folder) = cluster.host(host).filter(|_| spaces.is_empty() || is_down()) {
            spaces = measure(folder);
        }
        spaces.into_iter().map(move |space| Disk {
            host: layout.host(host).name.clone(),
            free_bytes: space.free_bytes,
            total_bytes: space.total_bytes,
            loadable_bytes: space.room_for(Claim::Load),
        })
    };
    layout.host_ids().flat_map(of_host).collect()
}

/// A host's data disks that answer, and the disk of its own folder if that holds copies or it has no other.
fn measure(folder: &HostFolder) -> Vec<DiskSpace> {
    let data_disks = crate::disks::listed_in(folder).unwrap_or_default();
    let copies = folder.stored_segments().unwrap_or_default().into_iter().map(Process::Segment);
    let mut dirs: Vec<_> = copies.filter(|copy| folder.disk_of(*copy).is_none()).map(|it| folder.dir_of(it)).collect();
    if dirs.is_empty() && data_disks.is_empty() {
        dirs.push(folder.dir_of(Process::Host));
    }
    let own = dirs.iter().filter_map(|dir| segment::measure_disk(dir).ok());
    own.chain(data_disks.iter().filter_map(crate::disks::measure)).unique_by(|space| space.device).collect()
}

/// Empty if the leader cannot tell soon.
pub(super) async fn largest_tables(
    network: &Arc<Network>,
    leader: &Address,
    version: FormatVersion,
) -> Vec<(String, u64)> {
    if version::activate(version).is_err() {
        return Vec::new();
    }
    let answer = tokio::time::timeout(MEASURE_TIMEOUT, network.call(leader, &ListLargestTables)).await;
    answer.ok().and_then(Result::ok).unwrap_or_default()
}

pub(super) fn paragraphs(disks: &[Disk], largest_tables: &[(String, u64)]) -> Vec<String> {
    let describe = |disk: &Disk| {
        let [free, total, loadable] = [disk.free_bytes, disk.total_bytes, disk.loadable_bytes].map(HumanBytes);
        format!("{}: {free} free of {total}, and loads may take {loadable}", disk.host)
    };
    let mut paragraphs = Vec::new();
    if disks.len() > MAX_DISKS_SHOWN {
        let fullest = disks.iter().k_smallest_by_key(MAX_DISKS_SHOWN, |disk| disk.loadable_bytes);
        paragraphs.push(list(&format!("The fullest of {} disks:", disks.len()), fullest.map(describe)));
    } else if !disks.is_empty() {
        paragraphs.push(list("Disks:", disks.iter().map(describe)));
    }
    if !largest_tables.is_empty() {
        let tables = largest_tables.iter().map(|(name, bytes)| format!("{name}: {}", HumanBytes(*bytes)));
        paragraphs.push(list("The largest tables, without their mirrors:", tables));
    }
    paragraphs
}
