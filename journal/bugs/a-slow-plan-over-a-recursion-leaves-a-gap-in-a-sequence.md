# A slow plan over a recursion left a gap in a sequence

- **Found by** the SQL fuzzer on a starved machine, with seed 7311. The same statement then differed in 2 of 338 runs.
- **How it showed.** The rows and their order were right, but each `nextval` was 79 too high. Gaps are allowed, yet the fuzzer compares these values, so it could fail by chance.
- **Cause.** The plan took over a second, and the row-by-row interpreter won the race. What the plan had drawn was forgotten with it, though other reruns get such values again.
- **Fix.** One service of sequences spans the plan and whatever follows it.
- **Tests.** `regressions/a-slow-plan-over-a-recursion-leaves-a-gap-in-a-sequence.sql`.
- **Cost.** None. As in any rerun, a request that is still under way when the plan is dropped can leave a gap.
