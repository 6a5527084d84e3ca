-- PostgreSQL calls a VOLATILE function at each fetch, on the tables as they are then. Ledgerline computes ahead, and so refuses.
CREATE TABLE purchase AS SELECT id, 60 AS amount FROM generate_series(1, 3) id;
CREATE TABLE spent (amount int) PARTITION BY RANGE (amount);
CREATE TABLE spent_all PARTITION OF spent DEFAULT;
CREATE TABLE other (id int);
INSERT INTO spent VALUES (1);
CREATE VIEW spending AS TABLE spent;
CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(amount) FROM spending';
CREATE FUNCTION inlined(price int) RETURNS bigint LANGUAGE sql AS 'SELECT price + sum(amount) FROM spent';
CREATE FUNCTION compiled(price int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN price + total(); END $$;
CREATE FUNCTION dynamic() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN EXECUTE 'SELECT count(*) FROM sp' || 'ent' INTO n; RETURN n; END $$;
CREATE FUNCTION wrapped() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN dynamic(); END $$;
CREATE FUNCTION wrapped(price int) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT inlined(price)';
CREATE FUNCTION doubled(price int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 2 * price; END $$;
CREATE FUNCTION amounts() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 5 FROM spent, purchase; END $$;
CREATE FUNCTION above(price int) RETURNS SETOF int LANGUAGE sql AS 'SELECT amount + price FROM spent';
CREATE FUNCTION highest(price int) RETURNS int STABLE LANGUAGE sql AS 'SELECT max(above) + price FROM above(1)';
CREATE FUNCTION relations(more int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) + more FROM pg_class';
CREATE VIEW judged AS SELECT compiled(amount) FROM purchase;
CREATE PROCEDURE fetch_around(query text, change text) LANGUAGE plpgsql AS $$
DECLARE c refcursor; r record;
BEGIN
    OPEN c FOR EXECUTE query;
    FETCH c INTO r;
    EXECUTE change;
    FETCH c INTO r;
    ASSERT found;
END $$;

-- Wherever the call stands.
-- expect: 0A000
CALL fetch_around('SELECT inlined(amount) FROM purchase', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT dynamic() FROM purchase', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT wrapped() FROM purchase', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT wrapped(amount) FROM purchase', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT id FROM purchase WHERE compiled(amount) < 100', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT * FROM (SELECT compiled(amount) FROM purchase) s', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('TABLE judged', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT (SELECT inlined(amount)) FROM purchase', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT inlined(1) UNION ALL SELECT inlined(2)', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT CASE WHEN id > 0 THEN inlined(amount) + total() END FROM purchase', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT above(amount) FROM purchase', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT * FROM purchase, above(amount)', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT inlined(amount) FROM purchase ORDER BY id', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT highest(amount) FROM purchase', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('VALUES (dynamic()), (dynamic())', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT * FROM purchase, unnest(ARRAY[dynamic() + id])', 'INSERT INTO spent VALUES (60)');
-- expect: 0A000
CALL fetch_around('SELECT * FROM purchase, unnest(ARRAY[inlined(1) + id])', 'INSERT INTO spent VALUES (60)');

-- Whatever the change is.
-- expect: 0A000
CALL fetch_around('SELECT relations(id) FROM purchase', 'CREATE TABLE fresh (id int)');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'ALTER TABLE spent ENABLE ROW LEVEL SECURITY');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'CREATE TABLE spent_most PARTITION OF spent FOR VALUES FROM (500) TO (600); INSERT INTO spent_most VALUES (500)');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'UPDATE spent SET amount = 2');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'DELETE FROM spent_all');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'TRUNCATE spent');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'TRUNCATE spent_all');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'ALTER TABLE spent DETACH PARTITION spent_all');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'MERGE INTO spent USING (SELECT 1) s ON true WHEN MATCHED THEN UPDATE SET amount = 3');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'CREATE OR REPLACE VIEW spending AS SELECT 7 AS amount');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'CREATE OR REPLACE FUNCTION total() RETURNS bigint LANGUAGE sql AS ''SELECT 0::bigint''');
-- expect: 0A000
CALL fetch_around('SELECT compiled(amount) FROM purchase', 'ALTER FUNCTION compiled RENAME TO renamed; INSERT INTO spent VALUES (60)');
TABLE spent;

