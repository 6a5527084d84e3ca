# DO NOTHING did not wait for a DELETE that had locked the table

- **Found by** an independent test of racing writers.
- **How it showed.** A job was queued again while a worker's DELETE of it was open. Nothing was stored, and the job was gone.
- **Cause.** A statement that held the table's lock named no deleted rows, but that lock does not keep out an INSERT.
- **Fix.** Every statement locks the keys that it deletes. One that has too many holds a single mark in their place, for which DO NOTHING waits before it drops a row.
- **Tests.** `do-nothing-drops-a-row-whose-key-a-small-open-delete-has-freed.py`, and `on_conflict_waits_for_whoever_frees_or_takes_its_key_however_either_comes_to_it` in `sql/row_locks.rs`.
- **Cost.** DO NOTHING that meets a row waits for any open large DELETE, or large UPDATE of a key, in that table.
