-- Groups and windows over a table that is stored in about the order of its key, which is read a range at a time.
CREATE TABLE t (k bigint, name text, f double precision, step integer, v numeric(9,2), tag text) DISTRIBUTED BY (k);
INSERT INTO t
SELECT CASE WHEN i % 7 > 0 OR i > 9000 THEN (i + i * 7919 % 9001) / 6 - 20000 END, lpad((i / 5)::text, 8, '0'), i / 4 - 1000, i,
       i % 1013 * 0.25, 'tag' || i % 3
FROM generate_series(1::bigint, 600000) AS s(i);
-- Late rows for early keys, the ends of the type, and rows that are gone.
INSERT INTO t SELECT i * 997 - 20000, 'late', '-0', -i, 1, NULL FROM generate_series(0, 99) AS s(i);
INSERT INTO t VALUES (9223372036854775807, NULL, 'NaN', -200, 2, 'end'), (-9223372036854775808, '', NULL, -201, 3, 'end');
DELETE FROM t WHERE step % 1000 < 30 AND step > 0;
ANALYZE t;

SELECT count(*), count(k), sum(n * n), sum(total * (k % 97)), max(n) FROM (SELECT k, count(*) AS n, sum(v) AS total FROM t GROUP BY k) g;
SELECT count(*), sum(n * n), sum(length(least)) FROM (SELECT tag, k, count(*) AS n, min(name) AS least FROM t WHERE v > 100 GROUP BY tag, k) g;
-- Too many groups for one range's table when memory is refused.
SELECT count(*), sum(n), sum(length(long)) FROM (SELECT k, step, count(*) AS n, max(repeat(name, 20)) AS long FROM t GROUP BY k, step) g;
SELECT count(*), sum(place * (step % 101)), sum(step - before), sum(so_far)
FROM (SELECT step, row_number() OVER w AS place, lag(step) OVER w AS before, sum(v) OVER w AS so_far FROM t WINDOW w AS (PARTITION BY k ORDER BY step DESC)) w;
SELECT count(*) FROM (SELECT k FROM t GROUP BY k LIMIT 5) g;
SELECT count(*) FROM (SELECT k, count(*) OVER (PARTITION BY k) AS n FROM t WHERE step % 2 + step % 4 = 3) w WHERE n > 0;

-- On every segment, so that keys of other types need no motion either.
CREATE TABLE whole (name text, f double precision, step integer) DISTRIBUTED REPLICATED;
INSERT INTO whole SELECT name, f, step FROM t WHERE step < 120000 ORDER BY step;
ALTER TABLE whole ADD COLUMN added integer DEFAULT 4;
ANALYZE whole;
SELECT count(*), sum(n * n) FROM (SELECT name, count(*) AS n FROM whole GROUP BY name) g;
SELECT count(*), sum(n * n) FROM (SELECT added, f, count(*) AS n FROM whole GROUP BY added, f) g;
SELECT sum(place * (step % 101)) FROM (SELECT step, rank() OVER (PARTITION BY name ORDER BY step) AS place FROM whole) w;

-- The table is read as it was when the statement began, although it is read while it is written.
INSERT INTO t (k, step) SELECT k, count(*) FROM t GROUP BY k;
SELECT count(*), sum(step) FROM t;
