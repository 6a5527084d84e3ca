# A new index failed the writes of older REPEATABLE READ transactions

**How it showed.** After a plain CREATE INDEX, every earlier REPEATABLE READ transaction got 40001 for any write to the table. An independent test of definitions found it.

**Cause.** A write compared the whole of its table's definition with the latest.

**Fix.** A statement that changes no definition ignores the indexes that are not keys, and the declared order. Both only say how new files should be written.

**Test.** The reproduction, and `later_rows::`.

**Cost.** Such a transaction's files lack the new index's filters until they are compacted.
