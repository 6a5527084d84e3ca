-- The subscripts of an int2vector or oidvector start at 0, so it is refused where only an array that starts at 1 fits.
CREATE TABLE pair (a int, b int, PRIMARY KEY (b, a));
CREATE TABLE kept (columns int2[]);
-- expect: 0A000
INSERT INTO kept SELECT indkey FROM pg_index WHERE indrelid = 'pair'::regclass;
SELECT columns[0], columns[1] FROM kept;
CREATE FUNCTION second(columns int2[]) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN columns[1]; END $$;
-- expect: 0A000
SELECT second(indkey) FROM pg_index WHERE indrelid = 'pair'::regclass;
CREATE FUNCTION first_of(it regclass) RETURNS int LANGUAGE plpgsql AS $$
DECLARE columns int2[]; BEGIN SELECT indkey INTO columns FROM pg_index WHERE indrelid = it; RETURN columns[0]; END $$;
-- expect: 0A000
SELECT first_of('pair');

-- A slice starts at 1, and whatever ignores subscripts takes a vector as it is.
INSERT INTO kept SELECT indkey[:] FROM pg_index WHERE indrelid = 'pair'::regclass;
SELECT columns[0], columns[1] FROM kept;
SELECT second(indkey[:]), 2 = ANY (indkey), indkey::int2[] @> '{1}', array_to_string(indkey, ','), array_position(indkey, 1::int2)
    FROM pg_index WHERE indrelid = 'pair'::regclass;
