# A MERGE from an external table that logged a bad row was applied twice

**How it showed.** A MERGE, UPDATE or upsert that read an external table with LOG ERRORS added every amount twice, if the file had a bad row and the statement had to run again. An independent test of concurrent writes found it.

**Cause.** The log's rows share a statement number with the rest of the attempt. Running the query recorded that number, before the row locks said whether the attempt counted.

**Fix.** Running a query no longer touches the session. `attempt_write` runs and judges an attempt, and only what it returns can be recorded. A forgotten attempt also loses its notices. [attempts.md](../attempts.md) has the survey of other effects.

**Test.** The reproduction, `attempts::`, and the scripts with every first attempt thrown away.

**Cost.** None.
