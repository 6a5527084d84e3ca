# A restored table's JSON expressions took the new database's locale

- **Found by** an independent test of definitions and rights.
- **How it showed.** A unique generated `lower(doc ->> 'email')` let one document be stored twice.
- **Cause.** Only the table's own text columns were given its old locale. Any other text took the new database's.
- **Fix.** As for [policies](a-restored-policy-shows-other-rows-in-a-database-of-another-locale.md).
- **Tests.** The reproduction of this name, and `what-comes-back-follows-its-schema-and-keeps-its-meaning.py`.
- **Cost.** Such a table needs a database of its old locale. One with a function that never looks at letters is refused too.
