# A subquery reads `currval` before the `nextval` to its left (open)

- **Seen:** By an independent review, and 220bd883 has it too. `SELECT nextval('s'), (SELECT currval('s') FROM one)` gives 2 and 1, where PostgreSQL gives 2 and 2.
- **Cause:** The subquery is a join beneath the projection that draws. [The refusal](bug-currval-beneath-an-aggregate-is-that-of-the-last-row.md) lets a query of one row pass.
- **Not done:** No fix has been tried. Refusing every such pair would also refuse those that are written in the other order. A fix must know which call was written first.
- **Test:** `wrong/a-subquery-reads-currval-before-the-nextval-to-its-left.sql`, an expected failure.
