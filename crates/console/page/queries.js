// The lists of queries, from gp_stat_queries and pg_stat_activity, and of failovers, from gp_configuration_history.

import { bar, bytes, duration, make, moment, percent, table } from "./elements.js";

export const isOpen = (query) => ["planning", "queued", "running"].includes(query.state);
export const stateBadge = ({ state, sqlstate }) => make(`span.badge.${state}`, { title: sqlstate ?? "" }, state);

const ID = ["Query", "id", (query) => query.query_id && make("a", { href: `#${query.query_id}` }, query.query_id)];
const USER = ["User", "user", (query) => query.usename];
const STATE = ["State", "state", stateBadge];
const TIME = ["Time", "number", (query) => duration(query.elapsed_ms)];
const SPILL = ["Spilled", "number", (query) => bytes(query.spill_bytes)];
const TEXT = ["SQL", "sql", (query) => query.query];

const selectable = (query) => (query.query_id ? {
  data: { key: query.query_id },
  className: location.hash === `#${query.query_id}` ? "query chosen" : "query",
  onclick: ({ target }) => target.closest("button") || location.assign(`#${query.query_id}`),
} : { data: { key: `${query.pid} ${query.statement}` } });

/** The open queries, each with the statement that reads it, and then the statements that read no open query. */
export function openWork(queries, sessions) {
  const reads = (session, query) => session.pid === query.pid && (session.query === query.query || session.is_fetch === "t");
  const open = queries.filter(isOpen).map((query) => ({ ...query, statement: sessions.find((it) => reads(it, query))?.statement }));
  return [...open, ...sessions.filter((session) => !open.some((query) => reads(session, query)))];
}

export function openQueries(queries, cancel) {
  const columns = [
    ID, USER, STATE,
    ["Progress", "progress", (query) => query.query_id && [bar(query.progress), query.state === "running" && percent(query.progress)]],
    TIME,
    ["Queued", "number", (query) => duration(query.queued_ms ?? 0)],
    ["Memory", "number", (query) => bytes(query.memory_bytes)],
    SPILL, TEXT,
    ["", "action", (query) => make("button", { onclick: () => cancel(query) }, "Cancel")],
  ];
  return table(columns, queries, { empty: "Nothing is running.", properties: selectable });
}

export function endedQueries(queries) {
  const ended = queries.filter((query) => !isOpen(query));
  return table([ID, USER, STATE, TIME, SPILL, TEXT], ended, { empty: "None yet.", properties: selectable });
}

export function failovers(events) {
  const columns = [
    ["When", "", (event) => moment(event.time)],
    ["Host", "", (event) => event.hostname],
    ["Of", "", (event) => (event.content < 0 ? "coordinator" : `segment ${event.content}`)],
    ["Event", "", (event) => make(event.event.endsWith("lost") ? "span.bad" : "span", {}, event.event)],
  ];
  return table(columns, events, { empty: "None yet." });
}
