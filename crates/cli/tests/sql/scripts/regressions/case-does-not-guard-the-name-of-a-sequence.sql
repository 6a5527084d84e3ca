-- A CASE does not guard `nextval` of a computed name. A name that means nothing fails the statement, though no row takes the branch.
-- The message quotes the name, even to the caller of a SECURITY DEFINER function that has it in a variable.
-- Cause: the binder looks the sequence up.
CREATE TABLE t AS SELECT id FROM generate_series(1, 6) id;
CREATE FUNCTION named(name text) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN name; END';
SELECT CASE WHEN id > 100 THEN nextval(named('absent')) ELSE 0 END FROM t;
CREATE FUNCTION drawn() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$ DECLARE name text := 'hidden'; BEGIN RETURN (SELECT max(CASE WHEN id > 100 THEN nextval(name) ELSE 0 END) FROM t); END $$;
SELECT drawn();
