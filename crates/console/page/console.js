// Logs in, asks for figures every two seconds while the page is in view, and has them drawn.
//
// The password is kept in this module alone, so it goes when the page does, and no browser sends it unasked.

import { figure, make } from "./elements.js";
import { drawMap, summarise } from "./map.js";
import { endedQueries, failovers, isOpen, openQueries } from "./queries.js";
import { RECORDS } from "./records.js";
import { queryDetail } from "./stages.js";
import { archiveFigures, lockList, moveList } from "./upkeep.js";

const INTERVAL_MS = 2000;
const PATIENCE_MS = 20_000;
const part = (id) => document.getElementById(id);

let authorization = null;
let consoles = [];
/** The chosen query's id, if it has ended and been drawn. */
let settled = null;
/** The page of records that is drawn. It is read once each time that it is chosen, since that may read the whole history. */
let drawnRecords = null;
/** Rises with each refresh, so that one that has been overtaken stops. */
let round = 0;
let isPressed = false;

async function ask(path, method = "GET") {
  const headers = { "X-Ledgerline-Console": "1", ...(authorization && { Authorization: authorization }) };
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const response = await fetch(`/api/${path}`, { method, headers, signal, credentials: "omit" });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response.json();
}

async function refresh() {
  const mine = ++round;
  const chosen = /^#(\d+)$/.exec(location.hash)?.[1];
  try {
    if (!document.hidden) {
      const [overview, detail] = await Promise.all([ask("overview"), chosen && chosen !== settled && ask(`queries/${chosen}`)]);
      if (mine !== round) return;
      // Redrawing would spoil a click or a selection.
      if (!isPressed && !getSelection().toString()) draw(overview, chosen, detail);
      const records = location.hash.slice(1);
      if (RECORDS.has(records) && records !== drawnRecords) {
        part("records").replaceChildren(make("p.empty", {}, "Reading…"));
        const rows = await ask(`records/${records}`);
        if (mine !== round) return;
        part("records").replaceChildren(RECORDS.get(records)(rows));
        drawnRecords = records;
      }
    }
  } catch (error) {
    if (mine !== round) return;
    if (error.status === 401) return askForLogin(authorization ? error.message : "");
    showTrouble(error);
  }
  setTimeout(() => mine === round && refresh(), INTERVAL_MS);
}

function draw({ user, hosts, processes, queries, history, locks, archive, moves, consoles: urls }, chosen, detail) {
  const { health: [kind, health], ...summary } = summarise(hosts, processes);
  const inState = (state) => String(queries.filter((query) => query.state === state).length);
  consoles = urls;
  document.body.className = "";
  part("trouble").hidden = part("login").hidden = true;
  part("user").hidden = document.querySelector("nav").hidden = false;
  const tab = RECORDS.has(location.hash.slice(1)) ? location.hash : "";
  part("cluster").hidden = tab !== "";
  part("records").hidden = tab === "";
  for (const link of document.querySelectorAll("nav a")) link.className = link.hash === tab ? "chosen" : "";
  part("user").textContent = user;
  part("health").replaceChildren(make(`span.badge.${kind}`, {}, health));
  part("figures").replaceChildren(
    figure("Hosts up", summary.hosts),
    figure("Segments mirrored", summary.mirrored),
    figure("Peak memory, of cap", summary.peak),
    figure("Running", inState("running")),
    figure("Queued", inState("queued")));
  drawMap(part("map"), hosts, processes);
  part("open").replaceChildren(openQueries(queries, cancel));
  part("ended").replaceChildren(endedQueries(queries));
  part("history").replaceChildren(failovers(history));
  part("locks").replaceChildren(lockList(locks));
  part("archive").replaceChildren(archiveFigures(archive));
  part("moves").replaceChildren(moveList(moves, processes));
  drawDetail(chosen, detail);
}

function drawDetail(chosen, detail) {
  const panel = part("detail");
  panel.hidden = !chosen;
  if (!detail) return;
  const isNew = panel.dataset.query !== chosen;
  const scrolled = panel.querySelector(".tree")?.scrollLeft ?? 0;
  panel.dataset.query = chosen;
  settled = detail.query && isOpen(detail.query) ? null : chosen;
  if (detail.query) {
    panel.replaceChildren(...queryDetail(detail.query, detail.nodes));
    const tree = panel.querySelector(".tree");
    tree.scrollLeft = isNew ? (tree.scrollWidth - tree.clientWidth) / 2 : scrolled;
  } else {
    panel.replaceChildren(make("p.empty", {}, `Query ${chosen} is no longer kept, or is not yours to see.`));
  }
  if (isNew) panel.scrollIntoView({ block: "nearest" });
}

async function cancel(query) {
  // The list moves as queries end, so the click may have landed on another row than was meant.
  if (!confirm(`Cancel ${query.usename}'s query ${query.query_id}?\n\n${query.query}`)) return;
  try {
    const { cancelled } = await ask(`queries/${query.query_id}/cancel`, "POST");
    if (!cancelled) alert("Its session is not waiting for it now: it has ended, or belongs to an idle cursor.");
  } catch (error) {
    alert(error.message);
  }
  refresh();
}

function showTrouble(error) {
  const others = consoles.filter((url) => new URL(url).origin !== location.origin);
  const advice = others.length > 0 ? [" The other consoles are at", ...others.map((href) => make("a", { href }, href))] : [];
  part("trouble").replaceChildren(`No fresh figures: ${error.message.trim()}. Still trying.`, ...advice);
  part("trouble").hidden = false;
  document.body.className = "stale";
}

function askForLogin(reason) {
  round += 1;
  authorization = settled = drawnRecords = null;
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
  authorization = `Basic ${btoa(String.fromCharCode(...utf8))}`;
  password.value = "";
  getSelection().removeAllRanges();
  refresh();
};
part("user").onclick = () => askForLogin("");
addEventListener("pointerdown", (event) => (isPressed = event.button === 0));
for (const kind of ["pointerup", "pointercancel"]) addEventListener(kind, () => (isPressed = false));
addEventListener("hashchange", () => {
  drawnRecords = null;
  if (part("login").hidden) refresh();
});
refresh();
