-- A FOR loop that is left early draws for all of its rows, and SELECT INTO fails for a row after the one that it reads.
CREATE SEQUENCE counter;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT nextval('counter') FROM generate_series(1, 100) LOOP EXIT; END LOOP; END $$;
SELECT currval('counter');
DO $$ DECLARE n int; BEGIN SELECT i INTO n FROM generate_series(1, 5) i WHERE 6 / (3 - i) > 0; END $$;
