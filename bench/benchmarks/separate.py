#!/usr/bin/env python3
"""Measures the close on a cluster of separate machines.

    separate.py prepare KIT --machines 'm{}' --hosts 48 --racks 6       # once; copy KIT, bench/ and the program to every machine
    separate_host.py KIT --address m17 ...                              # on each host's machine
    ledgerline init --config KIT/cluster.toml                           # once, where KIT was made
    separate.py load KIT --rows 1920000000                              # this and the next two on a machine for the clients
    separate.py alone KIT --rows 1920000000
    separate.py close KIT --rows 1920000000 --record first.jsonl
    separate.py costs first.jsonl --machines usage-*.jsonl              # anywhere, with the records of separate_host.py

`close` leaves its answers for answers.py to check. While machines are being lost, give it `--seconds`, and run `promises record`
beside it. `whole` returns when every segment has two whole copies.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))

import psycopg
import harness.benchmark  # noqa: F401
from harness.cluster import BINARY
from harness.processes import wait_for
from workloads import closebench

from benchmarks.round_trips import lone_works, timed

CLOSE = Path(__file__).resolve().parents[1] / "robustness/close_amid_faults.py"
HEALTH_TIMEOUT = 300
PORTS_A_HOST = 100
# Longer than a small cluster keeps an idle connection.
PAUSE_SECONDS = 8
PAUSED_REPEATS = 3


def prepare(args: argparse.Namespace) -> None:
    """Writes the cluster's file and its secrets."""
    racks = [number * args.racks // args.hosts if args.racks else number for number in range(args.hosts)]
    coordinators = [f"h{racks.index(rack)}" for rack in range(3)]
    text = f"cluster_id = {random.getrandbits(62)}\nsegments_per_host = {args.segments_per_host}\ncoordinators = {json.dumps(coordinators)}\n"
    for number, rack in enumerate(racks):
        turn, machine = divmod(number, args.hosts // args.hosts_per_machine)
        text += f'[[hosts]]\nname = "h{number}"\naddress = "{args.machines.format(args.first + machine)}"\nport = {args.port + PORTS_A_HOST * turn}\n'
        text += f'rack = "r{rack}"\n' if args.racks else ""
    args.kit.mkdir(parents=True)
    (args.kit / "cluster.toml").write_text(text)
    subprocess.run([args.ledgerline, "secrets", "--config", args.kit / "cluster.toml"], check=True, stdout=subprocess.DEVNULL)


def await_whole(kit: Path, is_some_away: bool = False) -> str:
    """Returns the DSN, once every segment has two whole copies. Unless some host is away, every process must also be up and in its own role."""
    config = tomllib.loads((kit / "cluster.toml").read_text())
    coordinators = ",".join(f"{host['address']}:{host['port']}" for host in config["hosts"] if host["name"] in config["coordinators"])
    dsn = f"postgresql://ledgerline:{(kit / 'secrets/password').read_text().strip()}@{coordinators}/ledgerline?sslmode=require"
    counting = "SELECT count(*) FILTER (WHERE content >= 0 AND status = 'u' AND mode = 's'), "
    counting += "count(*) FILTER (WHERE status <> 'u' OR content >= 0 AND role IS DISTINCT FROM preferred_role) FROM gp_segment_configuration"

    def is_whole() -> bool:
        with suppress(psycopg.OperationalError), psycopg.connect(dsn, connect_timeout=3, tcp_user_timeout=5000) as connection:
            [(copies, astray)] = connection.execute(counting).fetchall()
            return copies == 2 * len(config["hosts"]) * config["segments_per_host"] and (is_some_away or not astray)
        return False

    if not wait_for(is_whole, HEALTH_TIMEOUT, every=1):
        raise TimeoutError("the cluster did not become whole")
    return dsn


def whole(args: argparse.Namespace) -> None:
    """Prints the DSN, once every segment has two whole copies."""
    print(await_whole(args.kit, args.some_away))


def close_command(args: argparse.Namespace) -> list[str | Path]:
    return [sys.executable, CLOSE, "--dsn", await_whole(args.kit), "--workload", args.workload, "--rows", str(args.rows)]


def load(args: argparse.Namespace) -> None:
    """Generates the workload's tables in place."""
    subprocess.run([*close_command(args), "--via", "sql", "load"], check=True)


def alone(args: argparse.Namespace) -> None:
    """Times each short query, and the writer's transaction, on an idle cluster."""
    works = lone_works(await_whole(args.kit), args.workload, args.rows)
    for name, work in works.items():
        print(f"{name:32}{statistics.median(timed(work) for _ in range(args.repeats)) * 1e3:8.1f} ms", flush=True)
    name, work = next(iter(works.items()))
    waits = []
    for _ in range(PAUSED_REPEATS):
        time.sleep(PAUSE_SECONDS)
        waits.append(timed(work))
    print(f"{name + ' after a pause':32}{statistics.median(waits) * 1e3:8.1f} ms")


def close(args: argparse.Namespace) -> None:
    """Runs the close once, or again and again for `--seconds` or until SIGTERM. Each answer is given the Unix time at which its run began."""
    command = close_command(args)
    deadline = time.monotonic() + args.seconds
    ending = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: ending.set())
    with args.record.open("w") as record, tempfile.NamedTemporaryFile() as scratch:
        while True:
            subprocess.run([*command, f"--decks={args.decks}", f"--clients={args.clients}", "--record", scratch.name, "run"], check=True)
            answers = read_lines(Path(scratch.name))
            epoch = os.stat(scratch.name).st_mtime - max(answer["ended"] for answer in answers)
            record.writelines(json.dumps(answer | {"epoch": epoch}) + "\n" for answer in answers)
            record.flush()
            print(summary(answers), flush=True)
            if ending.is_set() or time.monotonic() > deadline:
                return


def read_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def summary(answers: list[dict[str, Any]]) -> str:
    seconds = max(answer["ended"] for answer in answers if "sql" in answer)
    rate = sum("rows" in answer for answer in answers) * 3600 / seconds
    writer = statistics.median(answer["ended"] - answer["began"] for answer in answers if answer["name"] == "post")
    failures = sum("error" in answer for answer in answers)
    retries = sum(answer["retries"] for answer in answers)
    return f"{rate:.0f} queries an hour, in {seconds:.1f} s; the writer's median is {writer:.2f} s; {failures} failed, {retries} retries"


def costs(args: argparse.Namespace) -> None:
    """Prints what the machines spent on one run of the close, and their processes' peaks of memory at any time."""
    answers = read_lines(args.record)
    queries = [answer for answer in answers if "sql" in answer]
    began = min(query["epoch"] for query in queries)
    ended = max(query["epoch"] + query["ended"] for query in queries)
    spent = []
    peaks: Counter[str] = Counter()
    for samples in map(read_lines, args.machines):
        first = min(samples, key=lambda sample: abs(sample["time"] - began))
        last = min(samples, key=lambda sample: abs(sample["time"] - ended))
        spent.append({name: last[name] - first[name] for name in ("busy", "idle", "sent", "used", "coordinator")})
        for sample in samples:
            peaks |= Counter(sample["peaks"])
    each = {name: statistics.mean(machine[name] for machine in spent) / len(queries) for name in spent[0]}
    idle = [machine["idle"] / (machine["idle"] + machine["busy"]) for machine in spent]
    print(summary(answers))
    print(f"a query, on each host: {each['used']:.3f} processor seconds of Ledgerline's, {each['busy']:.3f} in all, {each['sent'] / 1e6:.2f} MB sent")
    print(f"a query, on the coordinators: {each['coordinator'] * len(spent):.3f} processor seconds")
    print(f"idle: the median machine {statistics.median(idle):.0%}, the busiest {min(idle):.0%}")
    print("peak MiB:", ", ".join(f"{kind} {peak >> 20}" for kind, peak in peaks.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = parser.add_subparsers(required=True)
    options = {step: steps.add_parser(step.__name__, help=step.__doc__) for step in (prepare, whole, load, alone, close, costs)}
    for step, its in options.items():
        its.set_defaults(step=step)
    for step in (prepare, whole, load, alone, close):
        options[step].add_argument("kit", type=Path, help="a folder for the cluster's file and secrets")
    for step in (load, alone, close):
        options[step].add_argument("--workload", type=Path, default=Path(closebench.__file__).parent / "kestrel")
        options[step].add_argument("--rows", type=int, required=True, help="of the largest table")
    options[prepare].add_argument("--ledgerline", default=BINARY, type=os.path.abspath, help="the program")
    options[prepare].add_argument("--machines", required=True, help="a machine's address, with {} for its number")
    options[prepare].add_argument("--first", type=int, default=0, help="the first machine's number")
    options[prepare].add_argument("--hosts", type=int, required=True)
    options[prepare].add_argument("--hosts-per-machine", type=int, default=1)
    options[prepare].add_argument("--racks", type=int)
    options[prepare].add_argument("--segments-per-host", type=int, default=4)
    options[prepare].add_argument("--port", type=int, default=5432)
    options[whole].add_argument("--some-away", action="store_true", help="do not wait for lost hosts to come back")
    options[alone].add_argument("--repeats", type=int, default=30)
    options[close].add_argument("--record", type=Path, required=True)
    options[close].add_argument("--decks", type=int, default=3)
    options[close].add_argument("--clients", type=int, default=40)
    options[close].add_argument("--seconds", type=float, default=0)
    options[costs].add_argument("record", type=Path, help="of `close`")
    options[costs].add_argument("--machines", type=Path, nargs="+", required=True, help="the records of separate_host.py")
    args = parser.parse_args()
    args.step(args)


if __name__ == "__main__":
    main()
