# Suspicions about the past and the logs

| Suspicion | What was tried | Outcome |
| --- | --- | --- |
| After `ALTER COLUMN TYPE ... USING 'masked'` and a first GRANT, the past shows the old values | With the same type and with another | It does, as after an UPDATE. No grant, policy or view hides them, and [the manual](../../docs/undo.md) says to purge. But [statistics outlived the purge](statistics-of-the-past-outlive-a-purge.md). |
| Other DDL that makes a follower replace its catalog wipes its history | Only read | Every replacement takes the path that was [mended for a gap](a-follower-loses-all-its-history-when-it-meets-a-gap.md). |
| A policy's table that once lost a column never matches when it is made anew | UNDROP after just that | It comes back. Columns of a namesake go by name. |
| Another role's dropped namesake blocks UNDROP | `anothers_namesake_does_not_keep_an_owner_from_her_dropped_table` | It does not. |
| A masked constant reaches a process's log if its statement fails | Violations of keys and checks, failed casts, DO, EXECUTE, a syntax error, FETCH, ADD CHECK and CREATE TABLE AS, and then a search of the cluster's text files | None had it. A log gets the masked text and the SQLSTATE. |
