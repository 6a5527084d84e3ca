-- Window functions and frames. Large results are folded to a checksum that depends on which row got which value.
CREATE TABLE t (id integer, p integer, k integer, v integer, d numeric(9,2), f double precision, x text, day date, at timestamp)
DISTRIBUTED BY (id);
INSERT INTO t
SELECT id, nullif(id % 4, 3), nullif(id * 7 % 19, 5), nullif(id * 7919 % 101 - 50, 7), (id * 31 % 200 - 90) * 0.05,
       CASE id % 29 WHEN 0 THEN 'NaN' WHEN 1 THEN 'Infinity' WHEN 2 THEN NULL ELSE id * 13 % 37 * 0.25::float8 END,
       CASE WHEN id % 6 > 0 THEN 'x' || id * 37 % 53 END, DATE '2024-01-20' + id * 3 % 70, TIMESTAMP '2024-01-01' + id * 11 % 90 * INTERVAL '7 hours'
FROM generate_series(1, 120) AS s(id);

SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM t WINDOW w AS (PARTITION BY p ORDER BY k DESC) ORDER BY id;
SELECT id, row_number() OVER w, ntile(7) OVER w, ntile(100) OVER w, ntile(NULL) OVER w FROM t WINDOW w AS (PARTITION BY p ORDER BY x NULLS FIRST, id) ORDER BY id;
SELECT id, lag(x) OVER w, lead(v, 2) OVER w, lag(x, k - 9, 'none') OVER w, lead(d, 100, d) OVER w, lag(v, 0) OVER w FROM t
WINDOW w AS (PARTITION BY p ORDER BY id) ORDER BY id;
SELECT id, count(*) OVER (), sum(d) OVER (PARTITION BY x), max(x) OVER (PARTITION BY p, k % 2), round(avg(v) OVER (ORDER BY k), 6), rank() OVER () FROM t ORDER BY id;
SELECT id, first_value(x) OVER w, last_value(x) OVER w, nth_value(x, 3) OVER w, sum(v) OVER w, count(v) OVER w, min(x) OVER w, string_agg(x, '-') OVER w FROM t
WINDOW w AS (PARTITION BY p ORDER BY id ROWS BETWEEN 9 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW) ORDER BY id;
SELECT id, sum(v) OVER (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND 20 FOLLOWING), sum(v) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 5 PRECEDING),
       count(*) OVER (ORDER BY id ROWS BETWEEN 9223372036854775807 PRECEDING AND 1 PRECEDING), max(f) OVER (ORDER BY id ROWS 10 PRECEDING),
       sum(100 / v) FILTER (WHERE v <> 0) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)
FROM t ORDER BY id;
SELECT id, sum(v) OVER (PARTITION BY p ORDER BY k GROUPS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE TIES),
       sum(v) OVER (PARTITION BY p ORDER BY k GROUPS BETWEEN 1 FOLLOWING AND 3 FOLLOWING),
       count(*) OVER (PARTITION BY p ORDER BY k GROUPS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING),
       min(v) OVER (PARTITION BY p ORDER BY k RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE GROUP)
FROM t ORDER BY id;
SELECT id, sum(v) OVER (ORDER BY k RANGE BETWEEN 2 PRECEDING AND 3 FOLLOWING), sum(v) OVER (ORDER BY k DESC RANGE BETWEEN 4 PRECEDING AND 1 PRECEDING),
       count(*) OVER (ORDER BY k NULLS FIRST RANGE BETWEEN UNBOUNDED PRECEDING AND 30 PRECEDING),
       count(*) OVER (ORDER BY k RANGE BETWEEN 30 FOLLOWING AND UNBOUNDED FOLLOWING)
FROM t ORDER BY id;
SELECT id, count(*) OVER (ORDER BY k RANGE BETWEEN 2147483647 PRECEDING AND 2147483647 FOLLOWING) FROM t ORDER BY id;
SELECT id, sum(v) OVER (ORDER BY d RANGE BETWEEN 0.125 PRECEDING AND 1 FOLLOWING), sum(v) OVER (ORDER BY f RANGE BETWEEN 1.5 PRECEDING AND 0 FOLLOWING) FROM t ORDER BY id;
SELECT id, sum(v) OVER (ORDER BY day RANGE INTERVAL '1 month' PRECEDING), sum(v) OVER (ORDER BY day DESC RANGE BETWEEN '36 hours' PRECEDING AND '2 days' FOLLOWING),
       sum(v) OVER (PARTITION BY p ORDER BY at RANGE BETWEEN '1 day' PRECEDING AND '1 day' FOLLOWING)
