# A dump cannot quote all identifiers (open)

**Shows.** `pg_dump --quote-all-identifiers` fails at once.

**Cause.** It begins with `SET quote_all_identifiers`, and there is no such setting.

**History.** The build before the recent fixes was wrong here too. No fix has been tried.

**Test.** `promise/dump-cannot-quote-all-identifiers.py`, an expected failure.
