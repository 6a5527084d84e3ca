# has_table_privilege failed for a sequence

- **How it showed.** `has_table_privilege(oid, 'INSERT')` over `pg_class` failed with 22023 once there was a `serial` column. For an index it gave NULL.
- **Cause.** The privileges that could be named went by the object's class, and not by the function. An index is no relation here.
- **Fix.** A table's privileges may be asked of a sequence, and only a superuser has those that a sequence lacks. The privileges of an index are its owner's alone, but for `RULE`, which nobody has.
- **Test.** The reproduction.
- **Cost.** None.
