# A cursor computed its rows in the time zone of its DECLARE

**How it showed.** After a change of zone, a fetched row said both 1 February and 31 January. An independent test of sessions found it.

**Cause.** The query of a cursor, a portal or a loop runs ahead of its reader.

**Fix.** Such a result carries the settings that it uses (`computed_ahead.rs`). A fetch after a change of one fails with 0A000, unless PostgreSQL would have computed that row before the change too.

**Test.** The reproduction, and `rows_computed_ahead.sql`. **Cost.** An interpreted function is taken to depend on the zone and the order of dates, whatever its body does.
