# A parallel restore fails for rows with a bytea of ten megabytes

- **Found by** a review of the fix. It is open.
- **How it shows.** `pg_restore --jobs` can fail with 53200 if several tables have values of 10 MB. One job loads them.
- **Cause.** Each COPY reserves six times its longest line until it ends, and fails rather than waits.
- **Left to try.** Give the memory back after each long piece, and let such pieces take turns.
- **Test.** The reproduction of this name.
