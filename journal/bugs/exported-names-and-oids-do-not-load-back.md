# Exported names and oids did not load back

**How it showed.** A table with a `name`, `oid` or `"char"` was exported to Parquet, and the load into a table like it gave 42804. An independent review found it.

**Cause.** They are written as strings, and a string could not go into those types.

**Fix.** It can. One that the type would cut gives 22003. **Test.** The reproduction. **Cost.** None.
