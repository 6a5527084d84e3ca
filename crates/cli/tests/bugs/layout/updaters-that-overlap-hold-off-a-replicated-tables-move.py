"""One client updates two rows of a replicated table on two connections, in transactions of twelve seconds that overlap. A host is added, but the table gets no copy there while it goes on.

Promise: docs/growth.md: tables "spread over the new number of segments by themselves".
Cause: `settle_copies` in crates/session/src/spreading/replicated.rs must lock out UPDATE and DELETE, and the open one waits for the one that is locked out.
Control: the table reaches the new host once the updaters stop.
"""

import itertools
import time

import rig

OVERLAP_SECONDS = 6
TURNS = 5

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, *writers = (cluster.connect() for _ in range(3))
    db.execute("CREATE TABLE rate (id int PRIMARY KEY, value int) DISTRIBUTED REPLICATED; INSERT INTO rate VALUES (0, 0), (1, 0)")
    turns = itertools.cycle(enumerate(writers))

    def take_turn():
        """One writer commits and begins again, while the other's transaction stays open."""
        row, writer = next(turns)
        writer.execute("COMMIT")
        writer.execute(f"BEGIN; UPDATE rate SET value = value + 1 WHERE id = {row}")

    def is_wide():
        return db.execute("SELECT numsegments FROM gp_distribution_policy WHERE localoid = 'rate'::regclass").fetchone() == (4,)

    take_turn()
    take_turn()
    cluster.options[cluster.options.index("--hosts") + 1] = "4"
    cluster.up()
    for _ in range(TURNS):
        take_turn()
        time.sleep(OVERLAP_SECONDS)
    has_moved = is_wide()

    for writer in writers:
        writer.execute("COMMIT")
    if not rig.processes.wait_for(is_wide, 120, every=0.5):
        rig.undecided("it stays narrow without updaters too")
    rig.verdict(not has_moved, f"beside the updaters, the table {'reached' if has_moved else 'did not reach'} the new host")
