"""A cluster begins on three hosts of one rack, and grows into two more racks. It outlives the loss of the first rack. New machines are then started under the same names.

They do not join it, but elect a leader of their own, with an empty log. That one refuses clients, yet the surviving hosts obey it, and stop their copies
as fast as the real leader has them started. So every query gives 57P03 for as long as the new machines run, and `status` says that the log has lost commits.

Promise: docs/racks.md: "The loss of a whole rack is then one failure", and "If it is gone for good, start new machines under the same names".
Cause: crates/cli/src/host/discovery.rs: a host with an empty folder asks only the file's hosts for the layout, and those are all empty.
crates/cli/src/host/mod.rs, `follow_the_leader` takes its copies from whichever leader answers first, even one with an older layout and a log that is known to have lost commits.
Control: with CONTROL=1 one of the three keeps its disk, and all of them join.
"""

import os
import shutil
import time

import _machines
import rig

RACKS = {"a": "r0", "b": "r0", "c": "r0", "d": "r1", "e": "r1", "f": "r2", "g": "r2"}
ADDED = "defg"


class Machines(_machines.Machines):
    def configure(self, text):
        super().configure(text)
        _machines.sh(rig.BINARY, "secrets", "--config", self.file, *(f"--also-named={_machines.address(name)}" for name in ADDED), capture_output=True)


with Machines("abc", spare=ADDED) as cluster:
    with cluster.connect() as session:
        session.execute("CREATE TABLE payment AS SELECT generate_series(1, 1000) AS id DISTRIBUTED BY (id)")
        for name in ADDED:
            cluster.start(name, "--join")
            session.execute(f"SELECT gp_add_host('{name}', '{_machines.address(name)}', 5432, 1)")
    told = cluster.command("rebalance", "--timeout=150", *(f"--rack={name}={rack}" for name, rack in RACKS.items()), timeout=200)
    if told.returncode or not _machines.eventually(lambda: cluster.status("g").get("would_not_survive") == [], 60):
        rig.undecided(f"the cluster would not survive the loss of a rack: {told.stderr}")
    dsn = cluster.status("g")["dsn"]
    coordinators = sorted((name for name in RACKS if _machines.address(name) in dsn), key=lambda name: dsn.index(_machines.address(name)))

    def count():
        return cluster.attempt("SELECT count(*) FROM payment", on=coordinators)

    for name in "abc":
        cluster.stop(name)
    if not _machines.eventually(lambda: count() == [(1000,)], 90):
        rig.undecided("the cluster did not outlive the rack")
    time.sleep(1)
    for name in "ab" if "CONTROL" in os.environ else "abc":
        shutil.rmtree(cluster.disk(name))
    for name in "abc":
        cluster.start(name)

    is_healthy = _machines.eventually(lambda: cluster.status("g").get("healthy"), 90)
    rows = count()
    rig.verdict(rows != [(1000,)] or not is_healthy, f"the table gives {rows}, and healthy is {is_healthy}")
