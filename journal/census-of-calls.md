# A census of volatile calls

Rewrite after rewrite had forgotten to ask whether an expression was volatile, and each gave a wrong answer. So the planner now counts the calls of each volatile function
between its passes, and in the finished plan (`planner/src/census.rs`). A pass that copies one, hoists one above a join, or drops one that has an effect fails the statement
with XX000 and names itself. A statement without such calls pays one walk of its plan for each group of passes.

Simplification, pushdown and decorrelation may drop calls, since they find what no row reaches. The census does not see a call that passes a filter or a limit,
nor one that a domain shares among outer rows. The SQL scripts that count calls stand guard over those.

It was tried on 700 statements that put six kinds of volatile expression in every clause, in four modes of planning, beside PostgreSQL. It raised no false alarm, and found
[one copy](bug-grouping-sets-frames-and-overlaps-draw-again.md). The counts of calls still differ where PostgreSQL's depend on its plan or on stopping early: in a join's condition,
in `lag`, in a correlated NOT IN, and for the one row beyond WITH TIES.
