# A restored policy showed other rows in a database of another locale

- **Found by** an independent test of definitions and rights.
- **How it showed.** `lower(doc->>'team')` matched more rows under C.utf8 than under C. Checks and partial keys changed alike.
- **Cause.** Only the table's own text columns were given its old locale. Any other text took the new database's.
- **Fix.** Each expression is bound under a locale that is not known, where whatever needs one fails. The table is then refused with 42P21, as it is if one calls a user's function.
- **Tests.** The reproduction of this name, and `what-comes-back-follows-its-schema-and-keeps-its-meaning.py`.
- **Cost.** Such a table needs a database of its old locale. One with a function that never looks at letters is refused too.
