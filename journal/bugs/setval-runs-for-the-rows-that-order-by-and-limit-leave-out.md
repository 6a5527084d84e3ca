# setval ran for the rows that ORDER BY and LIMIT leave out

**How it showed:** The sequence was left at another row's value, so ids repeated.

**Cause:** Only calls on the coordinator were put off until after the limit.

**Fix:** If an output moves a sequence, all volatile outputs come after the sort and the limit, with their operands. As in PostgreSQL, they are computed for the rows that OFFSET skips.

**Test:** The reproduction, and `counted_calls.sql`.

**Cost:** Nothing.
