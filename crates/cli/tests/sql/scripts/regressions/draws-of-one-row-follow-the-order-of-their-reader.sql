-- The calls of a list were made in the order in which an outer query named their columns, and the unread ones last.
-- Cause: a projection computes its outputs in their order, which crates/planner/src/finish.rs took from its reader.
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
SELECT nextval('s');
SELECT c, n FROM (SELECT nextval('s') AS n, currval('s') AS c FROM one LIMIT 1) q;
SELECT c FROM (SELECT nextval('s') AS n, currval('s') AS c FROM one LIMIT 1) q;
SELECT n, c FROM (SELECT currval('s') AS c, nextval('s') AS n FROM one LIMIT 1) q;
SELECT b FROM (SELECT nextval('s') AS a, nextval('s') AS b FROM one) q;
SELECT c FROM (SELECT nextval('s') AS a, setval('s', 80) AS b, nextval('s') AS c FROM one LIMIT 1) q;
SELECT currval('s');
