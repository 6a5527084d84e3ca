"""Restores the tables of `promises` and `features` into a new cluster, and writes down what a client finds there. It judges nothing."""

import re
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import psycopg
from features import work
from harness.cluster import Cluster
from promises import books
from promises.clients import now

Line = dict[str, Any]

# Each sequence, by the field in which the writers record its values, and the table that stores them.
SEQUENCES = {"drawn": ("feature_sequence", "feature_tickets"), "serials": ("feature_serials_id_seq", "feature_serials")}
# Each statement, with the SQLSTATE or the value that it must give.
KEY_PROBES = {
    "INSERT INTO feature_codes SELECT max(id), -1 FROM feature_codes RETURNING id": work.DUPLICATE,
    "INSERT INTO feature_children VALUES (-1, 0) RETURNING parent": work.NO_PARENT,
    "INSERT INTO feature_serials (amount, line) VALUES (0, 0) RETURNING amount": 0,
    "WITH gone AS (DELETE FROM feature_parents WHERE id IN (SELECT parent FROM feature_children) RETURNING id) SELECT count(*) > 0 FROM gone": True,
    "SELECT count(*) FROM feature_children": 0,
}


@dataclass
class Target:
    """The restored state must be of a moment between `earliest` and `latest`, by the recorder's clock.

    `at` is the time to ask for, by the system's clock. Without one, the archive's last moment is restored.
    """

    archive: Path
    earliest: float
    latest: float
    at: float | None = None


def outcome(connection: psycopg.Connection, sql: str) -> Any:
    try:
        return connection.execute(sql).fetchall()[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def read_tables(connection: psycopg.Connection) -> Line:
    promises = [[table, *map(int, figures)] for table, *figures in connection.execute(books.EVERYTHING)]
    return {"promises": promises, "features": sorted(map(list, connection.execute(work.EVERYTHING)))}


def inspect(connection: psycopg.Connection) -> Line:
    line: Line = read_tables(connection) | {"sequences": {}}
    for field, (sequence, table) in SEQUENCES.items():
        [[stored]] = connection.execute(f"SELECT coalesce(max(id), 0) FROM {table}")
        [[following]] = connection.execute(f"SELECT nextval('{sequence}')")
        line["sequences"][field] = {"stored": stored, "next": following}
    line["probes"] = [outcome(connection, sql) for sql in KEY_PROBES]
    return line


def restore(program: str, target: Target, hosts: int, segments_per_host: int) -> Line:
    at = ["--at", datetime.fromtimestamp(target.at, UTC).isoformat(" ")] if target.at else []
    name = " ".join([f"restore of {target.archive.name} onto {hosts} x {segments_per_host}", *at])
    line: Line = {"client": name, "began": now(), "earliest": target.earliest, "latest": target.latest}
    with Cluster(hosts=hosts, segments_per_host=segments_per_host, program=program) as cluster:
        done = cluster.command("restore", "--from", str(target.archive), *at)
        if done.returncode:
            return line | {"failure": done.stderr}
        try:
            with cluster.connect() as connection:
                line |= inspect(connection)
        except psycopg.Error as error:
            line["failure"] = str(error)
        if panic := re.search(r"panicked at .*\n.*", cluster.logs()):
            line["failure"] = panic[0]
    return line
