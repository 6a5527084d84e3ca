# `unnest` of a sorted subquery loses its order

**How it showed.** `SELECT x, (SELECT name …) FROM unnest(ARRAY(SELECT … ORDER BY …)) x` came in another order than the array's, and a LIMIT took other rows. So did a join.

**Cause.** The order of an array's elements is restored only for an aggregate or a window, since nobody wrote it. Here somebody did.

**Fix.** If the array comes from a subquery in the call that collects its rows in a written order, the order of the elements counts as written.

**Test.** `bugs/regressions/unnest-of-a-sorted-subquery-loses-its-order.sql`.

**Cost.** A sort of such rows, as for a sorted subquery in FROM.

**Not promised.** An array in a column is a value like any other, however it was made. Write WITH ORDINALITY and sort by that.
