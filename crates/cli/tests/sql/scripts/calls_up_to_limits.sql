-- A `nextval` that follows a statement counts its calls. Where there is only a `setval`, the statement may leave a gap.
CREATE SEQUENCE s;
CREATE SEQUENCE z;
CREATE TABLE t (id int, k int);
CREATE TABLE o (id int, k int);
CREATE TABLE i (id int);
INSERT INTO t SELECT id, id % 3 + 1 FROM generate_series(1, 12) id;
INSERT INTO o SELECT id, id % 3 + 1 FROM generate_series(1, 45) id;
INSERT INTO i VALUES (1), (2), (3);

-- The drawn value decides, beyond a WITH query or another limit.
WITH w AS (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) SELECT * FROM w WHERE n > 3 LIMIT 2;
SELECT setval('s', 1, false);
WITH w AS MATERIALIZED (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d), v AS (SELECT * FROM w WHERE n % 3 = 0) SELECT * FROM v WHERE k > 0 LIMIT 2 OFFSET 1;
SELECT setval('s', 1, false);
WITH w AS (SELECT id, k, nextval('s') AS n FROM t ORDER BY id), v AS MATERIALIZED (SELECT * FROM w WHERE n % 3 = 0) SELECT * FROM v LIMIT 2;
SELECT setval('s', 1, false);
WITH w AS (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) SELECT * FROM w WHERE n > 3 LIMIT (SELECT 2);
SELECT setval('s', 1, false);
WITH w AS (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) SELECT string_agg(n::text, ',') FROM (SELECT * FROM w WHERE n > 3 LIMIT 2) q;
SELECT setval('s', 1, false);
WITH w AS (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) SELECT (SELECT n FROM w WHERE n > 3 LIMIT 1);
SELECT setval('s', 1, false);
WITH w AS (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) SELECT i.id, q.n FROM i, (SELECT n FROM w WHERE n > 3 LIMIT 1) q ORDER BY 1;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d OFFSET 0) w WHERE n > 3 LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d OFFSET 1) w WHERE n > 3 LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d OFFSET 1) w WHERE k > 1 LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT 10) w WHERE n > 3 LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT 10) w WHERE k > 1 LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, nextval('s') AS n FROM t ORDER BY id LIMIT 10) w WHERE n > 3 LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE n > 3 LIMIT (SELECT 2);
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE n > 3 LIMIT 2 OFFSET (SELECT count(*) FROM i);
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE id NOT IN (SELECT id FROM i) LIMIT 2;
SELECT setval('s', 1, false);
SELECT *, (SELECT max(id) FROM i) FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE n > 3 LIMIT 2;
SELECT setval('s', 1, false);

-- The count might not be the same twice.
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT id FROM t ORDER BY id LIMIT 1);
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT 2 + floor(random())::int);
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT 2 + floor(random())::int;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT max(r) FROM (SELECT row_number() OVER () AS r FROM i) q);
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT nextval('z'));
SELECT setval('s', 1, false);
WITH p AS (SELECT id FROM i) SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT max(id) FROM p) OFFSET (SELECT min(id) FROM p);
SELECT setval('s', 1, false);
WITH p AS (SELECT id FROM i ORDER BY id LIMIT 2) SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT max(id) FROM p) OFFSET (SELECT min(id) FROM p);
SELECT setval('s', 1, false);
WITH w AS (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) SELECT * FROM w LIMIT (SELECT count(*) / 4 FROM w);
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT 9)) q LIMIT (SELECT 2);
SELECT setval('s', 1, false);
SELECT * FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT 9)) q LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT 0) OFFSET 3;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT NULL::int) OFFSET 10;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT 2) OFFSET (SELECT NULL::int);
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT -1);
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT id FROM i);
SELECT setval('s', 1, false);
SELECT id, nextval('s') FROM t ORDER BY id LIMIT (SELECT 2) OFFSET (SELECT 3);
SELECT nextval('s'), setval('s', 1, false);

