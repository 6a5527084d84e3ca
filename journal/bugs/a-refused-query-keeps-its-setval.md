# A refused query keeps its `setval` (open)

- **Found by** an independent review, which compared 976 queries that set and read one sequence with PostgreSQL's answers.
- **How it shows.** `SELECT setval(...), f() FROM ...` gives 0A000, and the sequence has been set.
- **Cause.** A function that is interpreted for each row is refused only when it reaches a query, since a branch may keep every row from that.
- **Left to try.** Refuse a function with any query before the statement runs, if it stands beside an effect that no rollback undoes.
- **Test.** The reproduction of this name.
