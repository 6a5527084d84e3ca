//! Finds where each row's partition, peers and frame lie on a tape.
//!
//! Invariant: from one row to the next, no edge of a frame moves back. So every edge is found by a cursor that
//! passes over the tape once, however wide the frames are.

use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use model::{Batch, Result};
use plan::{Frame, FrameBound, FrameExclusion, FrameUnits};

use crate::rowset::key::{Key, Order};
use crate::rowset::projection::Projection;
use crate::rowset::tape::{Cursor, Tape, starts_peers};

/// A stretch of the tape for each row. One that does not end after its start is empty.
#[derive(Clone, Default)]
pub struct Spans {
    pub starts: Vec<usize>,
    pub ends: Vec<usize>,
}

impl Spans {
    /// Each of these rows by itself.
    fn single(rows: Range<usize>) -> Self {
        Self { starts: rows.clone().collect(), ends: (rows.start + 1..rows.end + 1).collect() }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Range<usize>> {
        self.starts.iter().zip(&self.ends).map(|(&start, &end)| start..end)
    }

    pub fn at(&self, row: usize) -> Range<usize> {
        self.starts[row]..self.ends[row]
    }

    /// Each row's partition.
    fn partitions(tape: &Tape, rows: Range<usize>) -> Self {
        // Whole strides are written, and the excess overwritten, because a loop of varying length is mispredicted.
        const STRIDE: usize = 16;
        let mut starts = vec![0; rows.len()];
        let mut ends = vec![0; rows.len()];
        let fill = |rest: &mut [usize], value| match rest.first_chunk_mut::<STRIDE>() {
            Some(stride) => *stride = [value; STRIDE],
            None => rest.fill(value),
        };
        let mut filled = 0;
        for (_, partition, count) in tape.partitions_in(rows) {
            for at in (filled..filled + count).step_by(STRIDE) {
                fill(&mut starts[at..], partition.start);
                fill(&mut ends[at..], partition.end);
            }
            filled += count;
        }
        Self { starts, ends }
    }
}

/// Some consecutive rows of one block, which are computed together.
pub struct Stretch<'a> {
    pub tape: &'a Tape,
    pub positions: Range<usize>,
    pub rows: Batch,
    pub partitions: Spans,
    /// This and `dense_ranks` are empty unless some call asked for peers.
    pub peers: Spans,
    pub dense_ranks: Vec<i64>,
}

impl<'a> Stretch<'a> {
    /// Starts at `start`, and has at most `most` rows.
    pub fn new(tape: &'a Tape, start: usize, most: usize) -> Result<Self> {
        let block = tape.block_of(start);
        let block_rows = tape.block_rows(block);
        let positions = start..block_rows.end.min(start + most);
        let rows = tape.block(block)?.slice(start - block_rows.start, positions.len());
        let partitions = Spans::partitions(tape, positions.clone());
        Ok(Self { tape, positions, rows, partitions, peers: Spans::default(), dense_ranks: Vec::new() })
    }
}

/// Follows the groups of peers from one stretch to the next.
#[derive(Default)]
pub struct PeerTracker {
    peers: Range<usize>,
    dense_rank: i64,
    cursor: Cursor<BooleanBuffer>,
}

