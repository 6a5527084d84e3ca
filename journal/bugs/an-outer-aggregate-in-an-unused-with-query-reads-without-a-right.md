# An outer aggregate in an unused WITH query read without a right

- **Seen:** By an independent review of [the fix for tables that are never read](a-table-that-is-never-read-needs-a-right.md), before any release had it. A role learned a value of any table by `setval` in the argument of an aggregate.
- **Cause:** An aggregate of an outer query's columns belongs to that query, which computes it if it has an effect. Its denial was forgotten with the unused WITH query that it was written in.
- **Fix:** The denial stays the statement's if the WITH query has given an outer query an aggregate.
- **Test:** `regressions/an-outer-aggregate-in-an-unused-with-query-reads-without-a-right.sql`.
- **Cost:** Such a statement gives 42501, as it did before. PostgreSQL drops the aggregate and answers.
