-- A `nextval` that follows a statement counts its calls. Where there is only a `setval`, the statement may leave a gap.
CREATE TABLE o AS SELECT id, id % 3 + 1 AS k FROM generate_series(1, 3000) id;
CREATE TABLE i AS SELECT id FROM generate_series(1, 3) id;
CREATE SEQUENCE s;

-- A subquery gives the limit.
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT (SELECT 2);
SELECT setval('s', 2);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT (SELECT max(id) FROM i) OFFSET (SELECT min(id) FROM i);
SELECT setval('s', 6);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT 2 OFFSET (SELECT count(*) FROM i);
SELECT setval('s', 11);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT (SELECT 0) OFFSET 5;
SELECT setval('s', 11);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d WHERE k = 1 LIMIT (SELECT 2) + (SELECT id FROM i WHERE id = 1);
SELECT setval('s', 14);
SELECT * FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT 10) q LIMIT (SELECT 4);
SELECT setval('s', 18);
WITH w AS (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) SELECT * FROM w WHERE k = 2 LIMIT (SELECT 3);
SELECT setval('s', 27);
SELECT count(DISTINCT n) FROM (SELECT n FROM (SELECT nextval('s') AS n FROM o) q LIMIT (SELECT 3)) r;
SELECT setval('s', 30);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT coalesce((SELECT 2), (SELECT 1 / (id - id) FROM i));
SELECT setval('s', 32);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT 2 OFFSET CASE WHEN EXISTS (SELECT FROM i) THEN 3 ELSE (SELECT id FROM i) END;
SELECT setval('s', 37);
SELECT count(*), max(n) FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT (SELECT NULL::int) OFFSET 2) q;
SELECT count(*), max(n) FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT (SELECT 9223372036854775807) OFFSET 2) q;
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT (SELECT -1);
SELECT setval('s', 6038);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d LIMIT (SELECT id FROM i);
SELECT setval('s', 6038);

-- The drawn values decide which rows reach the limit.
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d WHERE n % 5 = 0 LIMIT 2;
SELECT setval('s', 6045);
SELECT id FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d WHERE n % 700 = 0 LIMIT 2 OFFSET 1;
SELECT setval('s', 7700);
SELECT id, n + 1 FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d WHERE n % 2 = k % 2 LIMIT 3;
SELECT setval('s', 7706);
SELECT * FROM (SELECT id, n % 4 AS m FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d) q WHERE m = 0 LIMIT 3;
SELECT setval('s', 7716);
SELECT string_agg(id::text, ',') FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d WHERE n % 3 = 0 LIMIT 4) q;
SELECT setval('s', 7728);
SELECT id FROM (SELECT id FROM o ORDER BY id OFFSET 0) q WHERE nextval('s') % 3 = 0 LIMIT 2;
SELECT setval('s', 7734);
SELECT * FROM (SELECT g, nextval('s') AS n FROM generate_series(1, 5000) g) q WHERE n % 3 = 0 LIMIT 2;
SELECT setval('s', 7740);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM o ORDER BY id DESC) d WHERE n < 0 LIMIT 1000;
SELECT nextval('s');
