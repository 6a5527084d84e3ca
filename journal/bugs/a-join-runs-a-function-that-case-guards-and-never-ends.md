# A join ran a function that a CASE guards, and never ended

Found by an independent test of queries. `ON CASE WHEN size <> 0 THEN halvings(size) = id ... END` hung on the row with 0.

- **Cause.** A join takes keys, limits and one-sided tests out of its condition, computes them for every row, and gives them up if they fail. A loop does not fail.
- **Fix.** It takes them only from conjuncts that `may_be_tried` ([Hazards](../hazards.md)).
- **Test.** The reproduction of this name, and `needless_rows.sql`.
- **Cost.** An OR or a range that calls a function with a loop is tested for each pair, as in PostgreSQL. A plain equality is still a key.
