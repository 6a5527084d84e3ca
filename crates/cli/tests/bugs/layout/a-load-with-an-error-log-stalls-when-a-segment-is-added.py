"""A host is added with a segment while a COPY with LOG ERRORS is under way. The load should finish, and not stand still for a minute
and then fail with 40001.
Cause: the check of the log (crates/dispatch/src/copy_files.rs) gave an interruption, so the round was run again, though no attempt could succeed.
"""

import time

import _machines
import psycopg
import rig

TIMEOUT = 45
ROWS = 1000
COPY = "COPY t FROM STDIN LOG ERRORS SEGMENT REJECT LIMIT 5 ROWS"

with _machines.Machines("abc", spare="d") as cluster:
    cluster.start("d", "--join")
    admin, loader = cluster.connect(), cluster.connect()
    admin.execute("CREATE TABLE t (n int) DISTRIBUTED BY (n)")
    with loader.cursor().copy(COPY) as copy:
        copy.write("bad\n")
    # Short rounds stand for a load of gigabytes.
    loader.execute("SET ledgerline.load_round_bytes = 4096")
    outcome = "done"
    try:
        with loader.cursor().copy(COPY) as copy:
            admin.execute(f"SELECT gp_add_host('d', '{_machines.address('d')}', 5432, 1)")
            if not cluster.await_health():
                rig.undecided("the new host did not join")
            began = time.monotonic()
            for _ in range(100):
                copy.write("1\n" * ROWS)
    except psycopg.Error as error:
        outcome = error.sqlstate
    took = time.monotonic() - began
    (rows,) = admin.execute("SELECT count(*) FROM t").fetchone()
    rig.verdict(took > TIMEOUT or outcome != "done" or rows != 100 * ROWS, f"the load gave {outcome} after {took:.0f} s, and left {rows} rows")
