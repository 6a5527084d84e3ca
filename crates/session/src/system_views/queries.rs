//! The queries that are open or have lately ended, the nodes of their plans, and counts of all that have ended.

use std::time::Duration;

use executor::ListJobs;
use model::{Site, SqlState};
use planner::OutlineNode;
use system::{Module, relation};

use super::{Watcher, milliseconds, skew, timestamp, two_places};
use crate::live::Live;
use crate::queries::{Course, DURATIONS, NodeTally, State, Total};

pub(crate) const QUERIES: Module<Live> = Module {
    relations: &[
        relation!(pg_catalog.gp_stat_queries(12210), |live|
            for course in live.watcher.courses(ListJobs { with_nodes: false }).await => {
                query_id: Int8 = course.id.number(),
                pid: Int4 = course.pid,
                usename: Name = &course.user,
                application_name: Text = &course.application_name,
                state: Text = course.state.name(),
                attempt: Int4 = course.id.attempt + 1,
                query_start: TimestampTz = timestamp(course.arrived),
                query_end: TimestampTz = course.state.has_ended().then(|| timestamp(course.arrived + course.elapsed())),
                elapsed_ms: Float8 = milliseconds(course.elapsed()),
                queued_ms: Float8 = milliseconds(course.queued()),
                progress: Float8 = course.progress().map(two_places),
                memory_bytes: Int8 = (!course.state.has_ended()).then_some(course.tally.memory_bytes),
                spill_bytes: Int8 = course.tally.spilled_bytes,
                segments: Int4 = course.segments,
                segments_heard: Int4 = course.tally.segments.len(),
                sqlstate: Text = course.error.as_ref().map(SqlState::as_str),
                query: Text = &*course.text,
            }
        ),
        relation!(pg_catalog.gp_stat_query_nodes(12211), |live|
            for (query, node, tally) in nodes(live.watcher.courses(ListJobs { with_nodes: true }).await) => {
                query_id: Int8 = *query,
                stage: Int4 = node.stage,
                node: Int4 = node.id.0,
                parent: Int4 = node.parent.map(|parent| parent.0),
                operator: Text = &node.heading,
                sites: Int4 = node.sites,
                estimated_rows: Float8 = node.estimated_rows.round(),
                rows: Int8 = tally.rows,
                max_rows: Int8 = tally.most_rows.map_or(0, |(rows, _)| rows),
                max_segment: Int4 = if let Some((_, Site::Segment(segment))) = tally.most_rows { Some(segment.0) } else { None },
                skew: Float8 = tally.most_rows.and_then(|(most, _)| skew(most, tally.rows, node.sites)),
                busy_ms: Float8 = milliseconds(Duration::from_nanos(tally.busy_nanos)),
                max_busy_ms: Float8 = milliseconds(Duration::from_nanos(tally.most_busy_nanos)),
                peak_memory_bytes: Int8 = tally.peak_memory_bytes,
                spill_bytes: Int8 = tally.spilled_bytes,
            }
        ),
        relation!(pg_catalog.gp_stat_query_totals(12212), |live| for (ending, bound, total) in live.watcher.totals() => {
            outcome: Text = ending.name(),
            up_to_seconds: Float8 = *bound,
            queries: Int8 = total.queries,
            elapsed_ms: Float8 = milliseconds(total.elapsed),
            queued_ms: Float8 = milliseconds(total.queued),
        }),
    ],
    functions: &[],
};

impl Watcher {
    async fn courses(&self, question: ListJobs) -> Vec<Course> {
        self.warehouse.courses(&self.view.leader, question, |course| self.may_watch(course.role)).await
    }

    fn totals(&self) -> Vec<(State, f64, Total)> {
        let all = State::ENDINGS.into_iter().flat_map(|ending| (0..DURATIONS.len()).map(move |at| (ending, at)));
        all.map(|(ending, at)| (ending, DURATIONS[at], self.warehouse.queries.total(ending, at))).collect()
    }
}

/// Each query's, parents first.
fn nodes(courses: Vec<Course>) -> impl Iterator<Item = (u64, OutlineNode, NodeTally)> {
    courses.into_iter().flat_map(|Course { id, outline, tally, .. }| {
        let with_tally = move |node: OutlineNode| {
            let tally = tally.nodes.get(&node.id).copied().unwrap_or_default();
            (id.number(), node, tally)
        };
        Vec::from(&*outline).into_iter().map(with_tally)
    })
}
