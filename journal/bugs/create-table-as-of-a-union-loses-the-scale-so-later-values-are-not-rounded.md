# Create table as of a union loses the scale so later values are not rounded

**How it showed.** A `numeric(12, 2)` that had passed through UNION, COALESCE and the like kept fractions of cents.

**Cause.** Only casts and a table's own columns were known to have a precision.

**Fix.** A modifier is worked out from the syntax by PostgreSQL's rules as each node is bound (`sql/src/modifiers.rs`), and each query leaves those of its outputs with its columns.

**Tests.** `crates/cli/tests/sql/scripts/regressions/create-table-as-of-a-union-loses-the-scale-so-later-values-are-not-rounded.sql`, and the script `type_modifiers.sql`.

**Cost.** One lookup in a hash table for each node that is bound. Tables that were made earlier keep their types.
