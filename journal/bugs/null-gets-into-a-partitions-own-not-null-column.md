# NULL got into a partition's own NOT NULL column

- **Seen:** By an independent review. `ALTER TABLE ... ALTER c TYPE ... USING nullif(...)` stored NULL in an attached partition in which `c` is NOT NULL, whose rows a dump could then not restore. ON CONFLICT DO NOTHING skipped a row that broke such a constraint, where PostgreSQL fails.
- **Cause:** Both evaluated only the constraints of the table that they name.
- **Fix:** A rewrite with USING tests each partition's own NOT NULLs. ON CONFLICT tests a partition's own constraints before it looks for conflicts, as it does the table's.
- **Test:** `regressions/null-gets-into-a-partitions-own-not-null-column.sql`.
- **Cost:** One more test of each row, only where a partition has such a constraint or is named.
