#!/usr/bin/env python3
"""Compares the close on a small and a large cluster of separate machines, with as many rows on each host.

    separate.py prepare KIT --machines 'm{}' --sizes 6 48        # once; then copy KIT, bench/ and the program to every machine
    separate.py run KIT --name m17 --data /data --out /results   # on every machine, with its own name
    separate.py compare 6.json 48.json                           # anywhere

The clusters take consecutive machines, here m0 to m5 and m6 to m53, and run side by side. `run` starts the machine's host and
returns. The last machine of each cluster is also its client: it loads the data, times the short queries and the writer alone,
and runs the close. It leaves the figures in SIZE.json, and the answers in SIZE-N.jsonl for answers.py to check.
"""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from harness.cluster import BINARY
from harness.machines import await_health
from workloads import closebench

from benchmarks.round_trips import lone_works, timed

PORT = 5432
# Longer than a small cluster keeps an idle connection.
PAUSE_SECONDS = 8
PAUSED_REPEATS = 5


def prepare(args: argparse.Namespace) -> None:
    first = 0
    for size in args.sizes:
        names = [args.machines.format(number) for number in range(first, first + size)]
        first += size
        text = f'cluster_id = {random.getrandbits(62)}\nsegments_per_host = {args.segments_per_host}\ncoordinators = ["h0", "h1", "h2"]\n'
        text += "".join(f'[[hosts]]\nname = "h{number}"\naddress = "{name}"\nport = {PORT}\n' for number, name in enumerate(names))
        folder = args.kit / str(size)
        folder.mkdir(parents=True)
        (folder / "cluster.toml").write_text(text)
        (folder / "machines").write_text("\n".join(names))
        subprocess.run([args.ledgerline, "secrets", "--config", folder / "cluster.toml"], check=True, stdout=subprocess.DEVNULL)


def run(args: argparse.Namespace) -> None:
    listing = next(path for path in args.kit.glob("*/machines") if args.name in path.read_text().split())
    names = listing.read_text().split()
    settings = Path(shutil.copytree(listing.parent, args.data / "settings", dirs_exist_ok=True))
    (settings / "secrets/member.toml").chmod(0o600)
    args.out.mkdir(parents=True, exist_ok=True)
    host = [args.ledgerline, "host", "--config", settings / "cluster.toml", "--name", f"h{names.index(args.name)}", "--dir", args.data / "host"]
    with (args.out / "host.out").open("a") as output:
        subprocess.Popen(host, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True)
    if args.name == names[-1]:
        os.environ["PGPASSWORD"] = (settings / "secrets/password").read_text().strip()
        figures = measure(args, await_health(args.ledgerline, args.data / "host")["dsn"], len(names))
        (args.out / f"{len(names)}.json").write_text(json.dumps(figures, indent=1))


def measure(args: argparse.Namespace, dsn: str, hosts: int) -> dict[str, float]:
    rows = hosts * args.rows_per_host
    bench = [sys.executable, closebench.__file__, "--dsn", dsn, "--workload", args.workload, "--rows", str(rows)]
    subprocess.run([*bench, "--via", "sql", "load"], check=True)
    figures = {}
    works = lone_works(dsn, args.workload, rows)
    for name, work in works.items():
        figures[f"{name} alone, ms"] = statistics.median(timed(work) for _ in range(args.repeats)) * 1e3
    name, work = next(iter(works.items()))
    waits = []
    for _ in range(PAUSED_REPEATS):
        time.sleep(PAUSE_SECONDS)
        waits.append(timed(work))
    figures[f"{name} after a pause, ms"] = statistics.median(waits) * 1e3
    rates = []
    posts = []
    for number in range(args.runs):
        record = args.out / f"{hosts}-{number}.jsonl"
        subprocess.run([*bench, "--decks", str(args.decks), "--record", record, "run"], check=True)
        answers = [json.loads(line) for line in record.open()]
        rates.append(sum("rows" in answer for answer in answers) * 3600 / max(answer["ended"] for answer in answers if "sql" in answer))
        posts += [answer["ended"] - answer["began"] for answer in answers if answer["name"] == "post"]
    return figures | {"the writer in the close, ms": statistics.median(posts) * 1e3, "queries an hour": statistics.median(rates)}


def compare(args: argparse.Namespace) -> None:
    one, other = (json.loads(path.read_text()) for path in args.figures)
    print(f"{'':40}" + "".join(f"{path.stem:>10}" for path in args.figures) + f"{'ratio':>8}")
    for name in one:
        print(f"{name:40}{one[name]:10.1f}{other[name]:10.1f}{other[name] / one[name]:8.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = parser.add_subparsers(required=True)
    options = {step: steps.add_parser(step.__name__) for step in (prepare, run, compare)}
    for step, its in options.items():
        its.set_defaults(step=step)
    for step in (prepare, run):
        options[step].add_argument("kit", type=Path, help="a folder for the clusters' files and secrets")
        options[step].add_argument("--ledgerline", default=BINARY, type=os.path.abspath, help="the program")
    options[prepare].add_argument("--machines", required=True, help="a machine's address, with {} for its number")
    options[prepare].add_argument("--sizes", type=int, nargs="+", default=[6, 48])
    options[prepare].add_argument("--segments-per-host", type=int, default=4)
    options[run].add_argument("--name", required=True, help="this machine's address")
    options[run].add_argument("--data", type=Path, required=True, help="a folder for the host's data")
    options[run].add_argument("--out", type=Path, required=True, help="a folder for the results")
    options[run].add_argument("--workload", type=Path, default=Path(closebench.__file__).parent / "kestrel")
    options[run].add_argument("--rows-per-host", type=int, default=40_000_000)
    options[run].add_argument("--repeats", type=int, default=30, help="of each statement that runs alone")
    options[run].add_argument("--runs", type=int, default=3, help="of the close")
    options[run].add_argument("--decks", type=int, default=3, help="in each run")
    options[compare].add_argument("figures", type=Path, nargs=2)
    args = parser.parse_args()
    args.step(args)


if __name__ == "__main__":
    main()
