# A query that fits alone failed beside another

- **Seen:** On segments of 96 MiB, a query that needs over 14 MiB which it cannot spill got 53200 beside others, and its answer alone. Larger segments have the same gap, at larger sizes.
- **Cause:** Its second chance is promised half of the pool, and other long queries may hold the rest.
- **Fix:** If a second chance is refused less than the pool, the query has a last one, with the three quarters that are the most that any query may have. It waits 30 s for those, and then for half.
- **Tests:** The reproduction of this name, and `a_second_chance_gets_another_only_if_it_would_have_fitted_alone`.
- **Cost:** Beside others, a query that will never fit may fail three times. Other long queries wait while a last chance runs.
- **Left:** What a query cannot spill beyond those three quarters it gets only if it happens to be free. Beside a query that runs on for over 30 s, [the same holds beyond half](a-large-aggregate-fails-beside-a-long-query.md).
