#!/usr/bin/env python3
"""upgraded_data.py NEW OLD [--rows N]

Has the last release, OLD, store many kinds of data, with an archive and a follower. Then it rolls both clusters onto NEW and raises
them while the close runs, and changes the data at each stage. A twin that stays on OLD gets the same changes, and is the reference.
Each stage is compared in the present, on the follower, as a named snapshot after the files are rewritten, and restored from the archive.
Exits with 1 after any difference.
"""

import argparse
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psycopg

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1]))
from harness.cluster import Cluster
from harness.processes import wait_for
from upgraded_close import closebench

Answers = dict[str, Any]

KINDS = ["n * 7919 % {m}", "'Ärger ' || n % {m}", "(n % {m}) / 8.0::float8", "(n % {m} / 7.0)::numeric(14, 3)", "date '2024-01-01' + n % {m} % 900"]
WIDE = ", ".join(f"{KINDS[n % 5].format(m=11 + n * n * 3 % 9973)} AS c{n}" for n in range(120))
SCHEMA = f"""
CREATE ROLE clerk;
CREATE TABLE wide AS SELECT n AS id, md5(n::text) AS tag, {WIDE} FROM generate_series(1, 90000) n DISTRIBUTED BY (id);
CREATE TABLE still AS TABLE wide DISTRIBUTED BY (id);
CREATE INDEX ON wide (tag);
CREATE TABLE depot (id serial PRIMARY KEY, name text UNIQUE CHECK (lower(name) !~ 'ä')) DISTRIBUTED REPLICATED;
INSERT INTO depot (name) SELECT 'Ä' || n FROM generate_series(1, 50) n ORDER BY n;
CREATE TABLE scan (id bigint, day int, depot int REFERENCES depot ON DELETE CASCADE, code text, price numeric, doc jsonb, PRIMARY KEY (id, day))
    DISTRIBUTED BY (id) PARTITION BY RANGE (day) (START (0) END (40) EVERY (10));
CREATE INDEX ON scan (code);
INSERT INTO scan SELECT n, n % 40, n % 50 + 1, 'Straße ' || md5((n % 30000)::text), n / 7.0, jsonb_build_object('n', n % 9) FROM generate_series(1, 300000) n;
CREATE TABLE word (spelling text PRIMARY KEY, uses int) DISTRIBUTED BY (spelling);
INSERT INTO word SELECT chr(192 + n % 60) || n, 0 FROM generate_series(1, 20000) n;
CREATE INDEX in_order ON word (uses, spelling);
ALTER TABLE word CLUSTER ON in_order;
CREATE TABLE landed (file int, n int);
CREATE FUNCTION taxed(price numeric) RETURNS numeric LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN round(price * 1.19, 2); END';
CREATE FUNCTION busy(int) RETURNS TABLE (day int, scans bigint) LANGUAGE sql STABLE AS 'SELECT day, count(*) FROM scan WHERE depot = $1 GROUP BY 1';
CREATE VIEW shouted AS SELECT upper(spelling) AS plain, lower(spelling COLLATE "C.utf8") AS folded, spelling ILIKE 'ä%' AS is_like FROM word;
CREATE MATERIALIZED VIEW takings AS SELECT depot, sum(price) AS total FROM scan GROUP BY 1;
ALTER TABLE scan ENABLE ROW LEVEL SECURITY;
CREATE POLICY few ON scan TO clerk USING (depot IN (SELECT id FROM depot WHERE id < 9));
GRANT SELECT ON scan, depot TO clerk
"""
CHANGES = """
UPDATE wide SET c{s}0 = c{s}0 + 1, c{s}1 = c{s}1 || '{s}' WHERE id % 4 <> {s} % 4;
DELETE FROM wide WHERE id % 97 = {s};
UPDATE wide SET c2 = -{s} WHERE id IN ({s}000, {s}001);
INSERT INTO wide SELECT id + {s}000000, md5(tag), {columns} FROM wide WHERE id <= 9000;
ALTER TABLE wide ADD late{s} int DEFAULT {s};
ALTER TABLE wide DROP c11{s};
UPDATE scan SET price = price + {s} WHERE day < 25;
DELETE FROM depot WHERE id = 20 + {s};
INSERT INTO depot (id, name) VALUES (100 + {s}, 'Ä-{s}');
ALTER TABLE scan ADD PARTITION p{s} START ({s}00) END ({s}10);
INSERT INTO scan SELECT n, {s}00 + n % 10, 1, 'Straße ' || n, n, NULL FROM generate_series(1, 20000) n;
INSERT INTO word SELECT chr(192 + n % 60) || n, 1 FROM generate_series({s}000, 2{s}000) n ON CONFLICT (spelling) DO UPDATE SET uses = word.uses + 1;
REFRESH MATERIALIZED VIEW takings;
COPY landed FROM 'in/*.csv' (FORMAT csv, FILE_LOG landed_files);
DROP TABLE IF EXISTS twin;
CREATE TABLE twin CLONE wide;
CREATE TABLE gone{s} AS SELECT id, tag FROM wide WHERE id % 5 = 0;
DROP TABLE gone{s};
VALUES (ledgerline.keep_snapshot('stage{s}'))
"""
TABLES = ["wide", "still", "twin", "depot", "scan", "word", "landed", "shouted", "takings", "busy(2)"]
QUERIES = [
    *(f"SELECT count(*), sum(hashtext(t::text)) FROM {table} t" for table in TABLES),
    "SELECT * FROM wide WHERE tag IN (md5('77'), md5('87001'), md5(md5('5'))) ORDER BY id",
    "SELECT count(*), sum(c10), min(c11), max(c21), sum(c23), max(c24) FROM wide WHERE c20 BETWEEN 100 AND 700",
    "SELECT c31, count(*) FROM wide WHERE c31 LIKE '%er 12%' GROUP BY 1 ORDER BY 1",
    "SELECT count(*) FROM wide w JOIN twin t USING (id, tag, c10, c40)",
    "SELECT id, day, taxed(price) FROM scan WHERE code = 'Straße ' || md5('17') ORDER BY 1",
    "SELECT uses, count(*), min(spelling), max(upper(spelling)) FROM word WHERE spelling !~ '^\\w' GROUP BY 1 ORDER BY 1",
    "SELECT count(*) FROM landed_files",
    "SET ROLE clerk; SELECT depot, count(*), sum(price) FROM scan GROUP BY 1 ORDER BY 1",
]
differences: list[str] = []


