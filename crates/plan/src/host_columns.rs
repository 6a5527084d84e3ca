//! The way of a motion [by host](crate::Grid::by_host) when some segments answer away from home.
//!
//! The grid's columns would then span hosts, and a row would cross the network again after its relay. So here a column is
//! the segments that answer on one host, however many those are. A sender keeps to a relay of its own row where the host has
//! one, since it already has a connection to that. Otherwise the host's segments share such senders out.
//!
//! Invariant: every site derives the same columns from the job, and a sender has exactly one relay in each.

use std::collections::BTreeMap;

use model::{HostId, SegmentId, Site};

use crate::{Grid, MotionPeers};

#[derive(Debug)]
pub struct HostColumns {
    columns: Vec<Vec<SegmentId>>,
    /// Each segment's column, and its position there.
    places: Vec<(u16, u16)>,
    /// The segments of a host at home.
    host_size: u16,
}

impl HostColumns {
    /// `hosts` has the host on which each segment answers. Returns `None` unless they are all there.
    pub fn new(grid: Grid, hosts: &[HostId]) -> Option<HostColumns> {
        if grid.host_size == 0 || hosts.len() != usize::from(grid.segments) {
            return None;
        }
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        (0..).zip(hosts).for_each(|(segment, host)| by_host.entry(host).or_default().push(SegmentId(segment)));
        let columns: Vec<_> = by_host.into_values().collect();
        let mut places = vec![(0, 0); hosts.len()];
        for (column, segments) in (0..).zip(&columns) {
            (0..).zip(segments).for_each(|(row, segment)| places[usize::from(segment.0)] = (column, row));
        }
        Some(HostColumns { columns, places, host_size: grid.host_size })
    }

    /// Whether these are just the columns of the grid.
    pub fn are_at_home(&self) -> bool {
        let is_home = |column: &Vec<SegmentId>| {
            column.len() == usize::from(self.host_size)
                && column.iter().all(|segment| segment.0 / self.host_size == column[0].0 / self.host_size)
        };
        self.columns.iter().all(is_home)
    }

    pub fn width(&self) -> u16 {
        self.columns.len() as u16
    }

    /// Each segment's column, and its position there.
    pub fn places(&self) -> &[(u16, u16)] {
        &self.places
    }

    /// The most senders that any segment has on the first leg. One that is alone on its host has them all.
    pub fn max_relayed_senders(&self) -> usize {
        let mut senders = vec![0; self.places.len()];
        for sender in (0..self.places.len() as u16).map(SegmentId) {
            (0..self.columns.len()).for_each(|column| senders[usize::from(self.relay(sender, column).0)] += 1);
        }
        senders.into_iter().max().unwrap_or(1)
    }

    /// The same on the second leg.
    pub fn max_height(&self) -> usize {
        self.columns.iter().map(Vec::len).max().unwrap_or(1)
    }

    /// For a motion from all segments to all.
    pub fn peers(&self, here: Site) -> MotionPeers {
        let Site::Segment(here) = here else { return MotionPeers::default() };
        let column = self.column_of(here);
        let neighbours: Vec<_> = self.columns[column].iter().copied().map(Site::Segment).collect();
        let senders = (0..self.places.len() as u16).map(SegmentId);
        MotionPeers {
            sends_to: (0..self.columns.len()).map(|column| Site::Segment(self.relay(here, column))).collect(),
            relays_from: senders.filter(|sender| self.relay(*sender, column) == here).map(Site::Segment).collect(),
            relays_to: neighbours.clone(),
            hears_from: neighbours,
        }
    }

    /// Whether a leg can run between these two, in either direction.
    pub fn are_neighbours(&self, a: SegmentId, b: SegmentId) -> bool {
        let a_column = self.column_of(a);
        let b_column = self.column_of(b);
        a_column == b_column || self.relay(a, b_column) == b || self.relay(b, a_column) == a
    }

    fn column_of(&self, segment: SegmentId) -> usize {
        self.places[usize::from(segment.0)].0.into()
    }

    /// A segment is its own relay on its own host, so every segment has a second leg.
    fn relay(&self, sender: SegmentId, column: usize) -> SegmentId {
        if self.column_of(sender) == column {
            return sender;
        }
        let segments = &self.columns[column];
        let turn = usize::from(sender.0 / self.host_size);
        let mut in_row = segments.iter().filter(|it| it.0 % self.host_size == sender.0 % self.host_size);
        let position = turn.checked_rem(in_row.clone().count());
        *position.and_then(|position| in_row.nth(position)).unwrap_or(&segments[turn % segments.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::physical::Gang;

    fn grid() -> Grid {
        Grid::of_hosts(12, 4, Some(4), SegmentId(0))
    }

    #[test]
    fn a_row_crosses_to_another_host_once_wherever_the_segments_answer() {
        for choice in (0..1 << 12).step_by(7) {
            let host = |segment: u16| HostId((segment / 4 + (choice >> segment & 1) * (1 + segment % 2)) % 3);
            let hosts: Vec<_> = (0..12).map(host).collect();
            let columns = HostColumns::new(grid(), &hosts).unwrap();
            let id = |site| if let Site::Segment(segment) = site { segment } else { unreachable!() };
            let sites = grid().sites(Gang::All);
            for (&sender, &receiver) in sites.iter().flat_map(|sender| sites.iter().map(move |other| (sender, other))) {
                let (column, row) = columns.places()[usize::from(id(receiver).0)];
                let relay = columns.peers(sender).sends_to[usize::from(column)];
                assert!(columns.peers(relay).relays_from.contains(&sender));
                assert_eq!(columns.peers(relay).relays_to[usize::from(row)], receiver);
                assert!(columns.peers(receiver).hears_from.contains(&relay));
                assert_eq!(host(id(relay).0), host(id(receiver).0));
                assert!(
                    columns.are_neighbours(id(sender), id(relay)) && columns.are_neighbours(id(relay), id(receiver))
                );
            }
            let streams =
                |count: fn(MotionPeers) -> usize| sites.iter().map(|site| count(columns.peers(*site))).sum::<usize>();
            assert_eq!(streams(|peers| peers.sends_to.len()), streams(|peers| peers.relays_from.len()));
            let most = |count: fn(MotionPeers) -> usize| sites.iter().map(|site| count(columns.peers(*site))).max();
            assert_eq!(most(|peers| peers.relays_from.len()), Some(columns.max_relayed_senders()));
            assert_eq!(most(|peers| peers.hears_from.len()), Some(columns.max_height()));
        }
    }

    #[test]
    fn at_home_the_relays_are_those_of_the_grid() {
        let columns =
            HostColumns::new(grid(), &(0..12).map(|segment| HostId(segment / 4)).collect::<Vec<_>>()).unwrap();
        assert!(columns.are_at_home());
        for site in grid().sites(Gang::All) {
            assert_eq!(
                columns.peers(site).sends_to,
                grid().by_host().unwrap().peers(Gang::All, Gang::All, site).sends_to
            );
        }
    }
}
