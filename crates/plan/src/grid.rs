//! The way that a query's messages take through a large cluster.
//!
//! If each of N segments talks to every other, a motion costs N² messages however few rows it has, and a full buffer
//! is cut into N crumbs. So the segments are laid out in about √N rows of √N, and each talks only to those of its own
//! row and column. Whatever goes from one to another travels along the sender's row to the receiver's column, where a
//! *relay* puts it with the rest that is going that way, and then along that column.
//!
//! ```text
//!   0   1  [2]  3        From 4 to 11 is 4 → 7 → 11.
//!   4   5  [6]  7        The column in brackets is the query's *hubs*, picked at random. The coordinator
//!   8   9 [10] 11        talks only to them, as though it stood where the *head* hub does.
//! ```
//!
//! A small cluster is one column wide. Then every segment is its own relay, and a motion has one leg.
//!
//! A host has consecutive segments, unless a copy has moved or a mirror answers: see [`crate::HostColumns`]. What goes to
//! everyone by the tree of [`Grid::parent`] goes to one segment of each host, which passes it on. And a motion may use
//! the grid [`Grid::by_host`], whose columns are the hosts. Its first leg crosses the network, and its second does not:
//!
//! ```text
//!   0   2   4   6   8   10        With two segments a host, from 4 to 11 is 4 → 10 → 11.
//!   1   3   5   7   9   11
//! ```
//!
//! Invariant: there is exactly one way from a sender to a receiver, and every site derives the same one. Each leg is
//! a stream with its own count of rows, so a receiver that has seen the end of its relays has seen every sender's.

use model::{SegmentId, Site};

use crate::physical::Gang;

/// Up to this many segments, the messages that relays save are not worth copying every row twice.
const MAX_DIRECT: u16 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid {
    pub(crate) segments: u16,
    pub(crate) width: u16,
    pub(crate) head: SegmentId,
    /// How many segments a host has. It is 0 unless there are several hosts, and each has several.
    pub(crate) host_size: u16,
    /// Whether segments are numbered down the columns, and not along the rows.
    pub(crate) is_by_host: bool,
    /// Whether a motion's bytes can send it by host. Otherwise only its rows can, no load's goes so, and none is a bulk motion.
    pub(crate) routes_by_size: bool,
}

/// One site's part in a motion.
#[derive(Debug, Default)]
pub struct MotionPeers {
    /// Where it sends its own rows: the receivers, or a relay in each of their columns.
    pub sends_to: Vec<Site>,
    /// Whose rows it passes on, if anyone's, and to whom.
    pub relays_from: Vec<Site>,
    pub relays_to: Vec<Site>,
    /// Where the rows that are meant for it come from.
    pub hears_from: Vec<Site>,
}

impl Grid {
    /// Without a `width`, it has the one that suits its size.
    pub fn new(segments: u16, width: Option<u16>, head: SegmentId) -> Grid {
        Self::of_hosts(segments, 1, width, head)
    }

    /// The same for hosts of `host_size` segments.
    pub fn of_hosts(segments: u16, host_size: u16, width: Option<u16>, head: SegmentId) -> Grid {
        let has_hosts = (2..segments).contains(&host_size) && segments.is_multiple_of(host_size);
        let width = width.unwrap_or_else(|| best_width(segments, if has_hosts { host_size } else { 1 }));
        let host_size = if has_hosts { host_size } else { 0 };
        Grid { segments, width: width.clamp(1, segments), head, host_size, is_by_host: false, routes_by_size: false }
    }

    /// Whether a cluster of so many segments relays its motions and plans.
    pub fn is_large(segments: u16) -> bool {
        segments > MAX_DIRECT
    }

    /// The same segments with a column for each host, if there are several to a host. It serves only motions to all
    /// segments, and has neither hubs nor a tree.
    pub fn by_host(self) -> Option<Grid> {
        Some(Grid { width: self.segments.checked_div(self.host_size)?, is_by_host: true, ..self })
    }

    pub fn is_by_host(self) -> bool {
        self.is_by_host
    }

    #[must_use]
    pub fn routing_by_size(self, is_wanted: bool) -> Grid {
        Grid { routes_by_size: is_wanted && self.host_size > 0, ..self }
    }

    pub fn routes_by_size(self) -> bool {
        self.routes_by_size
    }

    pub fn segments(self) -> u16 {
        self.segments
    }

    pub fn head(self) -> SegmentId {
        self.head
    }

    pub fn width(self) -> u16 {
        self.width
    }

    /// The last row may be short.
    pub fn height(self) -> u16 {
        self.segments.div_ceil(self.width)
    }

