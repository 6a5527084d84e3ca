-- A column that has a domain and a COLLATE clause stores values that the domain forbids, and refuses some that it allows.
-- `login` must be in lower case. Declared `COLLATE "C"`, as keys often are, it takes 'jÜrgen', although a cast of that
-- value to the domain gives 23514. In PostgreSQL a domain's checks have the domain's own collation, whatever the column's is.
CREATE DOMAIN login AS text CHECK (VALUE = lower(VALUE));
CREATE DOMAIN word AS text CHECK (VALUE ~ '^[[:alpha:]]+$');

-- The control: without COLLATE, both agree.
CREATE TABLE plain (login login, town word);
INSERT INTO plain VALUES ('jÜrgen', 'Bonn');
INSERT INTO plain VALUES ('anna', 'Köln');
SELECT * FROM plain;

CREATE TABLE person (login login COLLATE "C", town word COLLATE "C");
INSERT INTO person VALUES ('jÜrgen', 'Bonn');
INSERT INTO person VALUES ('anna', 'Köln');
SELECT * FROM person;
SELECT count(login::text::login) FROM person;
