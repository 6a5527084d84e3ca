-- An error in a subquery, or beneath a join, waits until its row is read.
CREATE TABLE one AS SELECT 6 AS n;
CREATE TABLE names AS SELECT i, 'n' || i AS name FROM generate_series(1, 5) i;

BEGIN;
DECLARE shares CURSOR FOR
    SELECT i + 1, (SELECT n / (4 - i) FROM one), (SELECT n / (3 - i) FROM one) FROM generate_series(1, 5) i LIMIT 4;
FETCH 2 shares;
FETCH 1 shares;
ROLLBACK;

BEGIN;
DECLARE several CURSOR FOR
    WITH known AS MATERIALIZED (TABLE names) SELECT (SELECT name FROM known WHERE i < j) FROM generate_series(1, 5) j;
FETCH 2 several;
FETCH 1 several;
ROLLBACK;

BEGIN;
DECLARE tested CURSOR FOR SELECT i FROM generate_series(1, 5) i WHERE i > 1 AND (SELECT n / (4 - i) FROM one) > 0;
FETCH 2 tested;
DECLARE joined CURSOR FOR
    SELECT share, name FROM (SELECT i, 6 / (3 - i) AS share FROM generate_series(1, 5) i OFFSET 0) q
    LEFT JOIN LATERAL (SELECT name FROM names WHERE names.i = q.i LIMIT 1) n ON true;
FETCH 2 joined;
ROLLBACK;

CREATE FUNCTION first_share() RETURNS int LANGUAGE plpgsql AS $$
DECLARE share int;
BEGIN
    SELECT (SELECT n / (3 - i) FROM one) INTO share FROM generate_series(1, 5) i;
    RETURN share;
END $$;
SELECT first_share();
