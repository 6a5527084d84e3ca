-- The seven rules of docs/volatile-calls.md. No answer here depends on a gap, or on the order of calls within a row.
CREATE TABLE shipment AS SELECT id, 0.5::float8 AS p FROM generate_series(1, 200) g (id) DISTRIBUTED BY (id);
CREATE TABLE leg AS SELECT id, n FROM generate_series(1, 200) g (id), generate_series(1, 8) h (n) DISTRIBUTED BY (n);
CREATE TABLE t AS SELECT id, id % 3 AS k FROM generate_series(1, 12) id DISTRIBUTED BY (id);
CREATE SEQUENCE s;
CREATE SEQUENCE effects MINVALUE 0 START 0;
CREATE FUNCTION twice(a bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a + a';
CREATE FUNCTION squared(a float8) RETURNS float8 LANGUAGE sql AS 'SELECT a * a';
CREATE VIEW numbered AS SELECT id, nextval('s') AS n FROM t ORDER BY id;
CREATE VIEW ranked AS SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t;

-- Rule 1. One fresh value for each row, which all readers see.
SELECT count(DISTINCT u), bool_and(u = u) FROM (SELECT gen_random_uuid() AS u FROM shipment) q;
SELECT count(DISTINCT r), count(DISTINCT (id, r)::text) FROM (SELECT id, random() AS r FROM shipment) s JOIN leg USING (id);
SELECT count(DISTINCT r) FROM (SELECT random() + p AS r FROM shipment JOIN leg USING (id)) q;
SELECT bool_and(r < 0.5) FROM (SELECT random() AS r FROM shipment) q WHERE r < 0.5;
SELECT count(*), count(DISTINCT n) FROM ranked WHERE r = 1;
SELECT count(*), count(DISTINCT n) FROM numbered JOIN t USING (id) WHERE t.id > 10;
SELECT count(*), count(DISTINCT n) FROM t, LATERAL (SELECT * FROM (SELECT id, nextval('s') AS n, rank() OVER (ORDER BY id) FROM t z WHERE z.k = t.k) q WHERE id < 7) l WHERE t.id < 3;
-- A condition that the planner derives does not renumber the rows.
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, nextval('s'), rank() OVER (PARTITION BY k ORDER BY id) FROM t) q WHERE id IN (SELECT id FROM t WHERE id = 10);

