"""Disks are two thirds full, which leaves a little less than one segment. `status` says that the cluster would survive any host's loss.

One host is lost. Its stand-ins fill their disks, those hosts lose their roles, further stand-ins fill further disks, and none is ever given up.
Loads fail with 53100 and small writes wait or get 57P03 meanwhile. When the host returns whole, the half-filled stand-ins stay, and so does the outage.
Promise: docs/disk.md: a stand-in that does not fit takes only the new writes.
FREE=190 is the control, in which a segment fits.
"""

import os
import shutil
import signal
import time

import rig
from _disks import small_disks

LOAD = "INSERT INTO t SELECT g, random(), random(), random(), random() FROM generate_series(1, {}) g"

with rig.Cluster(hosts=6, segments_per_host=1) as k, small_disks(k, 300) as folders:

    def free():
        return [shutil.disk_usage(folder).free >> 20 for folder in folders]

    c = k.connect()
    c.execute("CREATE TABLE t (i int, a float8, b float8, c float8, d float8) DISTRIBUTED BY (i)")
    while min(free()) > int(os.environ.get("FREE", 105)):
        c.execute(LOAD.format(1_000_000))
    print("MiB free:", free(), "would_not_survive:", k.status()["would_not_survive"])
    victims = k.processes(host="h4")
    k.signal(victims, signal.SIGSTOP)
    k.signal(victims)
    began, late = time.monotonic(), []
    while (at := time.monotonic() - began) < 95:
        small, took = rig.attempt(c, LOAD.format(100)), time.monotonic() - began - at
        load = rig.attempt(c, LOAD.format(100_000))
        print(f"{at:3.0f} s: 100 rows: {small} in {took:.1f} s; 3 MB: {load}; MiB free: {free()}", flush=True)
        late += [load] * (at > 60)
        time.sleep(5)
    healthy = k.heal(150)
    load = rig.attempt(c, LOAD.format(100_000))
    print(k.command("status").stdout.split("The latest changes")[0], "MiB free:", free())
    if not healthy:
        k.command("down")
        print("after a restart of everything: healthy", k.heal(40), rig.attempt(k.connect(), LOAD.format(100_000)), free())
    is_stopped = not any(load.startswith("INSERT") for load in late)
    rig.verdict(is_stopped or not healthy, f"loads from 60 s after one host's loss: {set(late)}; up to 150 s after its return: healthy {healthy}, a load: {load}")
