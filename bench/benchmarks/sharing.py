#!/usr/bin/env python3
"""How much longer queries and loads take beside others than alone. Every answer is checked.

  roles   one role's query, beside twenty heavy ones of another role                    at most 2.5 times
  load    a load of files, beside the close                                             at most 3 times
  close   the close with 40 clients; each kind of short query's 95th percentile         at most 5 times
  crowd   the same with 200 clients and 2,000 sessions; its rate over that of `close`   at least 90%

All clients of a close send their first queries at one moment, and no order could serve all of those quickly. So its
percentiles are given both without those and with them. Options that are not listed here go to closebench.py.
"""

import argparse
import itertools
import json
import random
import resource
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from typing import Any

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from benchmarks.cold import WORKLOADS, percentile
from workloads.closebench import Client, Query

Answer = dict[str, Any]
PARTS = ["roles", "load", "close", "crowd"]
LOADED_FILES = 16


def seconds(answer: Answer) -> float:
    return float(answer["ended"] - answer["began"])


def by_name(answers: list[Answer]) -> dict[str, list[float]]:
    waits = defaultdict(list)
    for answer in answers:
        waits[answer["name"]].append(seconds(answer))
    return waits


class Sharing:
    def __init__(self, args: argparse.Namespace, driver_options: list[str], dsn: str, scratch: Path) -> None:
        self.args = args
        self.driver_options = driver_options
        self.dsn = dsn
        self.record = scratch / "record.jsonl"
        self.queries = [Query.read(path) for path in sorted((WORKLOADS / args.workload / "queries").glob("*.sql"))]
        self.answers: list[Answer] = []
        self.rate_of_close = 0.0

    def drive(self, step: str, *options: object) -> subprocess.CompletedProcess[str]:
        data = ["--workload", WORKLOADS / self.args.workload, "--rows", self.args.rows, "--dsn", self.dsn, "--record", self.record]
        command = [sys.executable, servers.CLOSEBENCH, step, *data, *self.driver_options, *options]
        return subprocess.run([str(word) for word in command], stdout=subprocess.PIPE, text=True)

    def run(self, *options: object) -> list[Answer]:
        done = self.drive("run", *options)
        done.check_returncode()
        print(done.stdout, end="")
        answers = [json.loads(line) for line in self.record.read_text().splitlines()]
        self.answers += answers
        return answers

    def connect(self, role: str = "ledgerline") -> psycopg.Connection:
        return psycopg.connect(self.dsn, user=role, autocommit=True, prepare_threshold=None)

    def client(self, role: str) -> Client:
        return Client(lambda: self.connect(role), time.monotonic())

    def deck(self, copies: Callable[[Query], int]) -> list[Answer]:
        rng = random.Random(1)
        deck = [query for query in self.queries for _ in range(copies(query))]
        rng.shuffle(deck)
        return [{"name": it.name, "class": it.kind, "ordered": it.ordered, "sql": it.draw(rng, self.args.rows)} for it in deck]

    @contextmanager
    def beside(self, role: str, clients: int, deck: list[Answer]) -> Iterator[None]:
        """Keeps so many of a role's queries running or waiting, from before the block until after it."""
        cards = itertools.cycle(deck)
        done = threading.Event()
        answered = threading.Semaphore(0)

        def ask() -> None:
            client = self.client(role)
            while not done.is_set():
                self.answers.append(client.ask(next(cards)))
                answered.release()

        with ThreadPoolExecutor(clients) as pool:
            futures = [pool.submit(ask) for _ in range(clients)]
            try:
                for _ in range(len(deck) // 2):
                    answered.acquire()
                yield
            finally:
                done.set()
        for future in futures:
            future.result()

    def roles(self) -> None:
        with self.connect() as admin:
            for role in ("analyst", "reporter"):
                admin.execute(f"DROP ROLE IF EXISTS {role}; CREATE USER {role} IN ROLE pg_read_all_data")
        analyst = self.client("analyst")
        deck = self.deck(lambda query: 1) * self.args.repeats
        alone = [analyst.ask(card) for card in deck]
        with self.beside("reporter", 20, self.deck(lambda query: query.weight * (query.kind == "heavy"))):
            beside = [analyst.ask(card) for card in deck]
        self.answers += alone + beside
        ratios = {name: median(waits) / median(by_name(alone)[name]) for name, waits in by_name(beside).items()}
        for kind in ("short", "medium", "heavy"):
            of_kind = sorted(ratios[query.name] for query in self.queries if query.kind == kind)
            print(f"{kind} queries beside another role's twenty: {' '.join(f'{ratio:.1f}' for ratio in of_kind)} times")

    def load(self) -> None:
        lines = self.args.rows // 10 // LOADED_FILES
        text = "".join(f"{n},{n % 977},2026-{1 + n % 12:02}-{1 + n % 28:02},{n % 9973}.25,note {n * 7919 % 100_003}\n" for n in range(lines))
        for number in range(LOADED_FILES):
            (self.args.load_folder / f"feed-{number}.csv").write_text(text)

        def load_once() -> float:
            with self.connect() as loader:
                loader.execute("DROP TABLE IF EXISTS feed; CREATE TABLE feed (id bigint, k int, day date, amount numeric(12,2), note text)")
                began = time.monotonic()
                loader.execute("COPY feed FROM 'feed-*.csv' (FORMAT csv)")
                took = time.monotonic() - began
                assert loader.execute("SELECT count(*), sum(id) FROM feed").fetchone() == (LOADED_FILES * lines, LOADED_FILES * sum(range(lines)))
                loader.execute("DROP TABLE feed")
            return took

        alone = median(load_once() for _ in range(self.args.repeats))
        with self.beside("ledgerline", 40, self.deck(lambda query: query.weight)):
            beside = median(load_once() for _ in range(self.args.repeats))
        print(f"a load of {LOADED_FILES * len(text) / 1e6:.0f} MB: {alone:.2f} s alone, {beside:.2f} s beside the close, {beside / alone:.1f} times")

    def close(self) -> None:
        self.rate_of_close = self.close_with(40, 40)

    def crowd(self) -> None:
        rate = self.close_with(200, 2000)
        if self.rate_of_close:
            print(f"  {rate / self.rate_of_close:.0%} of the rate with 40 clients")

    def close_with(self, clients: int, sessions: int) -> float:
        """Returns the queries an hour."""
        alone = by_name(self.run("--clients", 1, "--decks", 1, "--only", "^short", "--read-only"))
        # The writer and its auditor have three sessions.
        answers = self.run("--clients", clients, "--decks", self.args.decks, "--idle-sessions", max(0, sessions - clients - 3))
        queries = [answer for answer in answers if "sql" in answer]
        ended = max(answer["ended"] for answer in queries)
        rate = float(len(queries) * 3600 / ended)
        heavy = [seconds(answer) for answer in queries if answer["class"] == "heavy"]
        writer = percentile(by_name(answers)["post"], 0.95)
        print(f"{clients} clients: {rate:.0f} an hour for {ended:.0f} s; heavy p50 {median(heavy):.1f} s, most {max(heavy):.1f}; writer p95 {writer:.2f}")
        for name, times in sorted(alone.items()):
            later, every = (percentile(by_name(some)[name], 0.95) / median(times) for some in (queries[clients:], queries))
            print(f"  {name}: {1000 * median(times):.0f} ms alone, p95 {later:.1f} times ({every:.1f})")
        return rate

    def check(self) -> bool:
        self.record.write_text("".join(json.dumps(answer) + "\n" for answer in self.answers))
        done = self.drive("check")
        print(*(line for line in done.stdout.splitlines() if "failed" in line or "WRONG" in line), sep="\n")
        return done.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    servers.add_cluster_options(parser)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--workload", default="kestrel")
    parser.add_argument("--rows", type=int, default=100_000_000)
    parser.add_argument("--decks", type=int, default=30)
    parser.add_argument("--repeats", type=int, default=3, help="of each query beside another role, and of the load")
    parser.add_argument("--unchecked", action="store_true", help="do not compare the answers with the reference")
    args, rest = parser.parse_known_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    is_loaded = args.dir and Path(args.dir).exists()
    with tempfile.TemporaryDirectory(prefix="ledgerline-sharing-") as scratch:
        args.load_folder = Path(f"{args.dir}-loads" if args.dir else f"{scratch}/loads").resolve()
        args.load_folder.mkdir(exist_ok=True)
        with servers.ledgerline(args, "--load-folder", args.load_folder) as cluster:
            sharing = Sharing(args, rest, cluster.dsn, Path(scratch))
            if not is_loaded:
                sharing.drive("load", "--via", "sql").check_returncode()
            for part in args.parts:
                getattr(sharing, part)()
            caps_held = cluster.check_processes()
        sys.exit(not ((args.unchecked or sharing.check()) and caps_held))


if __name__ == "__main__":
    main()
