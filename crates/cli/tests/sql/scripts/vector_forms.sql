-- A function of a dictionary that gives NULL for some values must not turn the empty string into NULL.
CREATE TABLE r (id int, s text) DISTRIBUTED REPLICATED;
INSERT INTO r SELECT i, (ARRAY['', 'a', 'x'])[1 + i % 3] FROM generate_series(0, 299) i;
INSERT INTO r SELECT i, (ARRAY['', 'a', 'x'])[1 + i % 3] FROM generate_series(0, 299) i;
CREATE TABLE f (id int) DISTRIBUTED BY (id);
INSERT INTO f SELECT i % 300 FROM generate_series(1, 30000) i;
CREATE TABLE kept AS SELECT v FROM f LEFT JOIN (SELECT id, CASE WHEN s <> 'x' THEN s END v FROM r) q USING (id) DISTRIBUTED RANDOMLY;
SELECT v, count(*) FROM kept GROUP BY v;
SELECT v, count(*) FROM f FULL JOIN (SELECT id, nullif(s, 'x') v FROM r) q USING (id) GROUP BY v;
SELECT v, count(*), max(n) FROM (SELECT v, count(v) OVER (PARTITION BY id % 7) n FROM (SELECT id, nullif(s, 'x') v FROM r) q) w GROUP BY v;

-- Every layout with NULLs goes through each kind of operator. Under ledgerline.reencode, junk lies beneath the NULLs.
CREATE TABLE every (id int, b boolean, i2 smallint, i8 bigint, narrow numeric(12,2), wide numeric(30,2), n numeric,
    f4 float4, f8 float8, d date, ts timestamp, tz timestamptz, tm time, iv interval, s text, c char(3), y bytea, u uuid,
    a int[], words text[]) DISTRIBUTED BY (n, iv, s);
CREATE VIEW made AS
SELECT id, k % 2 = 0 b, k i2, k i8, k * 0.5 narrow, k * 0.5 wide, k * 0.25 n, k f4, k f8, date '2024-02-27' + k d,
    timestamp '2024-02-27' + k * interval '7 hours' ts, timestamptz '2024-02-27 00:00+00' + k * interval '7 hours' tz,
    time '10:00' + k * interval '1 minute' tm, k * interval '9 hours' iv, repeat('é', k) s, repeat('c', k % 3) c,
    decode(repeat('0f', k), 'hex') y, md5(k::text)::uuid u, CASE WHEN k >= 0 THEN ARRAY[k, 1] END a,
    string_to_array(repeat('w,', k), ',') words
FROM (SELECT id, nullif(id * id % 13, 4) % 7 k FROM generate_series(1, 1500) id) numbers;
INSERT INTO every SELECT * FROM made WHERE id % 2 = 0;
INSERT INTO every SELECT * FROM made WHERE id % 2 = 1;
DELETE FROM every WHERE id % 17 = 0;
UPDATE every SET s = nullif(s, 'é') WHERE id % 5 = 0;
SELECT * FROM every ORDER BY n DESC, iv, s, y, a, id LIMIT 400;
SELECT DISTINCT b, i2, i8, narrow, wide, n, f4, f8, d, ts, tz, tm, iv, s, c, y, u, a, words FROM every;
SELECT s, bool_or(b), sum(i2), sum(i8), sum(narrow), sum(wide), sum(n), max(n), sum(f4), min(f8), max(d), min(ts), sum(iv),
    max(iv), min(c), count(DISTINCT n), count(DISTINCT iv), count(DISTINCT y), max(a) FROM every GROUP BY s;
SELECT b, round(avg(n), 6), round(avg(wide), 6), round(stddev(i8), 6), percentile_disc(0.5) WITHIN GROUP (ORDER BY n),
    percentile_cont(0.5) WITHIN GROUP (ORDER BY f8), md5(string_agg(s, c ORDER BY id)), md5(array_agg(n ORDER BY id)::text)
FROM every GROUP BY b;
SELECT id, lag(s) OVER w, lead(n) OVER w, sum(n) OVER w, max(iv) OVER w, first_value(a) OVER w, rank() OVER (ORDER BY n, iv),
    count(*) OVER (ORDER BY n RANGE 0.5 PRECEDING), count(*) OVER (ORDER BY ts RANGE interval '8 hours' PRECEDING)
FROM every WINDOW w AS (PARTITION BY id % 3 ORDER BY id ROWS 2 PRECEDING);
SELECT x.id, z.s, z.n, z.y FROM every x FULL JOIN (SELECT * FROM every WHERE id < 9) z
    ON x.n = z.n AND x.iv = z.iv AND x.s = z.s AND x.wide = z.wide AND x.f4 = z.f4 AND x.a = z.a;
SELECT count(*), count(z.s) FROM every x JOIN (SELECT * FROM every WHERE id < 30) z ON x.n BETWEEN z.n AND z.n + 1;
SELECT n, s, iv FROM every EXCEPT ALL SELECT n, s, iv FROM every WHERE id > 40;
SELECT DISTINCT unnest(a), generate_series(i2, 2) FROM every;
SELECT DISTINCT -i2, i8 * i8, narrow * 3 + wide, n * n - n, round(n / 3, 4), n::int, n::float8, n::numeric(9,1), n > narrow,
    n IN (0.25, 1), f8::int, d + 1, d::timestamp, extract(dow FROM d), date_trunc('week', ts), ts::date, ts + iv, tz - tz,
    extract(hour FROM tz), iv * 2, iv < '1 day', upper(s) || c, length(s), substr(s, 2), s LIKE '%éé', s ~ '^é$', s < c,
    coalesce(s, c, 'none'), greatest(n, 0.5), length(y), u::text, a[1], 3 = ANY (a), cardinality(words), to_char(d, 'Mon')
FROM (SELECT * FROM every OFFSET 0) e;
