-- A volatile subquery uses the outer row only in a column that nothing reads. PostgreSQL draws once, and Ledgerline for each row.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE SEQUENCE s;
SELECT count(DISTINCT (SELECT r FROM (SELECT nextval('s') AS r, t.id AS a) d)) FROM t;
SELECT count(DISTINCT r) FROM t, LATERAL (SELECT DISTINCT r FROM (SELECT nextval('s') AS r, (SELECT t.id) AS a) m) d;
