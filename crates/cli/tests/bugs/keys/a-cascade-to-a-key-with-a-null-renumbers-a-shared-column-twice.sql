-- Two foreign keys share a column, and both say ON UPDATE CASCADE. One UPDATE gives each parent another's old number, and sets the rest of
-- the older foreign key's referenced key to NULL. The children are renumbered twice.
--
-- Promise: foreign keys and their actions mean what they do in PostgreSQL.
-- Cause: `join_to_changes` knows the rows of an earlier cascade by their new key, and one with a NULL equals none.
-- Control: PostgreSQL.
CREATE TABLE account (id int PRIMARY KEY, currency text, name text, UNIQUE (id, currency));
CREATE TABLE payment (
    id int, currency text, payer text,
    FOREIGN KEY (id, currency) REFERENCES account (id, currency) ON UPDATE CASCADE,
    FOREIGN KEY (id) REFERENCES account ON UPDATE CASCADE
);
INSERT INTO account VALUES (1, 'EUR', 'Acme'), (2, 'EUR', 'Bolt'), (3, 'EUR', 'Kite');
INSERT INTO payment TABLE account;
UPDATE account SET id = id - 1, currency = NULL;
SELECT payer, name FROM payment JOIN account USING (id);
