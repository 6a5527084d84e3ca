# An undropped policy compared columns that had become text

- **Found by** an independent test of definitions and rights.
- **How it showed.** A role cleared for `low` saw `high` too.
- **Cause.** An expression whose columns or functions had other types was accepted if it still bound, and a collation was no part of the type.
- **Fix.** Each must have the type and collation that it had, apart from a length or a scale, or the table is refused with 42804. A generated column's function must still be immutable. The code that bound them again is gone.
- **Tests.** The reproduction of this name, and `what-comes-back-follows-its-schema-and-keeps-its-meaning.py`. Two tests in `cluster/undo` expected a wider number to be accepted, and now expect the refusal.
- **Cost.** A column that has become `bigint` must be changed back first.
