# A view of a SQL function could not be restored

- **Seen:** The round trip of the SQL scripts stopped at CREATE VIEW with 42P01, for a table that the view's function reads.
- **Cause:** CREATE VIEW inlined the function to see that the view can be read. A dump has no search path, and may define that table later.
- **Fix:** With `check_function_bodies` off, as a dump has it, a view binds no body. Nor does a check bind one whose names are not found, which had failed ATTACH and the COPY of no rows.
  The same test found that a second dump differed in the parentheses of USING and of a cast argument, which are now written alike.
- **Test:** `rare_definitions.sql`. `scripts::every_script_gives_postgresqls_answers` and the nightly example's test end with a dump in each form (`dump::assert_round_trips`).
- **Cost:** Four restores in each of those tests. Tables of over 5,000 rows go without their rows, as do schemas whose rows PostgreSQL cannot restore from its own dump.
