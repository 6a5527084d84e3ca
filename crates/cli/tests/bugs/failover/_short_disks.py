"""Reads the past while another program fills one host's disk."""

import os
import shutil
import time

import rig
from _disks import small_disks
from _room import DISK_MIB, shed_on_primary

ALL = [(20000,)]


def insist(db, sql, seconds):
    deadline = time.monotonic() + seconds
    while (got := rig.attempt(db, sql)) != ALL and time.monotonic() < deadline:
        time.sleep(1)
    return got


def read_the_past(is_loaded):
    with rig.Cluster(hosts=4, segments_per_host=1) as cluster, small_disks(cluster, DISK_MIB if is_loaded else 600) as disks:
        db = cluster.connect()
        db.execute("CREATE TABLE invoice AS SELECT n, md5(n::text) FROM generate_series(1, 20000) n; CREATE TABLE payment AS TABLE invoice")
        time.sleep(1)
        past = f"SELECT count(*) FROM invoice FOR SYSTEM_TIME AS OF '{db.execute('SELECT now()::text').fetchone()[0]}'"
        time.sleep(1)
        db.execute("DELETE FROM invoice WHERE n > 5; DROP TABLE payment")
        time.sleep(8)
        if rig.attempt(db, past) != ALL:
            rig.undecided("the past could not be read before the fault")
        filler = disks[3] / "filler"
        if is_loaded:
            shed_on_primary(cluster, db, disks, 3, awaits_mirror=False)
        else:
            with open(filler, "wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disks[3]).free - (130 << 20))
        time.sleep(5)
        during, undrop, is_healthy = insist(db, past, 65), rig.attempt(db, "UNDROP TABLE payment"), cluster.status()["healthy"]
        filler.unlink()
        if insist(db, past, 60) != ALL:
            rig.undecided("the past did not come back, so no copy may have had it")
    rig.verdict(during != ALL, f"70 s after one disk ran short, AS OF gave {during} and UNDROP {undrop}, with healthy {is_healthy}; with room again, AS OF gave every row")
