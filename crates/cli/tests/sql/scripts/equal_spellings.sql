-- A filter that tells equal values apart is applied after they have been matched with one another.
CREATE TABLE owed (id int, amount numeric, term interval, rate float8) DISTRIBUTED BY (id);
CREATE TABLE paid (id int, amount numeric, term interval, rate float8) DISTRIBUTED BY (id);
INSERT INTO owed VALUES (1, 1.0, '1 day', 0), (2, 2.5, '2 days', 2);
INSERT INTO paid VALUES (3, 1.00, '24 hours', '-0'), (4, 7, '7 days', 7);
SELECT * FROM (SELECT amount FROM owed EXCEPT SELECT amount FROM paid) t WHERE amount::text <> '1.00';
SELECT * FROM (SELECT amount FROM owed EXCEPT ALL SELECT amount FROM paid) t WHERE scale(amount) = 1;
SELECT * FROM (SELECT term FROM owed EXCEPT SELECT term FROM paid) t WHERE extract(day FROM term) > 0;
SELECT * FROM (SELECT rate FROM owed EXCEPT SELECT rate FROM paid) t WHERE rate::text <> '-0';
SELECT * FROM (SELECT amount FROM owed EXCEPT SELECT amount FROM paid) t WHERE amount > 0;
