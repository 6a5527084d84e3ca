#!/usr/bin/env python3
"""The close on a fresh cluster: starts one, loads it, runs, checks every answer and every memory cap.

Builds nothing. Needs `cargo build --release` and `pip install -r bench/requirements.txt`.
Options that are not listed here go to closebench.py. The last line is correct queries per hour.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

BENCH = Path(__file__).resolve().parent


def processes(ledgerline, folder):
    status = json.loads(subprocess.check_output([ledgerline, "status", "--dir", folder, "--json"]))
    return status["dsn"], status["processes"]


def peak_bytes(pid):
    return int(re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def check_caps(before, after):
    """Prints each role's peak, and returns whether the same processes are still there and all within their caps."""
    kept = sorted(p["pid"] or 0 for p in before) == sorted(p["pid"] or 0 for p in after)
    peaks, over = defaultdict(list), 0
    for process in filter(lambda p: p["pid"], after):
        peaks[process["role"]].append(peak_bytes(process["pid"]))
        over += peaks[process["role"]][-1] > process["memory_cap_bytes"]
    print("peak MiB: " + ", ".join(f"{role} {max(sizes) >> 20}" for role, sizes in peaks.items()), end="; ")
    print(f"all processes together {sum(map(sum, peaks.values())) >> 20}")
    print(f"{over} over their cap, {'none' if kept else 'SOME'} restarted")
    return kept and not over


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("--ledgerline", default=BENCH.parent / "target/release/ledgerline")
    parser.add_argument("--dir", help="keep the cluster's data here, and load only if there is none yet")
    parser.add_argument("--hosts", default="4")
    parser.add_argument("--segments-per-host", default="2")
    parser.add_argument("--port", default="9432")
    parser.add_argument("--rows", default="100000000")
    args, rest = parser.parse_known_args()

    scratch = Path(tempfile.mkdtemp(prefix="ledgerline-close-"))
    folder = Path(args.dir or scratch / "cluster")
    steps = ["run"] if folder.exists() else ["load", "run"]
    layout = ["--hosts", args.hosts, "--segments-per-host", args.segments_per_host, "--port", args.port]
    closebench = [sys.executable, BENCH / "closebench.py", "--rows", args.rows, "--record", scratch / "record.jsonl", *rest]
    try:
        subprocess.run([args.ledgerline, "up", "--dir", folder, *layout, "--detach"], check=True, stdout=subprocess.DEVNULL)
        try:
            dsn, before = processes(args.ledgerline, folder)
            subprocess.run([*closebench, "--dsn", dsn, *steps], check=True)
            caps_held = check_caps(before, processes(args.ledgerline, folder)[1])
        finally:
            subprocess.run([args.ledgerline, "down", "--dir", folder], stdout=subprocess.DEVNULL)
        sys.stdout.flush()
        sys.exit(subprocess.run([*closebench, "check"]).returncode or not caps_held)
    finally:
        shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
