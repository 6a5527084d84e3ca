-- `tableoid` tells which table or partition holds a row, also one that has just been written.
CREATE TABLE plain (a int PRIMARY KEY, b int);
CREATE TABLE whole (k int, v int) PARTITION BY LIST (k);
CREATE TABLE one PARTITION OF whole FOR VALUES IN (1);
CREATE TABLE rest PARTITION OF whole DEFAULT PARTITION BY RANGE (v);
CREATE TABLE low PARTITION OF rest FOR VALUES FROM (MINVALUE) TO (5);
CREATE TABLE high PARTITION OF rest DEFAULT;

INSERT INTO plain VALUES (1, 2), (3, 4), (5, NULL) RETURNING tableoid::regclass, *;
INSERT INTO plain AS p VALUES (1, 0), (7, 8) ON CONFLICT (a) DO UPDATE SET b = p.b RETURNING p.tableoid::regclass, a;
SELECT tableoid::regclass, count(*) FROM plain GROUP BY 1;
SELECT p.tableoid::regclass, o.tableoid::regclass FROM plain p LEFT JOIN plain o ON o.a = p.b + 1;
INSERT INTO whole VALUES (1, 8), (2, 3), (NULL, NULL) RETURNING tableoid::regclass, *;
INSERT INTO rest VALUES (2, 4), (2, 9) RETURNING (SELECT relname FROM pg_class WHERE oid = rest.tableoid), *;
INSERT INTO low VALUES (2, 1) RETURNING tableoid::regclass;
UPDATE whole SET k = 3 - k RETURNING tableoid::regclass, *;
UPDATE plain SET b = b FROM whole WHERE a = k AND v = 3 RETURNING plain.tableoid::regclass, whole.tableoid::regclass;
WITH gone AS (DELETE FROM whole RETURNING tableoid AS holder, v) SELECT holder::regclass, sum(v) FROM gone GROUP BY 1;
