# A cascade to a char column took the children of another key

- **Found by** an independent test of writes and loads.
- **How it showed.** Deleting the `varchar` key 'ACME ' deleted the `char` rows that refer to 'ACME'. Good references from `text` to `char`, and from `numeric` to `real`, were refused.
- **Cause.** Checks and actions compared as a query's `=` does, which may cast the key.
- **Fix.** All of them go through `same_key`, which casts the referring value as PostgreSQL does.
- **Test.** The script of this name.
- **Cost.** None.
