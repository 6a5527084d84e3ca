-- A correlated subquery that wants no rows computes none. Each of the first three would otherwise make ten billion pairs.
CREATE TABLE lines (id int, kind int) DISTRIBUTED BY (id);
INSERT INTO lines SELECT n, n % 2 FROM generate_series(1, 140000) n;
SELECT count(*) FROM lines o WHERE o.kind = ANY (SELECT o.id FROM lines i WHERE i.kind = o.kind GROUP BY i.id ORDER BY 1 LIMIT 0);
SELECT count((SELECT i.id FROM lines i WHERE i.kind = o.kind AND i.id <> o.id ORDER BY i.id OFFSET 1 LIMIT 0)) FROM lines o;
SELECT count(*), count(s.id) FROM lines o
LEFT JOIN LATERAL (SELECT i.id FROM lines i WHERE i.kind = o.kind AND i.id <> o.id ORDER BY i.id LIMIT 0) s ON true;

-- What stands above the limit is still computed for each outer row.
SELECT id, (SELECT count(*) + o.id FROM (SELECT 1 FROM lines i WHERE i.kind = o.kind LIMIT 0) s) FROM lines o WHERE id < 4 ORDER BY 1;
SELECT id, kind <> ALL (SELECT 1 / (i.kind - o.kind) FROM lines i WHERE i.id <> o.id LIMIT 0) FROM lines o WHERE id < 4 ORDER BY 1;
SELECT id, (SELECT count(*) FROM lines m WHERE m.id < 9 AND NOT EXISTS (
    SELECT FROM lines i WHERE i.id > m.id + o.id ORDER BY i.kind - o.id LIMIT 0)) FROM lines o WHERE id < 4 ORDER BY 1;
SELECT id, ARRAY((SELECT i.id FROM lines i WHERE i.id > o.id LIMIT 0) UNION ALL SELECT o.id) FROM lines o WHERE id < 4 ORDER BY 1;
