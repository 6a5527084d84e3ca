# An upsert on a live segment is refused while another segment is down

- **Found by** an independent test of the release 8069c2e0.
- **How it shows.** With both copies of segment 3 down, an upsert, a MERGE or a look-up of two keys on segment 0 gets 57P03. Statements by `key = constant` go on.
- **Cause.** `stored_locus` narrows a scan to one segment only for `key = constant`. IN, and the join of ON CONFLICT or MERGE, ask every segment.
- **Also.** A plan ran on one segment or on all. So an INSERT of two rows was refused too, and so was the check of its key.
- **Fix.** While a segment has no primary, `planner/src/outage` tries to prove from a statement's constants that none of that segment's rows can matter. It then plans without relays and exchanges, and the job names the segment as absent.
  A row that would be sent there fails the statement with 57P03. The check of a key that holds the distribution key asks only the segments that the transaction wrote.
- **Rejected.** Direct dispatch for IN and joins. It helps only if all keys share one segment, and would change the plans of a healthy cluster.
- **Tests.** The reproduction of this name, and `failover/a-statement-runs-without-a-lost-segment-only-if-it-needs-none-of-it.py`.
- **Cost.** A new field in a job, so it begins at cluster version 5.
- **Not covered.** Keys that are known only as the statement runs, such as those of a COPY or of another table's rows. The columns of a composite key are combined in every way, so a list of such keys may be refused needlessly.
