-- Calls follow the order beneath them, although a subquery above them reads a column that was computed after the sort.
-- The volatile condition keeps the sorted rows from being copied for the subquery, so they are stored.
CREATE TABLE o (id int, k int, x text);
INSERT INTO o SELECT id, id % 7, md5(id::text) FROM generate_series(1, 60) id;
CREATE TABLE i AS SELECT id, id % 3 AS k FROM generate_series(1, 6) id;
CREATE SEQUENCE s;
CREATE VIEW computed AS SELECT id, k + 1 AS k FROM (SELECT * FROM o WHERE random() < 2 ORDER BY x) q;
CREATE VIEW ranked AS SELECT id, k + rank() OVER (ORDER BY x) % 2 AS k FROM o;

SELECT id, n, (SELECT max(i.id) FROM i WHERE i.k >= q.k) FROM (SELECT id, k, nextval('s') AS n FROM computed) q;
SELECT id, n, (SELECT i.id FROM i WHERE i.k >= q.k ORDER BY 1 LIMIT 1) FROM (SELECT id, k, nextval('s') AS n FROM ranked) q;
SELECT id, n, g FROM (SELECT id, k, nextval('s') AS n FROM computed) q, unnest(ARRAY[1, k]) g;
SELECT id, n, g FROM (SELECT id, k, nextval('s') AS n FROM computed) q, generate_series(1, k % 3) g;
SELECT id, n, k IN (SELECT max(i.id) FROM i WHERE i.k < q.k) FROM (SELECT id, k, nextval('s') AS n FROM computed) q;
SELECT q.id, n, l.most FROM (SELECT id, k, nextval('s') AS n FROM computed) q LEFT JOIN LATERAL (SELECT max(id) AS most FROM i WHERE i.k < q.k GROUP BY k) l ON true;
SELECT id, n, (SELECT min(i.id) FROM i WHERE i.k < q.k), (SELECT sum(i.id) FROM i WHERE i.id < q.n % 7) FROM (SELECT id, k, nextval('s') AS n FROM computed) q;
SELECT nextval('s');
