//! The queries that are open or have lately ended, the stages and nodes of their plans, and counts of all that have ended.

use std::time::Duration;

use dispatch::{QueryStatus, Stage};
use executor::ListJobs;
use model::{Site, SqlState};
use monitor::ListQueries;
use planner::{NodeActuals, OutlineNode};
use system::{Module, relation};

use super::{Live, Watcher, milliseconds, skew, timestamp, two_places};

pub(crate) const QUERIES: Module<Live> = Module {
    relations: &[
        relation!(pg_catalog.gp_stat_queries(12210), |live|
            for status in live.watcher.queries(Some(ListJobs { with_nodes: false })).await => {
                query_id: Int8 = status.id.number(),
                pid: Int4 = status.origin.pid,
                usename: Name = &status.origin.user,
                application_name: Text = &status.origin.application_name,
                state: Text = status.state.name(),
                attempt: Int4 = status.id.attempt + 1,
                query_start: TimestampTz = timestamp(status.arrived),
                query_end: TimestampTz = status.state.has_ended().then(|| timestamp(status.arrived + status.elapsed())),
                elapsed_ms: Float8 = milliseconds(status.elapsed()),
                queued_ms: Float8 = milliseconds(status.queued()),
                progress: Float8 = status.progress().map(two_places),
                memory_bytes: Int8 = (!status.state.has_ended()).then_some(status.counters.memory_bytes),
                spill_bytes: Int8 = status.counters.spilled_bytes,
                segments: Int4 = status.segments,
                segments_heard: Int4 = status.counters.segments.len(),
                sqlstate: Text = status.error.as_ref().map(SqlState::as_str),
                query: Text = &*status.origin.text,
            }
        ),
        relation!(pg_catalog.gp_stat_query_nodes(12211), |live|
            for (query, node, actuals) in nodes(live.watcher.queries(Some(ListJobs { with_nodes: true })).await) => {
                query_id: Int8 = *query,
                stage: Int4 = node.stage,
                node: Int4 = node.id.0,
                parent: Int4 = node.parent.map(|parent| parent.0),
                operator: Text = &node.heading,
                sites: Int4 = node.sites,
                estimated_rows: Float8 = node.estimated_rows.round(),
                rows: Int8 = actuals.rows,
                max_rows: Int8 = actuals.max_rows.map_or(0, |(rows, _)| rows),
                max_segment: Int4 = if let Some((1.., Site::Segment(segment))) = actuals.max_rows { Some(segment.0) } else { None },
                skew: Float8 = actuals.max_rows.and_then(|(most, _)| skew(most, actuals.rows, node.sites)),
                busy_ms: Float8 = milliseconds(Duration::from_nanos(actuals.busy_nanos)),
                max_busy_ms: Float8 = milliseconds(Duration::from_nanos(actuals.max_busy_nanos)),
                peak_memory_bytes: Int8 = actuals.peak_memory_bytes,
                spill_bytes: Int8 = actuals.spilled_bytes,
                width: Int8 = u64::from(node.width),
            }
        ),
        relation!(pg_catalog.gp_stat_query_totals(12212), |live| for (ending, bound, total) in live.watcher.monitor.all_totals().await => {
            outcome: Text = ending.name(),
            up_to_seconds: Float8 = *bound,
            queries: Int8 = total.queries,
            elapsed_ms: Float8 = milliseconds(total.elapsed),
            queued_ms: Float8 = milliseconds(total.queued),
        }),
        relation!(pg_catalog.gp_stat_query_stages(12213), |live|
            for (query, stage) in live.watcher.stages().await => {
                query_id: Int8 = *query,
                stage: Int4 = stage.id.0,
                attempt: Int4 = stage.attempt + 1,
                state: Text = stage.state.name(),
                sites: Int4 = stage.site_count(),
                sites_finished: Int4 = stage.report.finished_sites,
            }
        ),
    ],
    functions: &[],
};

impl Watcher {
    async fn queries(&self, progress: Option<ListJobs>) -> Vec<QueryStatus> {
        let mut queries = self.monitor.all_queries(ListQueries { progress, only: None }).await;
        queries.retain(|status| self.may_watch(status.origin.role));
        if !self.view.catalog.roles().has_privileges_of(self.role, model::RoleId::READ_ALL_STATS) {
            let guarded = queries.iter_mut().filter(|status| status.outline.iter().any(|node| node.hides_counts));
            guarded.for_each(|status| status.outline = Default::default());
        }
        queries
    }

    async fn stages(&self) -> Vec<(u64, Stage)> {
        let mut rows = Vec::new();
        for QueryStatus { id, stages, .. } in self.queries(None).await {
            rows.extend(stages.iter().flat_map(|stages| stages.iter()).map(|stage| (id.number(), stage.clone())));
        }
        rows
    }
}

/// The outlined nodes of each query, parents first.
fn nodes(statuses: Vec<QueryStatus>) -> impl Iterator<Item = (u64, OutlineNode, NodeActuals)> {
    statuses.into_iter().flat_map(|QueryStatus { id, outline, stages, .. }| {
        let actuals = stages.map(|stages| stages.actuals()).unwrap_or_default();
        let with_actuals = move |node: OutlineNode| {
            let actuals = actuals.get(&node.id).copied().unwrap_or_default();
            (id.number(), node, actuals)
        };
        Vec::from(&*outline).into_iter().map(with_actuals)
    })
}
