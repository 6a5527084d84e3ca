# Parameter hides the whole row of a table of its name

**How it showed.** A parameter hid the whole row of a table of its name.

**Cause.** Variables were weighed against columns only.

**Fix.** A whole row now counts as a column does. It costs nothing.

**Test.** `bugs/regressions/parameter-hides-the-whole-row-of-a-table-of-its-name.sql`.
