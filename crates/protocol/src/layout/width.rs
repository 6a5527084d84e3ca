//! The cluster's *width*: the number of segments over which tables are spread.
//!
//! A consistent hash can give up only its last segments. So when a host retires, those become *spare*, whichever host they
//! are on, and their rows move to the others. A spare segment keeps running, because old snapshots, history and the archive
//! know it by its number. It is the first to be used when the cluster grows again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use model::catalog::{Catalog, Spreading, Table};
use model::{HostId, Result, SegmentId};

use super::{ClusterLayout, require};
use crate::Place;

/// At 50, the close kept only 65% of its rate while a cluster grew. See journal/growth.md.
const DEFAULT_PERCENT: u8 = 33;

/// How fast rows move to new segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Throttle {
    /// The share of the time during which rows are being moved.
    pub percent: u8,
    /// While it is set, no row moves, and no planned move of a copy begins.
    pub is_paused: bool,
}

impl Default for Throttle {
    fn default() -> Throttle {
        Throttle { percent: DEFAULT_PERCENT, is_paused: false }
    }
}

impl ClusterLayout {
    pub fn width(&self) -> u16 {
        self.segment_count() - self.spare_segments
    }

    pub fn throttle(&self) -> Throttle {
        self.throttle.unwrap_or_default()
    }

    /// Whether segments have been added since the last plan, so that the hosts may have uneven numbers of copies.
    pub fn has_grown(&self) -> bool {
        self.has_grown
    }

    pub fn proper_segments(&self, table: &Table) -> u16 {
        table.proper_segments(self.width(), self.segment_count())
    }

    /// The tables that do not yet lie as they would if they were loaded now.
    pub fn tables_to_spread<'a>(&self, catalog: &'a Catalog) -> impl Iterator<Item = &'a Arc<Table>> {
        let is_under_way = |table: &Table| table.spreading.is_some_and(|it| it != Spreading::Pinned);
        catalog.tables().filter(move |table| is_under_way(table) || table.segments != self.proper_segments(table))
    }

    /// Puts the first spare segment to use, with its primary's home at `place`.
    pub(crate) fn revive_segment(&mut self, place: Place) -> Result<()> {
        let segment = SegmentId(self.width());
        let is_unplanned = self.moves.iter().all(|planned| planned.segment != segment);
        require(is_unplanned, "copies are still moving; add the host when `ledgerline rebalance` has returned")?;
        let [primary, mirror] = self.homes(segment);
        let kept = if self.share_a_rack(mirror.host, place.host) { primary } else { mirror };
        self.homes[usize::from(segment.0)] = [place, kept];
        self.spare_segments -= 1;
        Ok(())
    }

    /// Whether no host in `hosts` is home to two more copies of the segments in use than another.
    pub(super) fn is_even_among(&self, hosts: &BTreeSet<HostId>) -> bool {
        let mut counts: BTreeMap<_, _> = self.host_ids().filter(|it| hosts.contains(it)).map(|it| (it, 0)).collect();
        for home in self.homes[..self.width().into()].iter().flatten() {
            counts.entry(home.host).and_modify(|count| *count += 1);
        }
        counts.values().max().zip(counts.values().min()).is_none_or(|(most, least)| most - least < 2)
    }

    /// The segments whose two homes should trade roles, so that `hosts` have even numbers of primaries. That moves no data.
    pub(super) fn trades_for_even_primaries(&self, hosts: &BTreeSet<HostId>) -> Vec<SegmentId> {
        let original: Vec<_> = self.homes[..self.width().into()].iter().map(|it| it.map(|home| home.host)).collect();
        let mut homes = original.clone();
        while let Some(chain) = hosts.iter().find_map(|host| chain_to_a_lighter_host(&homes, *host, hosts)) {
            chain.into_iter().for_each(|segment| homes[segment].swap(0, 1));
        }
        self.segment_ids()
            .zip(original.iter().zip(&homes))
            .filter(|(_, (old, new))| old != new)
            .map(|it| it.0)
            .collect()
    }
}

/// Segments that lead from `first`, each from its primary to its mirror, to a host with at least two primaries fewer.
fn chain_to_a_lighter_host(homes: &[[HostId; 2]], first: HostId, hosts: &BTreeSet<HostId>) -> Option<Vec<usize>> {
    let mut primaries = BTreeMap::<_, Vec<_>>::new();
    homes.iter().enumerate().for_each(|(segment, [primary, _])| primaries.entry(*primary).or_default().push(segment));
    let primaries_on = |host| primaries.get(&host).map_or(&[][..], Vec::as_slice);
    // For each host that has been reached, the segment whose mirror it has.
    let mut reached_by = BTreeMap::new();
    let mut queue = VecDeque::from([first]);
    while let Some(host) = queue.pop_front() {
        if primaries_on(host).len() + 2 <= primaries_on(first).len() {
            let before = |segment: &usize| reached_by.get(&homes[*segment][0]).copied();
            return Some(std::iter::successors(reached_by.get(&host).copied(), before).collect());
        }
        for &segment in primaries_on(host) {
            let next = homes[segment][1];
            if next != first && hosts.contains(&next) && !reached_by.contains_key(&next) {
                reached_by.insert(next, segment);
                queue.push_back(next);
            }
        }
    }
    None
}
