// The lists of queries, from gp_stat_queries, and of failovers, from gp_configuration_history.

import { bar, bytes, duration, make, moment, percent, table } from "./elements.js";

export const isOpen = (query) => ["planning", "queued", "running"].includes(query.state);
export const stateBadge = ({ state, sqlstate }) => make(`span.badge.${state}`, { title: sqlstate ?? "" }, state);

const ID = ["Query", "id", (query) => make("a", { href: `#${query.query_id}` }, query.query_id)];
const USER = ["User", "user", (query) => query.usename];
const STATE = ["State", "state", stateBadge];
const TIME = ["Time", "number", (query) => duration(query.elapsed_ms)];
const SPILL = ["Spilled", "number", (query) => bytes(query.spill_bytes)];
const TEXT = ["SQL", "sql", (query) => query.query];

const selectable = (query) => ({
  className: location.hash === `#${query.query_id}` ? "query chosen" : "query",
  onclick: ({ target }) => target.closest("button") || location.assign(`#${query.query_id}`),
});

export function openQueries(queries, cancel) {
  const columns = [
    ID, USER, STATE,
    ["Progress", "progress", (query) => [bar(query.progress), query.state === "running" && percent(query.progress)]],
    TIME,
    ["Queued", "number", (query) => duration(query.queued_ms)],
    ["Memory", "number", (query) => bytes(query.memory_bytes)],
    SPILL, TEXT,
    ["", "action", (query) => make("button", { onclick: () => cancel(query) }, "Cancel")],
  ];
  return table(columns, queries.filter(isOpen), { empty: "Nothing is running.", properties: selectable });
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
