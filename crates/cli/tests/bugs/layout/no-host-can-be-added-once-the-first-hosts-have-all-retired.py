"""Once the hosts with which a cluster began have all been replaced, no host can be added to it.

`up --hosts 4` puts the new host in the layout and reports success. But that host never learns where the cluster is, so `rebalance` never ends and the cluster stays unhealthy.
Nor does `down` stop it. docs/deploy.md mentions that a host with an empty folder needs one of the file's hosts, but `retire` takes the last of them away without a word.

Promise: docs/growth.md: "Hosts can be added and retired while the cluster reads, loads and updates", and "For a cluster made by `up`, ask for more hosts".
Cause: crates/cli/src/host/mod.rs, `discovery::await_being_added` asks only the hosts of the configuration file. crates/cli/src/grow.rs, `add_hosts` gives the new folder no layout.
Control: with CONTROL=1 one of the first hosts stays, and a later one is retired in its place. The new host then joins within seconds.
"""

import os
from contextlib import suppress
from pathlib import Path

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    cluster.options[1] = "4"
    for host in "h0", "h1", "h3" if "CONTROL" in os.environ else "h2":
        cluster.up()
        if cluster.command("rebalance", "--timeout", "90").returncode or cluster.command("retire", "--host", host, "--timeout", "120").returncode:
            rig.undecided(f"{host} was not replaced")
    cluster.up()
    moved = cluster.command("rebalance", "--timeout", "90")
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if {b"--join", bytes(cluster.dir / "h6")} <= {*(process / "cmdline").read_bytes().split(b"\0")}:
                cluster.signal([{"pid": int(process.name), "role": "host"}])
    rig.verdict(moved.returncode, moved.stderr or "the new host has joined")
