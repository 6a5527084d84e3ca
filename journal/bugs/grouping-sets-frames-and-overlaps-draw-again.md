# Grouping sets, frames and OVERLAPS drew again

**How it showed:** Under ROLLUP with `string_agg` or the like, each set drew its own values, so a total was not that of its parts. A volatile key of a RANGE frame was drawn anew
for each bound, equal keys of two windows differed, and OVERLAPS drew about nine times. The [census](../census-of-calls.md) found the first.

**Cause:** Each copied an expression without asking whether it was volatile.

**Fix:** Each computes it into a column first.

**Test:** `calls_in_turn.sql`.

**Cost:** None.
