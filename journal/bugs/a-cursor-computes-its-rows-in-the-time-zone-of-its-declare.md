# A cursor computed its rows in the time zone of its DECLARE

**How it showed.** After a change of zone, a fetched row said both 1 February and 31 January. An independent test of sessions found it.

**Cause and fix.** As for [a volatile function in a cursor](a-volatile-function-in-a-cursor-misses-what-its-own-transaction-wrote.md): the fetch fails with 0A000.

**Test.** The reproduction, and `rows_computed_ahead.sql`. **Cost.** An interpreted function is taken to depend on the zone and the order of dates, whatever its body does.
