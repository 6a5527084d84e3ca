// The columns that the pages of records share.

import { make, moment } from "./elements.js";

export const WHEN = ["When", "", (row) => moment(row.time)];
export const DATABASE = ["Database", "database", (row) => row.datname];
/** A line that opens to show the whole statement, and its plan. */
export const TEXT = ["SQL", "sql", ({ query, plan }) =>
  query && make("details", {}, make("summary", {}, query), make("pre", {}, query), plan && make("pre.plan", {}, plan))];
