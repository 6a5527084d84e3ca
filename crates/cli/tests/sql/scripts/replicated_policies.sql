-- MERGE and upserts test a policy on the rows that they match, which each copy of a replicated table finds by itself.
CREATE ROLE rp_clerk;
GRANT ALL ON SCHEMA script_replicated_policies TO rp_clerk;
CREATE TABLE rate (id int PRIMARY KEY, region int, amount int) DISTRIBUTED REPLICATED;
INSERT INTO rate SELECT n, n % 4, n FROM generate_series(1, 12) n;
CREATE TABLE change (id int, amount int) DISTRIBUTED BY (amount);
INSERT INTO change VALUES (1, 100), (2, 200), (3, NULL), (21, 300);
CREATE TABLE closed (region int) DISTRIBUTED RANDOMLY;
INSERT INTO closed VALUES (0);
GRANT ALL ON rate, change, closed TO rp_clerk;
ALTER TABLE rate ENABLE ROW LEVEL SECURITY;
CREATE POLICY open ON rate USING (region > 0) WITH CHECK (true);

SET ROLE rp_clerk;
INSERT INTO rate SELECT id, 1, amount FROM change ON CONFLICT (id) DO UPDATE SET amount = excluded.amount;
INSERT INTO rate VALUES (1, 1, 0), (4, 1, 0) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount;
MERGE INTO rate r USING change c ON r.id = c.id WHEN MATCHED AND c.amount IS NULL THEN DELETE
    WHEN MATCHED THEN UPDATE SET amount = r.amount + c.amount;
RESET ROLE;
TABLE rate;

ALTER POLICY open ON rate USING (NOT EXISTS (SELECT FROM closed WHERE closed.region = rate.region));
CREATE POLICY small ON rate AS RESTRICTIVE FOR DELETE USING (amount < 250);
SET ROLE rp_clerk;
MERGE INTO rate r USING change c ON r.id = c.id WHEN MATCHED THEN UPDATE SET amount = r.amount + 1
    WHEN NOT MATCHED THEN INSERT VALUES (c.id, 2, 0);
MERGE INTO rate r USING change c ON r.id = c.id WHEN MATCHED THEN DELETE;
INSERT INTO rate SELECT id + 4, 1, amount FROM change ON CONFLICT (id) DO UPDATE SET amount = excluded.amount;
INSERT INTO rate SELECT id + 5, 1, amount FROM change ON CONFLICT (id) DO UPDATE SET amount = excluded.amount;
-- expect: 0A000
MERGE INTO rate r USING change c ON r.id = c.id WHEN MATCHED AND random() < 0.5 THEN UPDATE SET amount = 0;
RESET ROLE;

-- Each segment joins its own rows to its own copy.
CREATE TABLE spread AS SELECT n FROM generate_series(1, 200) n;
SELECT id, region, amount, count(*) FROM spread JOIN rate ON n > id GROUP BY 1, 2, 3;
DROP OWNED BY rp_clerk;
DROP ROLE rp_clerk;
