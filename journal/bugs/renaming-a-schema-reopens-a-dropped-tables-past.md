# Renaming a schema reopened a dropped table's past

- **Found by** an independent test of definitions and rights.
- **How it showed.** PUBLIC's last grant counted again, a purge missed the table, and UNDROP found it under no name, or in the wrong schema after a swap.
- **Cause.** A dropped table went by its schema's name of that time, though the schema's id was on record.
- **Fix.** Its name follows that id, for UNDROP, purges, `gp_dropped_tables` and the namesakes of what it uses. A last grant stands only if each heir confirms it, under the old name and the new.
- **Tests.** The reproduction of this name, and `what-comes-back-follows-its-schema-and-keeps-its-meaning.py`.
- **Cost.** A table dropped below cluster version 5 has no such id, and keeps its old name. So does one whose schema has been dropped too.
