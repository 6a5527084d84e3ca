"""`status` in a host's folder must answer while a data disk does not, also when it has to measure the disks itself.

Promise: `status --json` also works while hosts are down.
"""

import select
import subprocess
import tempfile
from pathlib import Path

import rig
from _disk_hosts import restart_on_disks
from _loop_disks import dead_server

with tempfile.TemporaryDirectory() as folder, rig.Cluster(hosts=2, segments_per_host=1) as cluster:
    (disk := Path(folder, "disk")).mkdir()
    restart_on_disks(cluster, "h1", [disk])
    cluster.command("down")
    with dead_server(disk):
        # It is not waited for, since a call to the disk cannot always be interrupted.
        status = subprocess.Popen([rig.BINARY, "status", "--json", "--dir", cluster.dir / "h1"], stdout=subprocess.PIPE)
        answers = select.select([status.stdout], [], [], 90)[0] and status.stdout.read(1) == b"{"
        status.kill()
rig.verdict(not answers, "status answers" if answers else "status has not answered")
