// The pages of lasting records: gp_query_history, pg_stat_statements and gp_audit_log.

import { disksPage } from "./disks.js";
import { bar, bytes, count, duration, make, moment, table } from "./elements.js";
import { stateBadge } from "./queries.js";

const WHEN = ["When", "", (row) => moment(row.time)];
const USER = ["User", "user", (row) => row.usename ?? "–"];
const DATABASE = ["Database", "", (row) => row.datname];
const ROWS = ["Rows", "number", (row) => count(row.rows)];
const SPILL = ["Spilled", "number", (row) => bytes(row.spill_bytes)];
/** A line that opens to show the whole statement, and its plan. */
const TEXT = ["SQL", "sql", ({ query, plan }) =>
  query && make("details", {}, make("summary", {}, query), make("pre", {}, query), plan && make("pre.plan", {}, plan))];

const page = (title, columns, rows) => make("section", {}, make("h2", {}, title), table(columns, rows, { empty: "None yet." }));

/** How each page is drawn, by its name in the address and in the API. */
export const RECORDS = new Map(Object.entries({
  disks: disksPage,
  statements: (rows) => page("The latest statements", [
    WHEN, USER, DATABASE, ["State", "", stateBadge], ["Time", "number", (row) => duration(row.elapsed_ms)], ROWS, SPILL, TEXT,
  ], rows),
  totals: (rows) => page("Statements by total time", [
    ["Total", "progress", (row) => [bar(row.total_exec_time / rows[0].total_exec_time), duration(row.total_exec_time)]],
    USER,
    ["Calls", "number", (row) => count(row.calls)],
    ["Mean", "number", (row) => duration(row.mean_exec_time)],
    ["Longest", "number", (row) => duration(row.max_exec_time)],
    ROWS, SPILL, TEXT,
  ], rows),
  audit: (rows) => page("The latest log-ins, definitions and grants", [
    WHEN, USER, DATABASE,
    ["From", "", (row) => row.client_addr],
    ["Event", "", (row) => [row.command ?? row.event, row.times > 1 && ` (${row.times} times)`]],
    ["Outcome", "", stateBadge],
    ["Objects", "", (row) => row.objects],
    TEXT,
  ], rows),
}));
