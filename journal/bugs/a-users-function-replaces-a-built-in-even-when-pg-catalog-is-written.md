# A users function replaces a built in even when pg_catalog is written

- **Seen:** A user's function took over calls of built-in ones, even with `pg_catalog.` written.
- **Cause:** Lowering dropped the schema, and only one form of bound call showed its parameters.
- **Fix:** A call remembers that it was qualified or had syntax of its own, and then means no user's function. A built-in function of any form hides a user's with the same parameters.
- **Test:** The reproduction of this name, and `scripts/whose_code_runs.sql`.
- **Cost:** None.
