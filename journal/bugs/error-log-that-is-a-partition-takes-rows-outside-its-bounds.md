# An error log that was a partition took rows outside its bounds

The segments append to a log without a plan, and `as_reject_log` did not know that a partition's bounds are a constraint.

It now refuses a partition, a partitioned table and a materialized view, with 42809. Tests: the reproduction, and `a_log_is_a_plain_table_that_the_transaction_may_write`.
Cost: such a log is refused even if its rows would have fitted.
