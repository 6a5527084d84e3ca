-- Shapes of query that are easily slow, on an invented music service of about 1.3 GB with mirrors. slow_shapes.py runs them.
-- A "_control" does like work in an easier spelling. It measures what the shape could cost, and is not always the same question.

CREATE TABLE listen (listen_id bigint NOT NULL, sitting_id bigint NOT NULL, fan_id integer NOT NULL, household integer NOT NULL, station integer NOT NULL, nonce integer NOT NULL,
  market text NOT NULL, seconds integer NOT NULL, loudness double precision NOT NULL, royalty numeric(13,3) NOT NULL, tip numeric(13,3), bonus numeric(13,3)) DISTRIBUTED BY (listen_id);
INSERT INTO listen
SELECT i, s * 7919 % 1000000007, CASE WHEN s % 5 < 2 THEN 1 ELSE CAST(s * s % 1000003 % 9000 AS integer) END, CASE WHEN s % 5 < 2 THEN 1 ELSE CAST(a % 300000 AS integer) END,
  CAST(1000 / (1 + b % 1000) AS integer), CASE WHEN i % 2000 = 0 THEN 5 ELSE CAST(a AS integer) END, 'm' || CAST(s % 7 AS text), CAST(b % 7000 AS integer), CAST(a % 70001 AS double precision) / 64,
  CAST(a % 90000 AS numeric(9,0)) * 0.001, CASE WHEN a % 3 = 0 THEN CAST(b % 9000 AS numeric(9,0)) * 0.001 END, CASE WHEN b % 3 > 0 THEN CAST(a % 7000 AS numeric(9,0)) * 0.001 END
FROM (SELECT i, i / 6 AS s, x * (x + 11) % 2147483647 AS a, x * (x + 977) % 2147483629 AS b
      FROM (SELECT CAST(n AS bigint) AS i, CAST(n AS bigint) * 1103515245 % 2147483647 AS x FROM generate_series(0, 11999999) g(n)) p) q;
CREATE TABLE tap (tap_id bigint NOT NULL, sitting_id bigint NOT NULL, tick bigint NOT NULL, gesture text NOT NULL) DISTRIBUTED BY (sitting_id);
INSERT INTO tap SELECT i, i / 6, i * 3 + i * i % 4999, 'gesture ' || CAST(i * i % 1000003 % 9 AS text)
FROM (SELECT CAST(n AS bigint) AS i FROM generate_series(0, 11999999) g(n)) p ORDER BY i;
CREATE TABLE coded_tap (tap_id bigint NOT NULL, sitting_code text NOT NULL, tick bigint NOT NULL, gesture text NOT NULL) DISTRIBUTED BY (sitting_code);
INSERT INTO coded_tap SELECT tap_id, 'sit/' || CAST(7000000000 + sitting_id AS text), tick, gesture FROM tap ORDER BY tap_id;
CREATE TABLE offer (sitting_id bigint NOT NULL, bundle integer NOT NULL, nonce integer NOT NULL) DISTRIBUTED BY (sitting_id);
INSERT INTO offer SELECT 2 * n, n % 13, CASE WHEN n % 100 = 0 THEN 5 ELSE n * 1013 END FROM generate_series(0, 999999) g(n);
CREATE TABLE uptake (sitting_id bigint NOT NULL, cents bigint NOT NULL) DISTRIBUTED BY (sitting_id);
INSERT INTO uptake SELECT n, n % 997 FROM generate_series(0, 1999999) g(n);
CREATE TABLE home (household integer NOT NULL, handle text NOT NULL, motto text NOT NULL, blurb text NOT NULL) DISTRIBUTED BY (household);
INSERT INTO home SELECT n, md5(CAST(n AS text)), md5(CAST(n + 1 AS text)) || ' and dance', repeat(md5(CAST(-n AS text)), 5) FROM generate_series(0, 299999) g(n);
CREATE TABLE lyric (lyric_id integer NOT NULL, tongue integer NOT NULL, words text NOT NULL) DISTRIBUTED BY (lyric_id);
INSERT INTO lyric SELECT n, CASE WHEN n % 2 = 0 THEN 0 ELSE n % 90 END, repeat('la ', 30) || repeat(md5(CAST(n AS text)), 50) FROM generate_series(0, 299999) g(n);


-- Groups by a window's result, of which the planner knows little. Twelve million rows make 90 groups.
-- name: group_on_window_output
SELECT following, gesture, count(*), max(tick) FROM (SELECT gesture, tick, lead(gesture, 1, 'end') OVER (PARTITION BY sitting_id ORDER BY tap_id) AS following FROM tap) t GROUP BY 1, 2;
-- name: group_on_window_output_control
SELECT following = 'gesture 1', gesture, count(*), max(tick) FROM (SELECT gesture, tick, lead(gesture) OVER (PARTITION BY sitting_id ORDER BY tap_id) AS following FROM tap) t GROUP BY 1, 2;

-- A window over rows that lie in the order of a text key, and on it.
-- name: ordered_text_key
SELECT max(gap) FROM (SELECT lead(tick) OVER (PARTITION BY sitting_code ORDER BY tick) - tick AS gap FROM coded_tap) t;
-- name: ordered_text_key_control
SELECT max(gap) FROM (SELECT lead(tick) OVER (PARTITION BY sitting_id ORDER BY tick) - tick AS gap FROM tap) t;

