# ASOF JOIN USING showed the other side's time when the types differed

- **Found by** an independent test of queries.
- **How it showed.** Each sale had its rate's time, if that was of the wider type.
- **Cause.** An inner join took the merged column from the side that needs no cast, which is right only if the two are equal.
- **Fix.** The column that is compared by `>=` is always the left side's.
- **Tests.** The reproduction of this name.
- **Cost.** None.
