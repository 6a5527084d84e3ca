# An unread RETURNING value of a WITH query is not computed

This is open.

- **How it shows.** `WITH added AS (INSERT ... RETURNING 6 / (3 - id)) SELECT count(*) FROM added` stores its rows, where PostgreSQL fails with 22012. An independent review found it.
- **Likely cause.** The column is pruned, as any is that nothing reads and that has no effect.
- **Why it is not mended.** It was found too late for a fix to be reviewed, and none was tried.
- **Test.** The reproduction, which is expected to fail.
