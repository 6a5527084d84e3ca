-- An output that a cursor computes again keeps its meaning, and is settled before its transaction ends.
CREATE TABLE account (id int, name text);
INSERT INTO account VALUES (1, 'évian'), (2, 'zürich'), (3, 'école'), (4, 'île');
CREATE TABLE entry (account int, amount numeric);
INSERT INTO entry VALUES (1, 10), (2, 20), (3, 30), (4, 35);
CREATE TABLE seen (id int, amount numeric);
CREATE VIEW named AS SELECT id, name COLLATE "C.utf8" AS name FROM account;
CREATE FUNCTION balance(int) RETURNS numeric LANGUAGE sql AS 'SELECT sum(amount) FROM entry WHERE account = $1';
CREATE FUNCTION total() RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(amount) FROM entry); END';
CREATE FUNCTION staged() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM stage); END';

BEGIN;
DECLARE digits CURSOR FOR SELECT total() * 2 AS twice, a.*, ARRAY[total()], total()::numeric(6, 1) AS near, round(total(), 1) FROM account a ORDER BY id;
DECLARE labels CURSOR FOR SELECT upper(name COLLATE "C") || upper(name) || balance(id) FROM named ORDER BY id;
DECLARE ranks CURSOR FOR SELECT balance(id), rank() OVER (ORDER BY balance(a.id)) FROM account a ORDER BY 2;
DECLARE groups CURSOR FOR SELECT balance(id) + 1, min(id) FROM account a GROUP BY GROUPING SETS ((balance(a.id))) ORDER BY 2;
FETCH digits;
FETCH labels;
FETCH ranks;
FETCH groups;
INSERT INTO entry VALUES (2, 1000.125);
FETCH digits;
FETCH labels;
FETCH ALL FROM digits;
FETCH ALL FROM labels;
FETCH ALL FROM ranks;
FETCH ALL FROM groups;
DECLARE beyond CURSOR FOR SELECT a.*, balance(id) FROM account a GROUP BY 1, 2, 4;
ROLLBACK;

BEGIN;
DECLARE renamed CURSOR FOR SELECT id, balance(id) FROM account ORDER BY id;
FETCH renamed;
ALTER FUNCTION balance RENAME TO former_balance;
FETCH ALL FROM renamed;
DECLARE emptied CURSOR FOR SELECT id, total() FROM account ORDER BY id;
FETCH emptied;
TRUNCATE entry;
FETCH ALL FROM emptied;
ROLLBACK;

BEGIN;
CREATE TEMP TABLE stage (id int) ON COMMIT DROP;
DECLARE held CURSOR WITH HOLD FOR SELECT id, staged() FROM account ORDER BY id;
FETCH held;
INSERT INTO stage VALUES (1);
COMMIT;
FETCH ALL FROM held;
CLOSE held;

-- A row that fails then takes its transaction with it.
BEGIN;
DECLARE failing CURSOR WITH HOLD FOR SELECT id, 100 / balance(id)::int FROM account ORDER BY id;
INSERT INTO entry VALUES (3, -30);
COMMIT;
FETCH failing;
SELECT total();

CREATE PROCEDURE post(who int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO entry VALUES (who, 1); COMMIT; END $$;
DO $$
DECLARE r record; s record; c CURSOR FOR SELECT id, total() FROM account ORDER BY id;
BEGIN
    FOR r IN SELECT id, total() FROM account ORDER BY id LOOP
        INSERT INTO entry VALUES (1, 0.5);
        ROLLBACK;
        INSERT INTO seen VALUES (r.id, r.total);
        COMMIT;
    END LOOP;
    FOR r IN c LOOP
        FOR s IN SELECT id, balance(id) FROM account WHERE id > 2 ORDER BY id LOOP
            CALL post(4);
            INSERT INTO entry VALUES (4, 100);
            INSERT INTO seen VALUES (10 * r.id + s.id, r.total + s.balance);
        END LOOP;
    END LOOP;
END $$;
SELECT * FROM seen;

-- Between writes, rows are computed ahead again. A write or a rollback drops those, and their errors wait for their rows.
CREATE TABLE step AS SELECT generate_series(1, 300) AS id;
BEGIN;
DECLARE quiet CURSOR FOR SELECT id, total() FROM step ORDER BY id;
DECLARE risky CURSOR FOR SELECT id, 1000 / (id + coalesce(balance(9), 0)::int) FROM step ORDER BY id;
SAVEPOINT before;
INSERT INTO entry VALUES (9, 7);
FETCH 10 FROM quiet;
FETCH quiet;
FETCH 2 FROM quiet;
ROLLBACK TO before;
INSERT INTO entry VALUES (9, -15);
FETCH ALL FROM quiet;
FETCH 10 FROM risky;
FETCH risky;
FETCH 3 FROM risky;
FETCH risky;
ROLLBACK;
CREATE FUNCTION weighted() RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE r record; result numeric := 0; c CURSOR FOR SELECT id, balance(id % 4 + 1) + total() AS amount FROM step ORDER BY id;
BEGIN
    FOR r IN c LOOP
        result := result + r.id * r.amount;
        IF r.id % 70 = 1 THEN INSERT INTO entry VALUES (2, 1); END IF;
    END LOOP;
    FOR r IN SELECT id, balance(id % 4 + 1) FROM step ORDER BY id LOOP
        result := result + r.id * r.balance;
        IF r.id IN (1, 200) THEN INSERT INTO entry VALUES (3, 1); END IF;
    END LOOP;
    RETURN result;
END $$;
DO $$ DECLARE result numeric := weighted(); BEGIN INSERT INTO seen VALUES (1000, result); END $$;
SELECT * FROM seen WHERE id = 1000;
