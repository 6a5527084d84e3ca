-- A volatile subquery uses the outer row only in a column that nothing reads. PostgreSQL keeps these, and draws for each row.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE SEQUENCE s;
SELECT count(DISTINCT (WITH d AS (SELECT nextval('s') AS r, (SELECT t.id) AS a) SELECT r FROM d)) FROM t;
SELECT count(DISTINCT (SELECT r FROM (SELECT nextval('s') AS r, (SELECT t.id + random()) AS a) d)) FROM t;
SELECT count(DISTINCT r) FROM t, LATERAL (SELECT max(nextval('s')) AS r, max(u.id + t.id) AS a FROM t u) d;
-- For these it draws once, and Ledgerline for each row.
SELECT count(DISTINCT (SELECT r FROM (SELECT nextval('s') AS r, t.id AS a LIMIT ALL) d)) FROM t;
SELECT count(DISTINCT r) FROM t, LATERAL (SELECT nextval('s') AS r, t.id AS a FROM t u ORDER BY 1 LIMIT 1) d;
