// Locks, from pg_locks; the archive, from gp_stat_archive; and moves, from gp_pending_moves and the copies that are being filled.

import { bytes, count, duration, figure, make, moment, percent, table } from "./elements.js";

const lockedObject = ({ locktype, relation }) => (locktype === "tuple" ? `a row of ${relation}` : relation ?? locktype);

export function lockList(locks) {
  if (!locks) return make("p.empty", {}, "Locks are listed once the cluster version is raised to 4.");
  return table([
    ["Session", "", (lock) => lock.pid],
    ["User", "user", (lock) => lock.usename],
    ["Database", "", (lock) => lock.datname],
    ["On", "", lockedObject],
    ["Mode", "", (lock) => lock.mode],
    ["State", "", (lock) => (lock.granted === "t" ? make("span.badge.held", {}, "held") : make("span.badge.queued", {}, "waiting"))],
    ["Waits for", "", (lock) => lock.blockers],
    ["SQL", "sql", (lock) => make("span", { title: lock.query ?? "" }, lock.query)],
  ], locks, { empty: "No lock is held." });
}

export function archiveFigures([archive]) {
  if (!archive) return make("p.empty", {}, "This cluster has no archive.");
  return make("dl", {},
    archive.is_failing === "t" ? figure("State", "Failing", "bad") : figure("State", "Working"),
    figure("Lag", duration(1000 * archive.lag_seconds)),
    figure("Commits behind", count(archive.commits_behind)),
    figure("Gaps", count(archive.gaps), archive.gaps > 0 ? "warn" : ""),
    figure("Restorable until", archive.until ? moment(archive.until) : "–"));
}

export function moveList(moves, processes) {
  const filling = processes.filter((process) => process.backfill_bytes_left > 0).map((process) => ({
    object: `segment ${process.content}`,
    state: `${percent(process.backfill_progress)}, ${bytes(process.backfill_bytes_left)} left`,
    target: process.hostname,
  }));
  return table([
    ["Of", "", (move) => move.object],
    ["From", "", (move) => move.source],
    ["To", "", (move) => move.target],
    ["State", "", (move) => move.state],
  ], [...filling, ...moves], { empty: "Nothing is waiting to move." });
}
