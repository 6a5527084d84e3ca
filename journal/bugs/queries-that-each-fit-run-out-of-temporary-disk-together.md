# Queries that each fit ran out of temporary disk together

- **Seen:** After 48 hosts restarted amid a close, two queries gave 53100. Staged on disks of 160 MiB, four of six equal sorts did, though one alone fits.
- **Cause:** Admission promises memory, and knows nothing of temporary files. When their quota ran out, the query that held the most failed for good. That needs no restart, but a leader that has measured nothing lets more start at once.
- **Fix:** A query that held at most three quarters of the quota is run again as if it had been refused memory. Such retries take turns and ask for ever more of the pool, so they have fewer neighbours, and spill less.
- **Not built:** Promising disk at admission. Estimates of what will spill are poorest just when many queries are unmeasured.
- **Tests:** The reproduction, and one in `spill/src/quota.rs`.
- **Cost:** A runaway query beside others that hold a quarter of the quota is run up to four times before it fails. One whose client has seen rows, or that has an effect, still fails at once.
