-- Joins whose table is built on one segment and broadcast. This exaggeration asks for that wherever it is sound.
CREATE TABLE tb_fact (id int, k int, big bigint, small smallint, n int) DISTRIBUTED BY (id);
INSERT INTO tb_fact SELECT n, CASE WHEN n % 13 > 0 THEN n * 7 % 9100 - 50 END, 9223372036854775807 - n % 300, n % 40 - 20, n % 9
FROM generate_series(1, 20000) n;
CREATE TABLE tb_dim (
    row_id int, k int, byte int, word bigint, wide bigint, tiny smallint, price numeric(20,2), free numeric, ratio float8, share real,
    is_open boolean, day date, span interval, kind text, city text, name text, blob bytea, nothing int, no_text text
) DISTRIBUTED BY (row_id);
INSERT INTO tb_dim SELECT n, n - 30, CASE WHEN n % 5 > 0 THEN n % 256 - 100 END, n % 257 - 5000000000, n * 1000000007::bigint, n % 7,
    n * 0.25, n % 11 * 0.5, n / 4.0, n % 8 / 2.0, CASE WHEN n % 3 > 0 THEN n % 2 = 0 END, date '2024-01-01' + n % 900, n * interval '1 minute',
    CASE WHEN n % 4 > 0 THEN repeat('k', n % 3) END, 'city ' || n % 300, 'name ' || n, ('b' || n % 3)::bytea, NULL, NULL
FROM generate_series(1, 9000) n;
CREATE TABLE tb_repeats (row_id int, k int, v int, tag text) DISTRIBUTED BY (row_id);
INSERT INTO tb_repeats SELECT n, CASE WHEN n % 17 > 0 THEN n * n % 701 END, n, 'tag ' || n % 5 FROM generate_series(1, 1500) n;
CREATE TABLE tb_ends (row_id int, big bigint, small smallint, v int) DISTRIBUTED BY (row_id);
INSERT INTO tb_ends SELECT n, 9223372036854775807 - 2 * n, 20 - n, n FROM generate_series(0, 99) n;
CREATE TABLE tb_words (row_id int, k int, a text, b text, c text, e text, g text, h text) DISTRIBUTED BY (row_id);
INSERT INTO tb_words SELECT n, n, 'a' || n % 2, 'b' || n / 2 % 8, CASE WHEN n % 5 > 0 THEN 'c' || n / 16 % 16 END, 'e', 'g' || n % 3, 'h' || n % 100
FROM generate_series(1, 3001) n;
SET ledgerline.exaggeration = 5;

-- Every layout that can be packed, with and without NULLs.
SELECT f.id, byte, word, wide, tiny, price, free, ratio, share, is_open, day, span, kind, city, nothing, no_text
FROM tb_fact f LEFT JOIN tb_dim d USING (k) WHERE f.id % 37 = 0 ORDER BY 1;
SELECT kind, count(*), count(DISTINCT city), sum(byte), sum(d.k) FROM tb_fact f JOIN tb_dim d USING (k) GROUP BY 1 ORDER BY 1;
-- Columns of few words share a lane.
SELECT f.id, a, b, c, e, g, h FROM tb_fact f LEFT JOIN tb_words w USING (k) WHERE f.id % 7 = 0 ORDER BY 1;
SELECT a, b, count(*), count(c) FROM tb_fact f LEFT JOIN tb_words w USING (k) GROUP BY 1, 2 ORDER BY 1, 2;
SELECT f.id, a FROM tb_fact f LEFT JOIN tb_words w USING (k) WHERE f.id % 11 = 0 ORDER BY 1;
-- Keys with gaps, and a filter of them for the probe side.
SELECT f.id, d.k, city FROM tb_fact f JOIN tb_dim d USING (k) WHERE d.row_id % 101 = 0 ORDER BY 1;
SELECT f.id, city FROM tb_fact f LEFT JOIN tb_dim d ON f.k = d.k * 3 AND d.tiny = 2 WHERE f.id % 53 = 0 ORDER BY 1;
-- Rows that cannot be packed go as they are: many words, bytes, and keys that lie far apart.
SELECT f.id, name FROM tb_fact f LEFT JOIN tb_dim d USING (k) WHERE f.id % 97 = 0 ORDER BY 1;
SELECT f.id, blob FROM tb_fact f LEFT JOIN tb_dim d USING (k) WHERE f.id % 97 = 0 ORDER BY 1;
SELECT f.id, city FROM tb_fact f LEFT JOIN tb_dim d ON f.k * 1000000007::bigint = d.wide WHERE f.id % 97 = 0 ORDER BY 1;
-- Keys that repeat.
SELECT f.id, r.v, tag FROM tb_fact f LEFT JOIN tb_repeats r USING (k) WHERE f.id % 29 = 0 ORDER BY 1, 2;
SELECT count(*), sum(f.id + r.v) FROM tb_fact f LEFT JOIN tb_repeats r ON f.k = r.k AND r.v > f.n * 100 AND tag <> 'tag 1';
SELECT count(*), count(r.k) FROM tb_fact f LEFT JOIN tb_repeats r USING (k);
SELECT count(*), sum(id) FROM tb_fact f WHERE EXISTS (SELECT FROM tb_repeats r WHERE r.k = f.k);
SELECT count(*), sum(id) FROM tb_fact f WHERE NOT EXISTS (SELECT FROM tb_repeats r WHERE r.k = f.k AND r.v % 9 > f.n);
SELECT k IN (SELECT k FROM tb_repeats), count(*) FROM tb_fact GROUP BY 1 ORDER BY 1;
SELECT sum((SELECT v FROM tb_repeats r WHERE r.k = f.k)) FROM tb_fact f;
-- The ends of the keys' types, and no keys at all.
SELECT count(*), sum(v) FROM tb_fact f LEFT JOIN tb_ends e USING (big);
SELECT count(*), sum(v) FROM tb_fact f LEFT JOIN tb_ends e USING (small);
SELECT count(*), sum(v) FROM tb_fact f LEFT JOIN tb_ends e ON f.big = CASE WHEN v = 1 THEN -e.big - 3 ELSE e.big END;
SELECT count(*), count(city) FROM tb_fact f LEFT JOIN tb_dim d ON f.k = d.k AND d.row_id % 2 = 3;
SELECT count(*), count(city) FROM tb_fact f LEFT JOIN tb_dim d ON f.k = d.nothing;
SELECT count(*), max(city) FROM tb_fact f JOIN tb_dim d ON f.k = d.nothing;
