# EXPLAIN prints what came from a closed schema

- **Seen:** An independent review. A view compared a column with `closed.top()`, a SECURITY DEFINER function in a schema that the reader
  could not use. EXPLAIN printed its result. So it did for a column's default, and for `f((TABLE closed.t))` where only the schema was closed.
- **Cause:** [The earlier fix](explain-of-a-view-prints-what-a-function-made-of-a-hidden-value.md) asked only for SELECT on tables.
- **Fix:** Expressions are also left out if a function that was called first, or a table in its arguments, needs USAGE that the role lacks.
- **Test:** `rights::explain_does_not_print_what_came_from_a_closed_schema`.
- **Cost:** Such a role sees only nodes, estimates and measurements for that query.
