# A cancel between two statements of a string is lost

- **Seen:** Of 300 statements that were cancelled at once, one ran on.
- **Cause:** Each statement began by discarding a pending cancel, even one that had come while its string was parsed, or since the statement before it.
- **Fix:** A pending cancel is discarded only when a client's message begins.
- **Test:** The reproduction of this name.
- **Cost:** None.
