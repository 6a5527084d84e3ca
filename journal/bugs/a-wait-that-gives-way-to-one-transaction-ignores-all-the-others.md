# A wait that gave way to one transaction ignored all the others

- **Found by** an independent test.
- **How it showed.** A large DO NOTHING dropped a row whose key an open DELETE had freed, while a third transaction waited for it.
- **Cause.** A deadlock with one holder of a mark ended the wait for all. A MERGE then also went on without its own marks, so later ones did not wait for it.
- **Fix.** The leader leaves out only the holders that wait for the asker, checks that they still do when the others have gone, and grants the mark beside them.
  A statement that cannot run twice, and whose wait for the whole table deadlocks, waits for the marks instead.
- **Those that are left out** cannot go on before the asker ends. DO NOTHING then [asks about each of its keys](a-large-do-nothing-drops-a-key-that-was-freed-by-one-who-waits-for-it.md). A MERGE misses their open INSERT, as in PostgreSQL.
- **Tests.** The reproduction of this name, and `a_wait_for_a_mark_leaves_out_only_the_holders_that_are_still_waiting_for_the_asker`.
- **Cost.** A search of the waits for each holder, only in such a cycle. No message changes, so the old behaviour lasts only while an old build leads.