-- Rule 2. A subquery that mentions an outer column runs for each outer row.
SELECT count(DISTINCT delay) FROM shipment s, LATERAL (SELECT avg(random()) AS delay, sum(s.p * g) AS cost FROM generate_series(1, 12) x (g)) d;
SELECT count(DISTINCT (WITH d AS (SELECT nextval('s') AS r, (SELECT t.id) AS a) SELECT r FROM d)) FROM t;
SELECT count(DISTINCT (SELECT r FROM (SELECT nextval('s') AS r, (SELECT t.id + random()) AS a) d)) FROM t;
SELECT count(DISTINCT r) FROM t, LATERAL (SELECT max(nextval('s')) AS r, max(u.id + t.k) AS a FROM t u) d;
-- expect: true
SELECT count(DISTINCT (SELECT r FROM (SELECT nextval('s') AS r, t.k AS a) d)) = 12 FROM t;
-- expect: true
SELECT count(DISTINCT (SELECT r FROM (SELECT nextval('s') AS r, t.id AS a LIMIT ALL) d)) = 12 FROM t;
-- expect: true
SELECT count(DISTINCT r) = 12 FROM t, LATERAL (SELECT nextval('s') AS r, t.k AS a FROM t u ORDER BY 1 LIMIT 1) d;
-- expect: true
SELECT count(DISTINCT (SELECT random() + CASE WHEN false THEN t.k ELSE 0 END)) = 12 FROM t;
-- expect: true
SELECT count(DISTINCT r) = 144 FROM t, LATERAL (SELECT random() AS r, sum(u.id + t.k) OVER () FROM t u) d;
-- expect: true
SELECT count(*) BETWEEN 1 AND 199 FROM shipment s WHERE EXISTS (SELECT s.p WHERE random() < 0.5);
SELECT count(DISTINCT (SELECT sum(r) + 0 * t.id FROM (SELECT random() AS r FROM shipment ORDER BY 1 LIMIT 3) q)) FROM t;
SELECT count(DISTINCT (SELECT max(r) + 0 * t.k FROM (SELECT random() AS r FROM shipment ORDER BY id) q)) FROM t;
SELECT count(DISTINCT x) FROM t, LATERAL (SELECT array_agg(id)::text AS x FROM (SELECT id FROM shipment ORDER BY random() LIMIT 9) q WHERE q.id <> t.id) d;
-- A volatile WITH query runs once, and so does a sample that an EXISTS or a plain LATERAL query only joins.
WITH w AS (SELECT id, random() AS r FROM shipment) SELECT count(*) FROM w a JOIN w b USING (id, r);
WITH w AS (SELECT random() AS r) SELECT count(DISTINCT (SELECT r + 0 * t.id FROM w)) FROM t;
SELECT DISTINCT count(*) FROM leg WHERE EXISTS (SELECT FROM shipment s TABLESAMPLE BERNOULLI (50) WHERE s.id = leg.id) GROUP BY id;
SELECT DISTINCT count(*) FROM leg, LATERAL (SELECT p FROM shipment s TABLESAMPLE BERNOULLI (50) WHERE s.id = leg.id) d GROUP BY id;

