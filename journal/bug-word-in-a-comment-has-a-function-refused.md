# A word in a comment has a function refused (open)

**Shows.** A PL/pgSQL function that only computes is refused with 0A000 in a correlated subquery that chooses a replicated table's rows to change,
if a comment or string in its body has a word such as `update`.

**Cause.** `may_draw` (crates/sql/src/routine/interpreted.rs) searches the body's words, and not its statements.

**History.** It came with the fixes that count calls. Ignoring the words of statements was [tried](calls-in-subqueries.md), and dropped the write of an unread subquery.

**Test.** `promise/word-in-a-comment-has-a-function-refused.sql`, an expected failure.
