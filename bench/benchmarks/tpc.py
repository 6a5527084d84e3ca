#!/usr/bin/env python3
"""TPC-H or TPC-DS on a fresh cluster: checks each answer and every memory cap, and times each query beside DuckDB.

Up to scale 1 the answers must be PostgreSQL 15's: the same column names, types and text, in the same order, but for
a quotient's digits past the sixteenth. Above it, where PostgreSQL is too slow, the values must be DuckDB's.
The data and PostgreSQL's answers are made once, and kept in --cache. This is not an audited TPC benchmark.
"""

import argparse
import fcntl
import json
import math
import os
import re
import select
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import duckdb
import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

REPOSITORY = Path(__file__).resolve().parents[2]
NUMERIC, FLOAT8 = 1700, 701

# PostgreSQL underestimates the CTEs of these, and would loop over them for minutes or hours.
WITHOUT_NESTED_LOOPS = {"tpch": [], "tpcds": [4, 11, 14, 64, 74, 95]}
INDEXES = {
    "tpch": ["lineitem (l_partkey, l_suppkey)", "lineitem (l_orderkey)", "orders (o_custkey)", "partsupp (ps_partkey)"],
    "tpcds": ["item (i_category) INCLUDE (i_current_price)", "item (i_manufact)", "date_dim (d_date_sk)", "catalog_sales (cs_item_sk)",
              "web_sales (ws_item_sk)", "catalog_sales (cs_ship_customer_sk)", "web_sales (ws_bill_customer_sk)", "store_sales (ss_customer_sk)"],
}


