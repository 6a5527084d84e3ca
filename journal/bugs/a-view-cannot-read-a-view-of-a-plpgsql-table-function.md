# A view cannot read a view of a plpgsql table function

**How it showed.** No view could be made of a view that reads a PL/pgSQL table function.

**Cause.** The binder forgot that it was in a definition while it expanded the inner view.

**Fix.** It now remembers. It costs nothing.

**Test.** `bugs/regressions/a-view-cannot-read-a-view-of-a-plpgsql-table-function.sql`, and `scripts/names_in_functions.sql`.
