-- A RETURNING value of a WITH query that nothing reads is not computed, so a write succeeds that its error undoes in PostgreSQL.
CREATE TABLE t (id int) DISTRIBUTED BY (id);
WITH added AS (INSERT INTO t VALUES (1), (3) RETURNING 6 / (3 - id)) SELECT count(*) FROM added;
SELECT count(*) FROM t;
