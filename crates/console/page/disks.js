// The page of disks, from gp_disk_free, and of the tables that fill them, from gp_largest_tables.

import { bar, bytes, make, percent, table } from "./elements.js";

const NEARLY_FULL = 0.8;

function usage({ free_bytes, total_bytes }) {
  const share = 1 - free_bytes / total_bytes;
  return [bar(share, share >= NEARLY_FULL ? "warn" : ""), percent(share)];
}

export function disksPage(rows) {
  const tables = rows.filter((row) => row.kind === "table");
  return make("div.beside", {},
    make("section", {}, make("h2", {}, "Disks, the fullest first"), table([
      ["Host", "", (disk) => disk.name],
      ["Used", "progress", usage],
      ["Size", "number", (disk) => bytes(disk.total_bytes)],
      ["Free", "number", (disk) => bytes(disk.free_bytes)],
      ["Left for loads", "number", (disk) => (disk.loadable_bytes > 0 ? bytes(disk.loadable_bytes) : "none")],
    ], rows.filter((row) => row.kind === "disk"), { empty: "No copy has reported its disk." })),
    make("section", {}, make("h2", {}, "The largest tables, without their mirrors"), table([
      ["Table", "name", (row) => row.name],
      ["Size", "progress", (row) => [bar(row.total_bytes / tables[0].total_bytes), bytes(row.total_bytes)]],
    ], tables, { empty: "There is none that you may read, or a segment does not answer." })));
}
