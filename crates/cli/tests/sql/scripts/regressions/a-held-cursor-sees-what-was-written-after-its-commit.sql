-- A volatile function in a WITH HOLD cursor, or in a loop that commits, sees what later transactions wrote.
--
-- Promise: results are PostgreSQL's, which computes the remaining rows when the cursor's transaction ends.
-- Cause: the next fetch computed them again, on its own view.
-- Control: the cursor `untouched`, whose transaction neither defines anything nor writes the function's table.
CREATE TABLE account (id int, name text);
INSERT INTO account VALUES (1, 'évian'), (2, 'zürich'), (3, 'école');
CREATE TABLE entry (account int, amount numeric(12, 2));
INSERT INTO entry VALUES (1, 10), (2, 20), (3, 30);
CREATE FUNCTION balance(int) RETURNS numeric LANGUAGE sql AS 'SELECT sum(amount) FROM entry WHERE account = $1';
BEGIN;
DECLARE untouched CURSOR WITH HOLD FOR SELECT id, balance(id) FROM account ORDER BY id;
COMMIT;
BEGIN;
DECLARE closing CURSOR WITH HOLD FOR SELECT id, balance(id) FROM account ORDER BY id;
CREATE TABLE report (id int, balance numeric);
COMMIT;
UPDATE entry SET amount = 0;
FETCH ALL FROM untouched;
FETCH ALL FROM closing;
DO $$
DECLARE item record;
BEGIN
    FOR item IN SELECT id, balance(id) FROM account ORDER BY id LOOP
        INSERT INTO report VALUES (item.id, item.balance);
        COMMIT;
        INSERT INTO entry VALUES (3, 1);
    END LOOP;
END $$;
SELECT * FROM report;
-- A write before the first COMMIT is one that the function would see.
-- expect: 0A000
DO $$
DECLARE item record;
BEGIN
    FOR item IN SELECT id, balance(id) FROM account ORDER BY id LOOP
        INSERT INTO entry VALUES (item.id, -1);
        COMMIT;
    END LOOP;
END $$;
