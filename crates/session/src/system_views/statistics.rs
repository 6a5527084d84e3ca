//! `pg_stats`: the planner's statistics, which are gathered as it is read if they are stale.
//!
//! Invariant: only a superuser is shown a value of a deleted row. Another role may have been given the table since.

use std::sync::Arc;
use std::time::Duration;

use expr::system::Request;
use model::catalog::{Table, TableColumn};
use model::statistics::{ColumnStatistics, TableStatistics};
use model::{Result, Type, Value};
use system::{Module, NULL, any_array, array, relation};
use tokio::time::{Instant, sleep};

use super::Live;

/// The positions of `schemaname` and `tablename`.
const SCHEMA: usize = 0;
const TABLE: usize = 1;
/// The planner does without the statistics of segments that are slow. One read of the view waits this long, and then fails.
const TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[relation!(pg_catalog.pg_stats(12053), |live, request|
        for Described { table, column, rows, known } in describe(live, request).await? => {
            schemaname: Name = &table.name.schema,
            tablename: Name = &table.name.name,
            attname: Name = &column.name,
            inherited: Bool = false,
            null_frac: Float4 = single(known.null_fraction),
            avg_width: Int4 = (known.width / (1.0 - known.null_fraction)).round() as i32,
            // As in PostgreSQL, a count that seems to grow with the table is given as a negative fraction of it.
            n_distinct: Float4 =
                single(if known.distinct > rows / 10.0 { -(known.distinct / rows).min(1.0) } else { known.distinct }),
            most_common_vals: AnyArray = any_array(column.ty, known.frequent.iter().map(|(value, _)| value.clone())),
            most_common_freqs: FLOAT4_ARRAY = frequencies(known),
            histogram_bounds: AnyArray = bounds(column.ty, known),
            correlation: Float4 = NULL,
            most_common_elems: AnyArray = NULL,
            most_common_elem_freqs: FLOAT4_ARRAY = NULL,
            elem_count_histogram: FLOAT4_ARRAY = NULL,
        }
    )],
    functions: &[],
};

struct Described<'a> {
    table: &'a Arc<Table>,
    column: &'a TableColumn,
    rows: f64,
    known: ColumnStatistics,
}

/// The columns of the tables that have rows, that the role may read, and that are not another session's.
async fn describe<'a>(live: &'a Live, request: &Request) -> Result<Vec<Described<'a>>> {
    let view = &live.watcher.view;
    let is_wanted = |position, name: &str| {
        let mut lists = request.allowed.iter().filter(|(column, _)| *column == position);
        lists.all(|(_, names)| names.contains(&Value::Text(name.to_owned())))
    };
    let own_temp_schema = crate::temporary::schema_name(live.watcher.pid);
    let deadline = Instant::now() + TIMEOUT;
    let mut described = Vec::new();
    for table in view.catalog.tables() {
        if is_wanted(SCHEMA, &table.name.schema)
            && is_wanted(TABLE, &table.name.name)
            && (!table.name.is_temporary() || table.name.schema == own_temp_schema)
            && view.may_read(live.watcher.role, table.id)
            && let statistics = shown_statistics(live, table, deadline).await?
            && statistics.rows > 0.0
        {
            described.extend(table.columns.iter().filter_map(|column| {
                Some(Described {
                    table,
                    column,
                    rows: statistics.rows,
                    known: statistics.columns.get(&column.number)?.clone(),
                })
            }));
        }
    }
    Ok(described)
}

async fn awaited_statistics(live: &Live, table: &Table, deadline: Instant) -> Result<Arc<TableStatistics>> {
    let view = &live.watcher.view;
    let statistics = &live.dispatcher.statistics;
    loop {
        let found =
            if is_superuser(live) { statistics.of(table, view).await } else { statistics.current(table, view).await };
        match found {
            Some(found) => return Ok(found),
            None if Instant::now() >= deadline => return statistics.complete(table, view).await,
            None => sleep(RETRY_INTERVAL).await,
        }
    }
}

fn is_superuser(live: &Live) -> bool {
    live.watcher.view.catalog.roles().is_superuser(live.watcher.role)
}

async fn shown_statistics(live: &Live, table: &Table, deadline: Instant) -> Result<Arc<TableStatistics>> {
    let mut statistics = awaited_statistics(live, table, deadline).await?;
    if statistics.has_deleted_rows && !is_superuser(live) {
        for column in Arc::make_mut(&mut statistics).columns.values_mut() {
            column.frequent.clear();
            column.min = Value::Null;
            column.max = Value::Null;
        }
    }
    Ok(statistics)
}

fn single(number: f64) -> f64 {
    f64::from(number as f32)
}

fn frequencies(known: &ColumnStatistics) -> Option<Value> {
    let fractions = known.frequent.iter().map(|(_, fraction)| single(*fraction));
    (!known.frequent.is_empty()).then(|| array(Type::FLOAT4_ARRAY, fractions))
}

/// A histogram of one bucket. The bounds of strings may have been cut short, so they are not shown.
fn bounds(ty: Type, known: &ColumnStatistics) -> Option<Value> {
    let is_string = matches!(known.min, Value::Text(_) | Value::Bytes(_));
    let has_range = !is_string && !known.min.is_null() && !known.max.is_null() && known.min != known.max;
    has_range.then(|| any_array(ty, [known.min.clone(), known.max.clone()]))?
}
