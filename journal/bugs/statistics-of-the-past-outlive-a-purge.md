# Statistics of the past outlived a purge

- **Found by:** a trial of masking by `ALTER COLUMN TYPE`.
- **How it showed:** After `purge_history` the table gave 72000, but `pg_stats` of that moment still listed its old values.
- **Cause:** Only scans and clones asked whether a table's past was purged.
- **Fix:** `ReadView::may_read`, which guards statistics, sizes, EXPLAIN and messages, asks too.
- **Test:** `bugs/past/statistics-of-the-past-outlive-a-purge.py`.
- **Cost:** None.
