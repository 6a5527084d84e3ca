# Four limits of functions that users met late

Each has a reproduction of this name, and its design in [calls-in-the-plan.md](../calls-in-the-plan.md).

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| `a-notice-reaches-the-client-only-when-its-statement-ends` | The connection sent notices only between statements. | It sends those that are certain beside the statement. | A lock and a channel for each statement. |
| `return-query-of-two-million-narrow-rows-runs-out-of-memory` | Each row became constants of the caller's plan. | Beyond 4,096 rows they go to a file, which the plan scans. | The planner then knows only their count. |
| `a-policy-written-as-the-docs-advise-makes-its-table-unreadable` | A function with SET could only be called by the session. | Its body is bound under its own path and role. | None. |
| `a-check-that-reads-a-table-is-accepted-and-then-stops-every-write` | A check's function could have no query. | Its queries are joined to the rows. | A join in each write of such a table. |
