# A polymorphic built-in hides a user's function for just those types

- **Seen:** With a user's `concat(text, text)` or `cardinality(int[])` on the search path, a call with those types ran the built-in function. PostgreSQL runs the user's.
- **Cause:** A built-in function was taken to be declared for the types of its bound arguments.
- **Fix:** Where PostgreSQL's takes any type, a user's that matches every argument exactly comes first. The list of such names is written by hand. `pg_catalog.f` and stored definitions mean what they did.
- **Test:** `scripts/whose_code_runs.sql`.
- **Cost:** None.
