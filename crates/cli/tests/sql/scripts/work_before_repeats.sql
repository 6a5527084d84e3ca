-- Expressions that are computed beneath a join, rows that are listed, and groupings that are split.
CREATE TABLE port (id int, name text, fee numeric(6,2), berths int, code char(4), opened date) DISTRIBUTED BY (id);
INSERT INTO port VALUES (0, 'Århus', 1.5, 2, 'AA', '2001-02-03'), (1, NULL, NULL, NULL, NULL, NULL), (2, 'Bari', 0.25, 7, 'BB', '1999-12-31'),
    (3, 'Cork', 3, 3, 'AA', '2010-06-01'), (8, 'Unvisited', 1, 0, 'ZZ', '2020-01-01');
CREATE TABLE visit (id int, port int, tons int, paid numeric(8,2), loose numeric, flag text, ratio float8) DISTRIBUTED BY (id);
INSERT INTO visit SELECT n, nullif(n % 6, 5), nullif(n % 9, 4), n % 13 * 0.25, CASE n % 3 WHEN 0 THEN 1.0 WHEN 1 THEN 1.00 END,
    nullif('f' || n % 4, 'f3'), CASE n % 3 WHEN 0 THEN 0 WHEN 1 THEN '-0' ELSE 'NaN'::float8 END
FROM generate_series(1, 3000) n;
ANALYZE port, visit;

-- No visit names the port without berths, so its division is no error.
SELECT upper(name) || flag, sum(fee / berths), count(DISTINCT tons) FROM visit JOIN port ON port.id = port GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM visit JOIN port ON port.id = port WHERE paid > fee / berths * 3;
SELECT visit.id, fee / berths + paid FROM visit JOIN port ON port.id = port WHERE tons = 1 AND visit.id < 400;
SELECT count(DISTINCT fee / (berths - 2) + paid) FROM visit JOIN port ON port.id = port;
SELECT sum(CASE WHEN port > 0 THEN paid + fee / (berths - 2) END), sum(paid + fee / (berths - 2)) FILTER (WHERE port <> 0)
FROM visit JOIN port ON port.id = port;
-- An outer join's missing rows get what the expression makes of NULLs.
SELECT concat(name, '!') || flag, coalesce(lower(name), 'none'), CASE WHEN berths > 2 THEN upper(name) ELSE 'few' END,
    CASE WHEN berths > 2 THEN lower(code) END, count(DISTINCT visit.id)
FROM visit LEFT JOIN port ON port.id = port GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3, 4;
SELECT lower(name) || coalesce(flag, '?'), concat(upper(flag), name), count(DISTINCT paid)
FROM visit FULL JOIN port ON port.id = port GROUP BY 1, 2 ORDER BY 1, 2;
SELECT count(*) FROM (SELECT paid, avg(paid) OVER w AS mean, stddev(paid) OVER w AS spread FROM visit WINDOW w AS (PARTITION BY port)) t
WHERE paid > mean + spread;
SELECT upper(name) || n, count(*) FROM port, generate_series(1, 40) n WHERE n < berths GROUP BY 1 ORDER BY 1;

-- Listed rows.
SELECT kind, count(*), sum(amount) FROM visit, LATERAL (VALUES ('tons', tons), ('paid', paid), (flag, NULL)) v(kind, amount) GROUP BY 1 ORDER BY 1;
SELECT id, v.* FROM port LEFT JOIN LATERAL (VALUES (1, name), (2, code), (3, opened::text)) v ON true ORDER BY 1, 2;
SELECT id, v.* FROM port LEFT JOIN LATERAL (VALUES (berths), (id)) v(n) ON n > 3 ORDER BY 1, 2;
SELECT id, v.* FROM port, LATERAL (SELECT 'a', berths UNION ALL SELECT 'b', -berths UNION ALL SELECT name, fee) v(k, n) ORDER BY 1, 2;
SELECT id, v.* FROM port, LATERAL (SELECT berths UNION SELECT id UNION ALL SELECT 2 WHERE id > 2) v(n) ORDER BY 1, 2;
SELECT id, n FROM port, LATERAL (VALUES (10 / berths), (1)) v(n) WHERE id < 8 ORDER BY 1, 2;
SELECT id, n FROM port, LATERAL (VALUES (10 / berths), (1)) v(n) ORDER BY 1, 2;
SELECT id, (SELECT string_agg(t, '/') FROM (VALUES (name), (code), ('z')) v(t)) FROM port ORDER BY 1;
SELECT id, u.* FROM port, unnest(ARRAY[id, berths, NULL], ARRAY['x', 'y'], ARRAY[name]) WITH ORDINALITY u ORDER BY 1, 5;
SELECT id, unnest(ARRAY[berths, id]), generate_series(1, id), unnest('{5,6,7}'::int[]) FROM port ORDER BY 1, 2, 3, 4;
SELECT id, unnest(ARRAY[fee, berths]), unnest(ARRAY[code, name]), unnest(string_to_array(name, 'r')) FROM port ORDER BY 1, 2, 3, 4;
SELECT unnest(ARRAY[berths, id, 5]) FROM (SELECT * FROM port ORDER BY id DESC) p;
SELECT id, unnest(ARRAY[1 / berths, 2]) FROM port;