-- The literal 0 has another scale than the columns, and PostgreSQL shows each value with its own.
-- name: mixed_scales
SELECT market, sum(coalesce(tip, 0) + coalesce(bonus, 0)) FROM listen GROUP BY 1;
-- name: mixed_scales_control
SELECT market, sum(coalesce(tip, 0.000) + coalesce(bonus, 0.000)) FROM listen GROUP BY 1;

-- A list of numerics with a NULL in it.
-- name: null_in_list
SELECT count(*) FROM listen WHERE royalty IN (3, 4.5, NULL);
-- name: null_in_list_control
SELECT count(*) FROM listen WHERE royalty IN (3, 4.5);

-- A total over each of 300,000 partitions, one of which has 40% of the rows.
-- name: total_beside_window
SELECT max(upto * 1000 / whole) FROM (SELECT sum(seconds) OVER (PARTITION BY household ORDER BY listen_id) AS upto, sum(seconds) OVER (PARTITION BY household) AS whole FROM listen) t;
-- name: total_beside_window_control
SELECT max(upto * 1000 / whole) FROM (SELECT household, sum(seconds) OVER (PARTITION BY household ORDER BY listen_id) AS upto FROM listen) t JOIN (SELECT household, sum(seconds) AS whole FROM listen GROUP BY 1) w USING (household);

-- A semi join on two skewed keys, with millions of repeats of few pairs.
-- name: semi_join_repeats
SELECT count(*) FROM listen WHERE listen_id < 4000000 AND (fan_id, station) IN (SELECT fan_id, station FROM listen WHERE listen_id > 6000000);
-- name: semi_join_repeats_control
SELECT count(*) FROM listen JOIN (SELECT DISTINCT fan_id, station FROM listen WHERE listen_id > 6000000) d USING (fan_id, station) WHERE listen_id < 4000000;

-- All three tables lie on the same key, but the second join names the nullable side's copy of it.
-- name: outer_chain
SELECT o.bundle, count(*), sum(u.cents * t.tick % 7) FROM tap t LEFT JOIN offer o ON o.sitting_id = t.sitting_id LEFT JOIN uptake u ON u.sitting_id = o.sitting_id GROUP BY 1;
-- name: outer_chain_control
SELECT o.bundle, count(*), sum(u.cents * t.tick % 7) FROM tap t LEFT JOIN (offer o LEFT JOIN uptake u ON u.sitting_id = o.sitting_id) ON o.sitting_id = t.sitting_id GROUP BY 1;

-- Percentiles of two columns, in one huge group and 9,000 small ones.
-- name: two_percentiles
SELECT sum(a), sum(b) FROM (SELECT percentile_disc(0.25) WITHIN GROUP (ORDER BY seconds) AS a, percentile_disc(0.9) WITHIN GROUP (ORDER BY loudness) AS b FROM listen GROUP BY fan_id) t;

-- The same with one column.
-- name: one_percentile
SELECT sum(b) FROM (SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY loudness) AS b FROM listen GROUP BY fan_id) t;

-- A group's six rows lie on different segments, so most rows move. This is the plain cost of a shuffle.
-- name: many_groups
SELECT max(r) FROM (SELECT sum(royalty) AS r FROM listen GROUP BY sitting_id, market) t;

-- The greatest of a text with seven values, in two million groups.
-- name: text_extreme
SELECT max(r), min(m) FROM (SELECT sum(royalty) AS r, max(market) AS m FROM listen GROUP BY sitting_id) t;
-- name: text_extreme_control
SELECT max(r), min(m) FROM (SELECT sum(royalty) AS r, max(station) AS m FROM listen GROUP BY sitting_id) t;

-- A key that is 0.05% of one side and 1% of the other makes 60 million pairs.
-- name: rare_key_blows_up
SELECT o.bundle, sum(CASE WHEN l.seconds > o.sitting_id % 7000 THEN l.royalty END) FROM listen l JOIN offer o ON o.nonce = l.nonce GROUP BY 1;

-- Ranks by strings of 1.7 KB, half of them in one partition.
-- name: long_text_order
SELECT sum(n * lyric_id % 11) FROM (SELECT lyric_id, rank() OVER (PARTITION BY tongue ORDER BY words) AS n FROM lyric) t;

-- Groups by a dimension's key and its texts. The control holds because the key is unique, which nothing declares.
-- name: descriptions_as_keys
SELECT h.household, h.handle, h.motto, h.blurb, count(DISTINCT l.station), sum(l.royalty) AS r FROM listen l JOIN home h USING (household) WHERE l.listen_id < 4000000 GROUP BY 1, 2, 3, 4 ORDER BY r DESC, 1 LIMIT 30;
-- name: descriptions_as_keys_control
SELECT h.household, h.handle, h.motto, h.blurb, n, r FROM (SELECT household, count(DISTINCT station) AS n, sum(royalty) AS r FROM listen WHERE listen_id < 4000000 GROUP BY 1) l JOIN home h USING (household) ORDER BY r DESC, 1 LIMIT 30;