-- Rule 3. A sampled shipment keeps all eight legs.
SELECT DISTINCT count(*) FROM shipment s JOIN leg USING (id) WHERE random() < s.p GROUP BY id;
SELECT DISTINCT count(*) FROM leg JOIN shipment s ON s.id = leg.id AND squared(random()) < s.p GROUP BY s.id;
SELECT DISTINCT count(*) FROM shipment s JOIN leg USING (id) WHERE s.id >= (SELECT min(id) FROM leg) AND random() < s.p * 0.9 GROUP BY id;
SELECT DISTINCT count(*) FROM (SELECT s.id FROM shipment s JOIN leg USING (id) WHERE random() < s.p * 0.9 LIMIT 100000) j GROUP BY id;
SELECT DISTINCT count(*) FROM shipment s JOIN leg USING (id) WHERE n > 0 AND (SELECT random() + s.p) < 1 GROUP BY id;
SELECT DISTINCT count(*) FROM (SELECT id, twice(id) AS x FROM shipment) s JOIN leg USING (id) WHERE random() < 0.5 + 0 * x GROUP BY id;
SELECT DISTINCT (SELECT count(*) % 8 FROM shipment s JOIN leg USING (id) WHERE random() < s.p AND n > t.k - 3) FROM t;
SELECT DISTINCT count(*) FROM shipment s, LATERAL (SELECT n FROM leg WHERE leg.id = s.id AND random() < s.p) d GROUP BY id;
SELECT DISTINCT count(*) FROM shipment s, t, LATERAL (SELECT n FROM leg WHERE leg.id = s.id AND random() < s.p) d GROUP BY s.id;
SELECT DISTINCT count(*) FROM shipment s, LATERAL (SELECT FROM t WHERE s.id <> (SELECT 3) AND random() < 0.5 + 0 / (s.id - 3)) d GROUP BY id;
SELECT DISTINCT count(*) FROM shipment s LEFT JOIN LATERAL (SELECT t.k FROM t WHERE random() < s.p) d ON true WHERE d.k >= 0 GROUP BY id;
SELECT DISTINCT count(*) FROM leg LEFT JOIN shipment s USING (id) WHERE random() < s.p GROUP BY id;
SELECT DISTINCT count(p) FROM leg LEFT JOIN shipment s ON s.id = leg.id AND random() < s.p GROUP BY leg.id;
-- expect: true
SELECT bool_and(legs IN (0, 8)) AND count(DISTINCT legs) = 2 FROM (SELECT count(n) AS legs FROM shipment s LEFT JOIN leg ON s.id = leg.id AND random() < s.p GROUP BY s.id) q;
-- expect: true
SELECT bool_and(legs = 8 OR id > 100) AND max(id) > 100 FROM (SELECT leg.id, count(*) AS legs FROM leg LEFT JOIN shipment s ON s.id = leg.id + 100 WHERE random() < coalesce(s.p, 0.5) GROUP BY 1) q;
SELECT DISTINCT count(*) FROM (SELECT id, 0.5 AS share FROM shipment LIMIT 100) s JOIN leg USING (id) WHERE random() < share GROUP BY id;
WITH s AS MATERIALIZED (SELECT id, 0.5 AS share FROM shipment) SELECT DISTINCT count(*) FROM s JOIN leg USING (id) WHERE random() < share GROUP BY id;
-- A correlated subquery samples only the rows that its joins link to the outer row. None is lost or repeated.
SELECT setval('s', 1);
SELECT sum((SELECT count(*) FROM leg l, shipment s WHERE s.id = l.n AND l.id = t.id AND nextval('s') > -s.id)) FROM t;
SELECT sum(CASE WHEN k > 0 THEN (SELECT count(*) FROM leg l, shipment s WHERE s.id = l.n AND l.id = 2 / t.k AND nextval('s') > -s.id) END) FROM t;
SELECT sum(x) FROM t, LATERAL (SELECT t.id + s.id AS x FROM leg l, shipment s WHERE s.id = l.n AND l.id = t.id AND nextval('s') > -s.id) d;
-- expect: true
SELECT currval('s') <= 1 + 3 * 12 * 8;
SELECT id, (SELECT count(*) FROM leg l JOIN shipment s USING (id) WHERE l.id / 2 = t.k + 1 AND random() < s.p + 1) FROM t;
SELECT id, (SELECT count(*) FROM shipment s JOIN leg l USING (id) JOIN t u ON u.id = l.n WHERE u.k = t.id AND random() < s.p + 1 AND random() < l.n) FROM t;
SELECT id, (SELECT count(*) FROM leg l LEFT JOIN shipment s ON s.id = l.n * 40 AND random() < s.p + 1 WHERE l.id = t.id AND s.id IS NULL) FROM t;
SELECT id, (SELECT count(*) FROM leg l LEFT JOIN shipment s ON s.id = l.n * 40 AND random() < s.p + 1 WHERE l.id = t.id AND coalesce(s.id, 3) = l.n) FROM t;
SELECT id, (SELECT count(*) FROM shipment s LEFT JOIN leg l ON l.n = s.id AND l.id = t.id WHERE random() < s.p + 1) FROM t;
SELECT id FROM t WHERE NOT EXISTS (SELECT FROM leg l JOIN shipment s USING (id) WHERE l.n = t.id AND squared(random()) < s.p + 1);
SELECT DISTINCT (SELECT count(*) FROM leg l JOIN shipment s USING (id) WHERE l.id = o.id AND random() < s.p) FROM shipment o;
-- A condition that reads only constants, or only the outer row of a grouping, is tested for each row.
SELECT count(DISTINCT legs) > 2 FROM (SELECT count(*) AS legs FROM shipment JOIN leg USING (id) WHERE random() < 0.5 GROUP BY id) q;
WITH c AS (SELECT 0.5 AS share) SELECT count(*) BETWEEN 1 AND 199 FROM c, shipment WHERE random() < c.share;
SELECT count(*) BETWEEN 1 AND 199 FROM shipment, (VALUES (0.5)) c (share) WHERE random() < c.share;
SELECT count(DISTINCT legs) > 2 FROM (SELECT count(p) AS legs FROM leg LEFT JOIN shipment s ON s.id = leg.id AND squared(random()) < 0.3 GROUP BY leg.id) q;
CREATE FUNCTION all_legs() RETURNS TABLE (id int, p float8) LANGUAGE sql AS 'SELECT s.id, s.p FROM shipment s JOIN leg USING (id)';
SELECT count(DISTINCT legs) > 2 FROM (SELECT count(*) AS legs FROM all_legs() WHERE random() < p GROUP BY id) q;
-- Once its tables have been analysed, PostgreSQL reuses one count for all the equal values of `p`.
-- expect: true
SELECT count(DISTINCT hits) > 2 FROM shipment s, LATERAL (SELECT count(*) AS hits FROM t WHERE random() < s.p) d;

