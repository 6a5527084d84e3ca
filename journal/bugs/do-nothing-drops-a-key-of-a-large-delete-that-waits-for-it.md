# DO NOTHING dropped a key of a large DELETE that waited for it

- **Found by** a review of the fix that leaves holders out of a wait for a mark.
- **How it showed.** Both committed, as if the INSERT had run before the DELETE. PostgreSQL gives one of them 40P01.
- **Cause.** The deleter had locked no keys, so [asking about each key](a-large-do-nothing-drops-a-key-that-was-freed-by-one-who-waits-for-it.md) found no cycle.
- **Rejected.** Failing every such wait with 40P01 fails pairs that share no key. Having the deleter compare at COMMIT needs marks for all the loader's keys, which may be too many too.
- **Fix.** The segments know which rows the deleter has changed. A statement that has left it out and dropped rows joins its keys to a scan of the rows that open transactions have changed (`Since::Contested`).
  If one is shared, it waits for the mark again without giving way, and the leader finds the cycle. If none is, it asks whether the deleter has committed meanwhile, as it may after a timeout.
- **Test.** The reproduction of this name: constants, a large query and a statement that cannot run twice, against a DELETE and a patch, with and without a shared key.
- **Cost.** A new kind of scan, so it needs cluster version 5. One query for each key of the table, only in such a cycle.
  A segment knows neither who waits for whom nor of savepoints. So in such a cycle, a third transaction's change to a proposed key gives 40P01 too, and so does one that was rolled back.
