#!/usr/bin/env python3
"""The processor time of one expression at a time over the `wide` workload's events, beside uncapped DuckDB's.

The expressions are in expressions.txt. A condition is counted, a text has its bytes added up, and anything else has its maximum
taken. A second query, which is not timed, compares more of the two engines' values. Times include reading the columns.
With `--cases shapes.txt` it times whole queries of many shapes instead.

The cluster must be running on this machine, with the workload loaded and nothing else to do.
"""

import argparse
import re
import statistics
import sys
import time
from pathlib import Path
from tempfile import gettempdir

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from benchmarks.floor import cluster_seconds
from workloads import closebench


def cases(path):
    """Each case's name, and its SQL for Ledgerline and for DuckDB."""
    for line in path.read_text().splitlines():
        if line and not line.startswith("#"):
            name, ours, *theirs = re.split(r" {2,}", line)
            yield name, ours, theirs[0] if theirs else ours


def queries(expression, kind, byte_length, table):
    """The query that is timed, and the one that is compared."""
    if kind == "query":
        return expression, expression
    values = f"FROM (SELECT {expression} AS x FROM {table}) t"
    if kind == "bool":
        return f"SELECT count(*) FROM {table} WHERE {expression}", f"SELECT x, count(*) {values} GROUP BY x"
    if kind in ("text", "varchar"):
        checksum = "sum(ascii(md5(x)) * length(x))"
        return f"SELECT sum({byte_length}(x)) {values}", f"SELECT count(x), min(x), max(x), {checksum} {values}"
    return f"SELECT max(x) {values}", f"SELECT count(x), min(x), max(x) {values}"


def least_seconds(clock, work, runs):
    def once():
        began = clock()
        work()
        return clock() - began

    return min(once() for _ in range(runs))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--dir", required=True, help="the running cluster's folder")
    add("--ledgerline", default=servers.RELEASE_BUILD, help="the program")
    add("--rows", type=int, default=1_000_000)
    add("--seed", type=int, default=1)
    add("--cases", default="expressions.txt", help="a file beside this script")
    add("--only", default="", help="a pattern for the names to run")
    add("--runs", type=int, default=2, help="the quickest counts")
    add("--cache", type=Path, default=Path(gettempdir()) / "closebench", help="where references are kept")
    args = parser.parse_args(namespace=argparse.Namespace(unstored=None, workload=servers.CLOSEBENCH.parent / "wide"))

    cluster = servers.Cluster(args.ledgerline, args.dir)
    compare(cluster, closebench.open_duckdb(closebench.reference(args)), Path(__file__).parent / args.cases, "parcel_event", args)


def compare(cluster, theirs, path, table, args):
    """Times the cases in a file over a table that both engines have, and exits."""
    ours = psycopg.connect(cluster.dsn, autocommit=True, prepare_threshold=None)
    results = []
    for name, our_sql, their_sql in cases(path):
        if not re.search(args.only, name):
            continue
        kind = "query"
        if not our_sql.startswith(("SELECT", "WITH")):
            [column] = ours.execute(f"SELECT {our_sql} FROM {table} LIMIT 0").description
            kind = column.type_display
        our_timed, our_check = queries(our_sql, kind, "octet_length", table)
        their_timed, their_check = queries(their_sql, kind, "strlen", table)
        expected = theirs.execute(their_check).fetchall()
        answer = ours.execute(our_check).fetchall()
        is_right = closebench.same_rows(expected, [list(map(closebench.as_text, row)) for row in answer], False)
        if not is_right:
            print(f"{name}: {str(answer)[:200]} is not {str(expected)[:200]}")
        our_seconds = least_seconds(lambda: cluster_seconds(cluster), lambda: ours.execute(our_timed), args.runs)
        their_seconds = least_seconds(time.process_time, lambda: theirs.execute(their_timed).fetchall(), args.runs)
        results.append((our_seconds / their_seconds, name, our_seconds, their_seconds, is_right))

    print(f"{'':24} cpu ms duckdb  ratio")
    for ratio, name, our_seconds, their_seconds, is_right in sorted(results, reverse=True):
        print(f"{name:24}{our_seconds * 1e3:7.0f}{their_seconds * 1e3:7.0f}{ratio:7.1f}{'' if is_right else ' WRONG'}")
    ratios = [ratio for ratio, *_ in results]
    print(f"geometric mean {statistics.geometric_mean(ratios):.2f}; {sum(ratio > 2 for ratio in ratios)} of {len(ratios)} over 2")
    sys.exit(not all(is_right for *_, is_right in results))


if __name__ == "__main__":
    main()
