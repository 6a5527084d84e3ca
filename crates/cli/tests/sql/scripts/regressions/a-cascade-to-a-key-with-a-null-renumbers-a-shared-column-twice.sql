-- Two foreign keys share a column, and both say ON UPDATE CASCADE. One UPDATE gives each parent another's old number, and sets the rest of
-- the older foreign key's referenced key to NULL. The children are renumbered twice.
--
-- Promise: foreign keys and their actions mean what they do in PostgreSQL.
-- Cause: the rows of an earlier cascade were known by their new key, and one with a NULL equals none.
-- Control: PostgreSQL.
-- Such a statement is now refused, and keeps nothing.
CREATE TABLE account (id int PRIMARY KEY, currency text, name text, UNIQUE (id, currency));
CREATE TABLE payment (
    id int, currency text, payer text,
    FOREIGN KEY (id, currency) REFERENCES account (id, currency) ON UPDATE CASCADE,
    FOREIGN KEY (id) REFERENCES account ON UPDATE CASCADE
);
INSERT INTO account VALUES (1, 'EUR', 'Acme'), (2, 'EUR', 'Bolt'), (3, 'EUR', 'Kite');
INSERT INTO payment TABLE account;
-- expect: 0A000
UPDATE account SET id = id - 1, currency = NULL;
SELECT payer, name FROM payment JOIN account USING (id);

-- Rows that had the NULL before come to equal those that have just got it, and must still be renumbered. Some lie in a file that the
-- transaction has written itself, and that the first cascade patches.
CREATE TABLE customer (id int PRIMARY KEY, currency text, UNIQUE (id, currency));
CREATE TABLE fee (
    id int, currency text, payer int,
    FOREIGN KEY (id, currency) REFERENCES customer (id, currency) ON UPDATE CASCADE,
    FOREIGN KEY (id) REFERENCES customer ON UPDATE CASCADE
) DISTRIBUTED BY (payer);
CREATE TABLE rebate (
    id int, currency text, payee int,
    FOREIGN KEY (id, currency) REFERENCES customer (id, currency) ON UPDATE CASCADE,
    FOREIGN KEY (id) REFERENCES customer ON UPDATE SET NULL
) DISTRIBUTED REPLICATED;
CREATE TABLE reminder (
    id int, currency text,
    FOREIGN KEY (id, currency) REFERENCES customer (id, currency) ON UPDATE CASCADE,
    FOREIGN KEY (id) REFERENCES customer ON UPDATE RESTRICT
) DISTRIBUTED REPLICATED;
INSERT INTO customer SELECT generate_series(1, 3), 'EUR';
INSERT INTO rebate SELECT id, currency, id FROM customer UNION ALL SELECT id, NULL, -id FROM customer;
INSERT INTO reminder TABLE customer;
BEGIN;
INSERT INTO fee SELECT id, CASE WHEN n % 50 > 0 THEN currency END, id FROM customer, generate_series(1, 5000) n;
-- expect: 0A000
UPDATE customer SET id = id - 1, currency = NULL;
ROLLBACK;
SELECT id, currency, payer, count(*) FROM fee GROUP BY 1, 2, 3;
SELECT * FROM rebate;
SELECT * FROM reminder;

-- To unused values, all the actions are PostgreSQL's.
UPDATE customer SET id = id + 10, currency = NULL;
SELECT id, currency, payer, count(*) FROM fee GROUP BY 1, 2, 3;
SELECT * FROM rebate;
SELECT * FROM reminder;
