# The catalogs take an index's visibility from its table

This is open.

- **How it shows.** `pg_table_is_visible` is false for an index whose table is hidden on the search path. A table that an index hides is shown unqualified as a `regclass`. An independent review found it.
- **Likely cause.** Names on the search path are looked up without the indexes.
- **Why it is not mended.** It was found too late for a fix to be reviewed, and none was tried.
- **Test.** The reproduction, which is expected to fail.
