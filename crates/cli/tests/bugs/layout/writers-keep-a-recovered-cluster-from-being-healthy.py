"""Both homes of a segment are lost in turn, so that a stand-in becomes its primary. Then both return, while a transaction has written.

Every process is up and every segment has two whole copies, so the cluster should be healthy. But one home waits for a switchover, which waits
for the writer, and is called `syncing` meanwhile. Writers that overlap have the same effect, for as long as they go on.
"""

import time

import rig


def copies():
    return [p for p in cluster.processes(segment=segment) if p["state"] == "up"]


with rig.Cluster(segments_per_host=1) as cluster:
    leader = cluster.processes(role="coordinator")[0]["host"]
    db = cluster.connect(on=leader)
    db.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) n")
    for segment in range(4):
        homes = {p["host"] for p in copies()}
        if "h3" in homes and leader not in homes:
            break
    else:
        rig.missed("the leader shares each of h3's segments")
    for host in sorted(homes, reverse=True):
        cluster.signal(cluster.processes(host=host))
        deadline = time.monotonic() + 90
        while len(copies()) < 2 or rig.attempt(db, "INSERT INTO t SELECT generate_series(1, 1000)") != "INSERT 0 1000":
            assert time.monotonic() < deadline, "no stand-in took over"
            time.sleep(0.5)
    db.execute("BEGIN")
    db.execute("INSERT INTO t SELECT generate_series(1, 1000)")
    is_healthy = cluster.heal(30)
    waiting = [f"{p['role']} {p['segment']} on {p['host']} is {p['state']}" for p in cluster.processes() if p["state"] != "up"]
    if rig.attempt(db, "COMMIT") != "COMMIT":
        rig.undecided("the writer was rolled back")
    began = time.monotonic()
    assert cluster.heal(), "it is not healthy without the writer either"
    rig.verdict(not is_healthy, f"beside the writer: {waiting}; healthy {time.monotonic() - began:.0f} s after its commit")
