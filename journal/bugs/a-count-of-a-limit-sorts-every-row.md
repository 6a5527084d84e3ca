# A count of a limit's rows sorted every row

- **Seen:** The fuzzer's seed 27010015 timed out. It counted the first two rows of a huge join, beneath a window whose result nothing read.
- **Cause:** [A limit reads the order](../written-order.md) of a window beneath it, so it was given a sort. PostgreSQL drops such a window, and stops after two rows.
- **Fix:** A limit whose rows are only counted is given no sort but one that was written for it.
- **Test:** `counted_limits.sql`.
- **Not done:** A limit whose rows are read still sorts by the keys of a window that is not. That is slow, and never wrong.
