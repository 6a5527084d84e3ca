#!/usr/bin/env python3
"""Loses each rack in turn during the month-end close, and checks that service is back in time with nothing wrong or lost.

    python bench/robustness/lose_racks.py                           # 48 hosts in 6 racks, each of whose switches fails
    python bench/robustness/lose_racks.py --how killed
    python bench/robustness/lose_racks.py --hosts 6 --racks 3 --segments-per-host 1 --rows 100000 --clients 4

Each host is a network namespace, with TLS on every link. The clients of `promises` run beside the close: they time the
outage, and their record is held against the promises. The close's answers are compared with DuckDB's.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
from collections import Counter
from pathlib import Path
from random import Random

sys.path.append(str(Path(__file__).resolve().parents[1]))

from faults.repertoire import Fault
from faults.rig import PRIVATE_NAMESPACES, Rig, Stuck, set_aside, wait_for
from faults.trial import conclude
from promises.clients import Recording
from servers import RELEASE_BUILD

CLOSE = Path(__file__).resolve().with_name("close_amid_faults.py")
MAX_OUTAGE_SECONDS = 15
WARM_UP_SECONDS = 5
HEALTH_TIMEOUT = 240
# All the copies share one machine's disk, so together they scrub at the rate of a cluster that `up` makes.
SCRUB_BYTES_A_SECOND = 80 << 20


class Close:
    """Runs the close again and again for the length of a `with` block."""

    def __init__(self, args: argparse.Namespace, rig: Rig) -> None:
        self.record = rig.folder / "close.jsonl"
        self.command: list[str | Path] = [sys.executable, CLOSE, "--dsn", rig.dsn, "--record", self.record, f"--rows={args.rows}", f"--clients={args.clients}"]
        self.answers: list[str] = []
        self.problems: list[str] = []
        self.ending = threading.Event()
        self.thread = threading.Thread(target=self.keep_running)

    def load(self) -> None:
        subprocess.run([*self.command, "--via", "sql", "load"], check=True)

    def keep_running(self) -> None:
        while not self.ending.is_set():
            if subprocess.run([*self.command, "--decks=3", "run"]).returncode:
                self.problems.append("a run of the close did not finish")
                return
            self.answers += self.record.read_text().splitlines(keepends=True)

    def __enter__(self) -> None:
        self.thread.start()
        self.ending.wait(WARM_UP_SECONDS)

    def __exit__(self, *_: object) -> None:
        self.ending.set()
        self.thread.join()

    def check(self) -> list[str]:
        self.record.write_text("".join(self.answers))
        checked = subprocess.run([*self.command, "check"], capture_output=True, text=True)
        verdicts = [line for line in checked.stdout.splitlines() if "wrong" in line.lower() or "failed" in line]
        print(f"the close: {len(self.answers)} answers", *verdicts[-4:], sep="; ")
        return self.problems + ([f"the close had wrong or failed answers {checked.stderr[-200:]}"] if checked.returncode else [])


def most_on_a_host(processes: list[dict[str, object]], *roles: str) -> int:
    return max(Counter(process["host"] for process in processes if process["role"] in roles).values())


class RackLoss(Fault):
    def lose_numbered_rack(self, number: str, how: str) -> None:
        self.line["limit"] = MAX_OUTAGE_SECONDS
        self.line["primaries_before"] = most_on_a_host(self.processes, "primary")
        self.lose_hosts(self.rig.racks[int(number)], how)

    def endure(self, at_least: float = 0) -> None:
        """The loss lasts until every segment has two whole copies again, which must then be in different racks."""
        self.await_service()
        copies = wait_for(self.whole_copies, HEALTH_TIMEOUT, every=1)
        if not copies:
            raise Stuck("some segment did not get two whole copies while the rack was away")
        if len({(copy["segment"], copy["rack"]) for copy in copies}) < len(copies):
            raise Stuck("both copies of a segment are in one rack")
        self.line["most_copies"] = most_on_a_host(copies, "primary", "mirror")
        self.line["most_primaries"] = most_on_a_host(copies, "primary")

    def whole_copies(self) -> list[dict[str, object]] | None:
        processes = self.rig.status(avoiding=self.line["on"])["processes"]
        copies = [it for it in processes if it["segment"] is not None and it["state"] == "up"]
        return copies if len(copies) == 2 * len(self.rig.segments) else None


def run(args: argparse.Namespace) -> bool:
    racks = [[f"h{host}" for host in range(args.hosts) if host * args.racks // args.hosts == rack] for rack in range(args.racks)]
    scrub_rate = f'scrub_rate = "{SCRUB_BYTES_A_SECOND // (2 * args.hosts * args.segments_per_host) >> 10}KiB"\n'
    rig = Rig(args.ledgerline, args.keep, disks_in_memory=False, patience=HEALTH_TIMEOUT, segments_per_host=args.segments_per_host, racks=racks, settings=scrub_rate)
    close = Close(args, rig)
    close.load()
    faults = []
    problems = []
    with Recording(rig.dsn, rig.folder / "record.jsonl", args.seed) as recording, close:
        try:
            status = rig.await_health()
            for number in range(args.racks):
                fault = RackLoss(rig, recording, Random(args.seed), status)
                faults.append(fault.line)
                fault.inflict("lose_numbered_rack", str(number), args.how)
                status = fault.await_recovery()
                print(f"rack {number} was away for {fault.line['until'] - fault.line['at']:.0f} s", flush=True)
        except Stuck as stuck:
            problems.append(f"after {len(faults)} losses: {stuck}")
    problems += rig.stop() + close.check()
    conclude(rig, recording, faults, problems)
    report(rig.folder / "verdict.json")
    return not problems


def report(path: Path) -> None:
    verdict = json.loads(path.read_text())
    print("rack  had the leader  no reads, s  no commits, s  back to health, s  most copies  most primaries")
    for number, (fault, reads, commits) in enumerate(verdict["outages"]):
        had_leader = "yes" if fault.get("hits_leader") else "no"
        recovery = fault.get("healthy", float("nan")) - fault["until"]
        primaries = f"{fault['primaries_before']} to {fault.get('most_primaries', '-')}"
        print(f"{number:4}{had_leader:>16}{reads:13.1f}{commits:15.1f}{recovery:19.1f}{fault.get('most_copies', '-'):>13}{primaries:>16}")
    print(f"{verdict['tally'].get('write ok', 0)} commits and {verdict['tally'].get('read ok', 0)} reads were held against the promises")
    print("peak MiB:", ", ".join(f"{role} {peak >> 20}" for role, peak in verdict["peaks"].items()))
    print(*verdict["problems"], f"{len(verdict['problems'])} problems", sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ledgerline", default=RELEASE_BUILD, type=os.path.abspath, help="the program")
    parser.add_argument("--hosts", type=int, default=48, help="at most 99")
    parser.add_argument("--racks", type=int, default=6)
    parser.add_argument("--segments-per-host", type=int, default=4)
    parser.add_argument("--how", choices=["switch fails", "killed", "paused"], default="switch fails")
    parser.add_argument("--rows", type=int, default=20_000_000, help="of the close's largest table")
    parser.add_argument("--clients", type=int, default=40, help="of the close")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=os.path.abspath, help="a new folder for the records and logs, even of a run that passes")
    args = parser.parse_args()
    if os.getpid() == 1:
        sys.exit(not run(args))
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as scratch:
        outcome = subprocess.run([*PRIVATE_NAMESPACES, sys.executable, *sys.argv, "--keep", args.keep or scratch]).returncode
        if outcome:
            print(f"The records and the cluster's logs are in {args.keep or set_aside(scratch)}")
    sys.exit(outcome)


if __name__ == "__main__":
    main()