def command(cluster: Cluster, verb: str, *more: str) -> None:
    done = cluster.command(verb, *more, timeout=1800)
    assert done.returncode == 0, f"{verb}: {done.stderr}"


def answers(cluster: Cluster, as_of: str | None = None) -> Answers:
    found = {}
    for query in QUERIES:
        with cluster.connect() as db:
            if as_of:
                db.execute(f"SET ledgerline.as_of = '{as_of}'")
            try:
                *setup, last = query.split("; ")
                for statement in setup:
                    db.execute(statement)
                found[query] = db.execute(last).fetchall()
            except psycopg.Error as error:
                differences.append(f"{query} gave {error.sqlstate} {error}")
    return found


def compare(what: str, found: Answers, wanted: Answers) -> None:
    wrong = [f"{what}: {query}\n  {found.get(query)!s:.300}, not {rows!s:.300}" for query, rows in wanted.items() if found.get(query) != rows]
    print("\n".join(wrong) or f"{what}: {len(wanted)} answers agree", flush=True)
    differences.extend(wrong)


def run(cluster: Cluster, script: str) -> None:
    with cluster.connect() as db:
        for statement in script.strip().split(";\n"):
            if "{columns}" in statement:
                names = [column.name for column in db.execute("TABLE wide LIMIT 0").description or []]
                statement = statement.replace("{columns}", ", ".join(names[2:]))
            db.execute(statement)


def size_of_still(cluster: Cluster) -> int:
    """Nothing writes to this table, so only the rewriting of old files changes its size."""
    with cluster.connect() as db:
        return db.execute("SELECT bytes FROM gp_table_size WHERE relname = 'still'").fetchall()[0][0]


