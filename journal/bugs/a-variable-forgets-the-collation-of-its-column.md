# A variable forgot the collation of its column

Found by an independent test of queries. `r.name < 'M'` went by bytes for a record, a `%ROWTYPE` and a `%TYPE`.

- **Cause.** Every field had the default collation, and every other variable that of the call.
- **Fix.** A query's outputs and a relation's columns carry their collations into `DeclaredType`, and `read_variable` applies them, also for `r.*`.
- **Test.** The reproduction of this name, and `inherited_collation.sql`.
- **Cost.** Such a variable has the limits of its collation, so it takes no regular expression.
