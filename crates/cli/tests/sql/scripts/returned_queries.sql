-- A PL/pgSQL function that is one RETURN QUERY can be called for each row.
CREATE TABLE leg (shipment int, step int, kg numeric(9,2), port varchar(10));
INSERT INTO leg SELECT i % 4, i, i * 1.5, 'port ' || i FROM generate_series(1, 12) i;
CREATE TABLE shipment (id int);
INSERT INTO shipment VALUES (1), (2), (2), (7), (NULL);
CREATE FUNCTION last_legs(wanted int, most int DEFAULT 2) RETURNS TABLE (step int, kg numeric, label text) LANGUAGE plpgsql AS $$
BEGIN RETURN QUERY SELECT l.step, l.kg, 'leg' FROM leg l WHERE l.shipment = wanted ORDER BY 1 DESC LIMIT $2; RETURN; END $$;
CREATE FUNCTION legs(wanted int) RETURNS SETOF leg LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN RETURN QUERY SELECT * FROM leg WHERE shipment = legs.wanted OR wanted IS NULL; END $$;
CREATE FUNCTION unclear(wanted int) RETURNS TABLE (step int) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT step FROM leg WHERE shipment = wanted; END $$;
CREATE FUNCTION clear(wanted int) RETURNS TABLE (step int) LANGUAGE plpgsql AS $$
#variable_conflict use_column
BEGIN RETURN QUERY SELECT step FROM leg WHERE shipment = wanted; END $$;
CREATE FUNCTION uncast(wanted int) RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT port FROM leg WHERE shipment = wanted; END $$;
CREATE FUNCTION twice(wanted int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT wanted; RETURN QUERY SELECT wanted; END $$;
SELECT id, l.* FROM shipment, LATERAL last_legs(id) l ORDER BY 1, 2;
SELECT id, l.step FROM shipment LEFT JOIN last_legs(id + 1, 1) l ON true ORDER BY 1, 2;
SELECT id, count(*), sum(kg), max(port) FROM shipment, legs(id) GROUP BY 1 ORDER BY 1;
SELECT id, (SELECT max(step) FROM clear(id)) FROM shipment ORDER BY 1;
SELECT * FROM shipment, unclear(id);
SELECT * FROM shipment, uncast(id);
-- expect: 0A000
SELECT * FROM shipment, twice(id);
