# A READ ONLY transaction committed rows to an error log

Only statements that write were checked, and a query of an external table writes its log.

The binder now gives a READ ONLY transaction's scan no log, unless the log is temporary. The limit and the notice stay. A COPY into a temporary table that names a permanent log gives 25006.

Tests: the reproduction, and `a_log_is_a_plain_table_that_the_transaction_may_write`. It cost nothing.
