# REASSIGN OWNED needs no CREATE

- **Seen:** In the matrix of statements and grants, a member of a role took over its schemas and functions where PostgreSQL gives `42501`.
- **Cause:** Only the memberships were checked.
- **Fix:** As for `ALTER ... OWNER TO`, a schema needs `CREATE` on the database, and a routine's new owner needs it on the schema.
- **Test:** `rights::every_statement_needs_the_grants_that_it_does_in_postgresql`.
- **Cost:** None.
