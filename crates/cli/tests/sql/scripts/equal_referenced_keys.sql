-- A referenced key has changed if its new value is another, though an equal one.
CREATE TABLE parent (n numeric UNIQUE, f float8 UNIQUE, j jsonb UNIQUE, c bpchar UNIQUE, a numeric[] UNIQUE);
CREATE TABLE follower (
    n numeric REFERENCES parent (n) ON UPDATE CASCADE, f float8 REFERENCES parent (f) ON UPDATE CASCADE,
    j jsonb REFERENCES parent (j) ON UPDATE CASCADE, c bpchar REFERENCES parent (c) ON UPDATE CASCADE,
    a numeric[] REFERENCES parent (a) ON UPDATE SET NULL);
CREATE TABLE kept (n numeric REFERENCES parent (n));
CREATE TABLE restricted (n numeric REFERENCES parent (n) ON UPDATE RESTRICT);
INSERT INTO parent VALUES (1.0, 0, '[1]', 'a', '{1}');
INSERT INTO follower TABLE parent;
INSERT INTO kept VALUES (1);
INSERT INTO restricted VALUES (1);
UPDATE parent SET n = 1.0, f = 0, j = '[1]', c = 'a', a = '{1}';
SELECT * FROM follower;
UPDATE parent SET n = 1.00;
DELETE FROM restricted;
UPDATE parent SET n = 1.00, f = '-0', j = '[1.0]', c = 'a ', a = '{1.0}';
SELECT n::text, f::text, j::text, octet_length(c), a FROM follower;
SELECT * FROM kept;

-- A reference that stays equal is not checked again.
CREATE TABLE stray AS SELECT 7.0::numeric AS n;
ALTER TABLE stray ADD FOREIGN KEY (n) REFERENCES parent (n) NOT VALID;
UPDATE stray SET n = 7.00;
