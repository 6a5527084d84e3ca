"""A correlated subquery that can fail compares every inner row with every outer one, if its statement also reads a table with a policy.

Control: the same role and queries on a copy of the table without a policy. The role must log in, since nothing is hidden from a superuser's session.
"""

import rig

QUERIES = [
    "SELECT sum((SELECT sum(a.rate / b.pack) FROM rate a JOIN rate b ON a.id = b.id WHERE a.k = s.k AND (b.lo = s.id OR b.lo < s.t))) FROM {} s",
    "SELECT sum((SELECT sum(rate / pack) FROM rate r WHERE r.rate / s.q > s.amount AND r.k = s.k - 1)) FROM {} s",
    "SELECT sum((SELECT sum(a.rate / b.pack) FROM rate a JOIN rate b ON a.id = b.id WHERE a.k = s.k AND b.name LIKE '%' || s.code || '7')) FROM {} s",
]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    cluster.connect().execute("""CREATE ROLE clerk LOGIN PASSWORD 'clerk';
        CREATE TABLE open AS SELECT i id, i % 20000 k, i % 50 t, (i % 1000)::numeric(10, 2) amount, i % 7 + 1 q, (i % 900)::text code FROM generate_series(1, 100000) i;
        CREATE TABLE rate AS SELECT i id, i % 20000 k, (i % 9 + 1)::numeric(8, 2) rate, i % 5 + 1 pack, i * 2 lo, 'n' || i AS name FROM generate_series(1, 60000) i;
        CREATE TABLE guarded AS TABLE open; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY everyone ON guarded USING (t >= 0);
        GRANT SELECT ON open, guarded, rate TO clerk; ANALYZE""")
    clerk = cluster.connect(user="clerk", password="clerk")
    controls = [rig.attempt_within(20, cluster, clerk, sql.format("open")) for sql in QUERIES]
    if any(isinstance(it, str) for it in controls):
        rig.undecided(f"the controls gave {controls}")
    outcomes = [rig.attempt_within(20, cluster, clerk, sql.format("guarded")) for sql in QUERIES]
    rig.verdict(outcomes != controls, f"within 20 s of processor time each: {outcomes}, and without the policy {controls}")
