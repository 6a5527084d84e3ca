"""History must give way when a disk runs short: the oldest first, with a warning, and never a named snapshot.

Each host has a tmpfs of 200 MB, which takes root. A table is replaced until several times that has been written.
"""

import time

import rig
from _disks import small_disks

ROUNDS = 30
FILL = "INSERT INTO t SELECT n, sha256(convert_to((n + {round} * 1e6)::text, 'UTF8')) FROM generate_series(1, 500000) n"
DIGEST = "SELECT count(*), min(encode(hash, 'hex')) FROM t"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster, small_disks(cluster, 200):
    db = cluster.connect()
    db.execute("CREATE TABLE t (n int, hash bytea) DISTRIBUTED BY (n)")
    outcomes, marks = set(), []
    for number in range(ROUNDS):
        outcomes.add(rig.attempt(db, FILL.format(round=number)))
        marks.append((db.execute("SELECT clock_timestamp()::text").fetchone()[0], rig.attempt(db, DIGEST)))
        if number == 0:
            db.execute("SELECT ledgerline.keep_snapshot('first')")
        db.execute("TRUNCATE t")
        # Without history too, a table's files go only when the horizon has passed its drop.
        time.sleep(1)
    time.sleep(5)
    moments = ["first", marks[1][0], marks[-1][0]]
    named, oldest, latest = (rig.attempt(db, f"{DIGEST} FOR SYSTEM_TIME AS OF '{moment}'") for moment in moments)
    [[has_shed]] = db.execute("SELECT last_shed IS NOT NULL FROM gp_stat_history")
    has_warned = "short of room" in cluster.logs()
is_right = outcomes == {"INSERT 0 500000"} and named == marks[0][1] and latest == marks[-1][1] and "72000" in str(oldest) and has_shed and has_warned
rig.verdict(not is_right, f"loads gave {outcomes}; the named, the oldest and the latest moment gave {named}, {oldest} and {latest}; shed: {has_shed}, warned: {has_warned}")
