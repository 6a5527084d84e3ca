"""A mirror that has answered one query keeps a descriptor for each file that it read, for good, and its connections for rows for half a minute.
Cause: `Files` closed a file only when 256 were open (crates/storage/src/files.rs), and every lane had one idle timeout (crates/interconnect/src/network.rs).
"""

import os
import time

import rig

with rig.Cluster() as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t (k int, day int, x text) DISTRIBUTED BY (k) PARTITION BY RANGE (day) (START (0) END (12) EVERY (1))")
    mirrors = cluster.processes(role="mirror")

    def descriptors():
        return sum(len(os.listdir(f"/proc/{mirror['pid']}/fd")) for mirror in mirrors) / len(mirrors)

    db.execute("INSERT INTO t SELECT n, n % 12, md5(n::text) FROM generate_series(1, 600000) n")
    before = descriptors()
    db.execute("SET ledgerline.force_mirrors = on")
    db.execute("SELECT count(*) FROM t a JOIN t b USING (x)")
    busy = descriptors()
    deadline = time.monotonic() + 25
    while descriptors() > before + 8 and time.monotonic() < deadline:
        time.sleep(0.5)
    rig.verdict(descriptors() > before + 8, f"a mirror had {before:.0f} descriptors, {busy:.0f} after a query, and {descriptors():.0f} at rest")
