-- An int2vector or oidvector that becomes an array without a written cast starts at subscript 1. In PostgreSQL it still starts at 0.
CREATE TABLE pair (a int, b int, PRIMARY KEY (b, a));
CREATE TABLE kept (columns int2[]);
INSERT INTO kept SELECT indkey FROM pg_index WHERE indrelid = 'pair'::regclass;
SELECT columns[0], columns[1] FROM kept;
CREATE FUNCTION second(columns int2[]) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN columns[1]; END $$;
SELECT second(indkey) FROM pg_index WHERE indrelid = 'pair'::regclass;
CREATE FUNCTION first_of(it regclass) RETURNS int LANGUAGE plpgsql AS $$
DECLARE columns int2[]; BEGIN SELECT indkey INTO columns FROM pg_index WHERE indrelid = it; RETURN columns[0]; END $$;
SELECT first_of('pair');
