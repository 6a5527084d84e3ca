// The page of gp_audit_log, a hundred entries at a time.

import { make, table } from "./elements.js";
import { stateBadge } from "./queries.js";
import { DATABASE, TEXT, WHEN } from "./columns.js";

const PAGE_ROWS = 100;
/** `until` is the time of the first page's newest entry, in microseconds. */
const FIRST_PAGE = { filter: "", number: 0, until: 0 };
let shown = FIRST_PAGE;

const COLUMNS = [
  WHEN,
  ["User", "who", (row) => [row.usename ?? "–", row.acting_role && row.acting_role !== row.usename && make("small", {}, `as ${row.acting_role}`)]],
  DATABASE,
  ["From", "", (row) => row.client_addr],
  ["Event", "what", (row) => [row.command ?? row.event, row.times > 1 && ` (${row.times} times)`]],
  ["Outcome", "", stateBadge],
  ["Objects", "objects", (row) => row.objects],
  TEXT,
];

export function forgetAuditPage() {
  shown = FIRST_PAGE;
}

export function auditPath() {
  const digits = Array.from(new TextEncoder().encode(shown.filter), (byte) => byte.toString(16).padStart(2, "0"));
  return `audit/${shown.number}/${shown.until}/${digits.join("")}`;
}

export function auditPage(rows, readAgain) {
  const show = (page) => {
    shown = page;
    readAgain();
  };
  const turnTo = (number) => show({ ...shown, number, until: number === 0 ? 0 : shown.until || Math.round(1e6 * rows[0].time) });
  const filter = make("input", {
    type: "search", value: shown.filter, maxLength: 60, placeholder: "Filter, and press Enter", ariaLabel: "Filter",
    onkeydown: ({ key, target }) => key === "Enter" && show({ ...FIRST_PAGE, filter: target.value }),
  });
  return make("section.audit", {},
    make("h2", {}, "Log-ins, definitions and grants"),
    make("div.pager", {},
      filter,
      make("button", { disabled: shown.number === 0, onclick: () => turnTo(shown.number - 1) }, "Newer"),
      make("span", {}, `Page ${shown.number + 1}`),
      make("button", { disabled: rows.length <= PAGE_ROWS, onclick: () => turnTo(shown.number + 1) }, "Older")),
    table(COLUMNS, rows.slice(0, PAGE_ROWS), { empty: shown.filter ? "No entry has that text." : "None yet." }));
}
