# A condition that can fail kept a correlated limit from pacing its calls

- **Seen:** By an independent review. Under `WHERE (n + 1) % 3 = 1 LIMIT 1`, a correlated subquery drew for all its rows, so later outer rows got higher values.
- **Cause:** Decorrelation puts a gate beneath a condition that can fail, so that it cannot sink. A gate is a join, and a correlated limit paces nothing through a join.
- **Fix:** If all such conditions read a drawn value, they cannot sink anyway, and get no gate (`decorrelate/gate.rs`). The gates at the leaves stay.
- **Test:** `scripts/calls_paced.sql`.
- **Cost:** These subqueries now make the round trips of [any paced one](calls-are-made-beyond-a-limit-over-unions-and-subqueries.md).
- **Still [open](calls-are-made-beyond-a-limit-over-joined-rows.md):** such a condition on another column. Pacing through its gate was not built: a join that spills holds rows back, and the limit could then drop one that is wanted.
