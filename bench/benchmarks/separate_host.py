#!/usr/bin/env python3
"""Runs one machine's host of a cluster that separate.py has prepared, and records what the machine spends.

Four times a second it appends a line of JSON to the record, with counters that only rise, and each process's peak of memory.
SIGTERM stops the host. It needs nothing but Python.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from contextlib import suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import harness.benchmark  # noqa: F401
from harness.processes import peak_bytes, processor_seconds

TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
SAMPLE_SECONDS = 0.25
SECTOR_BYTES = 512


def machine_counters() -> dict[str, float]:
    user, nice, system, idle, waiting, interrupts, soft_interrupts, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    # A tunnel's bytes are also counted by the interface beneath it.
    sent = [int(path.read_text()) for path in Path("/sys/class/net").glob("*/statistics/tx_bytes") if path.parts[-3] != "lo"]
    kernel = system + interrupts + soft_interrupts
    ticks = {"busy": user + nice + kernel + stolen, "idle": idle + waiting, "kernel": kernel, "stolen": stolen, "on_disk": waiting}
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat") if (path.parent / "device").exists()]
    moved = {name: SECTOR_BYTES * sum(int(disk[field]) for disk in disks) for name, field in (("read", 2), ("written", 6))}
    return {"time": time.time(), "sent": max(sent, default=0)} | moved | {name: count / TICKS_A_SECOND for name, count in ticks.items()}


class Processes:
    """A host process and its children, including those that have ended."""

    def __init__(self, host: int) -> None:
        self.host = host
        self.seconds: dict[tuple[str, int], float] = {}
        self.peaks: dict[str, int] = {}

    def counters(self) -> dict[str, object]:
        pids = [self.host]
        with suppress(OSError):
            pids += [int(pid) for path in Path(f"/proc/{self.host}/task").glob("*/children") for pid in path.read_text().split()]
        for pid in pids:
            with suppress(OSError, IndexError):
                kind = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
                self.seconds[kind, pid] = processor_seconds([pid])
                self.peaks[kind] = max(self.peaks.get(kind, 0), peak_bytes(pid) or 0)
        coordinator = sum(seconds for (kind, _), seconds in self.seconds.items() if kind == "coordinator")
        return {"used": sum(self.seconds.values()), "coordinator": coordinator, "peaks": self.peaks}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kit", type=Path, help="the folder that `separate.py prepare` made")
    parser.add_argument("--ledgerline", required=True, help="the program")
    parser.add_argument("--address", required=True, help="this machine's")
    parser.add_argument("--nth", type=int, default=0, help="which of its hosts, from 0, if it has several")
    parser.add_argument("--dir", type=Path, required=True, help="a folder for the host's data")
    parser.add_argument("--record", type=Path, required=True)
    args = parser.parse_args()

    config = shutil.copytree(args.kit, args.dir / "settings", dirs_exist_ok=True) / "cluster.toml"
    (config.parent / "secrets/member.toml").chmod(0o600)
    name = [host["name"] for host in tomllib.loads(config.read_text())["hosts"] if host["address"] == args.address][args.nth]
    host = subprocess.Popen([args.ledgerline, "host", "--config", config, "--name", name, "--dir", args.dir / "host"])
    signal.signal(signal.SIGTERM, lambda *_: host.terminate())
    processes = Processes(host.pid)
    with args.record.open("a") as record:
        while host.poll() is None:
            print(json.dumps(machine_counters() | processes.counters()), file=record, flush=True)
            time.sleep(SAMPLE_SECONDS)
    sys.exit(host.returncode)


if __name__ == "__main__":
    main()
