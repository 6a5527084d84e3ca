"""A transaction has written 240 files of 1,000 columns to a segment that holds as many already, on links of 8 Mbit/s, and the mirror fails.

An open transaction must outlast that. Instead the new mirror fetches the manifest and the write set over the same link, and is dropped as
stalled after 3 s though it is receiving all the while. So is each one after it, until all are shunned and the COMMIT gets 57P03.
"""

import os
import signal
import threading

import rig
from _machines import Machines, sh

COLUMNS, TABLES = 1000, 240


def fill():
    for first in range(0, TABLES, 80):
        db.execute(f"INSERT INTO wide (k, day) SELECT 1, generate_series({first}, {first + 79})")


def write_a_little():
    while not has_ended.wait(0.2):
        machines.attempt("INSERT INTO t VALUES (1)")


with Machines() as machines:
    db, has_ended = machines.connect(), threading.Event()
    columns = ", ".join(f"c{n} bigint DEFAULT {n + 1}000000007" for n in range(COLUMNS))
    db.execute(f"CREATE TABLE wide (k int, day int, {columns}) DISTRIBUTED BY (k) PARTITION BY RANGE (day) (START (0) END ({TABLES}) EVERY (1))")
    db.execute("CREATE TABLE t AS SELECT 1 AS k DISTRIBUTED BY (k)")
    [(segment,)] = rig.attempt(db, "SELECT gp_segment_id FROM t")
    fill()
    db.execute("BEGIN")
    fill()
    if not machines.await_health():
        rig.undecided("the cluster was not healthy before the fault")
    [mirror] = [it for it in machines.status()["processes"] if (it["role"], it["segment"]) == ("mirror", segment)]

    for name in machines.names:
        sh(*machines.on(name), *"tc qdisc add dev eth0 root tbf rate 8mbit burst 16k latency 50ms".split())
    os.kill(mirror["pid"], signal.SIGSTOP)
    threading.Thread(target=write_a_little, daemon=True).start()
    answer = rig.attempt(db, "COMMIT")
    has_ended.set()
    os.kill(mirror["pid"], signal.SIGKILL)
    if answer not in ("COMMIT", "57P03"):
        rig.undecided(f"the COMMIT gave {answer}")
    rig.verdict(answer != "COMMIT", f"after the loss of one mirror, the COMMIT gave {answer}")
