"""Clients each insert documents of 200 kB with `executemany`, at the same time. Each INSERT fits, so the gathering of batches must fail none."""

import psycopg
import rig
from _crowds import at_once, small_coordinators

CLIENTS, ROWS = 16, 40
BODY = "x" * 200_000


def insert(session, client):
    try:
        session.cursor().executemany("INSERT INTO document VALUES (%s, %s)", [(client * ROWS + n, BODY) for n in range(ROWS)])
    except psycopg.Error as error:
        return error.sqlstate
    return "ok"


with small_coordinators() as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE document (id bigint, body text)")
    outcomes = at_once(cluster, CLIENTS, insert)
    stored = rig.attempt(session, "SELECT count(*), count(DISTINCT id) FROM document")
    rig.verdict(set(outcomes) != {"ok"} or stored != [(CLIENTS * ROWS,) * 2], f"the clients got {dict(outcomes)}, and stored {stored}")
