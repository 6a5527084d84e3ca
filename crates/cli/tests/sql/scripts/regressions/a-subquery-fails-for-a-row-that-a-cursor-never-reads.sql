-- A subquery is computed for all rows at once, so it fails for the third though only the first is read.
BEGIN;
CREATE TABLE one AS SELECT 6 AS n;
DECLARE shares CURSOR FOR SELECT (SELECT n / (3 - i) FROM one) FROM generate_series(1, 5) i;
FETCH 1 shares;
ROLLBACK;
