# A spilling range join of long texts lost matches

- **Found by** a reading of the code, and then staged.
- **How it showed.** A LEFT JOIN on `parts <> 0 AND code || 1 / parts BETWEEN low AND high` matched 19,970 rows of 19,996. The texts shared their first 120 bytes.
- **Cause.** If an end of the band fails for one row, its whole batch is sorted as having no limit. After the sort those rows fall in other batches, where they do have values, so the side is not in order. The sweep still skipped stripes as if it were.
- **Fix.** The sort says whether any end failed, and the sweep goes by a side's order only if none did.
- **Tests.** The reproduction of this name.
- **Cost.** Such a join reads back the ends of every stripe for each chunk.
