# A dump cannot restore many rows with a `bytea` of ten megabytes

It is open.

- **Found by** a review of the fix of long lines.
- **How it shows.** COPY gives 53200 for twelve such rows on an idle cluster. Twelve of 8 MB load.
- **Cause.** Not confirmed. Later pieces seem to queue on the segment while one is parsed.
- **Left to try.** Send a long piece only when the one before it has been stored.
- **Test.** The reproduction of this name.
