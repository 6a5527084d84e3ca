-- A user's own function wins over a name that is borrowed from another dialect.
CREATE FUNCTION decode(a int, b int, c int) RETURNS int LANGUAGE sql AS 'SELECT a * b - c';
SELECT decode(11, 8, 11);
CREATE FUNCTION median(a int) RETURNS int LANGUAGE sql AS 'SELECT a * 2';
SELECT median(id) FROM generate_series(1, 2) id;
SELECT median(sum(id)::int), decode(c => 1, b => 2, a => 3) FROM generate_series(1, 2) id;
SELECT id FROM generate_series(1, 2) id WHERE median(id) = 4;
SELECT * FROM decode(2, 3, 4), median(5);
CREATE VIEW doubled AS SELECT median(id), decode(id, id, id) FROM generate_series(1, 2) id;
TABLE doubled;
CREATE FUNCTION gp_truncate_error_log(text) RETURNS text LANGUAGE sql AS 'SELECT upper($1)';
CREATE FUNCTION pg_get_table_distributedby(oid) RETURNS text LANGUAGE sql AS $$ SELECT 'everywhere' $$;
SELECT gp_truncate_error_log('a');
SELECT pg_get_table_distributedby(0::oid);

-- Its arguments have their effects once.
CREATE TABLE notes (n int);
CREATE FUNCTION note(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO notes VALUES (n); RETURN n; END $$;
SELECT decode(note(1), median(note(2)), note(3));
TABLE notes;
