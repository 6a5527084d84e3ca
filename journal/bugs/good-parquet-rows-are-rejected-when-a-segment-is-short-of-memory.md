# Good Parquet rows were rejected when a segment was short of memory

The cause and the fix are those [for text](good-rows-are-rejected-when-a-segment-is-short-of-memory.md): `strings` now passes its reader's errors through `fault_of_row`.

Tests: the reproduction, and `a_want_of_memory_fails_a_load_of_parquet_and_rejects_no_row`, which stages the refusal. It cost nothing.
