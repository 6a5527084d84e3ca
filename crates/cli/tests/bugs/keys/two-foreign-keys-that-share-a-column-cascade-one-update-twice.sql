-- Two foreign keys of a table share a column, and both say ON UPDATE CASCADE. One UPDATE renumbers the parents, so that a new key is
-- another's old one. The children are renumbered twice, and then belong to other parents, without an error.
--
-- Promise: foreign keys and their actions mean what they do in PostgreSQL.
-- Cause: `enforce_foreign_keys` runs each foreign key's action for all changed keys at once. The second action takes the values that the
-- first has just written for old keys. PostgreSQL runs both for one parent before it comes to the next.
-- Control: PostgreSQL, and `note`, which has one foreign key.
CREATE TABLE account (id int PRIMARY KEY, currency text, name text, UNIQUE (id, currency));
CREATE TABLE payment (
    id int REFERENCES account ON UPDATE CASCADE, currency text, payer text,
    FOREIGN KEY (id, currency) REFERENCES account (id, currency) ON UPDATE CASCADE
);
CREATE TABLE note (id int REFERENCES account ON UPDATE CASCADE, currency text, about text);
INSERT INTO account VALUES (1, 'EUR', 'Acme'), (2, 'EUR', 'Bolt'), (3, 'EUR', 'Kite');
INSERT INTO payment TABLE account;
INSERT INTO note TABLE account;
UPDATE account SET id = id - 1;
SELECT payer, name FROM payment JOIN account USING (id);
SELECT about, name FROM note JOIN account USING (id);

CREATE TABLE hub (region int, id int, PRIMARY KEY (region, id));
CREATE TABLE leg (
    name text, region int, origin int, destination int,
    FOREIGN KEY (region, origin) REFERENCES hub ON UPDATE CASCADE,
    FOREIGN KEY (region, destination) REFERENCES hub ON UPDATE CASCADE
);
INSERT INTO hub VALUES (1, 1), (1, 2), (2, 1), (2, 2);
INSERT INTO leg VALUES ('north', 1, 1, 2), ('south', 2, 1, 2);
UPDATE hub SET region = region - 1;
SELECT * FROM leg;
