# Reloads of two partitions deadlocked in ON CONFLICT

- **Found by** a review of the fix for DO NOTHING, before it was released.
- **How it showed.** Two transactions that shared no row got 40P01. So did two that each merged by a key and then by another column.
- **Cause.** A mark stands for all keys of a table. Each held it, and waited for the other.
- **Fix.** A wait for a mark gives way in a deadlock, and the statement goes on. The holder is waiting for this transaction, so it comes later in any case.
- **Tests.** The reproduction of this name, and `transactions_that_each_merge_other_values_in_two_ways_both_commit` in `sql/row_locks.rs`.
- **Cost.** One more call to the leader for a MERGE that inserts, and for a DO NOTHING that drops a row.
