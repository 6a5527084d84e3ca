"""Two columns take their defaults from one sequence. In a driver's batch, as when run singly, a later statement must get higher numbers."""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()

    def is_in_order(batches):
        session.execute(f"SET ledgerline.batch_inserts = {batches}")
        session.execute(f"CREATE SEQUENCE s_{batches}")
        session.execute(f"CREATE TABLE t_{batches} (n int, debit int DEFAULT nextval('s_{batches}'), credit int DEFAULT nextval('s_{batches}'))")
        session.cursor().executemany(f"INSERT INTO t_{batches} (n) VALUES (%s)", [(n,) for n in range(50)])
        pairs = rig.attempt(session, f"SELECT debit, credit FROM t_{batches} ORDER BY n")
        print(f"batch_inserts = {batches}: {pairs[:3]} ...")
        return all(max(earlier) < min(later) for earlier, later in zip(pairs, pairs[1:]))

    if not is_in_order("off"):
        rig.undecided("single statements are out of order")
    in_order = is_in_order("on")
    rig.verdict(not in_order, "the numbers rise with the statements" if in_order else "a later statement has a lower number")
