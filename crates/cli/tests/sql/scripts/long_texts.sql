-- Queries over long texts whose plans leave the text where it is scanned, or put work off until after a limit.

CREATE TABLE mail (id int, thread int, sender varchar(200), body text, weight float8) DISTRIBUTED BY (id);
INSERT INTO mail SELECT n, CASE WHEN n % 997 > 0 THEN (n * 7919::bigint % 70001)::int END,
    repeat('s', 150) || n % 60000, CASE WHEN n % 11 > 0 THEN repeat(md5((n % 90000)::text) || ' é', 5) END, n / 1000::float8
FROM generate_series(1, 120000) n;
ANALYZE mail;

-- Digests stand for texts that are only told apart. NULL is a group, but is not counted.
SELECT count(DISTINCT body), count(DISTINCT sender), count(body) FROM mail;
SELECT count(*), count(body) FROM (SELECT DISTINCT body FROM mail) bodies;
SELECT id % 3, count(DISTINCT body), min(body) FROM mail GROUP BY 1;
SELECT n, count(*) FROM (SELECT count(*) AS n FROM mail GROUP BY body HAVING count(*) > 1) repeats GROUP BY 1;
SELECT count(*) FROM (SELECT body FROM mail GROUP BY body HAVING body LIKE 'a%' OR count(*) > 1) chosen;

-- The groups that a limit keeps include the one whose key is NULL.
SELECT thread, count(*), max(body), min(sender) FROM mail GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 4;
SELECT thread, max(body) FROM mail GROUP BY 1 HAVING count(*) = 2 ORDER BY min(id) DESC LIMIT 3 OFFSET 5;
-- A row or a group that the limit leaves out still fails.
SELECT id, 1000000 / (id - 5000) FROM mail ORDER BY weight DESC LIMIT 3;
SELECT thread, max(body), max(1 / (id - 5000)) FROM mail GROUP BY 1 ORDER BY max(id) DESC LIMIT 3;
SELECT thread, max(body), 1 / (min(id) - 5000) FROM mail GROUP BY 1 ORDER BY max(id) DESC LIMIT 3;

-- A group that is among the first keeps all its rows, whether or not its key's first bytes tell it from others.
SELECT thread, count(*), sum(id) FROM mail GROUP BY 1 ORDER BY 1 DESC LIMIT 4;
SELECT thread, id % 2, count(*) FROM mail GROUP BY 1, 2 ORDER BY 1, 3, 2 LIMIT 7 OFFSET 100;
-- A group that had lost a row would divide by zero.
SELECT sender, 10 / (count(*) - 1) FROM mail GROUP BY 1 ORDER BY 1 LIMIT 3;
SELECT DISTINCT sender FROM mail ORDER BY 1 DESC LIMIT 3;
SELECT count(*), min(n), max(n) FROM (SELECT sender, count(*) AS n FROM mail GROUP BY 1 LIMIT 9) any_nine;
CREATE TABLE tokens AS SELECT id, md5(thread::text)::uuid AS token FROM mail;
ANALYZE tokens;
SELECT token, count(*) FROM tokens GROUP BY 1 ORDER BY 1 LIMIT 3;
SELECT token, count(*) FROM tokens GROUP BY 1 ORDER BY 1 DESC LIMIT 3;

-- What is computed beneath an outer join must be NULL for the rows that the join adds.
SELECT count(length(b.body)), sum(coalesce(length(b.body), 1)), count(*) FILTER (WHERE b.sender IS NULL)
FROM mail a LEFT JOIN mail b ON b.thread = a.id;
SELECT max(left(a.body, 3) || right(b.body, 3)), sum(octet_length(a.body)) FROM mail a FULL JOIN mail b ON b.thread = a.id;
SELECT id % 4, percentile_disc(0.05) WITHIN GROUP (ORDER BY strpos(body, 'a')) FROM mail GROUP BY 1;

-- Repeats are dropped before they move, if every aggregate is DISTINCT.
CREATE TABLE labels AS SELECT id, id % 7 AS box, nullif(id % 5, 0) AS size, 'l' || id % 3 AS label FROM mail;
ANALYZE labels;
SELECT box, array_agg(DISTINCT size), string_agg(DISTINCT label, ',' ORDER BY label DESC) FILTER (WHERE size > 3) FROM labels GROUP BY 1;
SELECT box, array_agg(DISTINCT size), count(*) FROM labels GROUP BY 1;
SELECT array_agg(DISTINCT label) FROM labels WHERE box > 9;

-- A key that follows from the others still fails where it would have.
SELECT box, label, upper(label) || box, count(*) FROM labels GROUP BY 1, 2, 3;
SELECT box, 10 / box, count(*) FROM labels GROUP BY 1, 2;

-- A float is rounded to 15 digits before it is rounded to its places, which matters at and near every tie.
SELECT sum(round(weight::numeric, 2)), sum(round((weight + 1e-13)::numeric, 2)), sum(round((weight - 1e-13)::numeric, 2)),
    sum(round((weight * -1e9 / 7)::numeric, 4)), sum(round((weight * 500)::numeric)), sum((weight / 2)::numeric(9,3))
FROM mail;

-- Excerpts count characters, from either end.
SELECT left(body, k), right(body, k), substr(body, k), substr(body, k, 4), split_part(body, 'é', 2), btrim(body, 'é 0123'), length(body)
FROM mail, (VALUES (-200), (-3), (0), (1), (34), (200)) counts (k) WHERE id < 12;
SELECT md5(string_agg(concat(left(body, 34), left(body, -1), right(body, 2), right(body, -33), substr(body, 33, 3), substr(body, -2, 5),
    split_part(body, ' ', -1), split_part(body, ' ', 9), CASE WHEN id % 2 = 0 THEN body ELSE sender END), '' ORDER BY id))
FROM mail WHERE id < 5000;
