-- Pins the cases that docs/compatibility.md lists. PostgreSQL gives rows for each statement that is expected to fail here.
CREATE TABLE orders AS SELECT generate_series(1, 30) AS id;
CREATE TABLE notes AS SELECT id, id::text AS note FROM orders UNION ALL SELECT 20, 'second';
BEGIN;
DECLARE control CURSOR FOR SELECT id, (SELECT note FROM notes n WHERE n.id = o.id) FROM orders o ORDER BY id;
FETCH 2 control;
DECLARE sorted CURSOR FOR SELECT DISTINCT ON (id) id, (SELECT note FROM notes n WHERE n.id = o.id) FROM orders o ORDER BY id;
-- expect: 21000
FETCH 2 sorted;
ROLLBACK;

BEGIN;
DECLARE shares CURSOR FOR
    SELECT share FROM generate_series(1, 5) i LEFT JOIN (SELECT k, 6 / (3 - k) AS share FROM generate_series(1, 5) k) q ON k = i;
-- expect: 22012
FETCH 1 shares;
ROLLBACK;

-- The function would fail on the table as it was at DECLARE. The write that mends it has the fetch refused.
CREATE TABLE account AS SELECT id, sign(id - 3) AS parts FROM generate_series(1, 4) id;
CREATE FUNCTION share_of(wanted int) RETURNS int LANGUAGE sql AS 'SELECT 100 / parts::int FROM account WHERE id = wanted';
BEGIN;
DECLARE mended CURSOR FOR SELECT id, share_of(id) FROM account ORDER BY id;
UPDATE account SET parts = 5;
-- expect: 0A000
FETCH ALL mended;
ROLLBACK;
