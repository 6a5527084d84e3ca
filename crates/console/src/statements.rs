//! The SQL behind the page.
//!
//! The lists leave out the console's own statements. Anyone can take its application name, so those are known by their
//! texts, and every function in them has its schema. Whoever sends the same text can then do only what the console does.
//!
//! Invariant: nothing of a visitor's but a number is ever put into a statement or a setting, and every answer is of bounded size.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use md5::{Digest, Md5};

pub(crate) const APPLICATION_NAME: &str = "ledgerline console";
const MAX_QUERIES: usize = 300;
const MAX_EVENTS: usize = 100;
const MAX_FILTER_DIGITS: usize = 400;

pub(crate) const USER: &str = "SELECT current_user";
pub(crate) const PROCESSES: &str = "SELECT * FROM pg_catalog.gp_segment_configuration";
pub(crate) const ARCHIVE: &str =
    "SELECT *, extract(epoch FROM archived_until) AS until FROM pg_catalog.gp_stat_archive";

const DISKS: &str = "SELECT 'disk' AS kind, dfhostname AS name, pg_catalog.max(total_bytes) AS total_bytes,
        pg_catalog.min(free_bytes) AS free_bytes, pg_catalog.min(loadable_bytes) AS loadable_bytes
    FROM pg_catalog.gp_disk_free GROUP BY dfhostname, dfdevice
    UNION ALL SELECT 'table', pg_catalog.concat(schemaname, '.', relname), bytes, NULL, NULL FROM pg_catalog.gp_largest_tables
    ORDER BY free_bytes, total_bytes DESC, name LIMIT 2000";

/// The setting that lists the digests of the console's statements. No statement could hold its own digest.
pub(crate) fn own_digests() -> String {
    let fixed = [USER, PROCESSES, ARCHIVE].map(String::from);
    let composed =
        [queries(), active_sessions(), failovers(), locks(), moves(), audit(), query(0), nodes(0), is_open(0)];
    let records = ["statements", "totals", "disks"].into_iter().filter_map(records);
    let all = fixed.into_iter().chain(composed).chain(records).chain(crate::metrics::statements());
    let digests: Vec<_> = all.map(|sql| BASE64_STANDARD.encode(Md5::digest(sql))).collect();
    format!("console.statements={}", digests.join(","))
}

/// A condition on a column named `query`.
const IS_NOT_OWN: &str =
    "pg_catalog.strpos(pg_catalog.current_setting('console.statements'), pg_catalog.encode(pg_catalog.decode(
    pg_catalog.md5(pg_catalog.regexp_replace(query, '= [0-9]+$', '= 0')), 'hex'), 'base64')) = 0";

fn is_anothers() -> String {
    format!("(application_name <> '{APPLICATION_NAME}' OR {IS_NOT_OWN})")
}

/// At most so many characters of a text, and an ellipsis if it has more.
fn shortened(text: &str, length: usize) -> String {
    format!(
        "CASE WHEN pg_catalog.length({text}) > {length} THEN pg_catalog.left({text}, {length}) || '…' ELSE {text} END"
    )
}

pub(crate) fn queries() -> String {
    format!(
        "SELECT query_id, pid, usename, state, progress, elapsed_ms, queued_ms, memory_bytes, spill_bytes, sqlstate, {} AS query
         FROM pg_catalog.gp_stat_queries WHERE {} ORDER BY query_end DESC NULLS FIRST, query_id LIMIT {MAX_QUERIES}",
        shortened("query", 300),
        is_anothers(),
    )
}

/// When a session's statement began, in microseconds. With the pid, it names the statement.
const STATEMENT: &str = "(1000000 * extract(epoch FROM query_start))::bigint";

const FETCH: &str = r"^\s*(fetch|move)";

/// A statement that waits for a lock, or computes in a routine, has no open query.
pub(crate) fn active_sessions() -> String {
    format!(
        "SELECT pid, {STATEMENT} AS statement, usename, {} AS query, query ~* '{FETCH}' AS is_fetch,
                CASE wait_event_type WHEN 'Lock' THEN 'waiting' ELSE 'running' END AS state,
                greatest(0, 1000 * extract(epoch FROM pg_catalog.now() - query_start)) AS elapsed_ms
         FROM pg_catalog.pg_stat_activity WHERE state = 'active' AND {} ORDER BY query_start LIMIT {MAX_QUERIES}",
        shortened("query", 300),
        is_anothers(),
    )
}

pub(crate) fn failovers() -> String {
    format!(
        "SELECT extract(epoch FROM time) AS time, content, hostname, event
         FROM pg_catalog.gp_configuration_history ORDER BY number DESC LIMIT {MAX_EVENTS}"
    )
}

pub(crate) fn locks() -> String {
    format!(
        "SELECT pid, usename, datname, locktype, relation::pg_catalog.regclass, mode, granted, {} AS query,
                CASE WHEN NOT granted THEN pg_catalog.array_to_string(pg_catalog.pg_blocking_pids(pid), ', ') END AS blockers
         FROM pg_catalog.pg_locks LEFT JOIN pg_catalog.pg_stat_activity USING (pid) ORDER BY granted, pid LIMIT {MAX_EVENTS}",
        shortened("query", 300),
    )
}

pub(crate) fn moves() -> String {
    format!("SELECT * FROM pg_catalog.gp_pending_moves ORDER BY state, object LIMIT {MAX_EVENTS}")
}

