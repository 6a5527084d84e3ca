# A volatile call in a cursor fails for what has been mended by its fetch (open)

- **Found by** a review of the fix for [volatile calls in portals](a-volatile-call-in-a-portal-misses-the-writes-between-fetches.md).
- **How it shows.** The function would fail on the tables as they were when the cursor or portal began. The transaction mends them, and the fetch still fails.
- **Cause.** The query computes such outputs ahead on its first view, and the error ends its rows.
- **Left to try.** After an error, run the query again with only the inputs of those outputs.
- **Test.** The reproduction of this name.
