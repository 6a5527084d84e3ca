//! Says whether a join's table could be built once and broadcast, and how large it would then be.
//!
//! Such a table has a bit for each value in its key's range, and a byte or two for most columns. Keys that are not
//! dense integers are held whole, with a byte more. See
//! [`plan::physical::TableBroadcast`].
//!
//! Invariant: only [`is_sound`] bears on answers. If the rows turn out not to suit, the executor broadcasts or redistributes them.

use itertools::Itertools;
use model::vocabulary::MAX_WORDS;
use model::{Layout, Type};
use plan::logical::JoinKind;

use super::graph::{Graph, Operand};
use super::relation_set::is_within;
use super::split::{Key, RIGHT, Split};
use crate::estimate::ColumnProfile;

/// Even if no filter removes a row, the table must be no larger. That also bounds what a wrong estimate can cost.
const MAX_BYTES: f64 = 48e6;
/// Counts of distinct values are rough, so a key with this many for each row is taken to be unique.
const NEARLY_UNIQUE: f64 = 0.9;
const MAX_VALUES_PER_ROW: f64 = 64.0;
const MAX_WORD_BYTES: f64 = 32.0;
/// A key of strings is padded to its longest, which must be short. Only the mean is known.
const MAX_KEY_BYTES: f64 = 44.0;

#[derive(Clone, Copy, Debug, Default)]
pub struct PackedSize {
    key_bytes: f64,
    row_bytes: f64,
}

/// The fraction of a build side's rows that reach its table.
#[derive(Clone, Copy)]
pub struct Kept {
    pub expected: f64,
    /// If no filter on the other side removes a key.
    pub at_most: f64,
}

impl Kept {
    pub const ALL: Kept = Kept { expected: 1.0, at_most: 1.0 };
}

impl PackedSize {
    pub fn bytes(self, rows: f64) -> f64 {
        self.key_bytes + rows * self.row_bytes
    }
}

/// Whether the join needs no build row that matches nothing, and has one integer key. If it `may_hash`, any integers and
/// strings will do.
pub fn is_sound(split: &Split, build: usize, may_hash: bool) -> bool {
    let suits = |key: &Key| match key.operands[build].expr.ty().layout() {
        _ if key.nulls_equal => false,
        Layout::I16 | Layout::I32 | Layout::I64 => true,
        Layout::I128 | Layout::Text | Layout::Bytes => may_hash,
        _ => false,
    };
    (split.keys().len() == 1 || split.keys().len() > 1 && may_hash)
        && split.keys().iter().all(suits)
        && (*split.kind == JoinKind::Inner || build == RIGHT && *split.kind != JoinKind::Full)
}

/// Returns `None` unless that side, which has so many rows, is expected to suit. The join must be sound for it.
pub fn size(graph: &Graph, split: &Split, build: usize, rows: f64, kept: Kept, may_hash: bool) -> Option<PackedSize> {
    let keys = || split.keys().iter().map(|key| key.operands[build]);
    if keys().map(|key| key.profile.distinct).product::<f64>() < NEARLY_UNIQUE * rows {
        return None;
    }
    let span = keys().exactly_one().ok().and_then(|key| key.profile.span(key.expr.ty()));
    let mut size = match span.filter(|span| *span <= MAX_VALUES_PER_ROW * rows * kept.expected) {
        Some(span) => PackedSize { key_bytes: span / 8.0, row_bytes: 0.0 },
        None if may_hash => {
            PackedSize { key_bytes: 0.0, row_bytes: 1.0 + keys().map(hashed_key_bytes).sum::<Option<f64>>()? }
        }
        None => return None,
    };
    let joined = split.sets[0] | split.sets[1];
    // Text columns share a byte for as long as it can number their combinations.
    let mut combinations = f64::INFINITY;
    for column in graph.columns.iter().filter(|column| column.relation & split.sets[build] != 0) {
        let id = column.column.id;
        let is_tested = || split.residual.iter().chain(&split.filters).any(|it| it.expr.columns().contains(&id));
        if column.is_wanted || !is_within(column.users, joined) || is_tested() {
            let profile = graph.profile.columns.get(&id)?;
            size.row_bytes += value_bytes(column.column.ty, profile)?;
            if column.column.ty.layout() == Layout::Text {
                let is_shared = combinations * profile.domain <= 256.0;
                combinations = profile.domain * if is_shared { combinations } else { 1.0 };
                size.row_bytes -= f64::from(is_shared);
            }
        }
    }
    let stored_rows = keys().map(|key| key.profile.origin.stored_rows).fold(rows, f64::max);
    (size.bytes(stored_rows * kept.at_most) <= MAX_BYTES).then_some(size)
}

fn hashed_key_bytes(Operand { expr, profile, .. }: &Operand) -> Option<f64> {
    value_bytes(expr.ty(), profile).or((profile.width <= MAX_KEY_BYTES).then_some(profile.width + 1.0))
}

fn value_bytes(ty: Type, profile: &ColumnProfile) -> Option<f64> {
    let code_bytes = |values: f64| [(256.0, 1.0), (65_536.0, 2.0)].into_iter().find(|it| values <= it.0).map(|it| it.1);
    let bytes = match ty.layout() {
        Layout::Text if profile.domain <= MAX_WORDS as f64 && profile.width <= MAX_WORD_BYTES => {
            code_bytes(profile.domain)?
        }
        Layout::Text | Layout::Bytes => return None,
        Layout::I32 | Layout::I64 if let Some(bytes) = profile.span(ty).and_then(code_bytes) => bytes,
        layout => layout.usual_width().unwrap_or(1) as f64,
    };
    Some(bytes + f64::from(profile.null_fraction > 0.0))
}
