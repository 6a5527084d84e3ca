-- OVERLAPS compares instants, unless it is given a timestamp and no timestamptz.
CREATE TABLE stay (id int, day date, arrived timestamp, departed timestamp) DISTRIBUTED BY (id);
INSERT INTO stay VALUES (1, '2011-12-30', '2024-03-10 02:30', '2024-03-10 03:15'), (2, '2011-12-31', NULL, NULL), (3, '2024-03-10', NULL, NULL);
-- Apia had no 30 December 2011.
SET TIME ZONE 'Pacific/Apia';
SELECT a.id, b.id FROM stay a JOIN stay b ON (a.day, a.day) OVERLAPS (b.day, b.day) ORDER BY 1, 2;
SELECT a.id, b.id FROM stay a JOIN stay b ON (a.day, a.day + 1) OVERLAPS (b.day::timestamp, b.day + 1) ORDER BY 1, 2;
SET TIME ZONE 'America/New_York';
SELECT id, (day, interval '24 hours') OVERLAPS (day + 1, day + 2) FROM stay ORDER BY id;
SELECT id, (arrived, departed) OVERLAPS (timestamptz '2024-03-10 03:20-04', interval '1 minute') FROM stay ORDER BY id;
-- A quoted literal beside dates keeps its time of day.
SELECT id, (day, '2024-03-11 12:00') OVERLAPS (date '2024-03-11', date '2024-03-12') FROM stay ORDER BY id;
SELECT id, (day, day + 1) OVERLAPS ('2024-03-10 12:00', '2024-03-12') FROM stay ORDER BY id;
RESET TIME ZONE;
