# A date beside a timestamp in a Spark struct was days off

**Found by** an independent test of loading. 0001-01-01 moved by two days if Spark's two calendar settings differed.

**Cause.** One calendar was chosen for a whole column, by whether any leaf was INT96.

**Fix.** Each leaf has its own, in `parquet/leaves.rs`.

**Tests.** The reproduction of this name.

**Cost.** None.
