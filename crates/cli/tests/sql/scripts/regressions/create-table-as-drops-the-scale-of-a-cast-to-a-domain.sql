-- CREATE TABLE AS of a cast to a domain, or of a function that returns one, makes a column without the domain's scale or length.
-- Later rows are stored unrounded (1.239 for 1.24), and a text that is too long is taken.
-- A domain's column, and a cast to the base type, do keep them.
CREATE DOMAIN amount AS numeric(8, 2);
CREATE DOMAIN currency AS varchar(3);
CREATE TABLE sale (net amount, code currency);

-- The control.
CREATE TABLE copied AS SELECT net, code, (net / 3)::numeric(8, 2) AS third FROM sale;
INSERT INTO copied VALUES (1.239, 'EUR', 1.239) RETURNING *;
INSERT INTO copied (code) VALUES ('EURO');

CREATE TABLE total AS SELECT sum(net)::amount AS net, 'EUR'::currency AS code FROM sale;
INSERT INTO total VALUES (1.239, 'EUR') RETURNING *;
INSERT INTO total (code) VALUES ('EURO');