    pub fn has_relays(self) -> bool {
        self.width > 1
    }

    /// Returns the most sites from which any site receives in one leg of a motion. A relay may also serve senders from
    /// a short last row.
    pub fn max_senders(self) -> usize {
        let adopted = (self.segments % self.width).div_ceil(self.segments / self.width);
        usize::from(self.height().max(self.width + adopted))
    }

    /// In the order of their numbers.
    pub fn sites(self, gang: Gang) -> Vec<Site> {
        match gang {
            Gang::Coordinator => vec![Site::Coordinator],
            Gang::One(segment) => vec![Site::Segment(segment)],
            Gang::Hubs => self.column_of(self.head).map(Site::Segment).collect(),
            Gang::All => self.all().map(Site::Segment).collect(),
        }
    }

    pub fn size(self, gang: Gang) -> u16 {
        match gang {
            Gang::Coordinator | Gang::One(_) => 1,
            Gang::Hubs => self.column_of(self.head).count() as u16,
            Gang::All => self.segments,
        }
    }

    pub fn contains(self, gang: Gang, site: Site) -> bool {
        match (gang, site) {
            (Gang::Coordinator, Site::Coordinator) | (Gang::All, Site::Segment(_)) => true,
            (Gang::One(only), Site::Segment(segment)) => only == segment,
            (Gang::Hubs, Site::Segment(segment)) => self.column(segment) == self.column(self.head),
            _ => false,
        }
    }

    /// Whether a motion passes through relays, and so has two legs. A motion to the hubs never needs a second leg.
    pub fn is_relayed(self, senders: Gang, receivers: Gang) -> bool {
        self.has_relays() && receivers != Gang::Hubs && (senders == Gang::All || receivers == Gang::All)
    }

    pub fn peers(self, senders: Gang, receivers: Gang, here: Site) -> MotionPeers {
        let mut peers = MotionPeers::default();
        let is_sender = self.contains(senders, here);
        let is_receiver = self.contains(receivers, here);
        if !self.is_relayed(senders, receivers) && receivers != Gang::Hubs {
            peers.sends_to.extend(is_sender.then(|| self.sites(receivers)).into_iter().flatten());
            peers.hears_from.extend(is_receiver.then(|| self.sites(senders)).into_iter().flatten());
            return peers;
        }
        let own_column = self.column(self.place(here));
        let columns = match receivers {
            Gang::All => 0..self.width,
            Gang::One(segment) => self.column(segment)..self.column(segment) + 1,
            Gang::Coordinator | Gang::Hubs => self.column(self.head)..self.column(self.head) + 1,
        };
        if is_sender {
            peers.sends_to =
                columns.clone().map(|column| Site::Segment(self.relay(self.place(here), column))).collect();
        }
        if !columns.contains(&own_column) {
            return peers;
        }
        let relay_of = |sender: &Site| Site::Segment(self.relay(self.place(*sender), own_column));
        let mut in_row = self.sites(senders);
        let mut relays: Vec<_> = in_row.iter().map(relay_of).collect();
        in_row.retain(|sender| relay_of(sender) == here);
        if receivers == Gang::Hubs {
            return MotionPeers { hears_from: in_row, ..peers };
        }
        if !in_row.is_empty() {
            (peers.relays_from, peers.relays_to) = (in_row, self.sites(receivers));
            peers.relays_to.retain(|receiver| self.column(self.place(*receiver)) == own_column);
        }
        if is_receiver {
            relays.sort_unstable();
            relays.dedup();
            peers.hears_from = relays;
        }
        peers
    }

    /// The hub that speaks for a segment.
    pub fn hub_of(self, segment: SegmentId) -> SegmentId {
        self.relay(segment, self.column(self.head))
    }

    /// The next step on the way to the head: the segment that speaks for its host, that one's hub, or else the head itself.
    pub fn parent(self, segment: SegmentId) -> Option<SegmentId> {
        [self.delegate_of(segment), self.hub_of(segment), self.head].into_iter().find(|step| *step != segment)
    }

    /// The segment that speaks for this one's host. Each speaks for itself if hosts straddle the rows of a relayed grid.
    fn delegate_of(self, segment: SegmentId) -> SegmentId {
        if self.host_size == 0 || self.has_relays() && !self.width.is_multiple_of(self.host_size) {
            return segment;
        }
        SegmentId(segment.0 - segment.0 % self.host_size + self.head.0 % self.host_size)
    }

    /// The segment that collects for this one's row. The segments of a short last row have different relays, and so each
    /// is its own collector.
    pub fn collector_in_row(self, segment: SegmentId, turn: u16) -> SegmentId {
        if self.row(segment) == self.segments / self.width {
            return segment;
        }
        self.relay(segment, self.head.0.wrapping_add(turn) % self.width)
    }

