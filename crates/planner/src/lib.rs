//! Rewrites, join order, loci and motions.

use std::collections::HashMap;
use std::sync::Arc;

use model::statistics::TableStatistics;
use model::{Result, SegmentId, Site, StorageId};
use plan::Columns;
use plan::logical::Query;
use plan::physical::{NodeMetrics, Plan};

// ---- The agreed interface. Move each item to the module that implements it. ----

pub struct Environment<'a> {
    pub segments: u16,
    /// A segment that is up. Work that any one segment could do, such as reading a replicated table, goes there.
    pub any_segment: SegmentId,
    /// A table that is missing here is taken to be small.
    pub statistics: &'a HashMap<StorageId, Arc<TableStatistics>>,
    pub context: &'a expr::Context,
    pub options: Options,
}

/// Switches for tests and experiments. None may change an answer.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Whether a whole input may be broadcast to save moving the other.
    pub broadcast: bool,
    /// Whether rows may be aggregated below a join.
    pub early_aggregation: bool,
    pub runtime_filters: bool,
    pub hot_keys: bool,
    /// Moves rows even where they already lie as they should.
    pub force_motions: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { broadcast: true, early_aggregation: true, runtime_filters: true, hot_keys: true, force_motions: false }
    }
}

pub struct Planned {
    pub plan: Plan,
    pub columns: Columns,
}

pub fn plan(_query: Query, _environment: &Environment) -> Result<Planned> {
    todo!()
}

/// EXPLAIN's lines; EXPLAIN ANALYZE's if there are `actuals`.
pub fn explain(_planned: &Planned, _costs: bool, _actuals: Option<&[(Site, Vec<NodeMetrics>)]>) -> Vec<String> {
    todo!()
}
