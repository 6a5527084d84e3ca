# REPEATABLE READ overwrote a later commit once it had added a key

**How it showed.** A transaction read 100, another added 50, and the first added a primary key. It then read 150, and its UPDATE to 90 committed. An independent test of ALTER found it.

**Cause.** A new key may choose a new distribution, and ATTACH may copy its table. The copy takes the latest rows, which thereby become the transaction's own.

**Fix.** After a copy that PostgreSQL would not make, the session asks whether the old storage has changed since the snapshot. If so, a later read of the new storage in that transaction gets 40001.
Failing the ALTER itself lost, since it could then never succeed beside a loader. Copying the snapshot's rows would lose the later ones.
A function in USING or DEFAULT read its table at the latest commit too. The ALTER now gets 40001 if that table has changed since the snapshot.

**Test.** The reproduction, and `later_rows::`.

**Cost.** Up to three counts of each such table, under REPEATABLE READ only. The read gets 40001 where PostgreSQL shows the old rows.
