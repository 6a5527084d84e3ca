-- Every aggregate over every kind of value, with NULLs, empty groups and keys that are equal but spelled differently.
CREATE TABLE t (id integer, g integer, s smallint, i integer, b bigint, d numeric(9,2), w numeric(30,4), n numeric,
                r real, f double precision, x text, c char(3), day date, at timestamp, span interval, yes boolean) DISTRIBUTED BY (id);
INSERT INTO t
SELECT id, nullif(id % 7, 6), nullif(id % 11 - 5, 0), nullif(id * 7919 % 1009 - 500, 3), id::bigint * 1000000007 % 4999 * 1000000000000,
       (id * 31 % 2000 - 900) * 0.01, (id * 17 % 300) * 12345678901234567.0625, CASE WHEN id % 5 > 0 THEN id % 40 * 0.25 END,
       id % 16 * 0.5, CASE WHEN id % 9 > 0 THEN id * 13 % 101 * 0.125 END,
       CASE WHEN id % 13 > 0 THEN repeat('é', id % 3) || id * 37 % 211 END, chr(97 + id % 3),
       DATE '2024-02-01' + id * 3 % 90, TIMESTAMP '2024-01-01' + id * 11 % 5000 * INTERVAL '7 minutes',
       CASE WHEN id % 4 > 0 THEN id % 23 * INTERVAL '1 month 2 days 5 hours' END, nullif(id % 3, 2) = 0
FROM generate_series(1, 20000) AS s(id);

SELECT count(*), count(s), sum(s), sum(i), sum(b), sum(d), sum(w), sum(n), sum(r), sum(f), sum(span) FROM t;
SELECT count(*), count(s), sum(s), sum(b), sum(n), sum(f), min(x), max(span), bool_or(yes), string_agg(x, ',') FROM t WHERE id < 0;
SELECT count(DISTINCT x), percentile_disc(0.5) WITHIN GROUP (ORDER BY x), mode() WITHIN GROUP (ORDER BY i), count(*) FROM t WHERE id < 0;
SELECT g, count(*) FROM t WHERE id < 0 GROUP BY g;
SELECT g, min(s), max(i), min(b), max(d), min(w), max(n), min(r), max(f), min(x), max(x), max(c), min(day), max(at), min(span), max(span)
FROM t GROUP BY g ORDER BY g;
SELECT g, bool_and(yes), bool_or(yes), every(id > 0), bit_and(s), bit_or(i), bit_or(b) FROM t GROUP BY g ORDER BY g;
SELECT g, round(avg(i), 8), round(avg(d), 8), round(avg(n), 8), avg(f), avg(span), round(stddev(i), 6), round(var_pop(d), 6) FROM t GROUP BY g ORDER BY g;
SELECT x, c, yes, count(*), sum(d) FROM t GROUP BY x, c, yes ORDER BY x, c, yes;
SELECT b, w, at, x, count(*) FROM t GROUP BY b, w, at, x ORDER BY 1, 2, 3, 4 LIMIT 50 OFFSET 9000;
SELECT n, f, span, count(*) FROM t GROUP BY n, f, span ORDER BY 4 DESC, 1, 2, 3 LIMIT 50;
SELECT count(*), max(rows) FROM (SELECT id / 2, count(*) AS rows FROM t GROUP BY 1) AS pairs;

-- FILTER keeps an argument from being evaluated.
SELECT g, count(*) FILTER (WHERE yes), sum(1000 / (id % 5)) FILTER (WHERE id % 5 > 0), min(x) FILTER (WHERE g = 2),
       count(DISTINCT 100 / (id % 5)) FILTER (WHERE id % 5 > 0)
FROM t GROUP BY g ORDER BY g;

-- Equal keys with different bits.
SELECT count(*) FROM (VALUES (0::float8), ('-0'), ('NaN'), ('-NaN'), ('Infinity'), (NULL)) AS v(f) GROUP BY f ORDER BY f;
SELECT count(*) FROM (VALUES (INTERVAL '1 day'), ('24 hours'), ('1 month'), ('30 days'), ('29 days')) AS v(i) GROUP BY i ORDER BY i;
SELECT count(*) FROM (VALUES (1.0::numeric), (1.00), (1), (10)) AS v(n) GROUP BY n ORDER BY n;
SELECT count(*) FROM (VALUES (''), (NULL), (' '), ('')) AS v(x) GROUP BY x ORDER BY x;
SELECT k, count(*) FROM (VALUES (-9223372036854775807 - 1), (9223372036854775807), (0), (NULL), (0)) AS v(k) GROUP BY k ORDER BY k;
SELECT min(f), max(f), sum(f) FROM (VALUES (1::float8), ('NaN'), ('-Infinity')) AS v(f);
SELECT sum(f) FROM (VALUES (1e308::float8), (1e308)) AS v(f);
SELECT sum(b) FROM (VALUES (9223372036854775807), (9223372036854775807)) AS v(b);

