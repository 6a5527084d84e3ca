# The order of a window survived a second reader, or a test of texts

- **Seen:** If one reader of a NOT MATERIALIZED query used its window, all got that order. A branch behind `'a' = 'a'` counted as a reader. And one behind `pg_backend_pid() > 0` did not, though it does in PostgreSQL.
- **Cause:** The query is stored once. The binder makes literals of a session's values, so [the pass that drops unread windows](a-window-that-nothing-reads-reorders-its-rows.md) could not tell them from written ones.
- **Fix:** A reader that uses none of the windows gets a copy of the query, if that copy's rows cannot vary. The others still share one, since two copies could number ties differently, and a join of them would then be wrong.
  The binder notes the tests that hold a session's value, and those are not folded. Texts are folded if the statement has no such value.
  A query that calls a function which is declared VOLATILE is never copied, since PostgreSQL stores it whatever the body does. An independent review found that the first version copied it.
- **Test:** `regressions/order-of-a-window-survives-a-second-reader-or-a-test-of-texts.sql`.
- **Cost:** The query is computed once more for each such reader, without its window, as in PostgreSQL.
- **Still open:** [Some rarer forms](order-of-a-window-reaches-a-reader-that-ignores-it.md).