impl PeerTracker {
    pub fn fill(&mut self, stretch: &mut Stretch) -> Result<()> {
        let rows = stretch.positions.len();
        let positions = stretch.positions.clone();
        let last = positions.end - 1;
        let mut end =
            if last < self.peers.end { self.peers.end } else { next_peers(&mut self.cursor, stretch.tape, last)? };
        if end == positions.end && starts_peers(&stretch.rows).count_set_bits() == rows {
            // No row has a peer, as is usual.
            let rank = |(position, &start): (usize, &usize)| {
                if start < positions.start {
                    self.dense_rank + (position + 1 - positions.start) as i64
                } else {
                    (position + 1 - start) as i64
                }
            };
            stretch.dense_ranks = positions.clone().zip(&stretch.partitions.starts).map(rank).collect();
            stretch.peers = Spans::single(positions);
            (self.peers, self.dense_rank) = (last..end, stretch.dense_ranks[rows - 1]);
            return Ok(());
        }
        let mut starts = vec![0; rows];
        let mut ends = vec![0; rows];
        let mut dense_ranks = vec![0; rows];
        let mut start = self.peers.start;
        let mut dense_rank = self.dense_rank;
        for (row, (position, is_first)) in stretch.positions.clone().zip(starts_peers(&stretch.rows)).enumerate() {
            start = if is_first { position } else { start };
            dense_rank = if position == stretch.partitions.starts[row] { 1 } else { dense_rank + i64::from(is_first) };
            (starts[row], dense_ranks[row]) = (start, dense_rank);
        }
        (self.peers, self.dense_rank) = (start..end, dense_rank);
        for (row, position) in stretch.positions.clone().enumerate().rev() {
            ends[row] = end;
            end = if starts[row] == position { position } else { end };
        }
        (stretch.peers, stretch.dense_ranks) = (Spans { starts, ends }, dense_ranks);
        Ok(())
    }
}

/// The first row after this one that is not its peer.
fn next_peers(cursor: &mut Cursor<BooleanBuffer>, tape: &Tape, position: usize) -> Result<usize> {
    let mut next = position + 1;
    while next < tape.rows() {
        let (is_first, rows) = cursor.seek(tape, next, |block| Ok(starts_peers(block).clone()))?;
        match (next..rows.end).find(|row| is_first.value(row - rows.start)) {
            Some(found) => return Ok(found),
            None => next = rows.end,
        }
    }
    Ok(next)
}

/// The rule for one edge of a frame. An end is the row after the frame's last.
#[derive(Clone, Copy)]
enum Edge {
    Partition,
    Peers,
    Rows(i64),
    Groups(i64),
    /// Where the sort key passes the value in column `bound`.
    Value {
        key: Order,
        bound: usize,
    },
}

#[derive(Clone, Copy)]
pub struct FrameRule {
    start: Edge,
    end: Edge,
    exclusion: FrameExclusion,
}

impl FrameRule {
    /// `key` adds the window's one sort key to the tape, if the frame turns out to need it.
    pub fn new(frame: &Frame, tape: &mut Projection, key: impl Fn(&mut Projection) -> Result<Order>) -> Result<Self> {
        let mut edge = |bound: &FrameBound| -> Result<Edge> {
            Ok(match (bound, frame.units) {
                (FrameBound::Unbounded, _) => Edge::Partition,
                (FrameBound::CurrentRow, FrameUnits::Rows) => Edge::Rows(0),
                (FrameBound::CurrentRow, _) => Edge::Peers,
                (FrameBound::Offset(rows), FrameUnits::Rows) => Edge::Rows(*rows),
                (FrameBound::Offset(groups), _) => Edge::Groups(*groups),
                (FrameBound::Value(bound), _) => Edge::Value { key: key(tape)?, bound: tape.add(bound)? },
            })
        };
        Ok(Self { start: edge(&frame.start)?, end: edge(&frame.end)?, exclusion: frame.exclusion })
    }

    pub fn needs_peers(&self) -> bool {
        matches!(self.exclusion, FrameExclusion::Group | FrameExclusion::Ties)
            || [self.start, self.end].iter().any(|edge| matches!(edge, Edge::Peers | Edge::Groups(_)))
    }

    /// Whether frames start at their partition's first row, and whether they end at its last.
    pub fn open_edges(&self) -> [bool; 2] {
        [self.start, self.end].map(|edge| matches!(edge, Edge::Partition))
    }

    /// The most rows that a frame can have, if the rule alone says.
    pub fn max_rows(&self) -> Option<usize> {
        let (Edge::Rows(start), Edge::Rows(end)) = (self.start, self.end) else { return None };
        usize::try_from(end.abs_diff(start).saturating_add(1)).ok()
    }

    pub fn finder(self) -> FrameFinder {
        FrameFinder { rule: self, start: EdgeFinder::default(), end: EdgeFinder { is_end: true, ..Default::default() } }
    }
}

