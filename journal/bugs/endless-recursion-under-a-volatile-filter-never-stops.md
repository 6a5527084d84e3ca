# An endless recursion under a volatile filter never stopped

- **Seen:** A LIMIT did not end a correlated recursion if the WHERE between them called `random()`. Nor did it through a filter on `row_number` or a LATERAL item with a limit, for a correlated reader of a shared recursion that reads a table, or for a reader with a join if the step had a WHERE that never ends it.
- **Cause:** The [tally](../recursion-limits.md) counts with a copy of the nodes up to the limit, and a copy of those could have had other rows, or seemed too dear.
- **Fix:** The recursion computes a volatile value or a row's number itself, as one more column. A LATERAL limit is copied if only its number of rows matters. A recursion with one row in each round is copied for each reader. A bound that a million rounds do not reach counts as no end.
- **Test:** The reproduction, and `uncounted_recursion.sql`.
- **Cost:** Such a recursion has a tally, and its seed is computed for each reader.
