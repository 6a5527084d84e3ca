# An upsert on a live segment is refused while another segment is down (open)

- **Found by** an independent test of the release 8069c2e0.
- **How it shows.** With both copies of segment 3 down, an upsert, a MERGE or a look-up of two keys on segment 0 gets 57P03. Statements by `key = constant` go on.
- **Cause.** `stored_locus` narrows a scan to one segment only for `key = constant`. IN, and the join of ON CONFLICT or MERGE, ask every segment.
- **Tried.** No attempt at a fix is on record.
- **Left to try.** Derive the set of segments from a list of constant keys or rows, and dispatch only to those.
- **Test.** `failover/an-upsert-on-a-live-segment-is-refused-while-another-segment-is-down.py`, an expected failure.
