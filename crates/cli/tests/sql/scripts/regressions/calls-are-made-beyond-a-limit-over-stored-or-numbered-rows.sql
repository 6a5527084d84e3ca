-- A query in WITH or FROM draws for all its rows, though a limit reads only the first. PostgreSQL moves the sequence less.
-- The WHERE tests the drawn value and the rows are stored or numbered, or the limit's subquery might not give the same count twice.
-- Or the WHERE refuses thousands of drawn values.
-- Cause: crates/planner/src/calls_on_demand.rs cannot tell which rows are read, and the executor's limit paces only a stream.
CREATE TABLE t AS SELECT id FROM generate_series(1, 12) id;
CREATE SEQUENCE first;
CREATE SEQUENCE second;
CREATE SEQUENCE third;
CREATE SEQUENCE fourth;
WITH w AS (SELECT id, nextval('first') AS n FROM t ORDER BY id) SELECT * FROM w WHERE n > 3 LIMIT 2;
SELECT * FROM (SELECT id, nextval('second') AS n FROM t ORDER BY id) q WHERE n > 3 LIMIT (SELECT 2);
SELECT * FROM (SELECT id, nextval('third') FROM t ORDER BY id) q LIMIT (SELECT id FROM t ORDER BY id LIMIT 1);
SELECT * FROM (SELECT g, nextval('fourth') AS n FROM generate_series(1, 9000) g) q WHERE n > 5000 LIMIT 1;
SELECT nextval('first'), nextval('second'), nextval('third'), nextval('fourth');
