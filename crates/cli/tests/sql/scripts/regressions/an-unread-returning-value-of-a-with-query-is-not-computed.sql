-- An error in the RETURNING of a WITH query undoes the write, even if nothing reads that value or that row.
CREATE TABLE t (id int) DISTRIBUTED BY (id);
WITH added AS (INSERT INTO t VALUES (1), (3) RETURNING 6 / (3 - id)) SELECT count(*) FROM added;
SELECT count(*) FROM t;
INSERT INTO t SELECT generate_series(1, 50);
WITH gone AS (DELETE FROM t RETURNING 6 / (3 - id)) SELECT 1;
WITH gone AS (DELETE FROM t RETURNING id, 6 / (3 - id) AS share) SELECT share FROM gone WHERE id = 1;
WITH gone AS (DELETE FROM t RETURNING id, 6 / (50 - id)) SELECT id FROM gone LIMIT 0;
WITH gone AS (DELETE FROM t RETURNING (SELECT other.id FROM t other WHERE other.id >= t.id)) SELECT count(*) FROM gone;
WITH moved AS (UPDATE t SET id = id + 1 RETURNING id, (id * 1000)::int2) INSERT INTO t SELECT id FROM moved;
WITH gone AS (DELETE FROM t WHERE id > 3 RETURNING id, 6 / (3 - id)) SELECT sum(id) FROM gone;
SELECT count(*) FROM t;
