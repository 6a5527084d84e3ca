# DO NOTHING did not wait if VALUES had a subquery or a function

- **Found by** an independent test of racing writers.
- **How it showed.** Its row was dropped beside an open DELETE of the key. With a function, it also overtook an open INSERT, whose COMMIT then failed.
- **Cause.** The proposed keys were known only if the whole row was constant. And a statement that cannot be run twice named no rows, since rows were only ever locked after an attempt.
- **Fix.** DO NOTHING stores keys that are not constants in a scratch storage, where the segments name them, also if they come from a query. A statement that cannot be run twice waits for its keys before it runs,
  or for every open UPDATE and DELETE of the table if it does not know them. Evaluating the keys by a second query lost, since they may be volatile.
- **Tests.** `do-nothing-drops-its-row-beside-an-open-delete-if-values-has-a-subquery-or-a-function.py`, and `on_conflict_waits_for_whoever_frees_or_takes_its_key_however_either_comes_to_it` in `sql/row_locks.rs`.
- **Cost.** DO NOTHING from a query writes its key columns once more, and counts as large by the rows that it proposes and not by those that it stores. [A large one is slower](../runs/cost-of-the-fixes.md).
