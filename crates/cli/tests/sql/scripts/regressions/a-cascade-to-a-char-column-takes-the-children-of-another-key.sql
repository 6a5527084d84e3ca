-- A `char` column refers to a `varchar` key. Deleting or changing the unused key 'ACME ' deletes or changes the rows that refer to 'ACME'.
-- A reference to a missing 'BOLT' is accepted beside 'BOLT '. Good references from `text` to `char`, or from `numeric` to `real`, are refused.
--
-- Promise: foreign keys and their actions mean what they do in PostgreSQL.
-- Cause: `orphans::all_equal` compares as a query's `=` would. PostgreSQL casts the referring value to the key's type.
-- Control: PostgreSQL, and `same_type`.
CREATE TABLE shipper (code varchar(8) PRIMARY KEY);
CREATE TABLE invoice (code char(8) REFERENCES shipper ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE same_type (code varchar(8) REFERENCES shipper ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO shipper VALUES ('ACME'), ('ACME '), ('KITE'), ('KITE '), ('BOLT ');
INSERT INTO invoice VALUES ('ACME'), ('KITE');
INSERT INTO same_type VALUES ('ACME'), ('KITE');
DELETE FROM shipper WHERE code = 'ACME ';
UPDATE shipper SET code = 'OTHER' WHERE code = 'KITE ';
SELECT * FROM invoice;
SELECT * FROM same_type;
INSERT INTO invoice VALUES ('BOLT');

CREATE TABLE hub (code char(5) PRIMARY KEY, rate real UNIQUE);
CREATE TABLE scan (code text REFERENCES hub, rate numeric REFERENCES hub (rate));
INSERT INTO hub VALUES ('AMS', 0.1);
INSERT INTO scan (code) VALUES ('AMS  ');
INSERT INTO scan (rate) VALUES (0.1);
