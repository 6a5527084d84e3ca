-- One session's transactions. Those of several at once are in transactions.rs.
CREATE TABLE account (id integer NOT NULL, balance numeric(12,2) CHECK (balance >= 0)) DISTRIBUTED BY (id);
INSERT INTO account SELECT i, 100 FROM generate_series(1, 50) g(i);

-- A transaction sees its own writes, and a rollback takes them all back.
BEGIN;
UPDATE account SET balance = balance + 1 WHERE id % 2 = 0;
DELETE FROM account WHERE id > 40;
INSERT INTO account SELECT id + 100, balance FROM account;
UPDATE account SET id = id + 1000 WHERE id > 130;
SELECT * FROM account;
ROLLBACK;
SELECT count(*), sum(balance) FROM account;

-- After an error nothing runs until the end, and COMMIT rolls back.
BEGIN;
DELETE FROM account;
SELECT 1 / 0;
SELECT 1;
COMMIT;
SELECT count(*) FROM account;

-- A statement that fails on one segment leaves nothing on the others.
UPDATE account SET balance = balance - id * 3;
SELECT sum(balance) FROM account;

-- The statements of one query string are one transaction.
DELETE FROM account WHERE id < 10; SELECT 1 / 0;
SELECT count(*) FROM account;

-- Savepoints undo rows, tables and settings.
BEGIN;
INSERT INTO account VALUES (60, 1);
SAVEPOINT a;
DELETE FROM account WHERE id <= 60;
CREATE TABLE scratch (n integer);
SET TIME ZONE 'Asia/Tokyo';
SAVEPOINT b;
INSERT INTO account VALUES (NULL, 1);
ROLLBACK TO b;
SELECT count(*) FROM account;
ROLLBACK TO a;
SHOW timezone;
SELECT count(*) FROM account;
UPDATE account SET balance = 2 WHERE id = 60;
RELEASE a;
COMMIT;
SELECT * FROM account WHERE id > 48;
SELECT * FROM scratch;
SAVEPOINT outside;

-- TRUNCATE and DROP are rolled back too.
BEGIN;
TRUNCATE account;
INSERT INTO account VALUES (1, 1);
SELECT * FROM account;
DROP TABLE account;
ROLLBACK;
SELECT count(*) FROM account;

BEGIN READ ONLY;
DELETE FROM account;
ROLLBACK;

BEGIN;
SET LOCAL statement_timeout = '90s';
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
SHOW statement_timeout;
SHOW transaction_isolation;
COMMIT;
SHOW transaction_isolation;

-- A cursor keeps the rows as they were when it was declared.
BEGIN;
DECLARE rich CURSOR FOR SELECT id FROM account ORDER BY id;
DECLARE kept CURSOR WITH HOLD FOR SELECT id FROM account ORDER BY id DESC;
FETCH 3 FROM rich;
DELETE FROM account WHERE id < 30;
MOVE 10 IN rich;
FETCH NEXT FROM rich;
FETCH ALL FROM rich;
FETCH 1 FROM rich;
COMMIT;
FETCH 1 FROM rich;
FETCH 2 FROM kept;
CLOSE kept;

-- Going back to a savepoint closes the cursors declared since, whose rows may never have been.
BEGIN;
DECLARE early CURSOR FOR SELECT count(*) FROM account;
SAVEPOINT a;
INSERT INTO account VALUES (777, 7);
DECLARE late CURSOR WITH HOLD FOR SELECT id FROM account WHERE id = 777;
ROLLBACK TO a;
FETCH ALL FROM early;
COMMIT;
FETCH ALL FROM late;

PREPARE above (integer) AS SELECT count(*) FROM account WHERE id > $1;
EXECUTE above (40);
EXECUTE above ('45');
DEALLOCATE above;
EXECUTE above (1);

CREATE TEMPORARY TABLE account AS SELECT 1 AS shadow;
SELECT * FROM account;
DROP TABLE account;
COPY (SELECT * FROM account ORDER BY id LIMIT 3) TO STDOUT WITH (FORMAT csv, HEADER);
COPY account TO STDOUT;
