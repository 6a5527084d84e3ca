# A function ran a query that its IF guards, and never ended

Found by an independent test of queries. A recursive query was run for the row that had returned before it.

- **Cause.** A compiled function worked out which rows reach a query only if that could fail.
- **Fix.** It does so for any of `Hazard::GUARDED` ([Hazards](../hazards.md)), as a CASE now does. An assignment whose error a handler catches also counts as a way not to reach the query.
- **Test.** The reproduction of this name, and `needless_rows.sql`.
- **Cost.** The steps before such a query run once more.
