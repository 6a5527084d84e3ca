# A dump cannot restore a default that names a partition of its table (open)

- **Found by** an independent test of the fixes of dumps.
- **How it shows.** The restore fails with "a default that names its own table is not supported", and that partition and its rows are missing.
- **Likely cause.** The dump makes a partition as a table with all its defaults before attaching it, and a table's default may not name that table.
- **Tried.** Nothing yet.
- **Test.** The reproduction of this name, an expected failure.
