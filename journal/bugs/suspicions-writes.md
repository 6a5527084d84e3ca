# Suspicions about locks and waits that were no bugs

- **The 25 s of patience are not begun afresh for CLUSTER, VACUUM and lock waits.** They are, since [an earlier fix](a-long-wait-for-a-lock-survives-one-reset-only.md). Four sessions on a standby
  waited in CLUSTER, VACUUM, an UPDATE and `pg_advisory_lock`, while the leader's port was reset twice, 30 s apart. All four ended well. Admission was not staged, but makes its request through the same loop as CLUSTER.
- **PostgreSQL's isolation specs show a lost update or a wrong row.** `bench/compatibility/isolation.py` found none. The specs that differ are listed beside it, with the reasons.
  The nearest is `partition-key-update-2`: ON CONFLICT DO NOTHING does not wait for an open UPDATE of its key, so it is that UPDATE which fails, with 23505 at COMMIT. That is PostgreSQL's outcome if the UPDATE runs last.
  To wait, ON CONFLICT would have to wait for every open DELETE and UPDATE of the table, since there are no locks on rows. That was not done.
  Nor was the UPDATE given 40001 instead. The loser of a race for a key is documented and tested to get 23505, an UPDATE included, and running it again would only meet the same row.
  To give 40001 only if the winner used ON CONFLICT, a commit would have to record that, which is a change of format. Going by whether COMMIT had to wait would make the SQLSTATE depend on timing.
