-- A statement that ran out of a sequence's values used up the last of them, but left currval and lastval as they were.
CREATE SEQUENCE counter MAXVALUE 3;
SELECT nextval('counter');
SELECT nextval('counter') FROM generate_series(1, 9);
SELECT last_value FROM counter;
SELECT currval('counter'), lastval();

-- The last value need not be the bound, and a handler sees no trace of how it was learned.
CREATE SEQUENCE countdown INCREMENT -4 MINVALUE -10;
CREATE FUNCTION run_out() RETURNS text LANGUAGE plpgsql AS $$ DECLARE detail text; BEGIN
  PERFORM nextval('countdown') FROM generate_series(1, 9);
  EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL; RETURN concat(SQLERRM, detail, lastval()); END $$;
SELECT run_out();
SELECT currval('countdown');

-- One that finds no value left has drawn none.
SELECT nextval('counter') FROM generate_series(1, 9);
SELECT lastval();
CREATE SEQUENCE spent MAXVALUE 3;
SELECT setval('spent', 1);
ALTER SEQUENCE spent INCREMENT 5;
SELECT nextval('spent') FROM generate_series(1, 9);
SELECT currval('spent'), lastval();

CREATE TABLE item (id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 5), n int);
INSERT INTO item (n) SELECT generate_series(1, 9);
SELECT lastval();
