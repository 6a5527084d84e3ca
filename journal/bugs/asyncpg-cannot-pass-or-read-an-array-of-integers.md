# asyncpg could not pass or read an array of integers

- **Found by** a review of the fixes. No release had this.
- **How it showed.** `id = ANY($1)` with a list of integers gave 0A000, which named the setting `jit`.
- **Cause.** Before it looks up a type, asyncpg reads that setting, and bears only 42704. PostgreSQL's settings that Ledgerline lacks had come to give 0A000.
- **Fix.** `jit` reads as `off` until it is set.
- **Test.** The reproduction of this name.
- **Cost.** None.
