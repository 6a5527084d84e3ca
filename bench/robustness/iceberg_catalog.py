#!/usr/bin/env python3
"""Spark changes a table at random through Apache Iceberg's own REST catalog, and Ledgerline must read what Spark reads after each change.
Then hosts are killed during statements, each after Spark has committed again, and each statement must give the rows of its one snapshot.

    pip install 'pyspark==3.5.*' 'psycopg[binary]'
    bench/robustness/iceberg_catalog.py --jars /tmp/jars        # Maven fetches Iceberg into that folder, if it is not there yet
"""

import argparse
import itertools
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from random import Random
from typing import Any

import psycopg
import pyspark

sys.path.append(str(Path(__file__).resolve().parents[1]))

from harness.cluster import BINARY, Cluster
from harness.processes import wait_for

ICEBERG = "1.9.2"
RUNTIME = f"iceberg-spark-runtime-3.5_2.12-{ICEBERG}.jar"
JARS = [
    f"iceberg-spark-runtime-3.5_2.12:{ICEBERG}",
    f"iceberg-open-api:{ICEBERG}:jar:test-fixtures",
    f"iceberg-core:{ICEBERG}:jar:tests",
]
SERVER_NEEDS = [
    ("org.apache.iceberg", "iceberg-core", ICEBERG),
    ("org.eclipse.jetty", "jetty-servlet", "11.0.24"),
    ("org.xerial", "sqlite-jdbc", "3.46.1.3"),
    ("org.slf4j", "slf4j-simple", "2.0.16"),
]
# By Spark's name: the type here, a value for the row `id`, a type to which it can be widened, and transforms.
TYPES = {
    "int": ("int", "int(id * 7 % 100 - 20)", "bigint", ["{}", "bucket(3, {})", "truncate(40, {})"]),
    "bigint": ("bigint", "id * 1000003", None, ["bucket(2, {})"]),
    "string": ("text", "nullif('å/' || id % 5, 'å/0')", None, ["{}", "truncate(2, {})", "bucket(3, {})"]),
    "decimal(9,2)": ("numeric(9,2)", "decimal(id % 90) / 4 - 5", "decimal(20,2)", ["bucket(2, {})"]),
    "decimal(20,2)": ("numeric(20,2)", "decimal(id) * 1e9BD", None, []),
    "date": ("date", "date '1969-11-01' + int(id % 120)", None, ["months({})", "years({})"]),
    "timestamp_ntz": ("timestamp", "timestamp_ntz '1969-12-30 20:00' + make_interval(0, 0, 0, 0, int(id % 70))", None, ["days({})"]),
    "boolean": ("bool", "id % 3 = 0", None, ["{}"]),
}
TABLE = "lake.freight.eu.scans"
STATEMENTS = ["SELECT DISTINCT id FROM scans", "INSERT INTO copied SELECT id FROM scans ON CONFLICT DO NOTHING RETURNING id"]
PLANNING_SECONDS = 0.5
Row = tuple[Any, ...]


def fetch(jars: Path) -> None:
    jars.mkdir(parents=True, exist_ok=True)
    needs = "".join(f"<dependency><groupId>{g}</groupId><artifactId>{a}</artifactId><version>{v}</version></dependency>" for g, a, v in SERVER_NEEDS)
    project = "<modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version>"
    (jars / "pom.xml").write_text(f"<project>{project}<dependencies>{needs}</dependencies></project>")
    goals = [["dependency:copy", f"-Dartifact=org.apache.iceberg:{jar}", "-DoutputDirectory=."] for jar in JARS]
    for goal in [["dependency:copy-dependencies", "-DoutputDirectory=lib"], *goals]:
        subprocess.run(["mvn", "-q", *goal], cwd=jars, check=True)


@contextmanager
def catalog(jars: Path, folder: Path, port: int) -> Iterator[None]:
    hadoop = [*(Path(pyspark.__file__).parent / "jars").glob("hadoop-client-*"), *(Path(pyspark.__file__).parent / "jars").glob("commons-logging*")]
    path = ":".join(map(str, [*jars.glob("iceberg-open-api*"), *jars.glob("iceberg-core*"), jars / "lib/*", *hadoop]))
    env = {"CATALOG_WAREHOUSE": f"file:{folder}/lake", "CATALOG_URI": f"jdbc:sqlite:{folder}/catalog.db", "CATALOG_REST_PORT": str(port)}
    command = ["java", "-Xmx256m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off", "-cp", path, "org.apache.iceberg.rest.RESTCatalogServer"]
    with subprocess.Popen(command, env=os.environ | env) as server:
        try:
            assert wait_for(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0, 120)
            yield
        finally:
            server.kill()


