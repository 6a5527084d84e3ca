# A folded CASE gives its domain to a new column or a record

- **Found by** an independent test.
- **How it shows.** A table made from `CASE WHEN true THEN weight ELSE 0 END` refuses 0 with 23514, by the check of `weight`'s domain. So does a record's field, if the condition is a variable. In PostgreSQL both are of the base type.
- **Cause.** `modifiers.rs` keeps `Modifier::domain` when it folds a choice. PostgreSQL folds the scale, but never the type.
- **Test.** `definitions/a-folded-case-gives-its-domain-to-a-new-column-or-a-record.py`, an expected failure.
- **Still open.** It is new since 0.5.0, and came when modifiers got domains.
