# Validating a check runs a function without execute

- **Seen:** Adding a CHECK ran a function without EXECUTE.
- **Cause:** The check was bound in a binder whose denial was dropped.
- **Fix:** Stored rows meet a check only through `Validation::bind`, which returns the denial. The other side binders bind nothing that needs a right and runs.
- **Test:** The reproduction of this name, and `rights::every_statement_needs_the_grants_that_it_does_in_postgresql`.
- **Cost:** None.