    /// The segment that collects for this one's column. Those of different columns are in different rows, and so hosts.
    pub fn collector_in_column(self, segment: SegmentId, turn: u16) -> SegmentId {
        let column = self.column(segment);
        let row = self.head.0.wrapping_add(turn).wrapping_add(column) % (self.segments / self.width);
        self.at(row, column)
    }

    pub fn children(self, segment: SegmentId) -> impl Iterator<Item = SegmentId> {
        self.all().filter(move |other| self.parent(*other) == Some(segment))
    }

    /// Whether a leg of a relayed motion can run between these two, in either direction.
    pub fn are_neighbours(self, a: SegmentId, b: SegmentId) -> bool {
        let a_column = self.column(a);
        let b_column = self.column(b);
        a_column == b_column || self.relay(a, b_column) == b || self.relay(b, a_column) == a
    }

    fn all(self) -> impl Iterator<Item = SegmentId> {
        (0..self.segments).map(SegmentId)
    }

    fn place(self, site: Site) -> SegmentId {
        if let Site::Segment(segment) = site { segment } else { self.head }
    }

    #[inline]
    pub fn column(self, segment: SegmentId) -> u16 {
        if self.is_by_host { segment.0 / self.host_size } else { segment.0 % self.width }
    }

    #[inline]
    pub fn row(self, segment: SegmentId) -> u16 {
        if self.is_by_host { segment.0 % self.host_size } else { segment.0 / self.width }
    }

    fn at(self, row: u16, column: u16) -> SegmentId {
        SegmentId(if self.is_by_host { column * self.host_size + row } else { row * self.width + column })
    }

    fn column_of(self, segment: SegmentId) -> impl Iterator<Item = SegmentId> {
        let column = self.column(segment);
        (0..(self.segments - column).div_ceil(self.width)).map(move |row| self.at(row, column))
    }

    /// Returns the segment in `column` that forwards the rows of `sender`, normally the one in the sender's own row. If
    /// a short last row has no segment in that column, its senders are spread over the full rows.
    fn relay(self, sender: SegmentId, column: u16) -> SegmentId {
        let row = self.row(sender);
        if column < self.segments - row * self.width {
            return self.at(row, column);
        }
        self.at(self.column(sender) % (self.segments / self.width), column)
    }
}

