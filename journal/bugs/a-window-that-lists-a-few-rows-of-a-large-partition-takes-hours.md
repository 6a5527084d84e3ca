# A window that listed a few rows of a large partition took hours

- **Found by** an independent test of queries.
- **How it showed.** `string_agg ... FILTER ... OVER (PARTITION BY shipper)` did not end for a shipper of 600,000 rows.
- **Cause.** Each row read its whole frame, on the ground that the result is as long. A FILTER or NULLs make that false.
- **Fix.** The values that count are kept as the frame moves, so each row is read once.
- **Tests.** The reproduction of this name. `long-work-runs-on-after-its-timeout.py` used this slowness, with empty texts, to have a window to cancel. Its texts now have a letter each, so its results alone take minutes.
- **Cost.** Memory for one more result, and 16 bytes for each value in it.
