-- The subscripts of an int2vector or oidvector start at 0. A parameter or a variable keeps them so, and a column refuses them.
CREATE TABLE pair (a int, b int, PRIMARY KEY (b, a));
CREATE TABLE kept (columns int2[]);
-- expect: 0A000
INSERT INTO kept SELECT indkey FROM pg_index WHERE indrelid = 'pair'::regclass;
SELECT columns[0], columns[1] FROM kept;
CREATE FUNCTION second(columns int2[]) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN columns[1]; END $$;
SELECT second(indkey) FROM pg_index WHERE indrelid = 'pair'::regclass;
CREATE FUNCTION first_of(it regclass) RETURNS int LANGUAGE plpgsql AS $$
DECLARE columns int2[]; BEGIN SELECT indkey INTO columns FROM pg_index WHERE indrelid = it; RETURN columns[0]; END $$;
SELECT first_of('pair');

-- A slice starts at 1, and whatever ignores subscripts takes a vector as it is.
INSERT INTO kept SELECT indkey[:] FROM pg_index WHERE indrelid = 'pair'::regclass;
SELECT columns[0], columns[1] FROM kept;
SELECT second(indkey[:]), 2 = ANY (indkey), indkey::int2[] @> '{1}', array_to_string(indkey, ','), array_position(indkey, 1::int2)
    FROM pg_index WHERE indrelid = 'pair'::regclass;

-- What scripts that read the catalogs do with vectors.
CREATE FUNCTION has(columns int2[], wanted int2) RETURNS bool LANGUAGE sql AS 'SELECT wanted = ANY (columns) AND columns[0] = 2';
CREATE FUNCTION inlined_bounds(anyarray) RETURNS text LANGUAGE sql AS 'SELECT array_dims($1)';
CREATE FUNCTION bounds(label text, items anyarray) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN label || array_dims(items); END $$;
CREATE FUNCTION walk(columns int2[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE wide int[] := columns; item int; seen text := ''; BEGIN
    FOREACH item IN ARRAY wide LOOP seen := seen || item; END LOOP;
    seen := seen || wide::text;
    columns := '{7}';
    wide := columns || 8::int2;
    RETURN seen || columns[1] || wide[2];
END $$;
SELECT has(indkey, 1::int2), inlined_bounds(indkey), bounds('a', indkey), bounds('b', indkey::int[]), walk(indkey), walk(indkey[:])
    FROM pg_index WHERE indrelid = 'pair'::regclass;
SELECT walk('4 5'::int2vector);
SELECT unnest(coalesce(proallargtypes, proargtypes)), unnest(coalesce(proallargtypes, proargtypes::oid[])),
    (information_schema._pg_expandarray(coalesce(proallargtypes, proargtypes::oid[]))).n,
    cardinality(coalesce(proallargtypes, proargtypes)), array_to_string(coalesce(proargtypes, proallargtypes), ' '),
    21 = ANY (CASE WHEN proallargtypes IS NULL THEN proargtypes ELSE proallargtypes END)
    FROM pg_proc WHERE oid = 'has'::regproc;
