# A census of volatile calls

Rewrite after rewrite had forgotten to ask whether an expression was volatile, and each gave a wrong answer. So the planner now counts the calls of each volatile function
between its passes, and in the finished plan (`planner/src/census.rs`). A pass that copies one, hoists one above a join, or drops one that has an effect fails the statement
with XX000 and names itself. A statement without such calls pays one walk of its plan for each group of passes.

Simplification, pushdown and decorrelation may drop calls, since they find what no row reaches. The census does not see a call that passes a filter or a limit,
nor one that a domain shares among outer rows. The SQL scripts that count calls stand guard over those.

It was tried on 700 statements that put six kinds of volatile expression in every clause, in four modes of planning, beside PostgreSQL. It raised no false alarm, and found
[one copy](bugs/grouping-sets-frames-and-overlaps-draw-again.md). An independent review then planned tens of thousands of random nested statements, with the rules on and off, and met no false alarm.

## Counts that still differ

These depend on PostgreSQL's plan or on how its executor works, and not on the query as written. They are not taken for bugs.

- A join's condition is tested for the pairs that the chosen method meets. A join beneath a limit reads as much of each side as that method needs.
- A CUBE whose aggregate has DISTINCT computes the argument once for each sort that PostgreSQL chooses to make.
- The left side of a correlated IN, NOT IN, ANY or ALL is computed for each inner row until one decides, but only once if PostgreSQL hashes the subquery.
- A window function's argument is computed each time that PostgreSQL looks at its row: never for a row that `lag` does not reach, and again for each frame. Here a row has one value.
- Under ORDER BY with LIMIT, a subquery in the select list is computed before the sort if PostgreSQL estimates it to be cheap. Here one that draws always waits for the limit.
  That is what its manual promises of volatile outputs (SELECT, "SELECT List"). An independent review saw a few `+ 0*id` more in the subquery make PostgreSQL wait too.
- WITH TIES computes one row more, to see that it does not tie.