-- The rows are numbered, or sorted as they already are.
SELECT row_number() OVER (), * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT row_number() OVER () AS r, * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d) q WHERE k = 1 LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE n > 3 ORDER BY id LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d ORDER BY id LIMIT 2;
SELECT setval('s', 1, false);

-- The count or the condition depends on an outer row.
SELECT o.id, x.* FROM (SELECT * FROM i ORDER BY id) o, LATERAL (SELECT id, nextval('s') FROM t ORDER BY id LIMIT o.id) x;
SELECT nextval('s'), setval('s', 1, false);
SELECT o.id, x.* FROM (SELECT * FROM i ORDER BY id) o, LATERAL (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE k = o.id LIMIT 2) x;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE k = o.id LIMIT 1) FROM (SELECT * FROM i ORDER BY id) o;
SELECT nextval('s'), setval('s', 1, false);

-- A subquery decides which rows count.
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE NOT EXISTS (SELECT FROM i WHERE i.id = d.id) LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE k = (SELECT max(k) FROM t WHERE t.id = d.id + 3 AND k = 1) AND id > 1 LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE CASE WHEN id > 100 THEN id = (SELECT id FROM t WHERE k = d.k) ELSE id > 3 END LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE id > 100 AND id = (SELECT id FROM t WHERE k = d.k) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d ORDER BY id DESC LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE k = 1 ORDER BY id LIMIT 2 OFFSET 1;
SELECT setval('s', 1, false);
WITH w AS (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) SELECT * FROM w ORDER BY id LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT coalesce((SELECT 2), (SELECT 1 / (id - id) FROM i ORDER BY id LIMIT 1));
SELECT setval('s', 1, false);
SELECT CASE WHEN id > 5 THEN (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT nextval('s'))) END FROM i ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);

-- A count is not computed ahead of what it depends on, nor for a branch that no row takes.
WITH a AS (SELECT setval('z', 3) AS v) SELECT (SELECT count(*) FROM (SELECT n + v FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT last_value FROM z)) q) FROM a;
SELECT setval('s', 1, false);
CREATE SEQUENCE unused;
SELECT CASE WHEN id > 100 THEN (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT currval('unused'))) END FROM i;
SELECT nextval('s'), setval('s', 1, false);
CREATE FUNCTION not_ready() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE 'not ready' USING ERRCODE = '55000'; END $$;
SELECT CASE WHEN id > 100 THEN (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT not_ready())) END FROM i;
SELECT nextval('s'), setval('s', 1, false);
CREATE TABLE copied (id int PRIMARY KEY);
WITH added AS (INSERT INTO copied SELECT id FROM i RETURNING id) SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT count(*) FROM added);
SELECT setval('s', 1, false);
WITH removed AS (DELETE FROM copied WHERE id > 1 RETURNING id) SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT count(*) FROM removed);
SELECT setval('s', 1, false);
SELECT * FROM copied;
WITH a AS (SELECT floor(random() * 1000)::int AS r), b AS MATERIALIZED (SELECT r FROM a UNION SELECT r FROM a)
SELECT count(n) = (SELECT r FROM b) FROM (SELECT n FROM (SELECT nextval('z') AS n FROM generate_series(1, 1000)) x LIMIT (SELECT r FROM b)) q;
SELECT setval('z', 82);
CREATE TABLE ordered (amount int);
CREATE TABLE made (n bigint);
WITH added AS (INSERT INTO ordered SELECT random() * 999 RETURNING amount),
  stored AS (INSERT INTO made SELECT n FROM (SELECT nextval('z') AS n FROM generate_series(1, 1000)) x LIMIT (SELECT amount FROM added))
SELECT 1;
SELECT setval('z', 500);
SELECT count(*) = (SELECT amount FROM ordered) FROM made;
DROP TABLE ordered, made;
SELECT setval('z', 1);
