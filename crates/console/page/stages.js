// One query drawn as a tree of stages, from the rows of gp_stat_query_nodes. Rows flow upwards, through motions.
//
// A time is the processor time of the site that took longest, since that is the one that a query waits for.

import { bar, bytes, count, duration, figure, make, percent, sum } from "./elements.js";
import { stateBadge } from "./queries.js";

/** Skew is the busiest segment's rows over the mean. Less than this, or over fewer rows than this, is not news. */
const NOTABLE_SKEW = 1.5;
const NOTABLE_ROWS = 10_000;

const isSkewed = (node) => node.skew >= NOTABLE_SKEW && node.max_rows >= NOTABLE_ROWS;
const skew = (node) => (node?.skew == null ? "–" : `${Number(node.skew).toFixed(1)}×`);

export function queryDetail(query, nodes) {
  const longest = Math.max(0.001, ...nodes.map((node) => node.max_busy_ms));
  // The coordinator is drawn even if all that it does is pass rows on.
  const client = { stage: "0", node: null, sites: 1, rows: nodes[0]?.rows, max_busy_ms: 0, spill_bytes: 0 };
  const stages = Map.groupBy(nodes[0]?.stage > 0 ? [client, ...nodes] : nodes, (node) => node.stage);
  return [
    make("h2", {}, `Query ${query.query_id}`, stateBadge(query)),
    make("a.close", { href: "#" }, "Close"),
    make("div.query-detail", {},
      make("div.about", {},
        make("dl", {},
          figure("User", query.usename),
          figure("Time", duration(query.elapsed_ms)),
          figure("Queued", duration(query.queued_ms)),
          query.state === "running" && figure("Progress", percent(query.progress)),
          figure("Spilled", bytes(query.spill_bytes)),
          query.attempt > 1 && figure("Attempt", query.attempt),
          query.sqlstate && figure("SQLSTATE", query.sqlstate, "bad")),
        make("pre", {}, query.query, query.is_cut === "t" && "…"),
        Number(query.segments_heard) < Number(query.segments) &&
          make("p.empty", {}, `These figures are from ${query.segments_heard} of its ${query.segments} segments.`)),
      make("div.tree", {}, nodes.length > 0 && branch(stages.get("0"), stages, longest))),
  ];
}

/** A stage, under the motion through which it sends, and above the stages that feed it. */
function branch(nodes, stages, longest) {
  const [motion, operators] = nodes[0].stage > 0 ? [nodes[0], nodes.slice(1)] : [null, nodes];
  const feeders = [...stages.values()].filter(([head]) => head.stage > 0 && nodes.some((it) => it.node === head.parent));
  return make("div.branch", {},
    motion && make(isSkewed(motion) ? "div.motion.warn" : "div.motion", { title: describe(motion) },
      `↑ ${motion.operator.replace(/ Motion| +\(stage.*/g, "")} · ${count(motion.rows)} rows · ${duration(motion.max_busy_ms)}`,
      isSkewed(motion) && ` · skew ${skew(motion)}`),
    stage(nodes, operators, longest),
    feeders.length > 0 && make("div.feeders", {}, feeders.map((feeder) => branch(feeder, stages, longest))));
}

function stage(nodes, operators, longest) {
  const [number, sites] = [nodes[0].stage, operators[0]?.sites ?? 1];
  const largest = operators.filter(isSkewed).concat(operators.toSorted((a, b) => b.rows - a.rows))[0];
  const spilled = sum(nodes, "spill_bytes");
  const depths = new Map();
  const line = (node) => {
    depths.set(node.node, (depths.get(node.parent) ?? -1) + 1);
    return make("div.operator", { title: describe(node), vars: { depth: Math.min(8, depths.get(node.node)) } },
      make("span.name", {}, node.operator),
      make(isSkewed(node) ? "span.number.warn" : "span.number", {}, count(node.rows)),
      bar(node.max_busy_ms / longest, node.spill_bytes > 0 ? "warn" : ""),
      make("span.number", {}, duration(node.max_busy_ms)));
  };
  return make("div.stage", {},
    make("div.head", {},
      make("h3", {}, `Stage ${number}`, make("small", {}, sites > 1 ? `${sites} segments` : number > 0 ? "1 site" : "coordinator")),
      make("dl", {},
        figure("Time", duration(sum(operators, "max_busy_ms"))),
        figure("Rows", count(operators[0]?.rows ?? 0)),
        figure("Spill", bytes(spilled), spilled > 0 ? "warn" : ""),
        figure("Skew", skew(largest), largest && isSkewed(largest) ? "warn" : ""))),
    operators.filter((node) => node.operator).map(line));
}

function describe(node) {
  return [
    node.operator,
    `${count(node.rows)} rows, of ${count(node.estimated_rows)} expected`,
    node.skew != null && `Segment ${node.max_segment} has the most: ${count(node.max_rows)}, or ${skew(node)} the mean`,
    `Busy for ${duration(node.busy_ms / node.sites)} on average, and ${duration(node.max_busy_ms)} at most`,
    node.peak_memory_bytes > 0 && `${bytes(node.peak_memory_bytes)} of memory at most`,
    node.spill_bytes > 0 && `${bytes(node.spill_bytes)} spilled`,
  ].filter(Boolean).join("\n");
}
