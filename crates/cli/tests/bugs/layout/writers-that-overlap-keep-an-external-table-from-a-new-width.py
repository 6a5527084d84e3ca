"""A feed begins each transaction before it ends the last, and each exports through a writable external table. A host is added, and then
retired. The table never follows, so `rebalance` and `retire` do not return.

Promise: docs/growth.md: tables "spread over the new number of segments by themselves".
Cause: `redefine` in crates/session/src/spreading/mod.rs needed a moment without writers, though no export relies on the table's width.
Control: every row is exported once, also by a REPEATABLE READ transaction that is open throughout.
"""

import tempfile

import rig

EXPORT = "INSERT INTO outgoing SELECT id FROM scan"
WIDTH = "SELECT numsegments FROM gp_distribution_policy WHERE localoid = 'outgoing'::regclass"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db, old, *feeds = (cluster.connect() for _ in range(4))
    db.execute("""CREATE TABLE scan AS SELECT generate_series(1, 20) id DISTRIBUTED BY (id);
        CREATE WRITABLE EXTERNAL TABLE outgoing (id int) LOCATION ('out') FORMAT 'csv' DISTRIBUTED BY (id);
        CREATE EXTERNAL TABLE exported (id int) LOCATION ('out') FORMAT 'csv'""")
    exports = []

    def take_turn_and_ask_for(width):
        feeds.reverse()
        exports.append(feeds[0].execute(f"BEGIN; {EXPORT}"))
        feeds[1].execute("COMMIT")
        return db.execute(WIDTH).fetchone() == (width,)

    def follow(width, change):
        exports.append(old.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {EXPORT}"))
        take_turn_and_ask_for(width)
        change()
        if not rig.processes.wait_for(lambda: take_turn_and_ask_for(width), 120, every=0.5):
            rig.verdict(True, f"beside the feed, the table did not come to have {width} segments")
        exports.append(old.execute(f"{EXPORT}; COMMIT"))

    cluster.options[cluster.options.index("--hosts") + 1] = "4"
    follow(4, cluster.up)
    follow(3, lambda: cluster.command("retire", "--host", "h3", "--timeout", "5"))
    counts = db.execute("SELECT count(*) FROM exported GROUP BY id").fetchall()
    rig.verdict(counts != [(len(exports),)] * 20, f"after {len(exports)} exports, the rows are there so often: {set(counts)}")
