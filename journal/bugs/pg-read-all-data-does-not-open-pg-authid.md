# pg_read_all_data does not open pg_authid

- **Seen:** An independent review. A member got `42501`, where PostgreSQL gives rows.
- **Cause:** Only a superuser was let in.
- **Fix:** A member is too, and `has_table_privilege` says so. Verifiers are still shown to nobody.
- **Test:** `rights::every_statement_needs_the_grants_that_it_does_in_postgresql`.
- **Cost:** None.
