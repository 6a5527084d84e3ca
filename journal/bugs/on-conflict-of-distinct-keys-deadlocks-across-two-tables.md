# ON CONFLICT of distinct keys deadlocked across two tables

- **How it showed.** 40P01, where PostgreSQL does not wait.
- **Cause.** ON CONFLICT holds one lock for all of a table's keys until its transaction ends.
- **Fix.** A waiter tells the leader which key locks it can spare. If one of them is part of a cycle, it gives them up and waits again, and checks its rows before COMMIT as a plain writer does. Locks on single keys would not fit in memory for a night's load.
- **Tests.** The reproduction; `on_conflict_gives_up_its_key_lock_to_end_a_deadlock_and_fails_only_if_the_keys_meet`.
- **Cost.** If the keys did meet, COMMIT gets 40001, where there was 40P01 before. One advisory field.
- **Not mended.** DO UPDATE also locks its table as UPDATE does, so two of those in opposite orders still deadlock, as two UPDATEs do.
