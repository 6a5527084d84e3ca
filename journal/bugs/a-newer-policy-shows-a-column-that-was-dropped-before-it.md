# A newer policy showed a column that was dropped before it

- **Found by:** an independent test of answers.
- **How it showed:** A column was dropped, and the rows were then opened to all. The past and an open REPEATABLE READ transaction showed that column of every row.
- **Cause:** Only a grant counted as a newer right.
- **Fix:** So does anything that may show a role more rows: the end of its row-level security, a new permissive condition, a lost restrictive one, a new membership, and in history a condition that reads today's tables.
- **Test:** `bugs/past/a-newer-policy-shows-a-column-that-was-dropped-before-it.py`.
- **Cost:** Such a role cannot read a moment at which the table had a column that it has since lost, even if it leaves that column out.
