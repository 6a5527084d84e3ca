# The search path cannot put a function before a built-in one

- **Seen:** By an independent review. Under `search_path = compat, pg_catalog`, `upper(text)` is the built-in one, where PostgreSQL calls `compat`'s. `length(char)` has done so too
  since [it counts as declared for that type](bug-a-planted-length-replaces-the-built-in-for-a-char.md).
- **Cause:** `beats_built_in` does not look at the order of the path.
- **Open.** No fix has been tried. Following the order lets a caller replace any built-in in a SECURITY DEFINER function without a path of its own, or in a masking function. PostgreSQL allows
  that, but the forms of syntax that are bound as calls must then be attacked again.
- **Test:** `wrong/search-path-cannot-put-a-function-before-a-built-in.sql`, an expected failure.
