-- Windows, percentiles and arrays over partitions that the segments share.

CREATE TABLE skewed (id int, shipper int, region text, day date, amount numeric(12,2), score float8, note text) DISTRIBUTED BY (id);
INSERT INTO skewed
SELECT n, CASE WHEN n % 10 < 7 THEN NULL WHEN n % 10 < 9 THEN 1 ELSE n % 5000 END, 'region ' || (n % 50 = 0),
    CASE WHEN n % 97 > 0 THEN date '2025-01-01' + n * 31 % 200 END, CASE WHEN n % 7 > 0 THEN n * 13 % 100003 * 0.25 END,
    n * 7 % 50021 / 8.0, 'note ' || n * 11 % 70001
FROM generate_series(1, 12000) n;
ANALYZE skewed;
-- This makes the planner cut partitions of any size, into pieces of a few rows.
SET ledgerline.exaggeration = 1;

-- Each result is multiplied by something of its own row, so that the sums show results on the wrong rows.
SELECT sum(a * (id % 13)), sum(b * (id % 13)), sum(c * (id % 13)), sum(d * (id % 13)), sum(floor(e * 4096) * (id % 13)), sum(floor(f * 4096))
FROM (SELECT id, rank() OVER w a, dense_rank() OVER w b, count(amount) OVER w c, sum(amount) OVER w d, percent_rank() OVER w e, cume_dist() OVER w f
      FROM skewed WINDOW w AS (PARTITION BY shipper ORDER BY day DESC)) s;
SELECT sum(a * (id % 13)), sum(b * (id % 13)), sum(c * (id % 13)), sum(d::bigint * (id % 13)), sum(length(e) * (id % 13)), sum(f), sum(g)
FROM (SELECT id, row_number() OVER w a, ntile(7) OVER w b, lag(amount) OVER w c, lead(id, 40, -1) OVER w d, lag(note, 3) OVER w e,
          first_value(id) OVER w f, nth_value(id, 5) OVER w g
      FROM skewed WINDOW w AS (PARTITION BY region ORDER BY note, id)) s;
-- Strings are computed before the rows are cut, but not for those that a FILTER refuses.
SELECT sum(length(a) * (id % 13)), sum(length(b) * (id % 13)), sum(length(c) * (id % 13))
FROM (SELECT id, lag(note || id, 2, region || '!') OVER w a, max((100 / (id % 7))::text) FILTER (WHERE id % 7 > 0) OVER w b,
          string_agg(upper(note), repeat('-', id % 3)) OVER (w ROWS 2 PRECEDING) c
      FROM skewed WINDOW w AS (ORDER BY score, id)) s;
SELECT sum(a * (id % 13)), sum(b * (id % 13)), sum(c * (id % 13)), sum(d)
FROM (SELECT id, sum(amount) OVER (w ROWS BETWEEN 3 PRECEDING AND 2 FOLLOWING) a, sum(id) OVER (w ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING) b,
          count(*) FILTER (WHERE id % 3 = 0) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 4 PRECEDING) c,
          last_value(id) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) d
      FROM skewed WINDOW w AS (ORDER BY amount NULLS FIRST, id DESC)) s;

-- Rows that tie are dealt out among the pieces, and must still be numbered once each.
SELECT count(DISTINCT n), max(n), sum(n) FILTER (WHERE region = 'region true')
FROM (SELECT region, row_number() OVER (ORDER BY region) n FROM skewed) s;
SELECT count(DISTINCT n), max(n) FROM (SELECT row_number() OVER () n FROM skewed) s;

SELECT region, count(*), avg(amount), percentile_disc(ARRAY[0, 0.25, 0.5, 1]) WITHIN GROUP (ORDER BY note),
    percentile_cont(0.3) WITHIN GROUP (ORDER BY score DESC) FILTER (WHERE id % 3 > 0)
FROM skewed GROUP BY region;
SELECT mode() WITHIN GROUP (ORDER BY day), percentile_disc(0.999) WITHIN GROUP (ORDER BY amount), count(amount) FROM skewed;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY score), count(*) FROM skewed WHERE id * id::bigint < 0;

SELECT (array_agg(note ORDER BY day, id))[1] FROM skewed;
SELECT region, count(*), (array_agg(note ORDER BY day DESC, id))[2], (array_agg(amount ORDER BY day DESC, id))[3],
    (array_agg(id ORDER BY score, id) FILTER (WHERE id % 50 = 1))[1]
FROM skewed GROUP BY region;
SELECT (array_agg(1 / (id - 9000) ORDER BY id))[1] FROM skewed;
SELECT (array_agg(id ORDER BY id))[1], (array_agg(id ORDER BY id DESC))[1] FROM skewed WHERE id < 0;
