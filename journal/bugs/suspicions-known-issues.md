# Known issues that no test shows

| Suspicion | What was tried | Outcome |
| --- | --- | --- |
| The past of a plain view that was dropped from a closed schema below cluster version 5 can be read | At version 4, a view that PUBLIC may read, over a table that it may not, was moved and dropped. It was read before and after the version was raised. | 42501 both times: a dropped view's reader must be able to read what it names. [A materialized view does leak](a-materialized-view-dropped-from-a-closed-schema-below-version-5-can-be-read.md). |
| A live host whose one core is full [loses its primaries](../runs/separate-machines.md#192-500-and-1000-hosts) | Not staged. It was seen once, among 192 separate machines, and the leader did not log why. | Unexplained. No trigger is known that a test could repeat. |
| [A VACUUM and a load take over a minute](two-statements-took-over-a-minute-amid-faults.md) amid several faults | Nothing beyond the two stagings in that note, which showed neither. | Unexplained. |
