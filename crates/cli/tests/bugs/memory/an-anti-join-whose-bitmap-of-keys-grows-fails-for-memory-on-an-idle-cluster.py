"""NOT EXISTS against rising ids with gaps between them, on an idle cluster. The bitmap of the ids grows by copying until it is most of a segment's memory.
The query must neither fail nor be cancelled for memory and run again."""

import math

import rig

QUERY = "SELECT count(*) FROM invoice_line l WHERE NOT EXISTS (SELECT 1 FROM shipment s WHERE s.shipment_id = l.shipment_id)"
LINES, ROWS, STEP = 50_000_000, 18_000_000, 6_000_000
# The sizes that the bitmap passes through depend on the gap.
GAPS = (50, 48)


def unmatched(gap):
    """Each id is on three lines, but for 0, which is on two and has no shipment."""
    step = gap // math.gcd(gap, 26)
    return LINES - 3 * (LINES // 3 // step)


with rig.Cluster("--segment-memory", "160MiB", hosts=2, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE shipment (shipment_id bigint NOT NULL) DISTRIBUTED BY (shipment_id)")
    session.execute(
        f"CREATE TABLE invoice_line AS SELECT n / 10 AS invoice_id, n / 3 * 26 AS shipment_id FROM generate_series(1::bigint, {LINES}) n DISTRIBUTED BY (invoice_id)"
    )
    outcomes = []
    for gap in GAPS:
        session.execute("TRUNCATE shipment")
        for first in range(1, ROWS, STEP):
            session.execute(f"INSERT INTO shipment SELECT n * {gap} FROM generate_series({first}::bigint, {first + STEP - 1}) n")
        session.execute("ANALYZE")
        outcomes.append(rig.attempt(session, QUERY))
    refusals = cluster.logs().count('"error":"out of memory')
    rig.verdict(refusals or outcomes != [[(unmatched(gap),)] for gap in GAPS], f"it gave {outcomes} after {refusals} refusals")
