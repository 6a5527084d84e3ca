CREATE TABLE sale (id int, region text, amount numeric(8,2)) DISTRIBUTED BY (id);
INSERT INTO sale SELECT n, 'r' || n % 3, n FROM generate_series(1, 100) n;
CREATE MATERIALIZED VIEW summary (place) AS SELECT region, sum(amount) AS total FROM sale GROUP BY 1 DISTRIBUTED BY (place);
CREATE MATERIALIZED VIEW IF NOT EXISTS summary AS SELECT 1;
CREATE MATERIALIZED VIEW grand AS SELECT sum(total) AS total FROM summary WITH NO DATA;
CREATE VIEW above AS SELECT * FROM summary WHERE total > 1660;
SELECT * FROM grand;
DELETE FROM sale WHERE id < 10;
SELECT * FROM summary ORDER BY 1;
BEGIN;
REFRESH MATERIALIZED VIEW summary;
SELECT * FROM summary ORDER BY 1;
ROLLBACK;
SELECT * FROM above ORDER BY 1;
REFRESH MATERIALIZED VIEW summary;
REFRESH MATERIALIZED VIEW grand;
SELECT * FROM above, grand ORDER BY 1;

-- Only REFRESH writes it.
INSERT INTO summary VALUES ('x', 1);
UPDATE summary SET total = 0;
DELETE FROM summary;
TRUNCATE summary;
ALTER TABLE summary ADD COLUMN extra int;
DROP TABLE summary;
DROP VIEW summary;
DROP MATERIALIZED VIEW sale;
REFRESH MATERIALIZED VIEW sale;

-- A refresh that fails keeps the old rows.
CREATE MATERIALIZED VIEW inverse AS SELECT id, 1000 / id AS n FROM sale;
INSERT INTO sale VALUES (0, 'r0', 0);
REFRESH MATERIALIZED VIEW inverse;
SELECT count(*), sum(n) FROM inverse;
REFRESH MATERIALIZED VIEW inverse WITH NO DATA;
SELECT count(*) FROM inverse;

-- It follows renames, and holds on to what it reads.
ALTER TABLE sale RENAME COLUMN amount TO price;
ALTER TABLE sale RENAME TO sales;
ALTER MATERIALIZED VIEW summary RENAME TO totals;
REFRESH MATERIALIZED VIEW totals;
SELECT * FROM totals ORDER BY 1;
ALTER TABLE sales DROP COLUMN price;
DROP TABLE sales;
DROP MATERIALIZED VIEW totals;
SELECT matviewname, ispopulated FROM pg_matviews WHERE schemaname = current_schema() ORDER BY 1;
SELECT relname, relkind, relispopulated FROM pg_class WHERE relnamespace = current_schema()::regnamespace ORDER BY 1;
SELECT tablename FROM pg_tables WHERE schemaname = current_schema() ORDER BY 1;
SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema() ORDER BY 1;
DROP TABLE sales CASCADE;
SELECT count(*) FROM pg_class WHERE relnamespace = current_schema()::regnamespace;
