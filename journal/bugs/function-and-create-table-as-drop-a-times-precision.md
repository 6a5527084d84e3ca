# Function and create table as drop a times precision

**How it showed.** A function that returns a table's rows did not round to `timestamp(p)`, nor did a column made from `current_timestamp(p)`.

**Cause.** The digits of a second are not part of a type.

**Fix.** A modifier is worked out from the syntax by PostgreSQL's rules as each node is bound (`sql/src/modifiers.rs`), and each query leaves those of its outputs with its columns. A call in FROM rounds to its row type's digits.

**Tests.** `crates/cli/tests/sql/scripts/regressions/function-and-create-table-as-drop-a-times-precision.sql`, and the script `type_modifiers.sql`.

**Cost.** None.
