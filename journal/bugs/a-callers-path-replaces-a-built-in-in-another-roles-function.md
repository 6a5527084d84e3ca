# A caller's path replaced a built-in function in another role's

- **Seen:** By an independent review, before any release had it. Once [the path could put a function before a built-in one](search-path-cannot-put-a-function-before-a-built-in.md), a reader's own
  `left` was called by a view's masking function and by a SECURITY DEFINER function. PostgreSQL allows that, but an upgrade would have unmasked views that were safe.
- **Cause:** A body is bound by its caller's path, and `precedes_built_ins` asked nothing else.
- **Fix:** Within a body, a function replaces a built-in one only if its owner has the rights of the body's owner, and so could have rewritten the body. The innermost body decides, be it inlined,
  run by the session or called for each row. `EXECUTE` and a DO block are part of the body that runs them. Only parsed bodies are cached, and stored definitions never ask the path.
- **Not done:** Trusting a function's own `SET search_path`. With `public, pg_catalog` or `"$user", pg_catalog` there, the upgrade would have opened the same hole.
- **Test:** `rights/a-callers-path-replaces-a-built-in-in-another-roles-function.py`. Without the fix, 40 of its 42 statements found her function.
- **Cost:** Where PostgreSQL calls a third role's replacement within a body, Ledgerline goes on calling the built-in function. A caller can still choose a namesake that the owner or a superuser has made.
