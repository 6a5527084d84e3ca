"""One host's disk has free bytes but no inodes. Until its roles had moved, 10 to 15 s later, every query that spilled failed with 53100.
A reader should notice no single failure, as it does not when that disk turns read-only.
Cause: `SpillArea::observe` in crates/spill/src/area.rs took every ENOSPC for the statement's own fault.
"""

import ctypes
import os

import _machines
import rig

CLONE_NEWNS = 0x20000
SPILLS = "SELECT count(*) FROM (SELECT s || s FROM t GROUP BY 1 HAVING count(*) > 1) AS twice"
if ctypes.CDLL(None).unshare(CLONE_NEWNS):
    rig.undecided("cannot make a mount namespace")
_machines.sh("mount", "--make-rprivate", "/")

with _machines.Machines("abcd", settings='segment_memory = "96MiB"') as cluster:
    disk = cluster.dir / "d"
    cluster.stop("d")
    _machines.sh("mount", "-t", "tmpfs", "-o", "size=2g,nr_inodes=5000", "tmpfs", disk)
    try:
        cluster.start("d")
        cluster.await_health()
        client = cluster.connect()
        client.execute("CREATE TABLE t AS SELECT md5(i::text) AS s FROM generate_series(1, 4000000) g(i)")
        assert rig.attempt(client, SPILLS) == [(0,)]
        if not client.execute("SELECT max(spill_bytes) FROM gp_stat_queries").fetchone()[0]:
            rig.undecided("the query does not spill")
        (disk / "other").mkdir()

        def query_with_no_inode_left():
            for _ in range(os.statvfs(disk).f_favail):
                try:
                    (disk / "other" / os.urandom(8).hex()).touch()
                except OSError:
                    break
            return rig.attempt(client, SPILLS)

        got = [query_with_no_inode_left() for _ in range(3)]
    finally:
        cluster.stop("d")
        _machines.sh("umount", "--lazy", disk)
    rig.verdict(got != [[(0,)]] * 3, f"three queries that spill got {got}")
