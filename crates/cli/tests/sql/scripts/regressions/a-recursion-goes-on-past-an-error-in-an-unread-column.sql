-- A recursion divides by zero in its fourth row, in a column that nothing reads. A LIMIT gets the later rows too.
-- Promise: answers are PostgreSQL's, which stores each row whole.
-- Cause: the interpreter in crates/dispatch/src/row_by_row raised an error only when its value was used.
-- Control: the first query, which stops before that row.
CREATE VIEW counted AS WITH RECURSIVE r (n, share) AS (SELECT 0, 0 UNION ALL SELECT n + 1, 1 / (n - 2) FROM r) TABLE r;
SELECT n, lead(n) OVER () FROM counted LIMIT 2;
SELECT n, lead(n) OVER () FROM counted LIMIT 6;
SELECT n FROM counted LIMIT 6;
