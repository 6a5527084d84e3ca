"""On 16 segments or more, `fact JOIN dimension ORDER BY fact.column LIMIT n` returned some rows twice and left out others, in half of its runs.
The dimension's table is to be packed and broadcast, but cannot be, since one of its texts has 160 bytes.

Promise: a result equals a single node's, whichever rules fire. Control: the same query with `top_n_pruning` disabled.
"""

import rig

RUNS = 40
QUERY = "SELECT s.id, s.amount, c.city FROM shipment s JOIN customer c ON c.id = s.customer_id ORDER BY s.amount DESC, s.id LIMIT 100"

with rig.Cluster(hosts=4, segments_per_host=4) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE customer (id int, city text) DISTRIBUTED BY (id)")
    session.execute("INSERT INTO customer SELECT n, CASE n WHEN 777 THEN repeat('address unknown ', 10) ELSE 'city ' || n % 300 END FROM generate_series(1, 400000) n")
    session.execute("CREATE TABLE shipment (id bigint, customer_id int, amount numeric(10, 2)) DISTRIBUTED BY (id)")
    session.execute("INSERT INTO shipment SELECT n, 1 + n * 7919 % 400000, n * 104729 % 1000003 / 100.0 FROM generate_series(1::bigint, 4000000) n")
    session.execute("ANALYZE")
    # Each run must be computed, as it would be after any write.
    session.execute("SET ledgerline.reuse = 'check'")

    session.execute("SET ledgerline.disabled_rules = 'top_n_pruning'")
    expected = rig.attempt(session, QUERY)
    if len(set(expected)) != 100 or any(rig.attempt(session, QUERY) != expected for _ in range(3)):
        rig.undecided(f"the control gave {expected!s:.200}")
    session.execute("RESET ledgerline.disabled_rules")

    fired = " ".join(line for (line,) in session.execute(f"EXPLAIN (ANALYZE, RULES) {QUERY}"))
    if "table_broadcast_fallback" not in fired:
        rig.undecided("the packed table was not given up")

    wrong = [got for got in (rig.attempt(session, QUERY) for _ in range(RUNS)) if got != expected]
    rig.verdict(wrong, f"{len(wrong)} of {RUNS} runs were wrong, as in {wrong[:1]!s:.200}")
