"""What is read from the cluster once it has recovered from a fault, for `promises/check.py` to judge."""

import psycopg
from promises.check import ALLOWED, PROMISED_RECOVERY

from .rig import Stuck, wait_for

TABLES = "SELECT localoid::regclass::text, numsegments FROM gp_distribution_policy WHERE policytype = 'r'"
CHECKSUM = "md5(string_agg(t::text, ' ' ORDER BY t::text))"
ROLE_CHANGES = 'SELECT extract(epoch FROM time)::float8, "desc" FROM gp_configuration_history WHERE time > to_timestamp(%s) ORDER BY number'


def read_at_one_snapshot(dsn: str, since: float) -> dict[str, object]:
    """An ordinary query reads only one copy of a replicated table, so the others could differ unseen."""
    with psycopg.connect(dsn) as session:
        session.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        session.execute(f"SET statement_timeout = '{PROMISED_RECOVERY}s'")

        def read(table: str, segment: int) -> list[object]:
            [row] = session.execute(f"SELECT count(*), {CHECKSUM} FROM {table} t WHERE gp_segment_id = {segment}")
            return list(row)

        copies = {table: [read(table, segment) for segment in range(width)] for table, width in session.execute(TABLES).fetchall()}
        assert copies, "the clients have a replicated table"
        return {"copies": copies, "role_changes": session.execute(ROLE_CHANGES, [since]).fetchall()}


def read_aftermath(dsn: str, since: float) -> dict[str, object]:
    """It tries again after an error that a client would."""

    def attempt() -> dict[str, object] | None:
        try:
            return read_at_one_snapshot(dsn, since)
        except psycopg.Error as error:
            if error.sqlstate not in ALLOWED:
                raise
            return None

    found = wait_for(attempt, PROMISED_RECOVERY, every=0.5)
    if not found:
        raise Stuck("no replicated table could be read")
    return found
