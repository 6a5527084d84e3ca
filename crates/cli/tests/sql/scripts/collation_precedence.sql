-- A collation that COLLATE gives overrides a column's, and a column's overrides the default.
CREATE TABLE towns (id int, name text) DISTRIBUTED BY (id);
INSERT INTO towns VALUES (1, 'Århus'), (2, 'Zug'), (3, 'ängelholm'), (4, 'MÜNCHEN'), (5, 'bern'), (6, NULL);
CREATE VIEW sorted_towns AS SELECT id, name COLLATE "und-x-icu" AS name FROM towns;
SELECT id, name < 'c', name < 'c' COLLATE "C", 'c' COLLATE "C.utf8" > name FROM sorted_towns ORDER BY id;
SELECT id, lower(name || ''), lower(name || '' COLLATE "C"), upper(name || 'ß' COLLATE "C.utf8") FROM sorted_towns ORDER BY id;
SELECT id, greatest(name, 'c'), greatest(name, 'c' COLLATE "C") FROM sorted_towns ORDER BY id;
SELECT id, name ILIKE 'münchen', name ILIKE 'münchen' COLLATE "C", name ~ '^[A-Z]' COLLATE "C" FROM sorted_towns ORDER BY id;
SELECT id FROM sorted_towns ORDER BY name || '' COLLATE "C";
-- A function's body has the collation of all its arguments together.
CREATE FUNCTION second_lowered(a text, b text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(b)';
SELECT id, second_lowered('', name), second_lowered('' COLLATE "C", name) FROM sorted_towns ORDER BY id;
SELECT id, second_lowered('' COLLATE "C.utf8", name) FROM towns ORDER BY id;
CREATE FUNCTION second_raised(a text, b text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN upper(b); END';
SELECT id, second_raised('', name), second_raised('' COLLATE "C", name) FROM sorted_towns ORDER BY id;
-- A collated call is not taken for the plain one of the same text.
SELECT lower(name), lower(name COLLATE "C.utf8"), count(*) FROM towns GROUP BY 1, 2 ORDER BY 1;
SELECT id FROM towns WHERE lower(name) <> lower(name COLLATE "C.utf8") ORDER BY id;
-- Neither of two collations of equal standing is chosen.
SELECT lower(name COLLATE "und-x-icu" || name COLLATE "C.utf8") FROM towns;
-- expect: 0A000
SELECT lower(a.name || b.name) FROM sorted_towns a, (SELECT name COLLATE "C.utf8" AS name FROM towns) b;
-- The fields of a row are not operands of one another.
-- expect: 0A000
SELECT lower((ROW(name, '' COLLATE "C")).f1) FROM sorted_towns;
-- Where the arguments' collations disagree, no parameter keeps its own.
-- expect: 0A000
SELECT second_lowered(a.name, b.name) FROM sorted_towns a, (SELECT name COLLATE "C.utf8" AS name FROM towns) b;
-- expect: 0A000
SELECT second_lowered('' COLLATE "und-x-icu", name COLLATE "C.utf8") FROM towns;
