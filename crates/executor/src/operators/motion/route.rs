//! Picks the next stop for each row of a redistribution.
//!
//! A stop is a position among the sites that the leg goes to. The position one past the last means all of them.
//! In a partitioned motion, a row's target on the last leg is one of [`PARTITIONS`] at its stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use arrow::array::{Array, AsArray, Int16Array};
use arrow::datatypes::{Int16Type, Int32Type};
use expr::ColumnId;
use model::distribution::segments_of;
use model::{Batch, Result, SegmentId, Site, SqlError};
use packing::NarrowBatch;
use plan::physical::{HotKeys, Node, Routing};
use plan::{Grid, HostColumns};

use crate::rowset::columns::position;
use crate::rowset::oversize;
use crate::rowset::placement::{PARTITIONS, Placement, partition_of};
use crate::rowset::weights::Weights;
use crate::worker::hot_keys::{HotHashes, SeenKeys};
use crate::worker::meter::Meter;
use crate::worker::site::SiteContext;

pub enum Router {
    /// Sends each row straight to its segment. `sent` holds the positions of the columns to send.
    Direct { destination: Destination, sent: Vec<usize> },
    /// Sends each row to the relay in its target segment's grid column. The target's grid row is appended to the batch
    /// as an extra column, with its partition if there are any, so that the relay need not hash the keys again.
    /// `ways` has the stop and the grid row of each segment, and then those that stand for all segments.
    ToRelay { destination: Destination, sent: Vec<usize>, ways: Vec<(u16, i16)> },
}

/// Computes each row's target segment. A target equal to the number of segments means all segments.
pub struct Destination {
    rule: Rule,
    segments: u16,
    absent: Vec<SegmentId>,
    weights: Option<Arc<Weights>>,
    is_partitioned: bool,
    /// For a capped broadcast: how many more rows may go to all segments.
    rows_to_broadcast: Option<AtomicU64>,
    meter: Arc<Meter>,
}

enum Rule {
    Hash {
        keys: Placement,
        hot: Hot,
        hot_target: u16,
    },
    Explicit {
        column: usize,
    },
    /// Whole batches, to each segment in turn.
    RoundRobin {
        batches: AtomicUsize,
    },
}

enum Hot {
    Known(HotHashes),
    /// They are being found among these very rows. A key is hot once it has had so many.
    Seen(Arc<SeenKeys>, u32),
}

/// The grid row number that tells a relay to forward a row to all of its receivers. The row's partition is subtracted from it.
const EVERY_ROW: i16 = -1;

impl Router {
    pub fn new(destination: Destination, sent: Vec<usize>, grid: Grid, columns: Option<&HostColumns>) -> Self {
        if !grid.has_relays() {
            return Router::Direct { destination, sent };
        }
        let way = |segment: SegmentId| {
            let place = columns.map(|columns| columns.places()[usize::from(segment.0)]);
            let (column, row) = place.unwrap_or((grid.column(segment), grid.row(segment)));
            (column, (row * destination.partitions()) as i16)
        };
        let width = columns.map_or(grid.width(), HostColumns::width);
        let ways = (0..grid.segments()).map(SegmentId).map(way).chain([(width, EVERY_ROW)]).collect();
        Router::ToRelay { destination, sent, ways }
    }

    /// The rows as they travel, and the stop of each.
    pub fn route(&self, batch: &Batch) -> Result<(Batch, Vec<u16>)> {
        match self {
            Router::Direct { destination, sent } => Ok((batch.project(sent), destination.of(batch)?)),
            Router::ToRelay { destination, sent, ways } => {
                let mut stops = destination.of(batch)?;
                let partitions = destination.partitions();
                let rows = stops.iter_mut().map(|stop| {
                    let (column, row) = ways[usize::from(*stop >> partitions.ilog2())];
                    let partition = (*stop & (partitions - 1)) as i16;
                    *stop = column;
                    if row == EVERY_ROW { row - partition } else { row + partition }
                });
                let mut columns = batch.project(sent).columns().to_vec();
                columns.push(Arc::new(Int16Array::from_iter_values(rows)));
                Ok((Batch::new(columns, batch.rows()), stops))
            }
        }
    }
}

/// Removes the last column of rows that are being forwarded, and returns the targets that it names among `receivers`,
/// each of which has so many `partitions`.
/// [`Router::ToRelay`] appended that column, or else the sender that handed the rows to a collector did.
pub fn take_stops(rows: &mut NarrowBatch, receivers: u16, partitions: u16) -> Result<Vec<u16>> {
    let stop =
        |&row: &i16| if row <= EVERY_ROW { receivers * partitions + (EVERY_ROW - row) as u16 } else { row as u16 };
    Ok(rows.pop_column()?.as_primitive::<Int16Type>().values().iter().map(stop).collect())
}

/// How far from its own segment a sender begins a round robin. It differs by statement, so that small ones do not all fill one segment.
pub fn first_turn(local: &SiteContext, node: &Node, is_relay: bool) -> usize {
    let seed = 2 * u64::from(node.id.0) + u64::from(is_relay);
    usize::from(model::xxh3::hash(&local.query.number().to_le_bytes(), seed) as u16)
}

/// Whether rows of one batch may go different ways.
pub fn is_by_row(routing: &Routing) -> bool {
    !matches!(routing, Routing::Gather { .. } | Routing::Broadcast | Routing::RoundRobin)
}

