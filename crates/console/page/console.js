// Logs in, asks for figures every two seconds while the page is in view, and has them drawn.
//
// The password is kept in this module alone, so it goes when the page does, and no browser sends it unasked.

import { auditPath, forgetAuditPage } from "./audit.js";
import { figure, keepingPlace, make, moment } from "./elements.js";
import { drawMap, summarise } from "./map.js";
import { endedQueries, failovers, isOpen, openQueries, openWork } from "./queries.js";
import { RECORDS } from "./records.js";
import { queryDetail } from "./stages.js";
import { archiveFigures, lockList, moveList } from "./upkeep.js";

const INTERVAL_MS = 2000;
const TIMEOUT_MS = 20_000;
const STALE_AFTER_MS = 5000;
const part = (id) => document.getElementById(id);

/** The headers that log in. */
let credentials = null;
let consoles = [];
/** The chosen query's id, if it has ended and been drawn. */
let settled = null;
/** The page of records that is drawn. It is read once each time that it is chosen, since that may read the whole history. */
let drawnRecords = null;
/** Rises with each refresh, so that one that has been overtaken stops. */
let round = 0;
/** The element that the mouse button is down on. */
let pressed = null;
/** The timer that marks the figures as old, unless new ones come first. */
let staleness = null;
let lastRequest = Promise.resolve();

/** Requests take turns, since each is a session, and a role may be allowed only one. */
function ask(path, method = "GET") {
  const send = async () => {
    const headers = { "X-Ledgerline-Console": "1", ...credentials };
    const signal = AbortSignal.timeout(TIMEOUT_MS);
    const response = await fetch(`/api/${path}`, { method, headers, signal, credentials: "omit" });
    if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
    return response.json();
  };
  lastRequest = lastRequest.then(send, send);
  return lastRequest;
}

async function refresh() {
  const mine = ++round;
  const chosen = /^#(\d+)$/.exec(location.hash)?.[1];
  try {
    if (!document.hidden) {
      const overview = await ask("overview");
      if (mine !== round) return;
      draw(overview);
      const detail = chosen && chosen !== settled && await ask(`queries/${chosen}`);
      if (mine !== round) return;
      drawDetail(chosen, detail);
      const records = location.hash.slice(1);
      if (RECORDS.has(records) && records !== drawnRecords) {
        if (part("records").dataset.page !== records) part("records").replaceChildren(make("p.empty", {}, "Reading…"));
        part("records").ariaBusy = "true";
        const readAt = Date.now() / 1000;
        const rows = await ask(`records/${records === "audit" ? auditPath() : records}`);
        if (mine !== round) return;
        const age = make("p.age", {}, `As of ${moment(readAt)} `, make("button", { onclick: readAgain }, "Refresh"));
        keepingPlace(part("records"), (page) => page.replaceChildren(age, RECORDS.get(records)(rows, readAgain)));
        part("records").ariaBusy = "false";
        part("records").dataset.page = drawnRecords = records;
      }
    }
  } catch (error) {
    if (mine !== round) return;
    if (error.status === 401) return askForLogin(credentials ? error.message : "");
    showTrouble(error.message.trim());
  }
  setTimeout(() => mine === round && refresh(), INTERVAL_MS);
}

function readAgain() {
  drawnRecords = null;
  if (part("login").hidden) refresh();
}

/** Redrawing would spoil a click or a selection. A part that is left as it is for that reason says so. */
function redraw(id, paint) {
  const element = part(id);
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(element, true) && element.hasChildNodes();
  const isHeld = isSelected || element.contains(pressed);
  element.classList.toggle("paused", isHeld);
  if (!isHeld) keepingPlace(element, paint);
}

