-- A volatile function in a cursor's select list sees what the transaction has written by each fetch.
CREATE TABLE orders AS SELECT id, 1 AS customer, 3.0::numeric(8, 2) AS amount FROM generate_series(1, 70) id;
CREATE TABLE charge (customer int, amount numeric(8, 2));
CREATE TABLE seen (id int, credit numeric(8, 2));
CREATE VIEW charges AS SELECT * FROM charge;
CREATE FUNCTION credit(who int) RETURNS numeric LANGUAGE sql AS 'SELECT 100 - coalesce(sum(amount), 0) FROM charge WHERE customer = who';
CREATE FUNCTION fixed_credit(who int) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT 100 - coalesce(sum(amount), 0) FROM charge WHERE customer = who';
CREATE FUNCTION charged(who int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM charges WHERE customer = who); END $$;
CREATE FUNCTION counted(name text) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN EXECUTE 'SELECT count(*) FROM ' || name INTO n; RETURN n; END $$;

BEGIN;
DECLARE mixed CURSOR FOR SELECT charged(1), o.*, credit(customer) - amount AS rest, fixed_credit(customer) - credit(customer) AS spent,
    CASE WHEN id % 2 = 0 THEN charged(customer) END AS even, (SELECT count(*) FROM charge) + charged(customer) AS twice FROM orders o ORDER BY id;
DECLARE grouped CURSOR FOR SELECT id % 3, credit(id % 3) + sum(amount) AS total FROM orders GROUP BY id % 3 ORDER BY 1;
DECLARE sorted CURSOR FOR SELECT id, credit(customer) FROM orders ORDER BY 2, 1;
FETCH mixed;
FETCH grouped;
FETCH sorted;
INSERT INTO charge VALUES (1, 10.5);
FETCH 3 FROM mixed;
FETCH ALL FROM grouped;
FETCH sorted;
SAVEPOINT before;
UPDATE charge SET amount = 20;
UPDATE orders SET amount = 9;
FETCH mixed;
ROLLBACK TO before;
MOVE 2 IN mixed;
FETCH mixed;
DELETE FROM charge;
FETCH ALL FROM mixed;
FETCH mixed;
COMMIT;

-- A loop in a function takes ten rows, and then fifty at a time. One in a DO block takes one.
CREATE FUNCTION in_batches() RETURNS void LANGUAGE plpgsql AS $$
DECLARE r record;
BEGIN
    FOR r IN SELECT id, credit(customer) FROM orders ORDER BY id LOOP
        IF r.id % 10 < 2 THEN INSERT INTO seen VALUES (r.id, r.credit); INSERT INTO charge VALUES (1, 1); END IF;
    END LOOP;
END $$;
DO $$ BEGIN PERFORM in_batches(); END $$;
DO $$
DECLARE r record; name text := 'charge'; c refcursor; a int; b numeric;
BEGIN
    FOR r IN SELECT id, counted(name) FROM orders ORDER BY id LIMIT 3 LOOP
        name := 'orders';
        INSERT INTO seen VALUES (100 + r.id, r.counted); INSERT INTO charge VALUES (1, 1);
    END LOOP;
    OPEN c FOR EXECUTE 'SELECT id, credit(customer) + $1 FROM orders WHERE id < $2 ORDER BY id' USING 1000, 4;
    LOOP
        INSERT INTO charge VALUES (1, 1);
        FETCH c INTO a, b;
        EXIT WHEN NOT found;
        INSERT INTO seen VALUES (200 + a, b);
    END LOOP;
END $$;

-- The first COMMIT computes all the rows that are left.
DO $$
DECLARE r record;
BEGIN
    FOR r IN SELECT id, credit(customer) FROM orders ORDER BY id LIMIT 4 LOOP
        INSERT INTO seen VALUES (300 + r.id, r.credit); INSERT INTO charge VALUES (1, 1);
        COMMIT;
    END LOOP;
END $$;
SELECT * FROM seen;
