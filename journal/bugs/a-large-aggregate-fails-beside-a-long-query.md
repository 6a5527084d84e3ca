# A large aggregate fails beside a long query

- **Seen:** On segments of 96 MiB, a `string_agg` of 3.3 MB answers alone, and gets 53200 beside a query that runs on for over 30 s. It is not the statement at fault, so this is no mere limit.
- **Cause:** Its [last chance](a-query-that-fits-alone-fails-beside-another.md) waits only 30 s for three quarters of the pool, and then runs with half.
- **Open.** Waiting without a limit would hold up every long query behind it until the longest had ended, even for a query that half would have served, or that can never fit.
  Waiting out of turn, as a probe does, would hold up nobody. But under steady load, or beside a query that waits for this one's lock, it would never start, and an error would become a hang.
- **Test:** The reproduction of this name.