function draw({ user, health, hosts, processes, sessions, queries, history, locks, archive, moves, consoles: urls }) {
  const { verdict: [kind, verdict], ...summary } = summarise(health, hosts, processes);
  const open = openWork(queries, sessions);
  const inState = (state) => String(open.filter((work) => work.state === state).length);
  const fill = (id, content) => redraw(id, (element) => element.replaceChildren(content));
  consoles = urls;
  clearTimeout(staleness);
  staleness = setTimeout(() => showTrouble("the coordinator is slow to answer"), STALE_AFTER_MS);
  document.body.className = "";
  part("trouble").hidden = part("login").hidden = true;
  part("user").hidden = document.querySelector("nav").hidden = false;
  const tab = RECORDS.has(location.hash.slice(1)) ? location.hash : "";
  part("cluster").hidden = tab !== "";
  part("records").hidden = tab === "";
  for (const link of document.querySelectorAll("nav a")) link.className = link.hash === tab ? "chosen" : "";
  part("user").textContent = user;
  part("health").replaceChildren(make(`span.badge.${kind}`, { title: health.troubles.join("\n") }, verdict));
  part("figures").replaceChildren(
    figure("Hosts up", summary.hosts),
    figure("Segments mirrored", summary.mirrored),
    figure("Peak memory, of cap", summary.peak),
    figure("Running", inState("running")),
    figure("Queued", inState("queued")));
  redraw("map", (map) => drawMap(map, health, hosts, processes));
  fill("open", openQueries(open, cancel));
  fill("ended", endedQueries(queries));
  fill("history", failovers(history));
  fill("locks", lockList(locks));
  fill("archive", archiveFigures(archive));
  fill("moves", moveList(moves, processes));
}

function drawDetail(chosen, detail) {
  part("detail").hidden = !chosen;
  if (!detail) return;
  const isNew = part("detail").dataset.query !== chosen;
  if (isNew) part("detail").replaceChildren();
  redraw("detail", (panel) => {
    panel.dataset.query = chosen;
    settled = detail.query && !isOpen(detail.query) ? chosen : null;
    if (detail.query) {
      panel.replaceChildren(...queryDetail(detail.query, detail.nodes));
      const tree = panel.querySelector(".tree");
      if (isNew) tree.scrollLeft = (tree.scrollWidth - tree.clientWidth) / 2;
    } else {
      const reasons = "it is no longer kept, its coordinator does not answer, or it is not yours to see";
      panel.replaceChildren(make("p.empty", {}, `Query ${chosen} was not found: ${reasons}.`));
    }
    if (isNew) panel.scrollIntoView({ block: "nearest" });
  });
}

async function cancel({ usename, query, query_id, pid, statement }) {
  // The list moves as queries end, so the click may have landed on another row than was meant.
  if (!confirm(`Cancel ${usename}'s ${query_id ? `query ${query_id}` : "statement"}?\n\n${query}`)) return;
  try {
    // A procedure outlasts its queries, and a cursor's query outlasts each FETCH.
    let outcome = statement ? await ask(`sessions/${pid}/${statement}/cancel`, "POST") : {};
    if (!outcome.cancelled && query_id) outcome = await ask(`queries/${query_id}/cancel`, "POST");
    const idle = `It belongs to a cursor that nobody is reading. SELECT pg_terminate_backend(${pid}) ends its session.`;
    if (!outcome.cancelled) alert(outcome.is_idle ? idle : "It has ended, or its coordinator does not answer.");
  } catch (error) {
    alert(error.message);
  }
  refresh();
}

function showTrouble(reason) {
  const others = consoles.filter((url) => new URL(url).origin !== location.origin);
  const advice = others.length > 0 ? [" The other consoles are at", ...others.map((href) => make("a", { href }, href))] : [];
  part("trouble").replaceChildren(`No fresh figures: ${reason}. Still trying.`, ...advice);
  part("trouble").hidden = false;
  document.body.className = "stale";
}

function askForLogin(reason) {
  round += 1;
  clearTimeout(staleness);
  credentials = settled = drawnRecords = null;
  forgetAuditPage();
  delete part("records").dataset.page;
  for (const id of ["health", "figures", "map", "open", "ended", "history", "detail", "locks", "archive", "moves", "records"]) {
    part(id).replaceChildren();
  }
  for (const element of document.querySelectorAll("#trouble, #user, nav, main")) element.hidden = true;
  part("refusal").textContent = reason;
  part("login").hidden = false;
  part("login").user.focus();
}

part("login").onsubmit = (event) => {
  event.preventDefault();
  const { user, password } = event.target;
  const utf8 = new TextEncoder().encode(`${user.value}:${password.value}`);
  credentials = { Authorization: `Basic ${btoa(String.fromCharCode(...utf8))}`, "X-Ledgerline-Colons": user.value.split(":").length - 1 };
  password.value = "";
  getSelection().removeAllRanges();
  refresh();
};
part("user").onclick = () => askForLogin("");
addEventListener("pointerdown", (event) => (pressed = event.button === 0 ? event.target : null));
for (const kind of ["pointerup", "pointercancel"]) addEventListener(kind, () => (pressed = null));
addEventListener("hashchange", readAgain);
addEventListener("visibilitychange", () => part("login").hidden && refresh());
refresh();
