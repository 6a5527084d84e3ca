-- DateStyle's order decides how a date of small numbers is read, wherever it is read.
CREATE TABLE day_first (id int, spelt text, day date DEFAULT '01/02/2024');
SET DateStyle = 'ISO, DMY';
SHOW DateStyle;
SELECT '01/02/2024'::date, '31.01.24'::date, '2024-01-02'::date, '1 Feb 2024'::date, 'Feb 1 2024'::date, '240102'::date;
SELECT '13/01/2024 10:00'::timestamp, '13-01-2024 10:00+01'::timestamptz, '{01/02/2024}'::date[], date '3-Feb-24';
SELECT '01/13/2024'::date;
INSERT INTO day_first (id, spelt) VALUES (1, '03/04/2024'), (2, '12/11/10');
INSERT INTO day_first VALUES (3, '2024/05/06', '03/04/2024');
SELECT id, spelt::date, day FROM day_first ORDER BY id;
SELECT id FROM day_first WHERE day IN ('03/04/2024', '25/12/2024') ORDER BY id;
CREATE VIEW first_of_february AS SELECT '01/02/2024'::date AS day, count(*) FROM day_first WHERE day > '01/03/2024';
SET DateStyle = ISO;
SHOW DateStyle;
SET DateStyle = MDY;
SELECT * FROM first_of_february;
SELECT id, spelt::date, '01/02/2024'::date FROM day_first ORDER BY id;
SELECT '13/01/2024'::date;
DROP TABLE day_first CASCADE;
