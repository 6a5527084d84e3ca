# The first queries of many wide tables took a segment past its cap

**How it showed.** 120 counts of different tables of 200 columns, none of which had statistics, took a primary to 450 MiB of 256. An independent test found it.

**Cause.** Each call for statistics built its sketches on a thread of its own, before admission and on no account.

**Fix.** The calls wait at a [throttle](../work-before-admission.md), on the coordinator and on the segment, for room in proportion to their columns and partitions.

**Test.** The reproduction of this name, in a smaller form. **Cost.** Under a cap of 256 MiB a copy describes two or three tables of 200 columns at a time. If that makes it miss the 5 s, the query is planned with the other segments' statistics, or none.
