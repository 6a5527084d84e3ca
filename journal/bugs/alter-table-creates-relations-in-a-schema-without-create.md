# Alter table creates relations in a schema without create

- **Seen:** A table's owner made partitions, sequences and keys in a schema without CREATE.
- **Cause:** Each statement made its own check, and these made none.
- **Fix:** `Binder::change` checks every new or renamed relation, and `add_index` every index.
- **Test:** The reproduction of this name, and `rights::every_statement_needs_the_grants_that_it_does_in_postgresql`.
- **Cost:** An owner now needs CREATE on the schema for ADD PARTITION and SPLIT.
