-- The items of an IN list that use no column of their own query share a type with the sought value. Only constants were given it,
-- so a function answered otherwise for a column than for the same value as a constant.
SET timezone = 'America/New_York';
CREATE TABLE tariff (id int, rate real, code char(4), label varchar(4), at timestamp, serial bigint) DISTRIBUTED BY (id);
INSERT INTO tariff VALUES (1, 0.1, 'a', 'a ', '2024-03-10 02:30', 9007199254740992), (2, 0.5, 'b', 'b', '2024-03-10 03:30', 1),
    (3, NULL, NULL, NULL, NULL, NULL);
CREATE TABLE wish (id int, rate numeric, code text, label char(2), at timestamp, serial bigint) DISTRIBUTED BY (id);
INSERT INTO wish VALUES (1, 0.1, 'a ', 'a', '2024-03-10 03:30', 9007199254740993), (2, 0.7, 'x', 'x', '2024-01-01', 1);

CREATE FUNCTION tariffs(a numeric, b numeric) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM tariff WHERE rate IN (a, b)';
SELECT tariffs(0.1, 0.5);
SELECT id, tariffs(rate, 0.5), tariffs(rate + 0, rate) FROM wish;
CREATE FUNCTION is_either(code char, a text, b text) RETURNS bool LANGUAGE sql AS 'SELECT code IN (a, b)';
SELECT id, is_either('a', code, 'c') FROM wish;
CREATE FUNCTION is_usual(rate real, a numeric) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN rate IN (a, 0.5); END';
SELECT id, is_usual(0.1, rate) FROM wish;

SELECT id, (SELECT count(*) FROM tariff t WHERE t.rate NOT IN (w.rate, 1)) FROM wish w;
SELECT id, (SELECT count(*) FROM tariff t WHERE t.code IN (w.code, 'c')) FROM wish w;
SELECT id, (SELECT count(*) FROM tariff t WHERE t.at IN (w.at, timestamptz 'infinity')) FROM wish w;
SELECT id, (SELECT count(*) FROM tariff t WHERE t.serial IN (w.serial, 0::float8)) FROM wish w;
SELECT w.id, t.id FROM wish w, LATERAL (SELECT id FROM tariff WHERE label IN (w.label, 'c')) t;
SELECT id FROM tariff WHERE rate IN ((SELECT min(rate) FROM wish), 0.5);

-- These were right. One such item is compared by itself, as is any that uses a column of the same query.
SELECT id, (SELECT count(*) FROM tariff t WHERE t.rate IN (w.rate, t.id)) FROM wish w;
SELECT w.id, t.id FROM wish w JOIN tariff t ON t.rate IN (w.rate, 0.5);
SELECT id FROM tariff t WHERE rate IN ((SELECT rate FROM wish WHERE id = t.id), 0.5);
SELECT max(t.rate) IN (max(w.rate), 0.5) FROM wish w JOIN tariff t USING (id) GROUP BY id;
