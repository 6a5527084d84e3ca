"""A driver sends a batch of upserts, each of which stamps its row from a sequence and from the clock. If some keys are new and
others are not, later statements get smaller versions and earlier times than those before them. So ORDER BY version gives the
changes in another order than they were made in. In any batch, `statement_timestamp()` is the same for all the statements.

Promise: docs/loading.md, a batch does what its INSERTs would do one by one, and so gives PostgreSQL's result.
Cause: `check_feed` in crates/sql/src/feed.rs accepts `nextval` and the clock in DO UPDATE, though one statement computes all
of VALUES before any SET. It also accepts `statement_timestamp`.
Control: with `ledgerline.batch_inserts = off`, each statement's stamps are later than the last one's.
"""

from itertools import pairwise

import rig

SETUP = """
DROP TABLE IF EXISTS parcel;
CREATE TABLE parcel (id int PRIMARY KEY, version bigserial, changed timestamptz DEFAULT clock_timestamp(),
                     sent timestamptz DEFAULT statement_timestamp());
INSERT INTO parcel (id) SELECT generate_series(0, 99, 2);
"""
UPSERT = """
INSERT INTO parcel (id) VALUES (%s) ON CONFLICT (id)
DO UPDATE SET version = nextval('parcel_version_seq'), changed = clock_timestamp(), sent = statement_timestamp()
"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect(prepare_threshold=0)

    def out_of_order(batching):
        connection.execute(f"{SETUP} SET ledgerline.batch_inserts = {batching}", prepare=False)
        connection.cursor().executemany(UPSERT, [(number,) for number in range(100)])
        rows = connection.execute("SELECT version, changed, sent FROM parcel ORDER BY id").fetchall()
        return [sum(later <= earlier for earlier, later in pairwise(column)) for column in zip(*rows, strict=True)]

    if any(out_of_order("off")):
        rig.undecided("the control is out of order")
    counts = out_of_order("DEFAULT")
    rig.verdict(any(counts), f"statements whose version, clock and statement time are not after the last one's: {counts}")
