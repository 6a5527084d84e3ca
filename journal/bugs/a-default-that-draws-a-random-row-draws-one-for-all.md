# A default that draws a random row drew one for all rows

- **Found by** an independent test of the fixes of routines.
- **How it showed.** A default that called a function with a random OFFSET gave every row of a statement the same value.
- **Cause.** A function with a query was never inlined in a default, so it was called once before the statement.
- **Fix.** If its body has a volatile count, the call becomes a subquery for each row, as it does in a select list. Other defaults are bound as before.
- **Test.** The script of this name.
- **Cost.** The body of a volatile function in a default is bound once more, to see whether it has such a count.
- **Left.** A function that can be neither inlined nor compiled, and an INSERT that calls a function that may write, [were mended later](a-default-that-draws-with-its-owners-rights-draws-one-for-all.md).