def roll(cluster: Cluster, host: str, program: Path) -> None:
    command(cluster, "drain", "--host", host)
    cluster.signal(cluster.processes(host=host))
    assert wait_for(lambda: not cluster.processes(host=host), 60, every=0.5)
    cluster.program = program
    cluster.up()
    command(cluster, "undrain", "--host", host)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("new", type=lambda name: Path(name).resolve())
    parser.add_argument("old", type=lambda name: Path(name).resolve())
    parser.add_argument("--rows", type=int, default=200_000, help="of the close")
    options = parser.parse_args()
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        archive = str(scratch / "archive")
        (scratch / "load/in").mkdir(parents=True)

        def start(port: int, program: Path, *more: str, hosts: int = 3) -> Cluster:
            flags = ("--load-folder", scratch / "load", *more)
            return Cluster(*flags, hosts=hosts, segments_per_host=1, port=port, program=program)

        first = stack.enter_context(start(7000, options.old, "--archive", archive))
        twin = stack.enter_context(start(9000, options.old))
        follower = stack.enter_context(start(11000, options.old))
        threads = stack.enter_context(ThreadPoolExecutor())
        wanted: dict[int, Answers] = {}
        moments: dict[int, str] = {}

        def stage(number: int, name: str) -> None:
            (scratch / f"load/in/{number}.csv").write_text("".join(f"{number},{n}\n" for n in range(1000)))
            list(threads.map(lambda cluster: run(cluster, CHANGES.replace("{s}", str(number))), (first, twin)))
            moments[number] = first.connect().execute("SELECT clock_timestamp()::text").fetchall()[0][0]
            wanted[number] = answers(twin)
            compare(name, answers(first), wanted[number])
            command(first, "backup")
            command(follower, "restore", "--from", archive, "--follow")
            compare("  its follower", answers(follower), wanted[number])

        def load_again(what: str, cluster: Cluster) -> None:
            run(cluster, "COPY landed FROM 'in/*.csv' (FORMAT csv, FILE_LOG landed_files)")
            rows = cluster.connect().execute("SELECT count(*) FROM landed").fetchall()
            compare(f"  {what}, loaded again", {"landed": rows}, {"landed": [(1000 * len(wanted),)]})

        closebench(first, options.rows, "load")
        list(threads.map(lambda cluster: run(cluster, SCHEMA), (first, twin)))
        stage(1, "on the old build")
        shutil.copytree(archive, scratch / "old-archive")
        is_raised = False

        def keep_closing() -> None:
            while not is_raised:
                closebench(first, options.rows, "run", "check", decks=5)

        close = threads.submit(keep_closing)
        try:
            roll(first, "h1", options.new)
            stage(2, "with one host upgraded")
            follower.program = options.new
            command(follower, "upgrade")
            command(first, "upgrade")
            stage(3, "with every host upgraded")
            old_size = size_of_still(first)
            command(follower, "raise-version")
            command(first, "raise-version")
            stage(4, "after the raise")
        finally:
            is_raised = True
        close.result()
        assert wait_for(lambda: size_of_still(first) != old_size, 600, every=1), "the files with long footers were not rewritten"
        run(first, "VACUUM")
        stage(5, "after VACUUM")
        command(first, "down")
        assert first.heal()
        for number, rows in wanted.items():
            compare(f"stage {number} as a snapshot", answers(first, f"stage{number}"), rows)
            for cluster in (first, twin):
                run(cluster, f"UNDROP TABLE gone{number};\nCREATE TABLE was{number} CLONE wide FOR SYSTEM_TIME AS OF 'stage{number}'")
            query = f"SELECT (SELECT sum(hashtext(t::text)) FROM gone{number} t), sum(hashtext(t::text)) FROM was{number} t"
            compare("  its clone and dropped table", *({query: cluster.connect().execute(query).fetchall()} for cluster in (first, twin)))
        command(first, "backup")
        restores = [(str(scratch / "old-archive"), 1, 3), (archive, 1, 3), (archive, 2, 4), (archive, 3, 2), (archive, 4, 3), (archive, 5, 3)]
        for source, number, hosts in restores:
            with start(13000, options.new, hosts=hosts) as restored:
                command(restored, "restore", "--from", source, *["--at", moments[number]] * (source == archive))
                compare(f"stage {number}, restored from {Path(source).name} to {hosts} hosts", answers(restored), wanted[number])
                try:
                    load_again("its file log", restored)
                except psycopg.Error as error:
                    # The changelog says that a restored log from before version 6 is refused.
                    assert number < 4 and error.sqlstate == "55000", error
        command(follower, "promote")
        load_again("the promoted follower", follower)
        differences.extend("a process panicked" for cluster in (first, follower) if "panicked" in cluster.logs())
    sys.exit("\n".join(differences) or 0)


if __name__ == "__main__":
    main()
