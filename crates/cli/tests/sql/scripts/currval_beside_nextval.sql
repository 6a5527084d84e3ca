-- A query of one row may read `currval` beside `nextval`, unless it calls both for many rows on the way.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE SEQUENCE s;
SELECT nextval('s'), currval('s'), lastval() FROM t LIMIT 1;
SELECT nextval('s'), currval('s'), id FROM t ORDER BY id LIMIT 1;
SELECT nextval('s'), currval('s'), count(*) FROM t;
SELECT max(nextval('s')), currval('s') FROM t;
SELECT sum(n - c) FROM (SELECT nextval('s') AS n, currval('s') AS c) one;
SELECT sum(n - c) FROM (SELECT nextval('s') AS n, currval('s') AS c FROM t LIMIT 1) one;
-- A subquery might miss the calls to its left, and is refused.
-- expect: 0A000
SELECT nextval('s'), (SELECT currval('s') FROM t WHERE id = 1);
-- expect: 0A000
SELECT nextval('s'), (SELECT lastval());
-- expect: 0A000
SELECT (SELECT currval('s') FROM t WHERE id = 1) FROM (SELECT nextval('s')) one;
-- Only running these shows that they find one row, or none.
SELECT sum(nextval('s') - currval('s')), max(id) FROM t WHERE id = 3;
SELECT sum(nextval('s') - currval('s')) FROM t WHERE id = 6;
SELECT (SELECT nextval('s') || '-' || currval('s') FROM t WHERE id = 3);
SELECT DISTINCT nextval('s'), lastval() FROM t WHERE id = 3 LIMIT 1;
WITH w AS (SELECT nextval('s') AS n, currval('s') AS c FROM t WHERE id = 3) SELECT * FROM w LIMIT 1;
SELECT json_agg(one)::text FROM (SELECT nextval('s') AS n, currval('s') AS c FROM t WHERE id = 3) one;
-- expect: 0A000
SELECT sum(nextval('s') - currval('s')) FROM t WHERE id < 3;
-- expect: 0A000
SELECT max(n - c) FROM (SELECT nextval('s') AS n, currval('s') AS c, id FROM t) many WHERE id = 3;
-- expect: 0A000
SELECT sum(nextval('s') - currval('s')) FROM t;
-- expect: 0A000
SELECT bool_and(n = l) FROM (SELECT nextval('s') AS n, lastval() AS l FROM t) many;
-- expect: 0A000
WITH w AS MATERIALIZED (SELECT nextval('s') AS n, currval('s') AS c FROM t) SELECT sum(n - c) FROM w;
-- expect: 0A000
SELECT sum(n - (SELECT currval('s') + 0 * id)) FROM (SELECT id, nextval('s') AS n FROM t) many;
-- expect: 0A000
SELECT n, c FROM (SELECT nextval('s') AS n, currval('s') AS c FROM t) many ORDER BY n LIMIT 1;
