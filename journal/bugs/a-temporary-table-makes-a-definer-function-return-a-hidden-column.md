# A temporary table made a definer's function return a hidden column

- **Found by** an independent test of definitions and rights.
- **How it showed.** The caller's temporary `staff` decided the fields of `staff%ROWTYPE`.
- **Cause.** A compiled body bound its queries in the function's frame, but its declarations by the session.
- **Fix.** The compiler no longer has the session. It asks a `TypeResolver`, which is made from the binder of its queries, with that one's role, path, catalog, moment and locale.
- **Tests.** The reproduction of this name.
- **Cost.** None.