impl Destination {
    /// `None` unless the routing [`is_by_row`]. `home` is the segment nearest to this sender.
    pub fn new(
        routing: &Routing,
        input: &[ColumnId],
        local: &SiteContext,
        home: u16,
        node: &Node,
    ) -> Result<Option<Self>> {
        let context = &local.context;
        let segments = local.grid.segments();
        let rule = match routing {
            Routing::Redistribute { keys, hot } => {
                let known = |hashes: &[u64]| Hot::Known(hashes.iter().copied().collect());
                let (hot, hot_target) = match hot {
                    HotKeys::None => (known(&[]), home),
                    HotKeys::Stay(hashes) => (known(hashes), home),
                    HotKeys::Broadcast(hashes) => (known(hashes), segments),
                    HotKeys::StayIfSeen { exchange, rows } => (Hot::Seen(local.seen_keys(*exchange), *rows), home),
                    HotKeys::BroadcastIfSeen { exchange } => (Hot::Known(local.seen_keys(*exchange).hot()), segments),
                };
                Rule::Hash { keys: Placement::new(keys, input, context)?, hot, hot_target }
            }
            Routing::Explicit(column) => Rule::Explicit { column: position(column.id, input)? },
            Routing::Narrow { keys, .. } if keys.is_empty() => {
                Rule::RoundRobin { batches: (usize::from(home) + first_turn(local, node, false)).into() }
            }
            Routing::Narrow { keys, .. } | Routing::CappedBroadcast { keys, .. } | Routing::Standby { keys } => {
                Rule::Hash {
                    keys: Placement::new(keys, input, context)?,
                    hot: Hot::Known(HotHashes::default()),
                    hot_target: home,
                }
            }
            Routing::Gather { .. } | Routing::Broadcast | Routing::RoundRobin => return Ok(None),
        };
        let segments = match *routing {
            Routing::Narrow { segments: narrow, .. } if (1..=segments).contains(&narrow) => narrow,
            Routing::Narrow { .. } => return Err(SqlError::internal("a motion is to segments that do not exist")),
            _ => segments,
        };
        let rows_to_broadcast =
            if let Routing::CappedBroadcast { cap, .. } = *routing { Some(cap.into()) } else { None };
        let weights = local.weights_of(node).inspect(|_| context.rules.record(model::Rule::WeightedRedistribution));
        let meter = local.meter(node);
        let absent = local.absent.clone();
        Ok(Some(Destination { rule, segments, absent, weights, is_partitioned: false, rows_to_broadcast, meter }))
    }

    /// Has a plain redistribution compute each row's partition too.
    pub fn partitioned(self) -> Self {
        assert!(matches!(self.rule, Rule::Hash { .. }) && self.rows_to_broadcast.is_none());
        Self { is_partitioned: true, ..self }
    }

    /// The number of targets at each segment.
    fn partitions(&self) -> u16 {
        if self.is_partitioned { PARTITIONS as u16 } else { 1 }
    }

    fn of(&self, batch: &Batch) -> Result<Vec<u16>> {
        let broadcast = self.take_from_cap(batch.rows());
        let mut targets = vec![self.segments; broadcast];
        let mut pending = match broadcast {
            0 => vec![batch.clone()],
            all if all == batch.rows() => Vec::new(),
            some => vec![batch.slice(some, batch.rows() - some)],
        };
        while let Some(more) = oversize::apply_to_next(&mut pending, |piece| self.at_once(piece))? {
            targets.extend(more);
        }
        self.leave_out_absent(&mut targets)?;
        Ok(targets)
    }

    /// Numbers the targets among the segments that are present. Fails if a row belongs on another.
    fn leave_out_absent(&self, targets: &mut [u16]) -> Result<()> {
        let partitions = self.partitions();
        for absent in self.absent.iter().rev() {
            if targets.iter().any(|target| target / partitions == absent.0) {
                return Err(SqlError::unavailable(Site::Segment(*absent)));
            }
            targets
                .iter_mut()
                .filter(|target| **target / partitions > absent.0)
                .for_each(|target| *target -= partitions);
        }
        Ok(())
    }

    /// Returns how many of so many rows are to be broadcast.
    fn take_from_cap(&self, rows: usize) -> usize {
        let Some(left) = &self.rows_to_broadcast else { return 0 };
        let rows = rows as u64;
        let (Ok(before) | Err(before)) = left.fetch_update(Relaxed, Relaxed, |left| Some(left.saturating_sub(rows)));
        // This is read only after the workers that set it have been joined.
        self.meter.has_passed_cap.fetch_or(before < rows, Relaxed);
        before.min(rows) as usize
    }

    fn at_once(&self, batch: &Batch) -> Result<Vec<u16>> {
        match &self.rule {
            Rule::Hash { keys, hot, hot_target } => {
                let hashes = keys.hashes(batch)?;
                self.meter.keys.add(&hashes);
                let mut targets = segments_of(&hashes, self.segments);
                self.weights.iter().for_each(|weights| weights.redirect(&hashes, &mut targets));
                let hot = match hot {
                    Hot::Known(hot) => hot,
                    Hot::Seen(seen, rows) => &seen.observe(&hashes, *rows),
                };
                hot.redirect(&hashes, &mut targets, *hot_target);
                if self.is_partitioned {
                    for (target, &hash) in targets.iter_mut().zip(&hashes) {
                        *target = *target * PARTITIONS as u16 + partition_of(hash);
                    }
                }
                Ok(targets)
            }
            Rule::RoundRobin { batches } => {
                let segment = batches.fetch_add(1, Relaxed) % usize::from(self.segments);
                Ok(vec![segment as u16; batch.rows()])
            }
            Rule::Explicit { column } => {
                let named = batch.column(*column).as_primitive::<Int32Type>();
                let greatest = named.values().iter().fold(0, |greatest, &segment| greatest.max(segment as u32));
                if named.null_count() > 0 || greatest >= self.segments.into() {
                    return Err(SqlError::internal("a row names a segment that does not exist"));
                }
                Ok(named.values().iter().map(|&segment| segment as u16).collect())
            }
        }
    }
}
