//! `pg_stat_statements`, which adds up the history since the last reset. It keeps no state of its own.

use std::collections::HashMap;
use std::sync::Arc;

use memory::Account;
use model::{Result, RoleId, SqlError, Type};
use monitor::logbook::{Actor, Book, Entry, Event, Execution};
use system::{IntoValue, Module, function, relation};

use super::{Live, Watcher, milliseconds};

/// PostgreSQL's `pg_stat_statements.max`. Those that were run last are kept.
const MAX_STATEMENTS: usize = 5000;
const MAX_TEXT_BYTES: usize = 4096;
const BLOCK_BYTES: u64 = 8192;

/// It has PostgreSQL 15's columns. Those of buffers, WAL and JIT are zero, and planning counts as execution.
pub(crate) const MODULE: Module<Live> = Module {
    relations: &[
        relation!(pg_catalog.pg_stat_statements(12422), |live| for (key, total) in live.watcher.totals(&live.memory).await? => {
            userid: Oid = key.role,
            dbid: Oid = live.watcher.database_id(&key.database),
            toplevel: Bool = true,
            queryid: Int8 = key.fingerprint as i64,
            query: Text = &*total.text,
            plans: Int8 = 0,
            total_plan_time: Float8 = 0.0,
            min_plan_time: Float8 = 0.0,
            max_plan_time: Float8 = 0.0,
            mean_plan_time: Float8 = 0.0,
            stddev_plan_time: Float8 = 0.0,
            calls: Int8 = total.calls,
            total_exec_time: Float8 = total.time,
            min_exec_time: Float8 = total.min_time,
            max_exec_time: Float8 = total.max_time,
            mean_exec_time: Float8 = total.mean(total.time),
            stddev_exec_time: Float8 = (total.mean(total.squared_time) - total.mean(total.time).powi(2)).max(0.0).sqrt(),
            rows: Int8 = total.rows,
            shared_blks_hit: Int8 = 0,
            shared_blks_read: Int8 = 0,
            shared_blks_dirtied: Int8 = 0,
            shared_blks_written: Int8 = 0,
            local_blks_hit: Int8 = 0,
            local_blks_read: Int8 = 0,
            local_blks_dirtied: Int8 = 0,
            local_blks_written: Int8 = 0,
            temp_blks_read: Int8 = total.spilled_bytes.div_ceil(BLOCK_BYTES),
            temp_blks_written: Int8 = total.spilled_bytes.div_ceil(BLOCK_BYTES),
            blk_read_time: Float8 = 0.0,
            blk_write_time: Float8 = 0.0,
            temp_blk_read_time: Float8 = 0.0,
            temp_blk_write_time: Float8 = 0.0,
            wal_records: Int8 = 0,
            wal_fpi: Int8 = 0,
            wal_bytes: Int8 = 0,
            jit_functions: Int8 = 0,
            jit_generation_time: Float8 = 0.0,
            jit_inlining_count: Int8 = 0,
            jit_inlining_time: Float8 = 0.0,
            jit_optimization_count: Int8 = 0,
            jit_optimization_time: Float8 = 0.0,
            jit_emission_count: Int8 = 0,
            jit_emission_time: Float8 = 0.0,
        }),
    ],
    functions: &[function("pg_stat_statements_reset", &[], Type::Void, |live: &Live, _| {
        let Watcher { monitor, view, role, .. } = &live.watcher;
        if !view.catalog.roles().is_superuser(*role) {
            return Err(SqlError::denied("permission denied for function pg_stat_statements_reset"));
        }
        // Either book may be the first to lose its mark.
        for book in Book::STATEMENTS {
            monitor.logbook.record(book, Actor::default(), Event::StatisticsReset);
        }
        Ok("".into_value())
    })
    .volatile()],
};

#[derive(PartialEq, Eq, Hash)]
struct Key {
    role: Option<RoleId>,
    database: String,
    fingerprint: u64,
}

/// Times are in milliseconds.
#[derive(Default)]
struct Total {
    text: Arc<str>,
    calls: u64,
    time: f64,
    squared_time: f64,
    min_time: f64,
    max_time: f64,
    rows: u64,
    spilled_bytes: u64,
}

impl Total {
    fn of(text: &str) -> Total {
        Total { text: text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into(), min_time: f64::MAX, ..Total::default() }
    }

    fn add(&mut self, execution: &Execution) {
        let time = milliseconds(execution.elapsed);
        let each = time / f64::from(execution.calls.max(1));
        self.calls += u64::from(execution.calls);
        self.time += time;
        self.squared_time += time * each;
        self.min_time = self.min_time.min(each);
        self.max_time = self.max_time.max(each);
        self.rows += execution.rows;
        self.spilled_bytes +=
            execution.query.as_ref().filter(|query| !query.hides_counts).map_or(0, |query| query.spilled_bytes);
    }

    fn mean(&self, sum: f64) -> f64 {
        sum / self.calls.max(1) as f64
    }
}

impl Watcher {
    /// As in PostgreSQL, a statement that failed is not counted.
    async fn totals(&self, memory: &Account) -> Result<impl Iterator<Item = (Key, Total)> + use<>> {
        let _turn = self.monitor.logbook.summing_turns.acquire().await;
        let mut totals = HashMap::new();
        for entry in self.entries(Book::STATEMENTS, memory).await? {
            let Entry { actor, event, .. } = entry?;
            match event {
                Event::StatisticsReset => break,
                Event::Statement(execution) if execution.error.is_none() => {
                    let role = actor.role.map(|(id, _)| id);
                    let key = Key { role, database: actor.database, fingerprint: execution.fingerprint };
                    if totals.len() < MAX_STATEMENTS || totals.contains_key(&key) {
                        totals.entry(key).or_insert_with(|| Total::of(&execution.normalized)).add(&execution);
                    }
                }
                _ => {}
            }
        }
        let reserved =
            memory.require(totals.values().map(|total| 2 * size_of::<(Key, Total)>() + total.text.len()).sum())?;
        Ok(totals.into_iter().inspect(move |_| {
            let _held_by_the_scan = &reserved;
        }))
    }
}