pub struct FrameFinder {
    rule: FrameRule,
    start: EdgeFinder,
    end: EdgeFinder,
}

impl FrameFinder {
    /// Each row's frame, as up to three pieces in order: an exclusion cuts a hole in it.
    pub fn find(&mut self, stretch: &Stretch) -> Result<Vec<Spans>> {
        let frames =
            Spans { starts: self.start.find(self.rule.start, stretch)?, ends: self.end.find(self.rule.end, stretch)? };
        if self.rule.exclusion == FrameExclusion::NoOthers {
            return Ok(vec![frames]);
        }
        let current = Spans::single(stretch.positions.clone());
        let hole = if self.rule.exclusion == FrameExclusion::CurrentRow { &current } else { &stretch.peers };
        let within = |starts: &[usize], ends: &[usize]| Spans {
            starts: starts.iter().zip(&frames.starts).map(|(a, b)| *a.max(b)).collect(),
            ends: ends.iter().zip(&frames.ends).map(|(a, b)| *a.min(b)).collect(),
        };
        let mut pieces = vec![within(&frames.starts, &hole.starts), within(&hole.ends, &frames.ends)];
        if self.rule.exclusion == FrameExclusion::Ties {
            pieces.insert(1, within(&current.starts, &current.ends));
        }
        Ok(pieces)
    }
}

#[derive(Default)]
struct EdgeFinder {
    is_end: bool,
    /// Where the edge was for the last row, and the dense rank of the row there.
    position: usize,
    dense_rank: i64,
    peers: Cursor<BooleanBuffer>,
    keys: Cursor<Key>,
}

impl EdgeFinder {
    fn find(&mut self, edge: Edge, stretch: &Stretch) -> Result<Vec<usize>> {
        let side = |spans: &Spans| if self.is_end { spans.ends.clone() } else { spans.starts.clone() };
        match edge {
            Edge::Partition => Ok(side(&stretch.partitions)),
            Edge::Peers => Ok(side(&stretch.peers)),
            Edge::Rows(offset) => {
                let offset = offset.saturating_add(self.is_end.into()) as isize;
                let rows = stretch.positions.clone().zip(stretch.partitions.iter());
                Ok(rows
                    .map(|(row, Range { start, end })| row.saturating_add_signed(offset).max(start).min(end))
                    .collect())
            }
            Edge::Groups(offset) => self.find_by_groups(offset.saturating_add(self.is_end.into()), stretch),
            Edge::Value { key, bound } => self.find_by_value(key, &Key::new(stretch.rows.column(bound))?, stretch),
        }
    }

    fn find_by_groups(&mut self, offset: i64, stretch: &Stretch) -> Result<Vec<usize>> {
        let mut edges = Vec::with_capacity(stretch.positions.len());
        for (partition, dense_rank) in stretch.partitions.iter().zip(&stretch.dense_ranks) {
            if self.position <= partition.start {
                (self.position, self.dense_rank) = (partition.start, 1);
            }
            while self.position < partition.end && self.dense_rank < dense_rank.saturating_add(offset) {
                self.position = next_peers(&mut self.peers, stretch.tape, self.position)?;
                self.dense_rank += 1;
            }
            edges.push(self.position);
        }
        Ok(edges)
    }

    /// A NULL key has a NULL bound, so its edges are those of the NULLs.
    fn find_by_value(&mut self, order: Order, bounds: &Key, stretch: &Stretch) -> Result<Vec<usize>> {
        let mut edges = Vec::with_capacity(stretch.positions.len());
        for (row, partition) in stretch.partitions.iter().enumerate() {
            self.position = self.position.max(partition.start);
            while self.position < partition.end {
                let (keys, rows) =
                    self.keys.seek(stretch.tape, self.position, |block| Key::new(block.column(order.column)))?;
                let ordering = keys.compare(self.position - rows.start, bounds, row, order);
                if ordering.is_gt() || ordering.is_eq() && !self.is_end {
                    break;
                }
                self.position += 1;
            }
            edges.push(self.position);
        }
        Ok(edges)
    }
}
