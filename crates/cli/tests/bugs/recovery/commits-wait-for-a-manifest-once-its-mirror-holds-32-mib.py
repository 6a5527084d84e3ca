"""A new mirror is fetching a manifest that takes many minutes, while commits that each touch thousands of partitions go on.

No commit should wait for that manifest. But the mirror keeps in memory those that it cannot yet apply, and at 32 MiB of them the next one waits.
Only the primary's replies are throttled here, so that the commits themselves are quick.
"""

import os
import re
import signal
import subprocess
import threading

import rig
from _machines import Machines, sh

COLUMNS, TABLES, DAYS, COMMITS = 1000, 240, 3650, 60
# It takes less to replace a mirror.
TIMEOUT = 10
THROTTLE = """qdisc add dev eth0 root handle 1: htb
class add dev eth0 parent 1: classid 1:2 htb rate 400kbit
qdisc add dev eth0 parent 1:2 handle 2: tbf rate 400kbit burst 4k limit 60k
filter add dev eth0 parent 1: protocol ip u32 match ip sport {} 0xffff flowid 1:2
"""

with Machines() as machines:
    db = machines.connect()
    # This primary shares its machine with the leader, so its heartbeats are not throttled.
    leader = machines.leader()
    [primary] = [it for it in machines.status()["processes"] if (it["role"], it["host"]) == ("primary", leader)]
    db.execute("CREATE TABLE keys AS SELECT generate_series(1, 100) AS k DISTRIBUTED BY (k)")
    [(key,)] = rig.attempt(db, f"SELECT min(k) FROM keys WHERE gp_segment_id = {primary['segment']}")
    columns = ", ".join(f"c{n} bigint DEFAULT {n + 1}000000007" for n in range(COLUMNS))
    daily = "DISTRIBUTED BY (k) PARTITION BY RANGE (day) (START (0) END ({}) EVERY (1))"
    db.execute(f"CREATE TABLE wide (k int, day int, {columns}) {daily.format(TABLES)}; CREATE TABLE t (k int, day int, n int) {daily.format(DAYS)}")
    for first in range(0, TABLES, 80):
        db.execute(f"INSERT INTO wide (k, day) SELECT {key}, generate_series({first}, {first + 79})")
    db.execute(f"INSERT INTO t SELECT {key}, n / 100, n % 100 FROM generate_series(0, {DAYS * 100 - 1}) n")
    [mirror] = [it for it in machines.status()["processes"] if (it["role"], it["segment"]) == ("mirror", primary["segment"])]

    listeners = subprocess.check_output([*machines.on(leader), "ss", "-ltnp"], text=True)
    port = re.search(rf":(\d+) .*pid={primary['pid']},", listeners)[1]
    sh(*machines.on(leader), "tc", "-batch", "-", input=THROTTLE.format(port), text=True)
    os.kill(mirror["pid"], signal.SIGSTOP)
    for n in range(COMMITS):
        answers = []
        commit = threading.Thread(target=lambda: answers.append(rig.attempt(db, f"DELETE FROM t WHERE k = {key} AND n = {n}")), daemon=True)
        commit.start()
        commit.join(TIMEOUT)
        if is_held := answers != [f"DELETE {DAYS}"]:
            break
    rig.verdict(is_held, f"within {TIMEOUT} s, commit {n + 1} gave {answers}")
