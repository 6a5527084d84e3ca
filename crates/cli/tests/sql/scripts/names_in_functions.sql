-- What a name means in a function, and what the name of a function means in FROM.
CREATE TABLE bill (id int, amount int) DISTRIBUTED BY (id);
INSERT INTO bill VALUES (1, 5), (2, 6);

-- A statement that defines or alters something sees no variable. CREATE TABLE AS does.
DO $$
#variable_conflict use_variable
DECLARE amount int := 0;
BEGIN
    ALTER TABLE bill ADD CHECK (amount > 1);
    CREATE VIEW amounts AS SELECT amount FROM bill;
    CREATE TABLE copied AS SELECT id, amount FROM bill;
END $$;
SELECT * FROM amounts ORDER BY 1;
SELECT * FROM copied ORDER BY 1;
INSERT INTO bill VALUES (3, 0);
DO $$ DECLARE other int := 9; BEGIN CREATE VIEW others AS SELECT other; END $$;
DO $$ DECLARE other int := 9; BEGIN ALTER TABLE bill ADD CHECK (other > 0); END $$;
CREATE FUNCTION widen(amount int) RETURNS void LANGUAGE sql AS 'ALTER TABLE copied ALTER id TYPE bigint USING $1';
SELECT widen(7);

-- The alias of a function of one column is its value.
CREATE FUNCTION ids() RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT id FROM bill';
CREATE FUNCTION bills() RETURNS SETOF bill LANGUAGE sql AS 'SELECT b FROM bill b';
CREATE VIEW of_ids AS SELECT x, x::text AS spelled FROM ids() x;
SELECT * FROM of_ids ORDER BY 1;
SELECT min(length(x::text)) FROM ids() WITH ORDINALITY x;
SELECT id, x FROM (VALUES (1), (3)) v (id) LEFT JOIN ids() x USING (id) ORDER BY 1;
SELECT to_json(x)::text, pg_typeof(x)::text FROM bills() x ORDER BY 1;
SELECT to_json(x)::text FROM bills() x (a, b) ORDER BY 1;

-- A bound cursor sees the present values of the variables that were declared before it.
CREATE FUNCTION first_above(n int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    wanted CURSOR FOR SELECT id FROM bill WHERE amount > n ORDER BY id;
    amount int := 100;
    found_id int;
BEGIN
    n := n + 1;
    DECLARE n int := 0; BEGIN OPEN wanted; END;
    FETCH wanted INTO found_id;
    RETURN found_id + amount;
END $$;
SELECT first_above(4);

-- A row that is a SQL function's only output is its whole result.
CREATE FUNCTION pair(OUT a int, OUT b int) LANGUAGE sql AS 'SELECT (1, 2)';
SELECT * FROM pair();

-- A view can be made of a view that calls a function.
CREATE FUNCTION counted(n int) RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN NEXT n; END';
CREATE VIEW beneath AS SELECT counted(1) AS n, m FROM counted(2) m;
CREATE VIEW above AS SELECT * FROM beneath;
SELECT * FROM above;

-- A write goes on although a function that it does not call was defined during its own call.
CREATE FUNCTION defines() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    CREATE FUNCTION unrelated() RETURNS int LANGUAGE sql AS 'SELECT 1';
    INSERT INTO bill VALUES (8, 8);
    RETURN 9;
END $$;
INSERT INTO bill SELECT defines(), 9;
SELECT * FROM bill ORDER BY 1;

-- Aliases name the fields of a function's row in the statement, but not in its JSON.
SELECT x::text, (x).a, (x).*, to_json(x)::text, pg_typeof(x)::text FROM bills() x (a, b) ORDER BY 1;
CREATE VIEW renamed_bills AS SELECT x::text AS spelled, to_json(x)::text AS doc FROM bills() x (a);
SELECT * FROM renamed_bills ORDER BY 1;

-- A SQL function that is not inlined may return its row as one value too.
CREATE FUNCTION bills_over(least_amount int) RETURNS SETOF bill LANGUAGE sql
AS 'SELECT 1; SELECT b FROM bill b WHERE amount > least_amount UNION ALL SELECT NULL WHERE least_amount < 0';
SELECT * FROM bills_over(5);
SELECT * FROM bills_over(100);
SELECT * FROM bills_over(-1) ORDER BY 1;