def start_spark(jars: Path, uri: str, folder: Path) -> Any:
    settings = {
        "spark.driver.extraClassPath": str(jars / RUNTIME),
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.lake.type": "rest",
        "spark.sql.catalog.lake.uri": uri,
        "spark.sql.catalog.lake.cache-enabled": "false",
        "spark.sql.iceberg.vectorization.enabled": "false",
        "spark.sql.codegen.wholeStage": "false",
        "spark.sql.shuffle.partitions": "1",
        "spark.sql.warehouse.dir": str(folder / "spark"),
    }
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    return pyspark.sql.SparkSession.builder.master("local[1]").config(map=settings).getOrCreate()


class Writer:
    """Makes random changes to one table, whose first column is always `id`."""

    def __init__(self, spark: Any, dice: Random) -> None:
        self.sql = spark.sql
        self.dice = dice
        self.columns = {f"c{number}": ty for number, ty in enumerate(TYPES)}
        self.fields: dict[str, tuple[str, str]] = {}
        # Iceberg cannot read a table that has dropped a column by which it was ever partitioned.
        self.kept: set[str] = set()
        self.rows = 0
        self.made = 0
        self.sql("CREATE NAMESPACE lake.freight.eu")
        modes = ", ".join(f"'write.{verb}.mode' = 'merge-on-read'" for verb in ["delete", "update", "merge"])
        self.sql(f"CREATE TABLE {TABLE} (id bigint, {', '.join(map(' '.join, self.columns.items()))}) TBLPROPERTIES ({modes})")

    def new_rows(self, first: int) -> str:
        self.rows += 200
        values = ", ".join(f"CAST({TYPES[ty][1]} AS {ty}) {name}" for name, ty in self.columns.items())
        return f"SELECT /*+ COALESCE(1) */ id, {values} FROM range({first}, {self.rows})"

    def insert(self) -> str:
        return f"INSERT INTO {TABLE} {self.new_rows(self.rows)}"

    def change(self) -> str:
        column = self.dice.choice(list(self.columns))
        ty = self.columns[column]
        _, value, wider, transforms = TYPES[ty]
        some = f"id % {self.dice.randint(5, 30)} = 1"
        self.made += 1
        free = [name for name in (f"c{number}" for number in range(14)) if name not in self.columns and name not in self.kept]
        match self.dice.randrange(14):
            case 0 | 1:
                return f"DELETE FROM {TABLE} WHERE {some}"
            case 2:
                return f"UPDATE {TABLE} SET {column} = CAST({value.replace('id', '(id + 1)')} AS {ty}) WHERE {some}"
            case 3:
                source = self.new_rows(max(0, self.rows - 50))
                return f"MERGE INTO {TABLE} t USING ({source}) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
            case 4 | 5 if free and column not in self.kept:
                name = self.dice.choice(free)
                self.columns = {name if old == column else old: ty for old, ty in self.columns.items()}
                return f"ALTER TABLE {TABLE} RENAME COLUMN {column} TO {name}"
            case 6 if free:
                self.columns[free[0]] = self.dice.choice(list(TYPES))
                return f"ALTER TABLE {TABLE} ADD COLUMN {free[0]} {self.columns[free[0]]}"
            case 7 if column not in self.kept and len(self.columns) > 4:
                del self.columns[column]
                return f"ALTER TABLE {TABLE} DROP COLUMN {column}"
            case 8 if wider and column not in self.kept:
                self.columns[column] = wider
                return f"ALTER TABLE {TABLE} ALTER COLUMN {column} TYPE {wider}"
            case 9 | 10 if len(self.fields) == 2:
                return f"ALTER TABLE {TABLE} DROP PARTITION FIELD {self.fields.pop(self.dice.choice(list(self.fields)))[0]}"
            case 9 | 10 if transforms and column not in self.fields:
                self.fields[column] = (self.dice.choice(transforms).format(column), ty)
                self.kept.add(column)
                return f"ALTER TABLE {TABLE} ADD PARTITION FIELD {self.fields[column][0]}"
            case 11:
                procedure = self.dice.choice(["rewrite_manifests", "rewrite_data_files"])
                return f"CALL lake.system.{procedure}('freight.eu.scans')"
            case _:
                return self.insert()

    def read(self, condition: str = "true") -> Counter[Row]:
        return Counter(map(tuple, self.sql(f"SELECT id, {', '.join(self.columns)} FROM {TABLE} WHERE {condition}").collect()))

    def snapshot(self) -> int:
        return int(self.sql(f"SELECT snapshot_id FROM {TABLE}.refs WHERE name = 'main'").first()[0])

    def show(self, snapshot: int) -> None:
        self.sql(f"CALL lake.system.set_current_snapshot('freight.eu.scans', {snapshot})")

    def declare(self, here: psycopg.Connection) -> None:
        columns = ", ".join(f"{name} {TYPES[ty][0]}" for name, ty in self.columns.items())
        definition = f"CREATE EXTERNAL TABLE scans (id bigint, {columns}) LOCATION ('iceberg://lake/freight/eu/scans') FORMAT 'iceberg'"
        here.execute(f"DROP EXTERNAL TABLE IF EXISTS scans; {definition}".encode())


