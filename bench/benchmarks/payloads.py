#!/usr/bin/env python3
"""The processor time of JSON operators and functions over a column of payloads, beside uncapped DuckDB's JSON type.

The cases are in payloads.txt, and are timed and checked as expressions.py does. Each payload is about 330 bytes, and is stored
as `json` in the column `j` and as `jsonb` in `b`. DuckDB has one type for both.

The cluster must be running on this machine, with nothing else to do. The table is made anew.
"""

import argparse
import sys
from pathlib import Path

import duckdb
import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from benchmarks.expressions import compare

PAYLOAD = """
    '{"version":' || 1 + i % 3 || ',"device":{"id":"' || substr(md5('d' || i % 50000), 1, 16)
    || '","os":"' || split_part('android,android,ios,linux', ',', CAST(1 + i * 7 % 4 AS integer)) || '","uptime":' || i * 7919 % 900000
    || '},"gate":' || i * 31 % 80 || ',"latency_ms":' || (i * 13 % 70) * (i * 17 % 71)
    || ',"items":[{"sku":"' || i * 104729 % 4000000 || '","quantity":' || 1 + i % 9 || '},{"sku":"' || i % 977 || '","quantity":1}]'
    || CASE WHEN i % 25 = 0 THEN ',"error":"timeout"' ELSE '' END
    || ',"trace":"' || md5('t' || i) || '","message":"scanned at gate ' || md5('m' || i) || ' and passed on to ' || md5('n' || i) || '"}'
"""


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--dir", required=True, help="the running cluster's folder")
    add("--ledgerline", default=servers.RELEASE_BUILD, help="the program")
    add("--rows", type=int, default=2_000_000)
    add("--only", default="", help="a pattern for the names to run")
    add("--runs", type=int, default=2, help="the quickest counts")
    args = parser.parse_args()

    cluster, theirs = servers.Cluster(args.ledgerline, args.dir), duckdb.connect()
    rows = f"FROM (SELECT i, {PAYLOAD} AS t FROM generate_series(1::bigint, {args.rows}) AS numbers (i)) texts"
    with psycopg.connect(cluster.dsn, autocommit=True) as ours:
        ours.execute("DROP TABLE IF EXISTS payloads")
        ours.execute(f"CREATE TABLE payloads AS SELECT i, t, t::json AS j, t::jsonb AS b {rows}")
    theirs.execute(f"CREATE TABLE payloads AS SELECT i, t, t::json AS j, t::json AS b {rows}")
    compare(cluster, theirs, Path(__file__).with_suffix(".txt"), "payloads", args)


if __name__ == "__main__":
    main()
