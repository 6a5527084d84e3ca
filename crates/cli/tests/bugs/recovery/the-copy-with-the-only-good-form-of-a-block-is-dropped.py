"""A segment has three copies, and one file is damaged on each. One block is bad on all three, and another only on the two that are at home.
The third copy is dropped, and with it the only good form of that second block.

Promise: docs/protocol.md: a copy is dropped only when the members have all that it has.
Cause: copies compared the ids of their damaged files, and a repair that could not make a file whole took no block at all.
"""

import signal
from pathlib import Path

import rig

ROWS = 100000


def damage(copy, *places):
    path = max(Path(copy["dir"], "files").iterdir(), key=lambda path: path.stat().st_size)
    content = bytearray(path.read_bytes())
    for place in places:
        content[int(len(content) * place)] ^= 1 + int(copy["host"][1:])
    path.write_bytes(content)


def copies(cluster):
    return [process for process in cluster.status()["processes"] if process["segment"] == 3]


with rig.Cluster(hosts=4, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(f"CREATE TABLE entry AS SELECT id, md5(id::text) AS lost, md5((-id)::text) AS kept FROM generate_series(1, {ROWS}) id DISTRIBUTED BY (id)")
    homes = copies(cluster)
    cluster.signal(cluster.processes(host="h3"), signal.SIGKILL)
    if not rig.processes.wait_for(lambda: sum(copy["state"] == "up" for copy in copies(cluster) if copy["host"] != "h3") == 2, 180, every=0.5):
        rig.undecided("no third copy was made")
    [third] = [copy for copy in copies(cluster) if copy["host"] not in [home["host"] for home in homes]]
    cluster.signal(cluster.processes(), signal.SIGKILL)
    # A file has its columns one after another, so these are blocks of `lost` and of `kept`.
    damage(third, 0.25)
    for home in homes:
        damage(home, 0.25, 0.75)
    cluster.command("down")
    cluster.up()
    if not rig.processes.wait_for(lambda: len(copies(cluster)) == 2, 180, every=0.5):
        rig.verdict(True, "the third copy is never dropped")
    rows = rig.attempt(cluster.connect(), "SELECT count(*) FROM entry WHERE kept = md5((-id)::text)")
    rig.verdict(rows != [(ROWS,)], f"the column that was whole on the third copy gives {rows}")
