# Calls in subqueries, and two orders, looked at again

An independent review tried to break the mends of [counted calls](calls-kept-and-spared.md) and of [written order](written-order.md). `calls_kept_and_spared.sql` tests the first four, and `written_order.sql` the last two.

- **A draw was shared between rows** when a PL/pgSQL function made it through a view or a STABLE function. The search of a body's words now follows calls, and counts any view.
- **A function's error showed for a row that no outer row asked for**, unless its SQLSTATE was a data exception. Now other errors too have a query that calls a function planned again with exact subqueries.
- **A function was refused where it chose a replicated table's rows** if it had RAISE EXCEPTION, or called another function that only computes. It is answered again.
  Ignoring the words of statements was tried, and dropped the write of an unread subquery. The body is [now parsed](bugs/word-in-a-comment-has-a-function-refused.md).
- **An identity was drawn after the interpreted calls to its right**, unlike a serial column.
- **An outer filter was tested before the inner one that protects it**, under a LIMIT over a sorted and a recursive query, so it could divide by zero.
- **`nextval` beside an enormous series sorted all of it**, so an outer LIMIT or a cursor never got a row. A series of constant bounds with a billion rows or more is not sorted, so its numbers may come in another order, as they used to.

**Cost:** A query with subqueries whose function fails may run twice before it reports the error. No format changes.
