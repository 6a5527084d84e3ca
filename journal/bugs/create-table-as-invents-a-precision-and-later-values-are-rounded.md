# Create table as invents a precision and later values are rounded

**How it showed.** Values that were inserted later were rounded or padded.

**Cause.** Declared precisions were looked up by bound expression, and a cast that changes nothing binds to its operand.

**Fix.** A modifier is worked out from the syntax by PostgreSQL's rules as each node is bound (`sql/src/modifiers.rs`), and each query leaves those of its outputs with its columns.

**Tests.** `crates/cli/tests/sql/scripts/regressions/create-table-as-invents-a-precision-and-later-values-are-rounded.sql`, and the script `type_modifiers.sql`.

**Cost.** One lookup in a hash table for each node that is bound. Tables that were made earlier keep their types.

In RETURNING, only a plain column keeps its modifier.
