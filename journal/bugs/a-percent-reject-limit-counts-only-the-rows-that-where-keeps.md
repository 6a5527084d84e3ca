# A percent limit counted only the rows that WHERE kept

**Found by** an independent test of loading. One bad row in 10,001 failed a limit of 1 percent.

**Cause.** The good rows were taken to be those that were inserted.

**Fix.** They are those that the segments parsed, as for an external table.

**Tests.** The reproduction of this name.

**Cost.** None.
