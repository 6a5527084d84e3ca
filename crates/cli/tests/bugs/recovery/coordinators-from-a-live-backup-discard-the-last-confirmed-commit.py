"""The coordinators' folders are backed up while they run. A row is committed, every host stops at once, and the three folders are put back.

The cluster must refuse to answer, and keep the row until the latest logs are back. Instead it started with no alarm, and both copies discarded the row.
"""

import os
import shutil
import signal

import rig
from _hosts import ask, start
from _lost_logs import PATIENCE, await_status, stop

HOSTS = ("h0", "h1", "h2", "h3")

with rig.Cluster(segments_per_host=1) as cluster:
    cluster.heal()
    db = cluster.connect()
    db.execute("CREATE TABLE payment AS SELECT 1 AS id DISTRIBUTED BY (id)")
    everyone = cluster.processes()
    coordinators = [process for process in everyone if process["role"] in ("coordinator", "standby")]
    for process in coordinators:
        # A copy of a file that is being written may be torn, and would then be refused for that.
        cluster.signal([process], signal.SIGSTOP)
        shutil.copyfile(f"{process['dir']}/raft.redb", cluster.dir / f"{process['host']}.backup")
        cluster.signal([process], signal.SIGCONT)
    db.execute("INSERT INTO payment VALUES (2)")
    stop(cluster, everyone)

    def put_in_place(suffix, kept_as):
        for process in coordinators:
            os.rename(f"{process['dir']}/raft.redb", cluster.dir / f"{process['host']}.{kept_as}")
            os.rename(cluster.dir / f"{process['host']}.{suffix}", f"{process['dir']}/raft.redb")
        start(cluster, *HOSTS)

    put_in_place("backup", kept_as="latest")
    if not await_status(cluster, "has lost commits"):
        rig.verdict(True, f"two rows were confirmed, and the old logs count {ask(cluster, 'SELECT count(*) FROM payment')}")
    cluster.command("down")
    put_in_place("latest", kept_as="refused")
    count = ask(cluster, "SELECT count(*) FROM payment", PATIENCE)
    rig.verdict(count != [(2,)], f"two rows were confirmed, and with the latest logs back the count gives {count}")
