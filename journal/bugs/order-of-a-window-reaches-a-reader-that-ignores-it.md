# The order of a window reaches a reader that ignores it (open)

**Shows.** Rows come in another order than in PostgreSQL, so a LIMIT without ORDER BY takes others. [Most](a-window-that-nothing-reads-reorders-its-rows.md) [forms](order-of-a-window-survives-a-second-reader-or-a-test-of-texts.md) are mended.

- Another reader of a NOT MATERIALIZED query uses the window, and that query has a LIMIT, another window that stays, an aggregate whose result can vary, or a WITH query beneath it.
- A test of constant texts rules out the only reader, but the statement also uses a value of its session.
- The reverse: a session's number is the operand of a CASE or of COALESCE, and counts as a constant.

**Cause.** Two copies of such a query could disagree, which PostgreSQL's never do, and copies of copies would multiply. A session's value is a literal by the time that the planner sees it.

**What PostgreSQL promises.** Each statement of the test has a LIMIT and no ORDER BY of its own, for which its manual promises no particular rows (section 7.6).

**Tried.** Noting the tests that hold such a value. That does not follow a text through a cast or into a function's body, so texts are folded only where there is none.
To do better, a literal would have to carry its origin, and expressions are part of the plan's format.

**Test.** `queries/order-of-a-window-reaches-a-reader-that-ignores-it.sql`, an expected failure.
