-- A FOR loop that is left early draws for all of its rows, and SELECT INTO fails for a row after the one that it reads.
CREATE SEQUENCE counter;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT nextval('counter') FROM generate_series(1, 100) LOOP EXIT; END LOOP; END $$;
SELECT currval('counter');
DO $$ DECLARE n int; BEGIN SELECT 6 / (3 - i) INTO n FROM generate_series(1, 5) i; END $$;
-- So it draws for them all if a WITH query writes.
CREATE TABLE item (id int);
CREATE SEQUENCE other;
DO $$ DECLARE n int; BEGIN WITH added AS (INSERT INTO item VALUES (1), (2), (3) RETURNING id) SELECT nextval('other') INTO n FROM added; END $$;
SELECT currval('other');
