-- Running totals over huge partitions, which are cut into pieces. Each checksum depends on which row got which value.
CREATE TABLE t (id integer, p integer, x text, day date, at timestamp, k bigint, v numeric(9,2), n integer) DISTRIBUTED BY (id);
INSERT INTO t
SELECT i, CASE WHEN i % 10 < 8 THEN 1 WHEN i % 10 = 8 THEN 2 ELSE nullif(i % 1009, 5) END, CASE WHEN i % 50 > 0 THEN 'most' END,
       CASE WHEN i % 997 > 0 THEN DATE '2024-01-01' + i * 37 % 61 END, TIMESTAMP '1999-12-01' + i * 11 % 2003 * INTERVAL '1 hour',
       nullif(i::bigint * 7919 % 90001 - 45000, 17), CASE WHEN i * 37 % 61 NOT IN (0, 1, 30) AND i % 3 > 0 THEN i % 1013 * 0.25 - 100 END, i % 7
FROM generate_series(1, 360000) AS s(i);
INSERT INTO t VALUES (0, 1, 'most', 'infinity', '-infinity', 0, 1, 1);
ANALYZE t;

SELECT count(*), count(so_far), sum(so_far * (id % 101)), sum(place * (id % 103)), sum(counted)
FROM (SELECT id, sum(v) OVER w AS so_far, row_number() OVER w AS place, count(v) OVER w AS counted FROM t WINDOW w AS (PARTITION BY p ORDER BY day, id)) w;
SELECT count(so_far), sum(so_far * (id % 101)), sum(place * (id % 103))
FROM (SELECT id, sum(n) FILTER (WHERE n > 2) OVER w AS so_far, rank() OVER w AS place FROM t WINDOW w AS (ORDER BY k DESC)) w;
SELECT sum(so_far * (id % 101))
FROM (SELECT id, sum(k) OVER (PARTITION BY x, p ORDER BY at DESC NULLS LAST, id ROWS UNBOUNDED PRECEDING) AS so_far FROM t WHERE id % 100 < 99) w;
SELECT sum(place * (id % 103)) FROM (SELECT id, rank() OVER (PARTITION BY p ORDER BY day NULLS FIRST) AS place FROM t) w WHERE place > 1000;

-- Percentiles of few groups are found without sorting.
SELECT x, count(*), sum(v) FILTER (WHERE n > 3), percentile_cont(0.5) WITHIN GROUP (ORDER BY k), percentile_cont(0.999) WITHIN GROUP (ORDER BY k) FROM t GROUP BY x ORDER BY x;
SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY at DESC) FILTER (WHERE n = 2) FROM t;
SELECT sum(median) FROM (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY v) AS median FROM t GROUP BY p) g;
SELECT sum(extract(month FROM day) * (id % 11)), sum(extract(year FROM at)) FROM t WHERE id > 0;
