-- The nearest row of the outer rows' own table, with NULLs in keys, bounds, ties and results.
CREATE TABLE stop AS SELECT n AS id, nullif(n % 5, 4) AS route, nullif(n * 7 % 13, 3) AS day, nullif(n % 11, 2) AS slot, CASE WHEN n % 3 > 0 THEN 'note ' || n END AS note
    FROM generate_series(1, 300) n DISTRIBUTED BY (id);
SELECT id, (SELECT note FROM stop n WHERE n.route = s.route AND (n.day, n.id) > (s.day, s.id) ORDER BY n.day, n.id LIMIT 1) FROM stop s ORDER BY id;
SELECT id, (SELECT note FROM stop n WHERE n.route = s.route AND n.day <= s.day ORDER BY n.day DESC, n.slot, n.id DESC LIMIT 1) FROM stop s ORDER BY id;
SELECT id, (SELECT n.id FROM stop n WHERE (n.day, n.slot) < (s.day, s.slot) ORDER BY n.day DESC, n.slot DESC, n.id LIMIT 1) FROM stop s ORDER BY 1;
SELECT id, (SELECT n.id FROM stop n WHERE (n.day, n.slot) >= (s.day, s.slot) ORDER BY n.day, n.slot, n.id LIMIT 1) FROM stop s ORDER BY 1;
SELECT s.id, p.* FROM stop s LEFT JOIN LATERAL
    (SELECT note, slot + 1, 7 AS seven FROM stop n WHERE n.route IS NOT DISTINCT FROM s.route AND n.id < s.id AND n.slot > 1 ORDER BY n.id DESC LIMIT 1) p ON true ORDER BY s.id;
DROP TABLE stop;
