-- ALTER COLUMN ... TYPE ... USING stores NULL in a column that is NOT NULL in just one partition. Its dump then restores without that
-- partition's rows. ON CONFLICT DO NOTHING does not hold a row that it skips to that partition's constraints.
-- Cause: both evaluated only the constraints of the table that they name.
CREATE TABLE scan (id int, day int, weight text, UNIQUE (id, day)) PARTITION BY LIST (day);
CREATE TABLE strict (weight text NOT NULL, id int, day int CHECK (day > id));
ALTER TABLE scan ATTACH PARTITION strict FOR VALUES IN (5);
CREATE TABLE lax PARTITION OF scan FOR VALUES IN (6);
INSERT INTO scan VALUES (1, 5, ''), (2, 6, '');
ALTER TABLE scan ALTER weight TYPE int USING nullif(weight, '')::int;
INSERT INTO scan VALUES (1, 5, NULL) ON CONFLICT DO NOTHING;
INSERT INTO scan VALUES (2, 6, NULL) ON CONFLICT DO NOTHING;
TABLE scan;
BEGIN;
ALTER TABLE scan ALTER weight DROP NOT NULL, ALTER weight TYPE int USING nullif(weight, '')::int;
TABLE scan;
ROLLBACK;
UPDATE strict SET weight = '7';
ALTER TABLE scan ALTER weight TYPE int USING nullif(weight, '')::int;
TABLE scan;
