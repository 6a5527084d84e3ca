# Field of a record is not rounded to its columns scale

**How it showed.** An assignment to a field of a `record` was not rounded to its column's scale.

**Cause.** A record kept no declared types.

**Fix.** Rows bring the modifiers of their query's columns, and the record keeps them.

**Tests.** `crates/cli/tests/sql/scripts/regressions/field-of-a-record-is-not-rounded-to-its-columns-scale.sql`, and the script `type_modifiers.sql`.

**Cost.** A list of types for each variable.
