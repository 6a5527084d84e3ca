-- A volatile part of a correlated subquery that uses no outer value is not drawn as in PostgreSQL. A derived table inside LATERAL is drawn
-- for each outer row, and not once. An arm of a UNION inside EXISTS is drawn once, and not for each outer row, so all rows pass or none does.
-- Likely cause: crates/planner/src/decorrelate/volatile.rs chooses by the shape of the subquery, and PostgreSQL by what it can pull up.
CREATE TABLE t AS SELECT id FROM generate_series(1, 300) id;
CREATE TABLE empty (id int);
CREATE SEQUENCE s;
SELECT count(DISTINCT n) FROM t, LATERAL (SELECT n + 0 * t.id AS n FROM (SELECT nextval('s') AS n) drawn) l;
SELECT count(*) BETWEEN 1 AND 299 FROM t WHERE EXISTS (SELECT 1 FROM empty e WHERE e.id = t.id UNION ALL SELECT 1 WHERE random() < 0.5);
