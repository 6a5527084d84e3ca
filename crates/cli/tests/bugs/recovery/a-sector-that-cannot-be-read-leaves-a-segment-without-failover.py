"""A primary's disk cannot read one sector of one table's file, and the mirror has lost its disk.

Once the mirror has been rebuilt, it should be able to take over the segment's other tables. Instead it lacked that file for ever, and was never promoted.
Cause: a file was copied whole or not at all (crates/segment/src/salvage.rs).
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

import rig
from _machines import eventually

FILL = "CREATE TABLE {} AS SELECT i, md5(i::text) m FROM generate_series(1, 100000) g(i) DISTRIBUTED BY (i)"
COUNT = "SELECT count(*) FROM {} WHERE m = md5(i::text)"
# It fails the reads of the middle of whichever file the link in BAD_FILE leads to.
BAD_SECTOR = b"""
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t length, off_t at) {
    struct stat bad, file;
    int is_bad = !stat(getenv("BAD_FILE"), &bad) && !fstat(fd, &file) && bad.st_ino == file.st_ino;
    if (is_bad && at <= bad.st_size / 2 && bad.st_size / 2 < at + length) { errno = EIO; return -1; }
    return syscall(SYS_pread64, fd, to, length, at);
}
"""

with tempfile.TemporaryDirectory() as scratch:
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{scratch}/disk.so"], input=BAD_SECTOR, check=True)
    with rig.Cluster(hosts=5, segments_per_host=1, env={"LD_PRELOAD": f"{scratch}/disk.so", "BAD_FILE": f"{scratch}/bad"}) as cluster:
        session = cluster.connect()
        [primary] = cluster.processes(segment=3, role="primary")
        [mirror] = cluster.processes(segment=3, role="mirror")
        session.execute(FILL.format("scratch"))
        [file] = Path(primary["dir"], "files").iterdir()
        session.execute(FILL.format("events"))
        cluster.command("down")
        Path(scratch, "bad").symlink_to(file)
        shutil.rmtree(mirror["dir"])
        cluster.up()
        salvaged = {"table": "public.scratch", "segment": 3, "host": mirror["host"]}
        is_named = eventually(lambda: salvaged in cluster.status().get("damaged_tables", []), 60)
        eventually(lambda: len(list(Path(mirror["dir"]).glob("files/*"))) == 2, 30)
        cluster.signal(cluster.processes(host=primary["host"]))
        is_served = eventually(lambda: rig.attempt(cluster.connect(), COUNT.format("events")) == [(100000,)], 60)
        damaged = rig.attempt(cluster.connect(), COUNT.format("scratch"))
        seen = f"status named the table: {is_named}; the sound table was served: {is_served}; the damaged one gave {damaged}"
        rig.verdict(not is_named or not is_served or damaged != "XX001", seen)
