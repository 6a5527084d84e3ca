-- Text is read as PostgreSQL 15 reads it.
CREATE TABLE t (a int, b int, s text) DISTRIBUTED BY (a);
INSERT INTO t VALUES (1, 10, '1,2'), (1, 20, 'none'), (2, 30, '3');

-- Precedence, and signs next to operators.
SELECT @ 3 - 7, ~ 7 + 3, |/ 7 + 9, 2 ^ -1 ^ 2, -2 ^ 2, - - 2;
SELECT count(*) FROM t WHERE a>-1;
SELECT 1>=-1, 1<>-1, 1<<+1, 8>>+1, 1-+1, 2*-1, 1<-1;
SELECT 1 < 2 < 3;
SELECT 5 BETWEEN SYMMETRIC CASE WHEN true AND true THEN 9 ELSE 0 END AND 1;
SELECT coalesce((VALUES (1)), 2);

-- Numbers, strings and names, also those that later versions read differently.
SELECT 12abc;
SELECT 1_000;
SELECT 0x10;
SELECT $1a;
SELECT 1 COLLATE "C";
SELECT E'\v', E'\\v', E'\\\v7', U&'\0041';
SELECT system_user FROM (SELECT 1 AS system_user) u;
SELECT 1::"integer";
SELECT 1::missing(1 + 1);
SELECT 1::text(-2);

-- Intervals.
SELECT interval(0) '1.6 seconds';
SELECT interval(1) '-1.25 seconds', interval '1.678' second(2), interval '1:02.55' minute to second(1);
SELECT '3'::interval day, interval '1-2' year to month;
-- expect: 0A000
SELECT s::interval(0) FROM t;

-- Names and tags.
SELECT (SELECT ARRAY[1] AS n)[(SELECT 1)];
SELECT CASE WHEN a = 1 THEN 0 ELSE (VALUES (2)) END::float8 FROM t;
START TRANSACTION;
ROLLBACK;

-- Frames.
SELECT count(*) OVER (ORDER BY date '2020-01-01' + b RANGE '10 days'::interval PRECEDING) FROM t;
SELECT count(*) OVER (ORDER BY b ROWS '1' PRECEDING) FROM t;

-- Joins, parentheses and counts.
SELECT count(*) FROM t LEFT JOIN t u CROSS JOIN t v ON t.b = u.b;
SELECT count(*) FROM t LEFT JOIN t u JOIN t v ON u.a = v.a ON t.b = u.b;
INSERT INTO t (WITH c AS (SELECT 3, 40) SELECT * FROM c);
INSERT INTO t (VALUES (4, 50));
SELECT b FROM t ORDER BY b FETCH FIRST (1 + 1) ROWS ONLY;
SELECT a FROM t ORDER BY a OFFSET 0 ROWS FETCH FIRST (SELECT 1) ROW WITH TIES;
SELECT a FROM t ORDER BY a FETCH FIRST NULL ROWS WITH TIES;
(SELECT a FROM t ORDER BY a) ORDER BY b;
SELECT 1 AS x INTO made UNION SELECT 2;
TABLE made;

-- Stored text ends where its expression does.
CREATE TABLE stored (
    a int DEFAULT 1 + 2 NOT NULL CHECK (a > 0) CHECK (stored.a < 9),
    b int[] CONSTRAINT named DEFAULT ARRAY[1, 2],
    c text DEFAULT 'x' || 'y' COLLATE "C",
    d text COLLATE "C" DEFAULT 'z' -- a comment
);
INSERT INTO stored DEFAULT VALUES;
ALTER TABLE stored ALTER b SET DEFAULT ARRAY[3, 4], ADD e int DEFAULT 5, ALTER a SET DEFAULT 4;
INSERT INTO stored DEFAULT VALUES;
ALTER TABLE stored RENAME a TO z;
INSERT INTO stored (z) VALUES (9);
TABLE stored;

-- Greenplum's words are names anywhere else.
CREATE TABLE script_syntax.distributed (segment int, log int, encoding varchar(3), randomly int);
SELECT segment reject, log errors FROM script_syntax.distributed randomly;

-- A count inside parentheses, and an offset outside them.
(SELECT b FROM t ORDER BY b LIMIT 2) OFFSET 1;
(SELECT b FROM t ORDER BY b OFFSET 1) LIMIT 2;
(SELECT a FROM t ORDER BY a FETCH FIRST ROW WITH TIES) OFFSET 0;
SELECT b FROM t WHERE a IN (SELECT a FROM t ORDER BY a FETCH FIRST ROW WITH TIES) OFFSET 0;

-- With the word ROW, a grouping key is one value and not a list of keys.
-- expect: 0A000
SELECT count(*) FROM t WHERE false GROUP BY ROW();
-- expect: 0A000
SELECT a FROM t GROUP BY ROLLUP (a, (b, ROW(a)));
