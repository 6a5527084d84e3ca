"""The tables of pgbench in a PostgreSQL, and a subscription that follows them."""

import psycopg

from .postgres import Server

TABLES = {
    "pgbench_accounts": "aid int PRIMARY KEY, bid int, abalance int, filler char(84)",
    "pgbench_tellers": "tid int PRIMARY KEY, bid int, tbalance int, filler char(84)",
    "pgbench_branches": "bid int PRIMARY KEY, bbalance int, filler char(88)",
    "pgbench_history": "tid int, bid int, aid int, delta int, mtime timestamp, filler char(22)",
}
BOOKS = """SELECT (SELECT count(*) FROM pgbench_history),
    (SELECT coalesce(sum(abalance), 0) FROM pgbench_accounts), (SELECT coalesce(sum(tbalance), 0) FROM pgbench_tellers),
    (SELECT coalesce(sum(bbalance), 0) FROM pgbench_branches), (SELECT coalesce(sum(delta), 0) FROM pgbench_history)"""
"""The number of pgbench's transactions, and four sums that each of those keeps equal."""


def bulk_update(accounts: int, rows: int) -> str:
    """A script for pgbench that moves money among an even number of accounts, and so leaves their sum alone."""
    update = f"UPDATE pgbench_accounts SET abalance = abalance + aid % 2 * 2 - 1 WHERE aid > :low AND aid <= :low + {rows}"
    return f"\\set low random(0, {accounts - rows})\n{update};\n"


def subscribe(source: Server, dsn: str, scale: int, conninfo: str | None = None) -> None:
    """Fills the source with `scale` times 100,000 accounts. It returns before they are copied."""
    source.pgbench("-i", "-s", scale).check_returncode()
    with psycopg.connect(source.dsn, autocommit=True) as there, psycopg.connect(dsn, autocommit=True) as here:
        there.execute("CREATE PUBLICATION bank FOR ALL TABLES")
        for table, columns in TABLES.items():
            here.execute(f"CREATE TABLE {table} ({columns})".encode())
        here.execute(f"CREATE SUBSCRIPTION bank CONNECTION '{conninfo or source.dsn}' PUBLICATION bank".encode())


def digests(dsn: str) -> list[object]:
    """For each table, its number of rows and a checksum of all their values."""
    with psycopg.connect(dsn, autocommit=True) as connection:
        found: list[object] = []
        for table, columns in TABLES.items():
            row = ", ".join(column.split()[0] for column in columns.split(", "))
            digits = f"left(translate(md5(concat_ws('|', {row})), 'abcdef', '012345'), 9)::bigint"
            found.append(connection.execute(f"SELECT count(*), sum({digits}) FROM {table}".encode()).fetchone())
        return found
