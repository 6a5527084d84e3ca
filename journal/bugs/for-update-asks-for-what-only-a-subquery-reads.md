# FOR UPDATE asks for what only a subquery reads

- **Seen:** An independent review. `SELECT ... FROM v FOR UPDATE` gave `42501` if the view's WHERE looked in a table or view that its owner may only read.
  So did a subquery in ON, a WITH query within FROM, and an inlined function. PostgreSQL asks for nothing there, and locks nothing.
- **Cause:** Every relation under FROM's plan counted. [Asking for UPDATE on views](for-update-of-a-view-asks-for-the-wrong-grant.md) made that refuse more.
- **Fix:** What is bound in an expression's subquery, a WITH query or a function's body is neither checked nor locked by an outer FOR UPDATE.
- **Test:** `rights::for_update_asks_nothing_of_what_only_a_subquery_reads`.
- **Cost:** None.
