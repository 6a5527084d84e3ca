# Rewriting a table runs its owners checks as the superuser

- **Seen:** A superuser's rewrite of a table ran the functions in its owner's checks.
- **Cause:** Moved rows were stored as an INSERT stores them.
- **Fix:** A copy evaluates no CHECK. A check that is new, newly validated, met by an attached table or over a column that is computed anew becomes a `Validation`. The session binds and runs that in a frame of the table's owner, or of the user if the statement itself adds the check.
- **Test:** The reproduction of this name, and `rights::a_tables_checks_run_as_its_owner_whoever_alters_it`.
- **Cost:** A rewrite reads the new rows once more for each check that is due. Unlike in PostgreSQL, a stored check is validated with its owner's rights, even for a superuser.
