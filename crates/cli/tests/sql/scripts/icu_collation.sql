-- The collation "und-x-icu" orders words as a dictionary does, wherever order matters.
CREATE TABLE port (id int, name varchar(20)) DISTRIBUTED BY (id);
INSERT INTO port VALUES (1, 'Zug'), (2, 'Århus'), (3, 'aachen'), (4, 'Aachen'), (5, 'Éze'), (6, NULL), (7, 'straße'), (8, ''), (9, '_x'), (10, '10');
SELECT name FROM port ORDER BY name COLLATE "und-x-icu";
SELECT name COLLATE "und-x-icu" AS n FROM port ORDER BY n DESC LIMIT 4;
SELECT DISTINCT name COLLATE "und-x-icu" FROM port ORDER BY 1;
SELECT n FROM (SELECT name COLLATE "und-x-icu" AS n FROM port) p ORDER BY n || '!';
SELECT name, count(*) FROM port GROUP BY name ORDER BY name COLLATE "und-x-icu", 2;
SELECT id, name < 'b' COLLATE "und-x-icu", name COLLATE "und-x-icu" BETWEEN 'a' AND 'F', name < 'b' FROM port ORDER BY id;
SELECT id, (name COLLATE "und-x-icu", id) > ('b', 1), name COLLATE "und-x-icu" > ALL (SELECT 'b') FROM port ORDER BY id;
SELECT min(name COLLATE "und-x-icu") FILTER (WHERE id < 6), max(name COLLATE "und-x-icu"), max(name) FROM port;
SELECT string_agg(name, ',' ORDER BY name COLLATE "und-x-icu"), percentile_disc(0.5) WITHIN GROUP (ORDER BY name::text COLLATE "und-x-icu") FROM port;
SELECT id, rank() OVER (ORDER BY name COLLATE "und-x-icu") FROM port ORDER BY id;
SELECT id, greatest(name::text COLLATE "und-x-icu", 'b'), upper(name COLLATE "und-x-icu"), name COLLATE "und-x-icu" ILIKE 'å%' FROM port ORDER BY id;
DROP TABLE port;
-- The last blanks of a character(n) do not count, and what is chosen among such values keeps its type.
CREATE TABLE depot (id int, code char(5), wanted varchar(5), note text);
INSERT INTO depot VALUES (1, 'ab', 'ab   ', 'ab '), (2, 'é', 'é ', 'é'), (3, 'Zug', 'Zug', 'a'), (4, NULL, NULL, NULL);
SELECT id, code COLLATE "und-x-icu" < 'ab ', wanted COLLATE "und-x-icu" > code, code COLLATE "und-x-icu" < note FROM depot ORDER BY id;
SELECT id, (code COLLATE "und-x-icu", id) >= ('ab ', 1), code::bpchar COLLATE "und-x-icu" >= wanted FROM depot ORDER BY id;
SELECT id, greatest(code COLLATE "und-x-icu", 'c '), least(code COLLATE "und-x-icu", 'c ') = 'c' FROM depot ORDER BY id;
SELECT min(code::bpchar COLLATE "und-x-icu"), max(code COLLATE "und-x-icu") FROM depot;
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY code COLLATE "und-x-icu"), mode() WITHIN GROUP (ORDER BY code COLLATE "und-x-icu") FROM depot;
DROP TABLE depot;
