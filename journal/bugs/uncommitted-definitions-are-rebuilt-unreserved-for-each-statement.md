# Uncommitted definitions are rebuilt unreserved for each statement

Each statement applies its transaction's definitions to the catalog anew, and nothing was reserved for the result.
Sharing columns among partitions hid this for wide tables, but each partition still takes about 1 kB in each view.

`Transaction::view_at` now weighs that work, and the view keeps the reservation. The trial in `change_catalog` can be refused too.

Test: `bugs/memory/many-uncommitted-partitions-are-rebuilt-for-each-statement.py`.
Cost: such statements get 53200 once clients hold three quarters of the pool, which is before the cap. The rebuild takes as long as it did.

The test's 30 transactions once left room for only 2 more. A smaller `NamedPartition`, which a view now shares instead of copying, and lists without spare capacity leave room for 11.
