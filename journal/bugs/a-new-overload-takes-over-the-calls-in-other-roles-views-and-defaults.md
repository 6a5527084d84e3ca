# A new overload takes over the calls in other roles views and defaults

**How it showed.** A later overload took over the calls in others' views and defaults.

**Cause.** A stored call was printed by name, and resolved again.

**Fix.** When a definition is printed in order to be bound, a call is qualified by the function's id. That holds for definitions that were stored earlier, too.

**Tests.** `crates/cli/tests/bugs/definitions/a-new-overload-takes-over-the-calls-in-other-roles-views-and-defaults.py`, and the script `references_by_identity.sql`.

**Cost.** None. As in PostgreSQL, a dump names the function, so a restore resolves it anew.
