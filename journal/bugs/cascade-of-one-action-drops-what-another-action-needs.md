# The CASCADE of one action dropped what another action needs

- **Seen:** By an independent review. `ALTER TABLE t DROP spare CASCADE, DROP CONSTRAINT t_pkey` dropped a view that groups by the key, and `DROP a CASCADE, DROP b` the defaults that use `b`'s sequence. PostgreSQL gives 2BP01.
- **Cause:** Both were dropped if any action of the statement said CASCADE.
- **Fix:** Only the action that takes the key or the sequence away counts. A key's CASCADE drops its views at once, since they used to make a later DROP COLUMN fail.
- **Test:** `regressions/cascade-of-one-action-drops-what-another-action-needs.sql`.
- **Cost:** None.
