# A large aggregate fails beside a long query

- **Seen:** On segments of 96 MiB, a `string_agg` of 3.3 MB answers alone, and gets 53200 beside a query that runs on for over 30 s. It is not the statement at fault, so this is no mere limit.
- **Cause:** Its [last chance](a-query-that-fits-alone-fails-beside-another.md) waits only 30 s for three quarters of the pool, and then runs with half.
- **What would not do:** Waiting without a limit would hold up every long query behind it until the longest had ended, even for a query that half would have served.
  Waiting out of turn, as a probe does, would hold up nobody, but under steady load it would never start.
- **Fix:** If half proves too little, it waits without a limit. It stands aside until the queries that came before it have ended, and only then takes its turn.
  It fails with 53200 if one of those is its own session's, or if others wait for its locks meanwhile.
- **Cost:** A query that will never fit may learn that only after its neighbours have ended.
- **Test:** The reproduction of this name.
