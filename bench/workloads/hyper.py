#!/usr/bin/env python3
"""Deals closebench's deck to Hyper, and writes a record that `closebench.py check` reads.

Its options mean what closebench's do. It needs the package tableauhyperapi.
Hyper has no timeout, and can take hours over a skewed semi join.
"""

import argparse
import json
import re
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from tableauhyperapi import Connection, CreateMode, HyperException, HyperProcess, Telemetry, Timestamp

sys.path.append(str(Path(__file__).resolve().parents[1]))

from workloads import closebench


def load(server: HyperProcess, path: Path, args: argparse.Namespace) -> None:
    with (
        closebench.open_duckdb(closebench.reference(args)) as source,
        Connection(server.endpoint, path, CreateMode.CREATE_AND_REPLACE) as target,
        tempfile.TemporaryDirectory(dir=args.cache) as folder,
    ):
        for statement in closebench.statements(args, "schema.sql"):
            table = re.findall(r"CREATE TABLE\s+(\w+)", statement, re.I)[0]
            # Hyper does not read a uuid from Parquet.
            columns = [f"{name}::text AS {name}" if kind == "UUID" else name for name, kind, *_ in source.execute(f"DESCRIBE {table}").fetchall()]
            source.execute(f"COPY (SELECT {', '.join(columns)} FROM {table}) TO '{folder}/rows.parquet'")
            target.execute_command(re.sub(r"\buuid\b", "text", closebench.DISTRIBUTION.sub("", statement)))
            target.execute_command(f"INSERT INTO {table} SELECT * FROM external('{folder}/rows.parquet')")


def as_text(value: object) -> str | None:
    return closebench.as_text(value.to_datetime() if isinstance(value, Timestamp) else value)


def run(server: HyperProcess, path: Path, args: argparse.Namespace) -> None:
    idle: SimpleQueue[Connection] = SimpleQueue()

    def ask(card: dict[str, Any]) -> dict[str, Any]:
        connection = idle.get()
        began = time.monotonic()
        outcome: dict[str, Any]
        try:
            outcome = {"rows": [[as_text(value) for value in row] for row in connection.execute_list_query(card["sql"])]}
        except HyperException as error:
            outcome = {"error": str(error).splitlines()[0]}
        idle.put(connection)
        return card | outcome | {"began": began - started, "ended": time.monotonic() - started, "retries": 0}

    with ExitStack() as connections, ThreadPoolExecutor(args.clients) as analysts:
        for _ in range(args.clients):
            idle.put(connections.enter_context(Connection(server.endpoint, path)))
        started = time.monotonic()
        args.record.write_text("".join(json.dumps(answer) + "\n" for answer in analysts.map(ask, closebench.deal(args))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("steps", nargs="+", choices=["load", "run"])
    add("--workload", type=Path, default=Path(__file__).parent / "kestrel")
    add("--cache", type=Path, default=Path(tempfile.gettempdir()) / "closebench")
    add("--record", type=Path, default=Path(tempfile.gettempdir()) / "closebench.jsonl")
    add("--each-once", action="store_true")
    add("--only", default="")
    add("--memory", default="80%", help="Hyper's memory_limit")
    for name, default in {"rows": 1_000_000, "seed": 1, "draw": 1, "decks": 10, "clients": 40}.items():
        add(f"--{name}", type=int, default=default)
    args = parser.parse_args(namespace=argparse.Namespace(unstored=None))
    settings = {"log_config": "", "default_database_version": "4", "memory_limit": args.memory}
    with HyperProcess(Telemetry.DO_NOT_SEND_USAGE_DATA_TO_TABLEAU, parameters=settings) as server:
        for step in args.steps:
            {"load": load, "run": run}[step](server, closebench.reference_path(args).with_suffix(".hyper"), args)


if __name__ == "__main__":
    main()
