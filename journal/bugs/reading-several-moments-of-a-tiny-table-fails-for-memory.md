# Reading several moments of a tiny table failed for memory

**Found by.** An independent test.

**Seen.** With 3,000 other tables, 20 moments gave 53200.

**Cause.** Each moment kept a whole catalog of its own.

**Fix.** All but a statement's first share with today's catalog the definitions that have not changed.

**Test.** The reproduction.

**Cost.** One comparison of the catalogs for each such moment.
