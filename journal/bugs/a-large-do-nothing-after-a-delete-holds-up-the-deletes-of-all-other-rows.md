# A large DO NOTHING after a DELETE held up all other deletes

- **Found by** an independent test that compared two sessions with PostgreSQL.
- **How it showed.** Every DELETE of the table waited until that transaction ended.
- **Cause.** The leader released a row by the first batch that had asked for it, in whatever mode. So a mark that was held in one mode and probed in the other kept both. A rollback to a savepoint did likewise with the marks of MERGE.
- **Fix.** It records the first batch of each mode, and a release weakens the lock.
- **Tests.** The reproduction of this name, and `a_release_leaves_a_mark_in_the_mode_that_it_had_before`.
- **Cost.** One small allocation for each row lock.
