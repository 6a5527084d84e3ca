-- A cast that shortens a string, or drops its last blanks, is done before the string is compared with a constant.
CREATE TABLE places (id int, code text, loose varchar(6), short varchar(2), fixed char(6)) DISTRIBUTED BY (code);
INSERT INTO places VALUES (1, 'US-CA', 'US-CA', 'US', 'US-CA'), (2, 'US', 'US', 'U ', 'US'), (3, 'US ', 'US ', 'U', 'U'),
    (4, 'UT', 'U', NULL, 'UT'), (5, NULL, NULL, '', NULL);

SELECT id FROM places WHERE code::varchar(2) = 'US';
SELECT id FROM places WHERE code::char(2) = 'US';
SELECT id FROM places WHERE code::char(9) = 'US';
SELECT id FROM places WHERE loose::varchar(2) IN ('US', 'DE');
SELECT id FROM places WHERE 'US' >= loose::char(2);
SELECT id, code::varchar(2) <> 'US', short::char(2) = 'U', short::varchar(4) = 'U', fixed::varchar(2) = 'US' FROM places;
DELETE FROM places WHERE code::varchar(2) <> 'US';
SELECT id FROM places;
