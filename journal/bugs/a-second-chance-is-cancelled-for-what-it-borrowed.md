# A second chance was cancelled for what it borrowed

- **Seen:** With `--segment-memory 96MiB` and nine clients of large sorts, joins and set operations, 5 of 374 queries got 53200, and each passed alone. One needed only 3 MiB that it could not spill.
  The close and the second workload, with nine clients, gave no error in 2,109 statements.
- **Cause:** Near its cap, a process cancels the largest borrower if nobody is more at fault. A query on its second chance borrowed as freely as any, so it could be that one again, and it has no third.
- **Fix:** It borrows nothing beyond the half of the pool that it was promised, and spills instead. That alone left 2 errors in 789, so it is also spared while it holds at most 4 MiB more than that.
- **Tests:** Two in `memory/src/broker.rs`. The same nine clients then had no error in 1,086 queries.
- **Cost:** A second chance spills sooner.
- **Left:** At 96 MiB that promise is only 10 MiB. A query that needs more than 14 which it cannot spill counts as at fault, and could still be cancelled twice beside others. It now has [a last chance](a-query-that-fits-alone-fails-beside-another.md).
