"""Two clients write to a replicated table in transactions of six seconds, which overlap. A host is added, but the table gets no copy there while they go on.
Nor does a log of rejected rows that they write to reach that host. So `rebalance` does not return.

Promise: docs/growth.md: tables "spread over the new number of segments by themselves".
Cause: `change_width` in crates/session/src/spreading/mod.rs needs a moment without writers for these two kinds, and waits at most 2 s for one.
Control: both reach the new host once the writers stop, after half a minute.
"""

import itertools
import time

import rig

NARROW = "SELECT localoid::regclass::text FROM gp_distribution_policy WHERE numsegments < 4"
OVERLAP_SECONDS = 3
TURNS = 10

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, *writers = (cluster.connect() for _ in range(3))
    db.execute("CREATE TABLE depot (id int) DISTRIBUTED REPLICATED; CREATE TABLE scan (id int) DISTRIBUTED BY (id)")
    with db.cursor().copy("COPY scan FROM STDIN LOG ERRORS SEGMENT REJECT LIMIT 5 ROWS") as copy:
        copy.write("bad\n")
    turns = itertools.cycle(writers)

    def take_turn():
        """One writer commits and begins again, while the other's transaction stays open."""
        writer = next(turns)
        writer.execute("COMMIT")
        writer.execute("BEGIN; INSERT INTO depot VALUES (1); INSERT INTO scan_errors (relname) VALUES ('scan')")
        time.sleep(OVERLAP_SECONDS)

    def narrow():
        return {name for (name,) in db.execute(NARROW)} & {"depot", "scan_errors"}

    take_turn()
    cluster.options[cluster.options.index("--hosts") + 1] = "4"
    cluster.up()
    for _ in range(TURNS):
        take_turn()
    left = narrow()

    for writer in writers:
        writer.execute("COMMIT")
    if not rig.processes.wait_for(lambda: not narrow(), 120, every=0.5):
        rig.undecided(f"{narrow()} stay narrow without writers too")
    rig.verdict(left, f"beside the writers, these did not reach the new host: {sorted(left)}")
