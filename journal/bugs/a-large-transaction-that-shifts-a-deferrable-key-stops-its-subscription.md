# Shifting a deferrable key stopped a subscription

- **Found by** an independent test.
- **How it showed.** A large UPDATE gave 23505 or P0002.
- **Cause.** A set can end within the publisher's statement. The key was checked there, and rows were matched by it.
- **Fix.** Deferrable keys are checked at the commit, and no row is matched by one.
- **Test.** The reproduction of this name.
- **Cost.** With REPLICA IDENTITY FULL and only such a key, each batch reads the table.