/// The query behind a page of records. The history comes newest first.
pub(crate) fn records(page: &str) -> Option<String> {
    let query = shortened("query", 4000);
    match page {
        "statements" => Some(format!(
            "SELECT {query} AS query, extract(epoch FROM query_start) AS time, usename, datname, state, sqlstate,
                    elapsed_ms, rows, spill_bytes, {} AS plan
             FROM pg_catalog.gp_query_history WHERE {} LIMIT {MAX_EVENTS}",
            shortened("plan", 8000),
            is_anothers(),
        )),
        "totals" => Some(format!(
            "SELECT {query} AS query, pg_catalog.pg_get_userbyid(userid) AS usename, calls, total_exec_time, mean_exec_time,
                    max_exec_time, rows, 8192 * temp_blks_written AS spill_bytes
             FROM pg_catalog.pg_stat_statements ORDER BY total_exec_time DESC LIMIT {MAX_EVENTS}"
        )),
        "disks" => Some(DISKS.to_owned()),
        _ => None,
    }
}

/// Which entries of the audit to show. The statement reads it from settings, so that its own text stays the same.
#[derive(Default)]
pub(crate) struct AuditPage {
    /// From zero.
    number: u16,
    /// No entry later than so many microseconds counts, so that new ones do not shift the pages. Zero means no limit.
    until: u64,
    /// The hexadecimal digits of a text that the entries must have.
    filter: String,
}

impl AuditPage {
    /// `path` is empty, or has the three fields.
    pub(crate) fn at(path: &[&str]) -> Option<AuditPage> {
        let [number, until, filter] = *path else { return path.is_empty().then(AuditPage::default) };
        let is_hex = filter.len() <= MAX_FILTER_DIGITS && filter.bytes().all(|digit| digit.is_ascii_hexdigit());
        is_hex.then_some(AuditPage {
            number: number.parse().ok()?,
            until: until.parse().ok()?,
            filter: filter.to_owned(),
        })
    }

    pub(crate) fn settings(&self) -> String {
        let AuditPage { number, until, ref filter } = *self;
        let skipped = usize::from(number) * MAX_EVENTS;
        let until = if until == 0 { i64::MAX as u64 } else { until };
        format!("-c console.skipped={skipped} -c console.until={until} -c console.filter={filter}")
    }
}

/// An [`AuditPage`], newest first, and the first entry of the next if there is one.
///
/// The console logs in for each request. Log-ins under its name are counted, so that they neither hide nor fill the page.
pub(crate) fn audit() -> String {
    let query = shortened("query", 4000);
    let objects = shortened("pg_catalog.array_to_string(objects, ', ')", 200);
    let skipped = "pg_catalog.current_setting('console.skipped')::bigint";
    let is_shown = "(1000000 * extract(epoch FROM time))::bigint <= pg_catalog.current_setting('console.until')::bigint
        AND pg_catalog.strpos(
            pg_catalog.lower(pg_catalog.concat_ws(' ', usename, acting_role, datname, client_addr, event, command, outcome, objects, query)),
            pg_catalog.lower(pg_catalog.convert_from(pg_catalog.decode(pg_catalog.current_setting('console.filter'), 'hex'), 'UTF8'))) > 0";
    let rows = MAX_EVENTS + 1;
    format!(
        "(SELECT {query} AS query, extract(epoch FROM time) AS time, usename, acting_role, datname, client_addr, event, command,
                 outcome AS state, sqlstate, {objects} AS objects, 1 AS times
          FROM pg_catalog.gp_audit_log
          WHERE (event, application_name) IS DISTINCT FROM ('login', '{APPLICATION_NAME}') AND {is_shown}
          LIMIT {skipped} + {rows})
         UNION ALL
         SELECT NULL, extract(epoch FROM pg_catalog.max(time)), usename, NULL, datname, client_addr, event, NULL,
                outcome, sqlstate, NULL, pg_catalog.count(*)
         FROM pg_catalog.gp_audit_log WHERE event = 'login' AND application_name = '{APPLICATION_NAME}' AND {is_shown}
         GROUP BY usename, datname, client_addr, event, outcome, sqlstate
         ORDER BY time DESC, query, objects LIMIT {rows} OFFSET {skipped}"
    )
}

/// The view itself keeps only 4 KiB of a text, to the last whole character.
pub(crate) fn query(id: u64) -> String {
    format!(
        "SELECT *, pg_catalog.octet_length(query) > 4092 AS is_cut FROM pg_catalog.gp_stat_queries WHERE query_id = {id}"
    )
}

pub(crate) fn nodes(id: u64) -> String {
    format!("SELECT * FROM pg_catalog.gp_stat_query_nodes WHERE query_id = {id}")
}

pub(crate) fn is_open(id: u64) -> String {
    format!("SELECT 1 FROM pg_catalog.gp_stat_queries WHERE query_end IS NULL AND query_id = {id}")
}

/// Cancels the statement that began a query, or one that reads its rows while it is open.
/// So a late click does not cancel whatever that session runs next.
pub(crate) fn cancel_query(id: u64) -> String {
    format!(
        "SELECT pg_catalog.pg_cancel_backend(pid)
         FROM pg_catalog.pg_stat_activity session JOIN pg_catalog.gp_stat_queries target USING (pid)
         WHERE session.state = 'active' AND target.query_id = {id} AND (target.query_start >= session.query_start
            OR target.query_end IS NULL AND (session.query = target.query OR session.query ~* '{FETCH}'))"
    )
}

pub(crate) fn cancel_statement(pid: u32, statement: u64) -> String {
    format!(
        "SELECT pg_catalog.pg_cancel_backend(pid) FROM pg_catalog.pg_stat_activity
         WHERE state = 'active' AND pid = {pid} AND {STATEMENT} = {statement}"
    )
}
