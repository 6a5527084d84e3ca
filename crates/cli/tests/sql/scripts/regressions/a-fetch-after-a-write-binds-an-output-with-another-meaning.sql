-- Once a transaction has written the table of a cursor's volatile function, the rest of that output changes its meaning.
-- A column loses its collation, a literal is read in the new time zone, and a sort key that is spelled differently is
-- computed again, so the rows are out of order. ORDER BY also accepts the number of a hidden input.
--
-- Promise: results are PostgreSQL's.
-- Cause: `LateOutputs` works on the statement as it was written, and binds it anew with inputs that have only a type.
-- Control: the first FETCH of each cursor, which comes before the write.
CREATE TABLE account (id int, name text);
INSERT INTO account VALUES (1, 'évian'), (2, 'zürich'), (3, 'école');
CREATE TABLE entry (account int, amount numeric(12, 2));
INSERT INTO entry VALUES (1, 10), (2, 20), (3, 30);
CREATE FUNCTION balance(int) RETURNS numeric LANGUAGE sql AS 'SELECT sum(amount) FROM entry WHERE account = $1';
CREATE VIEW named AS SELECT id, name COLLATE "C.utf8" AS name FROM account;
BEGIN;
DECLARE labels CURSOR FOR SELECT upper(name) || ': ' || balance(id) FROM named ORDER BY id;
DECLARE ranks CURSOR FOR SELECT id, balance(id) FROM account ORDER BY balance(account.id);
DECLARE ages CURSOR FOR SELECT sign(balance(id)) * extract(epoch FROM timestamptz '2020-01-01' - to_timestamp(id)) FROM account ORDER BY id;
FETCH labels;
FETCH ranks;
FETCH ages;
INSERT INTO entry VALUES (9, 1);
FETCH ALL FROM labels;
INSERT INTO entry VALUES (2, 100);
FETCH ALL FROM ranks;
SET LOCAL timezone = 'Asia/Tokyo';
FETCH ALL FROM ages;
DECLARE beyond CURSOR FOR SELECT id, balance(id) FROM account ORDER BY 3;
ROLLBACK;
