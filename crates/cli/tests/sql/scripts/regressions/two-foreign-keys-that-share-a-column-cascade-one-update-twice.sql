-- Two foreign keys of a table share a column, and both say ON UPDATE CASCADE. One UPDATE renumbers the parents, so that a new key is
-- another's old one. The children are renumbered twice, and then belong to other parents, without an error.
--
-- Promise: foreign keys and their actions mean what they do in PostgreSQL.
-- Cause: `enforce_foreign_keys` runs each foreign key's action for all changed keys at once. The second action takes the values that the
-- first has just written for old keys. PostgreSQL runs both for one parent before it comes to the next.
-- Control: PostgreSQL, and `note`, which has one foreign key.
-- Such a statement is now refused, and keeps nothing.
CREATE TABLE account (id int PRIMARY KEY, currency text, name text, UNIQUE (id, currency));
CREATE TABLE payment (
    id int REFERENCES account ON UPDATE CASCADE, currency text, payer text,
    FOREIGN KEY (id, currency) REFERENCES account (id, currency) ON UPDATE CASCADE
);
CREATE TABLE note (id int REFERENCES account ON UPDATE CASCADE, currency text, about text);
INSERT INTO account VALUES (1, 'EUR', 'Acme'), (2, 'EUR', 'Bolt'), (3, 'EUR', 'Kite');
INSERT INTO payment TABLE account;
INSERT INTO note TABLE account;
-- expect: 0A000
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
-- expect: 0A000
UPDATE hub SET region = region - 1;
SELECT * FROM leg;
UPDATE hub SET region = region + 10;
UPDATE hub SET id = id - 1;
SELECT * FROM leg;

-- The second foreign key's other actions would find the wrong rows too.
CREATE TABLE refund (
    id int REFERENCES account ON UPDATE CASCADE, currency text, payee text,
    FOREIGN KEY (id, currency) REFERENCES account (id, currency) ON UPDATE SET NULL,
    FOREIGN KEY (id, currency) REFERENCES account (id, currency) ON UPDATE SET DEFAULT,
    FOREIGN KEY (currency, id) REFERENCES account (currency, id) ON UPDATE RESTRICT
) DISTRIBUTED REPLICATED;
INSERT INTO refund TABLE account;
-- expect: 0A000
UPDATE account SET id = id - 1;
SELECT * FROM refund;
UPDATE account SET id = id + 10;
SELECT * FROM refund;
SELECT payer, name FROM payment JOIN account USING (id);

-- The shared column changes by way of two tables.
CREATE TABLE tenant (id int PRIMARY KEY);
CREATE TABLE truck (tenant int REFERENCES tenant ON UPDATE CASCADE, id int, PRIMARY KEY (tenant, id));
CREATE TABLE driver (tenant int REFERENCES tenant ON UPDATE CASCADE, id int, PRIMARY KEY (tenant, id));
CREATE TABLE trip (
    name text, tenant int, truck int, driver int,
    FOREIGN KEY (tenant, truck) REFERENCES truck ON UPDATE CASCADE,
    FOREIGN KEY (tenant, driver) REFERENCES driver ON UPDATE CASCADE
);
INSERT INTO tenant VALUES (1), (2), (3);
INSERT INTO truck SELECT id, 7 FROM tenant;
INSERT INTO driver SELECT id, 8 FROM tenant;
INSERT INTO trip SELECT 'of ' || id, id, 7, 8 FROM tenant;
-- expect: 0A000
UPDATE tenant SET id = id - 1;
SELECT * FROM trip;

-- A key changes in two steps, and a row has had the first step from elsewhere.
CREATE TABLE port (id int PRIMARY KEY);
CREATE TABLE lane (
    origin int REFERENCES port ON UPDATE CASCADE, destination int REFERENCES port ON UPDATE CASCADE, PRIMARY KEY (origin, destination)
);
CREATE TABLE booking (
    origin int REFERENCES port ON UPDATE CASCADE, destination int,
    FOREIGN KEY (origin, destination) REFERENCES lane ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED
);
INSERT INTO port VALUES (1), (2);
INSERT INTO lane VALUES (1, 2);
INSERT INTO booking VALUES (1, 2);
-- expect: 0A000
UPDATE port SET id = id + 10;
SELECT * FROM booking;
UPDATE port SET id = 11 WHERE id = 1;
UPDATE port SET id = 12 WHERE id = 2;
SELECT * FROM booking;

-- A table refers to itself twice.
CREATE TABLE staff (
    id int PRIMARY KEY, team int, boss int REFERENCES staff ON UPDATE CASCADE, UNIQUE (id, team),
    FOREIGN KEY (boss, team) REFERENCES staff (id, team) ON UPDATE CASCADE
);
INSERT INTO staff VALUES (1, 5, NULL), (2, 5, 1), (3, 5, 2), (4, 5, 3);
-- expect: 0A000
UPDATE staff SET id = id - 1;
SELECT * FROM staff;
UPDATE staff SET id = id + 10;
SELECT * FROM staff;
