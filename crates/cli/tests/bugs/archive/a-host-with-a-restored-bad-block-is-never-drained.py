"""A restore brings one file with a bad block. Both copies of its segment are then "catching up" for good, so `drain` of their host never ends.
`status` says that the segment would not survive that host's loss, though it does. A follower gets such a file too, and cannot drop its table.

Promise: a cluster is drained and upgraded in service (docs/upgrading.md), and a file that is archived with its damage "holds up nothing else" (docs/backup.md).
Cause: `finish_remains` leaves the file awaiting a repair that no copy can supply. A copy that awaits one is never whole, so no drain hands its role over.
Control: with CONTROL set, no block is damaged.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder:
    with rig.Cluster(hosts=2, segments_per_host=1) as old:
        old.connect().execute("CREATE TABLE entry AS SELECT id, md5(id::text) FROM generate_series(1, 100000) AS id DISTRIBUTED BY (id)")
        copies = old.processes(segment=1)
        old.command("down")
        for copy in [] if "CONTROL" in os.environ else copies:
            path = max(Path(copy["dir"], "files").iterdir(), key=lambda path: path.stat().st_size)
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 0xFF
            path.write_bytes(content)
        old.options += ["--archive", f"{folder}/a"]
        old.up()
        if not rig.processes.wait_for(lambda: (done := old.command("backup")).returncode == 0 or "no sound form" in done.stderr, 120, every=1):
            rig.undecided("the file was not archived")
    with rig.Cluster(hosts=3, segments_per_host=1) as new:
        new.command("restore", "--from", f"{folder}/a", "--follow").check_returncode()
        [primary] = new.processes(role="primary", segment=1)
        for command in ("drain", "--host", primary["host"]), ("undrain", "--host", primary["host"]), ("rebalance",):
            try:
                done = new.command(*command, timeout=90)
            except subprocess.TimeoutExpired as expired:
                rig.verdict(True, f"the {command[0]} has not ended: {expired.stdout}")
            if done.returncode:
                rig.verdict(True, done.stderr or done.stdout)
        would_survive = rig.processes.wait_for(lambda: new.status().get("would_not_survive") == [], 60, every=1)
        status = new.status()
        rig.verdict(not would_survive or status["healthy"], f"healthy: {status['healthy']}; it would not survive {status.get('would_not_survive')}")
