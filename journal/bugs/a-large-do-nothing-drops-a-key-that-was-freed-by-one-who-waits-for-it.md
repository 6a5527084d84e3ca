# A large DO NOTHING dropped a key that was freed by one who waited for it

- **Found by** a review of the fix that leaves such holders out of a wait.
- **How it showed.** Both committed, and the key was missing. PostgreSQL gives one of them 40P01.
- **Cause.** A mark stands for all freed keys, so its wait cannot tell a real deadlock from a false one, and took every one for false.
- **Fix.** A statement that has left a holder out and dropped rows then asks for each key that it proposed, 1,000 at a time. A shared key closes a real cycle.
- **What is left.** A holder that has freed too many keys to lock them has no names to compare. That has [a fix of its own](do-nothing-drops-a-key-of-a-large-delete-that-waits-for-it.md). A MERGE that leaves a holder out gave the same rows as PostgreSQL, which never waits there.
- **Test.** The reproduction of this name.
- **Cost.** One more request for a large DO NOTHING. In such a cycle, its keys also pass through the session.