def check_changes(writer: Writer, here: psycopg.Connection, changes: int) -> None:
    for number in range(changes):
        change = writer.change() if number else writer.insert()
        if number == changes * 2 // 3:
            writer.sql(f"ALTER TABLE {TABLE} SET TBLPROPERTIES ('format-version' = '3')")
        writer.sql(change)
        writer.declare(here)
        expected = writer.read()
        assert Counter(here.execute("TABLE scans").fetchall()) == expected, change
        # A condition on each column, which may prune.
        for position, name in enumerate(writer.columns, 1):
            value = writer.dice.choice(list(expected))[position]
            found = here.execute(f"SELECT * FROM scans WHERE {name} {'IS NULL' if value is None else '= %(it)s'}".encode(), {"it": value}).fetchall()
            assert Counter(found) == Counter(row for row in expected.elements() if row[position] == value), (change, name, value)
        print(f"{expected.total():6} rows after {change[:110]}", flush=True)


def check_failover(writer: Writer, cluster: Cluster, role: str, statement: str) -> None:
    """The statement waits for a segment that is paused, and runs again once that has been killed."""
    assert cluster.heal()
    victim = cluster.processes(role=role)[-1]["host"]
    survivor = next(it["host"] for it in cluster.processes(role="standby") if it["host"] != victim)
    processes = cluster.processes(host=victim)
    # The later snapshot is made beforehand, so that to commit it takes only a moment.
    expected = {row[0] for row in writer.read()}
    earlier = writer.snapshot()
    writer.sql(f"DELETE FROM {TABLE} WHERE id BETWEEN {max(expected) - 9} AND {max(expected)}")
    later = writer.snapshot()
    writer.show(earlier)

    with cluster.connect(on=survivor) as here, ThreadPoolExecutor() as pool:
        here.execute("DROP TABLE IF EXISTS copied; CREATE TABLE copied (id bigint PRIMARY KEY)")
        # Otherwise it would wait for the table's statistics, before it asks the catalog.
        here.execute(f"EXPLAIN {statement}".encode())
        cluster.signal([it for it in processes if it["role"] == "primary"], signal.SIGSTOP)
        running = pool.submit(here.execute, statement.encode())
        time.sleep(PLANNING_SECONDS)
        writer.show(later)
        assert not running.done(), "the statement did not wait for the paused segment"
        cluster.signal(processes)
        found = {row[0] for row in running.result()}
        assert found == expected, found ^ expected
        assert {row[0] for row in here.execute("SELECT id FROM scans")} == {row[0] for row in writer.read()} != expected
        attempts = here.execute("SELECT max(attempt) FROM gp_stat_queries WHERE pid = pg_backend_pid()").fetchone()
        print(f"{statement[:6]} lost the host of a {role}, and kept its snapshot. Attempts: {attempts}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ledgerline", default=BINARY, help="the program")
    parser.add_argument("--jars", type=Path, required=True)
    parser.add_argument("--changes", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=11000)
    args = parser.parse_args()
    jars = args.jars.resolve()
    if not (jars / RUNTIME).exists():
        fetch(jars)
    uri = f"http://127.0.0.1:{args.port - 1}"
    with tempfile.TemporaryDirectory() as name, catalog(jars, Path(name), args.port - 1):
        writer = Writer(start_spark(jars, uri, Path(name)), Random(args.seed))
        env = {"ICEBERG_CATALOG_LAKE_URI": uri}
        with Cluster("--load-folder", name, segments_per_host=1, port=args.port, env=env, program=args.ledgerline) as cluster:
            with cluster.connect() as here:
                check_changes(writer, here, args.changes)
            for role, statement in itertools.product(["coordinator", "primary"], STATEMENTS):
                check_failover(writer, cluster, role, statement)


if __name__ == "__main__":
    main()
