# A second dump differed in the cast of a merged column

- **Seen:** The dump after the fuzzer's seed 0. A view that reads a column of USING, whose sides differ in type, had `(a.id)::bigint` in its first dump and `a.id::bigint` in the dump of its restore. The meaning was the same.
- **Cause:** The cast that USING implies was written with parentheses, and one that is spelled out without.
- **Fix:** Both are written without. Views that are already stored keep their text.
- **Test:** The view `widened` in `hard_to_dump.sql`.
