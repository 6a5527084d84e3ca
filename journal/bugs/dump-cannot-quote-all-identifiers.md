# A dump could not quote all identifiers

- **Seen:** `pg_dump --quote-all-identifiers` failed at once.
- **Cause:** There was no setting `quote_all_identifiers`, and a security label's provider could not be quoted.
- **Fix:** Both are accepted. `quote_ident` and `%I` obey the setting. The definitions that the catalog's functions print mean the same either way, and quote only what needs it.
- **Test:** The reproduction, `rare_definitions.sql`, and the round trips of `sql/dump.rs`.
- **Cost:** None.
