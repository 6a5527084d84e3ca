# A call that no row needs tells its hidden argument

- **Seen:** An independent review. A view masked `f((SELECT hidden))` with a CASE, or left that column out, and `f` raised a notice that quoted its argument.
  The view's reader got the notice, even from EXPLAIN. So did the caller of a SECURITY DEFINER function with such a query. And `f(...)::regclass` or
  `LIMIT f(...)::int` in the masked branch failed with a message that quoted the value. PostgreSQL makes none of these calls.
- **Cause:** A call with constant arguments is made before planning, needed or not. Its failure was put off until a row needed it, but its notices were not,
  nor was the failure of a constant that the binder computed from its result.
- **Fix:** `Binder::may_have_hidden_value` is true inside a SECURITY DEFINER function, and in a view, default, check or inlined body once a hidden value has gone into a call.
  There such a call's notices are dropped, and such a failure keeps only its SQLSTATE. A cast of a computed name to `regclass` or its kin now fails only when a row needs it, whoever asks.
- **Test:** `rights::a_call_that_no_row_needs_tells_nobody_its_hidden_argument`.
- **Cost:** Those notices are dropped even where a row does need the call. A call that is made exactly once, as by PERFORM or an assignment, keeps them.
  A bad constant in LIMIT or a window's frame still fails the statement, as it does for the view's owner.
