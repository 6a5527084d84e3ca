# DO NOTHING dropped a freed key once the row locks were used up

- **Found by** an independent test that compared two sessions with PostgreSQL.
- **How it showed.** After 10,000 keys in batches, or while others held 40,000 row locks, DO NOTHING did not wait for an open DELETE of its key. Both committed, and the key was missing.
- **Cause.** The session read the leader's `TooMany` as "unchanged". Of the other readers of `TooMany`, those in `lock_rows` turn to whole tables, and those of foreign keys [failed needlessly](a-load-of-ten-thousand-children-fails-if-an-unrelated-parent-is-deleted.md).
- **Fix.** The session asks for the same rows as marks, for which there is always room, and binds again. Waiting for all who have freed keys would have held each batch up behind unrelated deletes, so that is done only under an old leader, or if the next binding proposes other keys.
- **Tests.** The reproduction of this name, and `writers-without-room-for-row-locks-lose-track-of-their-keys`.
- **Cost.** One more binding, and a request for each 1,000 keys, only when there is no room.
