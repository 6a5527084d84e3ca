-- An aggregate in a named window that no call uses does not make its query a grouped one. So the last query gives four rows, and PostgreSQL's one.
-- Promise: a result equals PostgreSQL's.
-- Cause: probably that a named window is bound only when a call uses it.
-- Control: with a call over the window, the answer is right.
SELECT rank() OVER w FROM generate_series(1, 4) WINDOW w AS (ORDER BY count(*));
SELECT 1 FROM generate_series(1, 4) WINDOW w AS (ORDER BY count(*));
