-- A WITH query that only subqueries read had its effect though no row reached them, if those rows could fail or came from another WITH query.
CREATE SEQUENCE s;
CREATE TABLE t AS SELECT generate_series(1, 3) AS id;
-- expect: 0A000
WITH e AS (SELECT setval('s', 50) AS v) SELECT (SELECT v FROM e), (SELECT v + 1 FROM e) FROM t WHERE 1 / id > 5;
-- expect: 0A000
WITH e AS (SELECT setval('s', 50) AS v), n AS MATERIALIZED (SELECT * FROM t WHERE id < 0) SELECT (SELECT v FROM e), (SELECT v + 1 FROM e) FROM n;
WITH e AS (SELECT setval('s', 50) AS v) SELECT (SELECT v FROM e), (SELECT v + 1 FROM e) FROM t WHERE id > 5;
SELECT last_value FROM s;
WITH e AS (SELECT setval('s', 50) AS v) SELECT v, (SELECT v + 1 FROM e) FROM t, e WHERE 1 / id = 1;