FROM t ORDER BY id;
SELECT p, sum(v), rank() OVER (ORDER BY sum(v)), sum(sum(v)) OVER () FROM t GROUP BY p ORDER BY p;
SELECT row_number() OVER (), count(*) OVER () FROM t ORDER BY 1 LIMIT 3;
SELECT sum(v) OVER (PARTITION BY p) FROM t WHERE id < 0;

SELECT ntile(0) OVER () FROM t;
SELECT nth_value(v, 0) OVER () FROM t;
SELECT sum(v) OVER (ORDER BY id ROWS -1 PRECEDING) FROM t;
SELECT sum(v) OVER (ORDER BY id RANGE -1 PRECEDING) FROM t;
SELECT sum(v) OVER (ORDER BY id ROWS NULL PRECEDING) FROM t;

-- One partition of many blocks beside thousands of small ones.
CREATE TABLE big (id integer, p integer, k integer, v integer, x text) DISTRIBUTED BY (id);
INSERT INTO big SELECT id, CASE WHEN id % 3 > 0 THEN 0 ELSE id / 20 END, id * 7 % 5003, nullif(id * 7919 % 1013, 1), 'x' || id * 31 % 9973 FROM generate_series(1, 90000) AS s(id);
SELECT sum(id * a), sum(id * b), sum(id * c), sum(id::bigint * d), sum(id * length(e)), sum(id * (f * 1000)::bigint), sum(id::bigint * g), sum(id * h)
FROM (SELECT id, sum(v) OVER w AS a, sum(v) OVER (w RANGE BETWEEN 700 PRECEDING AND 900 FOLLOWING) AS b, dense_rank() OVER w AS c,
             min(v) OVER (u ROWS BETWEEN 5 PRECEDING AND 40 FOLLOWING) AS d, lead(x, 20000) OVER u AS e, cume_dist() OVER w AS f,
             ntile(17) OVER u AS g, count(v) OVER (PARTITION BY p) AS h
      FROM big WINDOW w AS (PARTITION BY p ORDER BY k), u AS (PARTITION BY p ORDER BY x, id)) AS results;
SELECT n, count(*) OVER (ORDER BY n RANGE BETWEEN 1 FOLLOWING AND 9223372036854775807 FOLLOWING),
    count(*) OVER (ORDER BY n DESC RANGE 9223372036854775807 PRECEDING)
FROM (VALUES (-9223372036854775807), (-1), (0), (1), (NULL), (9223372036854775806)) v(n);

-- A RANGE offset may reach past the limits of the key's type.
CREATE TABLE extremes (i bigint, f float8) DISTRIBUTED RANDOMLY;
INSERT INTO extremes VALUES (9223372036854775807, 'Infinity'), (9223372036854775806, 1.7e308), (0, 0), (NULL, NULL), (1, 'NaN'),
    (-9223372036854775807, -1.7e308), (-9223372036854775808, '-Infinity');
SELECT i, count(*) OVER (ORDER BY i RANGE BETWEEN 2 PRECEDING AND 2 FOLLOWING), count(*) OVER (ORDER BY i RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING),
    count(*) OVER (ORDER BY i DESC RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM extremes ORDER BY 1;
SELECT f, count(*) OVER (ORDER BY f RANGE BETWEEN 1e308 PRECEDING AND 1e308 FOLLOWING),
    count(*) OVER (ORDER BY f RANGE BETWEEN ('inf') PRECEDING AND ('inf') FOLLOWING), count(*) OVER (ORDER BY f DESC RANGE BETWEEN ('inf') PRECEDING AND ('inf') FOLLOWING),
    count(*) OVER (ORDER BY f RANGE BETWEEN ('inf') PRECEDING AND ('inf') PRECEDING), count(*) OVER (ORDER BY f::real DESC RANGE BETWEEN ('inf') FOLLOWING AND ('inf') FOLLOWING)
FROM extremes WHERE abs(f) <> 1.7e308 ORDER BY 1;
SELECT f, count(*) OVER (ORDER BY f RANGE BETWEEN 1e308 PRECEDING AND 1e308 FOLLOWING) FROM extremes ORDER BY 1;
SELECT count(*) OVER (ORDER BY f RANGE ('NaN') PRECEDING) FROM extremes;
