-- Other spellings of the same questions. Shipper 1 owns 30% of the shipments and of the rates.
-- rows: 100000
CREATE TEMP TABLE s AS SELECT i AS id, CASE WHEN i % 10 < 3 THEN 1 ELSE i % 2003 END AS shipper, TIMESTAMP '2024-01-01' + i * INTERVAL '1 min' AS at,
    DATE '2024-01-01' + i % 7 AS day, i % 89 AS kg, i::float8 / 3 AS x, nullif(i, 7) AS a, $rows + 1 - i AS b, lpad(i::text, 8, '0') AS code FROM generate_series(1, $rows) i;
CREATE TEMP TABLE r AS SELECT *, lead(at) OVER (PARTITION BY shipper ORDER BY at) AS until, sum(rate) OVER (PARTITION BY shipper ORDER BY at) AS total
    FROM (SELECT id, shipper, at, kg AS rate FROM s WHERE id % 3 = 0) rates;
CREATE TEMP TABLE p AS SELECT DISTINCT left(code, 8 - id % 3) AS prefix FROM s UNION VALUES ('0'), ('00');
CREATE TEMP TABLE w AS SELECT id, CASE WHEN id > 3 THEN id END AS a, CASE WHEN id % 50 <> 4 THEN kg END AS kg, ARRAY[id, id + 1, id] AS ids FROM s;
-- case: lateral-limit
SELECT sum(rate) FROM s LEFT JOIN LATERAL (SELECT rate FROM r WHERE r.shipper = s.shipper AND r.at <= s.at ORDER BY r.at DESC, r.id LIMIT 1) n ON true;
-- rewritten
SELECT sum(rate) FROM s JOIN r ON r.shipper = s.shipper AND s.at >= r.at AND s.at < coalesce(until, 'infinity');
-- case: equals-max
SELECT sum(rate) FROM s JOIN r ON r.shipper = s.shipper AND r.at = (SELECT max(at) FROM r m WHERE m.shipper = s.shipper AND m.at <= s.at);
-- case: equals-max-of-rate
SELECT sum(rate) FROM s, r WHERE r.shipper = s.shipper AND r.at = (SELECT max(at) FROM r m WHERE m.shipper = r.shipper AND m.at <= s.at);
-- case: left-join-equals-max
SELECT sum(rate) FROM s LEFT JOIN r ON r.shipper = s.shipper AND r.at = (SELECT max(at) FROM r m WHERE m.shipper = s.shipper AND m.at <= s.at);
-- case: row-number
SELECT sum(rate) FROM (SELECT rate, row_number() OVER (PARTITION BY s.id ORDER BY r.at DESC) AS n FROM s LEFT JOIN r ON r.shipper = s.shipper AND r.at <= s.at) q WHERE n = 1;
-- case: distinct-on
SELECT sum(rate) FROM (SELECT DISTINCT ON (s.id) rate FROM r JOIN s ON r.shipper = s.shipper AND r.at <= s.at ORDER BY s.id, r.at DESC) q;
-- case: rank
SELECT sum(rate) FROM (SELECT rate, rank() OVER (PARTITION BY s.id ORDER BY r.at DESC) AS n FROM s JOIN r ON r.shipper = s.shipper AND r.at <= s.at) q WHERE n = 1;
-- case: nothing-between
SELECT sum(rate) FROM s JOIN r ON r.shipper = s.shipper AND r.at <= s.at WHERE NOT EXISTS (SELECT FROM r n WHERE n.shipper = s.shipper AND n.at > r.at AND n.at <= s.at);
-- case: nothing-between-by-outer-join
SELECT sum(r.rate) FROM s JOIN r ON r.shipper = s.shipper AND r.at <= s.at LEFT JOIN r n ON n.shipper = r.shipper AND n.at > r.at AND n.at <= s.at WHERE n.id IS NULL;
-- case: left-join-and-nothing-between
SELECT sum(rate) FROM s LEFT JOIN r ON r.shipper = s.shipper AND r.at <= s.at WHERE NOT EXISTS (SELECT FROM r n WHERE n.shipper = s.shipper AND n.at > r.at AND n.at <= s.at);
-- case: guarded
SELECT sum(CASE WHEN kg >= 0 THEN (SELECT rate + 0 FROM r WHERE r.shipper = s.shipper AND r.at <= s.at ORDER BY r.at DESC LIMIT 1) END) FROM s;
-- case: running-sum
SELECT sum((SELECT sum(rate) FROM r WHERE r.shipper = s.shipper AND r.at <= s.at)) FROM s;
-- rewritten
SELECT sum(total) FROM s JOIN r ON r.shipper = s.shipper AND s.at >= r.at AND s.at < coalesce(until, 'infinity');
-- case: running-sum-by-join
SELECT sum(n) FROM (SELECT sum(rate) AS n FROM s JOIN r ON r.shipper = s.shipper AND r.at <= s.at GROUP BY s.id) q;
-- case: running-sum-with-ties
SELECT sum((SELECT sum(kg) FROM s e WHERE e.shipper = s.shipper AND (e.day, e.id) <= (s.day, s.id))) FROM s;
-- rewritten
SELECT sum(n) FROM (SELECT sum(kg) OVER (PARTITION BY shipper ORDER BY day, id) AS n FROM s) q;
-- case: running-count-without-keys
SELECT sum((SELECT count(*) FROM s e WHERE e.code < s.code)) FROM s;
-- rewritten
SELECT sum(n - 1) FROM (SELECT rank() OVER (ORDER BY code) AS n FROM s) q;
-- case: next-row
SELECT sum((SELECT kg FROM s n WHERE n.shipper = s.shipper AND (n.day, n.id) > (s.day, s.id) ORDER BY n.day, n.id LIMIT 1)) FROM s;
-- rewritten
SELECT sum(n) FROM (SELECT lead(kg) OVER (PARTITION BY shipper ORDER BY day, id) AS n FROM s) q;
-- case: latest-with-ties
SELECT sum(id) FROM s WHERE NOT EXISTS (SELECT FROM s n WHERE n.shipper = s.shipper AND (n.day > s.day OR n.day = s.day AND n.id > s.id));
-- rewritten
SELECT sum(id) FROM (SELECT DISTINCT ON (shipper) id FROM s ORDER BY shipper, day DESC, id DESC) q;
-- case: latest-by-outer-join
SELECT sum(s.id) FROM s LEFT JOIN s n ON n.shipper = s.shipper AND (n.day, n.id) > (s.day, s.id) WHERE n.kg IS NULL;
-- case: overlaps
SELECT count(*) FROM s JOIN r ON r.shipper = s.shipper AND (s.at, INTERVAL '2 min') OVERLAPS (r.at, INTERVAL '3 min');
-- rewritten
SELECT count(*) FROM s JOIN r ON r.shipper = s.shipper AND s.at < r.at + INTERVAL '3 min' AND r.at < s.at + INTERVAL '2 min';
-- case: greatest-and-least
SELECT count(*) FROM s JOIN r ON r.shipper = s.shipper AND greatest(s.at, r.at) < least(s.at + INTERVAL '2 min', r.at + INTERVAL '3 min');
-- case: difference-of-times
SELECT count(*) FROM s JOIN r ON r.shipper = s.shipper AND s.at - r.at BETWEEN INTERVAL '-2 min' AND INTERVAL '2 min';
-- rewritten
SELECT count(*) FROM s JOIN r ON r.shipper = s.shipper AND s.at BETWEEN r.at - INTERVAL '2 min' AND r.at + INTERVAL '2 min';
-- case: minutes-apart
SELECT count(*) FROM s JOIN r ON r.shipper = s.shipper AND abs(extract(epoch FROM s.at - r.at)) / 60 <= 2;
-- case: float-tolerance
SELECT count(*) FROM s JOIN s t ON abs(s.x - t.x) < 0.4;
-- rewritten
SELECT count(*) FROM s JOIN s t ON s.id BETWEEN t.id - 1 AND t.id + 1;
-- case: exists-within
SELECT count(*) FROM r WHERE EXISTS (SELECT FROM s WHERE s.shipper = r.shipper AND s.id BETWEEN r.id + 1 AND r.id + 2);
-- rewritten
SELECT count(DISTINCT r.id) FROM r JOIN s ON s.shipper = r.shipper AND s.id BETWEEN r.id + 1 AND r.id + 2;
-- case: nested-prefixes
SELECT count(*) FROM s JOIN p ON code LIKE prefix || '%';
-- rewritten
SELECT count(*) FROM s, generate_series(1, 8) n, p WHERE left(code, n) = prefix;
-- case: null-is-a-wildcard
SELECT count(*) FROM s JOIN w ON (w.a IS NULL OR w.a = s.id) AND coalesce(w.kg, s.kg) = s.kg;
-- rewritten
SELECT (SELECT count(*) FROM s JOIN w ON w.a = s.id) + (SELECT count(*) FROM s JOIN w ON w.a IS NULL AND w.kg = s.kg);
-- case: case-in-on
SELECT count(*) FROM s JOIN s t ON CASE WHEN s.kg < 40 THEN s.a = t.a ELSE s.b = t.id END;
-- rewritten
SELECT (SELECT count(*) FROM s JOIN s t ON s.kg < 40 AND s.a = t.a) + (SELECT count(*) FROM s JOIN s t ON s.kg >= 40 AND s.b = t.id);
-- case: or-beside-a-hot-key
SELECT count(*) FROM s JOIN s t ON s.shipper = t.shipper AND (s.id = t.a OR s.b = t.id);
-- rewritten
SELECT (SELECT count(*) FROM s JOIN s t ON s.shipper = t.shipper AND s.id = t.a) + (SELECT count(*) FROM s JOIN s t ON s.shipper = t.shipper AND s.b = t.id);
-- case: left-join-on-any
SELECT count(s.id) FROM w LEFT JOIN s ON s.id = ANY (w.ids);
-- rewritten
SELECT count(s.id) FROM w, unnest(ids[1:2]) u LEFT JOIN s ON s.id = u;
-- case: many-pairs
SELECT count(*) FROM s WHERE (a, kg) NOT IN ($pairs);
-- rewritten
SELECT count(*) FROM s WHERE (a, kg) NOT IN (VALUES $pairs);
-- case: any-beside-a-hot-key
SELECT count(*) FROM s JOIN (SELECT shipper, ARRAY[id, id + 1] AS ids FROM s OFFSET 0) t ON s.shipper = t.shipper AND s.id = ANY (ids);
-- rewritten
SELECT count(*) FROM s JOIN (SELECT shipper, unnest(ARRAY[id, id + 1]) AS id FROM s) t USING (shipper, id);
-- case: open-start
SELECT count(*) FROM s JOIN s t ON coalesce(t.a, s.id) <= s.id AND s.id <= t.id;
-- rewritten
SELECT count(*) FROM s JOIN s t ON coalesce(t.a, 0) <= s.id AND s.id <= t.id;
-- case: not-exists-in-on
SELECT sum(rate) FROM s LEFT JOIN r ON r.shipper = s.shipper AND r.at <= s.at AND NOT EXISTS (SELECT FROM r n WHERE n.shipper = r.shipper AND n.at > r.at AND n.at <= s.at);
-- rewritten
SELECT sum(rate) FROM s JOIN r ON r.shipper = s.shipper AND s.at >= r.at AND s.at < coalesce(until, 'infinity');
-- case: first-of-an-array
SELECT sum(rate) FROM (SELECT (array_agg(rate ORDER BY r.at DESC))[1] AS rate FROM s JOIN r ON r.shipper = s.shipper AND r.at <= s.at GROUP BY s.id) q;
-- case: least-difference
SELECT sum((SELECT rate FROM r WHERE r.shipper = s.shipper AND r.at <= s.at ORDER BY s.at - r.at LIMIT 1)) FROM s;
-- case: two-outer-joins
SELECT sum(r.rate) FROM s LEFT JOIN r ON r.shipper = s.shipper AND r.at <= s.at LEFT JOIN r n ON n.shipper = s.shipper AND n.at > r.at AND n.at <= s.at WHERE n.id IS NULL;
-- case: union-and-window
SELECT sum(nullif(latest % 100, 99)) FROM (SELECT side, max(tagged) OVER (PARTITION BY shipper ORDER BY at, side ROWS UNBOUNDED PRECEDING) AS latest
    FROM (SELECT shipper, at, 0 AS side, id * 100::bigint + rate AS tagged FROM r UNION ALL SELECT shipper, at, 1, NULL FROM s) u) q WHERE side = 1;
