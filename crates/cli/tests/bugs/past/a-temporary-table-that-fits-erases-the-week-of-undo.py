"""Temporary tables that take a disk's margin, and stay, must cost no history, though lasting tables get small writes meanwhile."""

import shutil
import time

import rig
from _disks import small_disks

MARGIN_BYTES = 150 << 20

with rig.Cluster(hosts=2, segments_per_host=1) as cluster, small_disks(cluster, 600) as disks:
    db = cluster.connect()
    db.execute("CREATE TABLE feed (n int); CREATE TABLE invoice AS SELECT n, md5(n::text) FROM generate_series(1, 50000) n")
    db.execute("DROP TABLE invoice")
    while not all(any(disk.glob("*/history/*")) for disk in disks):
        time.sleep(0.5)
    for disk in disks:
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - MARGIN_BYTES - (20 << 20)))
    db.execute("CREATE TEMP TABLE scratch AS SELECT n, sha512(convert_to(n::text, 'UTF8')) FROM generate_series(1, 600000) n")
    if any(shutil.disk_usage(disk).free >= MARGIN_BYTES for disk in disks):
        rig.undecided("the temporary table left the margin free")
    for _ in range(8):
        db.execute("INSERT INTO feed VALUES (1), (2), (3)")
        time.sleep(0.5)
    back = rig.attempt(db, "UNDROP TABLE invoice"), rig.attempt(db, "SELECT count(*) FROM invoice")
rig.verdict(back[1] != [(50000,)], f"UNDROP and a count gave {back}")
