#!/usr/bin/env python3
"""Work that comes a row at a time, beside PostgreSQL: PL/pgSQL functions over a table, and a driver's batch of upserts."""

import argparse
import sys
import time
from collections.abc import Callable
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
import harness.benchmark  # noqa: F401
from harness.processes import processor_seconds

FUNCTIONS = {
    "branches": "BEGIN IF kilos < 5 THEN RETURN 4; ELSIF kilos < 20 THEN RETURN kilos * 0.9; ELSE RETURN 18 + kilos * 0.3; END IF; END",
    "loop": """DECLARE total int := 0; BEGIN FOR i IN 1 .. length(code) LOOP total := total * 3 % 97 + ascii(substr(code, i, 1)); END LOOP;
               RETURN total; END""",
    "handler": "BEGIN RETURN code::int; EXCEPTION WHEN invalid_text_representation THEN RETURN 0; END",
    "look-up": """DECLARE found_rate numeric; BEGIN SELECT rate INTO found_rate FROM tariff WHERE zone = wanted;
                  IF NOT FOUND THEN RETURN 0; END IF; RETURN kilos * found_rate; END""",
}
TABLES = """
CREATE TABLE parcel AS SELECT n AS id, (n::bigint * n % 9001 * 0.005)::numeric(8,3) AS kilos, CASE WHEN n % 10 = 0 THEN 'x' ELSE '' END || n AS code,
    1000 / (1 + n % 997) AS zone FROM generate_series(1, {rows}) n;
CREATE TABLE tariff (zone int PRIMARY KEY, rate numeric(6,3));
INSERT INTO tariff SELECT n, 1 + n * 0.125 FROM generate_series(2, 1000) n;
CREATE TABLE stock (id bigint PRIMARY KEY, amount int, label text);
INSERT INTO stock SELECT 2 * n, 0, '' FROM generate_series(1, {rows}) n;
ANALYZE"""
UPSERT = "INSERT INTO stock VALUES (%s, %s, %s) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount, label = excluded.label"


def measure(dsn: str, pids: list[int], args: argparse.Namespace) -> dict[str, tuple[object, float, float]]:
    """For each case: its answer, and its elapsed and processor seconds. With no `pids`, those are of the session's own process."""
    results: dict[str, tuple[object, float, float]] = {}
    with psycopg.connect(dsn, autocommit=True) as connection:
        pids = pids or [connection.info.backend_pid]

        def run(name: str, work: Callable[[], object], check: str) -> None:
            began, spent = time.monotonic(), processor_seconds(pids)
            work()
            answer = connection.execute(check.encode()).fetchall()
            results[name] = (answer, time.monotonic() - began, processor_seconds(pids) - spent)

        connection.execute(TABLES.format(rows=args.rows).encode())
        for name, body in FUNCTIONS.items():
            header = "f(kilos numeric, code text, wanted int) RETURNS numeric LANGUAGE plpgsql STABLE"
            connection.execute(f"CREATE OR REPLACE FUNCTION {header} AS $$ {body} $$".encode())
            run(name, lambda: None, "SELECT sum(f(kilos, code, zone)) FROM parcel")
        rows = [(n * 7919 % 1_000_003, n, f"label {n}") for n in range(args.upserts)]
        run("upserts", lambda: connection.cursor().executemany(UPSERT, rows), "SELECT count(*), sum(amount) FROM stock")
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--upserts", type=int, default=20_000)
    args = parser.parse_args()
    with servers.ledgerline(args) as cluster:
        ours = measure(cluster.dsn, [process["pid"] for process in cluster.processes], args)
    with servers.postgres() as dsn:
        reference = measure(dsn, [], args)
    print(f"{'seconds':10}{'elapsed':>9}{'processor':>11}{'PostgreSQL':>12}{'processor':>11}")
    for name, (answer, elapsed, spent) in ours.items():
        expected, their_elapsed, their_spent = reference[name]
        print(f"{name:10}{elapsed:9.2f}{spent:11.2f}{their_elapsed:12.2f}{their_spent:11.2f}" + ("" if answer == expected else "  WRONG"))
    sys.exit(any(ours[name][0] != reference[name][0] for name in ours))


if __name__ == "__main__":
    main()