-- Aggregates that need their values together.
SELECT g, count(DISTINCT x), count(DISTINCT i), sum(DISTINCT d), count(DISTINCT span), count(*), max(x) FROM t GROUP BY g ORDER BY g;
SELECT g, md5(string_agg(x, c ORDER BY at DESC, id)), string_agg(DISTINCT c::text, '|' ORDER BY c::text DESC),
       md5(string_agg(x, NULL ORDER BY id) FILTER (WHERE yes))
FROM t GROUP BY g ORDER BY g;
SELECT g, percentile_cont(0.5) WITHIN GROUP (ORDER BY f), percentile_cont(0.123) WITHIN GROUP (ORDER BY i DESC),
       percentile_disc(0.9) WITHIN GROUP (ORDER BY x), percentile_disc(0) WITHIN GROUP (ORDER BY day DESC),
       percentile_disc(1) WITHIN GROUP (ORDER BY n NULLS FIRST) FILTER (WHERE yes), mode() WITHIN GROUP (ORDER BY s DESC)
FROM t GROUP BY g ORDER BY g;
SELECT id / 3, percentile_cont(0.37) WITHIN GROUP (ORDER BY span), mode() WITHIN GROUP (ORDER BY x) FROM t WHERE id < 300 GROUP BY 1 ORDER BY 1;
SELECT g, percentile_cont(g / 10.0) WITHIN GROUP (ORDER BY f) FROM t GROUP BY g ORDER BY g;
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY f) FROM t;
SELECT percentile_disc('NaN') WITHIN GROUP (ORDER BY f) FROM t;
SELECT g, c, count(DISTINCT i), percentile_disc(0.5) WITHIN GROUP (ORDER BY d) FROM t GROUP BY ROLLUP (g, c) ORDER BY g, c, 3;

-- Sorting.
SELECT id FROM t ORDER BY x DESC NULLS LAST, f NULLS FIRST, span DESC, n, w DESC, id LIMIT 100 OFFSET 15000;
SELECT id FROM t ORDER BY yes, s DESC, r, id LIMIT 10;
SELECT DISTINCT ON (g) g, id FROM t ORDER BY g, d DESC, id;

-- A deviation has its variance's places, which decide the digits of what is computed from it (TPC-DS 39).
SELECT stddev_samp(x)::text, (stddev_samp(x) / avg(x))::text, var_pop(x)::text FROM (VALUES (1::bigint), (700), (22), (576)) v (x);
SELECT stddev_samp(x)::text, stddev_pop(x)::text, variance(x)::text FROM (VALUES (1.50), (1.50)) v (x);

SELECT g, string_agg(b, '\x00' ORDER BY b), string_agg(DISTINCT b, NULL), string_agg('\xff', b ORDER BY b)
FROM (VALUES (1, '\xc3'::bytea), (1, '\x28'), (1, NULL), (2, NULL)) v(g, b) GROUP BY g ORDER BY g;
SELECT string_agg(b, '\xff') OVER (ORDER BY b) FROM (VALUES ('\xc3'::bytea), ('\x28')) v(b) ORDER BY 1;

-- Statistics of floats that are large and close together, and of many groups that each need sorting.
CREATE TABLE reading (id int, probe int, at float8, level float8) DISTRIBUTED BY (id);
INSERT INTO reading SELECT i, nullif(i % 3000, 5), 1e9 + i % 17 * 0.25, nullif(i * 31 % 1000, 7) FROM generate_series(1, 90000) g(i);
SELECT probe % 3, round(var_samp(at)::numeric, 4), round(corr(at, level)::numeric, 5), round(regr_slope(level, at)::numeric, 4),
    round(covar_pop(at, level)::numeric, 4), round(stddev_pop(1.1::float8)::numeric, 9), round(stddev(level) FILTER (WHERE id > 88000)::numeric, 6)
FROM reading GROUP BY ROLLUP (1) ORDER BY 1, 2;
SELECT id, round((stddev(level) OVER (ORDER BY id ROWS 2 PRECEDING))::numeric, 6) FROM reading WHERE id < 9 ORDER BY 1;
SELECT var_pop(x), var_samp(x), covar_pop(x, 1) FROM (VALUES (1, 'inf'::float8), (2, 'nan'), (2, 1), (3, NULL), (4, 'inf'), (4, 2)) v(g, x) GROUP BY g ORDER BY g;
SELECT var_pop(x) FROM (VALUES (1e200::float8), (-1e200)) v(x);
SELECT count(*), sum(median), sum(commonest), sum(length(ids)), sum(n), min(ids)
FROM (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY level) AS median, mode() WITHIN GROUP (ORDER BY id % 7) AS commonest,
    string_agg(id::text, ',' ORDER BY id DESC) AS ids, count(level) AS n FROM reading GROUP BY probe) g;
