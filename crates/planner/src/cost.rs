//! What operators cost, in nanoseconds on the busiest site.
//!
//! Counting the busiest site, and not the sum, makes one formula serve every cluster size: work that is spread is
//! divided by the number of segments, while work that is gathered or repeated on every segment is not.

use expr::{ColumnId, Expr};
use model::{Layout, Type};

/// The rows that one site handles.
#[derive(Clone, Copy, Debug)]
pub struct Volume {
    pub rows: f64,
    /// Bytes a row.
    pub width: f64,
}

/// What one operator can count on holding while other queries run. Beyond it, it spills.
const MEMORY_BYTES: f64 = 32e6;
/// A partial aggregate whose table would outgrow this size empties it and starts again, so it hardly reduces its input.
const PARTIAL_BYTES: f64 = 12e6;
/// The groups that a partial aggregate holds when growing does not help it.
pub const CACHED_GROUPS: f64 = 16e3;
/// A table that is no larger is read without waiting for memory.
const CACHE_BYTES: f64 = 256e3;
/// What a hash table adds to each row.
const ENTRY_BYTES: f64 = 12.0;
/// The charge for each byte that an operator holds, since that memory makes other queries spill or wait. The charge per
/// byte grows with the amount held.
const HOLD_PER_BYTE: f64 = 0.3;
const CROWDING_BYTES: f64 = 5e6;
const SPILL_PER_BYTE: f64 = 1.5;
/// What a byte costs the two kernels when it goes to another machine.
const CROSSING_PER_BYTE: f64 = 2.5;
const MOTION_START: f64 = 200e3;
const STREAM_START: f64 = 15e3;

impl Volume {
    fn bytes(self) -> f64 {
        self.rows * self.width
    }

    fn table_bytes(self) -> f64 {
        self.rows * (self.width + ENTRY_BYTES)
    }

    #[must_use]
    pub fn times(self, factor: f64) -> Volume {
        Volume { rows: self.rows * factor, ..self }
    }
}

/// The wait for one random access to a table of this size.
fn cache_miss(bytes: f64) -> f64 {
    if bytes <= CACHE_BYTES { 0.0 } else { (1.5 * (bytes / CACHE_BYTES).log2()).min(15.0) }
}

/// The fraction of a table of this size that does not stay in memory.
fn spilled(bytes: f64) -> f64 {
    (1.0 - MEMORY_BYTES / bytes.max(1.0)).max(0.0)
}

fn hold(bytes: f64) -> f64 {
    HOLD_PER_BYTE * bytes * (1.0 + bytes.min(MEMORY_BYTES) / CROWDING_BYTES)
}

pub fn scan(read: Volume) -> f64 {
    20e3 + read.rows * (0.2 + 0.15 * read.width)
}

/// The blocks of one site's share of a table.
#[derive(Clone, Copy)]
pub struct Blocks {
    pub count: f64,
    /// In each.
    pub rows: f64,
}

/// Reading some `columns` of rows that lie scattered over a table. A block is read and checked whole, however few of its
/// rows are wanted. If the rows come in an order of their own, it is read again for each chunk of them.
pub fn fetch(wanted: Volume, columns: usize, blocks: Blocks, is_ordered: bool) -> f64 {
    const CHUNK_ROWS: f64 = 128.0;
    const READ: f64 = 1500.0;
    let chunks = if is_ordered { (wanted.rows / CHUNK_ROWS).ceil() } else { 1.0 };
    let count = blocks.count.max(1.0);
    let visits = chunks * count * (1.0 - (-wanted.rows / chunks / count).exp());
    visits * (READ * columns as f64 + 0.1 * blocks.rows * wanted.width) + 0.3 * wanted.bytes()
}

/// Carrying one more byte in each of so many rows that an operator holds, and of so many that it only copies.
pub fn carry(held: f64, copied: f64) -> f64 {
    held * (0.5 + SPILL_PER_BYTE) + 0.2 * copied
}

/// Evaluating an expression for one row. Whatever makes text or digits of no fixed scale is slow.
pub fn expression(expr: &Expr) -> f64 {
    let own = match expr {
        Expr::Column(_) | Expr::Literal(..) => 0.0,
        Expr::Call { .. } | Expr::Cast { .. } if matches!(expr.ty().layout(), Layout::Text | Layout::Numeric) => 30.0,
        Expr::Call { .. } if !expr.is_operator() => 6.0,
        _ => 1.0,
    };
    own + expr.children().into_iter().map(expression).sum::<f64>()
}

/// What an expression costs beyond [`expression`] because its functions go through long texts, byte by byte.
/// `width` gives a column's mean size.
pub fn long_texts(expr: &Expr, width: &impl Fn(ColumnId) -> f64) -> f64 {
    const SHORT_BYTES: f64 = 32.0;
    const PER_BYTE: f64 = 1.5;
    /// An automaton takes a step for each byte, however short the text. Finding what it matched takes further passes.
    const REGEX_TEST_PER_BYTE: f64 = 2.0;
    const REGEX_PER_BYTE: f64 = 6.0;
    let mut cost = 0.0;
    expr.visit(&mut |part| {
        if let Expr::Call { args, ty, .. } = part {
            let texts = args.iter().filter(|argument| argument.ty().layout() == Layout::Text).flat_map(Expr::columns);
            let of_text = |bytes: f64| match (part.uses_regex(), ty) {
                (true, Type::Bool) => REGEX_TEST_PER_BYTE * bytes,
                (true, _) => REGEX_PER_BYTE * bytes,
                (false, _) => PER_BYTE * (bytes - SHORT_BYTES).max(0.0),
            };
            cost += texts.map(width).map(of_text).sum::<f64>();
        }
    });
    cost
}

