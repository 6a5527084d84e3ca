# An int2vector that is stored as an array starts at 1

This is open.

- **How it shows.** `pg_index.indkey` in a column, a parameter or a variable of type `int2[]` has its first element at 1. In PostgreSQL that stays at 0.
- **Cause.** An array's lower bound is part of its type here, and not of its value. Only a written cast makes the type that starts at 0.
- **Why it is not mended.** A column or a parameter has one type for all its values, so the bound would have to go into the value, which is a change of the stored format.
  A variable could take the other type, but that cannot be changed, joined to another array or passed to a function, all of which work now. Refusing the conversion would
  likewise break `FOREACH`, `unnest` and `= ANY`, which give PostgreSQL's answers. Neither was built.
- **Test.** The reproduction, which is expected to fail.
