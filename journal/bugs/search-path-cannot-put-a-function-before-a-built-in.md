# The search path could not put a function before a built-in one

- **Seen:** By an independent review. Under `search_path = compat, pg_catalog`, `upper(text)` was the built-in one, where PostgreSQL calls `compat`'s.
- **Cause:** `beats_built_in` did not look at the order of the path.
- **Fix:** A function whose schema the path names before `pg_catalog` replaces a built-in one of the same parameters, also one that returns a set. Syntax, `pg_catalog.f` and stored definitions
  never ask the path. A definition is printed with `pg_catalog.` where the reader's path has a namesake before it. The console sets its own path, and a file log writes `pg_catalog.now()`.
- **Review:** An independent review planted a copy of some 490 built-in functions, and ran the SQL scripts beside PostgreSQL. None was called where PostgreSQL gave an answer without it. It mended three things.
  A `regclass` that is passed for an `oid`, as to `col_description`, now finds the replacement. `pg_function_is_visible` is false for a replaced function. And a view's `regproc` constant keeps its
  built-in function when a user defines a namesake, which also kept that view from being restored.
- **Test:** `scripts/functions_before_built_ins.sql`, `regressions/search-path-cannot-put-a-function-before-a-built-in.sql`, and the console's tests.
- **Cost:** At first [a caller could replace a built-in function in another role's](a-callers-path-replaces-a-built-in-in-another-roles-function.md), as in PostgreSQL.
  A call that would replace an aggregate is refused with `0A000`, since its arguments are by then bound as an aggregate's. It works with its schema.
