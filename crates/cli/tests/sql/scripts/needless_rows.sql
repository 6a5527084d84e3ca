-- Nothing that may fail or never end is computed for a row that a guard or a condition keeps from it.
CREATE TABLE item (id int, size int, state text);
INSERT INTO item SELECT g, CASE WHEN g % 10 = 0 THEN 0 ELSE g END, CASE WHEN g % 10 = 0 THEN 'empty' ELSE 'full' END FROM generate_series(1, 300) g;
CREATE TABLE slot (id int);
INSERT INTO slot SELECT generate_series(1, 9);
CREATE TABLE pair AS SELECT id, id AS k FROM slot, generate_series(1, 3);
ANALYZE item;
ANALYZE slot;
CREATE FUNCTION halvings(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$
DECLARE steps bigint := 0;
BEGIN
    WHILE n % 2 = 0 LOOP n := n / 2; steps := steps + 1; END LOOP;
    RETURN steps;
END $$;

-- Statistics and constants.
SELECT halvings(size), count(*) FROM item WHERE state = 'full' GROUP BY 1;
SELECT count(DISTINCT halvings(size)) FILTER (WHERE size > 0) FROM item;
SELECT max(rank) FROM (SELECT rank() OVER (PARTITION BY halvings(size) ORDER BY id) FROM item WHERE state = 'full') r;
SELECT sum(CASE WHEN size > 0 THEN halvings(size) ELSE 0 END) FROM item;

-- What a join looks up, or tests for one side.
SELECT count(*) FROM item JOIN slot ON CASE WHEN size <> 0 THEN halvings(size) = slot.id ELSE item.id = slot.id END;
SELECT count(*) FROM item JOIN slot ON CASE WHEN size <> 0 THEN halvings(size) <= slot.id ELSE false END;
SELECT count(*) FROM item LEFT JOIN slot ON CASE WHEN size > slot.id THEN halvings(size) BETWEEN slot.id AND slot.id + 1 END;
SELECT count(*) FROM item i LEFT JOIN item j ON i.state = j.state AND i.id < 4 AND j.id < 4 AND CASE WHEN i.size = j.size THEN halvings(j.size) > 0 END;
SELECT count(*) FROM item WHERE EXISTS (SELECT FROM slot WHERE CASE WHEN size <> 0 THEN halvings(size) = slot.id ELSE item.id = slot.id END);

-- Subqueries.
SELECT id, (SELECT max(halvings(size)) FROM item WHERE item.id = slot.id) FROM slot;
SELECT id, (SELECT halvings(size) FROM item WHERE item.id = slot.id) FROM slot;
SELECT id, (SELECT sum(halvings(size)) FROM item WHERE item.id <= slot.id) FROM slot;
SELECT id, (SELECT halvings(size) FROM item WHERE item.id <= slot.id ORDER BY item.id DESC LIMIT 1) FROM slot;
SELECT id, (SELECT item.id FROM item WHERE item.id <= slot.id ORDER BY halvings(size) DESC, item.id LIMIT 1) FROM slot;
SELECT id, most FROM slot, LATERAL (SELECT max(halvings(size)) AS most FROM item WHERE item.id = slot.id) l;
SELECT id FROM slot WHERE 1 IN (SELECT halvings(size) FROM item WHERE item.id = slot.id);
SELECT id FROM slot WHERE id - 1 IN (SELECT halvings(size) FROM item WHERE item.id = slot.id);
SELECT id FROM slot WHERE 1 > ALL (SELECT halvings(size) FROM item WHERE item.id = slot.id);
SELECT id FROM slot WHERE 5 IN (SELECT 10 / size FROM item WHERE item.id = slot.id);
SELECT sum((SELECT count(*) FROM pair WHERE k = halvings(size))) FROM item WHERE state = 'full';
SELECT id, sum((SELECT count(*) FROM pair WHERE k = halvings(size))) FILTER (WHERE size <> 0) OVER (ORDER BY id) FROM item;

-- Totals that overflow, and counts that are not positive.
CREATE TABLE reading (id int, meter int, level float8, span interval, amount numeric(38));
INSERT INTO reading VALUES (1, 0, 1e308, '2000000000 days', 9e37), (2, 0, 1e308, '2000000000 days', 9e37), (3, 1, 5, '1 day', 5), (4, 2, 7, '2 days', 7);
SELECT id, CASE WHEN meter > 0 THEN (SELECT sum(span) FROM reading o WHERE o.meter = r.meter) END FROM reading r;
SELECT id, CASE WHEN meter > 0 THEN (SELECT sum(amount) FROM reading o WHERE o.meter = r.meter) END FROM reading r;
SELECT id, coalesce(meter, (SELECT stddev(level) FROM reading)) FROM reading;
SELECT id, (SELECT avg(level) FROM reading o WHERE o.meter = r.meter) FROM reading r WHERE id > 2;
SELECT id, (SELECT sum(amount) FROM reading o WHERE o.meter = r.meter) FROM reading r WHERE id > 2;
SELECT id, CASE WHEN meter > 9 THEN (SELECT sum(level) OVER () FROM reading LIMIT 1) END FROM reading;
SELECT id, CASE WHEN meter > 9 THEN (SELECT ntile(0) OVER () FROM reading LIMIT 1) END FROM reading;
CREATE TABLE tick AS SELECT g % 10 AS meter, CASE g % 10 WHEN 0 THEN 1e308::float8 ELSE 1 END AS level,
    (CASE g % 10 WHEN 0 THEN 9e37 ELSE 1 END)::numeric(38) AS amount FROM generate_series(1, 50000) g;
ANALYZE tick;
SELECT sum(level) FROM tick WHERE NOT EXISTS (SELECT FROM reading r WHERE r.meter = tick.meter);
SELECT sum(amount) FROM tick WHERE NOT EXISTS (SELECT FROM reading r WHERE r.meter = tick.meter);
DROP TABLE tick;

-- The queries of a function that is called for each row.
CREATE FUNCTION nth(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF n < 1 THEN RETURN NULL; END IF;
    RETURN (SELECT max(v) FROM (SELECT nth_value(id, n) OVER (ORDER BY id) AS v FROM reading) s);
END $$;
SELECT id, nth(meter) FROM reading;
CREATE FUNCTION total(n int) RETURNS float8 LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF n < 1 THEN RETURN NULL; END IF;
    RETURN (SELECT sum(level) FROM reading WHERE meter = n);
EXCEPTION WHEN no_data_found THEN RETURN 0;
END $$;
SELECT id, total(meter) FROM reading;
CREATE FUNCTION counted(n bigint) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF n > 100 THEN RETURN -1; END IF;
    RETURN (SELECT count(*) FROM generate_series(1, n) g, slot WHERE slot.id = g);
END $$;
SELECT id, counted(CASE meter WHEN 0 THEN 1e17 ELSE meter END::bigint) FROM reading;
CREATE FUNCTION counted_if_small(n bigint) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE small smallint;
BEGIN
    small := n;
    RETURN (SELECT count(*) FROM generate_series(1, n) g, slot WHERE slot.id = g);
EXCEPTION WHEN numeric_value_out_of_range THEN RETURN -1;
END $$;
SELECT id, counted_if_small(CASE meter WHEN 0 THEN 1e17 ELSE meter END::bigint) FROM reading;

-- Rows without end, in a branch that no row takes.
SELECT id, CASE WHEN id > 9 THEN (WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r) END FROM slot;
SELECT id, CASE WHEN id > 9 THEN (SELECT max(g) FROM generate_series(1, 100000000000000) g) END FROM slot;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT id, CASE WHEN id > 9 THEN (SELECT count(*) FROM r) END FROM slot;

-- A stored WITH query that only guarded subqueries read.
WITH c AS (SELECT sum(1::float8 / size) AS h FROM item) SELECT id, CASE WHEN id > 9 THEN (SELECT max(h) FROM c) + (SELECT min(h) FROM c) END FROM slot;
WITH c AS (SELECT sum(size::float8) AS h FROM item) SELECT id, CASE WHEN id > 8 THEN (SELECT max(h) FROM c) + (SELECT min(h) FROM c) END FROM slot;
WITH c AS (SELECT sum(size::float8) AS h FROM item) SELECT CASE WHEN id > 9 THEN (SELECT max(h) FROM c) END, (SELECT min(h) FROM c) FROM slot;

-- A FILTER that is a subquery itself.
SELECT sum((SELECT count(*) FROM pair WHERE k = 10 / size)) FILTER (WHERE EXISTS (SELECT FROM slot WHERE slot.id = size)) FROM item;
SELECT id, sum((SELECT count(*) FROM pair WHERE k = 10 / size)) FILTER (WHERE size IN (SELECT id FROM slot)) OVER () FROM item;
