-- An aggregate with DISTINCT may be sorted by an argument that holds a subquery.
CREATE TABLE a AS SELECT id, id % 4 AS k FROM generate_series(1, 8) id;
CREATE TABLE c AS SELECT id FROM generate_series(1, 2) id;
SELECT sum(DISTINCT (SELECT id FROM c WHERE c.id = a.k) ORDER BY (SELECT id FROM c WHERE c.id = a.k)) FROM a;
SELECT array_agg(DISTINCT (SELECT id FROM c WHERE c.id = a.k) * 1.5 ORDER BY (SELECT id FROM c WHERE c.id = a.k) * 1.5 DESC) FROM a;
SELECT id % 2, string_agg(DISTINCT (SELECT id::text FROM c WHERE c.id = a.k), ',' ORDER BY (SELECT id::text FROM c WHERE c.id = a.k) DESC) FROM a GROUP BY 1;
SELECT array_agg(DISTINCT k IN (SELECT id FROM c) ORDER BY k IN (SELECT id FROM c) DESC) FROM a;
SELECT array_agg(DISTINCT (SELECT k + floor(random())) ORDER BY (SELECT k + floor(random())) DESC) FROM a;
SELECT array_agg(DISTINCT (SELECT k) ORDER BY (SELECT id)) FROM a;
