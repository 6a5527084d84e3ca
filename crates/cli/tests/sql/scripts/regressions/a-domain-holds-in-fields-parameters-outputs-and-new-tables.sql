-- Each place that is declared with a domain rounds to its scale and keeps its checks, whether a call is interpreted or compiled.
CREATE DOMAIN price AS numeric(8, 2) NOT NULL CHECK (VALUE > 0);
CREATE TABLE item (id int, price price);
INSERT INTO item VALUES (1, 5), (2, 1);

CREATE FUNCTION by_parameter(it price) RETURNS numeric LANGUAGE plpgsql AS $$BEGIN it := it / 3 - 1; RETURN it; END$$;
SELECT by_parameter(5);
SELECT by_parameter(1);
SELECT by_parameter(price) FROM item WHERE id = 1;
SELECT by_parameter(price) FROM item;

CREATE FUNCTION by_field(n numeric) RETURNS numeric LANGUAGE plpgsql AS $$DECLARE it item%ROWTYPE; BEGIN it.price := n; RETURN it.price; END$$;
SELECT by_field(1.005);
SELECT by_field(-1);
SELECT by_field(NULL);
SELECT by_field(-id) FROM item;

CREATE FUNCTION by_row(n numeric) RETURNS numeric LANGUAGE plpgsql AS $$DECLARE it item; BEGIN SELECT 1, n INTO it; RETURN it.price; END$$;
SELECT by_row(-1);
SELECT by_row(-id) FROM item;
CREATE FUNCTION of_missing_row(n int) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE it item;
BEGIN SELECT * INTO it FROM item WHERE id = n; RETURN it.price; END$$;
SELECT of_missing_row(9);
SELECT of_missing_row(id + 1) FROM item;

CREATE FUNCTION by_record(n numeric) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE it record;
BEGIN SELECT * INTO it FROM item WHERE id = 1; it.price := n; RETURN it.price; END$$;
SELECT by_record(1.005);
SELECT by_record(-1);

CREATE PROCEDURE discount(INOUT it price) LANGUAGE plpgsql AS $$BEGIN it := it - 2.004; END$$;
CALL discount(5);
CALL discount(1);
CREATE PROCEDURE in_sql(INOUT it price) LANGUAGE sql AS $$SELECT it - 2.004$$;
CALL in_sql(5);
CALL in_sql(1);

CREATE FUNCTION made_up(n int) RETURNS SETOF item LANGUAGE sql AS $$SELECT 1, n$$;
SELECT * FROM made_up(1);
SELECT * FROM made_up(-1);

CREATE FUNCTION cheapest() RETURNS price LANGUAGE sql AS $$SELECT min(price) FROM item$$;
CREATE TABLE copied AS SELECT price AS own, 1::price AS by_cast, cheapest() AS by_call, price + 0 AS plain FROM item;
INSERT INTO copied VALUES (1.005, 1.005, 1.005, -1.005) RETURNING *;
INSERT INTO copied VALUES (-1, 1, 1, 1);
INSERT INTO copied VALUES (1, -1, 1, 1);
INSERT INTO copied VALUES (1, 1, -1, 1);
-- As in PostgreSQL, the NULL of an outer join is copied.
CREATE TABLE joined AS SELECT item.price FROM generate_series(1, 3) n LEFT JOIN item ON id = n;
SELECT * FROM joined;
CREATE TABLE united AS SELECT price FROM item UNION ALL SELECT 1;
INSERT INTO united VALUES (-1.005) RETURNING *;

CREATE FUNCTION third(it anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$BEGIN RETURN it / 3; END$$;
SELECT third(1::price), third(price), third(1.0) FROM item;
