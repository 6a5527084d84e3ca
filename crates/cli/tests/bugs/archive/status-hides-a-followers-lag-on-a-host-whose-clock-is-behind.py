"""On a follower's host whose clock is ten minutes behind, `status` gives a lag of 0 s however old the data is. `gp_stat_follower` gives the true lag.

Promise: docs/second-site.md: `lag_seconds` is "The age of that moment. [...] Alert above 60."
Cause: `RestoreReport::new` in crates/cli/src/status/restore.rs subtracts the moment from the command's own clock.
Control: with CONTROL=1 no clock is set.
"""

import json
import os
import struct
import subprocess
import tempfile
import time

import _clocks
import rig

SECONDS_AHEAD = 0 if "CONTROL" in os.environ else -600

with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as first,
    _clocks.Cluster(hosts=3, segments_per_host=1, port=13000) as second,
):

    def take_the_hosts_clock():
        with second.offsets.open("r+b") as file:
            file.seek(4 * os.getpid())
            file.write(struct.pack("i", SECONDS_AHEAD))

    first.connect().execute("CREATE TABLE payment AS SELECT 1 AS id")
    if first.command("backup").returncode or second.command("restore", "--from", archive, "--follow").returncode:
        rig.undecided("the follower did not catch up")
    first.command("down")
    second.set_clock("h0", SECONDS_AHEAD)
    time.sleep(10)
    (in_view,) = second.connect(on="h0").execute("SELECT lag_seconds FROM gp_stat_follower").fetchone()
    words = [second.program, "status", "--json", "--dir", second.dir]
    in_status = json.loads(subprocess.check_output(words, env=second.env, preexec_fn=take_the_hosts_clock))["following"]["lag_seconds"]
    rig.verdict(in_status < in_view - 5, f"the view gives a lag of {in_view} s, and status then gives {in_status} s")