-- No call could miss these changes.
CALL fetch_around('SELECT inlined(amount), compiled(amount), dynamic(), wrapped() FROM purchase', 'INSERT INTO other VALUES (1)');
CALL fetch_around('SELECT inlined(amount), compiled(amount), dynamic(), wrapped() FROM purchase', 'UPDATE purchase SET id = -id');
CALL fetch_around('SELECT inlined(amount), compiled(amount), dynamic(), wrapped() FROM purchase', 'DELETE FROM spent WHERE amount < 0');
CALL fetch_around('SELECT inlined(amount), compiled(amount), dynamic(), wrapped() FROM purchase', 'CREATE TABLE fresh (id int)');
CALL fetch_around('SELECT total(), doubled(amount) FROM purchase', 'INSERT INTO spent VALUES (60)');
CALL fetch_around('SELECT doubled(total()::int + id) FROM purchase', 'INSERT INTO spent VALUES (60)');
CALL fetch_around('SELECT relations(id) FROM purchase', 'INSERT INTO other VALUES (2)');
CALL fetch_around('SELECT inlined(amount) FROM purchase', 'GRANT SELECT ON spent TO PUBLIC');
CALL fetch_around('SELECT * FROM generate_series(1, dynamic() + 1)', 'INSERT INTO spent VALUES (60)');
CALL fetch_around('SELECT * FROM amounts()', 'INSERT INTO spent VALUES (60)');
CALL fetch_around('SELECT * FROM purchase, above(1) WHERE above > 0', 'INSERT INTO spent VALUES (60)');
TABLE spent;
DO $$
DECLARE r record;
BEGIN
    FOR r IN SELECT doubled(amount) + total() AS amount FROM spent LOOP INSERT INTO spent VALUES (r.amount); COMMIT; END LOOP;
END $$;
TABLE spent;

-- A namesake may come first, and a policy may go by the role or a setting.
-- expect: 0A000
CALL fetch_around('SELECT inlined(amount) FROM purchase', 'CREATE TEMP TABLE spent (amount int)');
ALTER TABLE spent ENABLE ROW LEVEL SECURITY;
-- expect: 0A000
CALL fetch_around('SELECT inlined(amount) FROM purchase', 'SET LOCAL ROLE pg_read_all_data');
-- expect: 0A000
CALL fetch_around('SELECT inlined(amount) FROM purchase', 'SET LOCAL app.tenant = 2');
ALTER TABLE spent DISABLE ROW LEVEL SECURITY;
CALL fetch_around('SELECT inlined(amount) FROM purchase', 'SET LOCAL ROLE pg_read_all_data');

-- A write that has been undone does not count. One before the first fetch does, even for a call that is made once.
BEGIN;
DECLARE each_row CURSOR FOR SELECT inlined(amount) FROM purchase;
DECLARE once CURSOR FOR SELECT * FROM amounts();
SAVEPOINT before;
DELETE FROM spent;
-- expect: 0A000
FETCH once;
ROLLBACK TO before;
FETCH ALL each_row;
DELETE FROM spent;
FETCH each_row;
ROLLBACK;

-- A held cursor's rows are those of its commit.
BEGIN;
DECLARE held CURSOR WITH HOLD FOR SELECT inlined(amount) FROM purchase;
INSERT INTO spent VALUES (60);
COMMIT;
-- expect: 0A000
FETCH held;

-- A loop in a function takes ten rows at once, as PostgreSQL's does.
CREATE FUNCTION spend(times int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE r record; result bigint := 0;
BEGIN
    FOR r IN SELECT inlined(n) FROM generate_series(1, times) n LOOP INSERT INTO spent VALUES (1); result := result + r.inlined; END LOOP;
    RETURN result;
END $$;
SELECT spend(9);
-- expect: 0A000
SELECT spend(11);