-- Rule 4. No call for a row that the query's own WHERE or LIMIT drops, or in a branch that is not taken.
SELECT setval('s', 1);
SELECT count(n) FROM (SELECT nextval('s') AS n FROM t WHERE id IN (SELECT n FROM leg) ORDER BY id LIMIT 3) q;
SELECT count(n) FROM (SELECT nextval('s') AS n FROM t LIMIT (SELECT 2)) q;
SELECT count(CASE WHEN id < 3 THEN twice(nextval('s')) END) FROM t;
SELECT nextval('s');

-- Rule 5. nextval never repeats, and rises along a written order. Each of these may leave a gap.
SELECT bool_and(n > earlier) FROM (SELECT n, lag(n) OVER (ORDER BY id DESC) AS earlier FROM (SELECT id, nextval('s') AS n FROM shipment ORDER BY id DESC) a) b;
WITH w AS (SELECT * FROM numbered) SELECT (SELECT n FROM w WHERE id > 3 LIMIT 1) < (SELECT n FROM w WHERE id > 5 LIMIT 1);
SELECT array_agg(id ORDER BY n) FROM (SELECT * FROM (SELECT lag(id) OVER () AS id, n FROM numbered) a WHERE n > 0 LIMIT 3) b;
SELECT array_agg(id ORDER BY n) FROM (SELECT * FROM numbered WHERE n NOT IN (SELECT -id FROM t) ORDER BY id LIMIT 3) q;
SELECT count(DISTINCT (SELECT n FROM (SELECT * FROM numbered UNION ALL SELECT * FROM numbered) u WHERE id > t.id - 1 LIMIT 1)) FROM t;
SELECT count(DISTINCT n) FROM (SELECT n, generate_series(1, 2) FROM (VALUES (nextval('s')), (nextval('s'))) v (n) LIMIT 3) q;
SELECT count(*) FROM shipment WHERE twice(nextval('s')) <> twice(nextval('s'));
SELECT count(u.id) FROM t LEFT JOIN t u ON u.id = t.id AND nextval('s') <> nextval('s') + 0 * t.id;
SELECT nextval('s') = currval('s');
SELECT n = currval('s') FROM (SELECT nextval('s') AS n) q;
-- expect: 0A000
SELECT * FROM (SELECT nextval('s') + (SELECT currval('s') + id FROM t WHERE id = 1)) q;
-- expect: 0A000
SELECT * FROM (SELECT currval('s') + (SELECT nextval('s') FROM t WHERE id = 1)) q;
-- expect: 0A000
SELECT nextval('s') IN (SELECT currval('s') FROM t WHERE id = 1), (SELECT currval('s'));
-- expect: 0A000
SELECT (SELECT lastval() FROM t WHERE id = 1) IN (SELECT nextval('s'));
-- expect: 0A000
SELECT nextval('s'), twice(currval('s'));
-- expect: 0A000
SELECT sum(setval('s', currval('s') + 1)) FROM t;

