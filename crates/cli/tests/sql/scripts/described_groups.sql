-- Groupings by a dimension's key and texts, which may be joined last. The dimension repeats some keys, with the same texts and with others.
CREATE TABLE visit (id int, member int, club int, page int, paid numeric(9,2), free numeric, note text) DISTRIBUTED BY (id);
INSERT INTO visit SELECT n, nullif(n * 7 % 211, 3), n % 11, nullif(n % 17, 0), CASE WHEN n % 5 > 0 THEN n % 90 * 0.25 END, n % 4 / 8.0,
    CASE n % 5 WHEN 0 THEN left('a shared prefix, and more', 13 + n % 6) || n % 3 WHEN 1 THEN left('a shared prefix, and more', n % 19) WHEN 2 THEN 'é' END
FROM generate_series(1, 120000) n;
CREATE TABLE member (member int, name text, street text) DISTRIBUTED BY (name);
INSERT INTO member SELECT n, md5(n::text), CASE WHEN n % 9 > 0 THEN 'street number ' || n % 7 END FROM generate_series(5, 230) n;
INSERT INTO member SELECT member, name, CASE WHEN member % 20 = 0 THEN 'another street' ELSE street END FROM member WHERE member % 10 = 0;
INSERT INTO member VALUES (NULL, 'nobody', NULL), (NULL, 'nobody', NULL), (30, md5('30'), 'street number 2');
CREATE TABLE club (club int, title text) DISTRIBUTED BY (club);
INSERT INTO club SELECT n % 9, 'the club that has the number ' || n % 9 FROM generate_series(0, 11) n;
ANALYZE visit, member, club;

SELECT m.member, name, street, count(DISTINCT page), sum(DISTINCT page), count(*), count(paid), sum(paid)::text, sum(free)::text, sum(page), min(note),
    count(*) FILTER (WHERE page = 3)
FROM visit v JOIN member m ON m.member = v.member GROUP BY 1, 2, 3;
SELECT v.member, name, page % 2, count(DISTINCT page), count(*), sum(coalesce(paid, 0))::text FROM visit v LEFT JOIN member m USING (member) GROUP BY 1, 2, 3;
SELECT m.member, name, count(DISTINCT page), count(*) FROM visit v LEFT JOIN member m ON m.member = v.member GROUP BY 1, 2;
SELECT m.member, name, page % 2, count(DISTINCT page), count(*), count(paid), sum(paid) FROM member m LEFT JOIN visit v USING (member) GROUP BY 1, 2, 3;
SELECT m.member, name, count(DISTINCT page), sum(coalesce(page, 7)), count(*) FILTER (WHERE page IS NULL) FROM member m LEFT JOIN visit v USING (member) GROUP BY 1, 2;
SELECT member, name, club, title, count(DISTINCT page), count(*), sum(paid) FROM visit JOIN member USING (member) LEFT JOIN club USING (club)
WHERE street < 'street number 4' GROUP BY 1, 2, 3, 4;
-- Rows without a match raise no error.
SELECT m.member, name, count(DISTINCT page), sum(100 / v.member) FROM visit v JOIN member m USING (member) GROUP BY 1, 2;

-- Extremes of texts that share their beginnings.
SELECT id % 1000, min(note), max(note), max(note) FILTER (WHERE note < 'b'), min(note) FILTER (WHERE length(note) > 14) FROM visit GROUP BY 1;
SELECT id, min(note) OVER recent, max(note) OVER recent FROM visit WHERE id < 300 WINDOW recent AS (ORDER BY id ROWS 2 PRECEDING);

-- Percentiles and DISTINCT aggregates of many groups, side by side.
SELECT id % 3001, count(DISTINCT page), percentile_disc(0.5) WITHIN GROUP (ORDER BY page), percentile_disc(0) WITHIN GROUP (ORDER BY page DESC),
    sum(DISTINCT page), percentile_cont(0.3) WITHIN GROUP (ORDER BY paid DESC), percentile_cont(1) WITHIN GROUP (ORDER BY paid),
    percentile_disc(0.9) WITHIN GROUP (ORDER BY paid) FILTER (WHERE id % 3001 < 9 AND page > 12), count(*)
FROM visit GROUP BY 1;

-- Totals beside other windows.
SELECT id, sum(paid) OVER (PARTITION BY member, club), sum(page) OVER (PARTITION BY club, member ORDER BY id DESC ROWS 2 PRECEDING),
    max(note) OVER (PARTITION BY member), rank() OVER (PARTITION BY member ORDER BY page), count(*) OVER (), lag(page) OVER (ORDER BY id)
FROM visit WHERE id % 40 = 0;

-- Pivots. Some groups meet a condition in all their rows or in none, and some only where the value is NULL.
CREATE VIEW pivot_input AS SELECT *, timestamp '2024-01-01' + id * interval '7 minutes' AS at FROM visit;
SELECT page, sum(CASE WHEN page = 3 THEN paid ELSE 0.00 END), sum(CASE WHEN paid IS NULL THEN paid ELSE 0.00 END), sum(CASE WHEN page IS NULL THEN page ELSE 0 END),
    max(CASE WHEN page > 5 THEN -page ELSE -9 END), min(CASE WHEN id > 119990 THEN id ELSE 7000000 END), count(CASE WHEN page < 4 THEN note END),
    sum(CASE WHEN page > 1 THEN 100 / (page - 1) END), max(CASE WHEN id < 0 THEN 1 ELSE 0 END)
FROM visit GROUP BY ROLLUP (page);
SELECT sum(a), count(a), sum(b), count(b) FROM (
    SELECT sum(CASE WHEN id % 3 > 0 THEN page ELSE 0 END) AS a, max(CASE WHEN id % 2 = 0 THEN paid ELSE 1.50 END) AS b FROM visit GROUP BY id * 7 % 100003) t;
SELECT sum(CASE WHEN page = 3 THEN 1 ELSE 0 END), max(CASE WHEN page = 3 THEN 1 ELSE 0 END) FROM visit WHERE note = 'none';
-- Keys that are multiples of a stride, until some are not.
SELECT date_trunc('month', at), CASE WHEN id = 110000 THEN 1 ELSE page * 1000000000000 END, count(*) FROM pivot_input GROUP BY 1, 2;
SELECT CASE WHEN id % 4 > 0 THEN decode(lpad(to_hex(id % 300), 32, '0'), 'hex') ELSE decode(lpad(to_hex(id % 300), 30, '0'), 'hex') END, count(*) FROM visit GROUP BY 1;
