"""A copy of a host's folder must not start on the original's data disks. A folder that was moved must, and so must a copy with disks of its own.

Promise: no two processes ever share a copy of a segment.
"""

import subprocess
import tempfile
from pathlib import Path

import rig
from _disk_hosts import host_command, restart_on_disks


def start(folder, disks=()):
    """The host's first words. It is stopped again."""
    with subprocess.Popen(host_command(folder, "h1", disks), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as host:
        words = host.stdout.readline()
        host.terminate()
        return words


def expect(words, said):
    if words not in said:
        rig.verdict(True, f"the host should have said `{words}`, and said: {said}")


with tempfile.TemporaryDirectory() as scratch, rig.Cluster(hosts=2, segments_per_host=1) as original:
    disk, disks_copy, copy, moved = (Path(scratch, name) for name in ("disk", "disks-copy", "copy", "moved"))
    disk.mkdir()
    restart_on_disks(original, "h1", [disk])
    original.connect().execute("CREATE TABLE payment AS SELECT generate_series(1, 1000) AS id DISTRIBUTED BY (id)")
    original.command("down")
    subprocess.run(["cp", "-a", original.dir, copy], check=True)
    subprocess.run(["cp", "-a", disk, disks_copy], check=True)

    expect("belongs to the host in", start(copy))
    expect("belongs to the host in", start(copy, [disk]))
    # Release 0.5 named no owner.
    (disk / "owner").unlink()
    expect("is a copy of the folder", start(copy))
    expect("is running", start(copy, [disks_copy]))
    original.dir.rename(moved)
    expect("is running", start(moved))
    moved.rename(original.dir)
    original.heal()
    count = rig.attempt(original.connect(), "SELECT count(*) FROM payment")
rig.verdict(count != [(1000,)], f"the original's count gives {count}")
