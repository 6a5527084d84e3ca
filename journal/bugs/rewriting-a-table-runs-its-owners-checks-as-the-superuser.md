# Rewriting a table runs its owners checks as the superuser

- **Seen:** A superuser's rewrite of a table ran the functions in its owner's checks.
- **Cause:** Moved rows were stored as an INSERT stores them.
- **Fix:** A copy evaluates no CHECK. A check that is new, newly validated, met by an attached table or over a column that is computed anew becomes a `Validation`. The session binds and runs that in a frame of the table's owner, or of the user if the statement itself adds the check. It is bound as any query is, so its functions may read tables; an independent review found that at first they could not. It also found that SPLIT gave one half of another role's partition, with that role's checks, to the table's owner. Both halves now keep their owner.
- **Test:** The reproduction of this name, and `rights::a_tables_checks_run_as_its_owner_whoever_alters_it`, `both_halves_of_a_split_partition_run_its_checks_as_its_owner` and `scripts/whose_code_runs.sql`.
- **Cost:** A rewrite reads the new rows once more for each check that is due. Unlike in PostgreSQL, a stored check is validated with its owner's rights, even for a superuser.