/// About square, with whole hosts in each row if they are not too large, and the last row as full as it can be.
fn best_width(segments: u16, host_size: u16) -> u16 {
    if !Grid::is_large(segments) {
        return 1;
    }
    let side = segments.isqrt();
    let unit = if host_size <= side { host_size } else { 1 };
    let least = side.next_multiple_of(unit);
    let widths = (least..=least.max(side + side / 3)).step_by(unit.into());
    widths.min_by_key(|width| (width - segments % width) % width).unwrap_or(side)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grids() -> impl Iterator<Item = Grid> {
        let shapes = (2..14).flat_map(|segments| (1..=segments).map(move |width| (segments, width)));
        shapes.flat_map(|(segments, width)| {
            (0..segments).map(move |head| Grid::new(segments, Some(width), SegmentId(head)))
        })
    }

    fn grids_of_hosts() -> impl Iterator<Item = Grid> {
        let shapes = [(4, 2), (6, 2), (6, 3), (12, 4), (20, 4), (36, 4), (44, 4), (192, 4)];
        let heads = shapes.into_iter().flat_map(|shape| [0, 1, shape.0 - 1].map(|head| (shape, SegmentId(head))));
        heads.map(|((segments, host_size), head)| Grid::of_hosts(segments, host_size, None, head))
    }

    /// Follows a sender's streams, and checks that both ends of each know of it.
    fn reached(grid: Grid, senders: Gang, receivers: Gang, sender: Site) -> Vec<Site> {
        let peers = |site| grid.peers(senders, receivers, site);
        let mut ends = Vec::new();
        for next in peers(sender).sends_to {
            if grid.is_relayed(senders, receivers) {
                assert!(peers(next).relays_from.contains(&sender));
                ends.extend(peers(next).relays_to.into_iter().map(|receiver| (next, receiver)));
            } else {
                ends.push((sender, next));
            }
        }
        assert!(ends.iter().all(|(from, receiver)| peers(*receiver).hears_from.contains(from)));
        let mut reached: Vec<_> = ends.into_iter().map(|(_, receiver)| receiver).collect();
        reached.sort();
        reached
    }

    #[test]
    fn every_sender_reaches_every_receiver_once_and_nobody_waits_for_a_stream_that_is_not_sent() {
        for grid in grids() {
            let gangs = [Gang::All, Gang::Coordinator, Gang::One(SegmentId(grid.segments - 1))];
            for (senders, receivers) in gangs.into_iter().flat_map(|senders| gangs.map(|other| (senders, other))) {
                for sender in grid.sites(senders) {
                    assert_eq!(reached(grid, senders, receivers, sender), grid.sites(receivers), "{grid:?}");
                }
                let sites = grid.sites(Gang::All).into_iter().chain([Site::Coordinator]);
                let all_peers: Vec<_> = sites.map(|site| grid.peers(senders, receivers, site)).collect();
                let sent: usize = all_peers.iter().map(|it| it.sends_to.len() + it.relays_to.len()).sum();
                assert_eq!(sent, all_peers.iter().map(|it| it.relays_from.len() + it.hears_from.len()).sum::<usize>());
                assert!(all_peers.iter().all(|it| it.relays_from.len().max(it.hears_from.len()) <= grid.max_senders()));
            }
        }
    }

    #[test]
    fn by_host_a_sender_reaches_every_segment_once_through_one_stream_to_each_host() {
        for grid in grids_of_hosts().filter(|grid| grid.segments < 50).map(|grid| grid.by_host().unwrap()) {
            let host = |site: &Site| grid.place(*site).0 / grid.host_size;
            for senders in [Gang::All, Gang::Coordinator, Gang::One(SegmentId(1))] {
                for sender in grid.sites(senders) {
                    assert_eq!(reached(grid, senders, Gang::All, sender), grid.sites(Gang::All), "{grid:?}");
                    let peers = grid.peers(senders, Gang::All, sender);
                    assert!(peers.sends_to.iter().map(host).eq(0..grid.width));
                    assert!(peers.relays_to.iter().all(|receiver| host(receiver) == host(&sender)));
                }
            }
        }
    }

    #[test]
    fn the_tree_enters_each_host_once_and_joins_only_neighbours() {
        for grid in grids_of_hosts() {
            let host = |segment: SegmentId| segment.0 / grid.host_size;
            let edges: Vec<_> = grid.all().filter_map(|child| Some((child, grid.parent(child)?))).collect();
            assert!(edges.iter().all(|(child, parent)| grid.are_neighbours(*child, *parent)), "{grid:?}");
            let crossings = edges.iter().filter(|(child, parent)| host(*child) != host(*parent)).count();
            assert_eq!(crossings + 1, usize::from(grid.segments / grid.host_size), "{grid:?}");
            for segment in grid.all() {
                let way = std::iter::successors(Some(segment), |step| grid.parent(*step));
                assert_eq!(way.take(4).last(), Some(grid.head), "{grid:?}");
            }
        }
    }

    #[test]
    fn a_gather_to_the_hubs_brings_each_segment_to_its_own() {
        for grid in grids() {
            for segment in grid.all() {
                let hub = Site::Segment(grid.hub_of(segment));
                assert!(grid.contains(Gang::Hubs, hub));
                assert_eq!(reached(grid, Gang::All, Gang::Hubs, Site::Segment(segment)), [hub]);
            }
        }
    }

    #[test]
    fn a_collector_sends_to_the_same_sites_as_its_members_and_they_are_among_those() {
        let by_host = grids_of_hosts().filter(|grid| grid.segments < 50).filter_map(Grid::by_host);
        for grid in grids().filter(|grid| grid.has_relays()).chain(by_host) {
            let peers = |segment| grid.peers(Gang::All, Gang::All, Site::Segment(segment));
            for member in grid.all() {
                let collector = grid.collector_in_row(member, 5);
                assert_eq!(grid.collector_in_row(collector, 5), collector);
                assert_eq!(peers(collector).sends_to, peers(member).sends_to);
                assert!(peers(collector).sends_to.contains(&Site::Segment(member)));
                let collector = grid.collector_in_column(member, 5);
                assert_eq!(grid.collector_in_column(collector, 5), collector);
                assert_eq!(peers(collector).relays_to, peers(member).relays_to);
                assert!(peers(collector).relays_to.contains(&Site::Segment(member)));
            }
        }
    }

    #[test]
    fn among_a_thousand_segments_each_talks_to_a_few_dozen() {
        for (segments, most) in [(192, 27), (997, 70), (1000, 64)] {
            let grid = Grid::new(segments, None, SegmentId(0));
            assert!(grid.all().all(|a| grid.all().filter(|b| grid.are_neighbours(a, *b)).count() <= most));
        }
    }
}
