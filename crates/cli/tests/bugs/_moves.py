"""For the reproductions that move a coordinator."""

import time
from contextlib import suppress
from pathlib import Path

import rig


def await_exit(processes, seconds=30):
    def is_running(process):
        with suppress(OSError):
            return Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()[0] != "Z"

    deadline = time.monotonic() + seconds
    while any(map(is_running, processes)) and time.monotonic() < deadline:
        time.sleep(0.01)


def await_rows(cluster, sql, seconds=61):
    """Asks all four hosts of a cluster with one segment on each, since the DSN names only the first three. Returns the rows, or the last failure."""
    got = "no login"
    deadline = time.monotonic() + seconds
    while not isinstance(got, list) and time.monotonic() < deadline:
        time.sleep(0.5)
        with suppress(rig.psycopg.OperationalError):
            with cluster.connect(host=",".join(["127.0.0.1"] * 4), port="11000,11013,11026,11039", connect_timeout=2) as connection:
                got = rig.attempt(connection, sql)
    return got
