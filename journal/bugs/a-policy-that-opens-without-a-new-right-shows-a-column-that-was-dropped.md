# A policy that opens without a new right shows a column that was dropped

- **Found by** a review of the fix.
- **How it shows.** A policy asks for a column's privilege, a newer table's or another role's. That is granted after a column was dropped. The reader gets the column as history, and but for the newer table also in an older REPEATABLE READ transaction.
- **Cause.** `has_gained_anything` sees only the reader's own rights to whole objects that the snapshot had.
- **Fix.** A policy's questions count always in history, and otherwise once any role or any old object's grants differ.
- **Tests.** The reproduction of this name.
