# A load of 10,000 children failed if an unrelated parent was deleted

- **Found by** an independent test that compared two sessions with PostgreSQL.
- **How it showed.** COMMIT gave 40001, though no key that the load referred to had been removed.
- **Cause.** The marks of keys counted against the limits on row locks, and a refusal was read as a takeover.
- **Fix.** The leader has room for any batch of up to 10,000 marks. A referrer holds 1,000 for a moment, and a remover holds its own only under the foreign key's lock.
- **Tests.** The reproduction of this name, and `there_is_room_for_marks_when_there_is_none_for_rows`.
- **Cost.** About 5 MB more at the leader for each remover of 10,000 keys, while it commits.
