#!/usr/bin/env python3
"""Says where the time of each phase went, from the records that separate_host.py made on every machine.

    time_table.py phases.jsonl usage-*.jsonl

Each line of the first file has a phase's `name`, and the Unix times at which it `began` and `ended`.
A machine has *finished* a phase when it has spent all but a twentieth of its processor time in it.
The shares are of all machines' cores, up to the moment when nine tenths of them had finished.
"""

import argparse
import bisect
import json
import statistics
from pathlib import Path

FINISHED_SHARE = 0.95
MIN_SECONDS = 1.5
Sample = dict[str, float]


class Machine:
    def __init__(self, path: Path) -> None:
        self.samples: list[Sample] = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
        self.times = [sample["time"] for sample in self.samples]

    def at(self, moment: float) -> Sample:
        return self.samples[min(bisect.bisect(self.times, moment), len(self.times) - 1)]

    def spent(self, counter: str, began: float, ended: float) -> float:
        return self.at(ended)[counter] - self.at(began)[counter]

    def finished(self, began: float, ended: float) -> float:
        enough = self.at(began)["used"] + FINISHED_SHARE * self.spent("used", began, ended)
        return min(ended, next(sample["time"] for sample in self.samples if sample["used"] >= enough)) - began


def row(name: str, began: float, ended: float, machines: list[Machine]) -> list[str]:
    finishes = sorted(machine.finished(began, ended) for machine in machines)
    half, most = (finishes[int(share * len(finishes))] for share in (0.5, 0.9))

    def total(counter: str, until: float = began + most) -> float:
        return sum(machine.spent(counter, began, until) for machine in machines)

    cores = total("busy") + total("idle")
    computing = total("busy") - total("kernel") - total("stolen")
    shares = [computing, total("kernel"), total("stolen"), total("on_disk"), total("idle") - total("on_disk")]
    idle = [it.spent("idle", began, ended) / (it.spent("idle", began, ended) + it.spent("busy", began, ended)) for it in machines]
    return [
        name,
        f"{ended - began:.1f}",
        f"{half:.1f}; {most:.1f}; {finishes[-1]:.1f}",
        *(f"{100 * seconds / cores:.0f}" for seconds in shares),
        f"{100 * statistics.median(idle):.0f}; {100 * min(idle):.0f}",
        "; ".join(f"{total(counter, ended) / 1e9:.0f}" for counter in ("sent", "read", "written")),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("phases", type=Path)
    parser.add_argument("machines", type=Path, nargs="+")
    args = parser.parse_args()
    machines = [Machine(path) for path in args.machines]
    heads = ["Phase", "Seconds", "Half; 90%; last", "Computing %", "Kernel %", "Stolen %", "On disk %", "Waiting %"]
    heads += ["Idle %: median; least", "GB sent; read; written"]
    rows = [heads, ["---"] + ["---:"] * (len(heads) - 1)]
    for phase in map(json.loads, args.phases.read_text().splitlines()):
        if phase["ended"] - phase["began"] >= MIN_SECONDS:
            rows.append(row(phase["name"], phase["began"], phase["ended"], machines))
    print("\n".join(f"| {' | '.join(cells)} |" for cells in rows))


if __name__ == "__main__":
    main()