-- Rule 6. An effect happens for exactly the rows that are taken. The sequence shows the last of them.
CREATE FUNCTION touch(id int) RETURNS bigint LANGUAGE sql AS $$ SELECT setval('effects', id) $$;
CREATE FUNCTION stop(pid int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN pg_cancel_backend(pid); END';
CREATE VIEW touched AS SELECT id, k, touch(id) AS done FROM t ORDER BY id;
SELECT setval('effects', 0);
SELECT * FROM touched WHERE k = 1 LIMIT 2;
SELECT currval('effects'), setval('effects', 0);
SELECT * FROM touched WHERE done % 3 = 0 LIMIT 2;
SELECT currval('effects'), setval('effects', 0);
WITH w AS (SELECT * FROM touched) SELECT * FROM w LIMIT 3;
SELECT currval('effects'), setval('effects', 0);
WITH w AS (SELECT * FROM touched) SELECT count(*) FROM w JOIN t USING (id) WHERE t.id = 3;
SELECT currval('effects'), setval('effects', 0);
SELECT id FROM (SELECT * FROM t ORDER BY id) q WHERE touch(id) > 3 LIMIT 1;
-- expect: true
SELECT currval('effects') = 4;
SELECT id FROM (SELECT id, setval('effects', id) AS n FROM t ORDER BY id) q WHERE n > 3 LIMIT 1;
SELECT currval('effects'), setval('effects', 0);
-- expect: true
SELECT count(*) = 2 FROM t WHERE touch(id) > 0 AND id IN (SELECT n FROM leg) AND k = 0;
-- expect: true
SELECT currval('effects') IN (3, 6);
SELECT setval('effects', 0);
-- No row passes the other conditions of these, so the sequence stays.
-- expect: true
SELECT count(*) = 0 FROM t WHERE touch(id) > 0 AND id IN (SELECT -n FROM leg);
-- expect: true
SELECT count(*) = 0 FROM t WHERE twice(touch(id)) > 0 AND NOT EXISTS (SELECT FROM leg WHERE leg.id = t.id);
-- expect: true
SELECT count(*) = 0 FROM t WHERE touch(id) > 0 AND random() > 1;
SELECT count(*) FROM t WHERE touch(id) > 0 AND (SELECT count(*) FROM leg) = 0;
SELECT count(*) FROM t, setval('effects', t.id) WHERE t.id = (SELECT -min(n) FROM leg);
SELECT count(*) FROM (SELECT id, (SELECT touch(id)) FROM t) q WHERE id = (SELECT -min(n) FROM leg);
SELECT count(*) FROM (SELECT * FROM t WHERE touch(id) > 0) q WHERE id < 0;
SELECT currval('effects');
-- expect: 0A000
WITH w AS (SELECT id, setval('effects', id) AS n FROM t ORDER BY id) SELECT (SELECT n FROM w WHERE n > 3 LIMIT 1), (SELECT n FROM w WHERE n > 5 LIMIT 1);
SELECT * FROM touched WHERE id = (SELECT min(id) FROM t) OR id = (SELECT n FROM leg ORDER BY n DESC LIMIT 1);
SELECT currval('effects'), setval('effects', 0);
-- expect: 0A000
SELECT * FROM touched JOIN t USING (id) WHERE t.id = 3;
-- expect: 0A000
SELECT * FROM touched LEFT JOIN t USING (id) WHERE t.id = 3;
-- expect: 0A000
SELECT * FROM touched LEFT JOIN t USING (id) WHERE t.id IS NULL;
-- expect: 0A000
SELECT * FROM touched FULL JOIN t USING (id) WHERE id = 3;
-- expect: 0A000
SELECT * FROM touched, LATERAL (SELECT id + 1 AS next) d WHERE next = 3;
-- expect: 0A000
SELECT 1 UNION ALL SELECT (SELECT setval('effects', 9)) LIMIT 1;
-- expect: 0A000
SELECT * FROM touched UNION ALL SELECT * FROM touched LIMIT 1;
-- expect: 0A000
SELECT * FROM touched WHERE id = 3 AND nextval('s') > 0;
-- expect: 0A000
SELECT * FROM (SELECT touch(id), rank() OVER (ORDER BY id) AS r FROM t) q WHERE r = 1;
-- expect: 0A000
SELECT * FROM touched LIMIT (SELECT 1);
-- expect: 0A000
SELECT * FROM t JOIN leg USING (id) WHERE touch(t.id) > 0;
-- expect: 0A000
SELECT * FROM (SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid < 0) q WHERE pid IN (SELECT id FROM t);
-- expect: 0A000
SELECT * FROM (SELECT id, stop(-id) FROM t) q WHERE id IN (SELECT n FROM leg);
-- expect: 0A000
SELECT setval('effects', currval('effects') + id) FROM t;
SELECT currval('effects');

-- Rule 7. A select list does not fail for a row that its own query drops, nor does a guarded branch.
SELECT count(random() + (SELECT u.id FROM t u WHERE u.id <= t.id)) FROM t WHERE t.id IN (SELECT min(id) FROM t);
SELECT count((SELECT u.id + nextval('s') FROM t u WHERE u.id <= t.id)) FROM t LEFT JOIN (SELECT 1 AS id) o USING (id) WHERE o.id > 0;
SELECT count(x) FROM t, LATERAL (SELECT random() + (SELECT u.id FROM t u WHERE u.id <= t.id) AS x WHERE t.id IN (SELECT 1 LIMIT 1)) d;
SELECT count(x) FROM t, LATERAL (SELECT CASE WHEN t.id = 1 THEN random() + (SELECT u.id FROM t u WHERE u.id <= t.id) END AS x) d;
WITH w AS MATERIALIZED (SELECT * FROM t WHERE id IN (SELECT 1 LIMIT 1)) SELECT count(x) FROM w, LATERAL (SELECT random() + (SELECT u.id FROM t u WHERE u.id <= w.id) AS x) d;

-- Nothing everyday is refused.
CREATE TABLE invoice (id serial, shipment int, token uuid DEFAULT gen_random_uuid()) DISTRIBUTED BY (id);
INSERT INTO invoice (shipment) SELECT id FROM shipment JOIN leg USING (id) WHERE n IN (SELECT k FROM t);
SELECT count(DISTINCT id), count(DISTINCT token) FROM invoice;
SELECT count(*) FROM (SELECT * FROM shipment JOIN leg USING (id) ORDER BY random() LIMIT 5) q;
SELECT pg_catalog.setval('invoice_id_seq', 500, true);
SELECT setval('invoice_id_seq', max(id)) FROM invoice;
SELECT setval('invoice_id_seq', (SELECT max(id) FROM invoice)), currval('invoice_id_seq');
SELECT setval('invoice_id_seq', greatest((SELECT max(id) FROM invoice), nextval('invoice_id_seq')));
SELECT setval('invoice_id_seq', greatest((SELECT currval('invoice_id_seq')), 700));
SELECT setval('invoice_id_seq', (SELECT greatest(max(id), currval('invoice_id_seq')) FROM invoice));
SELECT setval('invoice_id_seq', max(id)) FROM invoice UNION ALL SELECT setval('s', max(id)) FROM t UNION ALL SELECT setval('effects', 1) LIMIT 200;
SELECT setval('invoice_id_seq', id) FROM invoice ORDER BY id DESC LIMIT 1;
SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND pid IN (SELECT -id FROM t);
SELECT pg_terminate_backend(a.pid) FROM pg_stat_activity a JOIN t ON a.pid = -t.id LIMIT 1;
SELECT count(*) FROM (SELECT pg_cancel_backend(pid) AS done FROM pg_stat_activity WHERE pid < 0) q WHERE done;
SELECT count(*) FROM pg_stat_activity WHERE pid < 0 AND pg_cancel_backend(pid);
SELECT count(*) FROM (SELECT setval('effects', 5) AS n) e JOIN t ON t.id < e.n WHERE k > 0 LIMIT 1;
