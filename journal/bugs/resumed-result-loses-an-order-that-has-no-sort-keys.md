# Resumed result loses an order that has no sort keys

**How it showed.** A resumed result that was ordered by a subquery, beneath a set or a window, went on shuffled.

**Cause.** No sort keys were found, so all its rows counted as peers.

**Fix.** Most such plans now end in a sort, whose keys are found. One that has an order and no keys is not resumed: after its first megabyte it fails with 40001 if a host is lost. That costs availability for results in the order of a series, a VALUES list or a recursion with a sorted first part.

**Test.** `bugs/queries/resumed-result-loses-an-order-that-has-no-sort-keys.py`.
