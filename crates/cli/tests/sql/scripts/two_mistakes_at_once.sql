-- Found by the fuzzer. One name or call is wrong in two ways, and the error must be the one that PostgreSQL finds first.
CREATE TABLE t (id int, a int) DISTRIBUTED BY (id);

SELECT * FROM t FULL JOIN LATERAL (SELECT t.nothing) l ON true;
SELECT * FROM t RIGHT JOIN LATERAL (SELECT a) l ON true;
SELECT * FROM t RIGHT JOIN LATERAL (SELECT t.*) l ON true;
SELECT * FROM t LEFT JOIN LATERAL (SELECT t.nothing) l ON true;
SELECT * FROM t RIGHT JOIN t u ON t.a = u.a, LATERAL (SELECT t.a) l;
DELETE FROM t USING LATERAL (SELECT t.nothing) l;
UPDATE t SET a = b FROM LATERAL (SELECT a AS b) l;
UPDATE t SET a = b FROM t u LEFT JOIN LATERAL (SELECT id AS b) l ON true;
SELECT * FROM t RIGHT JOIN (t u CROSS JOIN LATERAL (SELECT id) l) ON true;
SELECT * FROM t CROSS JOIN t u RIGHT JOIN LATERAL (SELECT id) l ON true;
SELECT * FROM t, t u RIGHT JOIN LATERAL (SELECT id) l ON true;
UPDATE t SET a = b + t.a FROM t u, LATERAL (SELECT u.a AS b) l WHERE t.id = u.id;

SELECT count(*) OVER (PARTITION BY max(row_number() OVER ())) FROM t;
SELECT count(*) FROM t HAVING max(row_number() OVER ()) > 0;
SELECT count(*) FROM t HAVING sum(a ORDER BY row_number() OVER ()) > 0;
SELECT max(row_number() OVER ()) FROM t;
SELECT sum(max(row_number() OVER ())) OVER () FROM t;
SELECT count(*) OVER (ORDER BY max(row_number() OVER ())), max(row_number() OVER ()) FROM t;
SELECT count(*) OVER (ORDER BY nothing), no_such_function() FROM t;
SELECT count(*) OVER (ORDER BY nothing) FROM t;