class Suite:
    """The tables, in DuckDB, and the queries by number."""

    def __init__(self, name, scale, cache):
        self.name, self.folder = name, cache / f"{name}-{scale:g}"
        if not (self.folder / "queries.json").exists():
            self.generate(scale)
        self.db = duckdb.connect(self.folder / "tables.duckdb", read_only=True)
        self.db.execute("SET enable_progress_bar = false; SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
        self.queries = {int(number): sql for number, sql in json.loads((self.folder / "queries.json").read_text()).items()}

    def generate(self, scale):
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir(parents=True)
        command = [sys.executable, Path(__file__).with_name("tpc_generate.py"), self.name, str(scale), self.folder / "tables.duckdb"]
        packages = subprocess.check_output([REPOSITORY / "scripts/install-tpc-generators"], text=True).strip()
        queries = subprocess.check_output(command, env=os.environ | {"PYTHONPATH": packages})
        (self.folder / "queries.json").write_bytes(queries)

    def load(self, dsn, distributed):
        def load_table(table, definition):
            # By the first column, but for TPC-DS's facts, where that is a date: they go by item.
            item = re.search(r"\b(?:[scw][sr]|inv)_item_sk", definition)
            key = item[0] if item else re.search(r"\((\w+)", definition)[1]
            with psycopg.connect(dsn) as target:
                target.execute(definition.rstrip(";") + (f" DISTRIBUTED BY ({key})" if distributed else ""))
                self.copy(table, target)

        with ThreadPoolExecutor(4) as pool:
            tables = self.db.execute("SELECT table_name, sql FROM duckdb_tables() ORDER BY estimated_size DESC").fetchall()
            list(pool.map(lambda table: load_table(*table), tables))

    def copy(self, table, target):
        """Through a pipe, since scale 10 is 11 GB of CSV."""
        reading, writing = os.pipe()

        def export():
            with open(writing, "wb"):
                self.db.cursor().execute(f"COPY {table} TO '/dev/fd/{writing}' (FORMAT csv, HEADER false, USE_TMP_FILE false)")

        with ThreadPoolExecutor(1) as pool, open(reading, "rb") as rows:
            exported = pool.submit(export)
            with target.cursor().copy(f"COPY {table} FROM STDIN WITH (FORMAT csv)") as copy:
                while block := rows.read(1 << 20):
                    copy.write(block)
                    # Otherwise libpq queues all that the server has not yet read.
                    while target.pgconn.flush():
                        select.select([], [target], [])
            exported.result()

    def postgres_answers(self):
        """By the query's text."""
        file = self.folder / "postgres.json"
        answers = json.loads(file.read_text()) if file.exists() else {}
        if missing := [number for number, sql in self.queries.items() if sql not in answers]:
            with servers.postgres() as dsn, ThreadPoolExecutor(min(8, os.cpu_count())) as pool:
                self.load(dsn, distributed=False)
                with psycopg.connect(dsn, autocommit=True) as postgres:
                    postgres.execute("".join(f"CREATE INDEX ON {index};" for index in INDEXES[self.name]))
                    postgres.execute("VACUUM ANALYZE")
                answers.update(pool.map(lambda number: self.ask_postgres(dsn, number), missing))
            file.write_text(json.dumps(answers))
        return answers

    def ask_postgres(self, dsn, number):
        with psycopg.connect(dsn) as postgres:
            postgres.execute(f"SET enable_nestloop = {number not in WITHOUT_NESTED_LOOPS[self.name]}")
            seconds, answer = fastest(1, lambda: ask(postgres, self.queries[number]))
        print(f"PostgreSQL answered query {number} in {seconds:.1f} s", flush=True)
        return self.queries[number], answer


def ask(connection, sql):
    """The answer as it was on the wire."""
    result = connection.execute(sql).pgresult
    columns = range(result.nfields)
    rows = ([result.get_value(row, column) for column in columns] for row in range(result.ntuples))
    return {
        "columns": [[result.fname(column).decode(), result.ftype(column)] for column in columns],
        "rows": [[None if value is None else value.decode() for value in row] for row in rows],
    }


def fastest(repeats, run):
    seconds = []
    for _ in range(repeats):
        began = time.perf_counter()
        answer = run()
        seconds.append(time.perf_counter() - began)
    return min(seconds), answer


def same_value(type_oid, expected, got):
    """`expected` is PostgreSQL's text, or DuckDB's value."""
    if expected is None or got is None:
        return expected is got
    if isinstance(expected, float) or type_oid == FLOAT8:
        return math.isclose(float(expected), float(got), rel_tol=1e-11)
    if type_oid == NUMERIC and all(len(str(number).partition(".")[2]) >= 12 for number in (expected, got)):
        return abs(Decimal(expected) - Decimal(got)) <= max(abs(Decimal(expected)), 1) * Decimal("1e-16")
    return str(expected) == got


def difference(expected, got):
    if expected.get("columns", got["columns"]) != got["columns"]:
        return f"columns {got['columns']}, not {expected['columns']}"
    if len(expected["rows"]) != len(got["rows"]):
        return f"{len(got['rows'])} rows, not {len(expected['rows'])}"
    types = [type_oid for _, type_oid in got["columns"]]
    for position, (right, row) in enumerate(zip(expected["rows"], got["rows"]), 1):
        if not all(map(same_value, types, right, row)):
            return f"row {position} is {row}, not {right}"
    return None


def run(suite, dsn, answers, args):
    """Prints a line for each query, and returns whether all were right."""
    numbers, times = args.only or list(suite.queries), {}
    print("query    rows  Ledgerline ms  DuckDB ms  ratio")
    for number in numbers:
        sql = suite.queries[number]
        theirs, rows = fastest(args.repeats, lambda: suite.db.execute(sql).fetchall())
        try:
            with psycopg.connect(dsn, autocommit=True) as connection:
                connection.execute(f"SET statement_timeout = '{args.timeout}s'")
                ours, got = fastest(args.repeats, lambda: ask(connection, sql))
                plan = connection.execute(f"EXPLAIN ANALYZE {sql}").fetchall() if args.explain else []
        except psycopg.Error as error:
            print(f"{number:5}  FAILED: {error.sqlstate} {error}", flush=True)
            continue
        wrong = difference(answers[sql] if answers else {"rows": rows}, got)
        line = f"{number:5} {len(got['rows']):7} {ours * 1000:14.0f} {theirs * 1000:10.0f} {ours / theirs:6.1f}"
        print(line + (f"  WRONG: {wrong}" if wrong else ""), *(step for (step,) in plan), sep="\n", flush=True)
        if not wrong:
            times[number] = ours, theirs
    if times:
        ours, theirs = map(sum, zip(*times.values()))
        mean = math.prod(ours / theirs for ours, theirs in times.values()) ** (1 / len(times))
        print(f"total {ours:.1f} s against DuckDB's {theirs:.1f} s; the ratios' geometric mean is {mean:.2f}")
        print("furthest behind:", *sorted(times, key=lambda number: times[number][1] - times[number][0])[:10])
    print(f"{len(times)} of {len(numbers)} answers are {'PostgreSQL' if answers else 'DuckDB'}'s")
    return len(times) == len(numbers)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suite", choices=["tpch", "tpcds"])
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--only", type=int, nargs="+", help="these queries")
    parser.add_argument("--repeats", type=int, default=3, help="the fastest of so many runs counts")
    parser.add_argument("--timeout", type=int, default=600, help="seconds for a query")
    parser.add_argument("--explain", action="store_true", help="print EXPLAIN ANALYZE too")
    parser.add_argument("--cache", type=Path, default=Path(tempfile.gettempdir()) / "ledgerline-tpc")
    parser.add_argument("--prepare", action="store_true", help="only fill the cache")
    servers.add_cluster_options(parser)
    args = parser.parse_args()

    args.cache.mkdir(parents=True, exist_ok=True)
    with open(args.cache / f"{args.suite}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        suite = Suite(args.suite, args.scale, args.cache)
        answers = suite.postgres_answers() if args.scale <= 1 else None
    if args.prepare:
        return
    is_loaded = args.dir and Path(args.dir).exists()
    with servers.ledgerline(args) as cluster:
        if not is_loaded:
            print(f"loaded in {fastest(1, lambda: suite.load(cluster.dsn, distributed=True))[0]:.1f} s")
        all_right = run(suite, cluster.dsn, answers, args)
        sys.exit(not cluster.check_processes() or not all_right)


if __name__ == "__main__":
    main()
