-- Statements that have an obvious answer, but on which PostgreSQL fails.
CREATE TABLE parcel (id int, label text COLLATE "C", route text);
INSERT INTO parcel VALUES (1, 'b', 'north'), (2, 'B', 'south');

-- A constant is computed while planning, unless a constant guards it or nothing uses it.
SELECT CASE WHEN id < 0 THEN 7 % (2 - 2) END FROM parcel;
SELECT coalesce(id, 3 / 0) FROM parcel;
SELECT id FROM parcel WHERE id > 0 OR id = 1.5 / 0;
SELECT 5 / 0 FROM parcel WHERE id < 0;
SELECT NULL::int = ANY (SELECT 4 / 0);
SELECT CASE WHEN 1 > 2 THEN 7 / 0 ELSE id END, coalesce(1, 3 / 0) FROM parcel;
SELECT CASE WHEN id > NULL THEN 7 / 0 END, CASE WHEN id > 0 AND false THEN 7 / 0 END FROM parcel;
SELECT CASE WHEN n = 0 THEN 0 ELSE 7 / 0 END FROM (SELECT 0 AS n) zero;

-- One collation may be named any number of times, but two never meet.
SELECT label COLLATE "POSIX" < 'a' COLLATE "POSIX" FROM parcel;
-- expect: 0A000
SELECT route COLLATE "POSIX" || label COLLATE "C" FROM parcel;
-- expect: 0A000
CREATE TABLE mixed (label text COLLATE "POSIX");
CREATE VIEW sorted AS SELECT id, route COLLATE "C" FROM parcel;
CREATE OR REPLACE VIEW sorted AS SELECT id, route FROM parcel;
CREATE OR REPLACE VIEW sorted AS SELECT id, route COLLATE "C", label FROM parcel;
SELECT id FROM sorted WHERE route COLLATE "POSIX" > 'o';

SELECT 'ab' ~ repeat('a?b*', 20);

-- A view keeps the named windows that it uses.
CREATE VIEW ranked AS SELECT id, rank() OVER (by_route ORDER BY id) AS place, count(*) OVER same AS parcels
FROM parcel WINDOW by_route AS (PARTITION BY route), same AS (by_route);
SELECT pg_get_viewdef('ranked');
CREATE VIEW spare AS SELECT id FROM parcel WINDOW unused AS (ORDER BY label), "Last" AS (ORDER BY id DESC)
ORDER BY row_number() OVER "Last" LIMIT 1;
SELECT * FROM ranked JOIN spare USING (id);
