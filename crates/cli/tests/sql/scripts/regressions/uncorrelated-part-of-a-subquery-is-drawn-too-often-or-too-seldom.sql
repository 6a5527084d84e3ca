-- A volatile part of a correlated subquery that uses no outer value was computed once, so all rows passed or none did.
CREATE TABLE t AS SELECT id FROM generate_series(1, 300) id;
CREATE TABLE empty (id int);
CREATE SEQUENCE s;
-- expect: true
SELECT 300 = (SELECT count(DISTINCT n) FROM t, LATERAL (SELECT n + 0 * t.id AS n FROM (SELECT nextval('s') AS n) drawn) l);
SELECT count(*) BETWEEN 1 AND 299 FROM t WHERE EXISTS (SELECT 1 FROM empty e WHERE e.id = t.id UNION ALL SELECT 1 WHERE random() < 0.5);
