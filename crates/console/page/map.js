// The map of hosts and segments, from the rows of gp_segment_configuration. `health` is the verdict of `ledgerline status`.

import { bar, bytes, make, percent } from "./elements.js";

/** With more hosts than this, the boxes shrink so that all fit on a screen. */
const ROOMY_HOSTS = 8;

const isCoordinator = (process) => process.content < 0;
const isUp = (process) => process.status === "u" && !process.isFailing;
const ailment = (process) => (process.isFailing ? "failing" : "down");
const fullness = (process, column = "memory_bytes") => process[column] / process.memory_cap_bytes;

export function summarise(health, hosts, processes) {
  const segments = [...Map.groupBy(processes.filter((it) => !isCoordinator(it)), (it) => it.content).values()];
  const unavailable = segments.filter((copies) => !copies.some((it) => it.role === "p" && isUp(it))).length;
  const mirrored = segments.filter((copies) => copies.some((it) => it.mode === "s" && isUp(it))).length;
  const ifHealthy = ["up", health.takes_writes ? "Healthy" : "Healthy, read-only"];
  return {
    verdict: unavailable ? ["down", `${unavailable} unavailable`] : health.healthy ? ifHealthy : ["syncing", "Degraded"],
    hosts: `${new Set(processes.filter(isUp).map((it) => it.hostname)).size} of ${hosts.length}`,
    mirrored: `${mirrored} of ${segments.length}`,
    peak: percent(Math.max(...processes.map((it) => fullness(it, "peak_memory_bytes")))),
  };
}

export function drawMap(map, health, hosts, processes) {
  const failing = new Set(health.failing.map(({ host, segment }) => `${segment ?? -1} ${host}`));
  const judged = processes.map((it) => ({ ...it, isFailing: failing.has(`${it.content} ${it.hostname}`) }));
  const byHost = Map.groupBy(judged, (process) => process.hostname);
  map.className = hosts.length > ROOMY_HOSTS ? "dense" : "roomy";
  map.replaceChildren(...hosts.map((name) => host(name, byHost.get(name) ?? [], name === health.draining)));
  // Pointing at a copy picks out the others of its segment.
  map.onpointerover = ({ target }) => {
    const segment = target.closest(".copy")?.dataset.segment;
    for (const copy of map.querySelectorAll(".copy")) copy.classList.toggle("twin", copy.dataset.segment === segment);
  };
}

function host(name, processes, isDraining) {
  const copies = processes.filter((process) => !isCoordinator(process));
  const row = (role) => make("div.copies", {}, copies.filter((process) => process.role === role).map(copy));
  return make(processes.some(isUp) ? "div.host" : "div.host.lost", { data: { host: name } },
    make("h3", {}, make("span", { title: name }, name), isDraining && drainBadge(name), processes.filter(isCoordinator).map(coordinator)),
    row("p"),
    row("m"));
}

function drainBadge(name) {
  return make("span.badge.drained", { title: `It takes no roles or clients until: ledgerline undrain --host ${name}` }, "drained");
}

function coordinator(process) {
  const role = process.role === "p" ? "leader" : "standby";
  return make(`span.badge.${isUp(process) ? role : "down"}`, { title: describe(`Coordinator, ${role}`, process) }, role);
}

function copy(process) {
  const role = process.role === "p" ? "primary" : "mirror";
  const kind = !isUp(process) ? "down" : role === "mirror" && process.mode !== "s" ? "syncing" : role;
  const backfill = process.backfill_progress;
  const note = backfill != null ? `${percent(backfill)} copied` : isUp(process) ? bytes(process.memory_bytes) : ailment(process);
  const properties = {
    title: describe(`Segment ${process.content}, ${role}`, process),
    vars: { now: fullness(process), peak: fullness(process, "peak_memory_bytes") },
    data: { segment: process.content },
  };
  return make(`div.copy.${kind}`, properties,
    make("b", {}, process.content), make("small", {}, note), backfill != null && bar(backfill));
}

function describe(heading, process) {
  const { memory_bytes, peak_memory_bytes, memory_cap_bytes, spill_bytes, backfill_bytes_left } = process;
  return [
    `${heading}, at ${process.address}:${process.port}`,
    isUp(process) ? `${bytes(memory_bytes)} of ${bytes(memory_cap_bytes)}; at most ${bytes(peak_memory_bytes)}` : `It is ${ailment(process)}`,
    spill_bytes > 0 && `${bytes(spill_bytes)} in spill files`,
    backfill_bytes_left > 0 && `${bytes(backfill_bytes_left)} left to copy`,
  ].filter(Boolean).join("\n");
}
