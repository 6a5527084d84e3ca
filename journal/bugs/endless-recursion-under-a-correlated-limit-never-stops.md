# An endless recursion under a correlated limit never stops

**How it showed.** "The first number from here on that ..." ran for ever if it started from an outer row. If the recursion did end, the limit could take any of its rows, such as the last.

**Cause.** A correlated LIMIT becomes a filter on a window, which first reads all of its input, and numbers it in any order.

**Fix.** The recursion [ends itself](../recursion-limits.md) for each outer value, and its rows are numbered as they are made, also if another reader needs them all.

**Test.** `queries/endless-recursion-under-a-correlated-limit-never-stops.py`, `scripts/endless_recursion.sql`.