/// So many simple steps for each row.
pub fn evaluate(rows: f64, steps: usize) -> f64 {
    rows * 0.5 * steps as f64
}

/// Copying the chosen rows of a batch.
pub fn copy(rows: Volume) -> f64 {
    0.2 * rows.bytes()
}

/// `streams` is the number of peers that the busiest site talks to.
pub fn motion(sent: Volume, received: Volume, streams: f64) -> f64 {
    MOTION_START + STREAM_START * streams + sent.rows * 0.5 * sent.width + received.rows * (1.0 + 0.5 * received.width)
}

/// Returns the extra cost of sending rows to another machine.
pub fn crossing(rows: Volume) -> f64 {
    CROSSING_PER_BYTE * rows.bytes()
}

/// Sorting rows, which already say where they are going, into a batch for each receiver.
pub fn relay(rows: Volume) -> f64 {
    rows.rows * (4.0 + 0.3 * rows.width)
}

/// Hashing rows, and sorting them into a batch for each receiver.
pub fn scatter(sent: Volume) -> f64 {
    sent.rows * (18.0 + 0.6 * sent.width)
}

/// Building a hash table and looking rows up in it.
pub fn hash_join(build: Volume, probe: Volume) -> f64 {
    let bytes = build.table_bytes();
    let miss = cache_miss(bytes);
    let spill = spilled(bytes) * (SPILL_PER_BYTE * (build.bytes() + probe.bytes()) + 8.0 * (build.rows + probe.rows));
    build.rows * (8.0 + miss) + copy(build) + hold(bytes) + probe.rows * (2.0 + miss) + spill
}

/// Making a packed table of all of `rows` on one of so many segments. The others run other queries meanwhile, if there are any.
pub fn packing(rows: Volume, segments: f64) -> f64 {
    const SHARE_SPENT_WAITING: f64 = 0.1;
    rows.rows * (8.0 + rows.width) * (SHARE_SPENT_WAITING + 1.0 / segments)
}

/// Receiving a packed table of `build` that has so many bytes, and looking rows up in it.
pub fn packed_join(bytes: f64, build: Volume, probe: Volume, is_on_many_machines: bool) -> f64 {
    // Only there are the motions that it competes with charged for the network.
    let per_byte = if is_on_many_machines { CROSSING_PER_BYTE } else { 0.5 };
    // It cannot spill, so a segment without room for it builds an ordinary one.
    let without_room = spilled(2.0 * bytes) / 2.0 * hash_join(build, probe);
    MOTION_START + per_byte * bytes + hold(bytes) + probe.rows * (2.0 + cache_miss(bytes)) + without_room
}

/// What a join adds if its build side has several rows for each key: they are listed, and a probe finds the list first.
pub fn lists_of_matches(build: Volume, probe: Volume) -> f64 {
    (build.rows + probe.rows) * (6.0 + 2.0 * cache_miss(build.table_bytes()))
}

/// Fetching the build side's columns for so many matches.
pub fn matches(rows: f64, build: Volume) -> f64 {
    rows * (0.2 * build.width + 0.5 * cache_miss(build.bytes()))
}

/// Testing rows against a run-time filter.
pub fn runtime_filter(rows: f64) -> f64 {
    1.5 * rows
}

/// Making a filter of so many keys, exchanging it, and testing so many rows against it.
pub fn transfer(keys: f64, tested: f64) -> f64 {
    2.0 * MOTION_START + 8.0 * keys + 3.0 * tested
}

/// Putting so many keys into a bitmap of so many bytes, uniting the sites' bitmaps, and testing so many rows against that.
pub fn named_keys(keys: f64, bytes: f64, tested: f64) -> f64 {
    2.0 * MOTION_START + 2.0 * keys + 2.0 * CROSSING_PER_BYTE * bytes + 3.0 * tested
}

pub fn aggregate(input: Volume, groups: Volume) -> f64 {
    let bytes = groups.table_bytes();
    let spill = spilled(bytes) * SPILL_PER_BYTE * input.table_bytes();
    // A wider group takes more cache lines, and each of its aggregates visits them in turn.
    let misses = (1.0 + groups.width / 24.0).min(4.0);
    input.rows * (2.0 + 0.15 * input.width + misses * cache_miss(bytes)) + groups.rows * 10.0 + hold(bytes) + spill
}

pub fn fits_partial_aggregate(groups: Volume) -> bool {
    groups.table_bytes() <= PARTIAL_BYTES
}

pub fn is_safe_partial_aggregate(groups: Volume) -> bool {
    groups.table_bytes() <= PARTIAL_BYTES / 3.0
}

pub fn sort(input: Volume) -> f64 {
    input.rows * (2.0 * input.rows.max(2.0).log2() + 0.5 * input.width) + keep(input)
}

/// Holding rows until they are read again.
pub fn keep(rows: Volume) -> f64 {
    hold(rows.bytes()) + SPILL_PER_BYTE * spilled(rows.bytes()) * rows.bytes()
}

pub fn write(rows: Volume) -> f64 {
    rows.rows * (10.0 + 3.0 * rows.width)
}

/// Roughly what each row of a result will still cost, for comparing plans that yield different numbers of them.
pub const ROW_AHEAD: f64 = 15.0;
