-- An outer WHERE was tested before the `nextval` of a query with OFFSET 0, so the rows that it dropped drew no value.
-- Cause: crates/sql/src/query/ordering.rs put the calls above that fence, and made another only for a LIMIT or skipped rows.
CREATE TABLE t AS SELECT id FROM generate_series(1, 300) id;
CREATE SEQUENCE s;
SELECT * FROM (SELECT id, nextval('s') FROM t ORDER BY id OFFSET 0) q WHERE id = 10;
SELECT count(*) FROM (SELECT id, nextval('s') FROM t OFFSET 0) q WHERE id = (SELECT 10);
SELECT * FROM (SELECT id, nextval('s'), rank() OVER (ORDER BY id) FROM t OFFSET 0) q WHERE id = 10;
SELECT currval('s');
SELECT * FROM (SELECT id, nextval('s') FROM t ORDER BY id DESC OFFSET 0) q LIMIT 2;
SELECT * FROM (SELECT id, nextval('s') FROM t ORDER BY id DESC OFFSET 0) q WHERE id > 0 LIMIT 2;
