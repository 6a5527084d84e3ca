-- After a write, a cursor or a loop rounds a call with constant arguments to the places that its first result had.
-- It fails with 22003 if the result has grown by a digit, as from 90.00 to 110.00.
--
-- Promise: a numeric result is PostgreSQL's value, and everyday billing arithmetic gives an answer.
-- Cause: the first result is a literal, whose type has just its digits. `compute_late` casts each later one to that type.
-- Control: the second FETCH, whose value has the digits of the first.
CREATE TABLE account (id int);
INSERT INTO account VALUES (1), (2), (3);
CREATE TABLE entry (amount numeric);
INSERT INTO entry VALUES (10);
CREATE FUNCTION total() RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(amount) FROM entry); END';
BEGIN;
DECLARE totals CURSOR FOR SELECT id, total() FROM account ORDER BY id;
FETCH totals;
INSERT INTO entry VALUES (1);
FETCH NEXT FROM totals;
INSERT INTO entry VALUES (0.75);
FETCH ALL FROM totals;
COMMIT;
CREATE TABLE payment (amount numeric(12, 2));
INSERT INTO payment VALUES (90);
CREATE FUNCTION paid() RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(amount) FROM payment); END';
DO $$
DECLARE item record;
BEGIN
    FOR item IN SELECT id, paid() FROM account LOOP
        INSERT INTO payment VALUES (20);
    END LOOP;
END $$;
