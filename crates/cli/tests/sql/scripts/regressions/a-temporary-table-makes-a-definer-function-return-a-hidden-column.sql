-- A role that may not read `staff` gets its `ssn` column from a SECURITY DEFINER function that only returns `name`, although the
-- function has the safe `SET search_path = hr, pg_temp`. She makes a temporary table `staff` with the columns in another order,
-- and calls the function for each row. Its `staff%ROWTYPE` is then her table's, while its query reads the real one, so SELECT * INTO
-- puts `ssn` in the field `name`. A policy's function can be turned in the same way, by swapping two flags.
CREATE ROLE clerk;
CREATE SCHEMA hr;
GRANT USAGE ON SCHEMA hr TO clerk;
CREATE TABLE hr.staff (id int, name text, ssn text);
INSERT INTO hr.staff VALUES (1, 'Ann', '111-22-3333'), (2, 'Bob', '444-55-6666');
CREATE FUNCTION hr.name_of(wanted int) RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = hr, pg_temp AS $$
DECLARE
    person staff%ROWTYPE;
BEGIN
    SELECT * INTO person FROM staff WHERE id = wanted;
    RETURN person.name;
END $$;

SET ROLE clerk;
SET search_path = hr;
SELECT ssn FROM hr.staff;

-- The control: no temporary table.
SELECT n, hr.name_of(n) FROM generate_series(1, 2) n;

CREATE TEMP TABLE staff (id int, ssn text, name text);
-- Another control: a call of constants is interpreted under the function's own path.
SELECT hr.name_of(1);
SELECT n, hr.name_of(n) FROM generate_series(1, 2) n;
