"""Commits many files of 1,000 columns to one segment, on links of 8 Mbit/s, just as its mirror is paused. It takes root."""

import os
import signal
import threading

import rig
from _machines import Machines, sh

COLUMNS = 1000


def commit_as_the_mirror_fails(old_files, new_files, has_other_writer):
    """Returns the tag or the SQLSTATE of the COMMIT."""

    def fill(files):
        for first in range(0, files, 80):
            db.execute(f"INSERT INTO wide (k, day) SELECT 1, generate_series({first}, {min(first + 80, files) - 1})")

    def write_a_little():
        while has_other_writer and not has_ended.wait(0.2):
            machines.attempt("INSERT INTO t VALUES (1)")

    with Machines() as machines:
        db, has_ended = machines.connect(), threading.Event()
        columns = ", ".join(f"c{n} bigint DEFAULT {n + 1}000000007" for n in range(COLUMNS))
        db.execute(f"CREATE TABLE wide (k int, day int, {columns}) DISTRIBUTED BY (k) PARTITION BY RANGE (day) (START (0) END ({new_files}) EVERY (1))")
        db.execute("CREATE TABLE t AS SELECT 1 AS k DISTRIBUTED BY (k)")
        [(segment,)] = rig.attempt(db, "SELECT gp_segment_id FROM t")
        fill(old_files)
        db.execute("BEGIN")
        fill(new_files)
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
        return answer
