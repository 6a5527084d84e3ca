# Small loads into a random table all landed on one segment

**Showed as** 80 statements of 1,000 rows that all lay on segment 0.

**Cause.** A round robin began at the sender's own segment, or at the first for the coordinator, and a small statement has one batch.

**Fix.** It begins at a hash of the query's number. The number itself would not do, since a job may take as many numbers for each load as there are segments.
Dealing out single rows would make a small file on every segment for each statement.

**Test.** `loads/small-loads-into-a-random-table-all-land-on-one-segment.py`. **Cost.** A sender's first batch no longer stays at home.
