# DO NOTHING drops a key of a large DELETE that waits for it

- **Found by** a review of the fix that leaves holders out of a wait for a mark. It is open.
- **How it shows.** Both commit, as if the INSERT had run before the DELETE. PostgreSQL gives one of them 40P01.
- **Cause.** The deleter has locked no keys, so [asking about each key](a-large-do-nothing-drops-a-key-that-was-freed-by-one-who-waits-for-it.md) finds no cycle.
- **Tried.** This wait now gives way last, so it shows only if no other wait in the cycle can. Failing it with 40P01 would fail pairs that share no key.
- **Not tried.** The loader could mark its keys, and the deleter compare them at COMMIT with those that it has removed.
- **Test.** The reproduction of this name.
