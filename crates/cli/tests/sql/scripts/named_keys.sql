-- The facts name few keys of each dimension, and some that it lacks. Keys are negative, NULL, or at the very end of their type.
CREATE TABLE d (id integer, w integer) DISTRIBUTED BY (id);
CREATE TABLE e (id bigint, w integer) DISTRIBUTED RANDOMLY;
CREATE TABLE f (n integer, k integer, v integer, b bigint) DISTRIBUTED BY (n);
INSERT INTO d SELECT nullif(i, 5), abs(i) % 9 FROM generate_series(-2000, 4000) AS g(i);
INSERT INTO e SELECT 9223372036854775000 + i, i FROM generate_series(1, 807) AS g(i);
INSERT INTO f SELECT i, nullif(i * i % 701 * 11 - 3000, -3000), i % 500, 9223372036854775807 - i % 90 * 11 FROM generate_series(1, 5000) AS g(i);

-- This has every build side thinned that may be.
SET ledgerline.exaggeration = 7;
SELECT count(*), sum(f.v * d.w) FROM f JOIN d ON d.id = f.k;
SELECT count(*), count(d.w), sum(d.w) FROM f LEFT JOIN d ON d.id = f.k;
SELECT count(*), count(f.v), sum(d.w) FROM f RIGHT JOIN d ON d.id = f.k;
SELECT count(*) FROM f WHERE NOT EXISTS (SELECT 1 FROM d WHERE d.id = f.k AND d.w > 3);
SELECT sum((SELECT max(w) FROM d WHERE d.id = f.k)) FROM f;
SELECT count(*), sum(w * r) FROM (SELECT k AS z, rank() OVER (PARTITION BY k ORDER BY v) r FROM f) g JOIN d ON d.id = g.z;
SELECT count(*), sum(w) FROM (SELECT k FROM f WHERE v < 100 UNION ALL SELECT v FROM f WHERE k < 0) g JOIN d ON d.id = g.k;
SELECT count(*), sum(w) FROM (SELECT k, count(*) FROM f GROUP BY ROLLUP(k)) g JOIN d ON d.id = g.k;
SELECT count(*), sum(a.w * b.w) FROM f JOIN d a ON a.id = f.k JOIN d b ON b.id = f.v;
SELECT count(*), sum(b.w) FROM f LEFT JOIN d a ON a.id = f.k LEFT JOIN d b ON b.id = a.w;
SELECT count(*), sum(e.w) FROM f JOIN e ON e.id = f.b;
SELECT count(*), sum(w) FROM (SELECT f.k FROM f JOIN e ON e.id = f.b ORDER BY f.n LIMIT 900) g JOIN d ON d.id = g.k;
-- And this has it packed too.
SET ledgerline.exaggeration = 13;
SELECT count(*), sum(f.v * d.w) FROM f JOIN d ON d.id = f.k;
SELECT count(*), count(d.w), sum(d.w) FROM f LEFT JOIN d ON d.id = f.k;
SELECT count(*), sum(a.w * b.w) FROM f JOIN d a ON a.id = f.k JOIN d b ON b.id = f.v;
SELECT count(*), sum(e.w) FROM f JOIN e ON e.id = f.b;
RESET ledgerline.exaggeration;
