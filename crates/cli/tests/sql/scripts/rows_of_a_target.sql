-- The whole row of a write's target has its table's type.
CREATE TABLE item (a int, b text) DISTRIBUTED BY (a);
INSERT INTO item VALUES (1, 'x'), (2, NULL) RETURNING pg_typeof(item)::text, item::text;
UPDATE item SET a = a + 2 RETURNING pg_typeof(item)::text, item::text, row_to_json(item)::text;
UPDATE item i SET b = pg_typeof(i)::text WHERE i IS NOT NULL RETURNING b, (i).a;
MERGE INTO item USING (VALUES (4)) s (a) ON item.a = s.a WHEN MATCHED THEN UPDATE SET b = pg_typeof(item) || item::text;
WITH gone AS (DELETE FROM item RETURNING item) SELECT pg_typeof(item)::text, (item).b FROM gone;

CREATE TABLE whole (a int, b text) PARTITION BY RANGE (a);
CREATE TABLE part PARTITION OF whole FOR VALUES FROM (0) TO (9);
INSERT INTO whole VALUES (1, 'x');
UPDATE whole SET b = 'y' RETURNING pg_typeof(whole)::text, whole::text;
DELETE FROM part RETURNING pg_typeof(part)::text, part::text;
