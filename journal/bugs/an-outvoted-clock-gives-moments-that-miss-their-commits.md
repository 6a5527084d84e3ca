# An outvoted clock gave moments that missed their commits

- **Found by:** an independent test of the fixes of the past and the audit.
- **How it showed:** With the leader's clock 5 s off, a clone as of `now()` lacked a committed row, and the moment before a DELETE showed the table after it.
- **Cause:** Commits went by the clock that the hosts agree on, and sessions by their own host's.
- **Fix:** `model::clock` gives a coordinator's whole process the agreed time. A slow reading of another host's clock no longer sets that back.
- **Test:** `bugs/past/an-outvoted-clock-gives-moments-that-miss-their-commits.py`.
- **Cost:** A lock and a sort of five times for each reading. On a segment, `clock_timestamp()` is still its host's.
