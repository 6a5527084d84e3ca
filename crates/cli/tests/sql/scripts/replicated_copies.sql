-- The copies of a replicated table differ in gp_segment_id, so choosing rows by it would change each copy differently.
CREATE TABLE copies (a int, b int) DISTRIBUTED REPLICATED;
INSERT INTO copies SELECT i, i % 7 FROM generate_series(1, 30) i;
CREATE TABLE spread (id int) DISTRIBUTED BY (id);
INSERT INTO spread SELECT generate_series(1, 10);
-- expect: 0A000
DELETE FROM copies WHERE gp_segment_id = 0;
-- expect: 0A000
UPDATE copies SET b = -1 WHERE a % 3 = gp_segment_id;
-- expect: 0A000
DELETE FROM copies c USING spread s WHERE s.id = c.a AND s.gp_segment_id = c.gp_segment_id;
-- expect: 0A000
DELETE FROM copies c WHERE EXISTS (SELECT FROM spread WHERE id = c.gp_segment_id);
-- expect: 0A000
DELETE FROM copies c WHERE gp_segment_id IN (SELECT id FROM spread);
-- expect: 0A000
DELETE FROM copies c WHERE a < (SELECT max(id + c.gp_segment_id) FROM spread);
DELETE FROM copies c WHERE a < (SELECT min(id) + 2 FROM spread WHERE id > c.b);
SELECT * FROM copies;
