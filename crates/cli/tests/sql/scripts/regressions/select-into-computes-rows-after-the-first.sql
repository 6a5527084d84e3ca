-- SELECT INTO failed for a row of a series after the one that it reads, and drew for all rows beside a WITH query that writes.
DO $$ DECLARE n int; BEGIN SELECT 6 / (3 - i) INTO n FROM generate_series(1, 5) i; END $$;
DO $$ DECLARE n int; BEGIN SELECT 6 / (3 - i) INTO STRICT n FROM (VALUES (1), (2), (3)) listed (i); END $$;
CREATE TABLE item (id int);
CREATE SEQUENCE counter;
DO $$ DECLARE n int; BEGIN WITH added AS (INSERT INTO item SELECT generate_series(1, 30000) RETURNING id) SELECT nextval('counter') INTO n FROM added; END $$;
SELECT currval('counter'), count(*) FROM item;
-- This fails in PostgreSQL too.
DO $$ DECLARE n int; BEGIN SELECT 6 / (3 - i) INTO n FROM generate_series(1, 5) i ORDER BY i; END $$;
