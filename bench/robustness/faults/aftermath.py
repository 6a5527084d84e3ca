"""Reads every segment's copy of each replicated table. An ordinary query reads only one, so the others could differ unseen."""

import psycopg
from promises.check import ALLOWED, PROMISED_RECOVERY

from .rig import Stuck, wait_for

TABLES = "SELECT localoid::regclass::text, numsegments FROM gp_distribution_policy WHERE policytype = 'r'"
CHECKSUM = "md5(string_agg(t::text, ' ' ORDER BY t::text))"

Copies = dict[str, list[list[object]]]


def read_at_one_snapshot(dsn: str) -> Copies:
    with psycopg.connect(dsn) as session:
        session.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        session.execute(f"SET statement_timeout = '{PROMISED_RECOVERY}s'")

        def read(table: str, segment: int) -> list[object]:
            [row] = session.execute(f"SELECT count(*), {CHECKSUM} FROM {table} t WHERE gp_segment_id = {segment}")
            return list(row)

        return {table: [read(table, segment) for segment in range(width)] for table, width in session.execute(TABLES).fetchall()}


def read_copies(dsn: str) -> Copies:
    """The count and the checksum of each copy. It tries again after an error that a client would."""

    def attempt() -> Copies | None:
        try:
            return read_at_one_snapshot(dsn)
        except psycopg.Error as error:
            if error.sqlstate not in ALLOWED:
                raise
            return None

    copies = wait_for(attempt, PROMISED_RECOVERY, every=0.5)
    if not copies:
        raise Stuck("no replicated table could be read")
    return copies
