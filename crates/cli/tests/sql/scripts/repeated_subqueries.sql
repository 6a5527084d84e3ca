-- An aggregate with DISTINCT may be sorted by an argument that holds a subquery.
CREATE TABLE a AS SELECT id, id % 4 AS k FROM generate_series(1, 8) id;
CREATE TABLE c AS SELECT id FROM generate_series(1, 2) id;
SELECT sum(DISTINCT (SELECT id FROM c WHERE c.id = a.k) ORDER BY (SELECT id FROM c WHERE c.id = a.k)) FROM a;
SELECT array_agg(DISTINCT (SELECT id FROM c WHERE c.id = a.k) * 1.5 ORDER BY (SELECT id FROM c WHERE c.id = a.k) * 1.5 DESC) FROM a;
SELECT id % 2, string_agg(DISTINCT (SELECT id::text FROM c WHERE c.id = a.k), ',' ORDER BY (SELECT id::text FROM c WHERE c.id = a.k) DESC) FROM a GROUP BY 1;
SELECT array_agg(DISTINCT k IN (SELECT id FROM c) ORDER BY k IN (SELECT id FROM c) DESC) FROM a;
SELECT array_agg(DISTINCT (SELECT k + floor(random())) ORDER BY (SELECT k + floor(random())) DESC) FROM a;
SELECT array_agg(DISTINCT (SELECT k) ORDER BY (SELECT id)) FROM a;

-- A subquery that is a grouping key may stand where a row could.
SELECT (SELECT id FROM c WHERE c.id = a.k) BETWEEN 2 AND 3, count(*) FROM a GROUP BY (SELECT id FROM c WHERE c.id = a.k);
SELECT (SELECT k + floor(random())) NOT BETWEEN 1 AND 2, count(*) FROM a GROUP BY (SELECT k + floor(random()));
SELECT count(*) FROM a GROUP BY ROLLUP ((SELECT k)) HAVING 2 BETWEEN SYMMETRIC (SELECT k) AND 0;
SELECT (SELECT k) BETWEEN 2 AND 3 FROM a GROUP BY (SELECT id);
