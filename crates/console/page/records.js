// The pages of lasting records: gp_query_history, pg_stat_statements and gp_audit_log.

import { auditPage } from "./audit.js";
import { DATABASE, TEXT, WHEN } from "./columns.js";
import { disksPage } from "./disks.js";
import { bar, bytes, count, duration, make, table } from "./elements.js";
import { stateBadge } from "./queries.js";

const USER = ["User", "user", (row) => row.usename ?? "–"];
const ROWS = ["Rows", "number", (row) => count(row.rows)];
const SPILL = ["Spilled", "number", (row) => bytes(row.spill_bytes)];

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
  audit: auditPage,
}));
