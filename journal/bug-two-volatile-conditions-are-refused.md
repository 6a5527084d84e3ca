# Two volatile conditions are refused

**How it shows:** 0A000 for `random()` in a correlated subquery that chooses a replicated table's rows to change, and for a comparison of rows with a volatile field in a FULL JOIN.

**Cause:** Both once ran, with a draw shared between rows or made twice. Counting the calls rightly needs a plan that these places do not allow.

**Open.** The refusals were kept, since the old answers could be wrong. `WHERE random() < 0.5` on a replicated table has always been refused so.
