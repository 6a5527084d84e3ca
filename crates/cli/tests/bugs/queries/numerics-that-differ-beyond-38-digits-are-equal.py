"""Numerics that differ only beyond their 38th digit are taken for equal, so an upsert of one changes the other's row.
Each statement must give PostgreSQL's answer, or fail with 22003.
Cause: digits beyond the 38th were read from text, but comparisons, keys and rounding ignored them.
"""

import rig

LOW, HIGH = (f"0.123456789012345678901234567890123456789{last}" for last in "12")
TRUTHS = [
    f"SELECT {LOW} < {HIGH}",
    f"SELECT count(DISTINCT x) = 2 FROM (VALUES ({LOW}), ({HIGH})) v (x)",
    f"INSERT INTO rates VALUES ({LOW}, 1); INSERT INTO rates VALUES ({HIGH}, 2) ON CONFLICT (rate) DO UPDATE SET n = 0 RETURNING n = 2",
    "SELECT floor(12345678901234567891.99999999999999999999999) = 12345678901234567891",
    "SELECT x * x * x > 1 + 3e-16 + 3e-32 FROM (SELECT '1.0000000000000001'::text::numeric AS x) s",
]

with rig.Cluster(hosts=2, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE rates (rate numeric PRIMARY KEY, n int)")
    wrong = [truth for truth in TRUTHS if [rig.attempt(db, sql) for sql in truth.split("; ")][-1] not in ([(True,)], "22003")]
    rig.verdict(wrong, "\n".join([f"{len(wrong)} of {len(TRUTHS)} are wrong", *wrong]))
