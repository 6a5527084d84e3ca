# SPLIT handed a partition's views and grants to the other half

- **Seen:** By an independent review. After `SPLIT PARTITION early AT (3) INTO (PARTITION early, PARTITION late)`, a view of `early` read `late`, and the grants on `early` were on `late`.
- **Cause:** The second half always kept the partition's id.
- **Fix:** The half that keeps the name keeps the id. If neither does, it is still the second.
- **Test:** `wrong/split-hands-a-partitions-views-and-grants-to-the-other-half.py`.
- **Cost:** None.
