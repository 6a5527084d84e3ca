# A large DO NOTHING dropped a key whose deleter need not have waited

- **Found by** a review of the fix that leaves holders out of a wait for a mark.
- **How it showed.** The deleter waited for the loader only by a mark or a whole table's lock. The loader left it out, and dropped the freed key. PostgreSQL has no cycle there, and stores the row.
- **Cause.** Of two waits that could give way, the leader chose the newer.
- **Fix.** A wait for a table gives way before one for a mark, and one for the mark of unlocked keys last.
  A statement that has left a holder out [asks about each of its keys](a-large-do-nothing-drops-a-key-that-was-freed-by-one-who-waits-for-it.md), and runs again if one has changed. If it cannot run twice, it gets 40001.
- **Test.** The reproduction of this name.
- **Cost.** A second run, only after such a cycle.
