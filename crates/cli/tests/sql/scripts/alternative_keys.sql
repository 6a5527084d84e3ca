-- Joins on one key OR another, where the alternatives may be NULL, or equal to each other.
CREATE TABLE person (id int, town int, name text) DISTRIBUTED BY (id);
CREATE TABLE account (no int, holder int, partner int, heir bigint, town int, other_town int) DISTRIBUTED BY (no);
INSERT INTO person SELECT nullif(i % 90, 5), i % 3, 'p' || i FROM generate_series(1, 100) g(i);
INSERT INTO account SELECT i, nullif(i % 70, 3), CASE WHEN i % 4 > 0 THEN i % 35 END, i % 110, nullif(i % 4, 3), i % 3 FROM generate_series(1, 300) g(i);

SELECT name, no FROM person p JOIN account a ON p.id = a.holder OR a.partner = p.id;
SELECT name, no FROM person p, account a WHERE p.id IN (a.holder, a.partner, a.heir) AND a.no % 5 <> p.town;
SELECT name, no FROM person p LEFT JOIN account a ON (p.id = a.holder OR p.id = a.partner) AND a.no > 250;
SELECT name, no FROM account a LEFT JOIN person p ON p.id = a.holder OR p.id = a.partner;
SELECT name, no FROM person p JOIN account a ON p.id = a.holder AND p.town = a.town OR a.other_town = p.town AND p.id = a.partner;
SELECT name, no FROM person p JOIN account a ON p.id = a.holder AND p.town = a.town OR p.id = a.partner;
SELECT name FROM person p WHERE NOT EXISTS (SELECT FROM account a WHERE a.holder = p.id OR a.partner = p.id);
SELECT name, (SELECT count(*) FROM account a WHERE p.id IN (a.holder, a.partner)) FROM person p;
SELECT name, (SELECT no FROM account a WHERE a.no < 30 AND (a.holder = p.id OR a.partner = p.id)) FROM person p;
SELECT p.name, no, q.name FROM account a LEFT JOIN person q ON q.id = a.heir JOIN person p ON p.id = a.holder OR p.id = a.partner;
DELETE FROM account a USING person p WHERE (p.id = a.holder OR p.id = a.partner) AND p.town = 1;
SELECT no FROM account;
