# Streams that had sent one short row used up a coordinator

- **Found by** an independent test of the fix.
- **How it showed.** A default coordinator held 434 such streams, and then gave 53200. It had held all 800 that were tried before streams took turns.
- **Cause.** A stream reserved six times the most that could come next, before it read.
- **Fix.** It reserves for what has come.
- **Test.** The reproduction of this name.
- **Cost.** None.
