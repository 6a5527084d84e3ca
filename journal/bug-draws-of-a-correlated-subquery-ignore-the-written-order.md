# A correlated subquery draws out of the written order

**How it shows:** Each row of a sorted subquery gets a number of its own from `(SELECT nextval(...) ...)`, but not in their order.

**Cause:** The subquery is computed for a domain, which is grouped and joined.

**Open.** A sort beneath the domain would not outlast those. The outer row's number would have to be a key of a sort beneath each call.
