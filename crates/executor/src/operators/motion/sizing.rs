//! How much one leg of a motion buffers, and so how large its messages are.
//!
//! A query's buffer borrows until each stop gets a message that is worth its system calls and packets. A load's rows are mixed
//! with those of other senders a buffer at a time, and scans skip more of a table that kept its order. So a load's buffer holds
//! only a small part of all its rows.

use interconnect::Leg;
use model::Rule;
use model::batch::BATCH_ROWS;
use plan::physical::{Motion, Node};

use crate::worker::site::SiteContext;

/// In a cluster of more segments than this, a buffer is cut into so many messages that it is worth making it larger ...
const FEW_SEGMENTS: u16 = 8;
/// ... by up to this factor, with memory that nobody else wants.
const STRETCH: usize = 4;
/// Beyond that it has its usual size for every so many stops, up to this factor and this part of what the query could hold.
const STOPS_PER_BUFFER: usize = 6;
const MAX_STRETCH: usize = 8;
const SHARE_PER_BUFFER: usize = 6;
/// A message has a cost for each column, so a load of wide rows borrows memory until its messages have so many rows.
const LOAD_MESSAGE_ROWS: usize = 256;
/// The same, where only one row of the grid parses. Its buffers then mix as many rows as small ones on every segment would.
const FEW_PARSERS_MESSAGE_ROWS: usize = 2048;
/// A load's buffer may hold this part of a sender's rows until its messages have so many, and that part until they have that many.
const LOAD_BUFFERS: [(usize, usize); 2] = [(32, 2048), (128, 8192)];

#[derive(Clone, Copy)]
pub struct BufferLimits {
    /// A buffer is never full with less than this.
    pub min_bytes: usize,
    /// It may take this much even if the broker has nothing to lend.
    pub assured_bytes: usize,
    /// It grows while it has fewer bytes than this, and fewer than [`Self::enough_rows`].
    pub max_bytes: usize,
    min_rows: usize,
    /// The stops that a load's buffer may grow for.
    stops: usize,
    expected_rows: usize,
}

impl BufferLimits {
    /// For a leg with so many `stops` and `workers`.
    pub fn of(local: &SiteContext, node: &Node, motion: &Motion, leg: Leg, stops: usize, workers: usize) -> Self {
        let rules = &local.context.rules;
        let whole = local.tuning.motion_buffer_bytes;
        let is_loading = local.loading.contains(&node.id);
        // Each leg mixes a load's rows anew.
        let legs = if local.grid_of(motion).has_relays() { 2 } else { 1 };
        let min_bytes = whole / if is_loading { 4 * legs } else { workers };
        let assured_bytes = match (local.bulk_motions.contains(&motion.id), leg) {
            (true, Leg::First) => local.tuning.bulk_buffers() / workers.max(2),
            (true, _) => whole,
            (false, _) => min_bytes,
        };
        let for_stops =
            (whole * stops / STOPS_PER_BUFFER).min(MAX_STRETCH * whole).min(local.memory.share() / SHARE_PER_BUFFER);
        let max_bytes = match (rules.is_enabled(Rule::ElasticMotionBuffers), is_loading || is_wide(local)) {
            (true, true) => for_stops.max(STRETCH * whole),
            (true, false) => whole + whole / 2,
            (false, _) => min_bytes,
        };
        let message_rows = if has_few_parsers(local, node) { FEW_PARSERS_MESSAGE_ROWS } else { LOAD_MESSAGE_ROWS };
        let min_rows = if is_loading { message_rows * stops } else { usize::MAX };
        let stops = if rules.is_enabled(Rule::LargeLoadMessages) { stops } else { 0 };
        Self { min_bytes, assured_bytes, max_bytes, min_rows, stops, expected_rows: rows_of_a_sender(local, node) }
    }

    /// A load that has sent more rows than were expected is taken to be half done.
    pub fn enough_rows(&self, sent_rows: usize) -> usize {
        let all_rows = self.expected_rows.max(2 * sent_rows);
        let allowed = LOAD_BUFFERS.map(|(parts, message_rows)| (all_rows / parts).min(message_rows * self.stops));
        allowed.into_iter().fold(self.min_rows, usize::max)
    }
}

/// Whether a buffer is cut into many messages.
pub fn is_wide(local: &SiteContext) -> bool {
    local.grid.segments() > FEW_SEGMENTS || local.grid.has_relays()
}

/// If every segment of a large cluster parsed, each would cut its few rows into crumbs. So the relays of the pieces do.
pub fn has_few_parsers(local: &SiteContext, node: &Node) -> bool {
    local.loading.contains(&node.id)
        && local.grid.has_relays()
        && local.around_parsers.contains(&node.id)
        && local.context.rules.is_enabled(Rule::ElasticMotionBuffers)
}

/// How many rows each segment is expected to put into the motion `node`.
pub fn rows_of_a_sender(local: &SiteContext, node: &Node) -> usize {
    (node.inputs[0].estimated_rows / f64::from(local.grid.segments())) as usize
}

/// Whether the motion `node` is of a load that is expected to buffer a batch of rows or more.
pub fn is_long_load(local: &SiteContext, node: &Node) -> bool {
    local.loading.contains(&node.id)
        && (rows_of_a_sender(local, node) >= LOAD_BUFFERS[0].0 * BATCH_ROWS || local.tuning.force_spill)
        && local.context.rules.try_fire(Rule::LargeLoadMessages)
}
