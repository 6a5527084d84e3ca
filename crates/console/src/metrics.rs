//! Metrics in Prometheus's text format, made from the system views at each scrape.
//!
//! A [`MetricGroup`] is a query. Its first columns are labels, and each of the rest is one metric. A NULL is no sample.
//! Functions have their schema, for the reason that [`crate::statements`] gives.

use std::fmt::Write;

use crate::database::Session;
use crate::routes::Refusal;

pub(crate) const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

struct MetricGroup {
    labels: &'static [(&'static str, &'static str)],
    from: &'static str,
    metrics: &'static [Metric],
}

impl MetricGroup {
    fn sql(&self) -> String {
        let labels = self.labels.iter().map(|label| label.1);
        let formulas: Vec<_> = labels.chain(self.metrics.iter().map(|metric| metric.1)).collect();
        format!("SELECT {} FROM pg_catalog.{}", formulas.join(", "), self.from)
    }
}

/// Its name, its formula, and what it means. As Prometheus has it, a name that ends in `_total` is a counter's.
type Metric = (&'static str, &'static str, &'static str);

const SOURCES: &[MetricGroup] = &[
    MetricGroup {
        labels: &[("host", "hostname"), ("dbid", "dbid"), ("segment", "nullif(content, -1)")],
        from: "gp_segment_configuration",
        metrics: &[
            ("process_up", "(status = 'u')::int", "Whether a coordinator or a copy of a segment answers."),
            ("process_primary", "(role = 'p')::int", "Whether it is the leader, or its segment's primary."),
            ("process_in_sync", "(mode = 's')::int", "Whether it is one of two whole copies."),
            ("process_memory_bytes", "memory_bytes", "Its resident size."),
            ("process_peak_memory_bytes", "peak_memory_bytes", "The most that its resident size has been."),
            ("process_memory_cap_bytes", "memory_cap_bytes", "The most that its resident size may be."),
            ("process_spill_bytes", "spill_bytes", "What its spill files take on disk."),
            ("process_backfill_bytes", "backfill_bytes_left", "What it has yet to fetch from the other copy."),
            ("process_damaged_files", "damaged_files", "Its files that are known to be damaged, and await repair."),
            (
                "process_last_scrub_timestamp_seconds",
                "extract(epoch FROM last_scrub)",
                "When it last finished reading back all that it stores.",
            ),
        ],
    },
    MetricGroup {
        labels: &[("host", "dfhostname"), ("device", "dfdevice")],
        from: "gp_disk_free GROUP BY 1, 2",
        metrics: &[
            ("disk_total_bytes", "pg_catalog.max(total_bytes)", "The size of a disk that holds copies."),
            ("disk_free_bytes", "pg_catalog.min(free_bytes)", "What is free on it."),
            ("disk_loadable_bytes", "pg_catalog.min(loadable_bytes)", "What loads may take before history gives way."),
        ],
    },
    MetricGroup {
        labels: &[("schema", "schemaname"), ("table", "relname")],
        from: "gp_largest_tables",
        metrics: &[("table_bytes", "bytes", "The size of one of the largest tables, without its mirrors.")],
    },
    MetricGroup {
        labels: &[("state", "coalesce(state, 'hidden')")],
        from: "pg_stat_activity WHERE pid <> pg_catalog.pg_backend_pid() GROUP BY 1",
        metrics: &[("sessions", "pg_catalog.count(*)", "Clients that are connected.")],
    },
    MetricGroup {
        labels: &[],
        from: "gp_stat_queries WHERE pid <> pg_catalog.pg_backend_pid()",
        metrics: &[
            (
                "queries_queued",
                "pg_catalog.count(*) FILTER (WHERE state = 'queued')",
                "Queries that wait to be admitted.",
            ),
            ("queries_running", "pg_catalog.count(*) FILTER (WHERE state = 'running')", "Queries that are running."),
        ],
    },
    // Each id is a new series, so only queries that last are given one.
    MetricGroup {
        labels: &[("query_id", "query_id"), ("user", "usename"), ("state", "state")],
        from: "gp_stat_queries WHERE query_end IS NULL AND elapsed_ms >= 1000 ORDER BY query_id LIMIT 300",
        metrics: &[
            ("query_seconds", "elapsed_ms / 1000", "The age of a query that has been open for over a second."),
            ("query_progress_ratio", "progress", "An estimate of how far it has come."),
            ("query_memory_bytes", "memory_bytes", "What it holds in the process where it holds most."),
            ("query_spill_bytes", "spill_bytes", "What it has spilled in all."),
        ],
    },
    MetricGroup {
        labels: &[("outcome", "outcome")],
        from: "gp_stat_query_totals GROUP BY 1",
        metrics: &[
            ("queries_total", "pg_catalog.sum(queries)", "Queries that have ended on this leader."),
            (
                "queries_queued_seconds_total",
                "pg_catalog.sum(queued_ms) / 1000",
                "How long they waited to be admitted.",
            ),
        ],
    },
    MetricGroup {
        labels: &[("event", "event")],
        from: "gp_configuration_history GROUP BY 1",
        metrics: &[(
            "last_event_timestamp_seconds",
            "extract(epoch FROM pg_catalog.max(time))",
            "The latest failover of a kind.",
        )],
    },
    MetricGroup {
        labels: &[],
        from: "gp_stat_archive",
        metrics: &[
            ("archive_lag_seconds", "lag_seconds", "The age of the oldest commit that is not in the archive."),
            ("archive_lag_commits", "commits_behind", "The commits that are not in the archive."),
            ("archive_timestamp_seconds", "extract(epoch FROM archived_until)", "The latest moment that it has."),
            ("archive_gaps_total", "gaps", "How often it has had to leave out some moments."),
            ("archive_failing", "is_failing::int", "Whether the last attempt to write to it failed."),
        ],
    },
    MetricGroup {
        labels: &[],
        from: "gp_stat_follower",
        metrics: &[("follower_lag_seconds", "lag_seconds", "The age of the snapshot that a follower shows.")],
    },
    MetricGroup {
        labels: &[],
        from: "gp_stat_history",
        metrics: &[
            ("history_bytes", "disk_bytes", "What history takes on all the disks."),
            (
                "history_oldest_timestamp_seconds",
                "extract(epoch FROM oldest)",
                "The oldest unnamed moment that is kept.",
            ),
            (
                "history_shed_timestamp_seconds",
                "extract(epoch FROM last_shed)",
                "When some was last given up for room.",
            ),
        ],
    },
];

const DURATION: &str = "ledgerline_queries_duration_seconds";
const DURATIONS: &str = "SELECT up_to_seconds, pg_catalog.sum(pg_catalog.sum(queries)) OVER so_far,
    pg_catalog.sum(pg_catalog.sum(elapsed_ms)) OVER so_far / 1000
    FROM pg_catalog.gp_stat_query_totals GROUP BY 1 WINDOW so_far AS (ORDER BY up_to_seconds) ORDER BY 1";

pub(crate) fn statements() -> impl Iterator<Item = String> {
    SOURCES.iter().map(MetricGroup::sql).chain([DURATIONS.to_owned()])
}

pub(crate) async fn scrape(session: &Session) -> Result<String, Refusal> {
    let mut text = String::new();
    for group @ MetricGroup { labels, metrics, .. } in SOURCES {
        let rows = session.rows(&group.sql()).await?;
        for (position, (name, _, help)) in metrics.iter().enumerate() {
            let name = format!("ledgerline_{name}");
            introduce(&mut text, &name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
            for row in &rows {
                let given = labels.iter().enumerate().filter_map(|(column, label)| Some((label.0, row.get(column)?)));
                sample(&mut text, &name, given, row.get(labels.len() + position));
            }
        }
    }

    introduce(&mut text, DURATION, "histogram", "How long queries took, their wait included.");
    let buckets = session.rows(DURATIONS).await?;
    for bucket in &buckets {
        let bound = bucket.get(0).filter(|bound| *bound != "Infinity").unwrap_or("+Inf");
        sample(&mut text, &format!("{DURATION}_bucket"), [("le", bound)], bucket.get(1));
    }
    sample(&mut text, &format!("{DURATION}_count"), [], buckets.last().and_then(|all| all.get(1)));
    sample(&mut text, &format!("{DURATION}_sum"), [], buckets.last().and_then(|all| all.get(2)));
    Ok(text)
}

fn introduce(text: &mut String, name: &str, kind: &str, help: &str) {
    let _ = writeln!(text, "# HELP {name} {help}\n# TYPE {name} {kind}");
}

fn sample<'a>(
    text: &mut String,
    name: &str,
    labels: impl IntoIterator<Item = (&'a str, &'a str)>,
    value: Option<&str>,
) {
    let Some(value) = value else { return };
    let escape = |label: &str| label.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
    let labels: Vec<_> = labels.into_iter().map(|(name, label)| format!("{name}=\"{}\"", escape(label))).collect();
    let _ = match labels.is_empty() {
        true => writeln!(text, "{name} {value}"),
        false => writeln!(text, "{name}{{{}}} {value}", labels.join(",")),
    };
}
