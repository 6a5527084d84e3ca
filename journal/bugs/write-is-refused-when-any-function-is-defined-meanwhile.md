# A write is refused when any function is defined meanwhile

**How it showed.** `scripts/plpgsql.sql` failed once with 0A000 for `INSERT ... SELECT f()`, where `f` writes, while other scripts ran beside it.

**Cause.** After such a call the statement is bound again with a new snapshot, and was refused if any function in the whole catalog had changed.

**Fix.** Only the functions whose names the statement calls are compared. It costs nothing.

**Test.** The end of `scripts/names_in_functions.sql`, in which the call itself defines the other function.