-- Rows as DISTINCT arguments. One of NULLs counts too.
SELECT count(DISTINCT (tons, flag)), count(DISTINCT (port, port)), count(DISTINCT (loose, ratio)), count(*) FROM visit;
SELECT port, count(DISTINCT (tons, flag)), count(DISTINCT (tons, flag)) FILTER (WHERE id > 2990), sum(paid) FROM visit GROUP BY 1 ORDER BY 1;
SELECT count(DISTINCT (tons, flag)) FILTER (WHERE id > 2990), count(DISTINCT ROW(tons)), count(DISTINCT (port, 1)) FROM visit;
SELECT count(DISTINCT (tons, flag)), count(*), sum(paid) FROM visit WHERE id < 0;
SELECT count(DISTINCT (code, berths > 1)), count(DISTINCT (opened, NULL::int)) FROM port;
-- Other DISTINCT aggregates beside plain ones.
SELECT port, string_agg(DISTINCT flag, ',' ORDER BY flag), array_agg(DISTINCT tons ORDER BY tons) FILTER (WHERE paid > 2.9), count(*), avg(paid)
FROM visit GROUP BY 1 ORDER BY 1;
SELECT string_agg(DISTINCT flag, ',' ORDER BY flag), count(*), count(tons), max(paid) FROM visit WHERE id < 0;
SELECT port, mode() WITHIN GROUP (ORDER BY tons), percentile_cont(0.3) WITHIN GROUP (ORDER BY tons DESC), sum(paid) FROM visit GROUP BY 1 ORDER BY 1;

-- Grouping sets with different keys.
SELECT port, flag, tons, grouping(port, flag, tons), count(*), count(DISTINCT paid)
FROM visit GROUP BY GROUPING SETS ((port, flag), (tons), (flag), (), (tons), (flag, port, port)) ORDER BY 4, 1, 2, 3;
SELECT name, flag, grouping(name, flag), sum(paid) FROM visit JOIN port ON port.id = port AND visit.id < 0
GROUP BY GROUPING SETS (name, flag, ()) ORDER BY 3, 1, 2;

-- The inputs of a union are grouped first.
SELECT lower(name), kind, count(*), count(paid), avg(paid), max(tons) FILTER (WHERE paid > 1)
FROM (SELECT name, 'in' AS kind, paid, tons FROM visit LEFT JOIN port ON port.id = port
    UNION ALL SELECT name, NULL, fee, berths FROM port UNION ALL SELECT name, 'none', 1, 1 FROM port WHERE id > 99) t
GROUP BY 1, 2 ORDER BY 1, 2;
SELECT name, tons FROM visit JOIN port ON port.id = port UNION SELECT code, berths FROM port ORDER BY 1, 2;

-- A filter passes from one member of a class of equal columns to the others.
SELECT a.id, c.id, count(d.id) FROM visit a JOIN visit b ON a.id = b.id + 0 JOIN visit c ON c.id = a.id LEFT JOIN visit d ON d.tons = c.id
WHERE c.id IN (SELECT berths FROM port) AND NOT EXISTS (SELECT FROM port WHERE port.id = a.id AND fee > 2) GROUP BY 1, 2 ORDER BY 1;
