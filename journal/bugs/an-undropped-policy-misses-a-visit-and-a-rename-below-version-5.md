# An undropped policy misses a visit and a rename below version 5

- **Found by** an independent test of the fixes.
- **How it showed.** A table was attached to one with another order of columns, and detached, and the column that a dropped table's policy read was renamed. UNDROP succeeded, and the policy read another column.
- **Cause.** With no column of the old name left, the number decided, though it now bore another old column's name.
- **Fix.** That gives 42703.
- **Test.** The reproduction of this name.
- **Cost.** Below version 5, so does giving such a column the former name of another of its type.
