-- A function's result has the collation of its arguments, whatever its body names.
CREATE TABLE town (id int, name text);
INSERT INTO town VALUES (1, 'Århus'), (2, 'Évry'), (3, 'Bern'), (4, 'Zug'), (5, NULL);
CREATE FUNCTION folded(t text) RETURNS text LANGUAGE sql IMMUTABLE STRICT AS 'SELECT lower(t COLLATE "und-x-icu")';
CREATE FUNCTION lowered(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(t COLLATE "C.utf8")';
CREATE FUNCTION name_of(n int) RETURNS text LANGUAGE sql STABLE AS 'SELECT name COLLATE "und-x-icu" FROM town WHERE id = n';
SELECT folded(name), count(*) FROM town GROUP BY folded(name) ORDER BY folded(name);
SELECT DISTINCT folded(name) FROM town ORDER BY folded(name);
SELECT name FROM town ORDER BY folded(name COLLATE "und-x-icu");
SELECT name FROM town ORDER BY folded(name) COLLATE "und-x-icu";
SELECT name FROM town ORDER BY name_of(id);
SELECT id, upper(lowered(name)), upper(folded(folded(name || '!'))), upper(lowered(name COLLATE "C.utf8")) FROM town ORDER BY id;
SELECT folded('É') < 'm';
CREATE TABLE kept AS SELECT folded(name) FROM town;
SELECT * FROM kept ORDER BY 1;
DROP FUNCTION folded, lowered, name_of;
DROP TABLE town, kept;
