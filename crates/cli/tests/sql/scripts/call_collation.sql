-- The text variables of a function that is not inlined have the collation of the call's arguments.
CREATE TABLE city AS SELECT 'ÉVORA' AS name;
CREATE FUNCTION folded(name text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(name); END';
CREATE FUNCTION same(name text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1; END';
CREATE FUNCTION nested(name text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE other text := 'ÖL';
BEGIN
    RETURN folded(name) || lower(other) || lower('ÄR') || lower(name COLLATE "C");
END $$;
CREATE FUNCTION has_digits(code text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN code ~ '\d'; END $$;
CREATE FUNCTION cities_like(pattern text) RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT name FROM city WHERE name ILIKE pattern;
END $$;

SELECT folded('ÉVORA' COLLATE "C.utf8"), folded('ÉVORA');
SELECT folded(name COLLATE "C.utf8"), folded(name), same(name COLLATE "C.utf8") FROM city;
SELECT lower(same('ÉVORA' COLLATE "C.utf8"));
SELECT nested('ÉVORA' COLLATE "C.utf8");
SELECT has_digits('a1' COLLATE "C.utf8");
SELECT * FROM cities_like('év%' COLLATE "C.utf8");
SELECT * FROM cities_like('év%');
SELECT same(max(name COLLATE "C.utf8")) FROM city;
SELECT folded(max(name COLLATE "C.utf8")) FROM city;
