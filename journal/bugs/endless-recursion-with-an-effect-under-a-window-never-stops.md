# An endless recursion with an effect under a window never stops (open)

- **Found by** the work on [recursions on demand](../recursions-on-demand.md#left), which lists the other cases.
- **How it shows.** `SELECT lead(nextval('s')) OVER () FROM r LIMIT 1` runs until it is cancelled.
- **Cause.** The interpreter runs beside the plan, so an effect would happen twice.
- **Left.** Interpret from the start where the plan plainly cannot end. Keep a computed LIMIT as a node of its own.
- **Test.** The reproduction of this name, an expected failure.
