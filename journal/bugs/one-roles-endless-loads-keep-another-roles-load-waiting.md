# One role's endless loads kept another role's load waiting

- **Found by** staging what [an earlier fix](endless-loads-of-files-keep-other-loads-waiting.md) had left.
- **How it showed.** On segments of 128 MiB, one role began 60 INSERTs of different shapes from an external table, which slept. Another role's COPY of one row waited until its timeout.
- **Cause.** The room beyond the loads' half was for any load of a new shape, so one role could take it too.
- **Fix.** While some role has several loads running, another's first may go beyond by a further eighth of the pool.
- **Test.** The reproduction of this name.
- **Cost.** While both margins are in use, long queries have an eighth of the pool, and what they can borrow from the short lane.
- **Left.** A role's own loads wait for its endless ones. A load that needs more than the margins waits too, as a COPY from a client did on segments of 96 MiB.
