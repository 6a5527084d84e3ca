# A limit over a grouping ended before every segment had drawn

- **Seen:** `SELECT id, nextval('s') FROM t UNION ... LIMIT 3` now and then moved the sequence less than PostgreSQL, which reads all rows before it gives a group. DISTINCT and a partitioned window did the same.
- **Cause:** Groups by the distribution key are whole on each segment, so none waits for another. The first to finish met the limit, and the others were stopped.
- **Fix:** If a grouping or a window beneath a limit reads calls, the segments' rows are merged, by a constant key. A merge gives no row before each segment has one or has ended (`place/order.rs`).
- **Test:** `regressions/a-limit-over-a-grouping-ends-before-every-segment-has-drawn.sql`.
- **Cost:** Such a limit waits for the slowest segment. No format changed.
- **Still open:** A recursion or an endless series beneath the same limit might never give some segment a row, so that limit does not wait. See [what is left](calls-are-made-beyond-a-limit-over-joined-rows.md).
